package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const modelItemCount = 13

// modelRow is a row of any base table.
type modelRow struct {
	inputRow
	value   string
	version uint64
}

// snapshot is the whole state at one index. Its views are evaluated from scratch.
type snapshot struct {
	rows        map[string]modelRow
	index       uint64
	committedAt time.Duration
}

func formatModelKey(table string, item int) string {
	return map[string]string{
		"order": fmt.Sprintf("order:{s1}:u%d:o%d", item%2, item), "open_orders": fmt.Sprintf("open_orders:{s1}:u%d", item%2),
		"aisle_stock": fmt.Sprintf("aisle_stock:{s1}:a%d", item%3), "best_sellers": "best_sellers:{s1}",
		"price": fmt.Sprintf("price:{s1}:sku%d", item), "stock": fmt.Sprintf("stock:{s1}:sku%d", item),
		"card": fmt.Sprintf("card:{s1}:sku%d", item), "sku_sales": fmt.Sprintf("sku_sales:{s1}:sku%d", item),
	}[table]
}

func (s snapshot) evaluateView(table string, item int) string {
	var openOrders, skus, sellers []string
	var inStock total
	sales := map[string]total{}
	for _, key := range slices.Sorted(maps.Keys(s.rows)) {
		row := s.rows[key]
		if strings.HasPrefix(key, "stock:") && row.Quantity > 0 && row.Aisle == int64(item%3) {
			inStock = total{inStock.count + 1, inStock.units + row.Quantity}
		}
		if strings.HasPrefix(key, "order:") && row.Status != "cancelled" {
			sales[row.SKU] = total{sales[row.SKU].count + 1, sales[row.SKU].units + row.Quantity}
		}
		if id, isOwn := strings.CutPrefix(key, fmt.Sprintf("order:{s1}:u%d:", item%2)); isOwn && row.Status == "placed" {
			openOrders = append(openOrders, fmt.Sprintf(`{"order":"%s","sku":"%s","quantity":%d,"status":"placed"}`, id, row.SKU, row.Quantity))
		}
	}
	skus = slices.Sorted(maps.Keys(sales))
	slices.SortStableFunc(skus, func(a, b string) int { return int(sales[b].units - sales[a].units) })
	for _, sku := range skus[:min(10, len(skus))] {
		sellers = append(sellers, fmt.Sprintf(`{"sku":"%s","units":%d}`, sku, sales[sku].units))
	}
	price, stock, sold := s.rows[formatModelKey("price", item)], s.rows[formatModelKey("stock", item)], sales[fmt.Sprint("sku", item)]
	switch {
	case table == "card" && price.version != 0:
		if stock.version == 0 {
			stock.value = "null"
		}
		return fmt.Sprintf(`{"price":%s,"price_version":%d,"stock":%s,"stock_version":%d}`, price.value, price.version, stock.value, stock.version)
	case table == "open_orders":
		return string(renderList(openOrders))
	case table == "aisle_stock" && inStock.count > 0:
		return fmt.Sprintf(`{"in_stock_count":%d,"units":%d}`, inStock.count, inStock.units)
	case table == "sku_sales" && sold.count > 0:
		return fmt.Sprintf(`{"order_count":%d,"units":%d}`, sold.count, sold.units)
	case table == "best_sellers":
		return string(renderList(sellers))
	default:
		return ""
	}
}

// recordModelWrite returns the state after a random transaction, and whether it committed.
func recordModelWrite(t *rapid.T, s *script, previous snapshot, allowsUnknown bool) (snapshot, bool) {
	next := snapshot{rows: maps.Clone(previous.rows), index: previous.index + rapid.Uint64Range(1, 3).Draw(t, "gap")}
	write := Write{Outcome: OutcomeCommitted, Index: next.index}
	for i := range rapid.IntRange(1, 30).Draw(t, "mutationCount") {
		item := rapid.IntRange(0, modelItemCount-1).Draw(t, "item")
		key := formatModelKey(rapid.SampledFrom([]string{"order", "stock", "price"}).Draw(t, "table"), item)
		if rapid.IntRange(0, 9).Draw(t, "deleteDraw") == 5 {
			delete(next.rows, key)
			write.Mutations = append(write.Mutations, deleteKey(key))
			continue
		}
		row := inputRow{
			SKU: fmt.Sprint("sku", (item+rapid.IntRange(0, 1).Draw(t, "skuOffset"))%modelItemCount), Quantity: rapid.Int64Range(0, 4).Draw(t, "quantity"),
			Status: rapid.SampledFrom([]string{"placed", "delivered", "placed", "cancelled"}).Draw(t, "status"), Aisle: rapid.Int64Range(0, 2).Draw(t, "aisle"),
		}
		value := fmt.Sprintf(`{"sku":%q,"status":%q,"quantity":%d,"aisle":%d,"id":"%d-%d"}`, row.SKU, row.Status, row.Quantity, row.Aisle, s.now, i)
		next.rows[key] = modelRow{row, value, next.index}
		write.Mutations = append(write.Mutations, setKey(key, value))
	}
	guardedKey := formatModelKey("price", rapid.IntRange(0, modelItemCount-1).Draw(t, "guardedItem"))
	write.Conditions = []Condition{{guardedKey, previous.rows[guardedKey].version}}
	isCommitted := true
	switch rapid.IntRange(0, 7).Draw(t, "outcome") {
	case 4:
		write.Conditions[0].Version++
		write.Outcome, isCommitted = OutcomeConflict, false
	case 5:
		write.Outcome, isCommitted = OutcomeRejected, false
	case 6, 7:
		if allowsUnknown {
			write.Outcome, isCommitted = OutcomeUnknown, rapid.Bool().Draw(t, "isCommitted")
		}
	}
	s.write(write)
	next.committedAt = s.now
	return next, isCommitted
}

func TestCorrectHistoriesAreAccepted(t *testing.T) {
	ctx := t.Context()
	rapid.Check(t, func(t *rapid.T) {
		s, allowsUnknown := newScript(t), rapid.Bool().Draw(t, "allowsUnknown")
		s.recorder.DeclareKnownState(0)
		s.commit(1, deleteKey(priceKey))
		s.read(newAnswer(priceKey, "", 0, 1))
		snapshots := []snapshot{{rows: map[string]modelRow{}, index: 1}}
		for range rapid.IntRange(1, 20).Draw(t, "stepCount") {
			if next, isCommitted := recordModelWrite(t, s, snapshots[len(snapshots)-1], allowsUnknown); isCommitted {
				snapshots = append(snapshots, next)
			}
			state := rapid.SampledFrom(snapshots).Draw(t, "snapshot")
			var answers []Answer
			for _, table := range testHeader.Tables {
				item := rapid.IntRange(0, modelItemCount-1).Draw(t, "readItem")
				key := formatModelKey(table.Name, item)
				row := state.rows[key]
				if value := state.evaluateView(table.Name, item); value != "" {
					row = modelRow{value: value, version: state.index}
				}
				answers = append(answers, relabel(newAnswer(key, row.value, row.version, state.index), StatusFresh, s.now+time.Millisecond-state.committedAt))
			}
			s.switchSession()
			s.read(append(answers, Answer{Key: priceKey, Status: StatusRefused})...)
			var keysAndValues []string
			for _, answer := range answers[:3] { // The base tables.
				keysAndValues = append(keysAndValues, answer.Key, string(answer.Value))
			}
			s.readValues(keysAndValues...)
		}
		report, err := Check(ctx, lenientOptions, s.finish())
		require.NoError(t, err)
		require.NoError(t, report.Err())
		require.True(t, allowsUnknown || report.UnverifiedCount == 0, "unverified=%d", report.UnverifiedCount)
	})
}

func TestWrongAggregatesAreRejected(t *testing.T) {
	for key, correct := range map[string]string{
		"open_orders:{s1}:u1": `[{"order":"o1","sku":"sku1","quantity":2,"status":"picking"}]`,
		"aisle_stock:{s1}:a7": `{"in_stock_count":1,"units":2}`,
		"sku_sales:{s1}:sku1": `{"order_count":1,"units":2}`,
		"best_sellers:{s1}":   `[{"sku":"sku1","units":2}]`,
	} {
		check := func(value string) *Report {
			s := newValidScript(t)
			s.commit(30, setKey("order:{s1}:u1:o1", `{"sku":"sku1","quantity":2,"status":"picking"}`), setKey(stockKey, `{"aisle":7,"quantity":2}`))
			s.read(newAnswer(key, value, 30, 30))
			return checkInputs(t, lenientOptions, s.finish())
		}
		require.NoError(t, check(correct).Err())
		requireOnlyViolation(t, check(strings.Replace(correct, ":2", ":3", 1)), RuleState, key)
	}
}
