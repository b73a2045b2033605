package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/hotkeys"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/viewlang"
)

const (
	testPaths = `
paths:
  order_status: {tables: [order], budget: 2s, policy: escalate}
  prices:       {tables: [price, card], budget: 5s, policy: escalate}
  stock_levels: {tables: [stock], budget: 3s, policy: degrade, max_stale: 30s}
  strict:       {tables: [strict], budget: 2s, policy: refuse}
  views:        {tables: [copy, label], budget: 5s, policy: escalate}
`
	// The rows of copy come only from builders. Those of label can also be computed, from inputs of any slot.
	testViews = `views:
  copy:  {from: "order:<id>", key: "copy:<id>", top: {limit: 1}, select: {value: row}}
  label: {from: "price:<id>", join: {unit: "stock:unit"}, key: "label:<id>", select: {price: row, unit: unit}}
  card:  {from: "price:<id>", join: {stock: "stock:<id>"}, key: "card:<id>", select: {price: row, price_version: row_version, stock: stock}}
`
	withoutBypass   = "escalation: {max_bypass_bandwidth: 0}\n"
	withOrderedCopy = "# The view copy has order_by.\n"
	withCostlyCard  = "# The view card has two loops from 1 to the member count of its price.\n"
	tickInterval    = 5 * time.Millisecond
)

// modelRow is a write. An empty value is a delete.
type modelRow struct {
	index freshness.CommitIndex
	value string
}

// model is the true history: one transaction for each index, starting with an empty one at index 1.
type model struct {
	clock  clock.Clock
	config *config.Config

	mutex       sync.Mutex
	rows        map[string][]modelRow
	changes     []change.Batch
	committedAt []clock.Time
	// confirmedUntil, if set, is when the source went down.
	confirmedUntil *clock.Time
}

// commitWrite commits one transaction of alternating keys and values.
func (m *model) commitWrite(keysAndValues ...string) freshness.CommitIndex {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index := freshness.CommitIndex(len(m.changes))
	var batch change.Batch
	addWrite := func(key, value string) {
		m.rows[key] = append(m.rows[key], modelRow{index: index, value: value})
		if value == "" {
			batch = batch.AppendDelete(index, []byte(key))
		} else {
			batch = batch.AppendSet(index, []byte(key), []byte(value))
		}
	}
	for write := range slices.Chunk(keysAndValues, 2) {
		addWrite(write[0], write[1])
		table, id, _ := strings.Cut(write[0], ":")
		for _, view := range map[string][]string{"price": {"card", "label"}, "stock": {"card"}}[table] {
			addWrite(view+":"+id, m.computeRow(view, id, index))
		}
		if table == "order" {
			addWrite("copy:"+id, write[1])
		}
	}
	m.changes, m.committedAt = append(m.changes, batch), append(m.committedAt, m.clock.Now())
	return index
}

func (m *model) computeRow(name, id string, index freshness.CommitIndex) string {
	view, key := m.config.FindTable([]byte(name)).View, []byte(name+":"+id)
	var inputs []viewlang.Input
	for i := range 1 + len(view.Joins) {
		inputKey, _ := view.AppendInputKey(nil, key, i)
		row := findRow(m.rows[string(inputKey)], index)
		inputs = append(inputs, viewlang.Input{Value: []byte(row.value), Version: row.index})
	}
	value, _ := view.AppendRow(nil, key, inputs)
	return string(value)
}

// getLastChange returns the index of the key's last write through index, or 1.
func (m *model) getLastChange(key []byte, index freshness.CommitIndex) freshness.CommitIndex {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, row := range slices.Backward(m.rows[string(key)]) {
		if row.index <= index {
			return row.index
		}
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
	m.confirmedUntil = nil
	if isDown {
		m.confirmedUntil = new(m.clock.Now())
	}
}

// checkAnswer compares an answered item with the history.
func (m *model) checkAnswer(item *lookup.Item) error {
	expected, last := m.readRow(item.Key, item.AsOf), m.readRow(item.Key, max(item.AsOf, item.ValidThrough))
	first, isView := m.readRow(item.Key, item.ValidFrom), slices.Contains([]string{"card", "label", "copy"}, string(keyspace.GetTable(item.Key)))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next, now := int(item.AsOf)+1, m.clock.Now()
	switch {
	case item.AsOf < item.Floor || item.Version > item.AsOf || item.ValidFrom > item.AsOf || item.AsOf > item.ValidThrough || next > len(m.changes):
		return fmt.Errorf("key=%s version=%d as_of=%d floor=%d", item.Key, item.Version, item.AsOf, item.Floor)
	case string(item.Value) != expected.value || last.value != expected.value || first.value != expected.value || item.Found != (expected.index != 0) || !isView && item.Version != expected.index:
		return fmt.Errorf("key=%s as_of=%d valid_through=%d value=%q version=%d, expected %+v", item.Key, item.AsOf, item.ValidThrough, item.Value, item.Version, expected)
	case next < len(m.changes) && now.Sub(m.committedAt[next]) > item.Moment.ComputeAge(now):
		return fmt.Errorf("key=%s as_of=%d age=%v, true age=%v", item.Key, item.AsOf, item.Moment.ComputeAge(now), now.Sub(m.committedAt[next]))
	}
	return nil
}

// fakeUpstream serves the model, lag behind it, as a replica, a view builder or the source's log.
type fakeUpstream struct {
	pausedUntil atomic.Pointer[time.Time]
	*change.Tail
	env     *environment.Environment
	model   *model
	filter  change.Filter
	tracker *freshness.Tracker
	reader  serving.Reader

	lag, replyDelay, readKeyCount, readCallCount atomic.Int64
	// bytesPerSecond, unless it is zero, delays each reply by its values.
	bytesPerSecond atomic.Int64
	// skipsLog makes the node discard its log as it advances.
	skipsLog, hasOtherDefinition atomic.Bool
}

func (u *fakeUpstream) GetTracker() *freshness.Tracker { return u.tracker }

func (*fakeUpstream) OpenSnapshot(change.Filter) (change.Snapshot, error) {
	return nil, errors.ErrUnsupported
}

func (u *fakeUpstream) ReadRows(keys [][]byte, visit func(int, []byte, freshness.CommitIndex)) (freshness.CommitIndex, error) {
	return u.readRowsAt(u.tracker.Load().Position, keys, visit), nil
}

func (u *fakeUpstream) readRowsAt(
	index freshness.CommitIndex, keys [][]byte, visit func(int, []byte, freshness.CommitIndex),
) freshness.CommitIndex {
	for i, key := range keys {
		if row := u.model.readRow(key, index); row.index != 0 {
			visit(i, []byte(row.value), row.index)
		} else if _, isStatus := keyspace.CutTableStatusKey(key); isStatus && u.model.getLastChange(key, index) > 1 {
			visit(i, nil, u.model.getLastChange(key, index))
		}
	}
	return index
}

func (*fakeUpstream) EstimatePrefixBytes([]byte) int { return 0 }

func (u *fakeUpstream) ScanPartition(
	prefix []byte, otherKeys [][]byte, visit func(key, value []byte, version freshness.CommitIndex) bool,
) (freshness.CommitIndex, error) {
	keys := slices.Clone(otherKeys)
	u.model.mutex.Lock()
	index := u.tracker.Load().Position
	for key := range u.model.rows {
		if strings.HasPrefix(key, string(prefix)) {
			keys = append(keys, []byte(key))
		}
	}
	u.model.mutex.Unlock()
	needsMore := true
	u.readRowsAt(index, keys, func(i int, value []byte, version freshness.CommitIndex) {
		needsMore = needsMore && visit(keys[i], value, version)
	})
	return index, nil
}

func (u *fakeUpstream) ReadPartition(request partition.Request) (*partition.Transfer, error) {
	defer time.Sleep(time.Duration(u.replyDelay.Load()))
	return u.reader.ReadPartition(request)
}

// ReadResident blocks its connection until pausedUntil.
func (u *fakeUpstream) ReadResident(*lookup.Batch) bool {
	if pausedUntil := u.pausedUntil.Load(); pausedUntil != nil {
		time.Sleep(time.Until(*pausedUntil))
	}
	return false
}

func (u *fakeUpstream) ReadPending(ctx context.Context, batch *lookup.Batch) {
	if u.hasOtherDefinition.Load() && batch.Definition != "" {
		batch.RefusePending("the view has another definition")
		return
	}
	u.readCallCount.Add(1)
	u.readKeyCount.Add(int64(len(batch.Items)))
	u.reader.ReadPending(ctx, batch)
	watch.Sleep(ctx, time.Duration(u.replyDelay.Load()))
	if rate := u.bytesPerSecond.Load(); rate > 0 {
		watch.Sleep(ctx, time.Duration(batch.Arena.GetValueBytes())*time.Second/time.Duration(rate))
	}
}

func (u *fakeUpstream) followModel(ctx context.Context) error {
	for {
		watermark := u.model.issueWatermark(time.Duration(u.lag.Load()))
		for _, position := u.GetBounds(); position < watermark.Index; position++ {
			u.model.mutex.Lock()
			changes := u.model.changes[position+1]
			u.model.mutex.Unlock()
			u.Append(change.Segment{From: position, Through: position + 1, Changes: u.filter.AppendMatches(nil, changes, 0)})
			if u.skipsLog.Load() {
				u.Reset(position + 1)
			}
		}
		u.tracker.Advance(watermark.Index, watermark)
		if !watch.Sleep(ctx, tickInterval) {
			return nil
		}
	}
}

// fakeSource is a sourceClient that reads the model.
type fakeSource struct {
	model     *model
	hasTokens atomic.Bool
	// isCutOff makes Read wait, as at a member without a quorum.
	isCutOff atomic.Bool
	keyCount atomic.Int64
}

func (*fakeSource) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

func (s *fakeSource) LacksQuorum() bool { return s.isCutOff.Load() }
func (*fakeSource) ProbeQuorum()        {}

func (s *fakeSource) FindRefusal(*config.Path) (lookup.Code, string) {
	s.model.mutex.Lock()
	defer s.model.mutex.Unlock()
	switch {
	case s.model.confirmedUntil != nil:
		return lookup.CodeUnavailable, "no source member is reachable"
	case !s.hasTokens.Load():
		return lookup.CodeNoToken, "no token is left"
	}
	return 0, ""
}

func (s *fakeSource) Read(ctx context.Context, batch *lookup.Batch, itemIndexes []int) {
	if len(itemIndexes) > keyspace.MaxBatchKeys {
		batch.RefusePending("the escalation has too many keys")
		return
	}
	if s.isCutOff.Load() {
		watch.Sleep(ctx, 460*time.Millisecond)
		batch.RefusePending("the source did not answer in time")
		return
	}
	if batch.Range.IsSet() {
		s.readPage(ctx, batch)
		return
	}
	s.keyCount.Add(int64(len(itemIndexes)))
	watermark := s.model.issueWatermark(0)
	for _, i := range itemIndexes {
		row := s.model.readRow(batch.Items[i].Key, watermark.Index)
		batch.Items[i].Answer = lookup.Answer{
			State: lookup.StateAnswered, Found: row.index != 0, Value: []byte(row.value), Version: row.index, AsOf: watermark.Index, Moment: watermark.Moment,
			ValidFrom: s.model.getLastChange(batch.Items[i].Key, watermark.Index), ValidThrough: watermark.Index,
		}
	}
	watch.Sleep(ctx, 2*time.Millisecond)
}

// testCluster is caches over two replicas, two view builders and a source that all serve one model.
type testCluster struct {
	*testenv.Cluster
	model     *model
	source    *fakeSource
	sourceLog *fakeUpstream
	replicas  []*fakeUpstream
	builders  []*fakeUpstream
	caches    []*Cache
	// stopCaches has an element for each of caches.
	stopCaches []func()
}

func parseConfig(t testing.TB, settings string) *config.Config {
	views := testViews
	if strings.Contains(settings, withOrderedCopy) {
		views = strings.Replace(views, "top: {limit: 1}", "order_by: [{by: id}]", 1)
	}
	if strings.Contains(settings, withCostlyCard) {
		views = strings.Replace(views, "select: {price: row, price_version: row_version, stock: stock}",
			"members: {row: {count: number}}, select: 'sum(map(1..row.count, sum(1..row.count)))'", 1)
	}
	configuration, err := config.Parse("test.yaml", []byte(testPaths+settings+views))
	require.NoError(t, err)
	if configuration.Postgres == nil {
		return configuration
	}
	tables := map[string]viewlang.Table{}
	for _, mapping := range configuration.Postgres.Tables {
		table := viewlang.Table{
			KeyLiterals: mapping.KeyLiterals, ValueColumns: []viewlang.Column{{Type: "json"}}, IsSingleValue: true,
		}
		for _, name := range mapping.KeyColumns {
			table.KeyColumns = append(table.KeyColumns, viewlang.Column{Name: name, Type: "text"})
		}
		tables[mapping.GetName()] = table
	}
	return configuration.Recompile(config.Typing{Tables: tables})
}

// startCluster runs one cache for each of cacheSlots. It must be called inside a synctest bubble.
func startCluster(t *testing.T, settings string, cacheSlots ...keyspace.SlotRange) *testCluster {
	configuration, sharedClock := parseConfig(t, settings), clock.NewRuntime()
	c := &testCluster{model: &model{
		clock: sharedClock, config: configuration,
		rows: map[string][]modelRow{}, changes: make([]change.Batch, 2), committedAt: make([]clock.Time, 2),
	}}
	c.Cluster = testenv.NewCluster(t,
		testenv.NewNode("source", topology.RoleSource),
		testenv.NewNode("replica-0", topology.RoleReplica), testenv.NewNode("replica-1", topology.RoleReplica),
		testenv.NewNode("view-0", topology.RoleView), testenv.NewNode("view-1", topology.RoleView))
	c.Config = configuration
	c.source = &fakeSource{model: c.model}
	c.source.hasTokens.Store(true)
	for i, slots := range cacheSlots {
		node := testenv.NewNode(fmt.Sprint("cache-", i), topology.RoleCache)
		node.Slots = slots
		c.Placement.Nodes = append(c.Placement.Nodes, node)
	}
	for _, node := range c.Placement.Nodes {
		env := c.NewEnvironment(node.Name)
		env.Clock = sharedClock
		switch node.Role {
		case topology.RoleSource:
			c.sourceLog = c.startUpstream(env, "order", "price", "stock", "strict")
		case topology.RoleReplica:
			hotkeys.RegisterReplica(env)
			c.replicas = append(c.replicas, c.startUpstream(env, "order", "price", "stock", "strict"))
		case topology.RoleView:
			c.builders = append(c.builders, c.startUpstream(env, "copy", "label"))
		case topology.RoleCache:
			cache, stop := c.startCache(env)
			c.caches, c.stopCaches = append(c.caches, cache), append(c.stopCaches, stop)
		}
	}
	time.Sleep(500 * time.Millisecond)
	return c
}

func (c *testCluster) startCache(env *environment.Environment) (_ *Cache, stop func()) {
	require.NoError(c.T, env.Endpoint.ClusterVersion.Activate("the test", version.Supported.Max))
	cache, err := newCache(env, c.source)
	require.NoError(c.T, err)
	return cache, testenv.Serve(c.T, env, cache.Run)
}

// restartCache gives the cache an empty disk, and returns before it has a stream.
func (c *testCluster) restartCache(cacheIndex int) {
	c.restartCacheWith(cacheIndex, func(*environment.Environment) {})
}

func (c *testCluster) restartCacheWith(cacheIndex int, modifyEnvironment func(*environment.Environment)) {
	c.stopCaches[cacheIndex]()
	env := c.NewEnvironment(c.caches[cacheIndex].env.Self.Name)
	env.Clock = c.model.clock
	modifyEnvironment(env)
	c.caches[cacheIndex], c.stopCaches[cacheIndex] = c.startCache(env)
}

func (c *testCluster) startUpstream(env *environment.Environment, tables ...string) *fakeUpstream {
	u := &fakeUpstream{
		Tail: change.NewTail(1, 64<<20), model: c.model, tracker: freshness.NewTracker(1), filter: change.Filter{Slots: keyspace.AllSlots, Tables: tables},
	}
	u.env = env
	u.reader = serving.Reader{Clock: env.Clock, Config: env.Config, FloorTimeout: 100 * time.Millisecond, FindDataset: func([]byte) (serving.Dataset, error) { return u, nil }}
	publisher := streaming.NewPublisher(env, func(*stream.Request) (stream.Feed, error) {
		if u.hasOtherDefinition.Load() {
			return nil, errors.New("the view has another definition")
		}
		return u, nil
	})
	serving.RegisterReadService(env, publisher, u)
	testenv.Serve(c.T, env, u.followModel)
	return u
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
	startedAt, asOfs := time.Now(), map[uint16]freshness.CommitIndex{}
	lookup.Read(c.T.Context(), c.caches[cacheIndex], batch)
	for i := range batch.Items {
		item := &batch.Items[i]
		switch item.State {
		case lookup.StatePending:
			c.T.Errorf("key=%s is still pending", item.Key)
		case lookup.StateAnswered:
			if err := c.model.checkAnswer(item); err != nil {
				c.T.Error(err)
			}
		}
		if table := c.model.config.FindTable(keyspace.GetTable(item.Key)); table != nil && item.State == lookup.StateAnswered && len(batch.RequestEnds) == 0 {
			group := batch.Scope.SelectGroup(table.Index, table.View != nil)
			if asOfs[group] = cmp.Or(asOfs[group], item.AsOf); asOfs[group] != item.AsOf {
				c.T.Errorf("key=%s as_of=%d, expected %d", item.Key, item.AsOf, asOfs[group])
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
	c.T.Helper()
	actual := c.readKey(cacheIndex, key, floor)
	require.Equal(c.T, freshness.StatusFresh, actual.status, "key=%s reason=%s", key, actual.Reason)
	return actual
}
