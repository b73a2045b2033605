package fanout

import (
	"cmp"
	"slices"
	"sort"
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
)

// Budget bounds the events of all queues. An event counts in each Queue that has it, though they share its bytes.
type Budget struct {
	MaxBytes  int64
	UsedBytes atomic.Int64
	// MergeCount and OverflowCount count the queues that were merged, or broken, for their size.
	MergeCount, OverflowCount atomic.Int64
}

// Event is a change that a Selector with Tag has selected.
type Event struct {
	*change.Change
	Tag int
}

func (e Event) countBytes() int { return eventOverheadBytes + len(e.Key) + len(e.Value) }

// Queue holds the events of one subscriber, from any number of feeds.
type Queue struct {
	Budget *Budget
	// Signals has a buffer of one. It is signalled when the Queue breaks or stops being empty.
	Signals chan struct{}
	// Tables are those whose status rows break the Queue. Nil stands for all.
	Tables []string

	mutex  sync.Mutex
	events []Event
	// mergedBytes was byteCount after the last merge.
	byteCount, mergedBytes int
	// mergedThrough is the highest index of an event that has replaced another. Below it, events are missing.
	mergedThrough freshness.CommitIndex
	isBroken      bool
}

func (q *Queue) addEvent(event Event) (wasEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isBroken {
		return false
	}
	wasEmpty, q.events = len(q.events) == 0, append(q.events, event)
	isOverBudget := q.resize(q.byteCount+event.countBytes()) > q.Budget.MaxBytes && q.byteCount > assuredQueueBytes
	if q.byteCount > 2*q.mergedBytes && (q.byteCount > minMergeBytes || isOverBudget) {
		var mergedThrough freshness.CommitIndex
		if q.events, mergedThrough = MergeEvents(q.events); mergedThrough > 0 {
			q.mergedThrough = max(q.mergedThrough, mergedThrough)
			q.Budget.MergeCount.Add(1)
		}
		isOverBudget = q.resize(countBytes(q.events)) > q.Budget.MaxBytes && q.byteCount > assuredQueueBytes
		q.mergedBytes = q.byteCount
	}
	if q.byteCount > maxQueueBytes || isOverBudget {
		q.Budget.OverflowCount.Add(1)
		q.discardEvents()
		watch.SendSignal(q.Signals)
	}
	return wasEmpty
}

func countBytes(events []Event) (byteCount int) {
	for _, event := range events {
		byteCount += event.countBytes()
	}
	return byteCount
}

// resize returns the bytes of all queues.
func (q *Queue) resize(byteCount int) int64 {
	delta := byteCount - q.byteCount
	q.byteCount = byteCount
	return q.Budget.UsedBytes.Add(int64(delta))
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

// MergeEvents keeps the last event of each key and tag, in place. It also returns the highest index of an event that
// has replaced another, or zero.
func MergeEvents(events []Event) (merged []Event, mergedThrough freshness.CommitIndex) {
	if len(events) <= 1 {
		return events, 0
	}
	type identity struct {
		key string
		tag int
	}
	identify := func(event Event) identity {
		return identity{unsafe.String(unsafe.SliceData(event.Key), len(event.Key)), event.Tag}
	}
	lastIndexes := make(map[identity]freshness.CommitIndex, len(events))
	for _, event := range events {
		lastIndexes[identify(event)] = event.Index
	}
	return slices.DeleteFunc(events, func(event Event) bool {
		lastIndex := lastIndexes[identify(event)]
		if lastIndex != event.Index {
			mergedThrough = max(mergedThrough, lastIndex)
		}
		return lastIndex != event.Index
	}), mergedThrough
}

// Delivery is the result of TakeEvents.
type Delivery struct {
	// Events are in commit order.
	Events []Event
	// MergedThrough is the lowest index at which the events so far give a state. Nothing is taken below it.
	MergedThrough freshness.CommitIndex
	// NextIndex is the highest index of an event that remains, or zero. No signal follows for it.
	NextIndex freshness.CommitIndex
	// IsBroken says that events are lost. The subscriber needs a new Queue, and has to read its rows again.
	IsBroken bool
}

// TakeEvents removes the events through position, which every Feed of q had reached before the call.
func (q *Queue) TakeEvents(position freshness.CommitIndex) Delivery {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := Delivery{MergedThrough: q.mergedThrough, IsBroken: q.isBroken}
	if len(q.events) == 0 {
		return taken
	}
	slices.SortStableFunc(q.events, func(a, b Event) int { return cmp.Compare(a.Index, b.Index) })
	count := 0
	if position >= q.mergedThrough {
		count = sort.Search(len(q.events), func(i int) bool { return q.events[i].Index > position })
	}
	if count < len(q.events) {
		taken.NextIndex = q.events[len(q.events)-1].Index
	}
	if count > 0 {
		taken.Events, q.events, q.mergedBytes = q.events[:count], slices.Clone(q.events[count:]), 0
		q.resize(countBytes(q.events))
	}
	return taken
}
