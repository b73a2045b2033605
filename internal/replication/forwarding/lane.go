package forwarding

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

// The lanes, in the order of priority.
const (
	laneInteractive = iota
	laneBulk
	laneCount
)

const (
	// targetBatchCost closes a batch. It bounds how long one bulk batch occupies the source.
	targetBatchCost = 32 << 10
	// costPerKey is the work for one key, in the bytes that take the source as long.
	costPerKey = 64
	// maxLaneCost bounds the unsent batches of a lane, apart from the transaction that passes it.
	maxLaneCost = 64 << 20
	// maxDeadlineSpread closes a batch, whose transactions all share the earliest deadline.
	maxDeadlineSpread = 100 * time.Millisecond
	// maxBulkWait leaves a bulk batch time in the leader's queue, where it would otherwise expire after its transfer.
	maxBulkWait = 1400 * time.Millisecond
)

// submission is one transaction that waits for its result.
type submission struct {
	sequence *sequence
	onResult func(commit.Result)
	// mayBeRetry says that an earlier request with the same ID may have committed.
	mayBeRetry bool
	// isLimitedByExpiry says that commit.Request.Expiry set the deadline.
	isLimitedByExpiry bool
}

// pendingBatch is a Batch from its first submission until its results. Its ordinal counts its attempts.
type pendingBatch struct {
	attempt
	submissions               []submission
	createdAt, latestDeadline clock.Time
	// failedCount is the number of attempts that never take effect.
	failedCount uint64
	isResolved  bool
	// failure has a Code if the batch ends without results from the source.
	failure commit.Result
}

// mayCommit reports whether an attempt has taken effect or still can.
func (b *pendingBatch) mayCommit() bool { return b.ordinal > b.failedCount }

func (b *pendingBatch) isTooOldToSend(now clock.Time) bool {
	return now >= b.deadline || b.getLane() == laneBulk && now.Sub(b.createdAt) >= maxBulkWait
}

// lane is one session of a Forwarder.
type lane struct {
	session, lastNumber uint64
	// queued batches have no Number yet. sent batches have consecutive ones, and the first is unresolved.
	queued, sent         []*pendingBatch
	queuedCost, sentCost int
	// The next batch starts with the capacity that the last sent one needed.
	lastByteCount, lastSubmissionCount int
}

func (l *lane) addRequest(encodedRequest []byte, keyCount int, entry submission, deadline, now clock.Time) {
	var batch *pendingBatch
	if len(l.queued) > 0 {
		batch = l.queued[len(l.queued)-1]
	}
	cost := keyCount * costPerKey
	if batch == nil || batch.cost+cost+len(encodedRequest) > targetBatchCost ||
		max(deadline, batch.latestDeadline).Sub(min(deadline, batch.deadline)) > maxDeadlineSpread {
		batch = &pendingBatch{attempt: attempt{Batch: Batch{Session: l.session}, deadline: deadline}, createdAt: now, latestDeadline: deadline}
		batch.Requests, batch.submissions = make([]byte, 0, l.lastByteCount), make([]submission, 0, l.lastSubmissionCount)
		l.lastByteCount, l.lastSubmissionCount = 0, 0
		l.queued = append(l.queued, batch)
	}
	cost -= len(batch.Requests)
	batch.Requests = codec.AppendBytes(batch.Requests, encodedRequest)
	cost += len(batch.Requests)
	batch.deadline, batch.latestDeadline = min(deadline, batch.deadline), max(deadline, batch.latestDeadline)
	batch.submissions = append(batch.submissions, entry)
	batch.cost += cost
	l.queuedCost += cost
	entry.sequence.pendingCounts[batch.getLane()]++
}

// popQueued removes the oldest queued batch, which must exist.
func (l *lane) popQueued() *pendingBatch {
	batch := l.queued[0]
	l.queued[0] = nil
	l.queued = l.queued[1:]
	l.queuedCost -= batch.cost
	return batch
}

// numberBatch moves the oldest queued batch to the sent ones.
func (l *lane) numberBatch() *pendingBatch {
	batch := l.popQueued()
	l.lastByteCount, l.lastSubmissionCount = min(len(batch.Requests), targetBatchCost), len(batch.submissions)
	l.lastNumber++
	batch.Number = l.lastNumber
	l.sent = append(l.sent, batch)
	l.sentCost += batch.cost
	return batch
}

// findUnresolved returns the sent batch with number, or nil if it is resolved.
func (l *lane) findUnresolved(number uint64) *pendingBatch {
	if index := number + uint64(len(l.sent)) - l.lastNumber - 1; index < uint64(len(l.sent)) && !l.sent[index].isResolved {
		return l.sent[index]
	}
	return nil
}

// resolveBatch releases what batch holds, and returns it. The caller reports its results after unlocking.
func (l *lane) resolveBatch(batch *pendingBatch) *pendingBatch {
	batch.isResolved, batch.Requests = true, nil
	for _, entry := range batch.submissions {
		entry.sequence.pendingCounts[batch.getLane()]--
	}
	if batch.Number != 0 {
		l.sentCost -= batch.cost
	}
	for len(l.sent) > 0 && l.sent[0].isResolved {
		l.sent[0] = nil
		l.sent = l.sent[1:]
	}
	return batch
}
