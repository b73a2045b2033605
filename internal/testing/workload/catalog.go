package workload

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
)

// table is one of Betterfield's tables or views.
type table uint8

const (
	tablePrice table = iota
	tableStock
	tableRecommendation
	tableOrder
	tableCard
	tableOpenOrders
	tableAisleStock
	tableSKUSales
	tableBestSellers
	tableCount
	baseTableCount = tableCard
)

var tableNames = [tableCount]string{"price", "stock", "rec", "order", "card", "open_orders", "aisle_stock", "sku_sales", "best_sellers"}

const (
	aisleCount       = 20
	ordersPerShopper = 4
	// minItemCount leaves space to draw the distinct keys of the largest request.
	minItemCount           = 2 * maxRequestKeyCount
	minRecommendationBytes = 20
	maxRecommendationBytes = 4096
	zipfExponent           = 0.99
)

var orderStatuses = [...]string{"placed", "picking", "delivering", "delivered", "cancelled"}

// Catalog is the size of the data. Each store has ItemCount keys in each of the four base tables.
type Catalog struct {
	// FirstStore is the number of the first store.
	FirstStore int
	StoreCount int
	ItemCount  int
	// selectedStores, if set, has the ascending numbers of the stores, which are otherwise consecutive.
	selectedStores []int
}

// getStore returns the number of the store at storeIndex.
func (c *Catalog) getStore(storeIndex int) int {
	if c.selectedStores != nil {
		return c.selectedStores[storeIndex]
	}
	return c.FirstStore + storeIndex
}

func (c *Catalog) findStoreIndex(store int) int {
	if storeIndex, isSelected := slices.BinarySearch(c.selectedStores, store); isSelected {
		return storeIndex
	}
	return store - c.FirstStore
}

func (c *Catalog) listStores() []int {
	stores := make([]int, c.StoreCount)
	for i := range stores {
		stores[i] = c.getStore(i)
	}
	return stores
}

// NewCatalog returns a Catalog of about keyCount keys.
func NewCatalog(keyCount, storeCount int) Catalog {
	return Catalog{StoreCount: storeCount, ItemCount: keyCount / max(1, storeCount) / int(baseTableCount)}
}

// CountKeys returns the number of keys in the base tables.
func (c Catalog) CountKeys() int { return c.StoreCount * c.ItemCount * int(baseTableCount) }

func (c Catalog) validate() error {
	if c.FirstStore < 0 || c.StoreCount < 1 || c.ItemCount < minItemCount {
		return fmt.Errorf("invalid catalog: first_store=%d stores=%d keys=%d, expected at least one store and %d keys per store",
			c.FirstStore, c.StoreCount, c.CountKeys(), minItemCount*int(baseTableCount))
	}
	return nil
}

// row identifies a key. item is a product or an order, and item 0 is the hottest.
type row struct {
	table table
	store int
	item  int
	// isAbsent selects a key that no run writes.
	isAbsent bool
}

// findRow returns the row at ordinal, which counts the base rows store by store.
func (c Catalog) findRow(ordinal int) row {
	run := ordinal / c.ItemCount
	return row{table: table(run % int(baseTableCount)), store: c.getStore(run / int(baseTableCount)), item: ordinal % c.ItemCount}
}

func (c Catalog) findOrdinal(r row) int {
	return (c.findStoreIndex(r.store)*int(baseTableCount)+int(r.table))*c.ItemCount + r.item
}

func appendNumber(buffer []byte, prefix string, number int) []byte {
	return strconv.AppendInt(append(buffer, prefix...), int64(number), 10)
}

func (r row) appendKey(buffer []byte) []byte {
	buffer = appendNumber(append(buffer, tableNames[r.table]...), ":{s", r.store)
	switch r.table {
	case tableOrder:
		buffer = appendNumber(appendNumber(buffer, "}:u", r.item/ordersPerShopper), ":o", r.item)
	case tableOpenOrders:
		buffer = appendNumber(buffer, "}:u", r.item/ordersPerShopper)
	case tableAisleStock:
		buffer = appendNumber(buffer, "}:a", r.item%aisleCount)
	case tableBestSellers:
		// A key with text after the hash tag has another form than the view's keys, which is an error on PostgreSQL.
		if r.isAbsent {
			buffer = append(buffer, 'x')
		}
		return append(buffer, '}')
	default:
		buffer = appendNumber(buffer, "}:sku", r.item)
	}
	if r.isAbsent {
		buffer = append(buffer, 'x')
	}
	return buffer
}

func (r row) formatKey() string { return string(r.appendKey(make([]byte, 0, 64))) }

// valueGenerator makes values that are unique, also between two runs with the same seed.
type valueGenerator struct {
	random   *rand.Rand
	products zipfSampler
	runID    uint64
}

func (g *valueGenerator) appendValue(buffer []byte, r row) []byte {
	switch r.table {
	case tablePrice:
		return g.finishObject(appendNumber(buffer, `{"cents":`, 49+g.random.IntN(2000)))
	case tableStock:
		// One product in ten is sold out.
		quantity := max(0, g.random.IntN(100)-9)
		return g.finishObject(appendNumber(appendNumber(buffer, `{"aisle":`, r.item%aisleCount), `,"quantity":`, quantity))
	case tableOrder:
		return g.appendOrder(buffer, g.products.drawRank(g.random), orderStatuses[g.random.IntN(len(orderStatuses))])
	default:
		return g.appendRecommendation(buffer)
	}
}

func (g *valueGenerator) appendOrder(buffer []byte, product int, status string) []byte {
	buffer = appendNumber(appendNumber(buffer, `{"sku":"sku`, product), `","quantity":`, 1+g.random.IntN(5))
	return g.finishObject(append(append(append(buffer, `,"status":"`...), status...), '"'))
}

func (g *valueGenerator) finishObject(buffer []byte) []byte {
	return append(strconv.AppendUint(append(buffer, `,"id":"`...), g.random.Uint64()^g.runID, 36), `"}`...)
}

// appendRecommendation appends incompressible bytes of a log-uniform length.
func (g *valueGenerator) appendRecommendation(buffer []byte) []byte {
	end := len(buffer) + int(minRecommendationBytes*math.Pow(maxRecommendationBytes/float64(minRecommendationBytes), g.random.Float64()))
	for len(buffer) < end {
		buffer = binary.LittleEndian.AppendUint64(buffer, g.random.Uint64()^g.runID)
	}
	return buffer[:end]
}

// ComputeBytes returns the expected size of the keys and values of the base tables and of card.
func (c Catalog) ComputeBytes() int64 {
	// The mean sizes of a key, and of one item's price, stock, order and card.
	const keyBytes, jsonBytes = 19, 34 + 47 + 72 + 146
	recommendationBytes := (maxRecommendationBytes - minRecommendationBytes) / math.Log(maxRecommendationBytes/float64(minRecommendationBytes))
	return int64(float64(c.StoreCount*c.ItemCount) * (float64(tableCard+1)*keyBytes + jsonBytes + recommendationBytes))
}
