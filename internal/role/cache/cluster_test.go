package cache

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/config/viewdef"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/escalation"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	testPaths = `
paths:
  order_status: {tables: [order], budget: 2s, policy: escalate}
  prices:       {tables: [price, card], budget: 5s, policy: escalate}
  stock_levels: {tables: [stock], budget: 3s, policy: degrade, max_stale: 30s}
  strict:       {tables: [strict], budget: 2s, policy: refuse}
`
	withoutBypass = "escalation: {max_bypass_bandwidth: 0}\n"
	tickInterval  = 5 * time.Millisecond
)

// modelRow is a write. An empty value is a delete.
type modelRow struct {
	index freshness.CommitIndex
	value string
}

// model is the true history: one transaction for each index, starting with an empty one at index 1.
type model struct {
	clock clock.Clock
	card  *config.View

	mutex       sync.Mutex
	rows        map[string][]modelRow
	changes     []change.Batch
	committedAt []clock.Time
	// confirmedUntil, if set, is when the source went down.
	confirmedUntil *clock.Time
}

func (m *model) commitWrite(key, value string) freshness.CommitIndex {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index := freshness.CommitIndex(len(m.changes))
	var batch change.Batch
	addWrite := func(key, value string) {
		if m.rows[key] = append(m.rows[key], modelRow{index: index, value: value}); value == "" {
			batch = batch.AppendDelete(index, []byte(key))
		} else {
			batch = batch.AppendSet(index, []byte(key), []byte(value))
		}
	}
	addWrite(key, value)
	if table := string(keyspace.GetTable([]byte(key))); table == "price" || table == "stock" {
		cardKey := []byte("card" + key[len(table):])
		var inputs []viewdef.Input
		for _, inputKey := range m.card.ListInputKeys(cardKey) {
			row := findRow(m.rows[string(inputKey)], index)
			inputs = append(inputs, viewdef.Input{Value: []byte(row.value), Version: row.index})
		}
		card, _ := m.card.ComputeRow(cardKey, inputs)
		addWrite(string(cardKey), string(card))
	}
	m.changes, m.committedAt = append(m.changes, batch), append(m.committedAt, m.clock.Now())
	return index
}

func (m *model) getLastChange(key []byte) freshness.CommitIndex {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if rows := m.rows[string(key)]; len(rows) > 0 {
		return rows[len(rows)-1].index
	}
	return 1
}

// findRow returns the zero modelRow if the key is absent at index.
func findRow(rows []modelRow, index freshness.CommitIndex) modelRow {
	for i := len(rows) - 1; i >= 0; i-- {
		if rows[i].index <= index {
			if rows[i].value == "" {
				break
			}
			return rows[i]
		}
	}
	return modelRow{}
}

func (m *model) readRow(key []byte, index freshness.CommitIndex) modelRow {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return findRow(m.rows[string(key)], index)
}

// issueWatermark returns the watermark of the moment that was lag ago.
func (m *model) issueWatermark(lag time.Duration) freshness.Watermark {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	moment := m.clock.Now().Add(-lag)
	if m.confirmedUntil != nil {
		moment = min(moment, *m.confirmedUntil)
	}
	index := len(m.changes) - 1
	for index > 1 && m.committedAt[index] > moment {
		index--
	}
	return freshness.Watermark{Index: freshness.CommitIndex(index), Moment: freshness.NewMoment(moment), ID: rand.Uint64()}
}

func (m *model) setDown(isDown bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.confirmedUntil = nil; isDown {
		m.confirmedUntil = new(m.clock.Now())
	}
}

// checkAnswer compares an answered item with the history.
func (m *model) checkAnswer(item *lookup.Item) error {
	expected, last := m.readRow(item.Key, item.AsOf), m.readRow(item.Key, max(item.AsOf, item.ValidThrough))
	isView := string(keyspace.GetTable(item.Key)) == "card"
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next, now := int(item.AsOf)+1, m.clock.Now()
	switch {
	case item.AsOf < item.Floor || item.Version > item.AsOf || next > len(m.changes):
		return fmt.Errorf("key=%s version=%d as_of=%d floor=%d", item.Key, item.Version, item.AsOf, item.Floor)
	case string(item.Value) != expected.value || last.value != expected.value || item.Found != (expected.index != 0) || !isView && item.Version != expected.index:
		return fmt.Errorf("key=%s as_of=%d valid_through=%d value=%q version=%d, expected %+v", item.Key, item.AsOf, item.ValidThrough, item.Value, item.Version, expected)
	case next < len(m.changes) && now.Sub(m.committedAt[next]) > item.Moment.ComputeAge(now):
		return fmt.Errorf("key=%s as_of=%d age=%v, true age=%v", item.Key, item.AsOf, item.Moment.ComputeAge(now), now.Sub(m.committedAt[next]))
	}
	return nil
}

// fakeUpstream serves the model, lag behind it, as a replica, a view builder or the source's log.
type fakeUpstream struct {
	*change.Tail
	model   *model
	filter  change.Filter
	tracker *freshness.Tracker
	reader  serving.Reader

	lag, replyDelay, readKeyCount, readCallCount, subscriptionCount, bytesPerSecond atomic.Int64
	// refusalCount is the number of further reads that the node refuses.
	refusalCount atomic.Int64
	// skipsLog makes the node discard its log as it advances.
	skipsLog, hasOtherDefinition atomic.Bool
}

func (u *fakeUpstream) GetTracker() *freshness.Tracker { return u.tracker }

func (*fakeUpstream) OpenSnapshot(change.Filter) (change.Snapshot, error) {
	return nil, errors.ErrUnsupported
}

func (u *fakeUpstream) ReadRows(keys [][]byte, visit func(int, []byte, freshness.CommitIndex)) (freshness.CommitIndex, error) {
	index := u.tracker.Load().Position
	for i, key := range keys {
		if row := u.model.readRow(key, index); row.index != 0 {
			visit(i, []byte(row.value), row.index)
		}
	}
	return index, nil
}

func (*fakeUpstream) ReadResident(*lookup.Batch) bool { return false }

func (u *fakeUpstream) ReadPending(ctx context.Context, batch *lookup.Batch) {
	if u.hasOtherDefinition.Load() && batch.Definition != "" {
		batch.RefusePending("the view has another definition")
		return
	}
	if u.refusalCount.Add(-1) >= 0 {
		batch.RefusePending("disk error")
		return
	}
	u.readCallCount.Add(1)
	u.readKeyCount.Add(int64(len(batch.Items)))
	u.reader.ReadPending(ctx, batch)
	watch.Sleep(ctx, time.Duration(u.replyDelay.Load()))
}

func (u *fakeUpstream) followModel(ctx context.Context) error {
	for {
		watermark := u.model.issueWatermark(time.Duration(u.lag.Load()))
		for _, position := u.GetBounds(); position < watermark.Index; position++ {
			u.model.mutex.Lock()
			changes := u.model.changes[position+1]
			u.model.mutex.Unlock()
			if u.Append(change.Segment{From: position, Through: position + 1, Changes: u.filter.AppendMatches(nil, changes, 0)}); u.skipsLog.Load() {
				u.Reset(position + 1)
			}
		}
		if u.tracker.Advance(watermark.Index, watermark); !watch.Sleep(ctx, tickInterval) {
			return nil
		}
	}
}

// fakeSource is a sourceClient that reads the model.
type fakeSource struct {
	model     *model
	node      topology.Node
	hasTokens atomic.Bool
	keyCount  atomic.Int64
	callCount atomic.Int64
	// extraDelay is a time.Duration that is added to each answer.
	extraDelay atomic.Int64
	health     atomic.Int32
}

func (*fakeSource) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

func (*fakeSource) Prepare() {}

func (s *fakeSource) GetHealth() escalation.Health { return escalation.Health(s.health.Load()) }

func (s *fakeSource) ListBypassCandidates() []stream.Candidate {
	return []stream.Candidate{{Node: s.node}}
}

func (s *fakeSource) Read(ctx context.Context, batch *lookup.Batch, itemIndexes []int) {
	if s.callCount.Add(1); !s.hasTokens.Load() {
		batch.RefusePending(escalation.DescribeNoToken(config.Default()))
		return
	}
	s.keyCount.Add(int64(len(itemIndexes)))
	watermark := s.model.issueWatermark(0)
	for _, i := range itemIndexes {
		row := s.model.readRow(batch.Items[i].Key, watermark.Index)
		batch.Items[i].Answer = lookup.Answer{
			State: lookup.StateAnswered, Found: row.index != 0, Value: []byte(row.value), Version: row.index, ValidFrom: s.model.getLastChange(batch.Items[i].Key), AsOf: watermark.Index, Moment: watermark.Moment,
		}
	}
	watch.Sleep(ctx, 2*time.Millisecond+time.Duration(s.extraDelay.Load()))
}

// testCluster is caches over two replicas, two view builders and a source that all serve one model.
type testCluster struct {
	t         *testing.T
	model     *model
	source    *fakeSource
	sourceLog *fakeUpstream
	replicas  []*fakeUpstream
	builders  []*fakeUpstream
	caches    []*Cache
}

func parseConfig(t testing.TB, settings string) *config.Config {
	configuration, err := config.Parse("test.yaml", []byte(testPaths+settings))
	require.NoError(t, err)
	return configuration
}

// startCluster runs one cache for each of cacheSlots. It must be called inside a synctest bubble.
func startCluster(t *testing.T, settings string, cacheSlots ...keyspace.SlotRange) *testCluster {
	configuration, network, sharedClock := parseConfig(t, settings), simnet.New(), clock.NewRuntime()
	c := &testCluster{t: t, model: &model{
		clock: sharedClock, card: configuration.FindTable([]byte("card")).View,
		rows: map[string][]modelRow{}, changes: make([]change.Batch, 2), committedAt: make([]clock.Time, 2),
	}}
	placement := &topology.Map{Nodes: []topology.Node{
		testenv.NewNode("source", topology.RoleSource),
		testenv.NewNode("replica-0", topology.RoleReplica), testenv.NewNode("replica-1", topology.RoleReplica),
		testenv.NewNode("view-0", topology.RoleView), testenv.NewNode("view-1", topology.RoleView),
	}}
	c.source = &fakeSource{model: c.model, node: placement.Nodes[0]}
	c.source.hasTokens.Store(true)
	c.source.health.Store(int32(escalation.HealthCurrent))
	for i, slots := range cacheSlots {
		node := testenv.NewNode(fmt.Sprint("cache-", i), topology.RoleCache)
		node.Slots = slots
		placement.Nodes = append(placement.Nodes, node)
	}
	for _, node := range placement.Nodes {
		env := testenv.New(t, network, placement, node.Name, configuration)
		env.Clock = sharedClock
		switch node.Role {
		case topology.RoleSource:
			c.sourceLog = c.startUpstream(env, "order", "price", "stock", "strict")
		case topology.RoleReplica:
			c.replicas = append(c.replicas, c.startUpstream(env, "order", "price", "stock", "strict"))
		case topology.RoleView:
			c.builders = append(c.builders, c.startUpstream(env, "card"))
		case topology.RoleCache:
			cache, err := newCache(env, c.source)
			require.NoError(t, err)
			testenv.Serve(t, env, cache.Run)
			c.caches = append(c.caches, cache)
		}
	}
	time.Sleep(500 * time.Millisecond)
	return c
}

func (c *testCluster) startUpstream(env *environment.Environment, tables ...string) *fakeUpstream {
	u := &fakeUpstream{
		Tail: change.NewTail(1, 64<<20), model: c.model, tracker: freshness.NewTracker(1), filter: change.Filter{Slots: keyspace.AllSlots, Tables: tables},
	}
	u.reader = serving.Reader{Clock: env.Clock, FloorTimeout: 100 * time.Millisecond, FindDataset: func([]byte) (serving.Dataset, error) { return u, nil }}
	publisher := stream.NewPublisher(env, func(*stream.Request) (stream.Feed, error) {
		if u.hasOtherDefinition.Load() {
			return nil, errors.New("the view has another definition")
		}
		return u, nil
	})
	publisher.Admit = u.admitSubscription
	serving.RegisterReadService(env, publisher, u)
	testenv.Serve(c.t, env, u.followModel)
	return u
}

func (u *fakeUpstream) admitSubscription(ctx context.Context, _ wire.Hello, _ *stream.Request) (stream.Throttle, error) {
	u.subscriptionCount.Add(1)
	context.AfterFunc(ctx, func() { u.subscriptionCount.Add(-1) })
	return func(ctx context.Context, byteCount int) error {
		if rate := u.bytesPerSecond.Load(); rate > 0 {
			watch.Sleep(ctx, time.Duration(int64(byteCount)*int64(time.Second)/rate))
		}
		return nil
	}, nil
}

func setLag(upstreams []*fakeUpstream, lag time.Duration) {
	for _, u := range upstreams {
		u.lag.Store(int64(lag))
	}
}

func (c *testCluster) countReplicaReads() int64 {
	return c.replicas[0].readKeyCount.Load() + c.replicas[1].readKeyCount.Load()
}

// outcome is an answer with its label and how long it took.
type outcome struct {
	lookup.Answer
	status  freshness.Status
	latency time.Duration
}

// readBatch reads from one cache and checks every answer against the model. It is safe on any goroutine.
func (c *testCluster) readBatch(cacheIndex int, batch *lookup.Batch) (outcomes []outcome) {
	startedAt := time.Now()
	lookup.Read(c.t.Context(), c.caches[cacheIndex], batch)
	for i := range batch.Items {
		item := &batch.Items[i]
		switch item.State {
		case lookup.StatePending:
			c.t.Errorf("key=%s is still pending", item.Key)
		case lookup.StateAnswered:
			if err := c.model.checkAnswer(item); err != nil {
				c.t.Error(err)
			}
		}
		status, _ := item.Classify(c.model.clock.Now(), batch.Reserve)
		outcomes = append(outcomes, outcome{Answer: item.Answer, status: status, latency: time.Since(startedAt)})
	}
	return outcomes
}

func (c *testCluster) readKey(cacheIndex int, key string, floor freshness.CommitIndex) outcome {
	batch := &lookup.Batch{}
	batch.AddKey([]byte(key), floor)
	return c.readBatch(cacheIndex, batch)[0]
}

func (c *testCluster) requireFresh(cacheIndex int, key string, floor freshness.CommitIndex) outcome {
	c.t.Helper()
	actual := c.readKey(cacheIndex, key, floor)
	require.Equal(c.t, freshness.StatusFresh, actual.status, "key=%s reason=%s", key, actual.Reason)
	return actual
}
