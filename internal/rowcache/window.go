package rowcache

import (
	"bytes"
	"iter"
	"runtime"
	"sync"
	"unsafe"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

const (
	// changeOverheadBytes is a windowChange and its share of window.buckets.
	changeOverheadBytes = int(unsafe.Sizeof(windowChange{}) + unsafe.Sizeof(changeLink{}))
	// minBucketCount keeps the buckets in the processor's cache while the window is short.
	minBucketCount = 1 << 12
	// maxChainLength is the mean number of changes in a bucket above which there are more buckets.
	maxChainLength = 4
	chunkLength    = 256
	// compactionFactor is the bytes that are compacted for each added byte. From three quarters of the limit, that
	// reaches the newest quarter before the window is full.
	compactionFactor = 4
)

// window holds every change with from < index <= through, where through is the stream's position. A value
// that was read at an index in that range is therefore known at every later one. Its length follows the
// lag of the replicas, and nothing else does. It is guarded by the Store's lock.
type window struct {
	from, through freshness.CommitIndex
	// minKnownIndex is the lowest index at which an answer may have been read to be patched.
	minKnownIndex freshness.CommitIndex
	// The changes are numbered in commit order, from first up to end. chunks starts with that of first.
	first, end int
	chunks     []*[chunkLength]windowChange
	// buckets holds the newest change of each hash bucket.
	buckets   []changeLink
	byteCount int
	// The changes below compactedEnd have been through compactOldest, and take compactedBytes.
	compactedEnd, compactedBytes int
	// deletes reaches back further than from.
	deletes deleteHistory
}

// chunkPool holds chunks whose changes have all been discarded.
var chunkPool = sync.Pool{New: func() any { return new([chunkLength]windowChange) }}

// changeLink refers to a change. Its index ends most searches without a visit to that change.
type changeLink struct {
	index  freshness.CommitIndex
	number int
}

// keyVersion is a value or an absence that a key had from index until its next change.
type keyVersion struct {
	index   freshness.CommitIndex
	value   []byte
	isFound bool
	// isReleased says that value has been dropped, because the window has a later change of the key.
	isReleased bool
}

func (v *keyVersion) convertToEntry() entrytable.Entry {
	return entrytable.Entry{Value: v.value, ValidFrom: v.index, Found: v.isFound}
}

type windowChange struct {
	hash uint64
	// previous is the preceding change of the same bucket.
	previous changeLink
	key      []byte
	keyVersion
	// replaced has index zero unless the key was resident.
	replaced keyVersion
}

func (c *windowChange) countBytes() int {
	return changeOverheadBytes + len(c.key) + len(c.value) + len(c.replaced.value)
}

func newWindow(position freshness.CommitIndex) window {
	return window{
		from: position, through: position, buckets: make([]changeLink, minBucketCount),
		deletes: deleteHistory{from: position},
	}
}

func (w *window) getChange(number int) *windowChange {
	return &w.chunks[number/chunkLength-w.first/chunkLength][number%chunkLength]
}

func (w *window) getBucket(hash uint64) *changeLink { return &w.buckets[hash&uint64(len(w.buckets)-1)] }

// prefetchBuckets overlaps the cache misses that addChange would take one after another.
func (w *window) prefetchBuckets(hashes []uint64) {
	checksum := 0
	for _, hash := range hashes {
		checksum += w.getBucket(hash).number
	}
	runtime.KeepAlive(checksum)
}

// addChange appends next. The caller advances through.
func (w *window) addChange(next *windowChange) {
	if w.end%chunkLength == 0 {
		w.chunks = append(w.chunks, chunkPool.Get().(*[chunkLength]windowChange))
	}
	*w.getChange(w.end) = *next
	w.linkChange(w.end)
	if !next.isFound {
		w.deletes.addDelete(next.hash, next.index)
	}
	if w.end, w.byteCount = w.end+1, w.byteCount+next.countBytes(); w.end-w.first > maxChainLength*len(w.buckets) {
		w.resizeBuckets(maxChainLength * len(w.buckets))
	}
}

func (w *window) linkChange(number int) {
	linked := w.getChange(number)
	bucket := w.getBucket(linked.hash)
	linked.previous, *bucket = *bucket, changeLink{index: linked.index, number: number}
}

func (w *window) resizeBuckets(bucketCount int) {
	w.buckets = make([]changeLink, bucketCount)
	for number := w.first; number < w.end; number++ {
		w.linkChange(number)
	}
}

// discardThrough discards up to chunkLength changes at or before index, and reports whether there was one.
func (w *window) discardThrough(index freshness.CommitIndex) bool {
	start := w.first
	for w.first < min(w.end, start+chunkLength) && w.getChange(w.first).index <= index {
		oldest := w.getChange(w.first)
		if w.first < w.compactedEnd {
			w.compactedBytes -= oldest.countBytes()
		}
		w.from, w.byteCount, *oldest = oldest.index, w.byteCount-oldest.countBytes(), windowChange{}
		if w.first++; w.first%chunkLength == 0 {
			chunkPool.Put(w.chunks[0])
			w.chunks[0], w.chunks = nil, w.chunks[1:]
		}
	}
	if len(w.buckets) > max(minBucketCount, maxChainLength*maxChainLength*(w.end-w.first)) {
		w.resizeBuckets(len(w.buckets) / maxChainLength)
	}
	return w.first > start
}

// limitBytes reduces the window to maxBytes, and returns how often it has discarded changes. It first drops the
// values that only pinned reads need, except in the newest quarter, so that a hot key does not push out the others.
// That work is proportional to addedBytes, the growth since the last call, because the stream and the reads wait for it.
func (w *window) limitBytes(maxBytes, addedBytes int) (truncationCount int) {
	minUncompactedBytes := max(maxBytes/4, w.byteCount-w.compactedBytes-compactionFactor*addedBytes)
	for w.byteCount > maxBytes/4*3 && w.byteCount-w.compactedBytes > minUncompactedBytes {
		w.compactOldest()
	}
	for w.byteCount > maxBytes && w.discardThrough(w.through) {
		truncationCount++
	}
	return truncationCount
}

// compactOldest copies what it keeps of a change, whose bytes would otherwise retain their whole segment.
func (w *window) compactOldest() {
	number := max(w.first, w.compactedEnd)
	oldest := w.getChange(number)
	w.byteCount -= oldest.countBytes()
	for range w.iterateChanges(oldest.hash, oldest.key, oldest.index) {
		oldest.value, oldest.isReleased = nil, true
		break
	}
	oldest.key, oldest.value, oldest.replaced = bytes.Clone(oldest.key), bytes.Clone(oldest.value), keyVersion{}
	w.byteCount, w.compactedBytes, w.compactedEnd = w.byteCount+oldest.countBytes(), w.compactedBytes+oldest.countBytes(), number+1
}

// iterateChanges yields the changes of key after an index, the newest first.
func (w *window) iterateChanges(hash uint64, key []byte, after freshness.CommitIndex) iter.Seq[*windowChange] {
	return func(yield func(*windowChange) bool) {
		for link := *w.getBucket(hash); link.index > max(after, w.from); {
			found := w.getChange(link.number)
			link = found.previous
			if found.hash == hash && string(found.key) == string(key) && !yield(found) {
				return
			}
		}
	}
}

// findVersion returns the version that key had at index, or nil if the window does not know it.
func (w *window) findVersion(hash uint64, key []byte, index freshness.CommitIndex) *keyVersion {
	for found := range w.iterateChanges(hash, key, 0) {
		if found.index <= index && found.isReleased {
			return nil
		} else if found.index <= index {
			return &found.keyVersion
		}
		if found.replaced.index != 0 && found.replaced.index <= index {
			return &found.replaced
		}
	}
	return nil
}

// patchEntry is Dataset.PatchEntry.
func (w *window) patchEntry(hash uint64, key []byte, knownIndex freshness.CommitIndex, entry *entrytable.Entry) bool {
	switch {
	case knownIndex >= w.through || negativecontrol.IsEnabled(negativecontrol.UnguardedFills):
		return true
	case knownIndex < w.minKnownIndex:
		return false
	}
	for found := range w.iterateChanges(hash, key, knownIndex) {
		*entry = found.convertToEntry()
		if !negativecontrol.IsEnabled(negativecontrol.StaleWindowFills) {
			return true
		}
	}
	return knownIndex >= w.from
}
