package stream

import (
	"context"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// maxQueueBytes bounds what is received but not applied. Beyond it the socket fills and upstream waits.
	maxQueueBytes = 8 << 20
	// maxLaggedQueueBytes replaces maxQueueBytes under an injected lag, which holds that long a stream.
	maxLaggedQueueBytes = 2 << 30
	eventOverheadBytes  = 128
	// Updates are applied as one up to maxMergedBytes. An applier that waits for a lock or a
	// processor then pays for that wait once, and not once a frame, so it keeps up under read overload.
	maxMergedBytes = 256 << 10
)

// event is a received frame, or a kindFailure that ends a reset. segment.Through is the position after it, or
// zero if that is unchanged.
type event struct {
	kind       wire.Kind
	segment    change.Segment
	watermark  freshness.Watermark
	resetIndex freshness.CommitIndex
	// voidsWatermarks follows a freeze of the local clock, or a revocation.
	voidsWatermarks bool
	// sendTime is on the clock of the subscription.
	sendTime  time.Duration
	arrivedAt time.Time
}

// isMergeable is false for a watermark ahead of its segment, which must not replace one that takes effect at once,
// and for an unverified one, which counts apart from the others.
func (e *event) isMergeable() bool {
	return e.kind == kindUpdate && !e.voidsWatermarks && e.watermark.Index <= e.segment.Through &&
		!e.watermark.Moment.IsUnverified()
}

// eventQueue connects one receiver to one applier. It outlives subscriptions, so a change of
// upstream loses nothing that was received.
type eventQueue struct {
	injectedLag *watch.Value[time.Duration]
	recordWait  func(time.Duration)

	mutex          sync.Mutex
	events         []event
	byteCount      int
	pushed, popped chan struct{}
}

func newEventQueue(injectedLag *watch.Value[time.Duration], recordWait func(time.Duration)) *eventQueue {
	return &eventQueue{
		injectedLag: injectedLag, recordWait: recordWait, pushed: make(chan struct{}, 1),
		popped: make(chan struct{}, 1),
	}
}

// push takes an event that has already waited for wait. It merges consecutive updates.
func (q *eventQueue) push(added event, wait time.Duration) {
	defer watch.SendSignal(q.pushed)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.byteCount += len(added.segment.Changes)
	if len(q.events) > 0 && added.isMergeable() && q.injectedLag.Load() == 0 {
		if last := &q.events[len(q.events)-1]; last.isMergeable() &&
			max(len(last.segment.Changes), len(added.segment.Changes)) < maxMergedBytes {
			last.segment.Through, last.segment.Changes = added.segment.Through, append(last.segment.Changes, added.segment.Changes...)
			// As in freshness.History, a repeated watermark never gets younger.
			if added.watermark.Moment > last.watermark.Moment && added.watermark.ID != last.watermark.ID {
				last.watermark = added.watermark
			}
			return
		}
	}
	added.arrivedAt = time.Now().Add(-wait)
	q.events = append(q.events, added)
}

// measureWait returns how long the oldest event has waited, or zero without one.
func (q *eventQueue) measureWait() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.events) == 0 {
		return 0
	}
	return time.Since(q.events[0].arrivedAt)
}

func (q *eventQueue) isFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	byteCount := q.byteCount + len(q.events)*eventOverheadBytes
	return byteCount > maxLaggedQueueBytes || byteCount > maxQueueBytes && q.injectedLag.Load() == 0
}

// pop returns the oldest event once the injected lag has passed, or false when ctx ends.
func (q *eventQueue) pop(ctx context.Context) (next event, ok bool) {
	for ctx.Err() == nil {
		lag, lagChanged := q.injectedLag.Watch()
		pushed, due := q.pushed, (<-chan time.Time)(nil)
		q.mutex.Lock()
		if len(q.events) > 0 {
			wait := time.Since(q.events[0].arrivedAt) - lag
			if wait >= 0 {
				next, q.events[0] = q.events[0], event{}
				q.events, q.byteCount = q.events[1:], q.byteCount-len(next.segment.Changes)
				q.mutex.Unlock()
				watch.SendSignal(q.popped)
				q.recordWait(wait)
				return next, true
			}
			pushed, due = nil, time.After(-wait)
		}
		q.mutex.Unlock()
		select {
		case <-pushed:
		case <-due:
		case <-lagChanged:
		case <-ctx.Done():
		}
	}
	return event{}, false
}
