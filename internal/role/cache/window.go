package cache

import (
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/store/entrytable"
)

const (
	// minWindowBytes is the limit of a window unless max_memory is higher. It holds over a minute of
	// 30,000 changes a second.
	minWindowBytes = 768 << 20
	// versionOverheadBytes is a keyVersion and its share of window.latest.
	versionOverheadBytes = 112
	changeBucketCount    = 1 << 12
)

// window holds every change with from < index <= through, where through is the stream's position. A value
// that was read at an index in that range is therefore known at every later one. Its length follows the
// lag of the replicas, and nothing else does. It is guarded by store.mutex.
type window struct {
	from, through freshness.CommitIndex
	// minKnownIndex is the lowest index at which an answer may have been read to be patched.
	minKnownIndex freshness.CommitIndex
	segments      []windowSegment
	// latest maps a key's hash to its newest change.
	latest map[uint64]*keyVersion
	// lastChanges holds the index of the newest change in each hash bucket. It spares most fills the cache miss of latest.
	lastChanges *[changeBucketCount]freshness.CommitIndex
	byteCount   int
}

type windowSegment struct {
	through   freshness.CommitIndex
	versions  []keyVersion
	byteCount int
}

// keyVersion is a value or an absence that a key had from index until its next version.
type keyVersion struct {
	index      freshness.CommitIndex
	hash       uint64
	key, value []byte
	isFound    bool
	// previous is the preceding version with this hash, if it is known. It can be older than the window.
	previous *keyVersion
}

func newWindow(position freshness.CommitIndex) window {
	return window{from: position, through: position, latest: map[uint64]*keyVersion{}, lastChanges: new([changeBucketCount]freshness.CommitIndex)}
}

// addVersion makes next the newest version of its key. It must belong to the segment that is added next.
func (w *window) addVersion(next *keyVersion) {
	w.lastChanges[next.hash%changeBucketCount] = next.index
	if next.previous = w.latest[next.hash]; next.previous == nil || !negativecontrol.IsEnabled(negativecontrol.StaleWindowFills) {
		w.latest[next.hash] = next
	}
}

// addSegment advances the window, and truncates it to maxBytes.
func (w *window) addSegment(segment windowSegment, maxBytes int) (isTruncated bool) {
	if w.through = segment.through; len(segment.versions) > 0 {
		w.segments, w.byteCount = append(w.segments, segment), w.byteCount+segment.byteCount
	}
	for ; w.byteCount > maxBytes; isTruncated = true {
		// The versions that follow these would otherwise keep their memory alive.
		clear(w.discardOldest())
	}
	return isTruncated
}

// discardThrough discards the oldest segment if it ends at or before index, and reports whether it did.
func (w *window) discardThrough(index freshness.CommitIndex) bool {
	return len(w.segments) > 0 && w.segments[0].through <= index && len(w.discardOldest()) > 0
}

func (w *window) discardOldest() []keyVersion {
	oldest := w.segments[0]
	for i := range oldest.versions {
		discarded := &oldest.versions[i]
		if discarded.previous = nil; w.latest[discarded.hash] == discarded {
			delete(w.latest, discarded.hash)
		}
	}
	w.segments[0] = windowSegment{}
	w.segments, w.from, w.byteCount = w.segments[1:], oldest.through, w.byteCount-oldest.byteCount
	return oldest.versions
}

// findVersion sets entry to the version that key had at index, and reports whether the window knows it.
func (w *window) findVersion(hash uint64, key []byte, index freshness.CommitIndex, entry *entrytable.Entry) bool {
	for found := w.latest[hash]; found != nil; found = found.previous {
		if found.index <= index && string(found.key) == string(key) {
			*entry = entrytable.Entry{Value: found.value, ValidFrom: found.index, Found: found.isFound}
			return true
		}
	}
	return false
}

// patchEntry makes entry, which is valid through knownIndex, valid through the stream's position too. It
// reports false if the window does not reach back that far.
func (w *window) patchEntry(hash uint64, key []byte, knownIndex freshness.CommitIndex, entry *entrytable.Entry) bool {
	var changed entrytable.Entry
	switch {
	case knownIndex >= w.through || negativecontrol.IsEnabled(negativecontrol.UnguardedFills):
	case knownIndex < w.minKnownIndex:
		return false
	case w.lastChanges[hash%changeBucketCount] <= knownIndex || !w.findVersion(hash, key, w.through, &changed):
		return knownIndex >= w.from
	case changed.ValidFrom > knownIndex:
		*entry = changed
	}
	return true
}
