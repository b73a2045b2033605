package rowcache

import "github.com/betterfield/freshpath/internal/protocol/freshness"

// maxRecentDeleteCount bounds a deleteHistory to about 2 MiB.
const maxRecentDeleteCount = 28_000

// deleteHistory has the index of the last delete of each key hash, for at least maxRecentDeleteCount of them. A key
// that is absent now has been absent since then, which a complete partition forgets with its tombstones.
type deleteHistory struct {
	// from is the index after which no delete is missing. earlierThrough is that of the last one in earlier.
	from, earlierThrough freshness.CommitIndex
	recent, earlier      map[uint64]freshness.CommitIndex
}

// addDelete must be called in commit order.
func (h *deleteHistory) addDelete(hash uint64, index freshness.CommitIndex) {
	if h.recent == nil {
		h.recent = map[uint64]freshness.CommitIndex{}
	}
	if h.recent[hash] = index; len(h.recent) == maxRecentDeleteCount {
		clear(h.earlier)
		h.from, h.earlierThrough = max(h.from, h.earlierThrough), index
		h.recent, h.earlier = h.earlier, h.recent
	}
}

func (h *deleteHistory) mayHaveDeleteAfter(hash uint64, index freshness.CommitIndex) bool {
	return max(h.from, h.earlier[hash], h.recent[hash]) > index
}
