package admission

import (
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	// The excess starts to rise after minStandingCount intervals with a standing queue, which one stall does not cause.
	minStandingCount = 3
	// Each further one moves minMovedShare of the remaining reads, or half of those that it had to defer or refuse.
	minMovedShare = 1.0 / 8
	// An interval ends at the next read. If that comes after maxIntervalAge, the earlier ones say nothing of the present.
	maxIntervalAge = time.Second
)

// excessMeter computes the lookup.NodeState of replies. The node runs this control loop, and not its callers, because
// each of thousands of clients sees too few replies for one. Controller.mutex guards all but the atomic fields.
type excessMeter struct {
	startedAt            time.Time
	readCount, shedCount int
	totalDelay           time.Duration
	standingCount        int

	queueDelay   atomic.Int64
	excess       atomic.Int32
	isCatchingUp atomic.Bool
}

// GetState returns the state for a reply. It takes no lock.
func (c *Controller) GetState() lookup.NodeState {
	m := &c.meter
	return lookup.NodeState{
		QueueDelay: time.Duration(m.queueDelay.Load()), Excess: uint8(m.excess.Load()), IsCatchingUp: m.isCatchingUp.Load(),
	}
}

// SetCatchingUp sets lookup.NodeState.IsCatchingUp.
func (c *Controller) SetCatchingUp(isCatchingUp bool) { c.meter.isCatchingUp.Store(isCatchingUp) }

func (m *excessMeter) isActive() bool { return m.standingCount > 0 || m.excess.Load() > 0 }

func (m *excessMeter) startInterval(now time.Time) {
	m.startedAt, m.readCount, m.shedCount, m.totalDelay = now, 0, 0, 0
}

// endInterval follows at least lookup.ExcessDecayInterval.
func (m *excessMeter) endInterval(now time.Time) {
	delay, excess := m.totalDelay/time.Duration(max(1, m.readCount)), m.excess.Load()
	isOutdated := now.Sub(m.startedAt) >= maxIntervalAge
	if isOutdated || delay <= MaxOverloadDelay && minExcessDivisor*m.shedCount <= m.readCount {
		m.standingCount, delay = 0, 0
		excess = max(0, excess-int32(min(now.Sub(m.startedAt)/lookup.ExcessDecayInterval, lookup.ExcessSteps)))
	} else if m.standingCount++; m.standingCount >= minStandingCount || excess > 0 {
		movedShare := max(minMovedShare, min(1, float64(m.shedCount)/float64(max(1, m.readCount)))/2)
		excess = min(excess+max(1, int32(movedShare*float64(lookup.ExcessSteps-excess))), lookup.ExcessSteps-1)
	}
	m.queueDelay.Store(int64(delay))
	m.excess.Store(excess)
	m.startInterval(now)
}
