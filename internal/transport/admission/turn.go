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
	// isShedding says that the policy applies, and shedsMarginalRank that it does for that rank too.
	isMeasured, isShedding, shedsMarginalRank bool
	refusedCount                              int32
	delay                                     time.Duration
	counts                                    rankCounts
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
	c.recordReads(delay, 0, readCount, isLate)
	c.current.backlogCount += readCount
	*turn = Turn{rankPolicy: c.ranks.rankPolicy, delay: delay, isMeasured: true}
	turn.isShedding, turn.shedsMarginalRank = c.isOverloaded, c.level == maxLevel
}

// EndTurn replaces StartTurn if no input waits behind the next buffer.
func (c *Controller) EndTurn(turn *Turn) {
	if !turn.isMeasured {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ranks.current.addCounts(&turn.counts)
	c.recordRefusals(int(turn.refusedCount))
	*turn = Turn{}
}

// IsMeasured reports whether the reads of the turn must pass AdmitRead.
func (t *Turn) IsMeasured() bool { return t.isMeasured }

// AdmitRead reports whether to look up the keys of a read.
func (t *Turn) AdmitRead(rank lookup.ShedRank) bool {
	decision := t.decideRead(rank)
	if t.counts.countRead(t.rankPolicy, t.delay, rank, decision); decision == DecisionRefuse {
		t.refusedCount++
	}
	return decision != DecisionRefuse
}

// ShedMiss reports whether to refuse an admitted read that has to wait.
func (t *Turn) ShedMiss(rank lookup.ShedRank) bool {
	if t.decideRead(rank) != DecisionServeHits {
		return false
	}
	t.refusedCount++
	t.counts.shedMissCount++
	return true
}

func (t *Turn) decideRead(rank lookup.ShedRank) Decision {
	if !t.isShedding || rank == t.marginalRank && !t.shedsMarginalRank {
		return DecisionServe
	}
	return t.decideInOverload(t.delay, rank)
}
