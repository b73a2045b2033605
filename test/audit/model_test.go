package audit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// state is a key's value from index until the key's next state.
type state struct{ index, digest uint64 }

// timeline starts with the absence at index 0.
type timeline []state

// findPosition returns the position of the state at index.
func (t timeline) findPosition(index uint64) int {
	return sort.Search(len(t), func(i int) bool { return t[i].index > index }) - 1
}

// findIndex returns the lowest index, from lowestIndex on, whose state has digest and began before endIndex.
func (t timeline) findIndex(digest, lowestIndex, endIndex uint64) (index uint64, isFound bool) {
	for _, s := range t[t.findPosition(lowestIndex):] {
		if s.index >= endIndex {
			break
		} else if s.digest == digest {
			return max(s.index, lowestIndex), true
		}
	}
	return 0, false
}

func (s state) getVersion() uint64 {
	if s.digest == 0 {
		return 0
	}
	return s.index
}

type storedRow struct {
	row
	text    string
	version uint64
}

// model is the state of every key, view rows included, at every commit index.
type model struct {
	timelines map[string]timeline
	rows      map[string]storedRow
}

func buildModel(transactions []*transaction) *model {
	m := &model{timelines: map[string]timeline{}, rows: map[string]storedRow{}}
	committed := slices.DeleteFunc(slices.Clone(transactions), func(t *transaction) bool { return t.index == 0 })
	slices.SortFunc(committed, func(a, b *transaction) int { return cmp.Compare(a.index, b.index) })
	for _, t := range committed {
		for _, w := range t.writes {
			if delete(m.rows, w.key); w.value != "" {
				stored := storedRow{text: w.value, version: t.index}
				_ = json.Unmarshal([]byte(w.value), &stored.row)
				m.rows[w.key] = stored
			}
		}
		for _, w := range t.writes {
			m.setValue(w.key, m.rows[w.key].text, t.index)
			m.updateViews(w.key, t.index)
		}
	}
	return m
}

func (m *model) getTimeline(key string) timeline {
	if states, isFound := m.timelines[key]; isFound {
		return states
	}
	return timeline{{}}
}

func (m *model) getState(key string, index uint64) state {
	states := m.getTimeline(key)
	return states[states.findPosition(index)]
}

func (m *model) setValue(key, value string, index uint64) {
	next, states := state{index: index}, m.getTimeline(key)
	if value != "" {
		next.digest = computeDigest(key, value)
	}
	if states[len(states)-1].digest != next.digest {
		m.timelines[key] = append(states, next)
	}
}

func (m *model) updateViews(inputKey string, index uint64) {
	parts := strings.Split(inputKey, ":")
	for _, view := range viewsByInput[parts[0]] {
		switch store := parts[1]; view {
		case "card":
			m.setValue("card:"+store+":"+parts[2], m.computeCard(store+":"+parts[2]), index)
		case "open_orders":
			m.setValue("open_orders:"+store+":"+parts[2], m.computeOpenOrders(store, parts[2]), index)
		case "aisle_stock":
			for aisle, value := range m.computeAisles(store) {
				m.setValue(fmt.Sprintf("aisle_stock:%s:a%d", store, aisle), value, index)
			}
		}
	}
}

func (m *model) computeCard(id string) string {
	price, stock := m.rows["price:"+id], m.rows["stock:"+id]
	if price.version == 0 {
		return ""
	}
	return fmt.Sprintf(`{"price":%s,"price_version":%d,"stock":%s,"stock_version":%d}`, price.text, price.version, cmp.Or(stock.text, "null"), stock.version)
}

func (m *model) computeOpenOrders(store, shopper string) string {
	var elements []any
	for number := range orderCount {
		name := fmt.Sprintf("o%d", number)
		if order := m.rows["order:"+store+":"+shopper+":"+name]; order.Status == "placed" || order.Status == "picking" {
			elements = append(elements, map[string]any{"order": name, "sku": order.SKU, "quantity": order.Quantity, "status": order.Status})
		}
	}
	if len(elements) == 0 {
		return ""
	}
	return encodeJSON(elements)
}

func (m *model) computeAisles(store string) (values [aisleCount]string) {
	var rowCounts, units [aisleCount]int
	for sku := range skuCount {
		if stock := m.rows[fmt.Sprintf("stock:%s:k%d", store, sku)]; stock.Quantity > 0 {
			rowCounts[stock.Aisle]++
			units[stock.Aisle] += stock.Quantity
		}
	}
	for aisle := range values {
		if rowCounts[aisle] > 0 {
			values[aisle] = fmt.Sprintf(`{"in_stock_count":%d,"units":%d}`, rowCounts[aisle], units[aisle])
		}
	}
	return values
}
