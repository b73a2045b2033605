package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// MaxCommitTimeout keeps every retry well inside the time for which the source remembers a request ID.
	MaxCommitTimeout = 30 * time.Second
	// commitHedgeDelay is how long a cache that is not silent may hold a commit before another gets it too.
	commitHedgeDelay = time.Second
	// maxLiveAttempts bounds the open attempts on caches that are not silent. When two hold a commit, the source is likely down.
	maxLiveAttempts = 2
	commitRunLength = 64
	// leaderlessDuration is how long commits avoid a cache that reached no leader. The budget could not retry them all.
	leaderlessDuration = 30 * time.Second
	// commitRetryDelay follows an attempt that failed.
	commitRetryDelay    = 10 * time.Millisecond
	maxCommitRetryDelay = 320 * time.Millisecond
)

// commitReply is the end of one attempt. cause is set unless the outcome is final.
type commitReply struct {
	result commit.Result
	cause  error
	// isFromCache is false if the connection failed.
	isFromCache bool
	// expiresAt is when an attempt with an unknown outcome has taken its position, or never will.
	expiresAt clock.Time
}

// decodeCommitReply converts the outcome of a call.
func decodeCommitReply(payload []byte, err error) (reply commitReply) {
	_, isRejected := errors.AsType[wire.RemoteError](err)
	reply.isFromCache = err == nil || isRejected
	if err == nil {
		err = reply.result.Decode(payload)
	}
	switch {
	case err != nil && errors.Is(err, wire.ErrNotSent):
		reply.result, reply.cause = commit.Result{Outcome: commit.OutcomeUnavailable}, err
	case err != nil:
		reply.result, reply.cause = commit.Result{Outcome: commit.OutcomeUnknown}, err
	case reply.result.Outcome == commit.OutcomeUnavailable || reply.result.Outcome == commit.OutcomeUnknown:
		reply.cause = errors.New(reply.result.Reason)
	}
	return reply
}

// firstAttempt receives the alarm and the reply of a commit's first call.
type firstAttempt struct {
	replies  chan commitReply
	callback wire.Callback
}

func newFirstAttempt() *firstAttempt {
	replies := make(chan commitReply, 2)
	return &firstAttempt{replies: replies, callback: func(payload []byte, err error) { replies <- decodeCommitReply(payload, err) }}
}

// selectCommitRoute sends a run of commits to the owner of the run's first key, which forwards them in few batches.
// A bulk transaction is a batch by itself, and a run of those would saturate one cache.
func (c *Committer) selectCommitRoute(request *commit.Request) *Route {
	routes := c.router.GetRoutes()
	if request.ComputeBulkBytes() > 0 {
		return &routes.routes[routes.routeIndexes[rand.N(keyspace.SlotCount)]]
	}
	if c.commitCount.Add(1)%commitRunLength == 1 && len(request.Writes) > 0 {
		c.commitSlot.Store(uint32(keyspace.ComputeSlot(request.Writes[0].Key)))
	}
	return &routes.routes[routes.routeIndexes[c.commitSlot.Load()]]
}

// sendCommit returns a final outcome, or else an unavailable or unknown one with its cause. No attempt can take
// a position in the commit order afterwards. An unavailable outcome speaks only of this call's attempts.
// A commit that its first cache answers in time uses no timer and no goroutine.
func (c *Committer) sendCommit(
	ctx context.Context, request *commit.Request, hedgeDelay time.Duration,
) (commit.Result, error) {
	now, timeout := c.clock.Now(), c.timeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline))
	}
	retrier := commitRetrier{
		committer: c, deadline: now.Add(timeout), lastExpiresAt: now,
		request: request, peers: c.selectCommitRoute(request).readOptions.Peers, startedAt: time.Now(), hedgeDelay: hedgeDelay,
	}
	c.router.Pool.RetryBudget.RecordRequest()
	defer func() { c.router.Pool.RetryBudget.RecordEnd(retrier.hasReply) }()
	peer := retrier.selectPeer()
	caller := peer.FindCaller()
	if caller == nil || c.needsClockQuery(peer, request, now) || peer.IsSilent() || ctx.Err() != nil {
		retrier.nextPeerIndex = 0
		return retrier.run(ctx, nil, commitCall{})
	}
	first := c.idleAttempts.Get().(*firstAttempt)
	call := commitCall{caller: caller, replies: first.replies, expiresAt: retrier.deadline}
	expiry := c.convertExpiry(peer, call.expiresAt)
	encode := func(buffer []byte) []byte { return request.AppendTo(commit.AppendCallHeader(buffer, expiry)) }
	var err error
	alarmAt := retrier.startedAt.Add(min(hedgeDelay, c.timeout))
	if call.id, err = caller.StartCallWithAlarm(wire.MethodCommit, encode, first.callback, alarmAt); err != nil {
		first.callback(nil, err)
	}
	select {
	case reply := <-first.replies:
		if c.adoptCacheTime(peer, &reply.result) {
			retrier.nextPeerIndex = 0
			return retrier.run(ctx, nil, commitCall{})
		}
		if reply.cause == nil || reply.result.Code.IsFinal() && reply.result.Outcome != commit.OutcomeUnknown {
			c.idleAttempts.Put(first)
			retrier.hasReply = true
			return reply.result, reply.cause
		}
		if errors.Is(reply.cause, wire.ErrOverdue) {
			peer.ReportOverdue()
		} else {
			first.replies <- reply
		}
	case <-ctx.Done():
	}
	return retrier.run(ctx, peer, call)
}

// commitRetrier sends one transaction to caches until one gives a final outcome or the retry budget is spent. The
// request ID makes the attempts idempotent.
type commitRetrier struct {
	committer *Committer
	// deadline is the expiry of every attempt. The client cannot know how long its link will take.
	deadline   clock.Time
	request    *commit.Request
	peers      []*routing.Peer
	startedAt  time.Time
	hedgeDelay time.Duration
	replies    chan peerReply
	// openPeers have an attempt without a reply, oldest first.
	openPeers     []*routing.Peer
	nextPeerIndex int
	// hasUnknownAttempt says that an attempt which has ended may have committed, or may until lastExpiresAt.
	hasUnknownAttempt bool
	lastExpiresAt     clock.Time
	// needsBudget says that a working cache has answered the latest attempt.
	needsBudget bool
	// hasReply says that a cache has answered any attempt, and chargedPeer has the latest one that the budget has admitted.
	hasReply    bool
	chargedPeer *routing.Peer
	// isClosed says that no further attempt may start.
	isClosed bool
	// refusalDuration is the longest that an attempt took to end without having written anything.
	refusalDuration time.Duration
}

type peerReply struct {
	commitReply
	peer     *routing.Peer
	duration time.Duration
}

// run continues the attempt firstCall on firstPeer, or else starts the first.
func (r *commitRetrier) run(ctx context.Context, firstPeer *routing.Peer, firstCall commitCall) (commit.Result, error) {
	options := &r.committer.router.options
	ctx, cancel := context.WithDeadline(ctx, r.startedAt.Add(r.committer.timeout))
	defer cancel()
	r.replies = make(chan peerReply, len(r.peers)+maxLiveAttempts)
	timer := time.NewTimer(options.HedgeDelay)
	defer timer.Stop()
	if firstPeer == nil {
		r.startAttempt(ctx)
	} else {
		committer := r.committer
		r.watchAttempt(ctx, firstPeer, r.startedAt, func(ctx context.Context) commitReply {
			reply := committer.waitForReply(ctx, firstCall)
			committer.adoptCacheTime(firstPeer, &reply.result)
			return reply
		})
		if firstPeer.IsSilent() {
			r.startAttempt(ctx)
		}
	}
	var cause error
	for attemptedAt, retryDelay := r.startedAt, commitRetryDelay; ; {
		select {
		case reply := <-r.replies:
			if r.recordReply(&reply) {
				return reply.result, nil
			}
			cause = reply.cause
			timer.Reset(retryDelay)
			retryDelay = min(2*retryDelay, maxCommitRetryDelay)
		case <-timer.C:
			liveCount := r.countLiveAttempts()
			waited := r.committer.router.endpoint.Stalls.DiscountStalls(time.Since(attemptedAt))
			if liveCount == 0 || liveCount < maxLiveAttempts && waited >= r.hedgeDelay {
				r.startAttempt(ctx)
				attemptedAt = time.Now()
			}
			timer.Reset(max(options.HedgeDelay, min(time.Since(r.startedAt)/4, commitHedgeDelay/2)))
		case <-ctx.Done():
			return r.drainReplies(), errors.Join(ctx.Err(), cause)
		}
		if r.isClosed && len(r.openPeers) == 0 && cause != nil {
			return r.drainReplies(), cause
		}
	}
}

// countLiveAttempts returns the number of open attempts on caches that seem to work.
func (r *commitRetrier) countLiveAttempts() (count int) {
	for _, peer := range r.openPeers {
		if !peer.IsSilent() {
			count++
		}
	}
	return count
}

func (c *Committer) isLeaderless(peer *routing.Peer) bool {
	reportedAt, isReported := c.leaderlessAt.Load(peer)
	return isReported && time.Since(reportedAt.(time.Time)) < leaderlessDuration
}

// selectPeer leaves the route only if all of its caches are silent. Any cache takes any commit.
func (r *commitRetrier) selectPeer() *routing.Peer {
	// A cache that was just readmitted may still be cut off from the source.
	if peer := r.selectRoutePeer(func(peer *routing.Peer) bool { return !peer.IsSuspect() && !r.committer.isLeaderless(peer) }); peer != nil {
		return peer
	}
	isResponsive := func(peer *routing.Peer) bool { return !peer.IsSilent() }
	if slices.ContainsFunc(r.peers, isResponsive) {
		if peer := r.selectRoutePeer(isResponsive); peer != nil {
			return peer
		}
	} else {
		for _, peer := range r.committer.router.GetRoutes().caches {
			if isResponsive(peer) && !slices.Contains(r.openPeers, peer) {
				return peer
			}
		}
	}
	return r.selectRoutePeer(func(*routing.Peer) bool { return true })
}

func (r *commitRetrier) selectRoutePeer(isEligible func(*routing.Peer) bool) *routing.Peer {
	for offset := range r.peers {
		index := (r.nextPeerIndex + offset) % len(r.peers)
		if peer := r.peers[index]; !slices.Contains(r.openPeers, peer) && isEligible(peer) {
			r.nextPeerIndex = index + 1
			return peer
		}
	}
	return nil
}

func (r *commitRetrier) startAttempt(ctx context.Context) {
	// An attempt that is open at the deadline would turn a certain "nothing written" into an unknown outcome.
	// Refusals vary in duration, because the requests of a batch share its earliest deadline.
	if deadline, _ := ctx.Deadline(); !r.hasUnknownAttempt && time.Until(deadline) <= r.refusalDuration*9/8 {
		r.isClosed = true
	}
	peer := r.selectPeer()
	if peer == nil || ctx.Err() != nil || r.isClosed || len(r.openPeers) == cap(r.replies) {
		return
	}
	if !r.chargeAttempt(peer) {
		return
	}
	r.needsBudget = false
	// The attempt can outlive Commit, and the request aliases the caller's values, so it is encoded now.
	payload, committer, deadline := r.request.AppendTo(nil), r.committer, r.deadline
	needsClockQuery := committer.needsClockQuery(peer, r.request, committer.clock.Now())
	r.watchAttempt(ctx, peer, time.Now(), func(ctx context.Context) commitReply {
		if needsClockQuery {
			committer.queryClock(ctx, peer)
		}
		reply := committer.callCommit(ctx, peer, payload, deadline)
		if committer.adoptCacheTime(peer, &reply.result) {
			return committer.callCommit(ctx, peer, payload, deadline)
		}
		return reply
	})
}

// chargeAttempt reports whether an attempt on peer may start.
func (r *commitRetrier) chargeAttempt(peer *routing.Peer) bool {
	budget, isHedge := &r.committer.router.Pool.RetryBudget, r.countLiveAttempts() > 0
	switch {
	case isHedge || r.needsBudget:
		if !budget.AdmitRetry() {
			// The cache that holds the attempt may yet go silent, and leaving it has a higher limit.
			r.isClosed = !isHedge
			return false
		}
	case !slices.ContainsFunc(r.openPeers, (*routing.Peer).IsConnected):
		return true
	case !budget.AdmitFailover():
		return false
	}
	r.chargedPeer = peer
	return true
}

func (r *commitRetrier) watchAttempt(ctx context.Context, peer *routing.Peer, startedAt time.Time, waitForReply func(context.Context) commitReply) {
	r.openPeers = append(r.openPeers, peer)
	replies := r.replies
	go func() {
		reply := waitForReply(ctx)
		replies <- peerReply{commitReply: reply, peer: peer, duration: time.Since(startedAt)}
	}()
}

// recordReply reports whether reply is final.
func (r *commitRetrier) recordReply(reply *peerReply) bool {
	r.openPeers = slices.DeleteFunc(r.openPeers, func(peer *routing.Peer) bool { return peer == reply.peer })
	if reply.result.Outcome == commit.OutcomeUnknown {
		r.hasUnknownAttempt, r.lastExpiresAt = true, max(r.lastExpiresAt, reply.expiresAt)
	}
	if r.hasReply = r.hasReply || reply.isFromCache; reply.peer == r.chargedPeer {
		// The cache's own refusal comes after its wait for the source, so it is no sign of a queue in the network.
		if r.chargedPeer = nil; reply.isFromCache && reply.duration < r.hedgeDelay || reply.result.Code == commit.CodeNoLeader {
			r.committer.router.Pool.RetryBudget.RefundAttempt()
		}
	}
	r.needsBudget, r.isClosed = reply.isFromCache, r.isClosed || reply.result.Code.IsFinal()
	if reply.result.Code == commit.CodeNoLeader {
		r.committer.leaderlessAt.Store(reply.peer, time.Now())
	}
	// While the configuration changes, one cache can reject a transaction that another has forwarded.
	if reply.result.Outcome == commit.OutcomeInvalid && !reply.result.Code.IsFinal() && (r.hasUnknownAttempt || len(r.openPeers) > 0) {
		reply.cause = errors.New(reply.result.Reason)
	}
	if reply.result.Outcome == commit.OutcomeUnavailable {
		r.refusalDuration = max(r.refusalDuration, reply.duration)
	}
	return reply.cause == nil
}

// drainReplies returns the outcome once no attempt can take a position any more. No further attempt may start.
func (r *commitRetrier) drainReplies() commit.Result {
	for len(r.openPeers) > 0 {
		if reply := <-r.replies; r.recordReply(&reply) {
			return reply.result
		}
	}
	if r.hasUnknownAttempt {
		r.committer.waitForExpiry(r.lastExpiresAt)
		return commit.Result{Outcome: commit.OutcomeUnknown}
	}
	return commit.Result{Outcome: commit.OutcomeUnavailable}
}
