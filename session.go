package freshpath

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	tokenVersion  = 1
	maxTokenBytes = 32 << 10
	// writeFloorPrefix and the name of a lookup.WriteFloor stand for a path in the session's floors.
	writeFloorPrefix = lookup.WriteFloorPrefix
	// assignmentPrefix and a lookup.FloorNames.PathsVersion stand for a path too, and say under which assignment
	// of tables to paths the other floors arose. No path's name starts with either prefix.
	assignmentPrefix = "#"
)

// Session is one user's view of the cluster: on each path its reads never go backwards, and they see
// its own commits. It is cheap, needs no closing, and is safe for concurrent use; calls that overlap
// in time are not ordered.
type Session struct {
	client *Client

	mutex  sync.Mutex
	floors []pathFloor
	// floorArray is the first memory of floors, so that a read can prefetch them with the Session.
	floorArray [11]pathFloor
	// checkedRoutes are those that followRoutesLocked has applied to floors, or nil.
	checkedRoutes *routeTable
}

// pathFloor is the largest as-of that a session has seen on a path, or a write floor.
type pathFloor struct {
	path  string
	index freshness.CommitIndex
}

func isWriteFloor(name string) bool { return strings.HasPrefix(name, writeFloorPrefix) }

func isAssignment(name string) bool { return strings.HasPrefix(name, assignmentPrefix) }

// NewSession returns a session that has seen nothing.
func (c *Client) NewSession() *Session { return &Session{client: c} }

// ResumeSession returns the session of a token from Session.EncodeToken, which any Client of the same
// cluster may have issued. An empty token is a new session.
func (c *Client) ResumeSession(token string) (*Session, error) {
	session := c.NewSession()
	if token == "" {
		return session, nil
	}
	clusterID, err := session.decodeToken(token)
	if err != nil {
		return nil, fmt.Errorf("%w: session token: %w", ErrInvalid, err)
	}
	if expected := c.endpoint.GetClusterID(); clusterID != expected {
		return nil, fmt.Errorf("%w: cluster_id=%.80q, expected %q", ErrForeignSession, clusterID, expected)
	}
	return session, nil
}

// EncodeToken returns the session's floors and the cluster ID as text that is valid in a header or a URL.
// It is not signed, so it is for services that trust each other. Client.WrapHandler is for browsers.
func (s *Session) EncodeToken() string {
	encoded := codec.AppendBytes(codec.AppendUint(nil, tokenVersion), s.client.endpoint.GetClusterID())
	return base64.RawURLEncoding.EncodeToString(s.appendFloors(encoded))
}

func (s *Session) appendFloors(encoded []byte) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	encoded = codec.AppendUint(encoded, len(s.floors))
	for _, floor := range s.floors {
		encoded = codec.AppendUint(codec.AppendBytes(encoded, floor.path), floor.index)
	}
	return encoded
}

func (s *Session) decodeToken(token string) (clusterID string, err error) {
	if len(token) > maxTokenBytes {
		return "", fmt.Errorf("length=%d exceeds the limit of %d bytes", len(token), maxTokenBytes)
	}
	encoded, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil {
		return "", err
	}
	decoder := codec.NewDecoder(encoded)
	if version := decoder.ReadUint(); version != tokenVersion {
		return "", fmt.Errorf("version=%d, expected %d", version, tokenVersion)
	}
	clusterID = decoder.ReadString()
	s.readFloors(&decoder)
	return clusterID, decoder.Finish()
}

// readFloors is for a session that no other goroutine has yet.
func (s *Session) readFloors(decoder *codec.Decoder) {
	s.checkedRoutes = nil
	for range decoder.ReadBoundedUint(lookup.MaxWriteFloors) {
		s.raiseFloorLocked(decoder.ReadString(), freshness.CommitIndex(decoder.ReadBoundedUint(uint64(freshness.MaxCommitIndex))))
	}
}

// Reset makes s a new session, as RefusalInvalidFloor requires. Client.WrapHandler then expires its cookies.
func (s *Session) Reset() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.floors, s.checkedRoutes = s.floors[:0], nil
}

// GetFloor returns the lowest as-of that the session accepts on path.
func (s *Session) GetFloor(path string) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.followRoutesLocked()
	var highest freshness.CommitIndex
	for _, floor := range s.floors {
		if floor.path == path || floor.path == lookup.AllPaths {
			highest = max(highest, floor.index)
		}
	}
	return uint64(highest)
}

// followRoutesLocked returns the client's routes. If the floors are from another assignment of tables to paths,
// it replaces them by one floor for all paths, because a table may have changed its path.
func (s *Session) followRoutesLocked() *routeTable {
	routes := s.client.routes.Load()
	if routes == s.checkedRoutes {
		return routes
	}
	var highest freshness.CommitIndex
	var hasAssignment, hasOtherAssignment, hasUnknownPath bool
	for _, floor := range s.floors {
		if isAssignment(floor.path) {
			hasAssignment, hasOtherAssignment = true, hasOtherAssignment || floor.path != routes.assignment
		} else {
			_, isKnown := routes.floorNames.Codes[floor.path]
			highest, hasUnknownPath = max(highest, floor.index), hasUnknownPath || !isKnown && !isWriteFloor(floor.path)
		}
	}
	// A token of an earlier release has no assignment, and shows only a renamed path.
	if hasOtherAssignment || !hasAssignment && hasUnknownPath {
		s.floors = append(s.floors[:0], pathFloor{path: lookup.AllPaths, index: highest})
	}
	s.raiseFloorLocked(routes.assignment, 1)
	s.checkedRoutes = routes
	return routes
}

// RaiseFloor makes later reads reflect a write to the tables of path at index, such as another writer's commit
// or the floor of a SQL commit. That includes views over those tables, on any path. An unknown path is ErrInvalid.
func (s *Session) RaiseFloor(path string, index uint64) error {
	if !s.client.routes.Load().hasPath(path) {
		ctx, cancel := context.WithTimeout(context.Background(), s.client.options.ReadTimeout)
		defer cancel()
		err := s.client.refreshRoutes(ctx)
		if !s.client.routes.Load().hasPath(path) {
			return cmp.Or(err, fmt.Errorf("%w: unknown path %.80q", ErrInvalid, path))
		}
	}
	// A cache expands the write floor, because the routes may lack a table of the path.
	names := []string{path, writeFloorPrefix + lookup.PathWritePrefix + path}
	routes, floor := s.client.routes.Load(), freshness.CommitIndex(min(index, uint64(freshness.MaxCommitIndex)))
	for _, table := range routes.tables {
		if table.Path == path {
			names = appendMissing(names, slices.DeleteFunc(slices.Clone(table.AffectedPaths), isWriteFloor))
		}
	}
	s.raiseFloors(names, floor)
	s.coverMovedTables(routes, floor)
	return nil
}

func (s *Session) raiseFloor(path string, index freshness.CommitIndex) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.followRoutesLocked()
	s.raiseFloorLocked(path, index)
}

// coverMovedTables follows a raise to index of paths that come from resolvedWith. A table may have left its
// path since then, after the session's other floors were extended to all paths.
func (s *Session) coverMovedTables(resolvedWith *routeTable, index freshness.CommitIndex) {
	if s.client.routes.Load().floorNames.PathsVersion != resolvedWith.floorNames.PathsVersion {
		s.raiseFloor(lookup.AllPaths, index)
	}
}

func (s *Session) raiseFloorLocked(path string, index freshness.CommitIndex) {
	for i := range s.floors {
		if s.floors[i].path == path {
			s.floors[i].index = max(s.floors[i].index, index)
			return
		}
	}
	if s.floors == nil {
		s.floors = s.floorArray[:0]
	}
	s.floors = append(s.floors, pathFloor{path: path, index: index})
}

// appendWriteFloors appends the session's write floors that exceed minIndex.
func (s *Session) appendWriteFloors(floors []lookup.WriteFloor, minIndex freshness.CommitIndex) []lookup.WriteFloor {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, floor := range s.floors {
		if table, isWrite := strings.CutPrefix(floor.path, writeFloorPrefix); isWrite && floor.index > minIndex {
			floors = append(floors, lookup.WriteFloor{Table: table, Index: floor.index})
		}
	}
	return floors
}
