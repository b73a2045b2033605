package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/discovery"
)

const (
	// writeFloorPrefix and the name of a lookup.WriteFloor stand for a path in the session's floors.
	writeFloorPrefix = lookup.WriteFloorPrefix
	// assignmentPrefix and a lookup.FloorNames.PathsVersion stand for a path too, and say under which assignment
	// of tables to paths the other floors arose. No path's name starts with either prefix.
	assignmentPrefix = "#"
	// minEpochStart is the year 2001 in microseconds since 1970. An epoch starts above its own time in that unit.
	minEpochStart = 1e15
	// epochGapTimeout bounds the wait for a description that has the gap of a commit's epoch.
	epochGapTimeout = 3 * time.Second
	// After that timeout, a floor this far below the commit counts as lost. A lagging cache causes a timeout too.
	presumedEpochJump = 1e9
)

// Floors are those of one session. They are safe for concurrent use.
type Floors struct {
	Router *Router

	mutex  sync.Mutex
	floors []pathFloor
	// floorArray is the first memory of floors, so that a read can prefetch them with the session.
	floorArray [11]pathFloor
	// checkedRoutes are those that followRoutesLocked has applied to floors, or nil.
	checkedRoutes *RouteTable
}

// pathFloor is the largest as-of that a session has seen on a path, or a write floor.
type pathFloor struct {
	path  string
	index freshness.CommitIndex
}

func isWriteFloor(name string) bool { return strings.HasPrefix(name, writeFloorPrefix) }

func isAssignment(name string) bool { return strings.HasPrefix(name, assignmentPrefix) }

// Reset removes every floor.
func (f *Floors) Reset() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.floors, f.checkedRoutes = f.floors[:0], nil
}

// GetFloor returns the lowest as-of that the session accepts on path.
func (f *Floors) GetFloor(path string) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.followRoutesLocked()
	var highest freshness.CommitIndex
	for _, floor := range f.floors {
		if floor.path == path || floor.path == lookup.AllPaths {
			highest = max(highest, floor.index)
		}
	}
	return uint64(highest)
}

// followRoutesLocked returns the client's routes. If the floors are from another assignment of tables to paths,
// it replaces them by one floor for all paths, because a table may have changed its path.
func (f *Floors) followRoutesLocked() *RouteTable {
	routes := f.Router.routes.Load()
	if routes == f.checkedRoutes {
		return routes
	}
	var highest freshness.CommitIndex
	var hasAssignment, hasOtherAssignment, hasUnknownPath bool
	for _, floor := range f.floors {
		if isAssignment(floor.path) {
			hasAssignment, hasOtherAssignment = true, hasOtherAssignment || floor.path != routes.assignment
		} else {
			_, isKnown := routes.floorNames.Codes[floor.path]
			highest, hasUnknownPath = max(highest, floor.index), hasUnknownPath || !isKnown && !isWriteFloor(floor.path)
		}
	}
	// A token of an earlier release has no assignment, and shows only a renamed path.
	if hasOtherAssignment || !hasAssignment && hasUnknownPath {
		f.floors = append(f.floors[:0], pathFloor{path: lookup.AllPaths, index: highest})
	}
	f.raiseFloorLocked(routes.assignment, 1)
	f.checkedRoutes = routes
	return routes
}

// CoverPathWrite makes later reads reflect a write to the tables of path at index, such as another writer's commit
// or the floor of a SQL commit. That includes views over those tables, on any path. An unknown path is ErrInvalid.
func (f *Floors) CoverPathWrite(path string, index uint64) error {
	if !f.Router.routes.Load().hasPath(path) {
		ctx, cancel := context.WithTimeout(context.Background(), f.Router.options.ReadTimeout)
		defer cancel()
		err := f.Router.RefreshRoutes(ctx)
		if !f.Router.routes.Load().hasPath(path) {
			return cmp.Or(err, fmt.Errorf("%w: unknown path %.80q", ErrInvalid, path))
		}
	}
	// A cache expands the write floor, because the routes may lack a table of the path.
	names := []string{path, writeFloorPrefix + lookup.PathWritePrefix + path}
	routes, floor := f.Router.routes.Load(), freshness.CommitIndex(min(index, uint64(freshness.MaxCommitIndex)))
	for _, table := range routes.tables {
		if table.Path == path {
			names = AppendMissing(names, slices.DeleteFunc(slices.Clone(table.AffectedPaths), isWriteFloor))
		}
	}
	f.RaiseFloors(names, floor)
	f.CoverMovedTables(routes, floor)
	return nil
}

// InvalidateIfLost must precede a raise to the index of a commit or a conflict, which would hide a floor that an epoch
// has lost. It replaces such a floor by one that every cache refuses as invalid. If index may be of an epoch that the
// routes omit, it first refreshes them.
func (f *Floors) InvalidateIfLost(ctx context.Context, index freshness.CommitIndex) {
	if index < minEpochStart || f.Router.routes.Load().epochLimit.Load() == 0 {
		return
	}
	earlierFloors := make([]freshness.CommitIndex, 0, len(f.floorArray))
	f.mutex.Lock()
	for _, floor := range f.floors {
		if !isAssignment(floor.path) && floor.index != 0 && floor.index+freshness.MinEpochJump <= index {
			earlierFloors = append(earlierFloors, floor.index)
		}
	}
	f.mutex.Unlock()
	if len(earlierFloors) == 0 {
		return
	}
	for _, gap := range f.Router.loadEpochGaps(ctx, index) {
		if slices.ContainsFunc(earlierFloors, func(floor freshness.CommitIndex) bool { return gap[0] < floor && floor < gap[1] }) {
			f.RaiseFloor(lookup.AllPaths, freshness.MaxCommitIndex)
		}
	}
}

// loadEpochGaps returns the gaps of all epochs through index. After a timeout, the last one is presumed.
func (r *Router) loadEpochGaps(ctx context.Context, index freshness.CommitIndex) [][2]freshness.CommitIndex {
	ctx, cancel := context.WithTimeout(ctx, epochGapTimeout)
	defer cancel()
	for {
		routes := r.routes.Load()
		if limit := routes.epochLimit.Load(); limit == 0 || uint64(index) < limit {
			return routes.epochGaps
		}
		if ctx.Err() != nil {
			presumed := [2]freshness.CommitIndex{0, index - presumedEpochJump}
			if count := len(routes.epochGaps); count > 0 {
				presumed[0] = routes.epochGaps[count-1][1]
			}
			return append(slices.Clip(routes.epochGaps), presumed)
		}
		_ = r.RefreshRoutes(ctx) // It limits its own rate, and a failure must not fail the commit.
	}
}

// RaiseFloor raises the floor of path to index.
func (f *Floors) RaiseFloor(path string, index freshness.CommitIndex) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.followRoutesLocked()
	f.raiseFloorLocked(path, index)
}

// CoverMovedTables follows a raise to index of paths that come from resolvedWith. A table may have left its
// path since then, after the session's other floors were extended to all paths.
func (f *Floors) CoverMovedTables(resolvedWith *RouteTable, index freshness.CommitIndex) {
	if f.Router.routes.Load().floorNames.PathsVersion != resolvedWith.floorNames.PathsVersion {
		f.RaiseFloor(lookup.AllPaths, index)
	}
}

func (f *Floors) raiseFloorLocked(path string, index freshness.CommitIndex) {
	for i := range f.floors {
		if f.floors[i].path == path {
			f.floors[i].index = max(f.floors[i].index, index)
			return
		}
	}
	if f.floors == nil {
		f.floors = f.floorArray[:0]
	}
	f.floors = append(f.floors, pathFloor{path: path, index: index})
}

// AppendWriteFloors appends the session's write floors that exceed minIndex.
func (f *Floors) AppendWriteFloors(floors []lookup.WriteFloor, minIndex freshness.CommitIndex) []lookup.WriteFloor {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, floor := range f.floors {
		if table, isWrite := strings.CutPrefix(floor.path, writeFloorPrefix); isWrite && floor.index > minIndex {
			floors = append(floors, lookup.WriteFloor{Table: table, Index: floor.index})
		}
	}
	return floors
}

// RaiseFloors raises the floor of each of paths to index.
func (f *Floors) RaiseFloors(paths []string, index freshness.CommitIndex) {
	for _, path := range paths {
		f.RaiseFloor(path, index)
	}
}

// AppendMissing appends the additions that paths lacks.
func AppendMissing(paths, additions []string) []string {
	for _, path := range additions {
		if !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// CoverAnswers raises the floor of the path of each tables[i] to the as-of of items[i].
// resolvedWith is no later than any of tables.
func (f *Floors) CoverAnswers(resolvedWith *RouteTable, tables []*discovery.Table, items []lookup.Item) {
	f.mutex.Lock()
	var asOf, highestAsOf freshness.CommitIndex
	for i := range items {
		// The as-of of an item without an answer is zero.
		asOf = max(asOf, items[i].AsOf)
		if i == len(items)-1 || tables[i+1] != tables[i] {
			f.raiseFloorLocked(tables[i].Path, asOf)
			highestAsOf, asOf = max(highestAsOf, asOf), 0
		}
	}
	f.mutex.Unlock()
	f.CoverMovedTables(resolvedWith, highestAsOf)
}
