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
	now, runningDuration := time.Now(), duration
	d.recordLateness(now)
	for _, recorded := range d.pauses {
		runningDuration -= max(0, min(now.Sub(recorded.startedAt), duration)-now.Sub(recorded.endedAt))
	}
	return runningDuration
}
