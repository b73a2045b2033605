package service

import (
	"fmt"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// PathFloors holds the lowest as-of that a session accepts, by PathID.
type PathFloors []freshness.CommitIndex

// GetFloor returns zero for a path that has no floor.
func (f PathFloors) GetFloor(path PathID) freshness.CommitIndex {
	if int(path) < len(f) {
		return f[path]
	}
	return 0
}

// RaiseFloor makes the floor of path at least index.
func (f *PathFloors) RaiseFloor(path PathID, index freshness.CommitIndex) {
	for len(*f) <= int(path) {
		*f = append(*f, 0)
	}
	(*f)[path] = max((*f)[path], index)
}

// ExtendFloors applies a session's earlier reads and writes to the paths that have gained a table, a view or an
// input since the Catalog with revision.
func (c *Catalog) ExtendFloors(floors *PathFloors, revision int, lastWriteIndex freshness.CommitIndex) {
	highest := lastWriteIndex
	for _, floor := range *floors {
		highest = max(highest, floor)
	}
	for path, inputRevision := range c.inputRevisions {
		if inputRevision > revision {
			floors.RaiseFloor(path, highest)
		}
	}
}

// Floors are those of one request.
type Floors struct {
	// After applies to every path.
	After freshness.CommitIndex
	Paths PathFloors
	// hasOtherPaths says that the caller's tables may have other paths than the cache's.
	hasOtherPaths bool
}

func (f *Floors) getFloor(path PathID) freshness.CommitIndex {
	return max(f.After, f.Paths.GetFloor(path))
}

// SetPathsVersion states the config.Config.PathsVersion under which the caller has named the following path floors.
func (f *Floors) SetPathsVersion(catalog *Catalog, version uint64) {
	f.hasOtherPaths = version != catalog.config.PathsVersion
}

// AddPathFloor raises the floor of one path, or of all if the caller has another paths version.
func (f *Floors) AddPathFloor(catalog *Catalog, pathName []byte, index freshness.CommitIndex) error {
	switch path := catalog.config.FindPath(string(pathName)); {
	case f.hasOtherPaths:
		f.After = max(f.After, index)
	case path == nil:
		return fmt.Errorf("unknown path %.80q", pathName)
	default:
		f.Paths.RaiseFloor(catalog.getPathID(path), index)
	}
	return nil
}

// AddWriteFloor raises the floor of each path that the lookup.WriteFloor with name affects.
func (f *Floors) AddWriteFloor(catalog *Catalog, name []byte, index freshness.CommitIndex) {
	for _, path := range catalog.config.ListAffectedPaths(name) {
		f.Paths.RaiseFloor(catalog.getPathID(path), index)
	}
}

// EpochReader is a lookup.Reader that follows the epochs of the source.
type EpochReader interface {
	ComputeEpochLimit(described *config.Config) freshness.CommitIndex
}

// FindRaisedFloorRefusal returns an empty reason unless an epoch between floor and raisedFloor has lost the commit at
// floor, or may have.
func (s *Service) FindRaisedFloorRefusal(floor, raisedFloor freshness.CommitIndex) (_ lookup.Code, reason string) {
	cfg := s.Env.Config.Load()
	switch reader, hasEpochs := s.Reader.(EpochReader); {
	case !hasEpochs || cfg.Postgres != nil:
	case cfg.Restore.EpochGaps.Contains(floor):
		return lookup.CodeInvalidFloor, "the session is invalid: `source declare-lost` has given up a commit that it has seen"
	case raisedFloor >= reader.ComputeEpochLimit(cfg):
		return lookup.CodeUnavailable, "the session's floor may be of a new epoch, whose lost commits the node's settings do not list yet"
	}
	return 0, ""
}

// IsBelowFloor reports whether answer may have been overwritten before floor.
func IsBelowFloor(answer *lookup.Answer, floor freshness.CommitIndex) bool {
	return max(answer.AsOf, answer.ValidThrough) < floor
}
