package dataflow_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/role/view/viewtest"
	"github.com/betterfield/freshpath/internal/viewlang"
)

var baseFailure = string(lookup.EncodeRowFailure("the row is too large"))

func (h *harness) readRow(key string) string {
	value, _ := h.ReadRow(new([]byte), []byte(key))
	return string(value)
}

func (h *harness) requireFailure(t *testing.T, key, expectedCause string) {
	t.Helper()
	cause, isFailure := lookup.DecodeRowFailure([]byte(h.readRow(key)))
	require.True(t, isFailure, "key=%s value=%s", key, h.readRow(key))
	require.Contains(t, cause, expectedCause)
	require.NotContains(t, cause, "\x00")
}

func parseWithFailingBaseRows(t *testing.T) *config.Config {
	configuration := viewtest.ParseConfig(t, viewtest.ConfigYAML)
	for _, table := range configuration.Tables {
		if table.View != nil {
			table.View.CanBaseRowsFail = true
		}
	}
	return configuration
}

func TestFailedRowFailsOnlyItsGroupUntilItIsRepaired(t *testing.T) {
	h := newTestHarness(t, "aisle_stock")
	h.writeRows(t, 2, "stock:{s}:a", `{"aisle":1,"quantity":2}`, "stock:{s}:b", `{"aisle":1,"quantity":3}`, "stock:{s}:c", `{"aisle":2,"quantity":1}`)
	h.writeRows(t, 3, "stock:{s}:a", `{"aisle":1,"quantity":"two"}`, "stock:{s}:d", `{"quantity":1}`)
	h.requireFailure(t, "aisle_stock:{s}:a1", `key="stock:{s}:a": operand "two" is not a number`)
	require.Equal(t, `{"in_stock_count":1,"units":1}`, h.readRow("aisle_stock:{s}:a2"))
	require.Equal(t, map[viewlang.Reason]int{viewlang.ReasonExpression: 1, viewlang.ReasonKey: 1}, h.errorCounts)
	require.Equal(t, 1, h.GetFailureCount())
	h.writeRows(t, 4, "stock:{s}:b", `{"aisle":1,"quantity":4}`)
	h.writeRows(t, 5, "stock:{s}:a", `{"aisle":1,"quantity":2}`)
	require.Equal(t, `{"in_stock_count":2,"units":6}`, h.subscriberRows["aisle_stock:{s}:a1"])
	require.Zero(t, h.GetFailureCount())
}

func TestFailedProjectionFailsOnlyItsGroupInTheViewAbove(t *testing.T) {
	h := newHarness(viewtest.ParseConfig(t, `
paths:
  all: {tables: [price, unit, brand], budget: 2s, policy: refuse}
views:
  unit: {from: "price:<id>", key: "unit:<id>", where: row.cents > 0,
    select: {cents: row.cents / row.grams, brand: row.brand},
    members: {row: {optional cents: any, optional grams: any, optional brand: any}}}
  brand: {from: "unit:<id>", key: "brand:<row.brand>", aggregate: {n: count()}}
`).FindTable([]byte("brand")).View, keyspace.AllSlots)
	h.writeRows(t, 2, "price:1", `{"brand":"a","cents":1,"grams":0}`, "price:2", `{"brand":"b","cents":1,"grams":1}`, "price:3", `{"brand":"c"}`)
	h.requireFailure(t, "brand:a", `view=unit cannot evaluate key="price:1": division by zero`)
	h.requireFailure(t, "brand:c", "operand null is not a number")
	require.Equal(t, `{"n":1}`, h.readRow("brand:b"))
	require.Empty(t, h.readRow("brand:d"))
}

func TestFailedBaseRowFailsEveryKeyThatItCanHave(t *testing.T) {
	for viewName, suffix := range map[string]string{"sku_sales": ":a", "best_sellers": "", "open_orders": ":u"} {
		h := newHarness(parseWithFailingBaseRows(t).FindTable([]byte(viewName)).View, keyspace.AllSlots)
		h.writeRows(t, 2, "order:{s1}:u:1", baseFailure, "order:{s2}:u:1", `{"sku":"a","quantity":71,"status":"placed"}`)
		h.requireFailure(t, viewName+":{s1}"+suffix, "row")
		require.Contains(t, h.readRow(viewName+":{s2}"+suffix), "71")
		h.writeRows(t, 3, "order:{s1}:u:1", "")
		require.Empty(t, h.readRow(viewName+":{s1}"+suffix))
	}
}

func TestBaseValueIsFailureOnlyOnPostgres(t *testing.T) {
	const paths = "paths: {all: {tables: [price, stock, card], budget: 2s, policy: refuse}}\n"
	for content, expected := range map[string]string{
		paths: `{"price":1,"price_version":2,"stock":"\u0000` + "\xff" + `row_failed\u0000the row is too large","stock_version":2}`,
		paths + `postgres: {tables: [{from: shop.prices, key: "price:id"}, {from: shop.stocks, key: "stock:id"}]}`: baseFailure,
	} {
		configuration := viewtest.ParseConfig(t, content)
		if configuration.Postgres != nil {
			configuration = parseWithColumns(t, map[string]string{"id": "text"}, content)
		}
		h := newHarness(configuration.FindTable([]byte("card")).View, keyspace.AllSlots)
		h.writeRows(t, 2, "price:a", "1", "stock:a", baseFailure)
		require.Equal(t, expected, h.readRow("card:a"))
		actual, found := h.View.AppendRow(nil, []byte("card:a"),
			[]viewlang.Input{{Value: []byte("1"), Version: 2}, {Value: []byte(baseFailure), Version: 2}})
		require.True(t, found)
		require.Equal(t, expected, string(actual))
	}
}

func TestMissingColumnFailsOnlyTheViewsThatReadIt(t *testing.T) {
	const content = `
paths: {all: {tables: [price, product, selected, filtered, grouped, joined, above, nested, counted], budget: 2s, policy: refuse}}
postgres: {tables: [{from: prices, key: "price:id"%s}, {from: products, key: "product:id"}]}
views:
  selected: {from: "price:<id>", key: "selected:<id>", select: {cents: row.cents},
    members: {row: {optional cents: any}}}
  filtered: {from: "price:<id>", key: "filtered:<id>", where: row.cents == 1}
  grouped:  {from: "price:<id>", key: "grouped:<row.cents>", aggregate: {n: count()}}
  joined:   {from: "product:<id>", join: {price: "price:<row.price>"}, key: "joined:<id>", select: price.cents}
  above:    {from: "selected:<id>", key: "above:<row.cents>", aggregate: {n: count()}}
  nested:   {from: "price:<id>", key: "nested:<id>", select: {absent: row.details.absent, note: row.note.absent},
    members: {row: {details: {optional absent: any}, note: {absent: any}}}}
  counted:  {from: "price:<id>", key: "counted:<id>", aggregate: {n: count()}}
`
	columns := map[string]string{
		"id": "integer", "cents": "integer", "price": "integer", "details": "json", "note": "json",
	}
	configuration := parseWithColumns(t, columns, fmt.Sprintf(content, ""))
	for name, isAffected := range map[string]bool{"selected": true, "filtered": true, "grouped": true, "joined": true, "above": true, "nested": false, "counted": false} {
		h, key := newHarness(configuration.FindTable([]byte(name)).View, keyspace.AllSlots), name+":1"
		h.writeRows(t, 2, "price:1", `{"cents":1,"details":{},"note":null}`, "product:1", `{"price":1}`)
		expected := h.readRow(key)
		require.True(t, viewlang.IsValidJSON([]byte(expected)), "key=%s value=%q", key, expected)
		h.writeRows(t, 3, "price:1", `{"amount":1,"details":{},"note":null}`)
		if isAffected {
			h.requireFailure(t, key, "price")
		} else {
			require.Equal(t, expected, h.readRow(key))
		}
		h.writeRows(t, 4, "price:1", `{"cents":1,"details":{},"note":null}`)
		require.Equal(t, expected, h.readRow(key))
	}

	withDocuments := parseWithColumns(t, columns, fmt.Sprintf(content, ", value: details"))
	overDocuments := withDocuments.FindTable([]byte("selected")).View
	overColumns := configuration.FindTable([]byte("selected")).View
	inputs := []viewlang.Input{{Value: []byte("{}"), Version: 2}}
	require.NotEqual(t, overColumns.Fingerprint, overDocuments.Fingerprint)
	actual, _ := overDocuments.AppendRow(nil, []byte("selected:1"), inputs)
	require.Equal(t, `{"cents":null}`, string(actual))
	actual, _ = overColumns.AppendRow(nil, []byte("selected:1"), inputs)
	require.Equal(t, lookup.EncodeRowFailure(`view selected reads the field "cents", which is no mapped column of table price`), actual)
}

// The pipelines get some rows as failures, and the history gets their values.
func TestAnswersDoNotDependOnFailedBaseRows(t *testing.T) {
	random, history, received := rand.New(rand.NewPCG(1, 3)), viewtest.NewHistory(), viewtest.State{}
	var harnesses []*harness
	for _, table := range parseWithFailingBaseRows(t).Tables {
		if table.View != nil {
			onDisk := newHarness(table.View, keyspace.AllSlots)
			onDisk.useDisk(t)
			harnesses = append(harnesses, onDisk,
				newHarness(table.View, keyspace.AllSlots.GetPart(0, 2)), newHarness(table.View, keyspace.AllSlots.GetPart(1, 2)))
		}
	}
	var answerCount, failureCount, resetCount int
	spillRandom := rand.New(rand.NewPCG(2, 3))
	for index := freshness.CommitIndex(2); index < 300; index++ {
		changes := viewtest.GenerateTransaction(random, index)
		history.AddTransaction(index, changes)
		inputs := slices.Collect(changes.All())
		var sent change.Batch
		for i := range inputs {
			if inputs[i].Kind == change.KindSet && random.IntN(30) == 0 {
				inputs[i].Value = []byte(baseFailure)
			}
			sent = sent.Append(inputs[i])
		}
		received.ApplyChanges(sent)
		keys := slices.Collect(maps.Keys(history.GetKeys()))
		for _, h := range harnesses {
			result := h.ApplyChanges(slices.Collect(h.selectInputs(sent).All()))
			h.log = append(h.log, result.StateChanges...)
			for output := range result.Output.All() {
				h.subscriberRows[string(output.Key)] = string(output.Value)
			}
			if result.NeedsReset {
				clear(h.subscriberRows)
				resetCount++
			}
			expectedCount := h.GetFailureCount()
			h.spillAtRandom(spillRandom)
			switch random.IntN(20) {
			case 0:
				h.restart()
			case 1:
				h.backfill(received, index)
			}
			require.Equal(t, expectedCount, h.GetFailureCount(), "view=%s", h.View.Name)
			for _, key := range keys {
				if !h.holdsKey(key) {
					continue
				}
				actual := h.readRow(key)
				if cached, isCached := h.subscriberRows[key]; isCached {
					require.Equal(t, cached, actual, "key=%q changed at index=%d without a change or a reset", key, index)
				}
				h.subscriberRows[key] = actual
				if viewlang.IsFailure([]byte(actual)) {
					failureCount++
					continue
				}
				answerCount++
				require.Equal(t, history.GetRows(index)[key], actual, "key=%q index=%d", key, index)
			}
		}
	}
	require.Positive(t, resetCount)
	require.Positive(t, failureCount)
	require.Greater(t, answerCount, failureCount)
}
