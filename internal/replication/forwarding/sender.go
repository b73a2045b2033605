package forwarding

import (
	"context"
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/replication/stream"
)

const (
	// expiryInterval separates two searches for batches past their deadline.
	expiryInterval = 25 * time.Millisecond
	// resendDelay follows a rejection, so that an overloaded or deposed leader is not flooded.
	resendDelay = 20 * time.Millisecond
	// silenceTimeout ends the connection to a leader that answers no batch.
	silenceTimeout = 2 * time.Second
	// Unanswered batches are limited in cost, below the backlog limit of a connection, and in number.
	maxInFlightCost  = 32 << 20
	maxInFlightCount = 8192
	// maxPacingCredit is how much lateness of its timer the bulk lane may make up for.
	maxPacingCredit = 5 * time.Millisecond

	reasonStopped = "the cache is stopping"
)

// failure is a batch that ends without a reply.
type failure struct {
	batch     *pendingBatch
	mayCommit bool
	reason    string
}

// runSender is the only goroutine that numbers and sends batches. Submissions that arrive while it
// works share the next batch.
func (f *Forwarder) runSender(ctx context.Context) {
	timer := time.NewTimer(expiryInterval)
	defer timer.Stop()
	var streamAge time.Duration
	var measuredAt time.Time
	for isStopped := false; !isStopped; {
		select {
		case <-f.wakeups:
		case <-timer.C:
		case <-ctx.Done():
			isStopped = true
		}
		now := time.Now()
		if f.GetStreamAge != nil && now.Sub(measuredAt) >= expiryInterval && f.hasQueuedBulk() {
			streamAge, measuredAt = f.GetStreamAge(), now
		}
		f.mutex.Lock()
		f.isStopped = isStopped
		failures := f.expireBatches(now)
		previousNumber, pause := f.lastNumber, time.Duration(0)
		if f.sendBatches(now, streamAge); f.lastNumber != previousNumber {
			pause = f.computeSendPause()
		}
		if len(f.inFlight)+len(f.interactive.batches)+len(f.bulk.batches) > 0 {
			timer.Reset(f.computeWait(now))
		}
		f.mutex.Unlock()
		for _, failed := range failures {
			for _, entry := range failed.batch.submissions {
				f.reportFailure(entry, failed.mayCommit, failed.reason)
			}
		}
		f.sleepAndRecordDelay(pause)
	}
}

// sleepAndRecordDelay tells the window how late the sender woke up.
func (f *Forwarder) sleepAndRecordDelay(pause time.Duration) {
	if pause == 0 {
		return
	}
	start := time.Now()
	time.Sleep(pause)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.window.recordSchedulingDelay(time.Since(start) - pause)
}

func (f *Forwarder) hasQueuedBulk() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.bulk.batches) > 0
}

func (f *Forwarder) computeWait(now time.Time) time.Duration {
	wait := f.nextExpiryAt.Sub(now)
	for _, dueAt := range []time.Time{f.resumeAt, f.nextBulkAt} {
		if dueAt.After(now) {
			wait = min(wait, dueAt.Sub(now))
		}
	}
	return wait
}

// expireBatches resolves the batches past their deadline, or all of them once the Forwarder stops.
func (f *Forwarder) expireBatches(now time.Time) []failure {
	if now.Before(f.nextExpiryAt) && !f.isStopped {
		return nil
	}
	f.nextExpiryAt = now.Add(expiryInterval)
	var failures []failure
	for _, batch := range f.inFlight {
		if !batch.isResolved && (f.isStopped || now.Sub(batch.createdAt) >= resultTimeout) {
			failures = append(failures, failure{batch, batch.mayCommit(), f.describeTimeout(batch, resultTimeout)})
		}
	}
	for _, queue := range []*lane{&f.interactive, &f.bulk} {
		for len(queue.batches) > 0 && (f.isStopped || now.Sub(queue.batches[0].createdAt) >= queue.timeout) {
			batch := queue.popBatch()
			failures = append(failures, failure{batch, false, f.describeTimeout(batch, queue.timeout)})
		}
	}
	for _, failed := range failures {
		f.resolveBatch(failed.batch)
	}
	return failures
}

func (f *Forwarder) describeTimeout(batch *pendingBatch, timeout time.Duration) string {
	switch {
	case f.isStopped:
		return reasonStopped
	case batch.mayCommit():
		return fmt.Sprintf("the source did not confirm the commit within %v", timeout)
	case f.leader.caller == nil:
		return fmt.Sprintf("no source leader was reachable within %v", timeout)
	default:
		return fmt.Sprintf("overloaded: leader=%s did not take the transaction within %v", f.leader.name, timeout)
	}
}

// restartSending makes the sender send every unresolved batch again, in order, from resumeAt.
func (f *Forwarder) restartSending(resumeAt time.Time) {
	f.epoch++
	f.resumeAt = resumeAt
	f.wakeSender()
}

func (f *Forwarder) sendBatches(now time.Time, streamAge time.Duration) {
	if f.leader.caller == nil || now.Before(f.resumeAt) || f.leader.caller.GetCloseCause() != nil {
		return
	}
	if f.sentEpoch != f.epoch {
		f.sentEpoch = f.epoch
		for _, batch := range f.inFlight {
			if !batch.isResolved {
				f.resendCount.Inc()
				f.sendAttempt(batch)
			}
		}
	}
	for f.inFlightCost < maxInFlightCost && len(f.inFlight) < maxInFlightCount {
		batch := f.selectBatch(now, streamAge)
		if batch == nil {
			return
		}
		if len(f.inFlight) == 0 {
			f.lastReplyAt = now
		}
		f.lastNumber++
		batch.Session, batch.Number, batch.firstSentAt = f.session, f.lastNumber, now
		f.inFlight = append(f.inFlight, batch)
		f.inFlightCost += batch.cost
		f.inFlightBulkCost += batch.getBulkCost()
		f.sendAttempt(batch)
	}
}

// selectBatch removes the next batch from its lane, or returns nil if none may leave now.
func (f *Forwarder) selectBatch(now time.Time, streamAge time.Duration) *pendingBatch {
	if len(f.interactive.batches) > 0 {
		return f.interactive.popBatch()
	}
	lagThreshold := stream.ComputeLagThreshold(f.env.Config.Load().Paths[0].Limits.Budget)
	// A pause that a lag caused ends with the lag.
	if latest := now.Add(f.window.getBaseLatency()); streamAge <= lagThreshold && f.nextBulkAt.After(latest) {
		f.nextBulkAt = latest
	}
	if len(f.bulk.batches) == 0 || now.Before(f.nextBulkAt) || f.inFlightBulkCost >= f.window.limit {
		return nil
	}
	batch := f.bulk.popBatch()
	if earliest := now.Add(-maxPacingCredit); f.nextBulkAt.Before(earliest) {
		f.nextBulkAt = earliest
	}
	lagDelay := computeLagDelay(batch.cost, len(f.env.Topology.Load().Nodes), streamAge, lagThreshold)
	f.nextBulkAt = f.nextBulkAt.Add(max(f.window.computePacingDelay(batch.cost), lagDelay))
	return batch
}

// sendAttempt closes the connection if the batch cannot be queued on it; the next one starts an epoch.
func (f *Forwarder) sendAttempt(batch *pendingBatch) {
	caller, epoch := f.leader.caller, f.epoch
	batch.FirstPending = f.inFlight[0].Number
	if !batch.mayCommit() {
		batch.KnownIndex = f.knownIndex
	}
	_, err := caller.StartCall(methodCommitBatch, batch.AppendTo, func(payload []byte, err error) {
		var reply receivedReply
		if err == nil {
			reply, err = decodeReply(payload, len(batch.submissions))
		}
		if err != nil {
			caller.CloseWithCause(err)
		} else if f.recordReply(batch, epoch, reply) {
			f.reportResults(batch, reply.results)
		}
	})
	if err != nil {
		caller.CloseWithCause(err)
		return
	}
	batch.attemptCount++
}

// recordReply reports whether the reply to an attempt of epoch resolved batch.
func (f *Forwarder) recordReply(batch *pendingBatch, epoch uint64, reply receivedReply) bool {
	now := time.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.knownIndex = max(f.knownIndex, reply.position)
	if epoch == f.epoch {
		f.lastReplyAt = now
	}
	if batch.isResolved {
		return false
	}
	if reply.verdict != VerdictApplied {
		if reply.verdict == VerdictRejected {
			batch.rejectionCount++
		}
		if epoch == f.epoch {
			f.restartSending(now.Add(resendDelay))
		}
		return false
	}
	if batch.attemptCount == 1 && epoch == f.epoch {
		f.window.recordReply(batch.firstSentAt, now, reply.queueing, batch.getBulkCost())
	}
	f.resolveBatch(batch)
	if len(f.interactive.batches)+len(f.bulk.batches) > 0 {
		f.wakeSender()
	}
	return true
}

// resolveBatch releases what batch holds. The caller reports its results after unlocking.
func (f *Forwarder) resolveBatch(batch *pendingBatch) {
	batch.isResolved, batch.Requests = true, nil
	for _, entry := range batch.submissions {
		entry.sequence.pendingCount--
	}
	if batch.Number != 0 {
		f.inFlightCost -= batch.cost
		f.inFlightBulkCost -= batch.getBulkCost()
	}
	for len(f.inFlight) > 0 && f.inFlight[0].isResolved {
		f.inFlight[0] = nil
		f.inFlight = f.inFlight[1:]
	}
}

func (f *Forwarder) reportResults(batch *pendingBatch, results []commit.Result) {
	var counts [len(f.outcomeCounts)]int
	for _, result := range results {
		counts[result.Outcome]++
	}
	for outcome, count := range counts {
		if count > 0 {
			f.outcomeCounts[outcome].Add(float64(count))
		}
	}
	for i, entry := range batch.submissions {
		entry.onResult(results[i])
	}
}
