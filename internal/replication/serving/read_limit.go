package serving

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// maxOrderedWait is how long the oldest read of a ReadLimit waits before the newest go first. Beyond the store's
// capacity, a queue in order would start each read just before its timeout, and its caller would use no answer.
const maxOrderedWait = 100 * time.Millisecond

// ReadLimit bounds the concurrent reads of a store.
type ReadLimit struct {
	mutex     sync.Mutex
	freeCount int
	// waiters holds a *readWaiter for each waiting read, the oldest first.
	waiters list.List
}

type readWaiter struct {
	queuedAt time.Time
	// admitted is closed when the read leaves the list with a turn.
	admitted chan struct{}
}

// NewReadLimit returns a ReadLimit of readCount reads.
func NewReadLimit(readCount int) *ReadLimit { return &ReadLimit{freeCount: readCount} }

// acquireTurn reports false if ctx ends or deadline passes first.
func (l *ReadLimit) acquireTurn(ctx context.Context, deadline time.Time) bool {
	l.mutex.Lock()
	if l.freeCount > 0 {
		l.freeCount--
		l.mutex.Unlock()
		return true
	}
	waiter := &readWaiter{queuedAt: time.Now(), admitted: make(chan struct{})}
	element := l.waiters.PushBack(waiter)
	l.mutex.Unlock()
	select {
	case <-waiter.admitted:
		return true
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	select {
	case <-waiter.admitted:
		return true
	default:
		l.waiters.Remove(element)
		return false
	}
}

func (l *ReadLimit) releaseTurn() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	next := l.waiters.Front()
	if next == nil {
		l.freeCount++
		return
	}
	if time.Since(next.Value.(*readWaiter).queuedAt) > maxOrderedWait {
		next = l.waiters.Back()
	}
	close(l.waiters.Remove(next).(*readWaiter).admitted)
}
