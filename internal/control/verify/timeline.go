package verify

import (
	"sort"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

const (
	// maxTimelineLength bounds a timeline, whose older half is thinned when it is full.
	maxTimelineLength = 1 << 16
	// clockErrorDivisor shortens each measured duration by 1%, which exceeds the drift that the promises tolerate.
	clockErrorDivisor = 100
)

// timeline records by when writes had been committed. It is safe for concurrent use.
type timeline struct {
	mutex   sync.Mutex
	entries []timelineEntry
}

type timelineEntry struct {
	index       uint64
	committedBy clock.Time
}

// recordCommit ignores an index that an earlier entry covers.
func (t *timeline) recordCommit(index uint64, committedBy clock.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index == 0 || len(t.entries) > 0 && index <= t.entries[len(t.entries)-1].index {
		return
	}
	if len(t.entries) == maxTimelineLength {
		// A missing entry only lowers the result of computeMinAge.
		const half = maxTimelineLength / 2
		for i := range half / 2 {
			t.entries[i] = t.entries[2*i+1]
		}
		t.entries = append(t.entries[:half/2], t.entries[half:]...)
	}
	t.entries = append(t.entries, timelineEntry{index, committedBy})
}

// computeMinAge returns a lower bound of the true age, at now, of the state at asOf, and the commit that proves it.
func (t *timeline) computeMinAge(asOf uint64, now clock.Time) (minAge time.Duration, laterIndex uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	position := sort.Search(len(t.entries), func(i int) bool { return t.entries[i].index > asOf })
	if position == len(t.entries) {
		return 0, 0
	}
	later := t.entries[position]
	return max(0, discountClockError(now.Sub(later.committedBy))), later.index
}

// discountClockError returns a lower bound of the true length of a measured duration.
func discountClockError(measured time.Duration) time.Duration {
	return measured - measured/clockErrorDivisor - 2*clock.MaxReadingError
}
