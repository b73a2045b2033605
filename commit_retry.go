package freshpath

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/transport/routing"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// maxCommitTimeout keeps every retry well inside the time for which the source remembers a request ID.
	maxCommitTimeout = 30 * time.Second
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
func (c *Client) selectCommitRoute(request *commit.Request) *route {
	routes := c.routes.Load()
	if request.ComputeBulkBytes() > 0 {
		return &routes.routes[routes.routeIndexes[rand.N(keyspace.SlotCount)]]
	}
	if c.commitCount.Add(1)%commitRunLength == 1 && len(request.Writes) > 0 {
		c.commitSlot.Store(uint32(keyspace.ComputeSlot(request.Writes[0].Key)))
	}
	return &routes.routes[routes.routeIndexes[c.commitSlot.Load()]]
}

// sendCommit returns a final outcome, or else an unavailable or unknown one with its cause. A commit
// that its first cache answers in time uses no timer and no goroutine.
func (c *Client) sendCommit(ctx context.Context, request *commit.Request, hedgeDelay time.Duration) (commit.Result, error) {
	// Every attempt expires when the caller stops waiting, so none can overwrite the caller's next write.
	now, timeout := c.clock.Now(), c.options.CommitTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline))
	}
	c.pool.RetryBudget.RecordRequest()
	retrier := commitRetrier{
		client: c, expiresAt: now.Add(timeout),
		request: request, peers: c.selectCommitRoute(request).readOptions.Peers, mayCommit: !request.IsFirstAttempt, startedAt: time.Now(),
		hedgeDelay: hedgeDelay,
	}
	peer := retrier.selectPeer()
	caller := peer.FindCaller()
	if caller == nil || peer.IsSilent() || ctx.Err() != nil {
		retrier.nextPeerIndex = 0
		return retrier.run(ctx, nil, nil)
	}
	first := c.idleAttempts.Get().(*firstAttempt)
	expiry := c.convertExpiry(peer, retrier.expiresAt)
	encode := func(buffer []byte) []byte { return request.AppendTo(expiry.AppendTo(buffer)) }
	id, err := caller.StartCallWithAlarm(wire.MethodCommit, encode, first.callback, retrier.startedAt.Add(min(hedgeDelay, c.options.CommitTimeout)))
	if err != nil {
		first.callback(nil, err)
	}
	select {
	case reply := <-first.replies:
		if c.adoptCacheTime(peer, &reply.result) {
			retrier.nextPeerIndex = 0
			return retrier.run(ctx, nil, nil)
		}
		if reply.cause == nil || reply.result.Code.IsFinal() && request.IsFirstAttempt {
			c.idleAttempts.Put(first)
			return reply.result, reply.cause
		}
		if errors.Is(reply.cause, wire.ErrOverdue) {
			peer.ReportOverdue()
		} else {
			first.replies <- reply
		}
	case <-ctx.Done():
	}
	return retrier.run(ctx, peer, func(ctx context.Context) commitReply {
		for {
			select {
			case reply := <-first.replies:
				if !errors.Is(reply.cause, wire.ErrOverdue) {
					return reply
				}
			case <-ctx.Done():
				if caller.AbandonCall(id) {
					return decodeCommitReply(nil, ctx.Err())
				}
				// The reply is in the channel, or about to be.
				ctx = context.WithoutCancel(ctx)
			}
		}
	})
}

// commitRetrier sends one transaction to caches until one gives a final outcome or the retry budget is spent. The
// request ID makes the attempts idempotent.
type commitRetrier struct {
	client *Client
	// expiresAt is when the caches stop accepting its attempts.
	expiresAt  clock.Time
	request    *commit.Request
	peers      []*routing.Peer
	startedAt  time.Time
	hedgeDelay time.Duration
	replies    chan peerReply
	// openPeers have an attempt without a reply, oldest first.
	openPeers     []*routing.Peer
	nextPeerIndex int
	// mayCommit says that an attempt which has ended can still commit.
	mayCommit bool
	// hasUnknownAttempt says so of one of this retrier's own attempts.
	hasUnknownAttempt bool
	// needsBudget says that a working cache has answered or holds the latest attempt.
	needsBudget bool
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

// run continues the attempt on firstPeer, whose end waitForFirst returns, or else starts the first.
func (r *commitRetrier) run(ctx context.Context, firstPeer *routing.Peer, waitForFirst func(context.Context) commitReply) (commit.Result, error) {
	options := &r.client.options
	ctx, cancel := context.WithDeadline(ctx, r.startedAt.Add(options.CommitTimeout))
	defer cancel()
	r.replies = make(chan peerReply, len(r.peers))
	timer := time.NewTimer(options.HedgeDelay)
	defer timer.Stop()
	if firstPeer == nil {
		r.startAttempt(ctx)
	} else {
		r.watchAttempt(ctx, firstPeer, r.startedAt, waitForFirst)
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
			if liveCount := r.countLiveAttempts(); liveCount == 0 || liveCount < maxLiveAttempts && time.Since(attemptedAt) >= r.hedgeDelay {
				r.needsBudget = r.needsBudget || liveCount > 0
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

// peerFilters are tried in order. A cache that was just readmitted may still be cut off from the source.
var peerFilters = []func(*Client, *routing.Peer) bool{
	func(c *Client, peer *routing.Peer) bool { return peer.IsSuspect() || c.isLeaderless(peer) },
	func(_ *Client, peer *routing.Peer) bool { return peer.IsSilent() },
	func(*Client, *routing.Peer) bool { return false },
}

func (c *Client) isLeaderless(peer *routing.Peer) bool {
	reportedAt, isReported := c.leaderlessAt.Load(peer)
	return isReported && time.Since(reportedAt.(time.Time)) < leaderlessDuration
}

func (r *commitRetrier) selectPeer() *routing.Peer {
	for _, isExcluded := range peerFilters {
		for offset := range r.peers {
			index := (r.nextPeerIndex + offset) % len(r.peers)
			if peer := r.peers[index]; !slices.Contains(r.openPeers, peer) && !isExcluded(r.client, peer) {
				r.nextPeerIndex = index + 1
				return peer
			}
		}
	}
	return nil
}

func (r *commitRetrier) startAttempt(ctx context.Context) {
	// An attempt that is open at the deadline would turn a certain "nothing written" into an unknown outcome.
	if deadline, _ := ctx.Deadline(); !r.mayCommit && time.Until(deadline) <= r.refusalDuration {
		r.isClosed = true
	}
	peer := r.selectPeer()
	if peer == nil || ctx.Err() != nil {
		return
	}
	if r.isClosed = r.isClosed || r.needsBudget && !r.client.pool.RetryBudget.AdmitRetry(); r.isClosed {
		return
	}
	r.needsBudget = false
	// drainReplies accounts for the open attempts, so a cache reports only on its own.
	r.request.IsFirstAttempt = !r.mayCommit
	// The attempt can outlive Commit, and the request aliases the caller's values, so it is encoded now.
	payload, client, expiresAt := r.request.AppendTo(nil), r.client, r.expiresAt
	r.watchAttempt(ctx, peer, time.Now(), func(ctx context.Context) commitReply {
		reply := client.callCommit(ctx, peer, payload, expiresAt)
		if client.adoptCacheTime(peer, &reply.result) {
			return client.callCommit(ctx, peer, payload, expiresAt)
		}
		return reply
	})
}

func (c *Client) callCommit(ctx context.Context, peer *routing.Peer, encodedRequest []byte, expiresAt clock.Time) commitReply {
	if err := ctx.Err(); err != nil {
		return commitReply{result: commit.Result{Outcome: commit.OutcomeUnavailable}, cause: err}
	}
	caller, err := peer.GetCaller(ctx)
	if err != nil {
		return decodeCommitReply(nil, err)
	}
	expiry := c.convertExpiry(peer, expiresAt)
	return decodeCommitReply(caller.Call(ctx, wire.MethodCommit, func(buffer []byte) []byte { return append(expiry.AppendTo(buffer), encodedRequest...) }))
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
	r.hasUnknownAttempt = r.hasUnknownAttempt || reply.result.Outcome == commit.OutcomeUnknown
	r.mayCommit = r.mayCommit || r.hasUnknownAttempt
	r.needsBudget, r.isClosed = reply.isFromCache, r.isClosed || reply.result.Code.IsFinal()
	if reply.result.Code == commit.CodeNoLeader {
		r.client.leaderlessAt.Store(reply.peer, time.Now())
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

// drainReplies returns the outcome after the context has ended, which ends every attempt at once.
func (r *commitRetrier) drainReplies() commit.Result {
	for len(r.openPeers) > 0 {
		if reply := <-r.replies; r.recordReply(&reply) {
			return reply.result
		}
	}
	if r.mayCommit {
		return commit.Result{Outcome: commit.OutcomeUnknown}
	}
	return commit.Result{Outcome: commit.OutcomeUnavailable}
}
