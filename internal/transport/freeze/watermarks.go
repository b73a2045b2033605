package freeze

import (
	"maps"
	"sync"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// Watermarks holds a node's newest verified watermark of each dataset, which may be from before its restart. It is what a
// stream knows of an upstream that may have been frozen. The zero value is ready for concurrent use.
type Watermarks struct {
	mutex     sync.Mutex
	byDataset map[string]freshness.Watermark
}

// Store replaces the watermark of dataset.
func (w *Watermarks) Store(dataset string, watermark freshness.Watermark) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byDataset == nil {
		w.byDataset = map[string]freshness.Watermark{}
	}
	w.byDataset[dataset] = watermark
}

// Load returns the zero value for a dataset that has had no watermark.
func (w *Watermarks) Load(dataset string) freshness.Watermark {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.byDataset[dataset]
}

// LoadAll returns a copy of every dataset's watermark.
func (w *Watermarks) LoadAll() map[string]freshness.Watermark {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.byDataset)
}
