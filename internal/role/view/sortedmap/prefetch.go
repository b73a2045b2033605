package sortedmap

import "github.com/betterfield/freshpath/internal/protocol/prefetch"

// prefetchBatchLength is about the number of cache misses that a core can have outstanding.
const prefetchBatchLength = 32

type prefetcher struct {
	searches []leafSearch
	// keys backs the pivots.
	keys []byte
	// hints holds the results of recent searches. A write can make them wrong.
	hints *[256]leafLocation
}

type leafLocation struct{ blockIndex, leafIndex int32 }

func (p *prefetcher) getHint(pivot *separator) *leafLocation {
	return &p.hints[(pivot.high*31+pivot.low)*0x9e3779b97f4a7c15>>56]
}

// leafSearch is a binary search in progress. One of leaves covers pivot.
type leafSearch struct {
	pivot  separator
	leaves []leaf
	leafLocation
}

// PrefetchKey schedules a load of the leaf of key into the processor's cache, and flushes when the batch is full.
func (m *Map) PrefetchKey(key []byte) {
	p := &m.prefetcher
	if m.blocks == nil || len(p.searches) > 0 && p.searches[len(p.searches)-1].pivot.key == string(key) {
		return
	}
	p.keys = append(p.keys, key...)
	if p.searches = append(p.searches, leafSearch{pivot: newSeparator(p.keys[len(p.keys)-len(key):])}); len(p.searches) == prefetchBatchLength {
		m.FlushPrefetch()
	}
}

// FlushPrefetch loads the scheduled leaves. All searches take each step together, and start to load their next.
func (m *Map) FlushPrefetch() {
	searches := m.prefetcher.searches
	if m.prefetcher.hints == nil {
		m.prefetcher.hints = new([256]leafLocation)
	}
	for i := range searches {
		searches[i].blockIndex = int32(findNode(m.blocks, &searches[i].pivot))
		searches[i].setLeaves(m.blocks[searches[i].blockIndex].content)
	}
	for isSearching := true; isSearching; {
		isSearching = false
		for i := range searches {
			search := &searches[i]
			if middle := len(search.leaves) / 2; search.pivot.isBefore(&search.leaves[middle].lowerBound) {
				search.setLeaves(search.leaves[:middle])
			} else {
				search.setLeaves(search.leaves[middle:])
				search.leafIndex += int32(middle)
			}
			isSearching = isSearching || len(search.leaves) > 1
		}
	}
	for i := range searches {
		prefetch.LoadSlice(searches[i].leaves[0].content)
		*m.prefetcher.getHint(&searches[i].pivot) = searches[i].leafLocation
	}
	clear(searches)
	m.prefetcher.searches, m.prefetcher.keys = searches[:0], m.prefetcher.keys[:0]
}

func (s *leafSearch) setLeaves(leaves []leaf) {
	s.leaves = leaves
	prefetch.Load(&leaves[len(leaves)/2])
}
