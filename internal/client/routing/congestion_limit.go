package routing

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

const (
	// A congestionLimit begins within maxOnsetDelay of a read's timeout, and ends by congestionDuration after the last.
	maxOnsetDelay, congestionDuration = 2 * time.Second, 20 * time.Second
	// A reply is late if it has spent maxNetworkDelay in the network beyond the lowest round trip.
	maxNetworkDelay = 250 * time.Millisecond
	// The limit starts at 1/congestionDivisor of the open reads. A late reply lowers it by limitStep, and another raises it by one.
	congestionDivisor = 4
	limitStep         = 0.5
	minOpenReadLimit  = 2
	// It ends once it exceeds congestionDivisor times the open reads by maxSpareCount.
	maxSpareCount = 32
)

// congestionLimit bounds a client's open reads of one shard, while they time out behind a standing queue in the network.
// Retransmissions and the nodes' own recovery can keep that queue full at a load that it served before. A limit of open
// reads admits more of them as the queue drains, and refuses none once it is empty.
type congestionLimit struct {
	// endsAt is a clock.Time, or zero before the first timeout.
	endsAt atomic.Int64
	// hasLateReply says that lateSince is set, so that other reads take no lock.
	hasLateReply atomic.Bool

	mutex sync.Mutex
	// lateSince is the arrival of the first of consecutive late replies. Both are zero without one.
	lateSince    clock.Time
	maxOpenCount float64
}

func (c *congestionLimit) isActive(now clock.Time) bool {
	endsAt := c.endsAt.Load()
	return endsAt != 0 && now < clock.Time(endsAt)
}

func (c *congestionLimit) recordTimeout(now clock.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isActive(now) {
		c.lateSince, c.maxOpenCount = 0, 0
	}
	c.endsAt.Store(int64(now.Add(congestionDuration)))
}

// recordReply sets a limit only if a read that followed a late reply is late too, which those after a pause are not.
func (c *congestionLimit) recordReply(isLate bool, sentAt, now clock.Time, openCount int64) {
	if !isLate && !c.hasLateReply.Load() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.maxOpenCount > 0 && isLate:
		c.maxOpenCount = max(minOpenReadLimit, c.maxOpenCount-limitStep)
	case c.maxOpenCount > 0 && c.maxOpenCount < float64(congestionDivisor*openCount+maxSpareCount):
		c.maxOpenCount++
	case !isLate:
		c.lateSince, c.maxOpenCount = 0, 0
	case c.lateSince == 0:
		c.lateSince = now
	case sentAt > c.lateSince && clock.Time(c.endsAt.Load()).Sub(now) > congestionDuration-maxOnsetDelay:
		c.maxOpenCount = max(minOpenReadLimit, float64(openCount)/congestionDivisor)
	}
	c.hasLateReply.Store(c.lateSince != 0)
}

// admitsRead takes an openCount that includes the read.
func (c *congestionLimit) admitsRead(openCount int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.maxOpenCount == 0 || float64(openCount) <= c.maxOpenCount
}

// isShardCongested reports whether the read should be refused without being sent.
func (r *Read) isShardCongested() bool {
	budget := r.budget
	return budget.congestion.hasLateReply.Load() && budget.congestion.isActive(r.sentAt) &&
		!budget.congestion.admitsRead(budget.retries.countOpenRequests())
}

// measureNetworkDelay takes the time for which the node has held the read's first attempt, before its reply.
func (r *Read) measureNetworkDelay(held time.Duration) {
	budget := r.budget
	if !budget.congestion.isActive(r.sentAt) {
		return
	}
	now, roundTrip := r.pool.clock.Now(), r.peer.updateMinRoundTrip()
	isLate := r.pool.discountStalls(now.Sub(r.sentAt))-held-roundTrip >= maxNetworkDelay
	// A longer round trip may include the queue.
	if isLate || roundTrip < maxRejectionLatency {
		budget.congestion.recordReply(isLate, r.sentAt, now, budget.retries.countOpenRequests())
	}
}

// updateMinRoundTrip returns the lowest of the connections for which it has been called.
func (p *Peer) updateMinRoundTrip() time.Duration {
	if current, known := int64(p.GetRoundTrip()), p.minRoundTrip.Load(); current > 0 && (known == 0 || current < known) {
		p.minRoundTrip.Store(current)
	}
	return time.Duration(p.minRoundTrip.Load())
}
