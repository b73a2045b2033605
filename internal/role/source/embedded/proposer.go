package embedded

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/write"
)

const (
	// targetEntryBytes closes an entry.
	targetEntryBytes = 256 << 10
	// maxQueuedBytes bounds the batches that are not proposed yet.
	maxQueuedBytes = 64 << 20
	// maxRequestIDCount bounds the memory for request IDs. It is the retention of 670,000 IDs a second.
	maxRequestIDCount = 64 << 20
	// maxRetainedEntryBytes bounds the buffers that later entries reuse.
	maxRetainedEntryBytes = 2 * targetEntryBytes
)

// proposal is the batches of one entry with the calls that wait for them.
type proposal struct {
	batches   []byte
	waiters   []func(write.Reply)
	createdAt time.Time
}

func (p *proposal) answerAll(verdict write.Verdict) {
	for _, onReply := range p.waiters {
		onReply(write.Reply{Verdict: verdict})
	}
}

// proposalQueue holds each batch from its arrival until its reply. No waiter runs under its mutex.
type proposalQueue struct {
	// wakeups signals a new proposal, and pauseEnds one that follows a full one or a commit.
	wakeups, pauseEnds chan struct{}

	mutex sync.Mutex
	// A commit after minPauseEnd ends the pause. It is zero outside one.
	minPauseEnd time.Time
	isStopped   bool
	queued      []*proposal
	queuedBytes int
	proposed    map[uint64]*proposal
	// spareBatches is an empty buffer for the next proposal.
	spareBatches []byte
}

// CommitBatch implements write.Database.
func (d *Database) CommitBatch(encodedBatch []byte, onReply func(write.Reply)) {
	// Only an entry expires request IDs, so a full table causes empty entries.
	isFull := d.machine.requests.idCount.Load() >= maxRequestIDCount
	if isFull {
		d.proposals.addBatch(nil, nil)
	}
	if isFull || !d.proposals.addBatch(encodedBatch, onReply) {
		d.rejectionCount.Inc()
		go onReply(write.Reply{Verdict: write.VerdictRejected})
	}
}

// addBatch reports whether it queued the batch. With a nil onReply it only makes sure that an entry follows.
func (q *proposalQueue) addBatch(encodedBatch []byte, onReply func(write.Reply)) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isStopped || q.queuedBytes >= maxQueuedBytes {
		return false
	}
	if len(q.queued) == 0 || len(q.queued[len(q.queued)-1].batches) >= targetEntryBytes {
		q.queued = append(q.queued, &proposal{batches: q.spareBatches, createdAt: time.Now()})
		q.spareBatches = nil
		watch.SendSignal(q.wakeups)
		if len(q.queued) > 1 {
			watch.SendSignal(q.pauseEnds)
		}
	}
	if onReply != nil {
		last := q.queued[len(q.queued)-1]
		last.batches, last.waiters = codec.AppendBytes(last.batches, encodedBatch), append(last.waiters, onReply)
		q.queuedBytes += len(encodedBatch)
	}
	return true
}

// pauseProposals returns after about the entry interval of latencies. An earlier entry commits at about that time,
// and ends the pause, so that one wakeup and one message serve both entries (journal/wakeups.md). So does a full entry,
// because a longer pause would turn a feed into bursts. It reports whether either did, which is followsCommit of the
// next call.
func (q *proposalQueue) pauseProposals(timer *watch.Timer, latencies *latencyEstimator, followsCommit bool) bool {
	interval, entryCount := latencies.computeEntryInterval()
	if interval == 0 {
		return false
	}
	q.setMinPauseEnd(time.Now().Add(interval * 13 / 16))
	defer q.setMinPauseEnd(time.Time{})
	// The margins of one round trip cover the followers' syncs. A commit must not tie with the timer that preceded it.
	margin := interval / 4
	if !followsCommit {
		margin /= time.Duration(entryCount)
	}
	timer.Reset(interval + margin)
	defer timer.Stop()
	select {
	case <-timer.C:
		return false
	case <-q.pauseEnds:
		return true
	}
}

func (q *proposalQueue) setMinPauseEnd(minPauseEnd time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.minPauseEnd = minPauseEnd
}

// handleCommit is consensus.Node.OnCommit.
func (q *proposalQueue) handleCommit() (isProposing bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.minPauseEnd.IsZero() || time.Now().Before(q.minPauseEnd) {
		return false
	}
	watch.SendSignal(q.pauseEnds)
	return len(q.queued) > 0
}

// startProposal moves the oldest queued proposal to the proposed ones, because it can be applied
// before Propose returns. It appends the entry with its batches to buffer. ok is false if none is queued.
func (q *proposalQueue) startProposal(buffer []byte, header entry) (encodedEntry []byte, ok bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.queued) == 0 {
		q.queuedBytes = 0
		return nil, false
	}
	next := q.queued[0]
	q.queued[0] = nil
	q.queued = q.queued[1:]
	q.queuedBytes -= len(next.batches)
	q.proposed[header.proposalID] = next
	header.batches, next.batches = next.batches, nil
	if cap(header.batches) <= maxRetainedEntryBytes {
		q.spareBatches = header.batches[:0]
	}
	return header.appendTo(buffer), true
}

func (q *proposalQueue) takeProposal(id uint64) *proposal {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := q.proposed[id]
	delete(q.proposed, id)
	return taken
}

func (d *Database) answerProposals(applied []appliedProposal) {
	defer d.latencies.recordApplyEnd()
	for _, outcome := range applied {
		if taken := d.proposals.takeProposal(outcome.id); taken != nil {
			d.latencies.recordProposal(taken.createdAt)
			for i, onReply := range taken.waiters {
				onReply(outcome.replies[i])
			}
		}
	}
}

// abandonProposals answers the entries in the log, whose fate this member may never learn.
func (q *proposalQueue) abandonProposals(isStopped bool) {
	q.mutex.Lock()
	abandoned := q.proposed
	q.proposed, q.isStopped = map[uint64]*proposal{}, isStopped
	q.mutex.Unlock()
	for _, waiting := range abandoned {
		waiting.answerAll(write.VerdictIndeterminate)
	}
}

// proposeEntries is the group commit: batches that arrive during one Propose, or the pause after it,
// share the next entry.
func (d *Database) proposeEntries(ctx context.Context) error {
	// An entry from before a restart must not answer a new proposal. Zero is the ID of empty entries.
	proposalID := rand.Uint64()>>1 + 1
	leadership, changed := d.WatchLeadership()
	timer, followsCommit := watch.NewTimer(0), false
	for isStopped := false; !isStopped; {
		select {
		case <-d.proposals.wakeups:
		case <-changed:
		case <-ctx.Done():
			isStopped = true
		}
		previous := leadership
		if leadership, changed = d.WatchLeadership(); leadership != previous || isStopped {
			d.proposals.abandonProposals(isStopped)
		}
		for d.proposeEntry(proposalID, leadership.Term) {
			proposalID++
		}
		followsCommit = d.proposals.pauseProposals(timer, &d.latencies, followsCommit)
	}
	return nil
}

// proposeEntry reports whether a proposal was queued.
func (d *Database) proposeEntry(proposalID, term uint64) bool {
	header := entry{proposalID: proposalID, proposerID: d.proposerID, expireThrough: freshness.CommitIndex(d.expireThrough.Load())}
	encodedEntry, ok := d.proposals.startProposal(d.entryBuffer, header)
	if !ok {
		return false
	}
	if cap(encodedEntry) <= maxRetainedEntryBytes {
		d.entryBuffer = encodedEntry[:0]
	}
	if _, err := d.node.Propose(term, encodedEntry); err != nil {
		rejected := d.proposals.takeProposal(proposalID)
		d.rejectionCount.Add(float64(len(rejected.waiters)))
		rejected.answerAll(write.VerdictRejected)
	}
	return true
}
