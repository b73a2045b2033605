// Package fanout passes the changes of one stream to the subscribers of its keys and prefixes.
//
// Invariants, each with the test that checks it:
//
//   - A Queue that is not broken has, or has delivered, the last change of each of its keys through the position of
//     each Feed (TestQueueMatchesModel).
//   - However far one Feed lags, the index through which a Queue delivers follows it: no merge removes a state that
//     its subscriber waits for (TestQueueFollowsLaggingFeed).
//   - The stream never waits for a Queue, and its work does not depend on the subscribers
//     (TestStreamDoesNotWaitForSubscribers).
//   - The queues stay within their Budget (TestSlowQueueIsMergedAndThenBroken).
//
// Lock order: Feed.mutex, then Feed.backlogMutex or Queue.mutex.
package fanout

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/stream"
)

// maxBacklogBytes bounds the segments that wait for their dispatch. Beyond it they become a gap.
const maxBacklogBytes = 32 << 20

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

// topic is what all subscriptions with one key or prefix share.
type topic struct {
	subscriptions map[subscription]struct{}
	// events are those of the current dispatch, without a Tag.
	events []Event
}

type topicIndex map[string]*topic

// backlog is the part of the stream that waits for its dispatch.
type backlog struct {
	// hasGap says that changes are missing before batches.
	hasGap    bool
	batches   []change.Batch
	byteCount int
	through   freshness.CommitIndex
}

// Feed is a stream.Sink. A segment costs the stream one lock. While there are subscribers, another goroutine decodes
// and dispatches it.
type Feed struct {
	// Tracker is that of the stream.Follower. Its position can exceed that of the Feed until WaitForDispatch.
	Tracker *freshness.Tracker
	// sink is nil, or gets everything first.
	sink          stream.Sink
	position      atomic.Uint64
	isDispatching atomic.Bool
	// dispatched is stored after each change of position by a dispatch, and after the end of isDispatching.
	dispatched *watch.Value[struct{}]
	// needsChanges says that queues or stagingStatuses is not empty. It is stored under mutex and backlogMutex.
	needsChanges bool

	backlogMutex sync.Mutex
	backlog      *backlog

	mutex          sync.Mutex
	queues         map[*Queue]struct{}
	keys, prefixes topicIndex
	// prefixCounts holds the number of subscriptions for each of prefixLengths.
	prefixCounts  map[int]int
	prefixLengths []int
	// stagingStatuses holds the last status row of each table, if that has tablestatus.Status.IsStaging.
	stagingStatuses map[string]string
}

// NewFeed returns a Feed at position zero. sink may be nil.
func NewFeed(tracker *freshness.Tracker, sink stream.Sink) *Feed {
	return &Feed{
		Tracker: tracker, sink: sink, dispatched: watch.NewValue(struct{}{}), queues: map[*Queue]struct{}{},
		keys: topicIndex{}, prefixes: topicIndex{}, prefixCounts: map[int]int{}, stagingStatuses: map[string]string{},
	}
}

// GetPosition returns the index through which the queues have their events.
func (f *Feed) GetPosition() freshness.CommitIndex { return freshness.CommitIndex(f.position.Load()) }

// WaitForDispatch returns GetPosition once that is at least index, which the stream had reached before the call.
func (f *Feed) WaitForDispatch(index freshness.CommitIndex) freshness.CommitIndex {
	for {
		_, changed := f.dispatched.Watch()
		if !f.isDispatching.Load() || f.GetPosition() >= index {
			return f.GetPosition()
		}
		<-changed
	}
}

// Subscribe passes to queue every selected change after the index that it returns.
func (f *Feed) Subscribe(queue *Queue, selectors []Selector) freshness.CommitIndex {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.queues[queue] = struct{}{}
	f.updateNeedsChanges()
	queue.addFeed(f)
	for _, selector := range selectors {
		index := f.selectIndex(selector, 1)
		if index[string(selector.Key)] == nil {
			index[string(selector.Key)] = &topic{subscriptions: map[subscription]struct{}{}}
		}
		index[string(selector.Key)].subscriptions[subscription{queue, selector.Tag}] = struct{}{}
	}
	return f.GetPosition()
}

// Unsubscribe takes the arguments of an earlier Subscribe.
func (f *Feed) Unsubscribe(queue *Queue, selectors []Selector) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.queues, queue)
	f.updateNeedsChanges()
	for _, selector := range selectors {
		index := f.selectIndex(selector, -1)
		subscriptions := index[string(selector.Key)].subscriptions
		if delete(subscriptions, subscription{queue, selector.Tag}); len(subscriptions) == 0 {
			delete(index, string(selector.Key))
		}
	}
}

// updateNeedsChanges requires the mutex.
func (f *Feed) updateNeedsChanges() {
	f.backlogMutex.Lock()
	defer f.backlogMutex.Unlock()
	f.needsChanges = len(f.queues)+len(f.stagingStatuses) > 0
}

// selectIndex also adds delta to the count of a prefix's length.
func (f *Feed) selectIndex(selector Selector, delta int) topicIndex {
	if !selector.IsPrefix {
		return f.keys
	}
	length := len(selector.Key)
	i, isKnown := slices.BinarySearch(f.prefixLengths, length)
	if f.prefixCounts[length] += delta; f.prefixCounts[length] == 0 {
		delete(f.prefixCounts, length)
		f.prefixLengths = slices.Delete(f.prefixLengths, i, i+1)
	} else if !isKnown {
		f.prefixLengths = slices.Insert(f.prefixLengths, i, length)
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
	f.extendBacklog(segment, false)
	return nil
}

// SkipTo breaks every Queue, and continues from position. It precedes the Tracker's advance to that.
func (f *Feed) SkipTo(position freshness.CommitIndex) {
	f.extendBacklog(change.Segment{Through: position}, true)
}

func (f *Feed) extendBacklog(segment change.Segment, followsGap bool) {
	f.backlogMutex.Lock()
	defer f.backlogMutex.Unlock()
	if !f.isDispatching.Load() {
		if !f.needsChanges || len(segment.Changes) == 0 && !followsGap {
			f.position.Store(uint64(segment.Through))
			return
		}
		f.isDispatching.Store(true)
		go f.runDispatcher()
	}
	if f.backlog == nil || followsGap || f.backlog.byteCount > maxBacklogBytes {
		f.backlog = &backlog{hasGap: followsGap || f.backlog != nil}
	}
	b := f.backlog
	b.batches, b.through = append(b.batches, segment.Changes), segment.Through
	b.byteCount += eventOverheadBytes + len(segment.Changes)
}

// runDispatcher returns when the backlog is empty.
func (f *Feed) runDispatcher() {
	for hasBacklog := true; hasBacklog; f.dispatched.Store(struct{}{}) {
		f.backlogMutex.Lock()
		taken := f.backlog
		f.backlog, hasBacklog = nil, taken != nil
		f.isDispatching.Store(hasBacklog)
		f.backlogMutex.Unlock()
		if hasBacklog {
			f.dispatchBacklog(taken)
		}
	}
}

// dispatchBacklog visits each change once for each of its topics, and each subscription once.
func (f *Feed) dispatchBacklog(taken *backlog) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if taken.hasGap {
		clear(f.stagingStatuses)
		f.updateNeedsChanges()
		for queue := range f.queues {
			queue.markBroken()
		}
	}
	var changedTopics []*topic
	for _, batch := range taken.batches {
		for next := range batch.All() {
			if table, isStatus := keyspace.CutTableStatusKey(next.Key); isStatus {
				f.publishStatus(string(table), next.Value)
			} else {
				changedTopics = f.publishChange(&next, changedTopics)
			}
		}
	}
	var signalled []*Queue
	for _, changed := range changedTopics {
		added := newEventBatch(f, taken.through, changed.events)
		changed.events = nil
		for s := range changed.subscriptions {
			if wasEmpty := s.queue.addEvents(&added, s.tag); wasEmpty {
				signalled = append(signalled, s.queue)
			}
		}
	}
	f.position.Store(uint64(taken.through))
	for _, queue := range signalled {
		watch.SendSignal(queue.Signals)
	}
}

// publishStatus breaks the queues whose rows a status row can alter without a change of their own.
func (f *Feed) publishStatus(table string, encoded []byte) {
	// The source repeats the status of a table whose next mapping is being loaded, while its earlier rows are served.
	previous, wasStaging := f.stagingStatuses[table]
	if wasStaging && previous == string(encoded) {
		return
	}
	status := tablestatus.Decode(encoded)
	if delete(f.stagingStatuses, table); status.IsStaging {
		f.stagingStatuses[table] = string(encoded)
	}
	f.updateNeedsChanges()
	for queue := range f.queues {
		if table == keyspace.AllTables || slices.Contains(queue.Tables, table) ||
			slices.ContainsFunc(queue.Views, status.BlockedViews.Contains) {
			queue.markBroken()
		}
	}
}

// publishChange adds next to its topics, and appends those that had no event to changedTopics.
func (f *Feed) publishChange(next *change.Change, changedTopics []*topic) []*topic {
	var shared *change.Change
	addEvent := func(selected *topic) {
		if selected == nil {
			return
		}
		if shared == nil {
			// An event that aliased its segment would retain all of that.
			shared = &change.Change{
				Index: next.Index, Kind: next.Kind, Key: bytes.Clone(next.Key), Value: bytes.Clone(next.Value),
			}
		}
		if len(selected.events) == 0 {
			changedTopics = append(changedTopics, selected)
		}
		selected.events = append(selected.events, Event{Change: shared, firstIndex: next.Index})
	}
	addEvent(f.keys[string(next.Key)])
	for _, length := range f.prefixLengths {
		if length > len(next.Key) {
			break
		}
		addEvent(f.prefixes[string(next.Key[:length])])
	}
	return changedTopics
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
