package view

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/role/view/viewtest"
	"github.com/betterfield/freshpath/internal/stream"
)

const healthyAge = 200 * time.Millisecond

// corruptFiles overwrites one byte in about a third of the files below directory.
func corruptFiles(t *testing.T, random *rand.Rand, fileSystem vfs.FS, directory string) {
	names, _ := fileSystem.List(directory) // The directory does not exist before the first checkpoint.
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := fileSystem.PathJoin(directory, name)
		info, err := fileSystem.Stat(path)
		require.NoError(t, err)
		if info.IsDir() {
			corruptFiles(t, random, fileSystem, path)
		} else if info.Size() > 0 && random.IntN(3) == 0 {
			file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{0xA5}, random.Int64N(info.Size()))
			require.NoError(t, errors.Join(err, file.Close()))
		}
	}
}

func TestReadsMatchSourceUnderFaults(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runCluster(t, seed, viewtest.ConfigYAML, func(t *testing.T, c *testCluster) {
				if seed == 2 {
					c.maxResidentBytes = 1
				}
				random := rand.New(rand.NewPCG(seed, 1))
				builders := []*testBuilder{c.startBuilder("a", nil), c.startBuilder("upper", nil)}
				oldDisks := []*vfs.MemFS{vfs.NewCrashableMem(), vfs.NewCrashableMem()}
				subscribers := []*subscriber{c.startSubscriber("card", "a"), c.startSubscriber("best_sellers", "a"), c.startSubscriber("brand_prices", "a")}
				answerCount := 0
				for range 14 {
					for range 3 {
						time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
						answerCount += c.checkReads(builders[0]) + c.checkReads(builders[1])
					}
					i := random.IntN(len(builders))
					disk := builders[i].env.FileSystem.(*vfs.MemFS)
					if w := builders[i].getWorkers()["best_sellers"]; w.dataset.tracker.Load().Position > 0 {
						w.persister.markLogGap()
					}
					nextDisk := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 60, 100, 100}[random.IntN(4)], RNG: random})
					builders[i].stop()
					switch random.IntN(6) {
					case 0:
						nextDisk = vfs.NewCrashableMem()
					case 1:
						nextDisk, oldDisks[i] = oldDisks[i], disk
					case 2:
						corruptFiles(t, random, nextDisk, "/views")
					}
					builders[i] = c.startBuilder(builders[i].env.Self.Name, nextDisk)
				}
				time.Sleep(3 * time.Second)
				require.Greater(t, answerCount, 5000)
				require.Less(t, builders[1].computeAge(), healthyAge)
				require.Greater(t, c.checkReads(builders[0]), len(c.history.GetKeys())-10)
				for _, s := range subscribers {
					require.Less(t, s.computeAge(), healthyAge)
				}
			})
		})
	}
}

func TestSubscriberResumesWithoutReset(t *testing.T) {
	runCluster(t, 1, "", func(t *testing.T, c *testCluster) {
		a, b := c.startBuilder("a", nil), c.startBuilder("b", nil)
		time.Sleep(time.Second)
		subscribers := []*subscriber{c.startSubscriber("card", "a", "b"), c.startSubscriber("best_sellers", "a", "b")}
		time.Sleep(time.Second)
		snapshotCount := c.head.snapshotCount.Load()

		a.stop()
		for range 100 {
			time.Sleep(10 * time.Millisecond)
			require.Less(t, subscribers[0].computeAge(), 500*time.Millisecond, "the other copy must take over well inside a budget")
		}
		b.stop()
		a = c.startBuilder("a", a.env.FileSystem)
		time.Sleep(2 * time.Second)
		for _, s := range subscribers {
			require.Less(t, s.computeAge(), healthyAge)
			require.EqualValues(t, 1, s.resetCount.Load())
		}
		require.Equal(t, snapshotCount, c.head.snapshotCount.Load(), "a restart must not backfill")

		position := a.GetStatus().AppliedIndex
		a.stop()
		a = c.startBuilder("a", a.env.FileSystem)
		time.Sleep(time.Second)
		require.NoError(t, a.getWorkers()["card"].dataset.ReadChanges(position-20, func(change.Segment) bool { return true }), "recovery must refill the tail")
	})
}

func TestOldDiskBeyondUpstreamLogIsBackfilled(t *testing.T) {
	runCluster(t, 1, "", func(t *testing.T, c *testCluster) {
		a := c.startBuilder("a", nil)
		time.Sleep(time.Second)
		a.stop()
		time.Sleep(time.Second)
		c.mutex.Lock()
		c.tail.Reset(c.position)
		c.mutex.Unlock()
		a = c.startBuilder("a", a.env.FileSystem)
		time.Sleep(2 * time.Second)
		require.Less(t, a.computeAge(), healthyAge)
		require.Positive(t, c.checkReads(a))
		require.EqualValues(t, 1, testutil.ToFloat64(a.getWorkers()["card"].dataset.metrics.backfills))
	})
}

const copyViewYAML = `
paths:
  prices: {tables: [price, stock, card, copy], budget: 5s, policy: escalate}
views:
  copy: {from: "price:<id>", key: "copy:{t}<id>", select: %s, members: {row: {cents: number, unit: number}}}
`

func TestAddedViewIsRefusedUntilCaughtUp(t *testing.T) {
	runCluster(t, 1, "", func(t *testing.T, c *testCluster) {
		c.commitTransaction(func(index freshness.CommitIndex) change.Batch {
			return change.Batch(nil).AppendSet(index, []byte("price:fixed"), []byte(`{"cents":1,"unit":2}`))
		})
		a := c.startBuilder("a", nil)
		time.Sleep(time.Second)
		require.True(t, a.GetStatus().IsReady)
		card := a.getWorkers()["card"]
		c.head.snapshotDelay.Store(int64(3 * time.Second))

		for i, source := range []string{"row.cents", "row.unit"} {
			a.env.Config.Store(parseWithBuiltViews(t, fmt.Sprintf(copyViewYAML, source)))
			for range 25 {
				time.Sleep(100 * time.Millisecond)
				items := c.readKeys(a, "copy:{t}fixed", "card:fixed")
				require.Contains(t, items[0].Reason, "view=copy has not caught up")
				require.Less(t, items[1].Moment.ComputeAge(c.client.Clock.Now()), healthyAge)
			}
			require.Equal(t, "backfilling", a.getViewStatus("copy").State)
			time.Sleep(2 * time.Second)
			require.Equal(t, fmt.Sprint(i+1), string(c.readKeys(a, "copy:{t}fixed")[0].Value))
		}
		require.Same(t, card, a.getWorkers()["card"], "an unchanged view keeps running")
		require.Contains(t, c.readKeys(a, "best_sellers:{s1}")[0].Reason, "is not built")
		directories, err := a.env.FileSystem.List("/views")
		require.NoError(t, err)
		require.ElementsMatch(t, []string{card.getIdentity(), a.getWorkers()["copy"].getIdentity()}, directories)
	})
}

func TestBuilderServesOnlyItsSlotsAndDefinitions(t *testing.T) {
	runCluster(t, 1, "", func(t *testing.T, c *testCluster) {
		upper := c.startBuilder("upper", nil)
		time.Sleep(time.Second)
		const lowerKey = "card:{b}"
		require.Contains(t, c.readKeys(upper, lowerKey)[0].Reason, "builds slots=8192-16383")
		require.Contains(t, c.readDefinition(upper, "other", "card:{a}")[0].Reason, "fingerprint")
		request := stream.Request{Dataset: "card", Definition: "other", Filter: change.Filter{Slots: upper.env.Self.Slots}}
		_, err := upper.findFeed(&request)
		require.ErrorContains(t, err, "fingerprint")
		request.Definition, request.Filter.Slots = upper.getViewStatus("card").Fingerprint, keyspace.AllSlots
		_, err = upper.findFeed(&request)
		require.ErrorContains(t, err, "do not cover")

		placement := &topology.Map{Nodes: slices.Clone(c.Placement.Nodes)}
		placement.Nodes[len(placement.Nodes)-1].Slots = keyspace.AllSlots
		upper.env.Topology.Store(placement)
		time.Sleep(time.Second)
		require.Equal(t, lookup.StateAnswered, c.readKeys(upper, lowerKey)[0].State)
		require.Positive(t, c.checkReads(upper))
	})
}

func TestViewsBypassLaggingReplicas(t *testing.T) {
	runCluster(t, 1, "", func(t *testing.T, c *testCluster) {
		a, withoutBypass := c.startBuilder("a", nil), c.startBuilder("b", nil)
		configuration := *withoutBypass.env.Config.Load()
		configuration.Escalation.MaxBypassBandwidth = 0
		withoutBypass.env.Config.Store(&configuration)
		time.Sleep(time.Second)
		c.head.isStalled.Store(true)
		for range 120 {
			time.Sleep(100 * time.Millisecond)
			require.Less(t, *a.getViewStatus("open_orders").AgeMilliseconds, int64(1000))
			require.Less(t, *a.getViewStatus("card").AgeMilliseconds, int64(2500))
		}
		for _, name := range []string{"open_orders", "card", "aisle_stock", "best_sellers"} {
			require.Equal(t, "source", a.getViewStatus(name).Upstream, "view=%s", name)
			require.Equal(t, "head", withoutBypass.getViewStatus(name).Upstream)
		}
		require.Positive(t, c.checkReads(a))

		c.head.isStalled.Store(false)
		time.Sleep(4 * time.Second)
		require.Less(t, withoutBypass.computeAge(), healthyAge)
		c.head.stop()
		time.Sleep(2 * time.Second)
		require.Less(t, a.computeAge(), healthyAge)
		require.Zero(t, c.source.snapshotCount.Load())
	})
}

func TestFailingDiskDoesNotAgeViews(t *testing.T) {
	runCluster(t, 1, "", func(t *testing.T, c *testCluster) {
		var isFailing atomic.Bool
		disk := vfs.NewMem()
		a := c.startBuilder("a", errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if isFailing.Load() {
				return errorfs.ErrInjected
			}
			return nil
		})))
		time.Sleep(time.Second)
		isFailing.Store(true)
		time.Sleep(2 * time.Second)
		require.Less(t, a.computeAge(), healthyAge)
		metrics := a.getWorkers()["card"].dataset.metrics
		require.EqualValues(t, 1, testutil.ToFloat64(metrics.diskErrors))

		isFailing.Store(false)
		time.Sleep(diskRetryInterval)
		require.EqualValues(t, 2, testutil.ToFloat64(metrics.checkpoints))
		a.stop()
		a = c.startBuilder("a", disk)
		time.Sleep(time.Second)
		require.Positive(t, c.checkReads(a))
		require.Zero(t, testutil.ToFloat64(a.getWorkers()["card"].dataset.metrics.backfills))
	})
}

func TestGrowingLogIsReplacedByCheckpoint(t *testing.T) {
	runCluster(t, 1, "", func(t *testing.T, c *testCluster) {
		a := c.startBuilder("a", nil)
		time.Sleep(time.Second)
		for range 2 * minCheckpointLogBytes / (32 << 10) {
			c.commitTransaction(func(index freshness.CommitIndex) change.Batch {
				return change.Batch(nil).AppendSet(index, []byte("stock:large"), []byte(strings.Repeat("1", 32<<10)))
			})
			time.Sleep(10 * time.Millisecond)
		}
		card := a.getWorkers()["card"]
		require.GreaterOrEqual(t, testutil.ToFloat64(card.dataset.metrics.checkpoints), 2.0)
		a.stop()
		names, err := a.env.FileSystem.List("/views/" + card.getIdentity())
		require.NoError(t, err)
		require.LessOrEqual(t, len(names), 2)
	})
}

func TestSplitSegmentKeepsTransactionsWhole(t *testing.T) {
	segment := change.Segment{From: 1, Through: 100}
	for i, changeCount := range []int{10_000, 1, maxLockedChangeCount, 3} {
		for range changeCount {
			segment.Changes = segment.Changes.AppendDelete(freshness.CommitIndex(10*(i+1)), []byte("price:x"))
		}
	}
	var actual [][3]int
	require.NoError(t, (&dataset{metrics: &viewMetrics{}}).splitSegment(segment,
		func(from, through freshness.CommitIndex, changes []change.Change) error {
			actual = append(actual, [3]int{int(from), int(through), len(changes)})
			return nil
		}))
	require.Equal(t, [][3]int{{1, 10, 10_000}, {10, 30, maxLockedChangeCount + 1}, {30, 100, 3}}, actual)
}
