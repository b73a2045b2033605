package client

import (
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/transport/discovery"
)

// ComputeTableFloor returns the lowest as-of that the session accepts for table, without the help of a cache. Only a
// cache knows which of the written tables a view reads, so a view gets the floors of all writes.
func (f *Floors) ComputeTableFloor(table *discovery.Table) freshness.CommitIndex {
	floor := freshness.CommitIndex(f.GetFloor(table.Path))
	if table.Definition == "" {
		return floor
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, other := range f.floors {
		if isWriteFloor(other.path) {
			floor = max(floor, other.index)
		}
	}
	return floor
}
