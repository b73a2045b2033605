package history

import (
	"fmt"
	"slices"
	"strings"
)

// viewEvaluator computes one default view from the recorded writes, independently of the view engine.
type viewEvaluator interface {
	// applyMutation returns the keys of the rows to which the input contributed before or does now.
	applyMutation(index uint64, m *mutation) (rowKeys []string)
	// renderRow returns nil for an absent row.
	renderRow(key string) (value []byte, isSelfContained bool)
}

var defaultViews = map[string]func() viewEvaluator{
	"card":         func() viewEvaluator { return cardView{} },
	"open_orders":  func() viewEvaluator { return openOrdersView{} },
	"aisle_stock":  func() viewEvaluator { return newSumView("in_stock_count", extractAisleStock) },
	"sku_sales":    func() viewEvaluator { return newSumView("order_count", extractSale) },
	"best_sellers": func() viewEvaluator { return newBestSellersView() },
	"sales":        func() viewEvaluator { return salesView{map[string]string{}, map[string][]byte{}} },
}

// buildViewTable replays the transactions and keeps each row's state at every transaction boundary.
func buildViewTable(newView func() viewEvaluator, applied []*transaction, unresolved []unresolvedWrite) timelineTable {
	table := timelineTable{}
	markUncertain := func(rowKeys []string, minIndex uint64) {
		for _, key := range rowKeys {
			line := table.findOrCreate(key)
			line.uncertainFrom = min(line.uncertainFrom, minIndex)
		}
	}
	uncertainInputs := map[string]uint64{}
	for _, t := range unresolved {
		for i, m := range t.mutations {
			markUncertain(newView().applyMutation(t.minIndex, &t.mutations[i]), t.minIndex)
			if minIndex, isListed := uncertainInputs[m.key]; !isListed || t.minIndex < minIndex {
				uncertainInputs[m.key] = t.minIndex
			}
		}
	}
	view := newView()
	var changedKeys []string
	for _, t := range applied {
		changedKeys = changedKeys[:0]
		for i := range t.mutations {
			rowKeys := view.applyMutation(t.index, &t.mutations[i])
			if minIndex, isUncertain := uncertainInputs[t.mutations[i].key]; isUncertain {
				markUncertain(rowKeys, minIndex)
			}
			changedKeys = append(changedKeys, rowKeys...)
		}
		slices.Sort(changedKeys)
		for _, key := range slices.Compact(changedKeys) {
			value, isSelfContained := view.renderRow(key)
			line := table.findOrCreate(key)
			next, current := revision{t.index, computeChecksum(value), value != nil, isSelfContained, false}, line.findRevision(noIndex)
			current.index, current.mayBeUnchanged = t.index, false
			if next != current {
				next.mayBeUnchanged = !current.isSelfContained && next.checksum == current.checksum
				line.appendRevision(next)
			}
		}
	}
	return table
}

// cardView maps the ID after the table name to the last writes of its price and stock.
type cardView map[string]cardInputs

type cardInputs struct{ price, stock cardInput }

type cardInput struct {
	isWritten bool
	// version is zero for an absent key.
	version uint64
	value   []byte
}

func (v cardView) applyMutation(index uint64, m *mutation) []string {
	table, id, _ := strings.Cut(m.key, ":")
	if table != "price" && table != "stock" {
		return nil
	}
	input := cardInput{isWritten: true}
	if !m.isDelete {
		input.version, input.value = index, m.value
	}
	inputs := v[id]
	if table == "price" {
		inputs.price = input
	} else {
		inputs.stock = input
	}
	v[id] = inputs
	return []string{"card:" + id}
}

func (v cardView) renderRow(key string) ([]byte, bool) {
	inputs := v[strings.TrimPrefix(key, "card:")]
	price, stock := inputs.price, inputs.stock
	if price.version == 0 {
		return nil, price.isWritten
	}
	return fmt.Appendf(nil, `{"price":%s,"price_version":%d,"stock":%s,"stock_version":%d}`,
		renderInput(price), price.version, renderInput(stock), stock.version), stock.isWritten
}
