package replica

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/storage"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

var (
	oneHead  = []topology.Node{testenv.NewHead("head1")}
	twoHeads = []topology.Node{testenv.NewHead("head1"), testenv.NewHead("head2")}
	// headsAndShard has a shard replica below two heads.
	headsAndShard = []topology.Node{testenv.NewHead("head1"), testenv.NewHead("head2"), newShardReplica("shard", lowerSlots)}
)

func TestBootstrapAndFollow(t *testing.T) {
	runCluster(t, oneHead, func(t *testing.T, c *testCluster) {
		c.stopSource()
		head := c.startReplica("head1", nil)
		time.Sleep(time.Second)
		require.False(t, head.GetStatus().IsReady)
		item := head.read(0, formatKey(1))[0]
		require.Equal(t, lookup.StateRefused, item.State)
		require.Contains(t, item.Reason, "no data yet")

		c.startSource()
		head.waitUntilFresh(time.Second)
		for range 100 {
			time.Sleep(37 * time.Millisecond)
			require.Equal(t, testKeyCount, head.countFreshKeys())
		}
		floor := c.sourceStore.GetPosition() + 2
		require.GreaterOrEqual(t, head.read(floor, formatKey(1))[0].AsOf, floor)
		require.Equal(t, 1, countSentSnapshots(t, c.source))
		require.GreaterOrEqual(t, testenv.RequireMetric(t, head.env, "freshpath_replica_applied_index"), float64(floor))
		require.InDelta(t, 0.05, testenv.RequireMetric(t, head.env, "freshpath_replica_age_seconds"), 0.05)
		require.Equal(t, 1.0, testenv.RequireMetric(t, head.env, "freshpath_replica_upstream"))
	})
}

func TestReplicasStackToAnyDepth(t *testing.T) {
	nodes := []topology.Node{testenv.NewHead("head1"), newShardReplica("half", lowerSlots), newShardReplica("quarter", lowerSlots.GetPart(0, 2))}
	runCluster(t, nodes, func(t *testing.T, c *testCluster) {
		c.startReplica("head1", nil).waitUntilFresh(time.Second)
		c.startReplica("half", nil).waitUntilFresh(time.Second)
		c.Placement = &topology.Map{Nodes: nodes[1:]}
		quarter := c.startReplica("quarter", nil)
		time.Sleep(4 * time.Second)
		quarter.requestPace(freshness.PaceTight)
		time.Sleep(time.Second)
		quarter.waitUntilFresh(0)
		require.Equal(t, "half", quarter.getUpstreamName())
		require.Equal(t, 1, countSentSnapshots(t, c.source))
	})
}

func TestRefusesWhatItDoesNotHold(t *testing.T) {
	runCluster(t, headsAndShard, func(t *testing.T, c *testCluster) {
		shard := c.startReplica("shard", nil)
		shard.waitUntilFresh(time.Second)
		require.Equal(t, "source", shard.getUpstreamName(), "the source is the fallback while both heads are down")
		for keyIndex := range testKeyCount {
			if key := formatKey(keyIndex); !lowerSlots.Contains(keyspace.ComputeSlot(key)) {
				require.Contains(t, shard.read(0, key)[0].Reason, "does not hold slots=")
			}
		}
		require.Contains(t, shard.read(0, []byte("card:{s1}:sku1"))[0].Reason, "table=card is a view")
		peer := c.pool.GetPeer(shard.env.Self.NodeAddress)
		for reason, request := range map[string]*stream.Request{
			"does not hold slots=0-16383": {Filter: change.Filter{Slots: keyspace.AllSlots}},
			"is a view":                   {Dataset: "card", Filter: change.Filter{Slots: lowerSlots}},
		} {
			_, err := stream.FetchStatus(t.Context(), c.client.Clock, peer, request)
			require.ErrorContains(t, err, reason)
		}

		c.startReplica("head1", nil)
		newPoller(5*time.Second).WaitUntil(t, "the upstream was head1", func() bool { return shard.getUpstreamName() == "head1" })
	})
}

// TestRestartNeedsNoSnapshot also requires that the subscriber of the restarted replica needs none.
func TestRestartNeedsNoSnapshot(t *testing.T) {
	for name, getDisk := range map[string]func(*testing.T, *testReplica) vfs.FS{
		"clean stop":    func(_ *testing.T, r *testReplica) vfs.FS { return r.env.FileSystem },
		"process crash": func(_ *testing.T, r *testReplica) vfs.FS { return r.copyDisk(100) },
		"power loss":    func(_ *testing.T, r *testReplica) vfs.FS { return r.copyDisk(50) },
		"old disk copy": func(_ *testing.T, r *testReplica) vfs.FS {
			defer time.Sleep(3 * time.Second)
			return r.copyDisk(100)
		},
		"torn records": func(t *testing.T, r *testReplica) vfs.FS {
			disk := r.copyDisk(100)
			require.Positive(t, rewriteFiles(t, disk, "/", ".log", func(content []byte) []byte { return content[:len(content)-7] }))
			return disk
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, headsAndShard, func(t *testing.T, c *testCluster) {
				head := c.startReplica("head1", nil)
				head.waitUntilFresh(time.Second)
				c.Placement = &topology.Map{Nodes: headsAndShard}
				shard := c.startReplica("shard", nil)
				c.Placement = head.env.Topology.Load()
				time.Sleep(4 * time.Second)
				disk := getDisk(t, head)
				head.stop()
				time.Sleep(time.Second)

				head = c.startReplica("head1", disk)
				head.waitUntilFresh(time.Second)
				shard.waitUntilFresh(time.Second)
				require.Equal(t, 1, countSentSnapshots(t, c.source))
				require.Zero(t, countSentSnapshots(t, head.env))
			})
		})
	}
}

func TestTruncatedLogFetchesSnapshotFromPeer(t *testing.T) {
	runCluster(t, twoHeads, func(t *testing.T, c *testCluster) {
		head1 := c.startReplica("head1", nil)
		head1.waitUntilFresh(time.Second)
		head2 := c.startReplica("head2", nil)
		head2.waitUntilFresh(time.Second)
		require.Equal(t, 1, countSentSnapshots(t, head1.env))
		head2.stop()
		time.Sleep(30 * time.Second)

		head2 = c.startReplica("head2", head2.env.FileSystem)
		head2.waitUntilFresh(2 * time.Second)
		require.Equal(t, 2, countSentSnapshots(t, head1.env))
		require.Equal(t, 1, countSentSnapshots(t, c.source))
		newPoller(5*time.Second).WaitUntil(t, "the upstream was source", func() bool { return head2.getUpstreamName() == "source" })
	})
}

func TestRestartDuringSourceOutage(t *testing.T) {
	runCluster(t, twoHeads, func(t *testing.T, c *testCluster) {
		head1, head2 := c.startReplica("head1", nil), c.startReplica("head2", nil)
		time.Sleep(4 * time.Second)
		c.stopSource()
		head1.stop()
		time.Sleep(10 * time.Second)

		head1 = c.startReplica("head1", head1.env.FileSystem)
		newPoller(time.Second).WaitUntil(t, "head1 was ready", func() bool { return head1.GetStatus().IsReady })
		require.GreaterOrEqual(t, head1.computeAge(), 10*time.Second)
		require.Less(t, head1.computeAge(), 11*time.Second)

		head1.stop()
		head2.stop()
		head1 = c.startReplica("head1", head1.env.FileSystem)
		time.Sleep(2 * time.Second)
		require.False(t, head1.GetStatus().IsReady)
		require.Equal(t, freshness.UnknownMoment, head1.read(0, formatKey(1))[0].Moment)
		c.startSource()
		head1.waitUntilFresh(time.Second)
	})
}

func TestEjectsLaggingUpstream(t *testing.T) {
	runCluster(t, headsAndShard, func(t *testing.T, c *testCluster) {
		heads := map[any]*testReplica{"head1": c.startReplica("head1", nil), "head2": c.startReplica("head2", nil)}
		time.Sleep(time.Second)
		shard := c.startReplica("shard", nil)
		time.Sleep(4 * time.Second)
		preferredName := shard.getUpstreamName()
		heads[preferredName].env.InjectedLag.Store(8 * time.Second)
		for range 200 {
			time.Sleep(50 * time.Millisecond)
			shard.countFreshKeys()
			require.Less(t, shard.computeAge(), time.Second)
		}
		require.NotEqual(t, preferredName, shard.getUpstreamName())
		require.InDelta(t, 8, heads[preferredName].computeAge().Seconds(), 0.2)

		heads[preferredName].env.InjectedLag.Store(0)
		newPoller(5*time.Second).WaitUntil(t, "the upstream was the preferred one", func() bool { return shard.getUpstreamName() == preferredName })
		require.Equal(t, 3, countSentSnapshots(t, heads["head1"].env)+countSentSnapshots(t, heads["head2"].env)+countSentSnapshots(t, c.source), "one snapshot for each replica")
	})
}

func TestRebuildsCorruptStore(t *testing.T) {
	runCluster(t, oneHead, func(t *testing.T, c *testCluster) {
		head := c.startReplica("head1", nil)
		time.Sleep(3 * time.Second)
		head.stop()
		disk := head.env.FileSystem
		require.Positive(t, rewriteFiles(t, disk, "/", ".sst", func(content []byte) []byte {
			content[len(content)/2] ^= 1
			return content
		}))
		head = c.startReplica("head1", disk)
		head.waitUntilFresh(minRebuildInterval / 2)
		require.Equal(t, 1.0, testenv.RequireMetric(t, head.env, "freshpath_replica_rebuilds_total"))
		require.Equal(t, 2, countSentSnapshots(t, c.source))
	})
}

func TestWaitsOutFullDisk(t *testing.T) {
	runCluster(t, oneHead, func(t *testing.T, c *testCluster) {
		var isFull atomic.Bool
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
		head := c.startReplica("head1", disk)
		head.waitUntilFresh(time.Second)
		isFull.Store(true)
		time.Sleep(5*diskFullRetryDelay - time.Second)
		require.Equal(t, lookup.StateRefused, head.read(0, formatKey(1))[0].State)
		require.False(t, head.GetStatus().IsReady)
		require.Contains(t, head.GetStatus().Details["waiting_for"], "free disk space")

		isFull.Store(false)
		head.waitUntilFresh(diskFullRetryDelay + time.Second)
		require.NotContains(t, head.GetStatus().Details, "waiting_for")
		require.Equal(t, 1, countSentSnapshots(t, c.source))
	})
}

func TestSlotChangeRebuildsBesideOldShard(t *testing.T) {
	// An idle stream has the first watermark of each interval, which adds one commitInterval and the transfers.
	const idleAge = freshness.WatermarkInterval + commitInterval + 10*time.Millisecond
	t.Run("tight", func(t *testing.T) { checkSlotChange(t, freshness.PaceTight, healthyAge) })
	t.Run("idle", func(t *testing.T) { checkSlotChange(t, freshness.PaceIdle, idleAge) })
}

func checkSlotChange(t *testing.T, pace freshness.Pace, maxAge time.Duration) {
	runCluster(t, headsAndShard, func(t *testing.T, c *testCluster) {
		c.startReplica("head1", nil).waitUntilFresh(time.Second)
		shard := c.startReplica("shard", nil)
		shard.maxAge = maxAge
		shard.waitUntilFresh(time.Second)
		shard.requestPace(pace)
		time.Sleep(time.Second)
		for _, slots := range []keyspace.SlotRange{keyspace.AllSlots, lowerSlots} {
			c.Placement = &topology.Map{Nodes: slices.Clone(c.Placement.Nodes)}
			c.Placement.Nodes[2].Slots = slots
			shard.env.Topology.Store(c.Placement)
			for range 500 {
				shard.requestPace(pace)
				require.GreaterOrEqual(t, shard.countFreshKeys(), countKeysIn(lowerSlots))
				time.Sleep(time.Millisecond)
			}
			shard.waitUntilFresh(0)
			names, err := shard.env.FileSystem.List("/")
			require.NoError(t, err)
			require.Equal(t, []string{formatDirectoryName(slots)}, names)
		}

		shard.stop()
		c.Placement = &topology.Map{Nodes: slices.Clone(c.Placement.Nodes)}
		c.Placement.Nodes[2].Slots = keyspace.AllSlots
		c.startReplica("shard", shard.env.FileSystem).waitUntilFresh(time.Second)
	})
}

func TestRankCandidates(t *testing.T) {
	placement := &topology.Map{}
	for _, region := range []string{"r1", "r2"} {
		for _, node := range []topology.Node{
			testenv.NewNode("source", topology.RoleSource), testenv.NewHead("head"), newShardReplica("a", lowerSlots),
			newShardReplica("b", lowerSlots), newShardReplica("upper", keyspace.AllSlots.GetPart(1, 2)), testenv.NewNode("cache", topology.RoleCache),
		} {
			node.Name, node.Region = region+"-"+node.Name, region
			placement.Nodes = append(placement.Nodes, node)
		}
	}
	withGateway := placement.Clone()
	withGateway.AddNode(testenv.NewNode("gateway", topology.RoleGateway))
	for _, testCase := range []struct {
		name      string
		placement *topology.Map
		expected  []string
	}{
		{"r2-head", placement, []string{"r2-source", "r1-source", "r1-head"}},
		{"r2-a", placement, []string{"r2-head", "r1-head", "r2-b", "r1-b", "r1-a", "r2-source", "r1-source"}},
		{"r2-head", withGateway, []string{"gateway", "r1-head", "r2-source", "r1-source"}},
		{"r2-a", withGateway, []string{"gateway", "r2-head", "r1-head", "r2-b", "r1-b", "r1-a", "r2-source", "r1-source"}},
	} {
		self, _ := placement.FindNode(testCase.name)
		var actual []string
		for _, candidate := range rankCandidates(testCase.placement, self, self.Slots) {
			actual = append(actual, candidate.Node.Name)
			require.Equal(t, (!self.IsHead || testCase.placement == withGateway) && candidate.Node.Role == topology.RoleSource, candidate.IsFallback)
		}
		require.Equal(t, testCase.expected, actual)
	}
}

func FuzzParseDirectoryName(f *testing.F) {
	for _, seed := range []string{"slots-0-16383", "slots-0-16383.removed", "slots-5-4", "slots-0-65535", "cluster-id"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if slots, isShard := parseDirectoryName(name); isShard {
			require.True(t, slots.Start < slots.End && keyspace.AllSlots.Covers(slots))
			require.Equal(t, "slots-"+slots.String(), name)
		}
	})
}

func TestReplacesStoreOfEarlierRelease(t *testing.T) {
	runCluster(t, oneHead, func(t *testing.T, c *testCluster) {
		// The source reaches this position after 2 s.
		disk, options, position := vfs.NewMem(), testStoreSizes, c.sourceStore.GetPosition()+100
		options.FileSystem, options.Directory = disk, "/"+formatDirectoryName(keyspace.AllSlots)
		store, err := storage.Open(options)
		require.NoError(t, err)
		wrongRow := change.Batch{}.AppendSet(position, []byte("price:lost"), []byte("1"))
		require.NoError(t, errors.Join(store.ApplySegment(change.Segment{Through: position, Changes: wrongRow}), store.Close()))
		hasEarlierStore := func() bool {
			_, err := disk.Stat(options.Directory + earlierStoreSuffix)
			return err == nil
		}

		c.stopSource()
		for range 2 {
			head := c.startReplica("head1", disk)
			time.Sleep(time.Second)
			require.Equal(t, lookup.StateRefused, head.read(0, []byte("price:lost"))[0].State)
			require.True(t, hasEarlierStore(), "the rows were deleted before their replacement")
			require.Equal(t, position, head.GetStatus().UnservedIndex)
			head.stop()
		}
		c.startSource()
		for _, isKept := range []bool{true, false, false} {
			head := c.startReplica("head1", disk)
			head.waitUntilFresh(time.Second)
			require.False(t, head.read(0, []byte("price:lost"))[0].Found)
			if !isKept {
				time.Sleep(2 * time.Second)
			}
			require.Equal(t, isKept, hasEarlierStore())
			require.Equal(t, isKept, head.GetStatus().UnservedIndex == position)
			head.stop()
		}
		require.Equal(t, 1, countSentSnapshots(t, c.source))
	})
}
