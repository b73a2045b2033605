package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/store/storage"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/crashfs"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	testKeyCount   = 64
	commitInterval = 20 * time.Millisecond
	healthyAge     = 100 * time.Millisecond
	// testRetentionBytes holds about 16 s of the fake source's commits.
	testRetentionBytes = 256 << 10
)

var (
	testStoreSizes = storage.Options{BlockCacheBytes: 1 << 20, MemtableBytes: 128 << 10, TailBytes: 16 << 10, LogRetentionBytes: testRetentionBytes}
	lowerSlots     = keyspace.AllSlots.GetPart(0, 2)
)

func formatKey(keyIndex int) []byte { return fmt.Appendf(nil, "price:{s%d}:sku1", keyIndex) }

// computeRow is the fake source's history: index i writes key i % testKeyCount, or deletes it if 5 divides i.
func computeRow(keyIndex int, asOf freshness.CommitIndex) (value string, version freshness.CommitIndex) {
	last := int(asOf) - (int(asOf)-keyIndex+testKeyCount)%testKeyCount
	if last <= 0 || last%5 == 0 {
		return "", 0
	}
	return fmt.Sprintf("%300d", last), freshness.CommitIndex(last)
}

func newShardReplica(name string, slots keyspace.SlotRange) topology.Node {
	node := testenv.NewNode(name, topology.RoleReplica)
	node.Slots = slots
	return node
}

// testCluster is a fake source and real replicas on a simulated network.
type testCluster struct {
	*testenv.Cluster
	client *environment.Environment
	pool   *routing.Pool

	source      *environment.Environment
	sourceStore *storage.Store
	stopSource  func()
}

func runCluster(t *testing.T, replicas []topology.Node, test func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		nodes := append(slices.Clone(replicas), testenv.NewNode("source", topology.RoleSource), testenv.NewNode("client", topology.RoleCache))
		c := &testCluster{Cluster: testenv.NewCluster(t, nodes...)}
		c.client = c.newEnvironment("client")
		c.pool = routing.NewPool(c.client.Endpoint, wire.ServiceRead, c.client.Clock)
		t.Cleanup(c.pool.Close)
		options := testStoreSizes
		options.FileSystem, options.Directory = vfs.NewMem(), "/source"
		var err error
		c.sourceStore, err = storage.Open(options)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, c.sourceStore.Close()) })
		c.startSource()
		time.Sleep(2 * time.Second)
		test(t, c)
	})
}

func (c *testCluster) newEnvironment(name string) *environment.Environment {
	env := c.NewEnvironment(name)
	env.FileSystem = crashfs.New()
	return env
}

func (c *testCluster) startSource() {
	env, store := c.newEnvironment("source"), c.sourceStore
	env.Clock = c.client.Clock // The store's Tracker outlives a restart, so its moments need one clock.
	serving.RegisterReadService(env, streaming.NewPublisher(env,
		func(*stream.Request) (stream.Feed, error) { return store, nil }), nil)
	c.source, c.stopSource = env, testenv.Serve(c.T, env, func(ctx context.Context) error {
		for watch.Sleep(ctx, commitInterval) {
			index := store.GetPosition() + 1
			keyIndex := int(index % testKeyCount)
			changes := change.Batch{}.AppendDelete(index, formatKey(keyIndex))
			if value, version := computeRow(keyIndex, index); version != 0 {
				changes = change.Batch{}.AppendSet(index, formatKey(keyIndex), []byte(value))
			}
			if err := store.ApplySegment(change.Segment{From: index - 1, Through: index, Changes: changes}); err != nil {
				return err
			}
			store.GetTracker().Advance(index, freshness.Watermark{Index: index, Moment: freshness.NewMoment(env.Clock.Now()), ID: uint64(index)})
		}
		return nil
	})
}

// testReplica is one process of a replica.
type testReplica struct {
	*Replica
	cluster *testCluster
	stop    func()
	maxAge  time.Duration
}

// newReplica returns a replica on disk, or on an empty disk if that is nil.
func (c *testCluster) newReplica(name string, disk vfs.FS) *testReplica {
	env := c.newEnvironment(name)
	if disk != nil {
		env.FileSystem = disk
	}
	replica, err := New(env)
	require.NoError(c.T, err)
	replica.storeSizes = testStoreSizes
	return &testReplica{Replica: replica, cluster: c, maxAge: healthyAge}
}

func (c *testCluster) startReplica(name string, disk vfs.FS) *testReplica {
	r := c.newReplica(name, disk)
	r.stop = testenv.Serve(c.T, r.env, r.Run)
	return r
}

// copyDisk returns the disk as it is now, with keptPercent of its unsynced data.
func (r *testReplica) copyDisk(keptPercent int) *crashfs.FileSystem {
	synctest.Wait()
	return r.env.FileSystem.(*crashfs.FileSystem).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(1, 1))})
}

func (r *testReplica) computeAge() time.Duration {
	return r.GetStatus().Moment.ComputeAge(r.env.Clock.Now())
}

// requestPace stands for a cache that follows r.
func (r *testReplica) requestPace(pace freshness.Pace) {
	for _, s := range r.shards.Load() {
		if store := s.store.Load(); store != nil {
			store.GetTracker().RequestPace(pace, r.env.Clock.Now(), time.Minute)
		}
	}
}

func (r *testReplica) getUpstreamName() any { return r.GetStatus().Details[upstreamDetail] }

// read sends one read over the network.
func (r *testReplica) read(floor freshness.CommitIndex, keys ...[]byte) []lookup.Item {
	var batch lookup.Batch
	var itemIndexes []int
	for i, key := range keys {
		batch.AddKey(key, floor)
		itemIndexes = append(itemIndexes, i)
	}
	pool := r.cluster.pool
	peers := []*routing.Peer{pool.GetPeer(r.env.Self.NodeAddress)}
	pool.Read(r.cluster.T.Context(), &batch, itemIndexes, &routing.ReadOptions{Peers: peers, Timeout: time.Second, HedgeDelay: time.Second, MaxReplies: 1})
	return batch.Items
}

// countFreshKeys requires that each answer is the source's state at its as-of, with an age that is
// not too small while the source runs, and counts those younger than r.maxAge.
func (r *testReplica) countFreshKeys() (freshCount int) {
	var keys [][]byte
	for keyIndex := range testKeyCount {
		keys = append(keys, formatKey(keyIndex))
	}
	t, sourcePosition := r.cluster.T, r.cluster.sourceStore.GetPosition()
	for keyIndex, item := range r.read(0, keys...) {
		if item.State != lookup.StateAnswered {
			continue
		}
		value, version := computeRow(keyIndex, item.AsOf)
		require.Equal(t, value, string(item.Value))
		require.Equal(t, version, item.Version)
		require.Equal(t, version != 0, item.Found)
		age := item.Moment.ComputeAge(r.cluster.client.Clock.Now())
		require.GreaterOrEqual(t, age, time.Duration(int(sourcePosition)-int(item.AsOf))*commitInterval)
		if age < r.maxAge {
			freshCount++
		}
	}
	return freshCount
}

func countKeysIn(slots keyspace.SlotRange) (keyCount int) {
	for keyIndex := range testKeyCount {
		if slots.Contains(keyspace.ComputeSlot(formatKey(keyIndex))) {
			keyCount++
		}
	}
	return keyCount
}

// waitUntilFresh verifies every answer until exactly the keys of the assigned slots are fresh.
func (r *testReplica) waitUntilFresh(timeout time.Duration) {
	r.cluster.T.Helper()
	expectedCount := countKeysIn(r.env.FindSelf(r.env.Topology.Load()).Slots)
	newPoller(timeout).WaitUntil(r.cluster.T, "every assigned key was fresh", func() bool { return r.countFreshKeys() == expectedCount && r.GetStatus().IsReady })
}

func newPoller(timeout time.Duration) testenv.Poller {
	return testenv.Poller{Timeout: timeout, Interval: commitInterval}
}

func countSentSnapshots(t *testing.T, env *environment.Environment) int {
	return int(testenv.RequireMetric(t, env, "freshpath_stream_snapshots_sent_total"))
}

// rewriteFiles replaces the content of every file under directory whose name ends with suffix, and
// returns their number.
func rewriteFiles(t *testing.T, disk vfs.FS, directory, suffix string, modify func(content []byte) []byte) (fileCount int) {
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		path := disk.PathJoin(directory, name)
		info, err := disk.Stat(path)
		require.NoError(t, err)
		if info.IsDir() {
			fileCount += rewriteFiles(t, disk, path, suffix, modify)
		} else if strings.HasSuffix(name, suffix) && info.Size() > 0 {
			input, err := disk.Open(path)
			require.NoError(t, err)
			content, err := io.ReadAll(input)
			require.NoError(t, errors.Join(err, input.Close()))
			output, err := disk.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = output.Write(modify(content))
			require.NoError(t, errors.Join(err, output.Close()))
			fileCount++
		}
	}
	return fileCount
}
