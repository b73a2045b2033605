package write

import (
	"math"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/stream"
)

const (
	controlInterval = 100 * time.Millisecond
	// maxRateFactor bounds the growth of a limit in one second.
	maxRateFactor = 16
	// These are in cost units per second.
	minRate, maxRate     = 2 << 20, 1 << 30
	usualRateSampleCount = 40
	// sessionLifetime is how long after its last attempt a session counts in the credits.
	sessionLifetime = 10 * time.Second
)

// rateLimit holds a lane to the rate that the fleet can apply. In each second it multiplies the limit by delayTarget
// over the median of the sessions' delays, squared if that is below 1. It is a pure state machine (journal/write-flow-control.md).
type rateLimit struct {
	delayTarget time.Duration
	allowedRate float64
	// usualRate, unless it is zero, is the lane's mean rate while it was not limited. The limit stays above it,
	// because writes that have not grown are not the cause of a delay.
	usualRate float64
	// learningCount intervals remain in which a new leader only measures usualRate.
	learningCount int
	reports       map[uint64]delayReport
	intervalCost  int
	updatedAt     clock.Time
	// pause is the longest bulk pause that was reported since pauseReportedAt, at most controlInterval ago.
	pause           time.Duration
	pauseReportedAt clock.Time
}

// recordPause takes the least time for each MiB that the compactions of some store allow.
func (r *rateLimit) recordPause(pause time.Duration, now clock.Time) {
	if pause >= r.pause || now.Sub(r.pauseReportedAt) > controlInterval {
		r.pause, r.pauseReportedAt = pause, now
	}
}

// computeRate returns the limit, in cost units per second.
func (r *rateLimit) computeRate() float64 {
	return min(r.allowedRate, max(minRate, (1<<20)/r.pause.Seconds()))
}

type delayReport struct {
	delay      time.Duration
	receivedAt clock.Time
}

func (r *rateLimit) recordDelay(session uint64, delay time.Duration, now clock.Time) {
	r.reports[session] = delayReport{delay, now}
	elapsed := now.Sub(r.updatedAt)
	if elapsed < controlInterval {
		return
	}
	var delays []time.Duration
	for reporter, report := range r.reports {
		if now.Sub(report.receivedAt) > sessionLifetime {
			delete(r.reports, reporter)
		} else if now.Sub(report.receivedAt) <= elapsed {
			delays = append(delays, report.delay)
		}
	}
	rate, factor := float64(r.intervalCost)/elapsed.Seconds(), float64(r.delayTarget)/float64(stream.ComputeQuantile(delays, 0.5))
	switch {
	case r.learningCount > 0:
		r.learningCount, r.usualRate, factor = r.learningCount-1, max(r.usualRate, rate, 1), 1
	case elapsed > time.Second:
		// A lane that was idle has caused no delay.
		factor = max(factor, 1)
	case factor < 1:
		r.allowedRate, factor = min(r.allowedRate, 1.25*rate), factor*factor
	case r.usualRate > 0 && r.allowedRate > 2*rate:
		r.usualRate += (rate - r.usualRate) / usualRateSampleCount
	}
	r.allowedRate *= math.Pow(min(factor, maxRateFactor), elapsed.Seconds())
	r.allowedRate = min(max(r.allowedRate, minRate, 1.1*r.usualRate), maxRate)
	r.intervalCost, r.updatedAt = 0, now
}
