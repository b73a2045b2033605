package stream

import (
	"slices"
	"sync"
	"time"
)

// ApplyQueues holds the queues of a node's running Followers. The zero value is ready for use.
type ApplyQueues struct {
	mutex  sync.Mutex
	queues []*eventQueue
}

func (a *ApplyQueues) addQueue(queue *eventQueue) (remove func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.queues = append(a.queues, queue)
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.queues = slices.DeleteFunc(a.queues, func(other *eventQueue) bool { return other == queue })
	}
}

// MeasureWait returns how long the oldest received change or watermark has waited to be applied.
func (a *ApplyQueues) MeasureWait() (wait time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, queue := range a.queues {
		wait = max(wait, queue.measureWait())
	}
	return wait
}

// isPrompt reports whether the node applies what it receives within maxRelayDelay, so that any lag is that of its
// upstream or of its link. It is false if that is unknown, as on a source member. a may be nil.
func (a *ApplyQueues) isPrompt() bool {
	if a == nil {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isLate := func(queue *eventQueue) bool { return queue.measureWait() > maxRelayDelay }
	return len(a.queues) > 0 && !slices.ContainsFunc(a.queues, isLate)
}
