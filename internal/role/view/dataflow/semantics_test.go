package dataflow_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/view/dataflow"
	"github.com/betterfield/freshpath/internal/role/view/viewtest"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// newViewHarness builds the view called v. views holds its definition, and that of the view or table called below.
func newViewHarness(t *testing.T, views string) *harness {
	content := "paths: {all: {tables: [t, u, below, v], budget: 2s, policy: refuse}}\nviews:" + views
	return newHarness(viewtest.ParseConfig(t, content).FindTable([]byte("v")).View, keyspace.AllSlots)
}

func TestInputWithoutOutputKeyFailsEveryKeyThatItCanHave(t *testing.T) {
	for _, aisle := range []string{`"1"`, `[1]`, `{}`} {
		h := newViewHarness(t, `
  v: {from: "t:{<store>}:<id>", key: "v:{<store>}:a<type(row.aisle) == 'string' ? row.aisle + 0 : row.aisle>", aggregate: {n: count()}}`)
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
  below: {from: "t:<id>", key: "below:<id>", select: %s}
  v: {from: "below:<id>", key: "v:<%s>", aggregate: {n: count()}}`, selection, field))
		h.writeRows(t, 2, "t:1", `{"sku":"milk","n":1}`, "t:2", `{"sku":"milk","n":"2"}`)
		h.requireFailure(t, "v:milk", "output key is unknown")
	}
}

// If the filter of the joined row is false, its brand is null.
func TestJoinedRowWithFailedFilterHasNoKnownField(t *testing.T) {
	h := newViewHarness(t, `
  below: {from: "u:<id>", key: "below:<id>", where: row.n > 0, select: {brand: row.brand}}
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
		h := newViewHarness(t, "\n  v: {from: 't:<id>', key: 'v:all', "+fields+"}")
		h.writeRows(t, 2, "t:a", `{"p":1e-25}`, "t:b", `{"p":4e-19}`, "t:c", `{"p":9e-19}`)
		require.Equal(t, expected, h.readRow("v:all"), fields)
	}
}

func TestLargeChangeServesFailuresAndStatusesOfPreviousIndex(t *testing.T) {
	h := newViewHarness(t, `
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

func TestPatternOfAnInputMatchesAllItsKeys(t *testing.T) {
	for views, key := range map[string]string{
		`
  v: {from: "t:{s}:(<name>)", key: "v:all", select: name}
postgres: {tables: [{from: t, key: "t:{<store>}:(<name>)"}, {from: u, key: "u:id"}, {from: below, key: "below:id"}]}`: "t:{s}:(Milk (1 l))",
		`
  below: {from: "t:<id>", key: "below:(<row.name>)"}
  v: {from: "below:(<name>)", key: "v:all", select: name}`: "t:1",
	} {
		h := newViewHarness(t, views)
		h.writeRows(t, 2, key, `{"name":"Milk (1 l)"}`)
		require.Equal(t, `"Milk (1 l)"`, h.readRow("v:all"))
	}
}

const numberJoinViews = `
  v: {from: "t:<id>", join: {j: "u:<row.version>:<row.rate>"}, key: "v:<id>", select: j.n}
postgres: {tables: [{from: t, key: "t:id"}, {from: u, key: "u:version:rate"}, {from: below, key: "below:id"}]}`

func TestJoinFollowsNumberThroughChangesOfItsScale(t *testing.T) {
	h := newViewHarness(t, numberJoinViews)
	h.writeRows(t, 2, "t:1", `{"version":"1.10","rate":19}`, "u:1.1:19.00", `{"n":0}`, "u:1.100:19", `{"n":0}`)
	require.Equal(t, "null", h.subscriberRows["v:1"], "text has one spelling")
	for i, rows := range [][]string{
		{"u:1.10:19.00", `{"n":1}`},
		{"u:1.10:19.00", `{"n":2}`},
		{"u:1.10:19.00", "", "u:1.10:19.0", `{"n":3}`},
		{"u:1.10:19.0", "", "u:1.10:19", `{"n":4}`},
		{"u:1.10:19", "", "u:1.10:19.000", `{"n":5}`},
	} {
		index := freshness.CommitIndex(3 + i)
		h.writeRows(t, index, rows...)
		require.Equal(t, fmt.Sprint(i+1), h.subscriberRows["v:1"])
		for range 2 {
			h.restart()
			require.Equal(t, fmt.Sprint(i+1), h.readRow("v:1"))
			h.takeCheckpoint(index)
		}
	}
	h.writeRows(t, 10, "u:1.10:19.000", "", "u:1.1:19.00", "", "u:1.100:19", "")
	require.Equal(t, "null", h.subscriberRows["v:1"])
	rowCount, _ := h.GetSize()
	require.Equal(t, 1, rowCount)
}

func TestKeyPartOfUnknownTypeIsRefusedIfOnlyItsNumberMatches(t *testing.T) {
	for row, expected := range map[string]string{`{"rate":1.10}`: "1", `{"rate":"1.10"}`: "null", `{}`: viewtest.FailedRow} {
		h := newViewHarness(t, `
  below: {from: "u:<id>", key: "below:<row.rate>", aggregate: {n: count()}}
  v: {from: "t:<rate>", join: {j: "below:<rate>"}, key: "v:<rate>", select: j.n}
postgres: {tables: [{from: t, key: "t:rate"}, {from: u, key: "u:id"}]}`)
		h.writeRows(t, 2, "t:1.10", row, "u:1", `{"rate":1.1}`)
		require.Equal(t, expected, h.subscriberRows["v:1.10"], row)
	}
}

func TestJoinDoesNotEncodeTextThatIsAlreadyPartOfAKey(t *testing.T) {
	for join, key := range map[string]string{"u:<row.code>:<id>:x": "u:10%25:1:x", "u:<row.pair>:x": "u:a:b:x"} {
		h := newViewHarness(t, `
  below: {from: "t:<code>:<id>", key: "below:<id>", select: {code: code, pair: row.pair}}
  v: {from: "below:<id>", join: {j: "`+join+`"}, key: "v:<id>", select: j.n}
postgres: {tables: [{from: t, key: "t:code:id"}, {from: u, key: "u:a:b:c"}]}`)
		h.writeRows(t, 2, "t:10%25:1", `{"pair":"a:b"}`, key, `{"n":7}`)
		require.Equal(t, "7", h.readRow("v:1"), join)
	}
}

func TestJoinFindsGroupOfKeyPartThatViewBelowHasSelected(t *testing.T) {
	for _, test := range []struct{ selection, field string }{
		{"select: {code: code}", "row.code"}, {"select: code", "row"}, {"select: {code: upper(code)}", "row.code"},
		{"aggregate: {code: min(code)}", "row.code"}, {"select: {code: code}, top: {limit: 1}", "row[0].code"},
	} {
		h := newHarness(viewtest.ParseConfig(t, fmt.Sprintf(`
paths: {all: {tables: [t, selected, grouped, v], budget: 2s}}
postgres: {tables: [{from: t, key: "t:code:id"}]}
views:
  selected: {from: "t:<code>:<id>", key: "selected:<id>", %s}
  grouped: {from: "selected:<id>", key: "grouped:<%s>", aggregate: {n: count()}}
  v: {from: "t:<code>:<id>", join: {j: "grouped:<code>"}, key: "v:<id>", select: j.n}`, test.selection, test.field)).FindTable([]byte("v")).View, keyspace.AllSlots)
		h.writeRows(t, 2, "t:10%25:1", "{}", "t:10%25:2", "{}", "t:10%2525:3", "{}")
		require.Equal(t, []string{"2", "1"}, []string{h.readRow("v:1"), h.readRow("v:3")}, test)
	}
}

func TestJoinOnSelectedKeyPartFindsOnlyItsOwnValue(t *testing.T) {
	for _, test := range []struct{ mapping, join, ownKey, otherKey string }{
		{"u:code:id", "u:<row.code>:x", "u:50%25:x", "u:50%2525:x"},
		{"u:code", "u:<row.code>", "u:50%", "u:50%25"},
	} {
		h := newViewHarness(t, `
  below: {from: "t:<code>:<id>", key: "below:<id>", select: {code: code}}
  v: {from: "below:<id>", join: {j: "`+test.join+`"}, key: "v:<id>", select: j.n}
postgres: {tables: [{from: t, key: "t:code:id"}, {from: u, key: "`+test.mapping+`"}]}`)
		h.writeRows(t, 2, "t:50%25:1", "{}", "t:50%252525:2", "{}", test.ownKey, `{"n":1}`, test.otherKey, `{"n":2}`)
		require.Equal(t, []string{"1", "null"}, []string{h.readRow("v:1"), h.readRow("v:2")}, test)
	}
}

func TestBuilderReceivesAllRowsOfTableWhoseTagCanHaveAnotherSpelling(t *testing.T) {
	for _, test := range []struct {
		belowKey, pattern, join string
		isPartitioned           bool
	}{
		{"{<row.time>}", "{<time>}", "{<time>}", false},
		{"<row.time>", "<time>", "<time>", false},
		{"{<id>}:<row.time>", "{<id>}:<time>", "{<id>}:<time>", true},
	} {
		options := dataflow.Options{View: viewtest.ParseConfig(t, fmt.Sprintf(`
paths: {all: {tables: [t, u, below, v], budget: 2s}}
postgres: {tables: [{from: t, key: "t:{id}:n"}, {from: u, key: "u:%[3]s"}]}
views:
  below: {from: "t:{<id>}:<n>", key: "below:%[1]s", aggregate: {n: count()}}
  v: {from: "below:%[2]s", join: {j: "u:%[3]s"}, key: "v:%[2]s", select: j}`, test.belowKey, test.pattern, test.join)).FindTable([]byte("v")).View}
		require.Equal(t, test.isPartitioned, slices.Contains(options.BuildInputFilter().Partition.Tables, "u"), test)
	}
}

func TestJoinFindsGroupOfFieldOrSelectedKeyPart(t *testing.T) {
	const expression, noPromotion = "row.promotion ?? row.code", `{"promotion":null}`
	for _, groupKey := range []string{expression, "row.label"} {
		for _, placeholder := range []string{"code", "row.code", expression} {
			h := newHarness(viewtest.ParseConfig(t, fmt.Sprintf(`
paths: {all: {tables: [t, selected, grouped, v], budget: 2s}}
postgres: {tables: [{from: t, key: "t:code:id"}]}
views:
  selected: {from: "t:<code>:<id>", key: "selected:<code>:<id>", select: {code: code, promotion: row.promotion, label: "row.promotion ?? code"}}
  grouped: {from: "selected:<code>:<id>", key: "grouped:<%s>", aggregate: {total: sum(int(id))}}
  v: {from: "selected:<code>:<id>", join: {j: "grouped:<%s>"}, key: "v:<id>", select: j.total}`, groupKey, placeholder)).FindTable([]byte("v")).View, keyspace.AllSlots)
			h.writeRows(t, 2, "t:a%3Ab:1", noPromotion, "t:50%25:2", noPromotion, "t:50%2525:3", noPromotion, "t:c%3Ad:4", `{"promotion":"c:d"}`)
			for _, id := range []string{"1", "2", "3", "4"} {
				require.Equal(t, id, h.readRow("v:"+id), "groupKey=%s placeholder=%s", groupKey, placeholder)
			}
		}
	}
}

// newEscapeHarness builds v over `selected`, whose field `code` is an encoded key part, and `grouped`.
func newEscapeHarness(t *testing.T, groupKey, fields string) *harness {
	return newHarness(viewtest.ParseConfig(t, fmt.Sprintf(`
paths: {all: {tables: [t, u, selected, grouped, v], budget: 2s}}
postgres: {tables: [{from: t, key: "t:code:id"}, {from: u, key: "u:code", value: n}]}
views:
  selected:
    from: t:<code>:<id>
    key: selected:<code>:<id>
    select: {code: code, name: row.name, lowered: lower(code), label: "row.name ?? code", path: "code + (row.name ?? '')"}
  grouped: {from: "selected:<code>:<id>", key: "grouped:<%s>", aggregate: {n: count()}}
  v: {from: "selected:<code>:<id>", key: "v:<id>", %s}`, groupKey, fields)).FindTable([]byte("v")).View, keyspace.AllSlots)
}

func TestValueFromFieldOrKeyPartHasOneGroup(t *testing.T) {
	for _, expression := range []string{"row.name ?? row.code", "row.name ?? code", "row.label", "row.name == nil ? lower(code) : row.name", "(row.name ?? code) + ''", "row.name ?? (code + '')"} {
		for _, placeholder := range []string{expression, "code", "row.code", "row.lowered", "row.name ?? row.code"} {
			for join, expected := range map[string]string{"grouped": `{"n":2}`, "u": "7"} {
				h := newEscapeHarness(t, expression, fmt.Sprintf(`join: {j: "%s:<%s>"}, select: j`, join, placeholder))
				h.writeRows(t, 2, "t:a%3Ab:1", `{"name":null}`, "t:x:2", `{"name":"a:b"}`, "t:x:3", `{"name":"a%3Ab"}`, "u:a:b", "7", "u:a%3Ab", "8")
				require.Equal(t, expected, h.readRow("v:1"), "expression=%s join=%s:<%s>", expression, join, placeholder)
			}
		}
	}
}

func TestKeyPartIsDecodedOnlyWhereItMeetsAField(t *testing.T) {
	for expression, expected := range map[string]string{
		"row.name == code":                         "true",
		"row.code in [row.name]":                   "true",
		"any([row.name], len(#) > 0 && # == code)": "true",
		"code == 'a%3Ab' && row.name == 'a:b'":     "true",
		"row.name != nil ? code : 'none'":          `"a%3Ab"`,
		"'t:' + code + ':' + row.name":             `"t:a%3Ab:a:b"`,
	} {
		h := newEscapeHarness(t, "id", fmt.Sprintf("select: %q", expression))
		h.writeRows(t, 2, "t:a%3Ab:1", `{"name":"a:b"}`)
		require.Equal(t, expected, h.readRow("v:1"), expression)
	}
}

func TestJoinIsRefusedIfEscapesOfComputedTextAreUnknown(t *testing.T) {
	for _, join := range []string{"u:<row.path>", "grouped:<row.name>"} {
		h := newEscapeHarness(t, "row.lowered", `join: {j: "`+join+`"}, select: j != nil`)
		h.writeRows(t, 2, "t:a%3Ab:1", `{"name":"a:b"}`, "t:c:2", `{"name":"c"}`, "t:d:3", `{"name":"e"}`, "t:f:4", `{"name":"a%3ab"}`, "u:cc", "7")
		h.requireFailure(t, "v:1", "compute that from the column's field")
		// The name in row 4 equals the encoded group key of row 1, which it must not match.
		h.requireFailure(t, "v:4", "compute that from the column's field")
		require.Equal(t, []string{"true", "false"}, []string{h.readRow("v:2"), h.readRow("v:3")}, join)
	}
}

func TestTextIsNotJoinedAsTimestamp(t *testing.T) {
	const columnText, fieldText = "2024-01-01 00:00:00", "2024-01-01T00:00:00"
	for _, test := range []struct{ join, ownKey, ownField, joinedKey, joinedField, expected string }{
		{"u:<row.time>", "1", fieldText, columnText, fieldText, "true"},
		{"u:<row.time>", "1", fieldText, columnText, columnText, "false"},
		{"bare:<row.time>", "1", fieldText, columnText, columnText, "false"},
		{"u:<row.time>", "1", columnText, fieldText, fieldText, "false"},
		{"below:<row.time>", "1", columnText, "1", fieldText, "false"},
		{"below:<time>", columnText, fieldText, "1", fieldText, "true"},
		{"below:<time>", columnText, columnText, "1", fieldText, "false"},
	} {
		h := newHarness(viewtest.ParseConfig(t, `
paths: {all: {tables: [t, u, bare, below, v], budget: 2s}}
views:
  below: {from: "u:<id>", key: "below:<row.time>", aggregate: {n: count()}}
  v: {from: "t:<time>", join: {j: "`+test.join+`"}, key: "v:all", select: j != nil}
postgres: {tables: [{from: t, key: "t:time"}, {from: u, key: "u:time"}, {from: u, key: "bare:time", value: n}]}`).FindTable([]byte("v")).View, keyspace.AllSlots)
		h.writeRows(t, 2, "t:"+test.ownKey, `{"time":"`+test.ownField+`"}`, "u:"+test.joinedKey, `{"time":"`+test.joinedField+`"}`, "bare:"+test.joinedKey, "1")
		require.Equal(t, test.expected, h.readRow("v:all"), test)
	}
}
