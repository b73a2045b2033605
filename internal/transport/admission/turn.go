package admission

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// Turn decides, without a lock, on one buffer of reads of a protocol whose replies keep their order. Those cannot be
// deferred, and the growth of their queue is hidden in the sender. So they are refused once it has been standing
// for two intervals. The zero value serves every read.
type Turn struct {
	rankPolicy
	delay                       time.Duration
	isMeasured, isShedding      bool
	hasShedMarginalRank         bool
	arrivedCounts               [lookup.ShedRankCount]uint16
	refusedCount, shedMissCount uint16
}

// StartTurn ends the previous turn of a connection, which had readCount requests. delay is how long the input behind
// the next buffer will wait.
func (c *Controller) StartTurn(turn *Turn, delay time.Duration, readCount int) {
	isLate := delay > MaxOverloadDelay || turn.refusedCount > 0
	if c.EndTurn(turn); c.IsPunctual(delay) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordReads(delay, readCount, isLate)
	c.current.backlogCount += readCount
	*turn = Turn{rankPolicy: c.ranks.rankPolicy, delay: delay, isMeasured: true, isShedding: c.level == maxLevel}
}

// EndTurn replaces StartTurn if no input waits behind the next buffer.
func (c *Controller) EndTurn(turn *Turn) {
	if !turn.isMeasured {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for rank, count := range turn.arrivedCounts {
		c.ranks.arrivedCounts[rank] += float64(count)
		c.ranks.servedCount += float64(count)
	}
	c.recordRefusals(int(turn.refusedCount))
	c.ranks.recordShedMisses(int(turn.shedMissCount))
	if turn.hasShedMarginalRank {
		c.ranks.recordRefusal(turn.marginalRank)
	}
	*turn = Turn{}
}

// IsMeasured reports whether the reads of the turn must pass AdmitRead.
func (t *Turn) IsMeasured() bool { return t.isMeasured }

// AdmitRead reports whether to look up the keys of a read.
func (t *Turn) AdmitRead(rank lookup.ShedRank) bool {
	t.arrivedCounts[rank]++
	return !t.shedRead(rank, DecisionRefuse)
}

// ShedMiss reports whether to refuse an admitted read that has to wait.
func (t *Turn) ShedMiss(rank lookup.ShedRank) bool {
	isShed := t.shedRead(rank, DecisionServeHits)
	if isShed {
		t.shedMissCount++
	}
	return isShed
}

func (t *Turn) shedRead(rank lookup.ShedRank, decision Decision) bool {
	if !t.isShedding || t.decideInOverload(t.delay, rank) != decision {
		return false
	}
	t.refusedCount++
	t.hasShedMarginalRank = t.hasShedMarginalRank || rank <= t.marginalRank
	return true
}
