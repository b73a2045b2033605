package view

import (
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/viewlang"
)

func TestStagedRowIsHeldBackOnlyIfTheViewReadsItsDifference(t *testing.T) {
	columns := []viewlang.Column{{Name: "id", Type: "integer"}, {Name: "cents", Type: "integer"}}
	table := viewlang.Table{From: "prices", KeyLiterals: []string{"price:", ""}, KeyColumns: columns[:1]}
	table.ValueColumns = columns
	cfg, err := config.ParseTyped("test.yaml", []byte(`
paths: {prices: {tables: [price, cents, whole, versioned], budget: 5s}}
postgres: {tables: [{from: prices, key: "price:id"}]}
views:
  cents: {from: "price:<id>", key: "cents:<id>", select: row.cents}
  whole: {from: "price:<id>", key: "whole:<id>"}
  versioned: {from: "price:<id>", key: "versioned:<id>", select: row_version}`),
		config.Typing{Tables: map[string]viewlang.Table{"price": table}})
	require.NoError(t, err)
	countHeldRows := func(name string, nextValues ...string) (rowCount int) {
		view := cfg.FindTable([]byte(name)).View
		require.Empty(t, view.Refusal)
		sink := &stagingSink{dataset: &dataset{view: view}, staged: map[string]change.Batch{"price": nil}}
		for _, next := range nextValues {
			row := tablestatus.StagedRow{Previous: tablestatus.Row{Value: []byte(`{"cents":1}`), IsFound: true}}
			row.Next = []byte(next)
			sink.stageRow(nil, change.Change{Index: 1, Key: []byte("price:1"), Value: row.AppendTo(nil)}, 1<<20)
		}
		for range sink.staged["price"].All() {
			rowCount++
		}
		return rowCount
	}
	const withID = `{"id":1,"cents":1}`
	require.Zero(t, countHeldRows("cents", withID))
	require.Equal(t, 2, countHeldRows("cents", `{"cents":2}`, withID))
	require.Equal(t, 1, countHeldRows("cents", `{"id":1}`))
	require.Equal(t, 1, countHeldRows("whole", withID))
	require.Equal(t, 1, countHeldRows("versioned", withID))
}

func TestSwitchAppliesTheLastValueOfEachKey(t *testing.T) {
	a, b, c := []byte("price:a"), []byte("price:b"), []byte("price:c")
	held := change.Batch(nil).AppendSet(1, b, a).AppendSet(2, a, b).AppendDelete(2, c).
		AppendDelete(3, b).AppendSet(4, c, c)
	require.Equal(t, change.Batch(nil).AppendSet(9, a, b).AppendDelete(9, b).AppendSet(9, c, c),
		appendLastChanges(nil, held, 9))
}

func TestSwitchDoesNotApplyRowsOfAnAbandonedLoad(t *testing.T) {
	table := viewlang.Table{From: "prices", KeyLiterals: []string{"price:", ""}}
	table.KeyColumns = []viewlang.Column{{Name: "id", Type: "integer"}}
	cfg, err := config.ParseTyped("test.yaml", []byte(`
paths: {prices: {tables: [price, total], budget: 5s}}
postgres: {tables: [{from: prices, key: "price:id"}]}
views: {total: {from: "price:<id>", key: "total:all", aggregate: {n: count()}}}`),
		config.Typing{Tables: map[string]viewlang.Table{"price": table}})
	require.NoError(t, err)
	metrics := newViewMetrics(prometheus.NewRegistry(), slog.New(slog.DiscardHandler), "total")
	sink := &stagingSink{
		dataset: newDataset(cfg.FindTable([]byte("total")).View, keyspace.AllSlots, metrics),
		staged:  map[string]change.Batch{"price": nil},
	}
	key, stagedDelete := []byte("price:1"), tablestatus.StagedRow{Previous: tablestatus.Row{Value: []byte("{}"), IsFound: true}}
	changes := change.Batch(nil).AppendSet(1, key, stagedDelete.AppendTo(nil)).AppendSet(2, key, []byte("{}")).
		AppendSet(3, keyspace.AppendTableStatusKey(nil, "price"), (&tablestatus.Status{SwitchIndex: 3}).Encode())
	require.Equal(t, rebuildError{index: 3}, sink.ApplySegment(change.Segment{Through: 3, Changes: changes}))
}
