package freshpath_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/frontend/clientapi"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func stopCaches(caches []*modelCache) {
	for _, c := range caches {
		c.stop()
	}
}

func TestLostRegionAndRemoteOwnerCostNoRead(t *testing.T) {
	t.Parallel()
	runWithRegions(t, modelShape{2, 3, 2}, config.Default(), func(t *testing.T, f *modelFleet) {
		stopCaches(f.caches)
		stopCaches(f.regions[1].caches[:2])
		require.EqualValues(t, 1, f.offerLoad(0.02, 2*time.Second).answeredShare)
	})
}

func TestReturnedRegionIsUsedAtOnceWhenTheLastOneFails(t *testing.T) {
	t.Parallel()
	runWithRegions(t, modelShape{3, 4, 4}, config.Default(), func(t *testing.T, f *modelFleet) {
		stopCaches(f.caches)
		f.offerLoad(0.005, time.Second)
		stopCaches(f.regions[2].caches)
		f.offerLoad(0.005, 16*time.Second)
		for _, c := range f.regions[2].caches {
			c.startServer(t)
		}
		stopCaches(f.regions[1].caches)
		require.EqualValues(t, 1, f.offerLoad(0.02, time.Second).answeredShare)
	})
}

func TestCommitsLeaveShardWhoseCachesAreDown(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := &fakeCluster{network: simnet.New(), results: []commit.Result{{Outcome: commit.OutcomeCommitted, Index: 1}}}
		placement := &topology.Map{}
		for i, name := range []string{"a", "b"} {
			placement.Nodes = append(placement.Nodes, testenv.NewNode(name, topology.RoleCache))
			placement.Nodes[i].Slots = keyspace.AllSlots.GetPart(i, 2)
		}
		for _, node := range placement.Nodes {
			cache := fakeCache{cluster, testenv.New(t, cluster.network, placement, node.Name, config.Default()), nil}
			cache.env.Server, cache.env.Self.NodeAddress = clientapi.NewServer(service.New(cache.env, cache, cache)), node.RESPAddress
			cluster.stops = append(cluster.stops, testenv.Serve(t, cache.env))
		}
		options := freshpath.Options{Addresses: []string{"a:3"}, DialContext: cluster.network.Dial}
		client, err := freshpath.Dial(clock.WithClock(t.Context(), clock.NewRuntime()), options)
		require.NoError(t, err)
		defer time.Sleep(time.Minute)
		defer func() { require.NoError(t, client.Close()) }()
		const key = "order:1"
		cluster.stops[keyspace.ComputeSlot([]byte(key))*2/keyspace.SlotCount]()
		for range 3 {
			_, err = client.NewSession().Commit(t.Context(), freshpath.Delete(key))
			require.NoError(t, err)
		}
	})
}
