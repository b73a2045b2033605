package stream

import (
	"maps"
	"sync"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// SavedWatermarks holds the newest verified watermark of each dataset, which may be from before a restart. It dates the
// stream of an upstream that may have been frozen. The zero value is ready for concurrent use.
type SavedWatermarks struct {
	mutex     sync.Mutex
	byDataset map[string]freshness.Watermark
}

// Store replaces the watermark of dataset.
func (w *SavedWatermarks) Store(dataset string, watermark freshness.Watermark) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byDataset == nil {
		w.byDataset = map[string]freshness.Watermark{}
	}
	w.byDataset[dataset] = watermark
}

// Load returns the zero value for a dataset that has had no watermark.
func (w *SavedWatermarks) Load(dataset string) freshness.Watermark {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.byDataset[dataset]
}

// LoadAll returns a copy of every dataset's watermark.
func (w *SavedWatermarks) LoadAll() map[string]freshness.Watermark {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.byDataset)
}
