package freshness

import (
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// Pace is how often the readers of a stream need its frames. No answer's age depends on it for being true.
// journal/idle-cost.md has the measurements.
type Pace uint8

// The paces, in ascending order.
const (
	// PaceIdle has a watermark every WatermarkInterval, which brings the changes along.
	PaceIdle Pace = iota
	// PaceRead also has changes between the watermarks.
	PaceRead
	// PaceWatch is PaceRead for a reader that waits for each change, and so must not get it only on demand.
	PaceWatch
	// PaceTight also has a watermark every TightWatermarkInterval.
	PaceTight
)

// The source confirms a watermark at one of these intervals.
const (
	WatermarkInterval      = 100 * time.Millisecond
	TightWatermarkInterval = 20 * time.Millisecond
)

// SelectPace returns the Pace that reads with budget need.
func SelectPace(budget time.Duration) Pace {
	if budget < 10*WatermarkInterval {
		return PaceTight
	}
	return PaceRead
}

// paceRequests holds, for each Pace, the clock.Time at which its request expires.
type paceRequests [PaceTight + 1]atomic.Int64

// RequestPace asks every layer upstream for pace, for between half of duration and all of it. It does not block, and
// usually only loads a word.
func (t *Tracker) RequestPace(pace Pace, now clock.Time, duration time.Duration) {
	if clock.Time(t.paceEnds[pace].Load()) < now.Add(duration/2) {
		t.renewPace(pace, now, duration)
	}
}

func (t *Tracker) renewPace(pace Pace, now clock.Time, duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isRaised := pace > t.GetPace(now)
	if t.paceEnds[pace].Store(int64(now.Add(duration))); isRaised {
		t.paceRaisedAt.Store(NewMoment(now))
	}
}

// GetPace returns the highest Pace whose request has not expired.
func (t *Tracker) GetPace(now clock.Time) Pace {
	pace := PaceTight
	for pace > PaceIdle && clock.Time(t.paceEnds[pace].Load()) <= now {
		pace--
	}
	return pace
}

// WatchPaceRaise returns when the result of GetPace last rose, and a channel that is closed when it rises again.
func (t *Tracker) WatchPaceRaise() (Moment, <-chan struct{}) { return t.paceRaisedAt.Watch() }
