package rowcache

import (
	"iter"
	"sync"
	"unsafe"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

const (
	// changeOverheadBytes is a changeRecord and its share of window.buckets.
	changeOverheadBytes = int(unsafe.Sizeof(changeRecord{}) + unsafe.Sizeof(changeLink{}))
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
	chunks     []*[chunkLength]changeRecord
	// segments and replacedValues hold the bytes of the changes from compactedEnd on, and compacted those of the others.
	segments, replacedValues, compacted byteLog
	// buckets holds the newest change of each hash bucket.
	buckets   []changeLink
	byteCount int
	// The changes below compactedEnd have been through compactOldest, and take compactedBytes.
	compactedEnd, compactedBytes int
	// deletes reaches back further than from.
	deletes deleteHistory
}

// chunkPool holds chunks whose changes have all been discarded.
var chunkPool = sync.Pool{New: func() any { return new([chunkLength]changeRecord) }}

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

// windowChange is a change with the version that it has replaced.
type windowChange struct {
	hash uint64
	key  []byte
	keyVersion
	// replaced has index zero unless the key was resident. Its value is at replacedLocation.
	replaced         replacedVersion
	replacedLocation logLocation
}

type replacedVersion struct {
	index     freshness.CommitIndex
	byteCount uint32
	isFound   bool
}

// changeRecord is the stored form of a windowChange. It has no pointers, because the garbage collector would follow
// those of several seconds of changes in each cycle (journal/stream-costs.md).
type changeRecord struct {
	hash uint64
	// previous is the preceding change of the same bucket.
	previous             changeLink
	index, replacedIndex freshness.CommitIndex
	// location is that of the encoded change in window.segments, or of the key and the value in window.compacted.
	location, replacedLocation logLocation
	// dataBytes is the size of the key and both values.
	dataBytes                            uint32
	isFound, isReplacedFound, isReleased bool
}

func (r *changeRecord) countBytes() int { return changeOverheadBytes + int(r.dataBytes) }

func newWindow(position freshness.CommitIndex) window {
	return window{
		from: position, through: position, buckets: make([]changeLink, minBucketCount),
		deletes: deleteHistory{from: position},
	}
}

func (w *window) getRecord(number int) *changeRecord {
	return &w.chunks[uint(number)/chunkLength-uint(w.first)/chunkLength][uint(number)%chunkLength]
}

// decodeChange returns the key and the value of a change.
func (w *window) decodeChange(number int) (key, value []byte) {
	location := w.getRecord(number).location
	if number < w.compactedEnd {
		key, remaining := codec.CutBytes(w.compacted.getBytes(location))
		value, _ = codec.CutBytes(remaining)
		return key, value
	}
	decoded, _ := change.Batch(w.segments.getBytes(location)).CutFirst()
	return decoded.Key, decoded.Value
}

func (w *window) getKey(number int) []byte {
	key, _ := w.decodeChange(number)
	return key
}

func (w *window) getBucket(hash uint64) *changeLink { return &w.buckets[hash&uint64(len(w.buckets)-1)] }

// prefetchBuckets overlaps the cache misses that addChange would take one after another.
func (w *window) prefetchBuckets(hashes []uint64) {
	for _, hash := range hashes {
		prefetch.Load(w.getBucket(hash))
	}
}

// addChange appends next, which is encoded at location in segments. The caller advances through.
func (w *window) addChange(next *windowChange, location logLocation) {
	if w.end%chunkLength == 0 {
		w.chunks = append(w.chunks, chunkPool.Get().(*[chunkLength]changeRecord))
	}
	added := w.getRecord(w.end)
	added.hash, added.index, added.isFound, added.isReleased = next.hash, next.index, next.isFound, false
	added.replacedIndex, added.isReplacedFound = next.replaced.index, next.replaced.isFound
	added.location, added.replacedLocation = location, next.replacedLocation
	added.dataBytes = uint32(len(next.key)+len(next.value)) + next.replaced.byteCount
	w.linkChange(w.end)
	if w.end, w.byteCount = w.end+1, w.byteCount+added.countBytes(); w.end-w.first > maxChainLength*len(w.buckets) {
		w.resizeBuckets(maxChainLength * len(w.buckets))
	}
}

func (w *window) linkChange(number int) {
	linked := w.getRecord(number)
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
	for w.first < min(w.end, start+chunkLength) && w.getRecord(w.first).index <= index {
		oldest := w.getRecord(w.first)
		if w.first < w.compactedEnd {
			w.compactedBytes -= oldest.countBytes()
		}
		w.from, w.byteCount = oldest.index, w.byteCount-oldest.countBytes()
		if w.first++; w.first%chunkLength == 0 {
			chunkPool.Put(w.chunks[0])
			w.chunks[0], w.chunks = nil, w.chunks[1:]
		}
	}
	w.releaseBuffers()
	if len(w.buckets) > max(minBucketCount, maxChainLength*maxChainLength*(w.end-w.first)) {
		w.resizeBuckets(len(w.buckets) / maxChainLength)
	}
	return w.first > start
}

// releaseBuffers drops the bytes that precede those of the remaining changes.
func (w *window) releaseBuffers() {
	segmentNumber, replacedNumber := w.segments.getEndNumber(), w.replacedValues.getEndNumber()
	if number := max(w.first, w.compactedEnd); number < w.end {
		oldest := w.getRecord(number)
		segmentNumber, replacedNumber = oldest.location.bufferNumber, oldest.replacedLocation.bufferNumber
	}
	compactedNumber := w.compacted.getEndNumber()
	if w.first < w.compactedEnd {
		compactedNumber = w.getRecord(w.first).location.bufferNumber
	}
	w.segments.releaseBefore(segmentNumber)
	w.replacedValues.releaseBefore(replacedNumber)
	w.compacted.releaseBefore(compactedNumber)
}

// limitBytes reduces the window to maxBytes, and returns how often it has discarded changes. It first drops the
// values that only pinned reads need, except in the newest quarter, so that a hot key does not push out the others.
// That work is proportional to addedBytes, the growth since the last call, because the stream and the reads wait for it.
func (w *window) limitBytes(maxBytes, addedBytes int) (truncationCount int) {
	minUncompactedBytes := max(maxBytes/4, w.byteCount-w.compactedBytes-compactionFactor*addedBytes)
	for w.byteCount > maxBytes/4*3 && w.byteCount-w.compactedBytes > minUncompactedBytes {
		w.compactOldest()
	}
	w.releaseBuffers()
	for w.byteCount > maxBytes && w.discardThrough(w.through) {
		truncationCount++
	}
	return truncationCount
}

// compactOldest copies what it keeps of a change, whose bytes would otherwise retain their whole segment.
func (w *window) compactOldest() {
	number := max(w.first, w.compactedEnd)
	oldest := w.getRecord(number)
	key, value := w.decodeChange(number)
	w.byteCount -= oldest.countBytes()
	for range w.iterateChanges(oldest.hash, key, oldest.index) {
		value, oldest.isReleased = nil, true
		break
	}
	oldest.location, oldest.dataBytes = w.compacted.addValues(key, value), uint32(len(key)+len(value))
	oldest.replacedIndex, oldest.isReplacedFound = 0, false
	w.byteCount, w.compactedBytes, w.compactedEnd = w.byteCount+oldest.countBytes(), w.compactedBytes+oldest.countBytes(), number+1
}

// iterateChanges yields the changes of key after an index, the newest first.
func (w *window) iterateChanges(hash uint64, key []byte, after freshness.CommitIndex) iter.Seq[windowChange] {
	return func(yield func(windowChange) bool) {
		for link := *w.getBucket(hash); link.index > max(after, w.from); {
			number, found := link.number, w.getRecord(link.number)
			if link = found.previous; found.hash != hash {
				continue
			}
			if decoded := w.getChange(number); string(decoded.key) == string(key) && !yield(decoded) {
				return
			}
		}
	}
}

func (w *window) getChange(number int) windowChange {
	stored := w.getRecord(number)
	key, value := w.decodeChange(number)
	return windowChange{
		hash: stored.hash, key: key, replacedLocation: stored.replacedLocation,
		keyVersion: keyVersion{index: stored.index, value: value, isFound: stored.isFound, isReleased: stored.isReleased},
		replaced:   replacedVersion{index: stored.replacedIndex, isFound: stored.isReplacedFound},
	}
}

// findVersion returns the version that key had at index, or nil if the window does not know it.
func (w *window) findVersion(hash uint64, key []byte, index freshness.CommitIndex) *keyVersion {
	for found := range w.iterateChanges(hash, key, 0) {
		if found.index <= index && found.isReleased {
			return nil
		} else if found.index <= index {
			return new(found.keyVersion)
		}
		if replaced := found.replaced; replaced.index != 0 && replaced.index <= index {
			value, _ := codec.CutBytes(w.replacedValues.getBytes(found.replacedLocation))
			return &keyVersion{index: replaced.index, value: value, isFound: replaced.isFound}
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
