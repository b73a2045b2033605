package cache

import (
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	formCheckInterval = 250 * time.Millisecond
	// A window is compared with itself trendCheckCount checks earlier, because one frame can take longer than a check.
	trendCheckCount = 4
	// A window that opens past its budget has nothing to lose, and may take catchUpFactor times the
	// budget to reach its first watermark.
	catchUpFactor = 2
	// Values are tried again after the window has kept up for minHashesDuration, which doubles each time
	// up to maxHashesDuration.
	minHashesDuration = 5 * time.Second
	maxHashesDuration = 80 * time.Second
)

// formSelector chooses between values and hashes for one window. With hashes every changed key that is
// read costs a token, so a window keeps its values until half of its budget is gone
// (journal/bypass-forms.md).
type formSelector struct {
	window *window
	budget time.Duration
	// catchUpDeadline is when a window of unknown age starts to count as behind.
	catchUpDeadline time.Time
	// samples are from the last checks, the oldest first.
	samples        []windowSample
	lastBehindAt   time.Time
	hashesDuration time.Duration
}

type windowSample struct {
	position freshness.CommitIndex
	age      time.Duration
}

func newFormSelector(w *window, budget, streamAge time.Duration) *formSelector {
	catchUpDuration := budget/2 - streamAge
	if streamAge > budget {
		catchUpDuration = catchUpFactor * budget
	}
	return &formSelector{
		window: w, budget: budget, catchUpDeadline: time.Now().Add(catchUpDuration), hashesDuration: minHashesDuration,
		samples: []windowSample{{position: w.tracker.Load().Position, age: freshness.UnknownAge}},
	}
}

// selectForm reports whether the window should carry only hashes. Values do not fit the bandwidth if
// changes arrive while the window gets no younger. If nothing arrives, hashes would not help.
func (f *formSelector) selectForm(configured config.BypassForm, now clock.Time) (isHashesOnly bool) {
	if configured == config.BypassValues || configured == config.BypassHashes {
		return configured == config.BypassHashes
	}
	progress := f.window.tracker.Load()
	age := progress.ComputeAge(now)
	isBehind := age > f.budget/2
	if age == freshness.UnknownAge {
		isBehind = !time.Now().Before(f.catchUpDeadline)
	}
	if isBehind {
		f.lastBehindAt = time.Now()
	}
	f.samples = append(f.samples[max(0, len(f.samples)-trendCheckCount):], windowSample{position: progress.Position, age: age})
	if earlier := f.samples[0]; !f.window.isHashesOnly.Load() {
		return isBehind && progress.Position > earlier.position && age >= earlier.age
	}
	if time.Since(f.lastBehindAt) < f.hashesDuration {
		return true
	}
	f.hashesDuration = min(2*f.hashesDuration, maxHashesDuration)
	return false
}
