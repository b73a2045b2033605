package client

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

const (
	// One read in sampleInterval is sampled, and windowSampleCount samples decide which slots are hot.
	sampleInterval    = 8
	windowSampleCount = 2048
	// minHotSampleCount keeps chance from making a slot hot in a region with many caches.
	minHotSampleCount = 16
	// A slot is spread until no cache gets more than 1/fairShareDivisor of a cache's mean load from it.
	fairShareDivisor = 4
)

// hotSlots finds the slots whose reads would overload their owner. Spreading any other slot would only
// store its keys twice.
type hotSlots struct {
	// widths holds, for each slot, how many caches share its reads. It is nil while no slot is hot.
	widths atomic.Pointer[[keyspace.SlotCount]uint8]

	mutex   sync.Mutex
	samples []keyspace.Slot
}

// sampleRead notes one of a read's slots. cacheCount is that of the client's region.
func (h *hotSlots) sampleRead(keys []string, cacheCount int) {
	if cacheCount < 2 || len(keys) == 0 || rand.Uint32()%sampleInterval != 0 || !h.mutex.TryLock() {
		return
	}
	defer h.mutex.Unlock()
	h.samples = append(h.samples, keyspace.ComputeSlot(ViewBytes(keys[rand.IntN(len(keys))])))
	if len(h.samples) < windowSampleCount {
		return
	}
	counts := map[keyspace.Slot]int{}
	for _, slot := range h.samples {
		counts[slot]++
	}
	var widths *[keyspace.SlotCount]uint8
	countPerCache := max(minHotSampleCount, windowSampleCount/(cacheCount*fairShareDivisor))
	for slot, count := range counts {
		if count > countPerCache {
			if widths == nil {
				widths = new([keyspace.SlotCount]uint8)
			}
			widths[slot] = uint8((count + countPerCache - 1) / countPerCache)
		}
	}
	h.widths.Store(widths)
	h.samples = h.samples[:0]
}

// getWidth returns the number of caches that should share the reads of slot, or zero if it is not hot.
func (h *hotSlots) getWidth(slot keyspace.Slot) int {
	if widths := h.widths.Load(); widths != nil {
		return int(widths[slot])
	}
	return 0
}

// SampleRead counts a read of keys toward the detection of hot slots.
func (r *Router) SampleRead(keys []string) { r.hotSlots.sampleRead(keys, len(r.routes.Load().routes)) }
