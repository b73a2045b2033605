package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// RequestedReserve makes a cache apply its policy to an answer that would expire on its way to the client.
const RequestedReserve = 50 * time.Millisecond

// RouteGroup is the part of a batch that one route serves.
type RouteGroup struct {
	route       *Route
	options     *routing.ReadOptions
	ItemIndexes []int
	read        *routing.Read
	replyBuffer []byte
}

// RouteGroups keeps the memory of its elements beyond its length.
type RouteGroups []RouteGroup

// AddItem uses options only if target has no group yet.
func (g *RouteGroups) AddItem(target *Route, options *routing.ReadOptions, itemIndex int) {
	for i := len(*g) - 1; i >= 0; i-- {
		if group := &(*g)[i]; group.route == target {
			group.ItemIndexes = append(group.ItemIndexes, itemIndex)
			return
		}
	}
	*g = slices.Grow(*g, 1)[:len(*g)+1]
	group := &(*g)[len(*g)-1]
	group.route, group.options, group.ItemIndexes = target, options, append(group.ItemIndexes[:0], itemIndex)
}

// ReadGroups sends every group before it waits for any. Only a group that needs a second cache makes
// the others continue on goroutines, so that their hedges are not delayed. With reusesMemory, the values
// alias the groups' memory.
func (r *Router) ReadGroups(ctx context.Context, batch *lookup.Batch, groups RouteGroups, reusesMemory bool) {
	for i := range groups {
		var replyBuffer *[]byte
		if reusesMemory {
			replyBuffer = &groups[i].replyBuffer
		}
		groups[i].read = r.Pool.StartBatchRead(ctx, batch, groups[i].ItemIndexes, groups[i].options, replyBuffer)
	}
	for len(groups) > 0 && groups[0].read.FinishWithoutRetry(batch, groups[0].ItemIndexes) {
		groups = groups[1:]
	}
	if len(groups) > 0 {
		var reads sync.WaitGroup
		for _, group := range groups[1:] {
			reads.Go(func() { group.read.Finish(batch, group.ItemIndexes) })
		}
		groups[0].read.Finish(batch, groups[0].ItemIndexes)
		reads.Wait()
	}
}
