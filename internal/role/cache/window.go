package cache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/store/entrytable"
)

var (
	errWindowFull   = errors.New("bypass window is full")
	errWindowClosed = errors.New("bypass window is closed")
	errNoSnapshot   = errors.New("a bypass window has no snapshots")
)

// window holds the changes to one path's base tables that the lagging stream still lacks.
//
// While it is open, every entry of those tables is valid through the window's position, or else has
// IsSuperseded set. Its changes update resident entries as the stream's do, and each fill is checked
// against it, so a hit costs the same with a window as without one.
type window struct {
	dataset  *dataset
	path     string
	tables   []string
	openedAt clock.Time
	tracker  *freshness.Tracker
	// tail holds the newest changes for the caches that this one relays to.
	tail *change.Tail
	// values holds the last value of each changed key. One that it has evicted is known only by its hash.
	values         *entrytable.Table
	maxChangeCount int
	ctx            context.Context
	cancel         context.CancelFunc

	// isClosed is set under store.mutex, before any entry is stored without a check against the window.
	isClosed     atomic.Bool
	isHashesOnly atomic.Bool
	follower     atomic.Pointer[stream.Follower]
	// failure is why the window's stream ended.
	failure atomic.Pointer[error]
	// decoded belongs to ApplySegment.
	decoded decodedChanges

	// These are guarded by store.mutex. lastChanges maps a key's hash to the index of its last change,
	// and changes lists them in commit order.
	_           [cacheLineBytes]byte
	lastChanges map[uint64]freshness.CommitIndex
	changes     []hashedChange
}

type hashedChange struct {
	hash  uint64
	index freshness.CommitIndex
}

// findWindow returns the open window that covers table, or nil.
func (d *dataset) findWindow(table []byte) *window {
	for _, w := range *d.windows.Load() {
		for _, name := range w.tables {
			if name == string(table) {
				return w
			}
		}
	}
	return nil
}

// addWindow starts w at the stream's position, through which every entry is valid.
func (d *dataset) addWindow(w *window) {
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	w.dataset, w.lastChanges = d, map[uint64]freshness.CommitIndex{}
	w.tracker, w.tail = freshness.NewTracker(d.position), change.NewTail(d.position, relayTailBytes)
	w.ctx, w.cancel = context.WithCancel(d.ctx)
	windows := append(slices.Clone(*d.windows.Load()), w)
	d.windows.Store(&windows)
}

func (d *dataset) removeWindow(w *window) {
	w.cancel()
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	w.isClosed.Store(true)
	w.lastChanges, w.changes = nil, nil
	w.values.Close()
	windows := slices.DeleteFunc(slices.Clone(*d.windows.Load()), func(open *window) bool { return open == w })
	d.windows.Store(&windows)
}

// ApplySegment implements stream.Sink.
func (w *window) ApplySegment(segment change.Segment) error {
	d := w.dataset
	w.decoded.decodeBatch(segment.Changes)
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	if w.isClosed.Load() {
		return errWindowClosed
	}
	if w.discardAppliedChanges(len(w.decoded.changes) + catchUpChunkCount); len(w.changes) > w.maxChangeCount {
		return fmt.Errorf("%w: path=%s changes=%d limit=%d", errWindowFull, w.path, len(w.changes), w.maxChangeCount)
	}
	w.tail.Append(segment)
	for hash, committed := range w.decoded.iteratePrefetched(d.store.table) {
		if committed.Index <= d.position {
			continue
		}
		w.lastChanges[hash], w.changes = committed.Index, append(w.changes, hashedChange{hash: hash, index: committed.Index})
		if committed.Kind == change.KindKeyHash {
			d.store.table.MarkSuperseded(hash, func(entry *entrytable.Entry) bool { return entry.GetKnownIndex() < committed.Index })
		} else {
			w.values.Put(hash, committed.Key, new(d.convertChange(committed)))
			d.updateEntry(hash, committed)
		}
	}
	return nil
}

// discardAppliedChanges forgets up to maxCount changes that the stream has applied meanwhile.
func (w *window) discardAppliedChanges(maxCount int) {
	for ; maxCount > 0 && len(w.changes) > 0 && w.changes[0].index <= w.dataset.position; maxCount-- {
		if oldest := w.changes[0]; w.lastChanges[oldest.hash] == oldest.index {
			delete(w.lastChanges, oldest.hash)
		}
		w.changes = w.changes[1:]
	}
}

// findChange returns the index of the key's last change beyond the stream's position, or zero, and the
// change itself if the window has its value, which aliases the window. The caller holds store.mutex.
func (d *dataset) findChange(hash uint64, key []byte) (index freshness.CommitIndex, changed entrytable.Entry, hasValue bool) {
	w := d.findWindow(keyspace.GetTable(key))
	if w == nil {
		return 0, changed, false
	}
	if index = w.lastChanges[hash]; index <= d.position {
		return 0, changed, false
	}
	hasValue = w.values.Peek(hash, key, &changed) && changed.ValidFrom == index
	changed.Generation = d.generation.Load()
	return index, changed, hasValue
}

// applyWindow makes an entry that is valid through the stream's position valid through the window's,
// or sets IsSuperseded. The caller holds store.mutex.
func (d *dataset) applyWindow(hash uint64, key []byte, entry *entrytable.Entry) {
	switch index, changed, hasValue := d.findChange(hash, key); {
	case index <= entry.GetKnownIndex():
	case hasValue:
		changed.Value = slices.Clone(changed.Value)
		replaceByChange(entry, changed)
	default:
		entry.IsSuperseded = true
	}
}

// fillFromWindow completes pending if the window has the key's value. The caller holds store.mutex.
func (d *dataset) fillFromWindow(pending *lease) bool {
	index, changed, hasValue := d.findChange(pending.hash, pending.key)
	// In the middle of a segment the stream can be past the window, and may have applied a later change of the key.
	if hasValue = hasValue && (index >= d.lastChanges[pending.hash%changeBucketCount] || negativecontrol.IsEnabled(negativecontrol.StaleWindowFills)); hasValue {
		changed.Value = slices.Clone(changed.Value)
		d.storeEntry(pending, changed, fetchFill)
	}
	return hasValue
}

// BeginReset implements stream.Sink. A window with a gap proves nothing, so it never resets.
func (w *window) BeginReset(freshness.CommitIndex) (change.Restore, error) {
	return nil, change.ErrTruncated
}

// GetTracker implements stream.Feed.
func (w *window) GetTracker() *freshness.Tracker { return w.tracker }

// ReadChanges implements stream.Feed.
func (w *window) ReadChanges(after freshness.CommitIndex, visit func(change.Segment) bool) error {
	return w.tail.ReadChanges(after, visit)
}

// OpenSnapshot implements stream.Feed.
func (w *window) OpenSnapshot(change.Filter) (change.Snapshot, error) { return nil, errNoSnapshot }
