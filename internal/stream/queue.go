package stream

import (
	"context"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/change"
	"github.com/betterfield/freshpath/internal/freshness"
	"github.com/betterfield/freshpath/internal/watch"
)

const (
	// maxQueueBytes bounds what is received but not applied. Beyond it the socket fills and upstream waits.
	maxQueueBytes = 8 << 20
	// maxLaggedQueueBytes replaces maxQueueBytes under an injected lag, which holds that long a stream.
	maxLaggedQueueBytes = 2 << 30
	eventOverheadBytes  = 128
)

type eventKind uint8

const (
	eventUpdate eventKind = iota
	eventResetBegin
	eventResetRows
	eventResetCommit
	eventResetAbort
)

// event is a received frame. segment.Through is the position after it, or zero if that is unchanged.
type event struct {
	kind       eventKind
	segment    change.Segment
	watermark  freshness.Watermark
	resetIndex freshness.CommitIndex
	receivedAt time.Time
}

// eventQueue connects one receiver to one applier. It outlives subscriptions, so a change of
// upstream loses nothing that was received.
type eventQueue struct {
	injectedLag *watch.Value[time.Duration]

	mutex          sync.Mutex
	events         []event
	byteCount      int
	pushed, popped chan struct{}
}

func newEventQueue(injectedLag *watch.Value[time.Duration]) *eventQueue {
	return &eventQueue{injectedLag: injectedLag, pushed: make(chan struct{}, 1), popped: make(chan struct{}, 1)}
}

func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (q *eventQueue) push(e event) {
	e.receivedAt = time.Now()
	q.mutex.Lock()
	q.events = append(q.events, e)
	q.byteCount += len(e.segment.Changes) + eventOverheadBytes
	q.mutex.Unlock()
	signal(q.pushed)
}

func (q *eventQueue) isFull() bool {
	limit := maxQueueBytes
	if q.injectedLag.Load() > 0 {
		limit = maxLaggedQueueBytes
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.byteCount > limit
}

// pop returns the oldest event once the injected lag has passed, or false when ctx ends.
func (q *eventQueue) pop(ctx context.Context) (event, bool) {
	for ctx.Err() == nil {
		lag, lagChanged := q.injectedLag.Watch()
		next, wait, ok := q.takeDueEvent(lag)
		if ok {
			signal(q.popped)
			return next, true
		}
		pushed, due := q.pushed, (<-chan time.Time)(nil)
		if wait > 0 {
			pushed, due = nil, time.After(wait)
		}
		select {
		case <-pushed:
		case <-due:
		case <-lagChanged:
		case <-ctx.Done():
		}
	}
	return event{}, false
}

func (q *eventQueue) takeDueEvent(lag time.Duration) (next event, wait time.Duration, ok bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.events) == 0 {
		return event{}, 0, false
	}
	if wait = lag - time.Since(q.events[0].receivedAt); wait > 0 {
		return event{}, wait, false
	}
	next, q.events[0] = q.events[0], event{}
	q.events = q.events[1:]
	q.byteCount -= len(next.segment.Changes) + eventOverheadBytes
	return next, 0, true
}
