package change

import (
	"fmt"
	"sort"
	"sync"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// segmentOverheadBytes is the memory that a Tail spends on a segment besides its changes.
const segmentOverheadBytes = 64

// Tail is the newest part of a change log, in memory under a byte limit. It is safe for concurrent use.
type Tail struct {
	mutex    sync.RWMutex
	maxBytes int
	// segments are consecutive, start at from, and hold changes. Between and after them are ranges
	// without changes, so each one's From is the Through of its predecessor.
	segments      []Segment
	from, through freshness.CommitIndex
	byteCount     int
}

// NewTail returns an empty Tail whose first segment will start at position.
func NewTail(position freshness.CommitIndex, maxBytes int) *Tail {
	return &Tail{maxBytes: maxBytes, from: position, through: position}
}

// Reset discards every segment. The next one starts at position.
func (t *Tail) Reset(position freshness.CommitIndex) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.segments, t.from, t.through, t.byteCount = nil, position, position, 0
}

// GetBounds returns the range of indexes, from exclusive and through inclusive, that t holds.
func (t *Tail) GetBounds() (from, through freshness.CommitIndex) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.from, t.through
}

// Append retains segment, which must start where t ends, and discards the oldest over the limit.
func (t *Tail) Append(segment Segment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if segment.From != t.through {
		panic(fmt.Sprintf("change.Tail: segment from=%d, expected %d", segment.From, t.through))
	}
	t.through = segment.Through
	if len(segment.Changes) == 0 {
		return
	}
	segment.From = t.getLastChangedIndex()
	t.segments = append(t.segments, segment)
	t.byteCount += cap(segment.Changes) + segmentOverheadBytes
	t.discardOldest()
}

// SetMaxBytes replaces the limit.
func (t *Tail) SetMaxBytes(maxBytes int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.maxBytes = maxBytes
	t.discardOldest()
}

func (t *Tail) discardOldest() {
	for t.byteCount > t.maxBytes && len(t.segments) > 1 {
		t.byteCount -= cap(t.segments[0].Changes) + segmentOverheadBytes
		t.from = t.segments[0].Through
		t.segments[0] = Segment{}
		t.segments = t.segments[1:]
	}
}

func (t *Tail) getLastChangedIndex() freshness.CommitIndex {
	if len(t.segments) == 0 {
		return t.from
	}
	return t.segments[len(t.segments)-1].Through
}

// ReadChanges passes consecutive segments to visit until it returns false or the log ends. The first
// is the one that covers after+1, so it can hold earlier changes too. It returns ErrTruncated if that
// segment, or a later one that visit was too slow to reach, has been discarded.
func (t *Tail) ReadChanges(after freshness.CommitIndex, visit func(Segment) bool) error {
	for {
		segment, err := t.findSegment(after)
		if err != nil || segment.Through <= after || !visit(segment) {
			return err
		}
		after = segment.Through
	}
}

func (t *Tail) findSegment(after freshness.CommitIndex) (Segment, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if after < t.from {
		return Segment{}, fmt.Errorf("%w: index=%d, oldest=%d", ErrTruncated, after, t.from)
	}
	i := sort.Search(len(t.segments), func(i int) bool { return t.segments[i].Through > after })
	if i < len(t.segments) {
		return t.segments[i], nil
	}
	return Segment{From: t.getLastChangedIndex(), Through: t.through}, nil
}
