package workload

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/betterfield/freshpath/internal/testing/history"
)

// The Betterfield mix. Each share is of the read requests unless it says otherwise.
const (
	// A request has from 1 to maxRequestKeyCount distinct keys, so 10 on average.
	maxRequestKeyCount = 19
	// absentShare is of the keys.
	absentShare     = 0.05
	ownReadShare    = 0.01
	aggregateShare  = 0.02
	regionMoveShare = 0.001
	// polledShare is of the order status requests. They include one of the last recentOrderCount
	// orders that changed.
	polledShare      = 0.5
	recentOrderCount = 16
	maxCheckoutItems = 3
	feedRowCount     = 250
)

type weighted[T any] struct {
	value T
	share float64
}

// selectWeighted returns the choice in which fraction, from 0 to 1, falls.
func selectWeighted[T any](choices []weighted[T], fraction float64) T {
	for _, choice := range choices {
		if fraction -= choice.share; fraction < 0 {
			return choice.value
		}
	}
	return choices[0].value
}

var readShares = []weighted[table]{{tableOrder, 0.25}, {tablePrice, 0.175}, {tableCard, 0.175}, {tableStock, 0.30}, {tableRecommendation, 0.10}}

// writeShares are of the updates and deletes.
var writeShares = []weighted[table]{{tableStock, 0.40}, {tablePrice, 0.30}, {tableOrder, 0.25}, {tableRecommendation, 0.05}}

type writeKind uint8

const (
	writeUpdate writeKind = iota
	writeCheckout
	writeDelete
)

var writeKindShares = []weighted[writeKind]{{writeUpdate, 0.89}, {writeCheckout, 0.10}, {writeDelete, 0.01}}

// computeOwnReadRate returns the rate of the reads that follow the session's own write.
func (r *Rates) computeOwnReadRate() float64 {
	return min(r.Reads*ownReadShare, r.Writes*writeKindShares[writeUpdate].share)
}

func (w *worker) drawStore() int {
	catalog := &w.options.Catalog
	if w.random.Float64() < w.options.HotStoreShare {
		return catalog.FirstStore
	}
	return catalog.getStore(w.random.IntN(catalog.StoreCount))
}

// fillRows adds distinct rows of one table and store until w.rows has rowCount.
func (w *worker) fillRows(t table, store, rowCount int) {
	if !w.isConfigured[t] {
		t = tablePrice
	}
	for len(w.rows) < rowCount {
		next := row{table: t, store: store, item: w.items.drawRank(w.random), isAbsent: w.random.Float64() < absentShare}
		for slices.Contains(w.rows, next) {
			next.item = w.items.drawRank(w.random)
		}
		w.rows = append(w.rows, next)
	}
}

func (w *worker) drawKeyCount() int { return 1 + w.random.IntN(maxRequestKeyCount) }

// planWideRead draws each key from any store, and from one table, the base tables or all tables.
func (w *worker) planWideRead() int {
	first, count := selectWeighted(readShares, w.random.Float64()), table(1)
	if kind := w.random.IntN(3); kind > 0 {
		first, count = 0, []table{baseTableCount, tableCount}[kind-1]
	}
	for range w.drawKeyCount() {
		w.fillRows(first+table(w.random.IntN(int(count))), w.drawStore(), len(w.rows)+1)
	}
	w.requestsSnapshot = w.random.IntN(2) == 0
	return w.pathIndexes[w.rows[0].table]
}

func (w *worker) planRead() int {
	if share := w.options.PageShare; share > 0 && w.random.Float64() < share {
		return w.planPages()
	}
	if share := w.options.WideReadShare; share > 0 && w.random.Float64() < share {
		return w.planWideRead()
	}
	t, store, keyCount := selectWeighted(readShares, w.random.Float64()), w.drawStore(), w.drawKeyCount()
	if t == tableOrder && w.random.Float64() < polledShare {
		if recent := w.recentOrders[w.random.IntN(recentOrderCount)].Load(); recent != 0 {
			w.rows = append(w.rows, w.options.Catalog.findRow(int(recent-1)))
			store = w.rows[0].store
		}
	}
	w.fillRows(t, store, keyCount)
	return w.pathIndexes[w.rows[0].table]
}

func (w *worker) planAggregateRead() int {
	t := w.aggregates[w.random.IntN(len(w.aggregates))]
	w.fillRows(t, w.drawStore(), 1)
	return w.pathIndexes[t]
}

func (w *worker) executeRead(ctx context.Context) {
	if w.page.Prefix != "" {
		w.runAsShopper(func(u user) { w.readPages(ctx, u) })
		return
	}
	w.runAsShopper(func(u user) { w.measureRead(ctx, u, w.seriesIndex) })
}

func (w *worker) planWrite() int {
	w.writeKind = selectWeighted(writeKindShares, w.random.Float64())
	if w.writeKind == writeCheckout {
		w.fillRows(tableCard, w.drawStore(), 1+w.random.IntN(maxCheckoutItems))
		return w.collector.findSeries(SeriesCheckout)
	}
	w.rows = append(w.rows, row{table: selectWeighted(writeShares, w.random.Float64()), store: w.drawStore(), item: w.items.drawRank(w.random)})
	return w.collector.findSeries(SeriesWrite)
}

func (w *worker) executeWrite(ctx context.Context) {
	rates := w.rates.Load()
	switch {
	case w.writeKind == writeCheckout:
		w.runAsShopper(func(u user) { w.checkOut(ctx, u) })
	case w.writeKind == writeUpdate && w.random.Float64()*rates.Writes*writeKindShares[writeUpdate].share < rates.computeOwnReadRate():
		w.runAsShopper(func(u user) { w.writeAndRead(ctx, u) })
	default:
		w.writeRow(ctx, w.own)
	}
}

// writeRow updates or deletes w.rows[0], and reports whether that committed.
func (w *worker) writeRow(ctx context.Context, u user) bool {
	w.resetWrite()
	if w.writeKind == writeDelete {
		w.addMutation(w.rows[0], nil)
	} else {
		w.addNewValue(w.rows[0])
	}
	isCommitted := w.measureWrite(ctx, u)
	if isCommitted {
		w.recordCommit(u, w.rows[0])
	}
	return isCommitted
}

// recordCommit marks u as a writer of the path, and has a written order polled.
func (w *worker) recordCommit(u user, written row) {
	for t := range tableCount {
		if w.pathIndexes[t] == w.pathIndexes[written.table] {
			u.commitTimes[t] = w.write.End
		}
	}
	if written.table == tableOrder {
		w.recentOrders[w.orderChangeCount.Add(1)%recentOrderCount].Store(int64(w.options.Catalog.findOrdinal(written)) + 1)
	}
}

// writeAndRead reads the written row, or its card, as soon as the commit is acknowledged.
func (w *worker) writeAndRead(ctx context.Context, u user) {
	if !w.writeRow(ctx, u) {
		return
	}
	first := &w.rows[0]
	if first.table == tablePrice && w.isConfigured[tableCard] && w.random.IntN(2) == 0 {
		first.table = tableCard
	}
	w.fillRows(first.table, first.store, w.drawKeyCount())
	w.scheduledAt = w.write.End
	w.measureRead(ctx, u, w.collector.findSeries(SeriesOwnRead))
}

// checkOut reads a cart and places an order on the condition that its prices are still current.
func (w *worker) checkOut(ctx context.Context, u user) {
	if !w.measureRead(ctx, u, w.pathIndexes[w.rows[0].table]) {
		w.recordResult(w.seriesIndex, &result{status: history.StatusRefused, latency: w.read.End - w.scheduledAt, endedAt: w.read.End})
		return
	}
	w.scheduledAt = w.read.End
	w.resetWrite()
	for i, item := range w.rows {
		shown := struct {
			PriceVersion uint64 `json:"price_version"`
		}{w.read.Answers[i].Version}
		if item.table == tableCard {
			// An absent card leaves version 0, and the checker reports a malformed one.
			_ = json.Unmarshal(w.read.Answers[i].Value, &shown)
		}
		item.table = tablePrice
		w.write.Conditions = append(w.write.Conditions, history.Condition{Key: item.formatKey(), Version: shown.PriceVersion})
	}
	order := row{table: tableOrder, store: w.rows[0].store, item: w.items.drawRank(w.random)}
	w.buffer = w.appendOrder(w.buffer, w.rows[0].item, orderStatuses[0])
	w.addMutation(order, w.buffer)
	if w.measureWrite(ctx, u) {
		w.recordCommit(u, order)
	}
}

func (w *worker) planFeed() int { return w.collector.findSeries(SeriesFeed) }

// executeFeed rewrites the next rows of the catalog, store by store, skipping the orders.
func (w *worker) executeFeed(ctx context.Context) {
	catalog := w.options.Catalog
	storeRowCount := catalog.ItemCount * int(tableOrder)
	end := int(w.feedCount.Add(feedRowCount))
	w.resetWrite()
	for position := end - feedRowCount; position < end; position++ {
		next := catalog.findRow(position % storeRowCount)
		next.store = catalog.getStore(position / storeRowCount % catalog.StoreCount)
		w.addNewValue(next)
	}
	w.measureWrite(ctx, w.own)
}
