package settings

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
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
	require.Len(t, selected, len(placement.Nodes)-1)
	require.Subset(t, selected[:3], placement.Nodes[1:3])
}

func TestSilentNodeIsSkippedBrieflyAndOnlyForOneCaller(t *testing.T) {
	var callers retryingCallers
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
		for i := range 160 {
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

// recordingNetwork answers no dial of an address that contains "silent", and refuses the others at once.
type recordingNetwork struct {
	wire.Network
	mutex                   sync.Mutex
	lastDialedAt            map[string]time.Time
	openCount, maxOpenCount int
}

func (n *recordingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	n.openCount++
	n.lastDialedAt[address], n.maxOpenCount = time.Now(), max(n.maxOpenCount, n.openCount)
	n.mutex.Unlock()
	if strings.Contains(address, "silent") {
		<-ctx.Done()
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.openCount--
	return nil, net.ErrClosed
}

// newFleetLeader returns the Store of a leader with maxCollectionCalls slots.
func newFleetLeader(t *testing.T, silentCount, refusingCount int) (*Store, *recordingNetwork) {
	placement := &topology.Map{Nodes: []topology.Node{testenv.NewNode("leader", topology.RoleSource)}}
	for prefix, count := range map[string]int{"silent-": silentCount, "refusing-": refusingCount} {
		for i := range count {
			placement.Nodes = append(placement.Nodes, testenv.NewNode(fmt.Sprint(prefix, i), topology.RoleCache))
		}
	}
	network := &recordingNetwork{Network: simnet.New(), lastDialedAt: map[string]time.Time{}}
	store := NewStore(testenv.New(t, network, placement, "leader", config.Default()), nil)
	store.collectionCalls.slots = semaphore.NewWeighted(maxCollectionCalls)
	return store, network
}

func TestConcurrentCollectionsAskEveryNodeOverBoundedConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, network := newFleetLeader(t, 600, 235)
		startedAt := time.Now()
		var collections sync.WaitGroup
		for range 5 {
			collections.Go(func() { store.collectRevocations(t.Context(), nil) })
		}
		collections.Wait()
		require.Equal(t, 835, len(network.lastDialedAt))
		require.LessOrEqual(t, network.maxOpenCount, maxCollectionCalls)
		require.Less(t, time.Since(startedAt), maxCollectionDuration)
	})
}

func TestCollectionRepeatsACallThatBeganBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, network := newFleetLeader(t, 1, 0)
		go store.collectRevocations(t.Context(), nil)
		time.Sleep(CollectionTimeout / 2)
		store.collectRevocations(t.Context(), nil)
		require.Equal(t, CollectionTimeout, time.Since(network.lastDialedAt[testenv.NewNode("silent-0", topology.RoleCache).NodeAddress]))
	})
}

func TestCollectionRepeatsACallThatAnotherCallerHasCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := newFleetLeader(t, 1, 0)
		node, collectionID := testenv.NewNode("silent-0", topology.RoleCache), store.collectionCalls.lastCollectionID.Add(1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		go store.collectFromNode(ctx, node, collectionID)
		synctest.Wait()
		startedAt := time.Now()
		require.False(t, store.collectFromNode(t.Context(), node, collectionID))
		require.Equal(t, time.Millisecond+CollectionTimeout, time.Since(startedAt))
	})
}

func TestCollectionOfASilentFleetEndsWithinTheChangeTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := newFleetLeader(t, 6*maxCollectionCalls, 0)
		startedAt := time.Now()
		require.Empty(t, store.collectRevocations(t.Context(), nil).responsiveNodes)
		require.Less(t, time.Since(startedAt), changeTimeout)
	})
}

func TestRetryAsksOnlyASampleOfAResponsiveFleet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, network := newFleetLeader(t, 0, 835)
		partial := store.collectRevocations(t.Context(), nil)
		require.Equal(t, 835, len(network.lastDialedAt))
		clear(network.lastDialedAt)
		require.Nil(t, store.collectRevocations(t.Context(), partial), "a retry must not extend the expiry of the sample")
		require.Equal(t, retriedNodeCount, len(network.lastDialedAt))
	})
}

func TestCollectionAsksStandbyNodes(t *testing.T) {
	placement := &topology.Map{
		Nodes:   []topology.Node{testenv.NewNode("leader", topology.RoleSource)},
		Standby: []topology.Node{testenv.NewNode("joining", topology.RoleSource), testenv.NewNode("drained", topology.RoleCache)},
	}
	require.Equal(t, placement.Standby, selectCollectedNodes(placement, "leader"))
}
