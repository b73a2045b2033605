package write

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

const (
	// laneBudget is the cost of unanswered batches that the credits of one lane share.
	laneBudget = 16 << 20
	// The bulk lane's credits share only its window and what it commits in bulkCreditDuration, which covers the
	// round trip to a distant cache. More would wait in the links, in front of interactive batches.
	bulkCreditDuration = 200 * time.Millisecond
	// maxQueuedCost cancels the attempts that many sessions sent at once, on credits from before their arrival.
	maxQueuedCost = 4 * laneBudget

	// An interactive batch that waits longer than targetDelay is late. If the queue has not drained overloadInterval
	// after a late one started, it is a standing queue (CoDel). The permitted delay then falls from that batch's
	// to targetDelay, drainFactor times as fast as time passes, which spares the backlog of an election.
	targetDelay      = 60 * time.Millisecond
	overloadInterval = 250 * time.Millisecond
	drainFactor      = 4
)

// refuse cancels the attempt, and answers it without waiting for the Database.
func (a *attempt) refuse(now clock.Time) {
	reply := Reply{Verdict: verdictOverloaded}
	if now >= a.deadline {
		reply.Verdict = verdictExpired
	}
	a.sendReply(reply)
	a.cancel()
}

func (a *attempt) sendReply(reply Reply) {
	if a.origin != nil && !a.isConfirmation {
		a.origin.sendReply(&attemptReply{Reply: reply, session: a.Session, number: a.Number, ordinal: a.ordinal})
		a.origin = nil
	}
}

// attemptQueue is one lane of a scheduler.
type attemptQueue struct {
	window
	rateLimit
	attempts   []*attempt
	queuedCost int
	// nextStartAt paces the lane, which may make up for pacingCredit in which it started nothing.
	nextStartAt  clock.Time
	pacingCredit time.Duration
	// lateSince and lateDelay describe the first late start since the queue drained. lateDelay is zero without one.
	lateDelay time.Duration
	lateSince clock.Time
}

func (q *attemptQueue) pushAttempt(added *attempt) {
	if q.queuedCost >= maxQueuedCost || added.isCanceled() || added.arrivedAt >= added.deadline {
		added.refuse(added.arrivedAt)
	}
	q.attempts = append(q.attempts, added)
	q.queuedCost += added.cost
	// A transaction cannot be split, so one that exceeds a frame causes that much more delay at any rate.
	q.recordDelay(added.Session, added.writeDelay/time.Duration(1+added.cost/maxFrameCost), added.arrivedAt)
}

// popAttempt removes the first attempt if it must be canceled, or if mayStart and both limits allow it. Otherwise it returns nil.
func (q *attemptQueue) popAttempt(now clock.Time, mayStart bool, baseLatency time.Duration) *attempt {
	if len(q.attempts) == 0 {
		return nil
	}
	first := q.attempts[0]
	delay := now.Sub(first.arrivedAt)
	isRefused := first.isCanceled() || now >= first.deadline || first.getLane() == laneInteractive && q.exceedsPermittedDelay(delay, now)
	if !isRefused && (!mayStart || q.startedCost >= q.limit || now < q.nextStartAt) {
		return nil
	}
	q.attempts[0] = nil
	q.attempts = q.attempts[1:]
	q.queuedCost -= first.cost
	switch {
	case isRefused:
		first.refuse(now)
	case len(q.attempts) == 0:
		q.lateDelay = 0
	case delay > targetDelay && q.lateDelay == 0:
		q.lateSince, q.lateDelay = now, delay
	}
	q.startedCost += first.cost
	q.intervalCost += first.cost
	// A window is spread over the base latency, so that it never starts as a burst.
	minPausePerCost := float64(baseLatency) / latencyFactor / float64(max(q.limit, first.cost))
	pause := time.Duration(float64(first.cost) * max(minPausePerCost, float64(time.Second)/q.computeRate()))
	q.nextStartAt = max(q.nextStartAt, now.Add(-q.pacingCredit)).Add(min(pause, stallTimeout))
	return first
}

func (q *attemptQueue) exceedsPermittedDelay(delay time.Duration, now clock.Time) bool {
	overloadDuration := now.Sub(q.lateSince) - overloadInterval
	return q.lateDelay > 0 && overloadDuration > 0 && delay > max(targetDelay, q.lateDelay-drainFactor*overloadDuration)
}

// computeCredit grants every session the unused budget, and at least an equal share.
func (q *attemptQueue) computeCredit(budget int) int {
	return max(budget/max(1, len(q.reports)), budget-q.queuedCost-q.startedCost)
}
