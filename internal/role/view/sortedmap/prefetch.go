package sortedmap

import "github.com/betterfield/freshpath/internal/protocol/prefetch"

// prefetchBatchLength is about the number of cache misses that a core can have outstanding.
const prefetchBatchLength = 32

type prefetcher struct {
	searches []leafSearch
	// keys backs the pivots.
	keys []byte
}

// leafSearch is a binary search in progress. One of leaves covers pivot.
type leafSearch struct {
	pivot  separator
	leaves []leaf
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
	for i := range searches {
		searches[i].setLeaves(m.blocks[findNode(m.blocks, &searches[i].pivot)].content)
	}
	for isSearching := true; isSearching; {
		isSearching = false
		for i := range searches {
			search := &searches[i]
			if middle := len(search.leaves) / 2; search.pivot.isBefore(&search.leaves[middle].lowerBound) {
				search.setLeaves(search.leaves[:middle])
			} else {
				search.setLeaves(search.leaves[middle:])
			}
			isSearching = isSearching || len(search.leaves) > 1
		}
	}
	for i := range searches {
		prefetch.LoadSlice(searches[i].leaves[0].content)
	}
	clear(searches)
	m.prefetcher = prefetcher{searches: searches[:0], keys: m.prefetcher.keys[:0]}
}

func (s *leafSearch) setLeaves(leaves []leaf) {
	s.leaves = leaves
	prefetch.Load(&leaves[len(leaves)/2])
}
