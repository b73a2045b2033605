package routing

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	maxPooledRequestBytes = 64 << 10
	// maxCancellationDelay bounds how late a read notices a canceled context. It saves a select.
	maxCancellationDelay = 200 * time.Millisecond
)

// ReadOptions control one read.
type ReadOptions struct {
	// Peers are the candidates in order of preference. Ejected ones are tried last.
	Peers []*Peer
	// RemotePeerCount says that the last Peers are in other regions. They are ranked by round trip, and
	// precede the rest of the others after maxLocalAttempts.
	RemotePeerCount int
	// BackupPeers are further ones in other regions, for when all Peers are silent.
	BackupPeers []*Peer
	// HedgeDelay, plus its expected latency, is how long a peer may take before the next is asked too.
	HedgeDelay time.Duration
	// Timeout ends the read, unless its lookup.Batch has a shorter one.
	Timeout time.Duration
	// MaxReplies is how many peers may reply without a final answer before the read ends.
	MaxReplies int
	// IsFinal reports whether an answered item needs no other peer. Nil accepts every answer.
	IsFinal func(item *lookup.Item) bool
	// RequiresFresh makes only an answer within its own budget final, and ends the search for one at maxRefusalLatency.
	// Such a read has its lookup.ShedRank, and can be refused unsent while its peer sheds that rank.
	RequiresFresh bool
	// Budget is nil for that of the Pool.
	Budget *ShardBudget
}

// Read answers or refuses the items of batch at itemIndexes. An item keeps a final answer, or else the
// youngest, at or above its floor; values are in memory of their own. Concurrent reads of disjoint items
// of one batch are safe.
func (p *Pool) Read(ctx context.Context, batch *lookup.Batch, itemIndexes []int, options *ReadOptions) {
	p.StartBatchRead(ctx, batch, itemIndexes, options, nil).Finish(batch, itemIndexes)
}

// Read is the first attempt of a read. If its peer answers in time it uses no timer and no goroutine, and
// allocates only the reply. It ends with Accept, Finish, or a FinishWithoutRetry that reports true.
type Read struct {
	pool    *Pool
	request wire.ReadRequest
	// outcomes has space for the alarm and the reply.
	outcomes chan outcome
	// replyMemory belongs to the request's callback until that has had the reply.
	replyMemory []byte
	// isAbandoned says that the read has ended before the reply, which only updates the state of its peer.
	isAbandoned atomic.Bool
	readState
}

type readState struct {
	ctx     context.Context
	options *ReadOptions
	// budget is that of options, which the caller may reuse before a late reply.
	budget      *ShardBudget
	replyBuffer *[]byte
	timeout     time.Duration
	peer        *Peer
	// caller is nil if peer had no connection, so that nothing was sent.
	caller     *wire.Caller
	sentAt     clock.Time
	outcome    outcome
	hasOutcome bool
	// isHedgeAdmitted says that the RetryBudget has admitted the next attempt.
	isHedgeAdmitted bool
	// throttle, unless it is nil, has admitted the read with shedRank. isUnsent says that the client has refused it.
	throttle *throttle
	shedRank lookup.ShedRank
	isUnsent bool
	// onOutcome, if set, follows the first outcome of request.
	onOutcome func(isReply bool)
}

// outcome is the reply (payload), or the alarm or failure (err), of an attempt.
type outcome struct {
	attemptIndex int
	sentAt       clock.Time
	payload      []byte
	err          error
	progress     progress
}

// progress is the state of a read's items after a reply.
type progress uint8

const (
	progressUnknown progress = iota
	// progressAnswered says that every item has a final answer.
	progressAnswered
	// progressRefused says that the other items have a final refusal.
	progressRefused
	// progressShed says that the node has shed the read, and another may have capacity for it.
	progressShed
	// progressRetriable says that another peer might improve an item.
	progressRetriable
)

// StartBatchRead is StartRead for the items of batch at itemIndexes.
func (p *Pool) StartBatchRead(ctx context.Context, batch *lookup.Batch, itemIndexes []int, options *ReadOptions, replyBuffer *[]byte) *Read {
	timeout := min(options.Timeout, cmp.Or(batch.Timeout, options.Timeout))
	rank := lookup.ShedRank(lookup.ShedRankCount - 1)
	for _, i := range itemIndexes {
		rank = min(rank, batch.Items[i].ShedRank)
	}
	return p.StartRead(ctx, options, timeout, rank, replyBuffer, func(buffer []byte, timeout time.Duration) []byte {
		return appendRequest(buffer, batch, itemIndexes, timeout)
	})
}

func appendRequest(buffer []byte, batch *lookup.Batch, itemIndexes []int, timeout time.Duration) []byte {
	request := lookup.Batch{RequestHeader: batch.RequestHeader, Items: batch.Items}
	request.Timeout = timeout
	return lookup.AppendWriteFloors(request.AppendRequest(buffer, itemIndexes), batch.WriteFloors)
}

// limitTimeout returns a positive timeout that ends by the deadline of ctx.
func limitTimeout(ctx context.Context, timeout time.Duration) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline))
	}
	return max(1, timeout)
}

// StartRead sends the request that encode appends, with the lookup.Batch.Timeout that it is given. If
// replyBuffer is not nil, values can alias it, and it keeps the memory for the next read.
func (p *Pool) StartRead(
	ctx context.Context, options *ReadOptions, timeout time.Duration, rank lookup.ShedRank, replyBuffer *[]byte,
	encode func([]byte, time.Duration) []byte,
) *Read {
	r := p.prepareRead(ctx, options, timeout, replyBuffer, encode)
	if r.caller == nil {
		return r
	}
	if options.RequiresFresh && r.peer.estimateExcess(r.sentAt) > 0 {
		r.throttle, r.shedRank = &r.peer.throttle, rank
	}
	switch {
	case r.throttle != nil && !r.throttle.admitRead(rank, r.sentAt):
		r.refuseUnsent(admission.RefusalReason)
	case !r.peer.isWarming(r.sentAt) && r.caller.IsCongested():
		r.refuseUnsent("the connection to the cache is congested")
	case r.isShardCongested():
		r.refuseUnsent("the network to the shard's caches is congested")
	default:
		r.caller.QueueRead(&r.request)
	}
	return r
}

func (r *Read) refuseUnsent(reason string) {
	decoder := codec.NewDecoder(r.request.Payload)
	_, keyCount := lookup.ReadRequestHeader(&decoder)
	r.isUnsent = true
	r.receiveOutcome(lookup.AppendRefusal(nil, keyCount, lookup.CodeOverloaded, reason, lookup.NodeState{}), nil)
}

func (p *Pool) prepareRead(ctx context.Context, options *ReadOptions, timeout time.Duration, replyBuffer *[]byte, encode func([]byte, time.Duration) []byte) *Read {
	p.recordRead(options)
	r, _ := p.idleReads.Get().(*Read)
	if r == nil {
		r = &Read{pool: p, outcomes: make(chan outcome, 2)}
		r.request.Callback, r.request.PostponeAlarm = r.receiveReply, r.postponeAlarm
	}
	r.ctx, r.options, r.replyBuffer, r.timeout, r.sentAt = ctx, options, replyBuffer, timeout, p.clock.Now()
	r.budget = p.selectBudget(options)
	if r.peer = options.selectFirstPeer(r.sentAt); r.peer == nil {
		return r
	}
	if r.caller = r.peer.FindCaller(); r.caller == nil {
		return r
	}
	if replyBuffer != nil {
		// The memory returns only with the reply, because a late one is still copied into it.
		r.replyMemory, *replyBuffer = (*replyBuffer)[:0], nil
	}
	r.request.Payload = encode(r.request.Payload[:0], limitTimeout(ctx, timeout))
	r.request.AlarmDelay = max(1, min(options.computeHedgeDelay(r.peer), timeout))
	return r
}

func (r *Read) receiveReply(payload []byte, err error) {
	if err == nil {
		r.measureNetworkDelay(r.peer.observeReply(payload))
	}
	if !r.isAbandoned.Load() {
		r.receiveOutcome(payload, err)
	}
}

func (r *Read) receiveOutcome(payload []byte, err error) {
	onOutcome := r.onOutcome
	r.onOutcome = nil
	r.outcomes <- outcome{payload: append(r.replyMemory, payload...), err: err}
	if onOutcome != nil {
		onOutcome(err == nil)
	}
}

// postponeAlarm lets an overdue read sleep while it may not be hedged. In a client that is short of CPU every
// read is overdue, and waking them would make it later still.
func (r *Read) postponeAlarm() time.Duration {
	now := r.pool.clock.Now()
	elapsed := now.Sub(r.sentAt)
	ownDelay := elapsed - r.pool.discountStalls(elapsed)
	isOverdue := ownDelay == 0 || elapsed-ownDelay >= r.request.AlarmDelay
	if isOverdue {
		r.peer.recordOverdueRead(elapsed-ownDelay, r.budget.retries)
	}
	if r.isAbandoned.Load() || r.ctx.Err() != nil || elapsed >= r.timeout {
		return 0
	}
	r.isHedgeAdmitted = isOverdue && r.options.hasHedgeTarget(r.peer, elapsed-ownDelay, now) &&
		r.admitAttempt(selectHedgeLimit(elapsed-ownDelay))
	if r.isHedgeAdmitted || r.peer.IsSilent() {
		return 0
	}
	return min(elapsed, maxCancellationDelay, limitTimeout(r.ctx, r.timeout-elapsed))
}

// admitAttempt reports whether a hedge or a retry may start.
func (r *Read) admitAttempt(limit attemptLimit) bool {
	wasAdmitted := r.isHedgeAdmitted
	r.isHedgeAdmitted = false
	return wasAdmitted || r.pool.admitAttempt(r.options, limit)
}

// WaitForReply waits until the first peer replies, fails or is overdue. reply is empty unless it has replied.
func (r *Read) WaitForReply() (reply []byte, sentAt clock.Time) {
	switch canceled := r.ctx.Done(); {
	case r.hasOutcome || r.caller == nil:
	case canceled == nil || r.request.AlarmDelay <= maxCancellationDelay && limitTimeout(r.ctx, maxCancellationDelay) == maxCancellationDelay:
		r.outcome, r.hasOutcome = <-r.outcomes, true
	default:
		select {
		case r.outcome = <-r.outcomes:
			r.hasOutcome = true
		case <-canceled:
		}
	}
	return r.outcome.payload, r.sentAt
}

// GetClockMonitor returns that of the first peer, or nil if there is none.
func (r *Read) GetClockMonitor() *freshness.ClockMonitor {
	if r.peer == nil {
		return nil
	}
	return &r.peer.ClockMonitor
}

// Accept ends a read whose reply, which the caller has decoded, has a final answer for every key.
func (r *Read) Accept() {
	r.peer.recordWin()
	r.endWithFirstReply()
}

// AcceptOverload is Accept for a reply that refuses every key with lookup.CodeOverloaded. It does nothing and
// reports false if another peer may have capacity.
func (r *Read) AcceptOverload() bool {
	if r.handleOverload(r.peer) != progressRefused {
		return false
	}
	r.endWithFirstReply()
	return true
}

func (r *Read) endWithFirstReply() {
	r.pool.recordReadEnd(r.options, !r.isUnsent)
	r.release()
}

// handleOverload follows such a refusal from peer. A node that reports neither an excess nor shedding has refused for
// the read's size or for its own upstream, as the others of its region would.
func (r *Read) handleOverload(peer *Peer) progress {
	now := r.pool.clock.Now()
	excess := peer.estimateExcess(now)
	if excess == 0 && !peer.isShedding(now) {
		if !r.isUnsent && r.options.prefersRemotePeers() {
			return progressRetriable
		}
		return progressRefused
	}
	acceptsChargedRetry := func(other *Peer) bool { return other != peer && r.options.acceptsChargedRetry(other, now) }
	if r.options.hasShedReadTarget(now) || slices.ContainsFunc(r.options.Peers, acceptsChargedRetry) {
		return progressShed
	}
	if r.throttle == &peer.throttle && !r.isUnsent && excess >= minThrottleExcess &&
		now.Sub(r.sentAt) < maxThrottleLatency {
		r.throttle.recordShedRead(r.shedRank, now)
	}
	return progressRefused
}

// FinishWithoutRetry is Finish if the first peer's reply is on time and final. Otherwise it reports false.
func (r *Read) FinishWithoutRetry(batch *lookup.Batch, itemIndexes []int) bool {
	r.WaitForReply()
	if !r.hasOutcome {
		return false
	}
	r.outcome.sentAt = r.sentAt
	r.mergeReply(r.peer, &r.outcome, batch, itemIndexes)
	switch r.outcome.progress {
	case progressAnswered:
		r.Accept()
	case progressRefused:
		r.endWithFirstReply()
	default:
		return false
	}
	return true
}

// Finish waits until the items of batch at itemIndexes, which must be those of the request, are answered or refused.
func (r *Read) Finish(batch *lookup.Batch, itemIndexes []int) {
	if r.FinishWithoutRetry(batch, itemIndexes) {
		return
	}
	h := hedger{Read: r, batch: batch, itemIndexes: itemIndexes}
	h.run(r.ctx)
	if r.caller == nil || !h.attempts[0].isOpen {
		r.release()
	} else {
		r.isAbandoned.Store(true)
	}
}

// release needs a request that has ended or was never sent.
func (r *Read) release() {
	if r.replyBuffer != nil && r.hasOutcome {
		*r.replyBuffer = r.outcome.payload
	}
	r.replyMemory, r.readState = nil, (readState{})
	if cap(r.request.Payload) <= maxPooledRequestBytes {
		r.pool.idleReads.Put(r)
	}
}

// mergeReply gives each item the better of its answer and that of reply, and sets reply.progress or reply.err.
func (r *Read) mergeReply(peer *Peer, reply *outcome, batch *lookup.Batch, itemIndexes []int) {
	if reply.err != nil || reply.progress != progressUnknown {
		return
	}
	now, result, isOverloaded := r.pool.clock.Now(), progressAnswered, false
	isFinal := func(item *lookup.Item) bool {
		return item.State == lookup.StateAnswered && (batch.IsPinned || r.options.isFinalAnswer(item, now))
	}
	reply.err = lookup.DecodeMonitoredResponse(reply.payload, len(itemIndexes), reply.sentAt, &peer.ClockMonitor, func(position int, candidate lookup.Answer) {
		item := &batch.Items[itemIndexes[position]]
		if candidate.State == lookup.StateAnswered && candidate.AsOf < item.Floor {
			candidate.RefuseWithCode(lookup.CodeFloorNotReached, fmt.Sprintf("as_of=%d is below the session's floor=%d", candidate.AsOf, item.Floor))
		}
		// A final answer replaces even a younger one, so that the keys of one reply keep their common as-of.
		previous := item.Answer
		item.Answer = candidate
		if isFinal(item) {
			return
		}
		if previous.State == lookup.StateAnswered {
			item.Answer = previous
			if isFinal(item) {
				return
			}
			if candidate.State == lookup.StateAnswered && candidate.Moment >= previous.Moment {
				item.Answer = candidate
			}
		}
		isOverloaded = isOverloaded || candidate.Code == lookup.CodeOverloaded
		if isFinalRefusal(&candidate) {
			result = max(result, progressRefused)
		} else {
			result = progressRetriable
		}
	})
	if isOverloaded && result == progressRefused {
		result = r.handleOverload(peer)
	}
	if reply.err == nil {
		reply.progress = result
	}
}

func (o *ReadOptions) isFinalAnswer(item *lookup.Item, now clock.Time) bool {
	if o.RequiresFresh {
		status, _ := item.Classify(now, 0)
		return status == freshness.StatusFresh
	}
	return o.IsFinal == nil || o.IsFinal(item)
}

func isFinalRefusal(answer *lookup.Answer) bool {
	return answer.State == lookup.StateInvalid || answer.State == lookup.StateRefused && answer.Code.IsFinal()
}
