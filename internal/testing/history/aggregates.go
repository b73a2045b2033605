package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	maxOpenOrderCount = 100
	bestSellerCount   = 10
)

// inputRow holds the fields of an order or a stock row that the default views read.
type inputRow struct {
	ID       string `json:"id"`
	SKU      string `json:"sku"`
	Status   string `json:"status"`
	Quantity int64  `json:"quantity"`
	Aisle    int64  `json:"aisle"`
}

// parseInput splits the key of m at colons. isValid is false for a key of another table or shape, and
// row is zero for a delete or a value of another shape.
func parseInput(m *mutation, table string, partCount int) (keyParts []string, row inputRow, isValid bool) {
	if !hasTable(m.key, table) {
		return nil, row, false
	}
	if json.Unmarshal(m.value, &row) != nil {
		row = inputRow{}
	}
	keyParts = strings.SplitN(m.key, ":", partCount)
	return keyParts, row, len(keyParts) == partCount
}

// renderInput returns an input as it appears in a card.
func renderInput(input cardInput) []byte {
	switch {
	case input.version == 0:
		return []byte("null")
	case json.Valid(input.value):
		return input.value
	default:
		return fmt.Appendf(nil, "%q", input.value)
	}
}

func renderList(items []string) []byte {
	if len(items) == 0 {
		return nil
	}
	return []byte("[" + strings.Join(items, ",") + "]")
}

// openOrdersView maps a row's key to the shopper's open orders, by order ID.
type openOrdersView map[string]map[string]inputRow

func (v openOrdersView) applyMutation(_ uint64, m *mutation) []string {
	keyParts, row, isValid := parseInput(m, "order", 4)
	if !isValid {
		return nil
	}
	rowKey, orderID := "open_orders:"+keyParts[1]+":"+keyParts[2], keyParts[3]
	delete(v[rowKey], orderID)
	if row.Status == "placed" || row.Status == "picking" || row.Status == "delivering" {
		if v[rowKey] == nil {
			v[rowKey] = map[string]inputRow{}
		}
		v[rowKey][orderID] = row
	}
	return []string{rowKey}
}

func (v openOrdersView) renderRow(key string) ([]byte, bool) {
	var items []string
	for _, orderID := range slices.Sorted(maps.Keys(v[key])) {
		row := v[key][orderID]
		items = append(items, fmt.Sprintf(`{"order":%q,"sku":%q,"quantity":%d,"status":%q}`, orderID, row.SKU, row.Quantity, row.Status))
	}
	return renderList(items[:min(len(items), maxOpenOrderCount)]), false
}

// contribution is what one input adds to a row of a sumView. An empty rowKey adds nothing.
type contribution struct {
	rowKey string
	units  int64
}

func extractAisleStock(m *mutation) (result contribution, isInput bool) {
	keyParts, row, isValid := parseInput(m, "stock", 3)
	if isValid && row.Quantity > 0 {
		result = contribution{fmt.Sprintf("aisle_stock:%s:a%d", keyParts[1], row.Aisle), row.Quantity}
	}
	return result, isValid
}

func extractSale(m *mutation) (result contribution, isInput bool) {
	keyParts, row, isValid := parseInput(m, "order", 4)
	if isValid && row.SKU != "" && row.Status != "cancelled" {
		result = contribution{"sku_sales:" + keyParts[1] + ":" + row.SKU, row.Quantity}
	}
	return result, isValid
}

type total struct{ count, units int64 }

// sumView counts inputs and sums their units, by row.
type sumView struct {
	countField    string
	extract       func(*mutation) (contribution, bool)
	contributions map[string]contribution
	totals        map[string]total
}

func newSumView(countField string, extract func(*mutation) (contribution, bool)) *sumView {
	return &sumView{countField, extract, map[string]contribution{}, map[string]total{}}
}

func (v *sumView) applyMutation(_ uint64, m *mutation) (rowKeys []string) {
	next, isInput := v.extract(m)
	if !isInput {
		return nil
	}
	add := func(part contribution, sign int64) {
		if part.rowKey != "" {
			sum := v.totals[part.rowKey]
			v.totals[part.rowKey] = total{sum.count + sign, sum.units + sign*part.units}
			rowKeys = append(rowKeys, part.rowKey)
		}
	}
	add(v.contributions[m.key], -1)
	add(next, 1)
	v.contributions[m.key] = next
	return rowKeys
}

func (v *sumView) renderRow(key string) ([]byte, bool) {
	sum := v.totals[key]
	if sum.count == 0 {
		return nil, false
	}
	return fmt.Appendf(nil, `{%q:%d,"units":%d}`, v.countField, sum.count, sum.units), false
}

type seller struct {
	sku   string
	units int64
}

func compareSellers(a, b seller) int {
	return cmp.Or(cmp.Compare(b.units, a.units), cmp.Compare(a.sku, b.sku))
}

// bestSellersView keeps every store's sellers in rank order.
type bestSellersView struct {
	sales *sumView
	// rankings is by row key, and rankedUnits by the key of a sku_sales row.
	rankings    map[string][]seller
	rankedUnits map[string]int64
}

func newBestSellersView() *bestSellersView {
	return &bestSellersView{newSumView("", extractSale), map[string][]seller{}, map[string]int64{}}
}

func (v *bestSellersView) applyMutation(index uint64, m *mutation) (rowKeys []string) {
	for _, salesKey := range v.sales.applyMutation(index, m) {
		keyParts := strings.SplitN(salesKey, ":", 3)
		rowKey, sku := "best_sellers:"+keyParts[1], keyParts[2]
		ranking := v.rankings[rowKey]
		if rank, isRanked := slices.BinarySearchFunc(ranking, seller{sku, v.rankedUnits[salesKey]}, compareSellers); isRanked {
			ranking = slices.Delete(ranking, rank, rank+1)
		}
		if sum := v.sales.totals[salesKey]; sum.count > 0 {
			rank, _ := slices.BinarySearchFunc(ranking, seller{sku, sum.units}, compareSellers)
			ranking, v.rankedUnits[salesKey] = slices.Insert(ranking, rank, seller{sku, sum.units}), sum.units
		}
		v.rankings[rowKey] = ranking
		rowKeys = append(rowKeys, rowKey)
	}
	return rowKeys
}

func (v *bestSellersView) renderRow(key string) ([]byte, bool) {
	var items []string
	ranking := v.rankings[key]
	for _, entry := range ranking[:min(len(ranking), bestSellerCount)] {
		items = append(items, fmt.Sprintf(`{"sku":%q,"units":%d}`, entry.sku, entry.units))
	}
	return renderList(items), false
}
