package settings

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/security"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestCollectionAsksEachOtherMemberAndEachRegion(t *testing.T) {
	placement := &topology.Map{Nodes: []topology.Node{
		{Name: "self", Role: topology.RoleSource, Region: "large"},
		{Name: "peer", Role: topology.RoleSource, Region: "large"},
		{Name: "remote", Role: topology.RoleCache, Region: "small"},
	}}
	for i := range 1000 {
		placement.Nodes = append(placement.Nodes, topology.Node{Name: fmt.Sprint("cache-", i), Role: topology.RoleCache, Region: "large"})
	}
	selected := selectCollectedNodes(placement, "self")
	require.Len(t, selected, 1+collectedNodeCount)
	require.Subset(t, selected, placement.Nodes[1:3])
}

func TestSilentNodeIsSkippedBrieflyAndOnlyForOneCaller(t *testing.T) {
	var callers overtakenCallers
	caller, partial := new(security.Principal), &partialCollection{expiresAt: clock.Time(2)}
	callers.recordCollection(caller, partial)
	callers.recordCollection(caller, nil)
	require.Same(t, partial, callers.findCollection(caller, 1))
	require.Nil(t, callers.findCollection(new(security.Principal), 1))
	require.Nil(t, callers.findCollection(caller, 2))
}

// silentNetwork refuses each dial of refusingAddress at once, and answers no other.
type silentNetwork struct {
	wire.Network
	refusingAddress string
	refusalCount    atomic.Int32
}

func (n *silentNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address == n.refusingAddress {
		n.refusalCount.Add(1)
	} else {
		<-ctx.Done()
	}
	return nil, net.ErrClosed
}

func TestRetryAsksOnlyTheNodesThatWereNotSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		placement := &topology.Map{Nodes: []topology.Node{testenv.NewNode("follower", topology.RoleSource), testenv.NewNode("leader", topology.RoleSource)}}
		for i := range 10 * collectedNodeCount {
			placement.Nodes = append(placement.Nodes, testenv.NewNode(fmt.Sprint("cache-", i), topology.RoleCache))
		}
		network := &silentNetwork{Network: simnet.New(), refusingAddress: placement.Nodes[0].NodeAddress}
		store := NewStore(testenv.New(t, network, placement, "leader", config.Default()), nil)
		partial := store.collectRevocations(t.Context(), nil)
		retriedAt := time.Now()
		require.Nil(t, store.collectRevocations(t.Context(), partial))
		require.Zero(t, time.Since(retriedAt))
		require.EqualValues(t, 2, network.refusalCount.Load())
	})
}
