// Package fanout passes the changes of one stream to the subscribers of its keys and prefixes.
//
// Invariants, each with the test that checks it:
//
//   - A Queue that is not broken has, or has delivered, the last change of each of its keys through the position of
//     each Feed (TestQueueMatchesModel).
//   - A Feed never waits for a Queue, and the queues stay within their Budget (TestSlowQueueIsMergedAndThenBroken).
//
// Lock order: Feed.mutex, then Queue.mutex.
package fanout

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/stream"
)

// Selector is a key, or a prefix of keys, that a Queue subscribes to.
type Selector struct {
	Key      []byte
	IsPrefix bool
	// Tag is passed on in each Event.
	Tag int
}

type subscription struct {
	queue *Queue
	tag   int
}

type subscriptionIndex map[string]map[subscription]struct{}

// Feed is a stream.Sink. Without subscribers, a segment costs it one lock and is not decoded.
type Feed struct {
	// Tracker is that of the stream.Follower. Its position never exceeds that of the Feed.
	Tracker *freshness.Tracker
	// sink is nil, or gets everything first.
	sink     stream.Sink
	position atomic.Uint64

	mutex          sync.Mutex
	queues         map[*Queue]struct{}
	keys, prefixes subscriptionIndex
	// prefixCounts holds the number of subscriptions for each of prefixLengths.
	prefixCounts  map[int]int
	prefixLengths []int
	// signalled holds the queues that the current segment has made non-empty.
	signalled []*Queue
}

// NewFeed returns a Feed at position zero. sink may be nil.
func NewFeed(tracker *freshness.Tracker, sink stream.Sink) *Feed {
	return &Feed{
		Tracker: tracker, sink: sink, queues: map[*Queue]struct{}{},
		keys: subscriptionIndex{}, prefixes: subscriptionIndex{}, prefixCounts: map[int]int{},
	}
}

// GetPosition returns the index through which the queues have their events.
func (f *Feed) GetPosition() freshness.CommitIndex { return freshness.CommitIndex(f.position.Load()) }

// Subscribe passes to queue every selected change after the index that it returns.
func (f *Feed) Subscribe(queue *Queue, selectors []Selector) freshness.CommitIndex {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.queues[queue] = struct{}{}
	for _, selector := range selectors {
		index := f.selectIndex(selector, 1)
		if index[string(selector.Key)] == nil {
			index[string(selector.Key)] = map[subscription]struct{}{}
		}
		index[string(selector.Key)][subscription{queue, selector.Tag}] = struct{}{}
	}
	return f.GetPosition()
}

// Unsubscribe takes the arguments of an earlier Subscribe.
func (f *Feed) Unsubscribe(queue *Queue, selectors []Selector) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.queues, queue)
	for _, selector := range selectors {
		index := f.selectIndex(selector, -1)
		subscriptions := index[string(selector.Key)]
		if delete(subscriptions, subscription{queue, selector.Tag}); len(subscriptions) == 0 {
			delete(index, string(selector.Key))
		}
	}
}

// selectIndex also adds delta to the count of a prefix's length.
func (f *Feed) selectIndex(selector Selector, delta int) subscriptionIndex {
	if !selector.IsPrefix {
		return f.keys
	}
	length := len(selector.Key)
	if f.prefixCounts[length] += delta; f.prefixCounts[length] == 0 {
		delete(f.prefixCounts, length)
	}
	if len(f.prefixCounts) != len(f.prefixLengths) {
		f.prefixLengths = slices.Sorted(maps.Keys(f.prefixCounts))
	}
	return f.prefixes
}

// ApplySegment implements stream.Sink.
func (f *Feed) ApplySegment(segment change.Segment) error {
	if f.sink != nil {
		if err := f.sink.ApplySegment(segment); err != nil {
			return err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.queues) > 0 {
		for next := range segment.Changes.All() {
			f.publishChange(&next)
		}
	}
	f.position.Store(uint64(segment.Through))
	for _, queue := range f.signalled {
		watch.SendSignal(queue.Signals)
	}
	clear(f.signalled)
	f.signalled = f.signalled[:0]
	return nil
}

func (f *Feed) publishChange(next *change.Change) {
	if table, isStatus := keyspace.CutTableStatusKey(next.Key); isStatus {
		// A status row alters any number of rows without a change of their own.
		for queue := range f.queues {
			if queue.Tables == nil || string(table) == keyspace.AllTables ||
				slices.Contains(queue.Tables, string(table)) {
				queue.markBroken()
			}
		}
		return
	}
	shared := f.addEvents(f.keys[string(next.Key)], next, nil)
	for _, length := range f.prefixLengths {
		if length > len(next.Key) {
			break
		}
		shared = f.addEvents(f.prefixes[string(next.Key[:length])], next, shared)
	}
}

// addEvents returns shared, or a new copy of next. An event that aliased its segment would retain all of that.
func (f *Feed) addEvents(subscriptions map[subscription]struct{}, next, shared *change.Change) *change.Change {
	if len(subscriptions) == 0 {
		return shared
	}
	if shared == nil {
		shared = &change.Change{
			Index: next.Index, Kind: next.Kind, Key: bytes.Clone(next.Key), Value: bytes.Clone(next.Value),
		}
	}
	for s := range subscriptions {
		if wasEmpty := s.queue.addEvent(Event{shared, s.tag}); wasEmpty {
			f.signalled = append(f.signalled, s.queue)
		}
	}
	return shared
}

// SkipTo breaks every Queue, and continues from position. It precedes the Tracker's advance to that.
func (f *Feed) SkipTo(position freshness.CommitIndex) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for queue := range f.queues {
		queue.markBroken()
	}
	f.position.Store(uint64(position))
}

// BeginReset implements stream.Sink, for stream.ResetToPosition.
func (f *Feed) BeginReset(index freshness.CommitIndex) (_ change.Restore, err error) {
	reset := gap{Restore: emptyRestore{}, feed: f, index: index}
	if f.sink != nil {
		reset.Restore, err = f.sink.BeginReset(index)
	}
	return reset, err
}

type gap struct {
	change.Restore
	feed  *Feed
	index freshness.CommitIndex
}

func (g gap) Commit() error {
	defer g.feed.SkipTo(g.index)
	return g.Restore.Commit()
}

type emptyRestore struct{}

func (emptyRestore) AddRows(change.Batch) error { return nil }

func (emptyRestore) Commit() error { return nil }

func (emptyRestore) Abort() {}
