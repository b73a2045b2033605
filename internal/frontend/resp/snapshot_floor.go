package resp

import (
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// isInSnapshot reports whether the item at index shares its as-of with keys of other paths.
func (j *job) isInSnapshot(index int32) bool {
	return j.Batch.Scope == lookup.ScopeBatch || !j.Routes[index].IsView
}

// joinFloors precedes the reply of c. Its snapshot has one as-of, so each key must meet the floors of all.
func (j *job) joinFloors(c *command, floors *service.PathFloors) {
	j.raiseSnapshotFloors(c, floors, func(i int32) freshness.CommitIndex { return floors.GetFloor(j.Routes[i].Path) })
}

// shareShownIndexes follows the reply of c. What one key reveals about the as-of holds for all paths of the snapshot.
func (j *job) shareShownIndexes(c *command, floors *service.PathFloors) {
	showsAsOf := false
	for i := 0; j.isTransaction && i < len(j.commands); i++ {
		showsAsOf = showsAsOf || j.commands[i].kind == kindFGet || j.commands[i].kind == kindFMGet
	}
	j.raiseSnapshotFloors(c, floors, func(i int32) freshness.CommitIndex {
		if showsAsOf {
			return j.Batch.Items[i].AsOf
		}
		return getShownIndex(&j.Batch.Items[i])
	})
}

// raiseSnapshotFloors raises the floor of each path in the snapshot of c to the highest getIndex of its items.
func (j *job) raiseSnapshotFloors(
	c *command, floors *service.PathFloors, getIndex func(itemIndex int32) freshness.CommitIndex,
) {
	// The commands of a transaction are covered by its kindSnapshot.
	if c.kind != kindSnapshot && (j.isTransaction || j.hasOnePath(c)) {
		return
	}
	var highest freshness.CommitIndex
	for i := c.start; i < c.end; i++ {
		if j.isInSnapshot(i) {
			highest = max(highest, getIndex(i))
		}
	}
	for i := c.start; i < c.end; i++ {
		if j.isInSnapshot(i) {
			floors.RaiseFloor(j.Routes[i].Path, highest)
		}
	}
}

func (j *job) hasOnePath(c *command) bool {
	for _, route := range j.Routes[c.start:c.end] {
		if route.Path != j.Routes[c.start].Path {
			return false
		}
	}
	return true
}
