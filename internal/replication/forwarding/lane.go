package forwarding

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

const (
	// targetBatchCost closes a batch. It bounds how long one bulk batch occupies the source.
	targetBatchCost = 64 << 10
	// costPerKey is the work for one key, in the bytes that take the source as long.
	costPerKey = 64
	// maxLaneCost bounds the memory of a lane, apart from the transaction that passes it.
	maxLaneCost = 64 << 20
	// maxBatchSpan closes a batch, whose transactions all share the deadline of the first.
	maxBatchSpan = 50 * time.Millisecond
)

// submission is one transaction that waits for its result.
type submission struct {
	sequence *sequence
	onResult func(commit.Result)
	// mayBeRetry says that an earlier request with the same ID may have committed.
	mayBeRetry bool
}

// pendingBatch is a Batch from its first submission until its results.
type pendingBatch struct {
	Batch
	submissions []submission
	cost        int
	isBulk      bool
	createdAt   time.Time

	firstSentAt                  time.Time
	attemptCount, rejectionCount int
	isResolved                   bool
}

// mayCommit reports whether an attempt has taken effect or still can.
func (b *pendingBatch) mayCommit() bool { return b.attemptCount > b.rejectionCount }

func (b *pendingBatch) getBulkCost() int {
	if b.isBulk {
		return b.cost
	}
	return 0
}

// lane is a queue of batches that have no Number yet.
type lane struct {
	isBulk bool
	// timeout is how long a batch may wait. It leaves time for the commit within resultTimeout.
	timeout time.Duration
	batches []*pendingBatch
	cost    int
}

func (l *lane) addRequest(encodedRequest []byte, keyCount int, entry submission, now time.Time) {
	cost := len(encodedRequest) + keyCount*costPerKey
	var batch *pendingBatch
	if len(l.batches) > 0 {
		batch = l.batches[len(l.batches)-1]
	}
	if batch == nil || batch.cost+cost > targetBatchCost || now.Sub(batch.createdAt) > maxBatchSpan {
		batch = &pendingBatch{isBulk: l.isBulk, createdAt: now}
		l.batches = append(l.batches, batch)
	}
	batch.Requests = codec.AppendBytes(batch.Requests, encodedRequest)
	batch.submissions = append(batch.submissions, entry)
	batch.cost += cost
	l.cost += cost
	if l.isBulk {
		entry.sequence.queuedBulkCount++
	}
}

// popBatch removes the oldest batch, which must exist.
func (l *lane) popBatch() *pendingBatch {
	batch := l.batches[0]
	l.batches[0] = nil
	l.batches = l.batches[1:]
	l.cost -= batch.cost
	if l.isBulk {
		for _, entry := range batch.submissions {
			entry.sequence.queuedBulkCount--
		}
	}
	return batch
}
