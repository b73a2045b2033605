package view

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/role/view/viewtest"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const commitInterval = 50 * time.Millisecond

// testCluster is a fake source and head replica, real builders and a client on a simulated network.
type testCluster struct {
	*testenv.Cluster
	history      *viewtest.History
	client       *environment.Environment
	pool         *routing.Pool
	source, head *fakeUpstream
	// maxResidentBytes, unless it is zero, is that of the builders that start later.
	maxResidentBytes int

	// mutex orders commits and snapshots.
	mutex    sync.Mutex
	position freshness.CommitIndex
	tail     *change.Tail
}

// fakeUpstream serves the cluster's base tables.
type fakeUpstream struct {
	*testCluster
	env       *environment.Environment
	tracker   *freshness.Tracker
	stop      func()
	isStalled atomic.Bool
	// snapshotDelay is a time.Duration that each snapshot takes.
	snapshotDelay, snapshotCount atomic.Int64
}

func (u *fakeUpstream) GetTracker() *freshness.Tracker { return u.tracker }

func (u *fakeUpstream) ReadChanges(after freshness.CommitIndex, visit func(change.Segment) bool) error {
	return u.tail.ReadChanges(after, visit)
}

func (u *fakeUpstream) OpenSnapshot(filter change.Filter) (change.Snapshot, error) {
	u.snapshotCount.Add(1)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	snapshot, state := &fakeSnapshot{index: u.position, delay: time.Duration(u.snapshotDelay.Load())}, u.history.GetState()
	for _, key := range slices.Sorted(maps.Keys(state)) {
		row := change.Batch(nil).AppendSet(state[key].Version, []byte(key), []byte(state[key].Value))
		snapshot.batches = append(snapshot.batches, filter.AppendMatches(nil, row, 0))
	}
	return snapshot, nil
}

type fakeSnapshot struct {
	index   freshness.CommitIndex
	batches []change.Batch
	delay   time.Duration
}

func (s *fakeSnapshot) GetIndex() freshness.CommitIndex { return s.index }
func (s *fakeSnapshot) Close() error                    { return nil }

func (s *fakeSnapshot) ReadRows(int) (change.Batch, error) {
	if s.delay > 0 {
		s.delay -= time.Second
		time.Sleep(time.Second)
		return nil, nil
	}
	if len(s.batches) == 0 {
		return nil, io.EOF
	}
	count := min(10, len(s.batches))
	rows := slices.Concat(s.batches[:count]...)
	s.batches = s.batches[count:]
	return rows, nil
}

// builtCardYAML has the rows of the default card. Its unused join on a field makes builders maintain it.
const builtCardYAML = `views:
  card:
    members: {row: {optional substitute: any}}
    from: price:<id>
    join: {stock: "stock:<id>", substitute: "stock:<row.substitute>"}
    key: card:<id>
    select: {price: row, price_version: row_version, stock: stock, stock_version: stock_version}
`

// parseWithBuiltViews does the same for sold_out.
func parseWithBuiltViews(t *testing.T, content string) *config.Config {
	beforeViews, views, _ := strings.Cut(content, "views:\n")
	views = strings.Replace(views, "  sold_out:\n    members: {row: {",
		"  sold_out:\n    join: {substitute: 'stock:<row.substitute>'}\n    members: {row: {optional substitute: any, ", 1)
	return viewtest.ParseConfig(t, beforeViews+builtCardYAML+views)
}

// runCluster gives the nodes "a" and "b" all slots, and "upper" the upper half.
func runCluster(t *testing.T, seed uint64, configYAML string, test func(t *testing.T, c *testCluster)) {
	t.Parallel()
	configuration := parseWithBuiltViews(t, configYAML)
	synctest.Test(t, func(t *testing.T) {
		upper := testenv.NewNode("upper", topology.RoleView)
		upper.Slots = keyspace.AllSlots.GetPart(1, 2)
		c := &testCluster{history: viewtest.NewHistory(), position: 1, tail: change.NewTail(1, 64<<10)}
		c.Cluster = testenv.NewCluster(t,
			testenv.NewNode("source", topology.RoleSource), testenv.NewHead("head"), testenv.NewNode("client", topology.RoleCache),
			testenv.NewNode("a", topology.RoleView), testenv.NewNode("b", topology.RoleView), upper)
		c.Config = configuration
		c.client = c.NewEnvironment("client")
		c.pool = routing.NewPool(c.client.Endpoint, wire.ServiceRead, c.client.Clock)
		t.Cleanup(c.pool.Close)
		c.source, c.head = c.startUpstream("source"), c.startUpstream("head")
		testenv.Serve(t, c.client, func(ctx context.Context) error {
			for random := rand.New(rand.NewPCG(seed, 0)); watch.Sleep(ctx, commitInterval); {
				c.commitTransaction(func(index freshness.CommitIndex) change.Batch { return viewtest.GenerateTransaction(random, index) })
			}
			return nil
		})
		time.Sleep(2 * time.Second)
		test(t, c)
	})
}

func (c *testCluster) startUpstream(name string) *fakeUpstream {
	u := &fakeUpstream{testCluster: c, env: c.NewEnvironment(name), tracker: freshness.NewTracker(1)}
	serving.RegisterReadService(u.env,
		streaming.NewPublisher(u.env, func(*stream.Request) (stream.Feed, error) { return u, nil }), nil)
	u.stop = testenv.Serve(c.T, u.env)
	return u
}

func (c *testCluster) commitTransaction(buildChanges func(freshness.CommitIndex) change.Batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.position + 2
	changes := buildChanges(index)
	c.history.AddTransaction(index, changes)
	c.tail.Append(change.Segment{From: c.position, Through: index, Changes: changes})
	c.position = index
	for _, u := range []*fakeUpstream{c.source, c.head} {
		if !u.isStalled.Load() {
			u.tracker.Advance(index, freshness.Watermark{Index: index, Moment: freshness.NewMoment(u.env.Clock.Now()), ID: uint64(index)})
		}
	}
}

// testBuilder is one process of a builder.
type testBuilder struct {
	*Builder
	stop func()
}

func (c *testCluster) startBuilder(name string, fileSystem vfs.FS) *testBuilder {
	env := c.NewEnvironment(name)
	if fileSystem != nil {
		env.FileSystem = fileSystem
	}
	builder, err := New(env)
	require.NoError(c.T, err)
	builder.maxResidentBytes = cmp.Or(c.maxResidentBytes, builder.maxResidentBytes)
	return &testBuilder{Builder: builder, stop: testenv.Serve(c.T, env, builder.Run)}
}

func (b *testBuilder) getViewStatus(name string) viewStatus {
	return b.GetStatus().Details["views"].(map[string]viewStatus)[name]
}

func (b *testBuilder) computeAge() time.Duration {
	return b.GetStatus().Moment.ComputeAge(b.env.Clock.Now())
}

// readKeys reads over the network, as a cache with the builder's configuration does.
func (c *testCluster) readKeys(b *testBuilder, keys ...string) (items []lookup.Item) {
	for len(keys) > 0 {
		name, fingerprint := keyspace.GetTable([]byte(keys[0])), ""
		if table := b.env.Config.Load().FindTable(name); table != nil && table.View != nil {
			fingerprint = table.View.Fingerprint
		}
		count := 1
		for count < len(keys) && string(keyspace.GetTable([]byte(keys[count]))) == string(name) {
			count++
		}
		items, keys = append(items, c.readDefinition(b, fingerprint, keys[:count]...)...), keys[count:]
	}
	return items
}

func (c *testCluster) readDefinition(b *testBuilder, fingerprint string, keys ...string) []lookup.Item {
	batch, itemIndexes := &lookup.Batch{RequestHeader: lookup.RequestHeader{Definition: fingerprint}}, []int(nil)
	for i, key := range keys {
		batch.AddKey([]byte(key), 0)
		itemIndexes = append(itemIndexes, i)
	}
	c.pool.Read(c.T.Context(), batch, itemIndexes, &routing.ReadOptions{
		Peers: []*routing.Peer{c.pool.GetPeer(b.env.Self.NodeAddress)}, Timeout: time.Second, HedgeDelay: time.Second, MaxReplies: 1,
	})
	return batch.Items
}

// checkReads reads every key that ever existed, checks each answer and returns their number.
func (c *testCluster) checkReads(b *testBuilder) (answerCount int) {
	for _, item := range c.readKeys(b, slices.Sorted(maps.Keys(c.history.GetKeys()))...) {
		if item.State == lookup.StateAnswered {
			c.history.CheckRow(c.T, string(item.Key), item.Value, item.Version, item.AsOf)
			answerCount++
		}
	}
	return answerCount
}

// subscriber follows one view, as a cache does, and compares its copy with the history at each index.
type subscriber struct {
	cluster    *testCluster
	view       *config.View
	tracker    *freshness.Tracker
	rows       map[string]string
	resetIndex freshness.CommitIndex
	resetCount atomic.Int64
}

func (c *testCluster) startSubscriber(viewName string, builderNames ...string) *subscriber {
	s := &subscriber{cluster: c, view: c.Config.FindTable([]byte(viewName)).View, tracker: freshness.NewTracker(0)}
	nodes := c.Placement.SelectNodes(func(node *topology.Node) bool { return slices.Contains(builderNames, node.Name) })
	follower := streaming.NewFollower(c.client, c.pool, stream.FollowerOptions{
		Request: stream.Request{
			Dataset: viewName, Definition: s.view.Fingerprint, Filter: change.Filter{Slots: keyspace.AllSlots},
			Reset: stream.ResetToSnapshot,
		},
		ListCandidates: func() []stream.Candidate { return stream.NewCandidates(nodes) },
		GetBudget:      func() time.Duration { return 2 * time.Second },
		Sink:           s, Tracker: s.tracker,
	})
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- follower.Run(ctx) }()
	c.T.Cleanup(func() {
		cancel()
		require.NoError(c.T, <-result)
	})
	return s
}

func (s *subscriber) computeAge() time.Duration {
	return s.tracker.Load().ComputeAge(s.cluster.client.Clock.Now())
}

func (s *subscriber) compareRows(index freshness.CommitIndex) error {
	expected := maps.Clone(s.cluster.history.GetRows(index))
	maps.DeleteFunc(expected, func(key, _ string) bool { return string(keyspace.GetTable([]byte(key))) != s.view.Name })
	if !maps.Equal(expected, s.rows) {
		return fmt.Errorf("view=%s index=%d: actual=%v expected=%v", s.view.Name, index, s.rows, expected)
	}
	return nil
}

func (s *subscriber) ApplySegment(segment change.Segment) error {
	outputs := slices.Collect(segment.Changes.All())
	for index := segment.From + 1; index <= segment.Through; index++ {
		for ; len(outputs) > 0 && outputs[0].Index == index; outputs = outputs[1:] {
			s.rows[string(outputs[0].Key)] = viewtest.NormalizeRow(outputs[0].Value)
			if outputs[0].Kind == change.KindDelete {
				delete(s.rows, string(outputs[0].Key))
			}
		}
		if err := s.compareRows(index); err != nil {
			return err
		}
	}
	return nil
}

func (s *subscriber) BeginReset(index freshness.CommitIndex) (change.Restore, error) {
	s.resetIndex = index
	return &subscriberRestore{subscriber: s, restoredRows: map[string]string{}}, nil
}

type subscriberRestore struct {
	*subscriber
	restoredRows map[string]string
}

func (r *subscriberRestore) AddRows(rows change.Batch) error {
	for row := range rows.All() {
		r.restoredRows[string(row.Key)] = viewtest.NormalizeRow(row.Value)
	}
	return nil
}

func (r *subscriberRestore) Commit() error {
	r.rows = r.restoredRows
	r.resetCount.Add(1)
	return r.compareRows(r.resetIndex)
}

func (r *subscriberRestore) Abort() {}
