package fanout

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	eventOverheadBytes = 96
	// A Queue is merged at minMergeBytes, and again whenever it has doubled. It breaks above maxQueueBytes, or above
	// assuredQueueBytes while all queues exceed their Budget.
	minMergeBytes     = 256 << 10
	maxQueueBytes     = 8 << 20
	assuredQueueBytes = 4 << 10
	// A merge keeps about half to all of keptStateCount states between the slowest and the fastest Feed of a Queue.
	keptStateCount = 8
)

// Budget bounds the events of all queues. An event counts in each Queue that has it, though they share its bytes.
type Budget struct {
	MaxBytes, UsedBytes atomic.Int64
	// MergeCount and OverflowCount count the queues that were merged, or broken, for their size.
	MergeCount, OverflowCount atomic.Int64
}

// Event is a change that a Selector with Tag has selected.
type Event struct {
	*change.Change
	Tag int
	// firstIndex is that of the earliest event that this one has replaced, or else Index. The events give no state
	// from there until Index.
	firstIndex freshness.CommitIndex
}

// eventBatch holds the events of one dispatch for one key or prefix.
type eventBatch struct {
	feed    *Feed
	through freshness.CommitIndex
	events  []Event
	// minBytes is at most the size of events after any merge.
	byteCount, minBytes int
}

func newEventBatch(feed *Feed, through freshness.CommitIndex, events []Event) eventBatch {
	batch := eventBatch{feed: feed, through: through, events: events, byteCount: countBytes(events)}
	if batch.byteCount > assuredQueueBytes {
		batch.minBytes = countBytes(MergeEvents(slices.Clone(events)))
	}
	return batch
}

func (e Event) countBytes() int { return eventOverheadBytes + len(e.Key) + len(e.Value) }

// Queue holds the events of one subscriber, from any number of feeds.
type Queue struct {
	Budget *Budget
	// Signals has a buffer of one. It is signalled when the Queue breaks or stops being empty.
	Signals chan struct{}
	// Tables are those whose status rows break the Queue. So does a status row that blocks one of Views, which are
	// fingerprints.
	Tables, Views []string

	mutex  sync.Mutex
	feeds  []*Feed
	events []Event
	// mergedBytes is at most byteCount after the last merge.
	byteCount, mergedBytes int
	isBroken               bool
}

func (q *Queue) addFeed(feed *Feed) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.feeds = append(q.feeds, feed)
}

// canHold reports whether q may have byteCount bytes.
func (q *Queue) canHold(byteCount int) bool {
	return byteCount <= assuredQueueBytes ||
		byteCount <= maxQueueBytes && q.Budget.UsedBytes.Load()+int64(byteCount-q.byteCount) <= q.Budget.MaxBytes.Load()
}

func (q *Queue) addEvents(added *eventBatch, tag int) (wasEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isBroken {
		return false
	}
	// Events that no merge can fit are not copied.
	fits := q.canHold(added.minBytes)
	if wasEmpty = len(q.events) == 0; fits {
		q.events = slices.Grow(q.events, len(added.events))
		for _, event := range added.events {
			event.Tag = tag
			q.events = append(q.events, event)
		}
		isMergeFutile := wasEmpty && added.minBytes == added.byteCount
		if q.resize(q.byteCount + added.byteCount); isMergeFutile {
			q.mergedBytes = q.byteCount
		} else if q.byteCount > 2*q.mergedBytes && (q.byteCount > minMergeBytes || !q.canHold(q.byteCount)) {
			if q.mergeEvents(added, keptStateCount); !q.canHold(2 * q.byteCount) {
				q.mergeEvents(added, 1)
			}
		}
	}
	if !fits || !q.canHold(q.byteCount) {
		q.Budget.OverflowCount.Add(1)
		q.discardEvents()
		watch.SendSignal(q.Signals)
	}
	return wasEmpty
}

// mergeEvents keeps the state at the position of the slowest Feed, and above that at each multiple of a power of two.
// A later merge with a larger power keeps a subset of those, so the slowest Feed always reaches one.
func (q *Queue) mergeEvents(added *eventBatch, stateCount freshness.CommitIndex) {
	slowest, fastest := added.through, added.through
	for _, feed := range q.feeds {
		if feed != added.feed {
			slowest, fastest = min(slowest, feed.GetPosition()), max(fastest, feed.GetPosition())
		}
	}
	shift, eventCount := bits.Len64(uint64((fastest-slowest)/stateCount)), len(q.events)
	q.events = mergeWithinIntervals(q.events, func(index freshness.CommitIndex) freshness.CommitIndex {
		if index <= slowest {
			return 0
		}
		return (index-1)>>shift + 1
	})
	if len(q.events) < eventCount {
		q.events = slices.Clone(q.events)
		q.Budget.MergeCount.Add(1)
	}
	q.resize(countBytes(q.events))
	q.mergedBytes = q.byteCount
}

func countBytes(events []Event) (byteCount int) {
	for _, event := range events {
		byteCount += event.countBytes()
	}
	return byteCount
}

func (q *Queue) resize(byteCount int) {
	q.Budget.UsedBytes.Add(int64(byteCount - q.byteCount))
	q.byteCount = byteCount
}

func (q *Queue) discardEvents() {
	q.events, q.isBroken = nil, true
	q.resize(0)
}

func (q *Queue) markBroken() {
	q.Close()
	watch.SendSignal(q.Signals)
}

// Close frees the events, and accepts no more.
func (q *Queue) Close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.discardEvents()
}

// IsBroken is Delivery.IsBroken.
func (q *Queue) IsBroken() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isBroken
}

// MergeEvents keeps the last event of each key and tag, in place.
func MergeEvents(events []Event) []Event {
	return mergeWithinIntervals(events, func(freshness.CommitIndex) freshness.CommitIndex { return 0 })
}

// mergeWithinIntervals is MergeEvents for the events with each result of identifyInterval.
func mergeWithinIntervals(events []Event, identifyInterval func(freshness.CommitIndex) freshness.CommitIndex) []Event {
	if len(events) <= 1 {
		return events
	}
	type identity struct {
		key      string
		tag      int
		interval freshness.CommitIndex
	}
	lastEvents := make(map[identity]*Event, len(events))
	for i := range events {
		event := &events[i]
		id := identity{unsafe.String(unsafe.SliceData(event.Key), len(event.Key)), event.Tag, identifyInterval(event.Index)}
		if replaced := lastEvents[id]; replaced != nil {
			event.firstIndex, replaced.Change = replaced.firstIndex, nil
		}
		lastEvents[id] = event
	}
	return slices.DeleteFunc(events, func(event Event) bool { return event.Change == nil })
}

// Delivery is the result of TakeEvents.
type Delivery struct {
	// Events are in commit order.
	Events []Event
	// ByteCount is their size, for which the Budget stays charged until the subscriber subtracts it.
	ByteCount int
	// The events so far give the state at each index from MergedThrough, which can be zero, through Through.
	MergedThrough, Through freshness.CommitIndex
	// NextIndex is the highest index of an event that remains, or zero. No signal follows for it.
	NextIndex freshness.CommitIndex
	// IsBroken says that events are lost. The subscriber needs a new Queue, and has to read its rows again.
	IsBroken bool
}

// TakeEvents removes the events through the last state that is no later than position, which every Feed of q had
// reached before the call.
func (q *Queue) TakeEvents(position freshness.CommitIndex) Delivery {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := Delivery{Through: position, IsBroken: q.isBroken}
	slices.SortStableFunc(q.events, func(a, b Event) int { return cmp.Compare(a.Index, b.Index) })
	count := len(q.events)
	for ; count > 0 && q.events[count-1].Index > taken.Through; count-- {
		taken.Through = min(taken.Through, q.events[count-1].firstIndex-1)
	}
	if count < len(q.events) {
		taken.NextIndex = q.events[len(q.events)-1].Index
	}
	if count > 0 {
		taken.Events, q.events = q.events[:count], append([]Event(nil), q.events[count:]...)
		taken.ByteCount = countBytes(taken.Events)
		q.byteCount -= taken.ByteCount
		q.mergedBytes = min(q.mergedBytes, q.byteCount)
	}
	for _, event := range taken.Events {
		if event.firstIndex < event.Index {
			taken.MergedThrough = event.Index
		}
	}
	return taken
}
