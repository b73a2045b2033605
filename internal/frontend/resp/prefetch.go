package resp

import (
	"sync"

	"github.com/betterfield/freshpath/internal/transport/delivery"
)

const (
	// maxPostponedKeys is the size up to which a job waits until the other connections of its round are read.
	maxPostponedKeys = 64
	// maxPrefetchedKeys is the size above which a job overlaps enough memory accesses by itself.
	maxPrefetchedKeys = 8
)

// keyPrefetcher is a lookup.Reader whose lookups are faster after PrefetchKeys.
type keyPrefetcher interface{ PrefetchKeys(keys [][]byte) }

var keyListPool = sync.Pool{New: func() any { return new([][]byte) }}

// prefetchRound overlaps the memory accesses of the postponed jobs of receivers.
func prefetchRound(prefetcher keyPrefetcher, receivers []delivery.Receiver) {
	pooled := keyListPool.Get().(*[][]byte)
	keys := (*pooled)[:0]
	for _, receiver := range receivers {
		if j := receiver.(*connection).job; j != nil && len(j.batch.Items) <= maxPrefetchedKeys {
			for i := range j.batch.Items {
				keys = append(keys, j.batch.Items[i].Key)
			}
		}
	}
	prefetcher.PrefetchKeys(keys)
	clear(keys)
	*pooled = keys
	keyListPool.Put(pooled)
}
