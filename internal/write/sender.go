package write

import (
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/replication/streaming"
)

const (
	// resultTimeout is the time from a submission to its result, less the lateness of timers.
	resultTimeout = 2400 * time.Millisecond
	// heldResultTimeout replaces it for a batch that can have been held, on a route of at least distantRoundTrip. With the
	// confirmation and a quorum as distant, three round trips would otherwise leave no time.
	heldResultTimeout = 2750 * time.Millisecond
	distantRoundTrip  = 700 * time.Millisecond
	// resendDelay follows a rejection. The leader has usually changed by then.
	resendDelay = 100 * time.Millisecond
	// batchIntervalPerSession keeps all sessions together below 30,000 frames a second.
	batchIntervalPerSession = time.Second / 30_000
	// maxFrameCost ends a lane's part of a frame, so that a large credit does not become a burst in front of the next checkout.
	maxFrameCost = 128 << 10
)

// runStep is the only function that sends batches. Submissions that arrive between two steps share a batch.
func (f *Forwarder) runStep() {
	f.mutex.Lock()
	now := f.env.Clock.Now()
	f.unansweredCost = f.lanes[laneInteractive].sentCost + f.lanes[laneBulk].sentCost
	if f.beginStep(now, len(f.lanes[laneInteractive].batches)+len(f.lanes[laneBulk].batches) > 0) {
		f.needsResend, f.nextSendAt = true, now
	}
	expired := f.expireBatches(now)
	if f.route.link != nil {
		if f.route.isStalled(now) {
			f.stalledAt, f.stalledTerm = now, f.route.term
		}
		f.sendBatches(now)
	}
	f.mutex.Unlock()
	for _, batch := range expired {
		f.reportResults(batch, nil)
	}
}

func (f *Forwarder) hasQueued() bool {
	return f.lanes[laneInteractive].hasQueued() || f.lanes[laneBulk].hasQueued()
}

// scheduleSend never delays a caller that waits for each result (Nagle's algorithm).
func (f *Forwarder) scheduleSend(now clock.Time) {
	if f.lanes[laneInteractive].sentCount+f.lanes[laneBulk].sentCount == 0 {
		f.nextSendAt = now
	}
	f.scheduleStep(f.nextSendAt, now)
}

// expireBatches resolves the batches whose time has run out, or all of them once the Forwarder stops.
func (f *Forwarder) expireBatches(now clock.Time) (expired []*pendingBatch) {
	for i := range f.lanes {
		for _, batch := range f.lanes[i].batches {
			if !batch.isResolved && (f.isStopped || batch.hasExpired(now, f.selectResultTimeout(batch))) {
				f.lanes[i].resolveBatch(batch, f.describeTimeout(batch))
				expired = append(expired, batch)
			}
		}
	}
	return expired
}

func (f *Forwarder) selectResultTimeout(batch *pendingBatch) time.Duration {
	if batch.roundTrip >= distantRoundTrip && f.challengedAt > batch.createdAt.Add(-confirmationTimeout) {
		return heldResultTimeout
	}
	return resultTimeout
}

func (f *Forwarder) describeTimeout(batch *pendingBatch) commit.Result {
	switch {
	case f.isStopped:
		return commit.Result{Code: commit.CodeNoLeader, Reason: reasonStopped}
	case batch.mayCommit():
		return commit.Result{Code: commit.CodeUnconfirmed, Reason: fmt.Sprintf("the source did not confirm the commit within %v", f.selectResultTimeout(batch))}
	case f.route.link == nil:
		return commit.Result{Code: commit.CodeNoLeader, Reason: fmt.Sprintf("no source leader was reachable within %v", commit.MaxOrderingDelay)}
	default:
		return commit.Result{Code: commit.CodeOverloaded, Reason: "overloaded: " + reasonDeadline}
	}
}

// sendBatches sends at most maxFrameCost of each lane, besides the attempts that it sends again.
func (f *Forwarder) sendBatches(now clock.Time) {
	if now < f.nextSendAt {
		if f.needsResend || f.hasQueued() {
			f.scheduleSend(now)
		}
		return
	}
	granted := &f.route.status
	for i := 0; f.needsResend && i < laneCount; i++ {
		for _, batch := range f.lanes[i].batches[:f.lanes[i].sentCount] {
			f.resendCount.Inc()
			f.addAttempt(batch)
		}
	}
	f.needsResend = false
	for i := range f.lanes {
		l, awaitsProbe := &f.lanes[i], false
		for limit := min(granted.credits[i], l.sentCost+maxFrameCost); l.hasQueued() && l.sentCost < limit; l.sentCount++ {
			batch := l.batches[l.sentCount]
			if _, isProbing := batch.checkProbes(); isProbing && now.Sub(batch.createdAt) < maxProbeWait {
				awaitsProbe = true
				break
			}
			l.queuedCost, l.sentCost = l.queuedCost-batch.cost, l.sentCost+batch.cost
			f.addAttempt(batch)
		}
		if l.hasQueued() {
			if l.sentCost < granted.credits[i] && !awaitsProbe {
				f.scheduleStep(now, now)
			}
			break
		}
	}
	if len(f.attempts) == 0 {
		return
	}
	f.route.sendAttempts(f.attempts, now)
	clear(f.attempts)
	f.attempts = f.attempts[:0]
	if pause := max(granted.groupingDelay, time.Duration(granted.sessionCount)*batchIntervalPerSession); pause >= minGroupingDelay {
		// The next submission would otherwise move the timer, which wakes a thread.
		if f.nextSendAt = now.Add(pause); f.lanes[laneInteractive].meanCount > 1 {
			f.scheduleStep(f.nextSendAt, now)
		}
	}
}

// measureWriteDelay includes the lag of the cache's stream, whose cause can be a node that reports to no leader.
func (f *Forwarder) measureWriteDelay() time.Duration {
	if f.GetStreamAge == nil {
		return f.env.WriteDelay.GetOwn()
	}
	return max(f.env.WriteDelay.GetOwn(), f.GetStreamAge()-streaming.ComputeEjectionThreshold(f.env.Config.Load()))
}

func (f *Forwarder) addAttempt(batch *pendingBatch) {
	if !batch.isResolved {
		if !batch.mayCommit() {
			batch.KnownIndex = f.route.status.position
		}
		batch.ordinal++
		batch.needsChallenge, _ = batch.checkProbes()
	}
	batch.roundTrip = f.route.status.roundTrip + f.route.roundTrip
	next := batch.attempt
	next.writeDelay, next.sentAt = f.measureWriteDelay(), f.env.Clock.Now()
	next.Term, next.FirstPending = f.route.term, f.lanes[batch.getLane()].batches[0].Number
	if interactive := &f.lanes[laneInteractive]; batch.getLane() == laneBulk && interactive.sentCount > 0 {
		next.Predecessor = interactive.batches[interactive.sentCount-1].Number
	}
	f.attempts = append(f.attempts, next)
}

var refusals = map[Verdict]commit.Result{
	verdictExpired:    {Code: commit.CodeExpired, Reason: reasonDeadline},
	verdictOverloaded: {Code: commit.CodeOverloaded, Reason: "overloaded: the cluster receives more transactions than it can commit and apply"},
}

func (f *Forwarder) handleReply(reply *attemptReply) {
	if batch := f.recordReply(reply); batch != nil {
		f.reportResults(batch, reply.Results)
	}
}

// recordReply returns the batch that reply resolves, or nil.
func (f *Forwarder) recordReply(reply *attemptReply) *pendingBatch {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now, l := f.env.Clock.Now(), &f.lanes[reply.session&laneBulk]
	batch := l.findUnresolved(reply.number)
	if reply.Verdict == verdictChallenged {
		f.challengedAt = now
		f.answerChallenge(*reply, batch)
		return nil
	}
	if batch == nil {
		return nil
	}
	if reply.Verdict != VerdictApplied && reply.Verdict != VerdictIndeterminate {
		batch.failedCount++
	}
	if reply.Verdict == VerdictRejected || reply.Verdict == VerdictIndeterminate {
		if reply.ordinal == batch.ordinal && !f.needsResend {
			f.needsResend, f.nextSendAt = true, now.Add(resendDelay)
		}
		return nil
	}
	if reply.Verdict != VerdictApplied && batch.mayCommit() {
		return nil
	}
	l.resolveBatch(batch, refusals[reply.Verdict])
	if f.hasQueued() {
		f.scheduleSend(now)
	}
	return batch
}

func (f *Forwarder) reportResults(batch *pendingBatch, encodedResults []byte) {
	decoder := codec.NewDecoder(encodedResults)
	for _, entry := range batch.submissions {
		result := batch.failure
		if result.Code == commit.CodeNone && result.Decode(decoder.ReadBytes()) != nil {
			result = commit.Result{Code: commit.CodeUnconfirmed, Reason: "the source's reply has a malformed result"}
		}
		mayCommit := batch.failure.Code == commit.CodeNone || batch.mayCommit()
		if entry.mayBeWithdrawn && result.Outcome == commit.OutcomeInvalid && result.Code == commit.CodeNone {
			// An earlier attempt of the batch can have held the request.
			result, mayCommit = commit.Result{Code: commit.CodeUnconfirmed, Reason: reasonWithdrawn}, batch.ordinal > 1
		}
		f.reportResult(entry, mayCommit, result)
	}
	batch.submissions = nil
}
