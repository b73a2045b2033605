package routing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// maxRefusalLatency is when a read with ReadOptions.RequiresFresh settles for a refusal or a degraded
// answer that it has. It covers a dial, two handshakes and a read over a round trip of 80 ms.
const maxRefusalLatency = 450 * time.Millisecond

// hedgeDialDelay is how long a read waits before a hedge opens a connection to another region, or before it opens
// one while the read itself waits for a handshake. Each handshake costs both ends as much as many reads.
const hedgeDialDelay = 250 * time.Millisecond

// lateHedgeDelay is how long a read waits before its hedges get lateHedgeLimit. The hedges of reads that are only
// overdue use up their limit on a starved or warming node, and the other reads would wait there for their timeout.
const lateHedgeDelay = 300 * time.Millisecond

// computeHedgeDelay bounds the peer's part, because the round trip of a new connection can include a long queue.
func (o *ReadOptions) computeHedgeDelay(peer *Peer) time.Duration {
	return o.HedgeDelay + min(peer.estimateMaxLatency(), lateHedgeDelay+maxBacklogAllowance)
}

func selectHedgeLimit(elapsed time.Duration) attemptLimit {
	if elapsed >= lateHedgeDelay {
		return lateHedgeLimit
	}
	return hedgeLimit
}

var errNoPeer = errors.New("no node holds the key")

// hedger continues a read whose first attempt was late, failed, or was not final. A further attempt is one of:
//   - a failover from a peer that has failed, or has shed a read for which another has capacity, which adds no load
//     and is free;
//   - a failover from a silent peer, whose request may still be in a queue, so it adds to the RetryBudget's debt;
//   - a hedge of an overdue attempt, which the RetryBudget must admit. It goes only to spare capacity, and is
//     refunded if it wins against a node that has reported an excess, or after lateHedgeDelay;
//   - a retry after another reply, which the circuitBreaker must admit too. If it succeeds, the read
//     has only moved off a stale node, and the budget is refunded. Otherwise it is charged twice.
type hedger struct {
	*Read
	batch       *lookup.Batch
	itemIndexes []int

	attempts []attempt
	cancels  []context.CancelFunc
	// laterOutcomes receives those of all attempts but the request of Read.
	laterOutcomes chan outcome
	// hedgeAt is the elapsed time at which the latest attempt is overdue.
	hedgeAt                            time.Duration
	startedAt                          time.Time
	replyCount, retryCount, hedgeCount int
	// isRefused says that a reply has forbidden further attempts, and isShed that they may go only to spare capacity.
	isRefused, isShed, isAnswered bool
	hasRedialed, hasLateHedge     bool
	// failure is the cause to give for items that no peer has answered or refused.
	failure error
}

type attempt struct {
	peer               *Peer
	itemIndexes        []int
	isOpen, hasReplied bool
	// isUnsent says that the attempt has failed with wire.ErrNotSent.
	isUnsent bool
	// wasShed says that its reply had progressShed.
	wasShed bool
	// isCharged says that it has added to the RetryBudget's debt.
	isCharged bool
	// startedAt is an elapsed time. The attempt is overdue hedgeDelay later.
	startedAt, hedgeDelay time.Duration
}

func (a attempt) mayReply() bool { return a.isOpen && !a.peer.IsSilent() }

func (h *hedger) run(ctx context.Context) {
	h.startedAt, h.failure = time.Now().Add(-h.pool.clock.Now().Sub(h.sentAt)), errNoPeer
	if h.caller != nil {
		h.attempts = []attempt{{peer: h.peer, itemIndexes: h.itemIndexes, isOpen: true, hedgeDelay: h.request.AlarmDelay}}
	} else if h.peer != nil {
		h.startAttempt(ctx, h.peer, false)
	}
	for isEnded := h.peer == nil || h.hasOutcome && h.recordOutcome(&h.outcome); !isEnded; {
		isEnded = h.advance(ctx)
	}
	for _, cancel := range h.cancels {
		cancel()
	}
	h.pool.recordReadEnd(h.options, h.isAnswered || h.replyCount > 0 && !h.isUnsent)
	budget := h.budget
	if h.hedgeCount > 0 && h.isAnswered && (h.isShed || h.attempts[0].isOpen) &&
		(h.hasLateHedge || h.peer.estimateExcess(h.pool.clock.Now()) > 0) {
		budget.retries.settleRetries(h.hedgeCount, true)
	}
	if h.retryCount > 0 {
		budget.retries.settleRetries(h.retryCount, h.isAnswered)
		budget.breaker.recordOutcome(h.isAnswered)
	}
	for _, i := range h.itemIndexes {
		if item := &h.batch.Items[i]; item.State == lookup.StatePending {
			item.RefuseWithCode(classifyFailure(h.failure), h.failure.Error())
		}
	}
}

// timeoutError is the end of a read's own time, as opposed to that of a dial or a ping.
type timeoutError struct{ error }

func classifyFailure(failure error) lookup.Code {
	if _, isTimeout := errors.AsType[timeoutError](failure); isTimeout {
		return lookup.CodeDeadlineExceeded
	}
	if errors.Is(failure, wire.ErrUnauthorized) {
		return lookup.CodeUnauthorized
	}
	return lookup.CodeUnavailable
}

// advance starts the attempt that is due, if any, handles the next event, and reports whether the read has ended.
func (h *hedger) advance(ctx context.Context) (isEnded bool) {
	elapsed := time.Since(h.startedAt)
	if ctx.Err() != nil {
		h.failure = ctx.Err()
		return true
	}
	if elapsed >= h.timeout {
		h.recordTimeout(elapsed)
		return true
	}
	_, linkChanged := h.attempts[len(h.attempts)-1].peer.link.Watch()
	if h.startDueAttempt(ctx, elapsed) {
		return false
	}
	if !slices.ContainsFunc(h.attempts, func(a attempt) bool { return a.mayReply() || a.isOpen && h.replyCount == 0 }) {
		return !h.retryAfterRedial(ctx, elapsed)
	}
	var next outcome
	select {
	case next = <-h.outcomes:
		next.sentAt = h.sentAt
	case next = <-h.laterOutcomes:
	case <-time.After(min(h.hedgeAt, h.timeout) - elapsed):
		return false
	case <-linkChanged:
		return false
	case <-ctx.Done():
		return false
	}
	return h.recordOutcome(&next)
}

// retryAfterRedial reports whether it has started an attempt at a peer that has returned since its last dial.
// It runs only once no peer of any region is left, or the only reply is such as a stopping node gives.
func (h *hedger) retryAfterRedial(ctx context.Context, elapsed time.Duration) bool {
	isUnavailable := func(i int) bool {
		return h.batch.Items[i].State == lookup.StateRefused && h.batch.Items[i].Code == lookup.CodeUnavailable
	}
	isRetry := h.replyCount > 0
	if h.hasRedialed || isRetry && (h.replyCount > 1 || h.options.MaxReplies == 1 || h.isRefused || h.isShed ||
		!slices.ContainsFunc(h.itemIndexes, isUnavailable)) {
		return false
	}
	h.hasRedialed = true
	timeout := redialDelay
	if h.options.RequiresFresh {
		// A client's refusal is final, and the handshake of a node that has just started can exceed redialDelay.
		timeout = max(timeout, maxRefusalLatency-elapsed)
	}
	dialCtx, cancel := context.WithTimeout(ctx, min(timeout, h.timeout-elapsed))
	defer cancel()
	peers := slices.DeleteFunc(slices.Concat(h.options.Peers, h.options.BackupPeers), func(peer *Peer) bool {
		isUnsent := slices.ContainsFunc(h.attempts, func(a attempt) bool { return a.peer == peer && a.isUnsent })
		// A retry skips a peer that is down.
		isRedialed := (isUnsent || isRetry) && peer.requestRedial(peer.link.Load(), h.startedAt)
		return !isUnsent && !isRedialed
	})
	for _, peer := range peers {
		if peer.waitForRedial(dialCtx, h.startedAt) {
			h.startAttempt(ctx, peer, isRetry)
			return true
		}
	}
	return false
}

func (h *hedger) recordTimeout(elapsed time.Duration) {
	h.failure = fmt.Errorf("no reply from address=%s within %v", h.peer.Address, h.timeout)
	if h.options.RequiresFresh {
		// Only a client's timeout is final. After that of a cache's upstream, the client can ask another cache.
		if h.failure = (timeoutError{h.failure}); h.replyCount == 0 {
			h.budget.congestion.recordTimeout(h.pool.clock.Now())
		}
	}
	for _, attempt := range h.attempts {
		if attempt.isOpen && h.pool.discountStalls(elapsed) >= max(h.options.HedgeDelay, elapsed/2) {
			attempt.peer.recordLoss(lateLossScore)
		}
	}
}

func (h *hedger) startDueAttempt(ctx context.Context, elapsed time.Duration) (isStarted bool) {
	latest, isOverdue := h.attempts[len(h.attempts)-1], elapsed >= h.hedgeAt
	runningTime := h.pool.discountStalls(elapsed)
	if isOverdue {
		waited := elapsed - latest.startedAt
		isOverdue = h.isHedgeAdmitted || h.pool.discountStalls(waited) >= min(waited, latest.hedgeDelay)
		// An attempt that is denied now is considered again with a bounded backoff.
		h.hedgeAt = elapsed + min(elapsed, hedgeDialDelay/2) + max(h.options.HedgeDelay, time.Millisecond)
		if latest.isOpen && isOverdue {
			latest.peer.recordOverdueRead(runningTime, h.budget.retries)
		}
	}
	if h.isRefused || h.replyCount >= h.options.MaxReplies || latest.mayReply() && !isOverdue {
		return false
	}
	isRetry := h.replyCount > 0
	mayFailOver := !latest.hasReplied && !latest.mayReply()
	now := h.pool.clock.Now()
	hasSpareCapacity := h.isShed && h.options.hasShedReadTarget(now)
	next := h.selectPeer(isRetry, runningTime, func(peer *Peer) bool {
		switch {
		case h.isShed:
			return peer.acceptsShedRead(now) || !hasSpareCapacity && h.options.acceptsChargedRetry(peer, now)
		case isRetry || mayFailOver:
			return true
		}
		return h.options.acceptsHedge(peer, h.peer, runningTime, now)
	})
	if next == nil {
		return false
	}
	isFailover := mayFailOver && (!latest.isOpen || !next.IsSilent()) || latest.wasShed && hasSpareCapacity
	if !isFailover && !h.chargeAttempt(isRetry && (!h.isShed || latest.hasReplied), runningTime) {
		return false
	}
	isDuplicate := isFailover && latest.isOpen && latest.peer.IsConnected()
	if isDuplicate && !h.admitAttempt(failoverLimit) {
		return false
	}
	h.startAttempt(ctx, next, isRetry)
	h.attempts[len(h.attempts)-1].isCharged = !isFailover || isDuplicate
	return true
}

// chargeAttempt reports whether a retry, or else a hedge, may start.
func (h *hedger) chargeAttempt(isRetry bool, runningTime time.Duration) bool {
	if isRetry {
		isFirstRetry := h.retryCount == 0 && h.options.RequiresFresh
		if isFirstRetry && !h.budget.breaker.admitRetry() || !h.admitAttempt(retryLimit) {
			return false
		}
		h.retryCount++
		return true
	}
	limit := selectHedgeLimit(runningTime)
	if !h.admitAttempt(limit) {
		return false
	}
	h.hedgeCount++
	h.hasLateHedge = h.hasLateHedge || limit == lateHedgeLimit
	return true
}

// acceptsHedge reports whether peer may get the hedge of a read that has waited elapsed for first. If it lacks only
// a connection to another region, that is requested for a later hedge.
func (o *ReadOptions) acceptsHedge(peer, first *Peer, elapsed time.Duration, now clock.Time) bool {
	switch {
	case !peer.hasSpareCapacity(now) && (elapsed < lateHedgeDelay || !peer.acceptsShedRead(now)):
		return false
	case peer.IsConnected():
		return !o.isRemote(peer) || peer.confirmState(now)
	case !o.isRemote(peer):
		return first.IsConnected() || elapsed >= hedgeDialDelay
	case peer.pool.discountStalls(hedgeDialDelay) < hedgeDialDelay/2:
		// The reads of this process are late on every node, and handshakes would make them later still.
	case elapsed >= maxSilence:
		peer.requestConnection()
	case elapsed >= hedgeDialDelay && first.IsConnected():
		o.requestOptionalConnection(peer, maxHedgeDialDebt)
	}
	return false
}

// hasHedgeTarget takes no lock.
func (o *ReadOptions) hasHedgeTarget(first *Peer, elapsed time.Duration, now clock.Time) bool {
	return slices.ContainsFunc(o.Peers, func(peer *Peer) bool {
		return peer != first && o.acceptsHedge(peer, first, elapsed, now)
	})
}

// selectPeer returns the best eligible peer that has no attempt, or else one whose only attempt lost a connection
// that is being replaced.
func (h *hedger) selectPeer(isRetry bool, runningTime time.Duration, isEligible func(*Peer) bool) (reconnected *Peer) {
	attemptCount := len(h.attempts)
	isOverloaded := func(i int) bool { return h.batch.Items[i].Code == lookup.CodeOverloaded }
	isLate := runningTime >= lateHedgeDelay
	if (isLate || slices.ContainsFunc(h.itemIndexes, isOverloaded)) && h.options.prefersRemotePeers() {
		attemptCount = maxLocalAttempts
	}
	for _, peer := range h.options.rankPeers(make([]*Peer, 0, 16), attemptCount) {
		isSamePeer := func(a attempt) bool { return a.peer == peer }
		switch i := slices.IndexFunc(h.attempts, isSamePeer); {
		case isRetry && !peer.acceptsRetry() || !isEligible(peer):
		case i < 0:
			return peer
		case reconnected == nil && !h.attempts[i].isOpen && !h.attempts[i].hasReplied && !slices.ContainsFunc(h.attempts[i+1:], isSamePeer):
			if peer.link.Load().err == nil {
				reconnected = peer
			}
		}
	}
	return reconnected
}

// startAttempt also asks for the items that have a final answer, so that all can have one as-of.
func (h *hedger) startAttempt(ctx context.Context, peer *Peer, isRetry bool) {
	if h.laterOutcomes == nil {
		h.laterOutcomes = make(chan outcome, 2*(len(h.options.Peers)+len(h.options.BackupPeers)))
	}
	itemIndexes := slices.DeleteFunc(slices.Clone(h.itemIndexes), func(i int) bool {
		answer := &h.batch.Items[i].Answer
		return isRetry && isFinalRefusal(answer) && answer.Code != lookup.CodeOverloaded
	})
	if h.options.isRemote(peer) {
		// Only their round trips tell which region is the nearest.
		for _, other := range h.options.listRemotePeers() {
			if other != peer {
				h.options.requestOptionalConnection(other, maxHedgeDialDebt)
			}
		}
	}
	elapsed := time.Since(h.startedAt)
	request := appendRequest(nil, h.batch, itemIndexes, limitTimeout(ctx, h.timeout-elapsed))
	method := wire.MethodRead
	if slices.ContainsFunc(h.attempts, attempt.mayReply) {
		method = wire.MethodHedge
	}
	ctx, cancel := context.WithCancel(ctx)
	h.cancels = append(h.cancels, cancel)
	go func(result outcome, outcomes chan<- outcome) {
		caller, err := peer.GetCaller(ctx)
		if result.sentAt = peer.pool.clock.Now(); err == nil {
			_, err = caller.StartCall(method, wire.EncodeBytes(request), func(payload []byte, err error) {
				if err == nil {
					peer.observeReply(payload)
				}
				if ctx.Err() == nil {
					result.payload, result.err = slices.Clone(payload), err
					outcomes <- result
				}
			})
		}
		if err != nil {
			result.err = err
			outcomes <- result
		}
	}(outcome{attemptIndex: len(h.attempts)}, h.laterOutcomes)
	started := attempt{peer: peer, itemIndexes: itemIndexes, isOpen: true, startedAt: elapsed}
	started.hedgeDelay = h.options.computeHedgeDelay(peer)
	h.attempts, h.hedgeAt = append(h.attempts, started), elapsed+started.hedgeDelay
}

// recordOutcome reports whether result ends the read.
func (h *hedger) recordOutcome(result *outcome) (isEnded bool) {
	if errors.Is(result.err, wire.ErrOverdue) {
		return false
	}
	ended, earlier := &h.attempts[result.attemptIndex], h.attempts[:result.attemptIndex]
	ended.isOpen = false
	h.mergeReply(ended.peer, result, h.batch, ended.itemIndexes)
	if result.err != nil {
		h.failure, ended.isUnsent = result.err, errors.Is(result.err, wire.ErrNotSent)
		return false
	}
	ended.hasReplied = true
	latency := h.pool.clock.Now().Sub(result.sentAt)
	// The round trip of a new connection can include a queue.
	if ended.isCharged && h.pool.discountStalls(latency) <= h.options.HedgeDelay+min(ended.peer.GetRoundTrip(), maxBacklogAllowance) {
		h.budget.retries.RefundAttempt()
	}
	// A peer that was asked earlier may still answer what this one refuses.
	awaitsEarlierPeer := slices.ContainsFunc(earlier, attempt.mayReply)
	h.replyCount++
	if ended.wasShed = result.progress == progressShed; ended.wasShed {
		// The read keeps its timeout, because it ends once no peer has capacity.
		h.isShed = true
	} else if h.options.RequiresFresh && !awaitsEarlierPeer && !h.isShed {
		// A starved node is both late and stale, so its reply must leave time for a retry. That usually needs no dial.
		h.timeout = min(h.timeout, max(maxRefusalLatency, time.Since(h.startedAt)+maxRefusalLatency/2))
	}
	if result.progress != progressAnswered {
		h.isRefused = h.isRefused || result.progress == progressRefused
		return h.isRefused && !awaitsEarlierPeer
	}
	ended.peer.recordWin()
	h.isAnswered = true
	// A win by a peer that was late too is a sign of an overload, which an ejection would make worse.
	if now := h.pool.clock.Now(); latency <= h.options.HedgeDelay+ended.peer.GetRoundTrip() {
		for _, loser := range earlier {
			h.scoreLoser(loser, now)
		}
	}
	return true
}

// scoreLoser blames neither a node that is only busy, nor one whose stream has yet to reach the read's floor.
func (h *hedger) scoreLoser(loser attempt, now clock.Time) {
	hasFloor := func(i int) bool { return h.batch.Items[i].Floor > 0 }
	switch peer := loser.peer; {
	case loser.hasReplied && h.isShed:
	case loser.hasReplied && h.options.RequiresFresh:
		peer.recordLoss(refusalLossScore)
	case loser.isOpen && peer.isWaitingForFloors(now) && slices.ContainsFunc(h.itemIndexes, hasFloor):
	case !loser.isOpen || !peer.isBacklogged():
		peer.recordLoss(lateLossScore)
	}
}
