package freshpath

import (
	"context"
	"slices"
	"sync"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// routeGroup is the part of a batch that one route serves.
type routeGroup struct {
	route       *route
	options     *routing.ReadOptions
	itemIndexes []int
	read        *routing.Read
	replyBuffer []byte
}

// routeGroups keeps the memory of its elements beyond its length.
type routeGroups []routeGroup

// addItem uses options only if target has no group yet.
func (g *routeGroups) addItem(target *route, options *routing.ReadOptions, itemIndex int) {
	for i := len(*g) - 1; i >= 0; i-- {
		if group := &(*g)[i]; group.route == target {
			group.itemIndexes = append(group.itemIndexes, itemIndex)
			return
		}
	}
	*g = slices.Grow(*g, 1)[:len(*g)+1]
	group := &(*g)[len(*g)-1]
	group.route, group.options, group.itemIndexes = target, options, append(group.itemIndexes[:0], itemIndex)
}

// readGroups sends every group before it waits for any. Only a group that needs a second cache makes
// the others continue on goroutines, so that their hedges are not delayed. With reusesMemory, the values
// alias the groups' memory.
func (c *Client) readGroups(ctx context.Context, batch *lookup.Batch, groups routeGroups, reusesMemory bool) {
	for i := range groups {
		var replyBuffer *[]byte
		if reusesMemory {
			replyBuffer = &groups[i].replyBuffer
		}
		groups[i].read = c.pool.StartBatchRead(ctx, batch, groups[i].itemIndexes, groups[i].options, replyBuffer)
	}
	for len(groups) > 0 && groups[0].read.FinishWithoutRetry(batch, groups[0].itemIndexes) {
		groups = groups[1:]
	}
	if len(groups) > 0 {
		var reads sync.WaitGroup
		for _, group := range groups[1:] {
			reads.Go(func() { group.read.Finish(batch, group.itemIndexes) })
		}
		groups[0].read.Finish(batch, groups[0].itemIndexes)
		reads.Wait()
	}
}
