package watch

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MinStall is the lateness of a wakeup from which the process counts as stalled, and the interval of the probe.
	MinStall = 5 * time.Millisecond
	// The probe ends after idleProbeCount punctual wakeups without a query, so a healthy process has no timer.
	idleProbeCount = 50
	maxStallCount  = 512
	// A wait in the run queue counts as at most maxQueueGrowth times the previous one, so one pause is no queue.
	maxQueueGrowth = 8
)

// StallMonitor records when its process is short of processor time: stopped, descheduled, or behind its own run queue.
// Replies then wait unread, so a timeout that blames a peer counts only the other time. It is safe for concurrent use.
// A nil one records nothing. No age of an answer may derive from it.
type StallMonitor struct {
	// stalls are the latest ones, oldest first. Elements are never modified.
	stalls atomic.Pointer[[]pause]
	// probeDueAt is nil while no probe runs.
	probeDueAt atomic.Pointer[time.Time]
	idleCount  atomic.Int32
	// lastWait is the time.Duration for which the last probe was runnable, and queueDelay how much of it counts.
	// queuedAt is nil unless the probe is runnable.
	lastWait, queueDelay atomic.Int64
	queuedAt             atomic.Pointer[time.Time]
	// mutex orders the changes of stalls.
	mutex sync.Mutex
}

// ProcessStalls is the StallMonitor of a process on real time.
var ProcessStalls = new(StallMonitor)

func (m *StallMonitor) loadStalls() []pause {
	if stalls := m.stalls.Load(); stalls != nil {
		return *stalls
	}
	return nil
}

// RecordWakeup records a stall if the caller should have run lateness ago.
func (m *StallMonitor) RecordWakeup(lateness time.Duration) {
	if m == nil || lateness < MinStall {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now, stalls := time.Now(), m.loadStalls()
	if discountPauses(stalls, now, lateness) < MinStall {
		// After a stall, each of thousands of late timers would add a few microseconds.
		return
	}
	// A timer that was due later may have run first, and recorded only the end of this stall.
	added := pause{now.Add(-lateness), now}
	for last := len(stalls) - 1; last >= 0 && stalls[last].endedAt.After(added.startedAt); last-- {
		if stalls[last].startedAt.Before(added.startedAt) {
			added.startedAt = stalls[last].startedAt
		}
		stalls = stalls[:last:last]
	}
	m.stalls.Store(new(append(stalls[max(0, len(stalls)+1-maxStallCount):], added)))
	m.idleCount.Store(0)
}

// DiscountStalls returns for how much of the last duration the process has not been stalled. It starts the probe, and
// takes no lock.
func (m *StallMonitor) DiscountStalls(duration time.Duration) time.Duration {
	if m == nil {
		return duration
	}
	m.StartProbe()
	now, dueAt := time.Now(), m.probeDueAt.Load()
	if dueAt != nil && now.Sub(*dueAt) >= MinStall {
		// The probe has yet to record this stall.
		now, duration = *dueAt, max(0, duration-now.Sub(*dueAt))
	}
	return discountPauses(m.loadStalls(), now, duration)
}

// StartProbe keeps the probe running for at least idleProbeCount intervals.
func (m *StallMonitor) StartProbe() {
	if m == nil {
		return
	}
	if m.idleCount.Load() > 0 {
		m.idleCount.Store(0)
	}
	if m.probeDueAt.Load() == nil {
		m.scheduleProbe(nil)
	}
}

func (m *StallMonitor) scheduleProbe(previous *time.Time) {
	dueAt := new(time.Now().Add(MinStall))
	if !m.probeDueAt.CompareAndSwap(previous, dueAt) {
		return
	}
	time.AfterFunc(MinStall, func() {
		// A timer starts this goroutine at the head of a run queue, and a reply wakes its reader at the tail.
		m.queuedAt.Store(new(time.Now()))
		runtime.Gosched()
		m.RecordQueueWait(time.Since(*m.queuedAt.Swap(nil)))
		if m.RecordWakeup(time.Since(*dueAt)); m.idleCount.Add(1) < idleProbeCount {
			m.scheduleProbe(dueAt)
		} else {
			m.probeDueAt.Store(nil)
		}
	})
}

// RecordQueueWait takes the time for which a goroutine was runnable.
func (m *StallMonitor) RecordQueueWait(wait time.Duration) {
	m.queueDelay.Store(min(int64(wait), maxQueueGrowth*m.lastWait.Swap(int64(wait))))
}

// GetQueueDelay returns how long goroutines keep waiting for a processor, or zero if that is less than MinStall.
func (m *StallMonitor) GetQueueDelay() time.Duration {
	if m == nil {
		return 0
	}
	if delay := time.Duration(m.queueDelay.Load()); delay >= MinStall {
		return delay
	}
	return 0
}

// IsQueueLongerThan reports whether goroutines keep waiting over limit for a processor. The probe must be running.
func (m *StallMonitor) IsQueueLongerThan(limit time.Duration) bool {
	if m == nil || maxQueueGrowth*m.lastWait.Load() <= int64(limit) {
		return false
	}
	queuedAt := m.queuedAt.Load()
	return m.queueDelay.Load() > int64(limit) || queuedAt != nil && time.Since(*queuedAt) > limit
}

// WithTimeout is context.WithTimeout without the time of stalls. At the timeout, the context.Cause is
// context.DeadlineExceeded.
func (m *StallMonitor) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if m == nil {
		return context.WithTimeout(ctx, timeout)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func(startedAt time.Time) {
		for {
			remaining := timeout - m.DiscountStalls(time.Since(startedAt))
			if dueAt := time.Now().Add(remaining); remaining > 0 && Sleep(ctx, remaining) {
				m.RecordWakeup(time.Since(dueAt))
				continue
			}
			cancel(context.DeadlineExceeded)
			return
		}
	}(time.Now())
	return ctx, func() { cancel(nil) }
}

// ExplainCancellation adds the cause to an error that a context of WithTimeout has reported as context.Canceled.
func ExplainCancellation(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); err != nil && cause != nil && !errors.Is(err, cause) {
		return fmt.Errorf("%w: %w", cause, err)
	}
	return err
}
