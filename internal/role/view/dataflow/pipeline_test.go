package dataflow_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/view/dataflow"
	"github.com/betterfield/freshpath/internal/role/view/tiered"
	"github.com/betterfield/freshpath/internal/role/view/viewtest"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// harness is a Pipeline with a subscriber's copy of its rows, and with what it would have on disk.
type harness struct {
	*dataflow.Pipeline
	// lastOutputs is subscriberRows with the cause of each failure.
	subscriberRows, lastOutputs map[string]string
	errorCounts                 map[viewlang.Reason]int

	checkpoint      *dataflow.Snapshot
	checkpointIndex freshness.CommitIndex
	log             change.Batch
	// openDisk is nil unless the harness spills now and then.
	openDisk func() *tiered.Disk
}

func newHarness(view *config.View, slots keyspace.SlotRange) *harness {
	h := &harness{
		subscriberRows: map[string]string{}, lastOutputs: map[string]string{}, errorCounts: map[viewlang.Reason]int{},
	}
	h.Pipeline = dataflow.New(dataflow.Options{View: view, Slots: slots, Index: 1,
		ReportError: func(_ []byte, rowError *viewlang.RowError) {
			h.errorCounts[rowError.Reason]++
		}})
	h.takeCheckpoint(1)
	return h
}

// useDisk makes h spill during each load, and at other random times. Its disk flushes and compacts every few KiB.
func (h *harness) useDisk(t *testing.T) {
	var disk *tiered.Disk
	closeDisk := func() {
		if disk != nil {
			require.NoError(t, errors.Join(disk.GetError(), disk.Close()))
		}
	}
	t.Cleanup(closeDisk)
	h.openDisk = func() *tiered.Disk {
		closeDisk()
		var err error
		disk, err = tiered.OpenDisk(vfs.NewMem(), "tables", 160<<10, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return disk
	}
	h.SpillDuringLoad = h.spillTables
}

func (h *harness) spillTables(p *dataflow.Pipeline) error {
	disk := p.GetDisk()
	if disk == nil {
		disk = h.openDisk()
	}
	p.WriteTables(disk)
	p.SetDisk(disk)
	return disk.Commit(nil)
}

// spillAtRandom does nothing without useDisk. An error stays in the disk.
func (h *harness) spillAtRandom(random *rand.Rand) {
	if h.openDisk != nil && random.IntN(3) == 0 {
		_ = h.spillTables(h.Pipeline)
	}
}

func (h *harness) resetPipeline(index freshness.CommitIndex) {
	options := h.Options
	options.Index = index
	h.Pipeline = dataflow.New(options)
}

func (h *harness) takeCheckpoint(index freshness.CommitIndex) {
	h.checkpoint, h.checkpointIndex, h.log = h.TakeSnapshot(), index, nil
}

func (h *harness) restart() {
	if disk := h.GetDisk(); disk != nil {
		err := h.spillTables(h.Pipeline)
		if h.Pipeline, _ = dataflow.Open(h.Options, disk, h.AppendVariables(nil)); err != nil || h.Pipeline == nil {
			panic(fmt.Sprint("cannot reopen the tables: ", err))
		}
		return
	}
	h.resetPipeline(h.checkpointIndex)
	for row := range h.checkpoint.ListState() {
		h.LoadState(change.Batch(nil).Append(row))
	}
	h.FinishLoad()
	h.ReplayChanges(slices.Collect(h.log.All()))
}

// selectInputs returns what upstream would send.
func (h *harness) selectInputs(changes change.Batch) change.Batch {
	filter := h.BuildInputFilter()
	return filter.AppendMatches(nil, changes, 0)
}

func (h *harness) backfill(state viewtest.State, index freshness.CommitIndex) {
	h.resetPipeline(index)
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(state)), 7) {
		var rows change.Batch
		for _, key := range keys {
			rows = rows.AppendSet(state[key].Version, []byte(key), []byte(state[key].Value))
		}
		h.LoadRows(h.selectInputs(rows))
	}
	h.FinishLoad()
	h.takeCheckpoint(index)
}

// injectFault takes a checkpoint, restarts or backfills, each once in meanInterval calls on average.
func (h *harness) injectFault(random *rand.Rand, meanInterval int, state viewtest.State, index freshness.CommitIndex) {
	h.spillAtRandom(random)
	switch random.IntN(meanInterval) {
	case 0:
		h.takeCheckpoint(index)
	case 1:
		h.restart()
	case 2:
		h.backfill(state, index)
	}
}

// applyTransaction returns the number of output changes.
func (h *harness) applyTransaction(t *testing.T, changes change.Batch) int {
	inputs := slices.Collect(h.selectInputs(changes).All())
	result := h.ApplyChanges(inputs)
	h.log = append(h.log, result.StateChanges...)
	changedKeys := map[string]bool{}
	for output := range result.Output.All() {
		key := string(output.Key)
		require.False(t, changedKeys[key], "key=%q changes twice in one transaction", key)
		require.Equal(t, inputs[0].Index, output.Index)
		require.Equal(t, keyspace.ComputeSlot(output.Key), output.Slot)
		require.NotEqual(t, h.lastOutputs[key], string(output.Value), "the change of key=%q has no effect", key)
		h.lastOutputs[key] = string(output.Value)
		changedKeys[key], h.subscriberRows[key] = true, viewtest.NormalizeRow(output.Value)
		if output.Kind == change.KindDelete {
			delete(h.subscriberRows, key)
		}
	}
	return len(changedKeys)
}

func (h *harness) holdsKey(key string) bool {
	return strings.HasPrefix(key, h.View.Name+":") && h.Slots.Contains(keyspace.ComputeSlot([]byte(key)))
}

func (h *harness) checkRows(t *testing.T, history *viewtest.History, index freshness.CommitIndex) {
	expected := maps.Clone(history.GetRows(index))
	maps.DeleteFunc(expected, func(key, _ string) bool { return !h.holdsKey(key) })
	require.Equal(t, expected, h.subscriberRows, "index=%d", index)
	var buffer []byte
	for key := range history.GetKeys() {
		if h.holdsKey(key) {
			value, version := h.ReadRow(&buffer, []byte(key))
			history.CheckRow(t, key, value, version, index)
		}
	}
}

func TestPipelineMatchesEvaluationFromScratch(t *testing.T) {
	configuration := viewtest.ParseConfig(t, viewtest.ConfigYAML)
	for seed := range uint64(9) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random, history := rand.New(rand.NewPCG(seed, 1)), viewtest.NewHistory()
			var harnesses []*harness
			for _, table := range configuration.Tables {
				if table.View != nil {
					harnesses = append(harnesses, newHarness(table.View, keyspace.AllSlots.GetPart(int(seed%3)/2, 1+min(1, int(seed%3)))))
				}
			}
			for _, h := range harnesses {
				if h.ChunkLength = []int{0, 1, 3}[seed/3]; seed >= 7 {
					h.useDisk(t)
				}
				h.resetPipeline(1)
			}
			outputCount := 0
			for index := freshness.CommitIndex(2); index < 600; index += 2 {
				changes := viewtest.GenerateTransaction(random, index)
				history.AddTransaction(index, changes)
				state := history.GetState()
				for _, h := range harnesses {
					outputCount += h.applyTransaction(t, changes)
					h.injectFault(random, 60, state, index)
					h.checkRows(t, history, index)
				}
			}
			require.Greater(t, outputCount, 300)
		})
	}
}

func TestOutputDoesNotDependOnBatchesOrChunks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 4))
	var transactions [][]change.Change
	for index := freshness.CommitIndex(2); index < 300; index++ {
		transactions = append(transactions, slices.Collect(viewtest.GenerateTransaction(random, index).All()))
	}
	sortByKey := func(output change.Batch) []change.Change {
		require.NoError(t, change.Segment{Through: freshness.MaxCommitIndex, Changes: output}.Validate())
		return slices.SortedStableFunc(output.All(), func(a, b change.Change) int { return bytes.Compare(a.Key, b.Key) })
	}
	for _, table := range viewtest.ParseConfig(t, viewtest.ConfigYAML).Tables {
		if table.View == nil {
			continue
		}
		separate, chunked := newHarness(table.View, keyspace.AllSlots), newHarness(table.View, keyspace.AllSlots)
		chunked.ChunkLength = 3
		var expected change.Batch
		for _, changes := range transactions {
			expected = append(expected, separate.ApplyChanges(changes).Output...)
		}
		require.NotEmpty(t, expected, "view=%s", table.Name)
		require.Equal(t, sortByKey(expected), sortByKey(chunked.ApplyChanges(slices.Concat(transactions...)).Output), "view=%s", table.Name)
	}
}

func TestComputeRowMatchesEvaluationFromScratch(t *testing.T) {
	random, state := rand.New(rand.NewPCG(1, 2)), viewtest.State{}
	for index := range freshness.CommitIndex(300) {
		state.ApplyChanges(viewtest.GenerateTransaction(random, index+1))
	}
	expected := viewtest.Evaluate(state)
	var escalated []string
	for _, table := range viewtest.ParseConfig(t, viewtest.ConfigYAML).Tables {
		if table.View == nil || !table.View.CanEscalate {
			continue
		}
		escalated = append(escalated, table.Name)
		for key := range state {
			_, id, _ := strings.Cut(key, ":")
			outputKey := []byte(table.Name + ":" + id)
			var inputs []viewlang.Input
			for i := range 1 + len(table.View.Joins) {
				inputKey, _ := table.View.AppendInputKey(nil, outputKey, i)
				inputs = append(inputs,
					viewlang.Input{Value: []byte(state[string(inputKey)].Value), Version: state[string(inputKey)].Version})
			}
			value, found := table.View.AppendRow(nil, outputKey, inputs)
			require.Equal(t, expected[string(outputKey)], string(value), "key=%q", outputKey)
			require.Equal(t, len(value) > 0, found)
		}
	}
	require.ElementsMatch(t, []string{"card", "sold_out"}, escalated)
}

func newTestHarness(t *testing.T, viewName string) *harness {
	return newHarness(viewtest.ParseConfig(t, viewtest.ConfigYAML).FindTable([]byte(viewName)).View, keyspace.AllSlots)
}

// writeRows commits pairs of a key and a value. An empty value deletes the key.
func (h *harness) writeRows(t *testing.T, index freshness.CommitIndex, pairs ...string) int {
	var changes change.Batch
	for pair := range slices.Chunk(pairs, 2) {
		if pair[1] == "" {
			changes = changes.AppendDelete(index, []byte(pair[0]))
		} else {
			changes = changes.AppendSet(index, []byte(pair[0]), []byte(pair[1]))
		}
	}
	return h.applyTransaction(t, changes)
}

func TestDuplicateOutputKeyFailsWhileItsValuesDiffer(t *testing.T) {
	h := newTestHarness(t, "product_price")
	h.writeRows(t, 2, "price:{s2}:a", `{"cents":2,"product":"p"}`, "price:{s3}:a", `{"cents":2,"product":"p"}`, "price:{s1}:b", `{"cents":5,"product":"q"}`)
	require.Equal(t, map[string]string{"product_price:p": "2", "product_price:q": "5"}, h.subscriberRows)
	h.writeRows(t, 3, "price:{s1}:a", `{"cents":1,"product":"p"}`)
	h.requireFailure(t, "product_price:p", `"price:{s1}:a"`)
	require.Equal(t, 1, h.GetFailureCount())
	h.writeRows(t, 4, "price:{s1}:a", "")
	require.Equal(t, map[string]string{"product_price:p": "2", "product_price:q": "5"}, h.subscriberRows)
	require.Equal(t, map[viewlang.Reason]int{viewlang.ReasonDuplicateKey: 1}, h.errorCounts)
	require.Zero(t, h.GetFailureCount())
}

func TestOversizedGroupFailsUntilItShrinks(t *testing.T) {
	h := newTestHarness(t, "open_orders")
	order := fmt.Sprintf(`{"status":"placed","sku":%q}`, strings.Repeat("x", viewlang.MaxRowBytes/5))
	for index := range freshness.CommitIndex(5) {
		require.Len(t, h.subscriberRows, min(int(index), 1))
		h.writeRows(t, index+2, fmt.Sprintf("order:{s}:u:%d", index), order)
	}
	require.Equal(t, map[string]string{"open_orders:{s}:u": viewtest.FailedRow}, h.subscriberRows)
	require.Equal(t, 1, h.GetFailureCount())
	require.Equal(t, map[viewlang.Reason]int{viewlang.ReasonRowSize: 1}, h.errorCounts)
	h.writeRows(t, 10, "order:{s}:u:4", "")
	require.Greater(t, len(h.subscriberRows["open_orders:{s}:u"]), viewlang.MaxRowBytes/2)
	require.Zero(t, h.GetFailureCount())
}

func TestRowJoinedByFieldFansOutInOneTransaction(t *testing.T) {
	const storeCount = 10_000
	h := newTestHarness(t, "listing")
	var pairs []string
	for store := range storeCount {
		pairs = append(pairs, fmt.Sprintf("price:{s%d}:a", store), `{"cents":1,"product":"p"}`)
	}
	require.Zero(t, h.writeRows(t, 2, pairs...))
	require.Equal(t, storeCount, h.writeRows(t, 3, "product:p", `{"brand":"b"}`))
	require.Equal(t, storeCount, h.writeRows(t, 4, "brand:b", `{"name":"Acme"}`))
	require.Equal(t, `{"cents":1,"brand":"Acme"}`, h.subscriberRows["listing:{s9999}:a"])
}

func TestShardStoresOnlyItsOwnInputs(t *testing.T) {
	for viewName, table := range map[string]string{"card": "stock", "best_sellers": "order"} {
		h := newHarness(config.Default().FindTable([]byte(viewName)).View, keyspace.SlotRange{End: 1})
		h.writeRows(t, 2, table+":{s1}:u:o", `{"sku":"a","quantity":1}`)
		rowCount, _ := h.GetSize()
		require.Zero(t, rowCount, "view=%s", viewName)
	}
}

func TestShardStoresOnlyJoiningRowsWhoseFieldsGiveItsKeys(t *testing.T) {
	const orderCount, shardCount = 400, 4
	view := viewtest.ParseConfig(t, `
paths: {all: {tables: [order, store, history], budget: 5s, policy: refuse}}
views:
  history: {from: "order:{<id>}", join: {store: "store:<row.store>"}, key: "history:<row.shopper>", select: store,
    order_by: [{by: id}], members: {row: {store: any, shopper: any}}}
`).FindTable([]byte("history")).View
	storedCount, outputCount := 0, 0
	for shard := range shardCount {
		h := newHarness(view, keyspace.AllSlots.GetPart(shard, shardCount))
		// The second transaction moves each order to another shopper.
		for index := freshness.CommitIndex(2); index <= 3; index++ {
			var pairs []string
			for id := range orderCount {
				pairs = append(pairs, fmt.Sprintf("order:{%d}", id), fmt.Sprintf(`{"store":1,"shopper":%d}`, id*int(index)))
			}
			h.writeRows(t, index, pairs...)
		}
		rowCount, _ := h.GetSize()
		storedCount, outputCount = storedCount+rowCount, outputCount+len(h.subscriberRows)
	}
	require.Equal(t, [2]int{orderCount, orderCount}, [2]int{storedCount, outputCount})
}

func TestShardSubscribesOnlyToItsShareOfTablesThatKeepTheirHashTag(t *testing.T) {
	for viewName, expected := range map[string][]string{
		"card": {"price", "stock"}, "open_orders": {"order"}, "aisle_stock": {"stock"}, "best_sellers": {"order"},
		"listing": {"price"}, "cheapest": {"price", "stock"}, "brand_prices": nil, "price_sales": nil, "product_price": nil, "family": nil,
	} {
		require.Equal(t, expected, newTestHarness(t, viewName).BuildInputFilter().Partition.Tables, "view=%s", viewName)
	}
}

func TestTableStatusIsCopiedInCommitOrder(t *testing.T) {
	h, key := newTestHarness(t, "best_sellers"), keyspace.AppendTableStatusKey(nil, "order")
	order := []byte(`{"sku":"a","quantity":1}`)
	result := h.ApplyChanges(slices.Collect(change.Batch(nil).
		AppendSet(2, []byte("order:{s}:u:1"), order).AppendSet(3, key, []byte("reload")).
		AppendSet(4, []byte("order:{s}:u:2"), order).AppendSet(5, key, nil).All()))
	var actual []string
	for output := range result.Output.All() {
		actual = append(actual, fmt.Sprintf("%d %s", output.Index, output.Key))
	}
	require.Equal(t, []string{"2 best_sellers:{s}", "3 _table:order", "4 best_sellers:{s}", "5 _table:order"}, actual)
	h.log = append(h.log, result.StateChanges...)
	for range 2 {
		h.restart()
		value, version := h.ReadRow(new([]byte), key)
		require.Empty(t, value)
		require.EqualValues(t, 5, version)
		h.takeCheckpoint(5)
		require.Contains(t, slices.Collect(h.checkpoint.ListKeys()), key)
	}
}

// Reads and the chunks of a fan-out take their evaluators from one pool, and a row is overwritten in place.
func TestFanOutUsesNoFieldOfEarlierRead(t *testing.T) {
	view := viewtest.ParseConfig(t, `
paths: {all: {tables: [price, product, listing], budget: 5s, policy: refuse}}
views:
  listing: {from: "price:<id>", join: {product: "product:<row.product>"}, key: "listing:<id>",
    select: row.cents * product.rate,
    members: {row: {cents: number, product: any}, product: {rate: number}}}
`).FindTable([]byte("listing")).View
	h := newHarness(view, keyspace.AllSlots)
	h.ChunkLength = 1
	// Which chunk gets the evaluator of the read, if any does, depends on the scheduler.
	for index := freshness.CommitIndex(3); index < 600; index += 4 {
		h.writeRows(t, index, "price:a", `{"product":"p","cents":5  }`, "price:b", `{"product":"p","cents":5  }`, "product:p", `{"rate":1}`)
		require.Equal(t, []string{"5", "5"}, []string{h.readRow("listing:a"), h.readRow("listing:b")})
		h.writeRows(t, index+1, "price:a", `{"product":"p","cents":700}`)
		h.writeRows(t, index+2, "price:b", `{"product":"p","cents":700}`)
		h.writeRows(t, index+3, "product:p", `{"rate":2}`)
		require.Equal(t, map[string]string{"listing:a": "1400", "listing:b": "1400"}, h.subscriberRows)
	}
}
