package cache

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// floorWaitLimits end a wait for a floor. maxSilence detects a stalled upstream, which sends a frame
// every few milliseconds while it is healthy, writes flow and a read waits.
// maxDuration counts from the read's start.
type floorWaitLimits struct {
	maxSilence, maxDuration time.Duration
	// needsWatermark extends the wait until the stream's age is on target too.
	needsWatermark bool
}

var (
	briefWait    = floorWaitLimits{maxSilence: 18 * time.Millisecond, maxDuration: 120 * time.Millisecond}
	longerWait   = floorWaitLimits{maxSilence: 120 * time.Millisecond, maxDuration: 400 * time.Millisecond}
	recoveryWait = floorWaitLimits{maxSilence: time.Second, maxDuration: time.Second, needsWatermark: true}
)

// windowPollInterval is how soon a wait notices that another stream of its table has taken the lead.
const windowPollInterval = 20 * time.Millisecond

// floorWait is a position that a table's stream, or its window, must reach.
type floorWait struct {
	route  *tableRoute
	floor  freshness.CommitIndex
	maxAge time.Duration
	limits floorWaitLimits
}

func (w *floorWait) waitForPosition(ctx context.Context, startedAt time.Time) {
	timer := time.NewTimer(windowPollInterval)
	defer timer.Stop()
	d := w.route.dataset
	for silenceEndsAt := time.Now().Add(w.limits.maxSilence); ; {
		tracker := d.tracker
		progress, changed := tracker.Watch()
		if open := d.findWindow(w.route.name); open != nil {
			if windowProgress, windowChanged := open.tracker.Watch(); windowProgress.Newest.Moment > progress.Newest.Moment {
				tracker, progress, changed = open.tracker, windowProgress, windowChanged
			}
		}
		remaining := min(w.limits.maxDuration-time.Since(startedAt), time.Until(silenceEndsAt))
		if remaining <= 0 || progress.Position >= w.floor && (!w.limits.needsWatermark || progress.ComputeAge(d.cache.env.Clock.Now()) <= w.maxAge) {
			return
		}
		tracker.RequestPosition(w.floor)
		timer.Reset(min(remaining, windowPollInterval))
		select {
		case <-changed:
			silenceEndsAt = time.Now().Add(w.limits.maxSilence)
		case <-timer.C:
		case <-ctx.Done():
			return
		}
	}
}
