package stream

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// maxQueueBytes bounds what is received but not applied. Beyond it the socket fills and upstream waits.
	maxQueueBytes = 8 << 20
	// maxLaggedQueueBytes replaces maxQueueBytes under an injected lag, which holds that long a stream.
	maxLaggedQueueBytes = 2 << 30
	eventOverheadBytes  = 128
	// maxMergedBytes bounds the updates that are applied as one. An applier that waits for a lock or a
	// processor then pays for that wait once, and not once a frame, so it keeps up under read overload.
	maxMergedBytes = 256 << 10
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

// pop returns the oldest event once the injected lag has passed, or nothing when ctx ends. An update
// comes with the updates that follow it, up to maxMergedBytes. The result reuses the memory of events.
func (q *eventQueue) pop(ctx context.Context, events []event) []event {
	for ctx.Err() == nil {
		lag, lagChanged := q.injectedLag.Watch()
		var wait time.Duration
		if events, wait = q.takeDueEvents(events[:0], lag); len(events) > 0 {
			signal(q.popped)
			return events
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
	return nil
}

func (q *eventQueue) takeDueEvents(taken []event, lag time.Duration) (_ []event, wait time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for takenBytes := 0; len(q.events) > 0; {
		next := q.events[0]
		byteCount := len(next.segment.Changes) + eventOverheadBytes
		if len(taken) > 0 && (taken[0].kind != eventUpdate || next.kind != eventUpdate || takenBytes+byteCount > maxMergedBytes) {
			break
		}
		if lag > 0 {
			if wait = lag - time.Since(next.receivedAt); wait > 0 {
				break
			}
		}
		taken, takenBytes = append(taken, next), takenBytes+byteCount
		q.events[0] = event{}
		q.events, q.byteCount = q.events[1:], q.byteCount-byteCount
	}
	return taken, wait
}

// mergeSegments returns one segment that covers consecutive updates.
func mergeSegments(updates []event) change.Segment {
	if len(updates) == 1 {
		return updates[0].segment
	}
	parts := make([]change.Batch, len(updates))
	for i := range updates {
		parts[i] = updates[i].segment.Changes
	}
	return change.Segment{From: updates[0].segment.From, Through: updates[len(updates)-1].segment.Through, Changes: slices.Concat(parts...)}
}
