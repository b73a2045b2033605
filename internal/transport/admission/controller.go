// Package admission decides in which order a process serves reads, and which it refuses, from their queueing delay.
//
// A growing queue does not show whether it will drain. So when the delay of a standing queue has doubled, late
// reads are deferred, and served newest first as far as the capacity goes. After a stall or a burst they drain,
// and with a fixed set of callers their number stays the same. Only if it keeps growing are late reads refused.
// Reads are deferred and refused by their lookup.ShedRank, and replies ask callers to move the excess before that.
// Streams, watermarks and commits are never shed. journal/admission.md has the measurements.
package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	// MaxOverloadDelay is the queueing delay above which a queue is standing, and a read can be refused.
	MaxOverloadDelay = 2 * TargetDelay
	// TargetDelay is that above which a read can be deferred.
	TargetDelay = 5 * time.Millisecond
	// RefusalReason is the text of a refusal with lookup.CodeOverloaded.
	RefusalReason = "reads arrive faster than this node can answer them"

	// While reads are served in order, their mean delay is measured in each delayInterval.
	delayInterval = 50 * time.Millisecond
	// Otherwise the level rises with each excessInterval in which over one read in minExcessDivisor stays
	// unserved, and falls with any other. The way from firstLevel to maxLevel outlasts a slow period of a virtual machine.
	excessInterval       = 150 * time.Millisecond
	minExcessDivisor     = 32
	firstLevel, maxLevel = 2, 6
	// The lowest ranks are not deferred while they are at most maxOrderedPercent of the reads, and so fit in the
	// capacity at twice that load. Receiving a small read costs most of an answer, which leaves deferred ones little.
	maxOrderedPercent = 40
)

// Decision is what becomes of a read.
type Decision uint8

// A read with DecisionDefer must be passed to DeferReads. One with DecisionServeHits is refused, and passed to
// RecordShedMiss, if it would have to wait.
const (
	DecisionServe Decision = iota
	DecisionServeHits
	DecisionDefer
	DecisionRefuse
)

// Controller is shared by every connection and protocol of a process. Its zero value is ready for use.
type Controller struct {
	// isMeasuring is false until a read is late, and after an interval without a standing queue.
	isMeasuring                 atomic.Bool
	deferredCount, refusedCount atomic.Uint64

	mutex   sync.Mutex
	current measurement
	standingQueue
	// level is zero while reads are served in order. Below maxLevel, late ones are deferred.
	level int
	// isOverloaded lasts from maxLevel to zero. Deferred reads then have a short timeout.
	isOverloaded bool
	deferred     deferredQueue
	meter        excessMeter
	lookups      lookupMeter
	ranks        rankSelector
}

// standingQueue has the mean delays of consecutive intervals that exceed MaxOverloadDelay.
type standingQueue struct {
	firstDelay, peakDelay time.Duration
	// hasRisen says that peakDelay has risen once, which a single stall explains.
	hasRisen bool
}

// measurement sums the reads of one interval.
type measurement struct {
	startedAt time.Time
	// queuedCount is of those that waited over TargetDelay, and backlogCount of those of a Turn.
	readCount, queuedCount, backlogCount int
	// unservedCount is that of the late reads, less the deferred ones that were served.
	unservedCount  int
	totalDelay     time.Duration
	rankReadCounts [lookup.ShedRankCount]int
}

// findFirstDeferredRank returns the lowest rank that, with those below it, exceeds maxOrderedPercent.
func (m *measurement) findFirstDeferredRank() lookup.ShedRank {
	readCount := 0
	for rank, count := range m.rankReadCounts {
		if readCount += count; 100*readCount > maxOrderedPercent*m.readCount {
			return lookup.ShedRank(rank)
		}
	}
	return 0
}

// GetDeferredCount returns the number of deferred reads.
func (c *Controller) GetDeferredCount() uint64 { return c.deferredCount.Load() }

// GetRefusedCount returns the number of refused reads.
func (c *Controller) GetRefusedCount() uint64 { return c.refusedCount.Load() }

// IsPunctual reports whether a read that has waited for delay in socket buffers and for a processor is served without
// AdmitRead. That holds while no read is late, and costs one atomic load.
func (c *Controller) IsPunctual(delay time.Duration) bool {
	return delay <= MaxOverloadDelay && !c.isMeasuring.Load()
}

// AdmitRead decides on a read that is not punctual. One that another node has too (isHedge) is shed like a late one.
func (c *Controller) AdmitRead(delay time.Duration, rank lookup.ShedRank, isHedge bool) Decision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isHedge {
		decision := c.decideRead(lookup.MaxDuration, rank)
		if decision == DecisionRefuse {
			c.refusedCount.Add(1)
		}
		return decision
	}
	return c.admitRead(delay, 0, rank)
}

// AdmitFirstRead is AdmitRead for the first read of a connection's input, which bears the cost of the system calls.
// If that is most of the node's work, a refusal saves little and its repetition adds more, so the read may wait longer.
func (c *Controller) AdmitFirstRead(delay time.Duration, rank lookup.ShedRank) Decision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	allowedDelay := min(delay, c.lookups.allowance)
	return c.admitRead(delay-allowedDelay, allowedDelay, rank)
}

// admitRead takes a queueing delay in two parts. Only the excess depends on allowedDelay.
func (c *Controller) admitRead(delay, allowedDelay time.Duration, rank lookup.ShedRank) Decision {
	decision := c.decideRead(delay, rank)
	c.recordReads(delay, allowedDelay, 1, decision >= DecisionDefer)
	c.current.rankReadCounts[rank]++
	if c.level > 0 && rank < c.deferred.firstRank && delay > maxProtectedDelay {
		c.deferred.pausedUntil = time.Now().Add(MaxOverloadDelay)
	}
	c.ranks.current.countRead(c.ranks.rankPolicy, delay, rank, decision)
	switch decision {
	case DecisionDefer:
		c.meter.shedCount++
	case DecisionRefuse:
		c.recordRefusals(1)
	default:
		c.ranks.limitShedMisses()
	}
	return decision
}

func (c *Controller) decideRead(delay time.Duration, rank lookup.ShedRank) Decision {
	switch {
	case c.level == 0:
		return DecisionServe
	case c.level == maxLevel || c.isOverloaded && rank != c.ranks.marginalRank:
		return c.ranks.decideInOverload(delay, rank)
	case delay <= TargetDelay && !c.deferred.hasRankBelow(rank):
		return DecisionServe
	case !c.isOverloaded && rank < c.deferred.firstRank && delay <= maxLowestRankDelay:
		return DecisionServe
	case c.deferred.byteCount < maxDeferredBytes:
		return DecisionDefer
	}
	return DecisionRefuse
}

// RecordShedMiss counts the refusal of a read that had DecisionServeHits.
func (c *Controller) RecordShedMiss() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current.unservedCount++
	c.ranks.current.shedMissCount++
	c.recordRefusals(1)
}

func (c *Controller) recordRefusals(readCount int) {
	c.refusedCount.Add(uint64(readCount))
	c.meter.shedCount += readCount
	c.ranks.limitShedMisses()
}

func (c *Controller) recordReads(delay, allowedDelay time.Duration, readCount int, isUnserved bool) {
	now, m := time.Now(), &c.current
	if !c.isMeasuring.Load() {
		c.meter.startInterval(now)
		c.ranks = rankSelector{}
	} else if now.Sub(c.meter.startedAt) >= lookup.ExcessDecayInterval {
		if c.isOverloaded {
			c.ranks.endInterval(c.meter.computeMeanDelay())
		}
		c.lookups.endInterval(c.meter.readCount, now.Sub(c.meter.startedAt))
		c.meter.endInterval(now)
	}
	c.meter.readCount += readCount
	c.meter.totalDelay += time.Duration(readCount) * (delay + max(0, allowedDelay-unreportedDelay))
	if c.level == 0 && (!c.isMeasuring.Load() || now.Sub(m.startedAt) >= delayInterval) {
		c.judgeDelay(now)
		*m = measurement{startedAt: now}
		if c.isMeasuring.Store(c.firstDelay > 0 || delay+allowedDelay > MaxOverloadDelay || c.meter.isActive()); !c.isMeasuring.Load() {
			return
		}
	}
	if c.level > 0 && c.level < maxLevel && delay > now.Sub(c.deferred.startedAt) {
		// The earlier backlog does not show whether the excess lasts.
		return
	}
	m.readCount += readCount
	m.totalDelay += time.Duration(readCount) * delay
	if delay > TargetDelay {
		m.queuedCount += readCount
	}
	if isUnserved {
		m.unservedCount += readCount
	}
}

// judgeDelay ends a delayInterval.
func (c *Controller) judgeDelay(now time.Time) {
	m := &c.current
	switch delay := m.totalDelay / time.Duration(max(1, m.readCount)); {
	case delay <= MaxOverloadDelay && c.deferred.readCount == 0:
		c.standingQueue = standingQueue{}
	case c.firstDelay == 0:
		c.firstDelay, c.peakDelay = delay, delay
	case 2*m.backlogCount > m.readCount && delay > MaxOverloadDelay:
		c.level, c.isOverloaded = maxLevel, true
		c.scheduleRefusals()
	case delay <= c.peakDelay:
	case !c.hasRisen || delay < c.firstDelay+min(c.firstDelay, excessInterval):
		c.peakDelay, c.hasRisen = delay, true
	default:
		// A long queue is itself the evidence of one interval.
		c.level, c.deferred.startedAt = firstLevel+int(min(delay/excessInterval, 1)), now
		c.deferred.firstRank = m.findFirstDeferredRank()
	}
	if c.level > 0 {
		time.AfterFunc(excessInterval, c.judgeExcess)
	}
}

// judgeExcess ends an excessInterval.
func (c *Controller) judgeExcess() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer func() { c.meter.isShedding.Store(c.isOverloaded) }()
	m := c.current
	c.current = measurement{startedAt: time.Now()}
	// Refusals leave spare capacity unused. It then shows in the short delay of most reads.
	if minExcessDivisor*m.unservedCount > m.readCount && (c.level < maxLevel || 2*m.queuedCount > m.readCount) {
		// An overload near the capacity has an excess only in some intervals.
		if c.level++; c.isOverloaded {
			c.level++
		}
		c.level = min(c.level, maxLevel)
	} else {
		c.level--
	}
	if c.level == maxLevel && !c.isOverloaded {
		c.isOverloaded = true
		c.scheduleRefusals()
	}
	if c.level > 0 {
		time.AfterFunc(excessInterval, c.judgeExcess)
		return
	}
	c.isOverloaded = false
	// By Little's law, this is the delay of a fixed set of callers once the deferred ones have returned.
	delay := MaxOverloadDelay + excessInterval*time.Duration(c.deferred.readCount)/time.Duration(max(m.readCount, -m.unservedCount, 1))
	c.standingQueue = standingQueue{firstDelay: delay, peakDelay: delay}
}
