package workload

import "context"

const (
	// HotBatchKeyCount is the size of the hot batch: the hottest prices of the stores, in turn.
	HotBatchKeyCount = 100
	// hotWriteKeyCount of its keys are written in one transaction.
	hotWriteKeyCount = 10
)

func (w *worker) getHotRow(keyIndex int) row {
	catalog := &w.options.Catalog
	return row{table: tablePrice, store: catalog.getStore(keyIndex % catalog.StoreCount), item: keyIndex / catalog.StoreCount % catalog.ItemCount}
}

func (w *worker) planHotRead() int {
	for keyIndex := range HotBatchKeyCount {
		w.rows = append(w.rows, w.getHotRow(keyIndex))
	}
	return w.pathIndexes[tablePrice]
}

func (w *worker) planHotWrite() int { return w.collector.findSeries(SeriesWrite) }

// executeHotWrite writes one random key of each tenth of the batch.
func (w *worker) executeHotWrite(ctx context.Context) {
	const partKeyCount = HotBatchKeyCount / hotWriteKeyCount
	w.resetWrite()
	for part := range hotWriteKeyCount {
		w.addNewValue(w.getHotRow(part*partKeyCount + w.random.IntN(partKeyCount)))
	}
	w.measureWrite(ctx, w.own)
}
