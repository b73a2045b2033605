package dataflow_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/view/dataflow"
	"github.com/betterfield/freshpath/internal/role/view/viewtest"
	"github.com/betterfield/freshpath/internal/viewlang"
)

const viewPaths = "paths: {all: {tables: [t, u, below, v], budget: 2s, policy: refuse}}\nviews:"

// newViewHarness builds the view called v. views holds its definition, and that of the view or table called below.
func newViewHarness(t *testing.T, views string) *harness {
	return newHarness(viewtest.ParseConfig(t, viewPaths+views).FindTable([]byte("v")).View, keyspace.AllSlots)
}

func TestInputWithoutOutputKeyFailsEveryKeyThatItCanHave(t *testing.T) {
	for _, aisle := range []string{`"1"`, `[1]`, `{}`} {
		h := newViewHarness(t, `
  v: {from: "t:{<store>}:<id>", key: "v:{<store>}:a<type(row.aisle) == 'string' ? row.aisle + 0 : row.aisle>",
    aggregate: {n: count()},
    members: {row: {aisle: any}}}`)
		h.writeRows(t, 2, "t:{s}:a", `{"aisle":1}`, "t:{s}:b", `{"aisle":`+aisle+`}`, "t:{other}:a", `{"aisle":1}`)
		h.requireFailure(t, "v:{s}:a1", "output key is unknown")
		h.requireFailure(t, "v:{s}:a2", "output key is unknown")
		require.Equal(t, `{"n":1}`, h.readRow("v:{other}:a1"))
		h.writeRows(t, 3, "t:{s}:b", `{"aisle":1}`)
		require.Equal(t, `{"n":2}`, h.readRow("v:{s}:a1"))
		require.Zero(t, h.GetFailureCount())
	}
}

func TestRowWithTooLongKeyFailsTheViewAbove(t *testing.T) {
	h := newViewHarness(t, `
  below: {from: "t:<id>", key: "below:<row>", aggregate: {n: count()}}
  v: {from: "below:<name>", key: "v:all", aggregate: {n: count()}}`)
	h.writeRows(t, 2, "t:1", "short", "t:2", strings.Repeat("x", keyspace.MaxKeyBytes))
	h.requireFailure(t, "v:all", "output key is unknown")
}

func TestKeyFromFailedColumnFailsTheViewAbove(t *testing.T) {
	for selection, field := range map[string]string{`{item: "{sku: row.sku, cents: row.n * 100}"}`: "row.item.sku", `"{sku: row.sku, cents: row.n * 100}"`: "row.sku"} {
		h := newViewHarness(t, fmt.Sprintf(`
  below: {from: "t:<id>", key: "below:<id>", select: %s, members: {row: {sku: text, n: any}}}
  v: {from: "below:<id>", key: "v:<%s>", aggregate: {n: count()}}`, selection, field))
		h.writeRows(t, 2, "t:1", `{"sku":"milk","n":1}`, "t:2", `{"sku":"milk","n":"2"}`)
		h.requireFailure(t, "v:milk", "output key is unknown")
	}
}

// If the filter of the joined row is false, its brand is null.
func TestJoinedRowWithFailedFilterHasNoKnownField(t *testing.T) {
	h := newViewHarness(t, `
  below: {from: "u:<id>", key: "below:<id>", where: row.n > 0, select: {brand: row.brand},
    members: {row: {brand: text, n: any}}}
  v: {from: "t:<id>", join: {j: "below:<id>"}, where: j.brand == null, key: "v:all", aggregate: {n: count()}}`)
	h.writeRows(t, 2, "t:1", "1", "t:2", "1", "u:2", `{"brand":"a","n":"0"}`)
	h.requireFailure(t, "v:all", "is not a number")
}

func TestNumbersAreRankedAndSummedWithAllTheirDigits(t *testing.T) {
	for fields, expected := range map[string]string{
		"top: {limit: 2, by: row.p}, select: id":         `["c","b"]`,
		"top: {limit: 2, by: row.p / 3e30}, select: id":  `["c","b"]`,
		"aggregate: {low: min(row.p), high: max(row.p)}": `{"low":0.0000000000000000000000001,"high":0.0000000000000000009}`,
		"aggregate: {p: sum(row.p), n: sum(100 / 3)}":    `{"p":0.000000000000000001,"n":100}`,
	} {
		h := newViewHarness(t, "\n  v: {from: 't:<id>', key: 'v:all', members: {row: {p: number}}, "+fields+"}")
		h.writeRows(t, 2, "t:a", `{"p":1e-25}`, "t:b", `{"p":4e-19}`, "t:c", `{"p":9e-19}`)
		require.Equal(t, expected, h.readRow("v:all"), fields)
	}
}

func TestLargeChangeServesFailuresAndStatusesOfPreviousIndex(t *testing.T) {
	h := newPostgresHarness(t, map[string]string{"id": "integer", "category": "text", "n": "integer"}, `
  below: {from: "u:<id>", key: "below:<row.category>", aggregate: {total: sum(row.n)}}
  v: {from: "t:<id>", join: {j: "below:<row>"}, key: "v:<id>", select: j.total}
postgres: {tables: [{from: t, key: "t:id", value: category}, {from: u, key: "u:id"}]}`)
	statusKey := keyspace.AppendTableStatusKey(nil, "u")
	pairs := []string{"u:1", `{"category":"c","n":10}`, "u:2", baseFailure}
	for id := range 5000 {
		pairs = append(pairs, fmt.Sprint("t:", id), "c")
	}
	h.writeRows(t, 2, pairs...)
	var previousRows *dataflow.Snapshot
	h.BeginLargeChange = func(rows *dataflow.Snapshot, _ freshness.CommitIndex) { previousRows = rows }
	h.ApplyChanges(slices.Collect(change.Batch(nil).AppendSet(3, statusKey, []byte("reload")).AppendSet(3, []byte("u:2"), []byte(`{"category":"c","n":20}`)).All()))
	require.Equal(t, "30", h.readRow("v:1"))
	value, version := previousRows.ReadRow(new([]byte), []byte("v:1"))
	require.True(t, viewlang.IsFailure(value), "value=%s", value)
	require.EqualValues(t, 2, version)
	_, version = previousRows.ReadRow(new([]byte), statusKey)
	require.Zero(t, version)
}

func TestEqualValuesInOtherSpellingsAreNoDuplicates(t *testing.T) {
	h := newViewHarness(t, "\n  v: {from: 't:<id>', key: 'v:all'}")
	h.writeRows(t, 2, "t:2", `{"a": [7.0, "Nestl\u00e9"], "b": 1e2}`, "t:1", `{"b":100,"a":[7,"Nestlé"]}`)
	require.Equal(t, `{"b":100,"a":[7,"Nestlé"]}`, h.readRow("v:all"))
	h.writeRows(t, 3, "t:3", `{"b":100,"a":["7","Nestlé"]}`)
	h.requireFailure(t, "v:all", "different values")
}

func TestGroupsWithOneKeyAreRefused(t *testing.T) {
	for fields, expected := range map[string]string{"aggregate: {n: count()}": `{"n":2}`, "top: {limit: 1}, select: id": `["1"]`} {
		for _, other := range []string{`["a","b","c:d"]`, `["a","b:c","d"]`} {
			h := newViewHarness(t, "\n  v: {from: 't:<id>', key: 'v:<row[0]>:<row[1]>:<row[2]>', "+fields+"}")
			h.writeRows(t, 2, "t:1", `["a:b","c","d"]`, "t:2", `["a:b","c","d"]`)
			require.Equal(t, expected, h.readRow("v:a:b:c:d"))
			h.writeRows(t, 3, "t:3", other)
			h.requireFailure(t, "v:a:b:c:d", "contains the separator")
			h.writeRows(t, 4, "t:3", "")
			require.Equal(t, expected, h.readRow("v:a:b:c:d"))
			require.Zero(t, h.GetFailureCount())
		}
	}
}

func TestPatternOfViewBelowMatchesAllItsKeys(t *testing.T) {
	h := newViewHarness(t, `
  below: {from: "t:<id>", key: "below:(<row>)"}
  v: {from: "below:(<name>)", key: "v:all", select: name}`)
	h.writeRows(t, 2, "t:1", "Milk (1 l)")
	require.Equal(t, `"Milk (1 l)"`, h.readRow("v:all"))
}

func TestViewAboveNeverSplitsKeyWithinValue(t *testing.T) {
	for _, test := range []struct{ lastType, fields, expected string }{
		{"number", `key: "v:<a>", select: b`, `"7"`},
		{"any", `key: "v:<a>", select: b`, viewtest.FailedRow},
		{"any", `key: "v:x:y", select: 1`, "1"},
	} {
		h := newViewHarness(t, `
  below: {from: "t:<id>", key: "below:<row.a>:<row.b>", members: {row: {a: text, b: `+test.lastType+`}}}
  v: {from: "below:<a>:<b>", `+test.fields+`}`)
		h.writeRows(t, 2, "t:1", `{"a":"x:y","b":7}`)
		require.Equal(t, test.expected, viewtest.NormalizeRow([]byte(h.readRow("v:x:y"))), test)
	}
}

func TestMigratedViewSplitsKeyAtFirstSeparator(t *testing.T) {
	for _, test := range []struct{ belowKey, pattern, selection, expected string }{
		{"<row.a>:<len(id)>", "<a>:<b>", "[a, b]", `["x","y:1"]`},
		{"<row.a>:<id>", "<a>:<b>", "[a, b]", `["x","y:1"]`},
		{"<row.a>-<id>:<id>", "<a>:<b>", "[a, b]", `["x","y-1:1"]`},
		{"<row.a>:(<row.b>)", "<a>:(<b>)", "[a, b]", `["x:y","1) 2"]`},
		{"<row.a>:<len(id)>:<id>", "<a>:<b>:<c>", "c", `"1:1"`},
		{"<row.a>:<len(id)>", "<a>:<b>", "b", `"y:1"`},
		{"<row.t>:<len(id)>", "<a>:<b>", "[a == '18', b]", `[true,"30:00:1"]`},
	} {
		text := fmt.Appendf(nil, viewPaths+`
  below: {from: "t:<id>", key: "below:%s", select: 1, members: {row: {a: any, b: any, t: time}}}
  v: {from: "below:%s", key: "v:all", select: %q}`, test.belowKey, test.pattern, test.selection)
		cfg, err := config.ParseTyped("test.yaml", text, config.Typing{UntypedViews: []string{config.AllViews}})
		require.NoError(t, err)
		h := newHarness(cfg.FindTable([]byte("v")).View, keyspace.AllSlots)
		h.writeRows(t, 2, "t:1", `{"a":"x:y","b":"1) 2","t":"18:30"}`)
		require.Equal(t, test.expected, h.readRow("v:all"), test)
	}
}

func TestJoinFindsNoRowWhoseKeyHoldsOtherValues(t *testing.T) {
	for _, fields := range []string{"select: 1", "aggregate: {n: count()}", "top: {limit: 1}, select: 1"} {
		h := newViewHarness(t, `
  below: {from: "u:<id>", key: "below:<row[0]>:<row[1]>", `+fields+`}
  v: {from: "t:<id>", join: {j: "below:<row[0]>:<row[1]>"}, key: "v:<id>", select: j}`)
		h.writeRows(t, 2, "t:1", `["a:b","c"]`, "t:2", `["a","b:c"]`, "u:1", `["a:b","c"]`)
		joined := h.readRow("v:1")
		require.Contains(t, []string{"1", `{"n":1}`, "[1]"}, joined)
		require.Equal(t, "null", h.readRow("v:2"))
		h.writeRows(t, 3, "u:1", `["a","b:c"]`)
		require.Equal(t, []string{"null", joined}, []string{h.subscriberRows["v:1"], h.subscriberRows["v:2"]})
	}
}

func TestPresenceOfOptionalMembersSurvivesRestart(t *testing.T) {
	h := newViewHarness(t, `
  v: {from: "t:<id>", key: "v:<id>", select: 1, members: {row: {optional a: any, items: [{optional b: any}]}}}`)
	require.Empty(t, h.GetMemberPresence().ListMembers())
	h.writeRows(t, 2, "t:1", `{"items":[{"a":1}, {"b":null}]}`)
	h.writeRows(t, 3, "t:2", `{}`)
	for range 3 {
		require.Equal(t, map[string]bool{"row.a": false, "row.items.*.b": true}, h.GetMemberPresence().ListMembers())
		h.restart()
		h.takeCheckpoint(3)
	}
}
