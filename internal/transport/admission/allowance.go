package admission

import (
	"sync/atomic"
	"time"
)

const (
	// delayAllowance is the part of its delay for which AdmitFirstRead sheds no read. It covers the pauses of a starved
	// virtual machine, and the time in which callers move an excess (journal/futile-refusals.md).
	delayAllowance = 100 * time.Millisecond
	// unreportedDelay is the part of that which causes no excess either, since a moved read costs more than the pause.
	unreportedDelay = 30 * time.Millisecond
	// It applies while the lookups of all reads would take less than maxLookupShare of a thread.
	maxLookupShare = 1.0 / 3
)

// lookupMeter measures the work that a refusal saves. Receiving the read and sending a reply remain.
type lookupMeter struct {
	readCount, totalDuration atomic.Int64
	// allowance is delayAllowance or zero. Controller.mutex guards it.
	allowance time.Duration
}

// RecordLookups adds the time that decoding and looking up readCount reads has taken. It takes no lock.
func (c *Controller) RecordLookups(readCount int, duration time.Duration) {
	if c.isMeasuring.Load() {
		c.lookups.readCount.Add(int64(readCount))
		c.lookups.totalDuration.Add(int64(duration))
	}
}

// endInterval takes the number of all reads of the interval, served or not.
func (m *lookupMeter) endInterval(offeredCount int, duration time.Duration) {
	readCount, totalDuration := m.readCount.Swap(0), m.totalDuration.Swap(0)
	if readCount == 0 {
		return
	}
	if m.allowance = 0; float64(totalDuration)*float64(offeredCount)/float64(readCount) < maxLookupShare*float64(duration) {
		m.allowance = delayAllowance
	}
}
