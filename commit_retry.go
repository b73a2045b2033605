package freshpath

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/commit"
	"github.com/betterfield/freshpath/internal/routing"
	"github.com/betterfield/freshpath/internal/wire"
)

const (
	// maxCommitTimeout keeps every retry well inside the time for which the source remembers a request ID.
	maxCommitTimeout = 30 * time.Second
	// commitHedgeDelay is how long a cache that is not ejected may hold a commit before another gets it too.
	commitHedgeDelay = time.Second
	// commitRetryDelay follows an attempt that failed.
	commitRetryDelay    = 10 * time.Millisecond
	maxCommitRetryDelay = 320 * time.Millisecond
)

// commitReply is the end of one attempt. cause is set unless the outcome is final.
type commitReply struct {
	peer   *routing.Peer
	result commit.Result
	cause  error
}

// commitRetrier sends one transaction to caches until one gives a final outcome. The request ID makes
// the attempts idempotent.
type commitRetrier struct {
	request *commit.Request
	peers   []*routing.Peer
	replies chan commitReply
	// openPeers have an attempt without a reply, oldest first.
	openPeers     []*routing.Peer
	nextPeerIndex int
	// mayCommit says that an attempt which has ended can still commit.
	mayCommit bool
}

// sendCommit returns a final outcome, or else an unavailable or unknown one with its cause.
func (c *Client) sendCommit(ctx context.Context, request *commit.Request) (commit.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.CommitTimeout)
	defer cancel()
	peers := c.routes.Load().selectAnyRoute().peers
	retrier := commitRetrier{request: request, peers: peers, replies: make(chan commitReply, len(peers)), mayCommit: !request.IsFirstAttempt}
	timer := time.NewTimer(c.options.HedgeDelay)
	defer timer.Stop()
	var cause error
	startedAt, retryDelay := time.Now(), commitRetryDelay
	for retrier.startAttempt(ctx); ; {
		select {
		case reply := <-retrier.replies:
			if retrier.recordReply(&reply) {
				return reply.result, nil
			}
			cause = reply.cause
			timer.Reset(retryDelay)
			retryDelay = min(2*retryDelay, maxCommitRetryDelay)
		case <-timer.C:
			if time.Since(startedAt) >= commitHedgeDelay || retrier.isStalled() {
				retrier.startAttempt(ctx)
				startedAt = time.Now()
			}
			timer.Reset(c.options.HedgeDelay)
		case <-ctx.Done():
			return retrier.drainReplies(), errors.Join(ctx.Err(), cause)
		}
	}
}

// isStalled reports whether no open attempt is on a cache that seems to work.
func (r *commitRetrier) isStalled() bool {
	return !slices.ContainsFunc(r.openPeers, func(peer *routing.Peer) bool { return !peer.IsEjected() })
}

func (r *commitRetrier) selectPeer() *routing.Peer {
	for _, allowsEjected := range []bool{false, true} {
		for offset := range r.peers {
			index := (r.nextPeerIndex + offset) % len(r.peers)
			if peer := r.peers[index]; !slices.Contains(r.openPeers, peer) && (allowsEjected || !peer.IsEjected()) {
				r.nextPeerIndex = index + 1
				return peer
			}
		}
	}
	return nil
}

func (r *commitRetrier) startAttempt(ctx context.Context) {
	peer := r.selectPeer()
	if peer == nil {
		return
	}
	// The attempt can outlive Commit, and the request aliases the caller's values, so it is encoded now.
	r.request.IsFirstAttempt = !r.mayCommit && len(r.openPeers) == 0
	payload := r.request.AppendTo(nil)
	r.openPeers = append(r.openPeers, peer)
	go func() { r.replies <- attemptCommit(ctx, peer, payload) }()
}

func attemptCommit(ctx context.Context, peer *routing.Peer, request []byte) commitReply {
	reply := commitReply{peer: peer}
	if reply.cause = ctx.Err(); reply.cause != nil {
		reply.result.Outcome = commit.OutcomeUnavailable
		return reply
	}
	payload, err := peer.Call(ctx, wire.MethodCommit, wire.EncodeBytes(request))
	if err == nil {
		err = reply.result.Decode(payload)
	}
	switch {
	case errors.Is(err, wire.ErrNotSent):
		reply.result, reply.cause = commit.Result{Outcome: commit.OutcomeUnavailable}, err
	case err != nil:
		reply.result, reply.cause = commit.Result{Outcome: commit.OutcomeUnknown}, err
	case reply.result.Outcome == commit.OutcomeUnavailable || reply.result.Outcome == commit.OutcomeUnknown:
		reply.cause = errors.New(reply.result.Reason)
	}
	return reply
}

// recordReply reports whether reply is final.
func (r *commitRetrier) recordReply(reply *commitReply) bool {
	r.openPeers = slices.DeleteFunc(r.openPeers, func(peer *routing.Peer) bool { return peer == reply.peer })
	r.mayCommit = r.mayCommit || reply.result.Outcome == commit.OutcomeUnknown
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
