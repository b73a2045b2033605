package write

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
	hasExpiry, isLimitedByExpiry bool
	isQueued                     bool
	// needsProbe says that another connection of the cache has overtaken it, and that its own can hide a close.
	needsProbe bool
	// precedesBacklog is passed on to its attempt.
	precedesBacklog bool
	// startsBatch says that its probe can need the reply of its predecessor, which a common batch would hold back.
	startsBatch bool
	// index is its position in sequence.
	index uint64
	// mayBeWithdrawn says that a confirmation has reported its connection as closed.
	mayBeWithdrawn bool
	// sentAfter is commit.Request.SentAfter.
	sentAfter  clock.Time
	connection commit.Connection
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

func (b *pendingBatch) hasExpired(now clock.Time, timeout time.Duration) bool {
	if b.ordinal > 0 {
		return now.Sub(b.createdAt) >= timeout
	}
	return now >= b.deadline || b.getLane() == laneBulk && now.Sub(b.createdAt) >= maxBulkWait
}

// lane is one session of a Forwarder.
type lane struct {
	session, lastNumber uint64
	// batches have consecutive Numbers, and the first is unresolved. sentCount of them have been sent.
	batches                         []*pendingBatch
	sentCount, queuedCost, sentCost int
	// meanBytes and meanCount are moving averages of the batches, with which a new one need not grow.
	meanBytes, meanCount int
}

func (l *lane) hasQueued() bool { return len(l.batches) > l.sentCount }

func (l *lane) addRequest(encodedRequest []byte, keyCount int, entry submission, deadline, now clock.Time) {
	var batch *pendingBatch
	if l.hasQueued() {
		batch = l.batches[len(l.batches)-1]
	}
	cost := keyCount*costPerKey + len(encodedRequest)
	if batch == nil || batch.isResolved || entry.startsBatch || batch.cost+cost > targetBatchCost || max(deadline, batch.latestDeadline).Sub(min(deadline, batch.deadline)) > maxDeadlineSpread {
		l.lastNumber++
		batch = &pendingBatch{attempt: attempt{Batch: Batch{Session: l.session, Number: l.lastNumber}, deadline: deadline, sentAfter: entry.sentAfter}, createdAt: now, latestDeadline: deadline}
		batch.Requests, batch.submissions = make([]byte, 0, l.meanBytes*3/2), make([]submission, 0, l.meanCount*3/2)
		l.batches = append(l.batches, batch)
	}
	batch.Requests, batch.submissions = codec.AppendBytes(batch.Requests, encodedRequest), append(batch.submissions, entry)
	batch.deadline, batch.latestDeadline = min(deadline, batch.deadline), max(deadline, batch.latestDeadline)
	batch.sentAfter = min(batch.sentAfter, entry.sentAfter)
	batch.precedesBacklog = batch.precedesBacklog || entry.precedesBacklog
	batch.cost += cost
	l.queuedCost += cost
	entry.sequence.pendingCounts[batch.getLane()]++
}

// findUnresolved returns the sent batch with number, or nil if it is resolved.
func (l *lane) findUnresolved(number uint64) *pendingBatch {
	if index := number + uint64(len(l.batches)) - l.lastNumber - 1; index < uint64(l.sentCount) && !l.batches[index].isResolved {
		return l.batches[index]
	}
	return nil
}

// resolveBatch cancels batch, which from then on only fills its Number. The caller reports its results after unlocking.
func (l *lane) resolveBatch(batch *pendingBatch, failure commit.Result) {
	for _, entry := range batch.submissions {
		entry.sequence.pendingCounts[batch.getLane()]--
		entry.sequence.resolvedCount++
	}
	if batch.ordinal > 0 {
		l.sentCost -= batch.cost
	} else {
		l.queuedCost -= batch.cost
	}
	l.meanBytes = (l.meanBytes + min(len(batch.Requests), targetBatchCost)) / 2
	l.meanCount = (l.meanCount + len(batch.submissions)) / 2
	batch.isResolved, batch.failure = true, failure
	batch.cancel()
	for len(l.batches) > 0 && l.batches[0].isResolved {
		l.batches, l.sentCount = l.batches[1:], max(0, l.sentCount-1)
	}
}
