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
	// Without a queue, reads return as quickly until the node serves recoveryShare of what it did with one.
	recoveryShare = 2.0 / 3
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
	// saturatedRate is the recent rate of served reads while the queue stood.
	saturatedRate float64

	queueDelay               atomic.Int64
	excess                   atomic.Int32
	isShedding, isCatchingUp atomic.Bool
	isWarming                atomic.Bool
	warmupDelay              atomic.Int64
}

// GetState returns the state for a reply. It takes no lock.
func (c *Controller) GetState() lookup.NodeState {
	m := &c.meter
	return lookup.NodeState{
		QueueDelay: time.Duration(max(m.queueDelay.Load(), m.warmupDelay.Load())), Excess: uint8(m.excess.Load()),
		IsShedding: m.isShedding.Load(), IsCatchingUp: m.isCatchingUp.Load(), IsWarming: m.isWarming.Load(),
	}
}

// HasStandingQueue reports whether reads have just waited for longer than one stall explains.
func (c *Controller) HasStandingQueue() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.meter.standingCount >= minStandingCount && time.Since(c.meter.startedAt) < maxIntervalAge
}

// SetCatchingUp sets lookup.NodeState.IsCatchingUp.
func (c *Controller) SetCatchingUp(isCatchingUp bool) { c.meter.isCatchingUp.Store(isCatchingUp) }

// SetWarming sets lookup.NodeState.IsWarming. queueDelay is the wait of the oldest postponed miss.
func (c *Controller) SetWarming(isWarming bool, queueDelay time.Duration) {
	c.meter.isWarming.Store(isWarming)
	c.meter.warmupDelay.Store(int64(queueDelay))
}

func (m *excessMeter) isActive() bool { return m.standingCount > 0 || m.excess.Load() > 0 }

func (m *excessMeter) startInterval(now time.Time) {
	m.startedAt, m.readCount, m.shedCount, m.totalDelay = now, 0, 0, 0
}

func (m *excessMeter) computeMeanDelay() time.Duration {
	return m.totalDelay / time.Duration(max(1, m.readCount))
}

// endInterval follows at least lookup.ExcessDecayInterval.
func (m *excessMeter) endInterval(now time.Time) {
	duration, keptSteps := now.Sub(m.startedAt), lookup.ExcessSteps-m.excess.Load()
	delay := m.computeMeanDelay()
	shedShare := min(1, float64(m.shedCount)/float64(max(1, m.readCount)))
	servedRate := (1 - shedShare) * float64(m.readCount) / duration.Seconds()
	isShedding := minExcessDivisor*shedShare > 1
	if duration >= maxIntervalAge || delay <= MaxOverloadDelay && !isShedding {
		keptSteps += int32(min(duration/lookup.ExcessDecayInterval, lookup.ExcessSteps))
		if servedRate < recoveryShare*m.saturatedRate && delay <= maxSpareDelay {
			keptSteps += int32(minMovedShare * float64(keptSteps))
		}
		m.standingCount, delay = 0, 0
	} else {
		if m.standingCount++; keptSteps == lookup.ExcessSteps {
			m.saturatedRate = servedRate
		}
		m.saturatedRate += (servedRate - m.saturatedRate) / 4
		isGrowing := isShedding || !isDraining(time.Duration(m.queueDelay.Load()), delay)
		if isGrowing && (m.standingCount >= minStandingCount || keptSteps < lookup.ExcessSteps) {
			keptSteps -= max(1, int32(max(minMovedShare, shedShare/2)*float64(keptSteps)))
		}
	}
	m.queueDelay.Store(int64(delay))
	m.excess.Store(lookup.ExcessSteps - min(max(keptSteps, 1), lookup.ExcessSteps))
	m.startInterval(now)
}
