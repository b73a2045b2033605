package dataflow_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/role/view/dataflow"
	"github.com/betterfield/freshpath/internal/role/view/viewtest"
)

const orderedYAML = `
paths: {all: {tables: [price, product, aisle, by_product], budget: 5s, policy: refuse}}
views:
  aisle:
    from: price:{<store>}:<sku>
    join: {product: "product:<row.product>"}
    members:
      row: {optional cents: number, product: text, stock: number}
      product: {optional category: any, optional name: text}
    where: row.stock > 0
    key: aisle:{<store>}:<product.category>
    order_by: [{by: row.cents, order: descending}, {by: product.name, collate: en}]
    select: {sku: sku, stock: row.stock}
  by_product:
    from: price:{<store>}:<sku>
    members: {row: {optional cents: number, product: text}}
    key: by_product:<row.product>
    order_by: [{by: row.cents}]
    select: store + sku
`

// orderedNames are in the order of English, which is not that of their bytes.
var orderedNames = []string{"apple", "Éclair", "Zucchini"}

func newOrderedHarness(t *testing.T, viewName string, slots keyspace.SlotRange) *harness {
	return newHarness(viewtest.ParseConfig(t, orderedYAML).FindTable([]byte(viewName)).View, slots)
}

type rowScanner interface {
	ScanRows(keyspace.Bounds, func(key, value []byte, version freshness.CommitIndex) bool) error
}

// readGroup returns the values of a group, which it reads in pages of two rows.
func readGroup(rows rowScanner, groupKey string, isReverse bool) (values []string, err error) {
	prefix, page := keyspace.AppendGroupPrefix(nil, []byte(groupKey)), lookup.Range{IsReverse: isReverse}
	for pageLength := 2; pageLength == 2 && err == nil; {
		pageLength = 0
		err = rows.ScanRows(page.ComputeBounds(prefix), func(key, value []byte, _ freshness.CommitIndex) bool {
			values, page.Start, page.HasStart = append(values, string(value)), string(key[len(prefix):]), true
			pageLength++
			return pageLength < 2
		})
	}
	return values, err
}

func generateOrderedTransaction(random *rand.Rand, index freshness.CommitIndex) (changes change.Batch) {
	rows := map[string]string{}
	for range 1 + random.IntN(4) {
		key := fmt.Sprintf("price:{s%d}:%d", random.IntN(3), random.IntN(15))
		value := fmt.Sprintf(`{"cents":%s,"product":"p%d","stock":%d}`,
			[]string{"null", "-1", "9", "10", "10.5"}[random.IntN(5)], random.IntN(5), random.IntN(5))
		if random.IntN(5) == 0 {
			key, value = fmt.Sprint("product:p", random.IntN(5)), fmt.Sprintf(`{"category":%s,"name":%q}`,
				[]string{"null", "1", "1", "10"}[random.IntN(4)], orderedNames[random.IntN(len(orderedNames))])
		}
		rows[key] = value
	}
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if random.IntN(6) == 0 {
			changes = changes.AppendDelete(index, []byte(key))
		} else {
			changes = changes.AppendSet(index, []byte(key), []byte(rows[key]))
		}
	}
	return changes
}

// evaluateGroups returns the values of each group of orderedYAML, from scratch.
func evaluateGroups(state viewtest.State) map[string][]string {
	type member struct {
		value string
		rank  [2]float64
	}
	members := map[string][]member{}
	for _, key := range slices.Sorted(maps.Keys(state)) {
		store, sku, isPrice := strings.Cut(strings.TrimPrefix(key, "price:{"), "}:")
		if !isPrice {
			continue
		}
		row := gjson.Parse(state[key].Value)
		productID, cents := row.Get("product").Str, cmp.Or(row.Get("cents").Num, 1e9)
		members["by_product:"+productID] = append(members["by_product:"+productID],
			member{value: `"` + store + sku + `"`, rank: [2]float64{cents}})
		product := gjson.Parse(state["product:"+productID].Value)
		if category := product.Get("category").Num; category != 0 && row.Get("stock").Num > 0 {
			group := fmt.Sprintf("aisle:{%s}:%v", store, category)
			members[group] = append(members[group], member{
				value: fmt.Sprintf(`{"sku":%q,"stock":%s}`, sku, row.Get("stock").Raw),
				rank:  [2]float64{-cents, float64(slices.Index(orderedNames, product.Get("name").Str))},
			})
		}
	}
	groups := map[string][]string{}
	for group, list := range members {
		slices.SortStableFunc(list, func(a, b member) int { return slices.Compare(a.rank[:], b.rank[:]) })
		for _, next := range list {
			groups[group] = append(groups[group], next.value)
		}
	}
	return groups
}

// checkGroups compares the pages of the view in both directions, and the rows of its subscriber, with expected.
func (h *harness) checkGroups(t *testing.T, expected map[string][]string) {
	expected = maps.Clone(expected)
	maps.DeleteFunc(expected, func(group string, _ []string) bool { return !h.holdsKey(group) })
	subscribed := map[string][]string{}
	for _, key := range slices.Sorted(maps.Keys(h.subscriberRows)) {
		group, _, _ := strings.Cut(string(keyspace.AppendPrintableKey(nil, []byte(key))), "|")
		subscribed[group] = append(subscribed[group], h.subscriberRows[key])
	}
	require.Equal(t, expected, subscribed)
	for group, expectedValues := range expected {
		for _, isReverse := range []bool{false, true} {
			values, err := readGroup(h, group, isReverse)
			require.NoError(t, err)
			if isReverse {
				slices.Reverse(values)
			}
			require.Equal(t, expectedValues, values, "group=%s is_reverse=%t", group, isReverse)
		}
	}
}

func TestOrderedViewMatchesEvaluationFromScratch(t *testing.T) {
	for seed := range 4 {
		random, state := rand.New(rand.NewPCG(uint64(seed), 5)), viewtest.State{}
		slots := keyspace.AllSlots.GetPart(seed%2, 1+seed%2)
		harnesses := []*harness{newOrderedHarness(t, "aisle", slots), newOrderedHarness(t, "by_product", slots)}
		for i := 0; i < len(harnesses) && seed%3 == 0; i++ {
			harnesses[i].useDisk(t)
		}
		for index := freshness.CommitIndex(2); index < 400; index++ {
			changes := generateOrderedTransaction(random, index)
			state.ApplyChanges(changes)
			for _, h := range harnesses {
				h.ChunkLength = []int{4096, 2}[seed/2]
				h.applyTransaction(t, changes)
				h.injectFault(random, 60, state, index)
				h.checkGroups(t, evaluateGroups(state))
			}
		}
		require.NotEmpty(t, harnesses[1].subscriberRows)
	}
}

func TestOneChangeMovesOneOrderedRow(t *testing.T) {
	h := newOrderedHarness(t, "aisle", keyspace.AllSlots)
	formatPrice := func(cents, stock int) string {
		return fmt.Sprintf(`{"cents":%d,"product":"p","stock":%d}`, cents, stock)
	}
	pairs := []string{"product:p", `{"category":1}`}
	for sku := range 100 {
		pairs = append(pairs, fmt.Sprint("price:{s}:", sku), formatPrice(sku, 1))
	}
	require.Equal(t, 100, h.writeRows(t, 2, pairs...))
	require.Equal(t, 1, h.writeRows(t, 3, "price:{s}:50", formatPrice(50, 2)))
	require.EqualValues(t, 1, h.GetLastDeletes().GetLastDelete([]byte("aisle:{s}:1|")))
	require.Equal(t, 2, h.writeRows(t, 4, "price:{s}:50", formatPrice(500, 2)))
	require.EqualValues(t, 4, h.GetLastDeletes().GetLastDelete([]byte("aisle:{s}:1|")))
}

func TestFailedRowFailsEveryPageOfItsGroupUntilItIsRepaired(t *testing.T) {
	const healthy = `{"cents":1,"product":"p"}`
	for failed, testCase := range map[string]struct {
		cause          string
		failsAllGroups bool
	}{
		`{"cents":"one","product":"p"}`: {cause: `key="price:{s}:b"`},
		`{"cents":1,"product":["p"]}`:   {cause: "whose output key is unknown", failsAllGroups: true},
	} {
		h := newOrderedHarness(t, "by_product", keyspace.AllSlots)
		h.writeRows(t, 2, "price:{s}:a", healthy, "price:{s}:c", `{"product":"q"}`)
		applyValue := func(index freshness.CommitIndex, value string) dataflow.Result {
			return h.ApplyChanges([]change.Change{{Index: index, Key: []byte("price:{s}:b"), Value: []byte(value)}})
		}
		require.True(t, applyValue(3, failed).NeedsReset)
		prefix := keyspace.AppendGroupPrefix(nil, []byte("by_product:p"))
		partition := keyspace.GetPartitionPrefix(prefix)
		for _, bounds := range []keyspace.Bounds{
			(&lookup.Range{Start: "zz", HasStart: true}).ComputeBounds(prefix),
			(&lookup.Range{IsReverse: true}).ComputeBounds(prefix), new(lookup.Range).ComputeBounds(partition),
		} {
			err := h.ScanRows(bounds, func([]byte, []byte, freshness.CommitIndex) bool { return true })
			require.IsType(t, lookup.RowFailureError(""), err)
			require.ErrorContains(t, err, testCase.cause)
		}
		_, err := readGroup(h, "by_product:q", false)
		require.Equal(t, testCase.failsAllGroups, err != nil)

		require.True(t, applyValue(4, healthy).NeedsReset)
		values, err := readGroup(h, "by_product:p", false)
		require.NoError(t, err)
		require.Equal(t, []string{`"sa"`, `"sb"`}, values)
		require.Zero(t, h.GetFailureCount())
	}
}

func TestOrderedGroupFailsIfItsKeyIsAmbiguousOrARankTooLong(t *testing.T) {
	h := newHarness(viewtest.ParseConfig(t, `
paths: {all: {tables: [t, v], budget: 5s, policy: refuse}}
views:
  v: {from: "t:<id>", members: {row: {a: text, b: text, optional name: text}}, key: "v:<row.a>:<row.b>",
    order_by: [{by: row.name}], select: id}
`).FindTable([]byte("v")).View, keyspace.AllSlots)
	h.writeRows(t, 2, "t:1", `{"a":"x","b":"y:z"}`, "t:2", `{"a":"x:y","b":"z"}`)
	_, err := readGroup(h, "v:x:y:z", false)
	require.ErrorContains(t, err, "different values of the placeholders")
	h.writeRows(t, 3, "t:2", fmt.Sprintf(`{"a":"x","b":"y:z","name":%q}`, strings.Repeat("n", keyspace.MaxKeyBytes)))
	_, err = readGroup(h, "v:x:y:z", false)
	require.ErrorContains(t, err, "order by a slice of long text")
	h.writeRows(t, 4, "t:2", `{"a":"x","b":"y:z","name":"n"}`)
	values, err := readGroup(h, "v:x:y:z", false)
	require.NoError(t, err)
	require.Equal(t, []string{`"2"`, `"1"`}, values, "null comes last")
}

func TestLargeChangeServesPreviousPages(t *testing.T) {
	const rowCount = 5000
	h := newOrderedHarness(t, "aisle", keyspace.AllSlots)
	pairs := []string{"product:p", `{"category":1}`}
	for sku := range rowCount {
		pairs = append(pairs, fmt.Sprint("price:{s}:", sku), `{"product":"p","stock":1}`)
	}
	h.writeRows(t, 2, pairs...)
	var previousRows *dataflow.Snapshot
	h.BeginLargeChange = func(rows *dataflow.Snapshot, _ freshness.CommitIndex) { previousRows = rows }
	h.writeRows(t, 3, "product:p", `{"category":2}`)
	for rows, expected := range map[rowScanner][2]int{previousRows: {rowCount, 0}, h: {0, rowCount}} {
		for i, expectedCount := range expected {
			values, err := readGroup(rows, fmt.Sprint("aisle:{s}:", i+1), false)
			require.NoError(t, err)
			require.Len(t, values, expectedCount)
		}
	}
}

func TestViewCannotReadOrderedView(t *testing.T) {
	_, err := config.Parse("test.yaml", []byte(strings.Replace(orderedYAML, "aisle,", "aisle, above,", 1)+
		`  above: {from: "by_product:<id>", key: "above:<id>"}`))
	require.ErrorContains(t, err, `view "by_product" has order_by, so no view can read it`)
}
