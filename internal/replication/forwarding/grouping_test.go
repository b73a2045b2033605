package forwarding

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// A new leader gets the backlog of every cache before any of them has measured its latency.
func TestLargeFleetSpacesBatchesBeforeTheFirstReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		forwarders, _ := startForwarders(t, &fakeDatabase{latency: 2 * time.Second}, 1, nil)
		f := forwarders[0]
		nodes := f.env.Topology.Load().Nodes
		f.env.Topology.Store(&topology.Map{Nodes: slices.Concat(nodes, slices.Repeat(nodes[1:], 833))})
		for range 1000 {
			submitRequest(f.NewSequence(), newRequest(1, 1))
			time.Sleep(time.Millisecond)
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		require.InDelta(t, 37, f.lastNumber, 3, "batches in one second")
	})
}
