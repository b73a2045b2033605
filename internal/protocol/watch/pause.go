package watch

import "time"

const (
	// minPause is the lateness of a wakeup from which the process counts as paused.
	minPause      = 50 * time.Millisecond
	maxPauseCount = 64
)

// PauseDetector finds the pauses of its own process from the late wakeups of one loop, so that a failure detector
// does not blame a peer for input that waits in the socket. It needs no timer, and is not safe for concurrent use.
// No age of an answer may derive from it.
type PauseDetector struct {
	dueAt time.Time
	// pauses are the latest ones, oldest first.
	pauses []pause
}

type pause struct{ startedAt, endedAt time.Time }

// ExpectWakeup records that the loop will run again within delay, and returns delay.
func (d *PauseDetector) ExpectWakeup(delay time.Duration) time.Duration {
	now := time.Now()
	d.recordLateness(now)
	d.dueAt = now.Add(delay)
	return delay
}

func (d *PauseDetector) recordLateness(now time.Time) {
	if !d.dueAt.IsZero() && now.Sub(d.dueAt) >= minPause {
		d.pauses = append(d.pauses[max(0, len(d.pauses)+1-maxPauseCount):], pause{d.dueAt, now})
		d.dueAt = now
	}
}

// DiscountPauses returns how much of the last duration the process has run.
func (d *PauseDetector) DiscountPauses(duration time.Duration) time.Duration {
	now := time.Now()
	d.recordLateness(now)
	return discountPauses(d.pauses, now, duration)
}

// discountPauses returns how much of the duration before end lies outside pauses.
func discountPauses(pauses []pause, end time.Time, duration time.Duration) time.Duration {
	runningDuration := duration
	for i := len(pauses) - 1; i >= 0 && end.Sub(pauses[i].endedAt) < duration; i-- {
		runningDuration -= max(0, min(end.Sub(pauses[i].startedAt), duration)-max(0, end.Sub(pauses[i].endedAt)))
	}
	return runningDuration
}
