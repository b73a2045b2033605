package client

import (
	"context"
	"errors"
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// commitCall is an attempt that has been sent.
type commitCall struct {
	caller    *wire.Caller
	id        wire.CallID
	replies   chan commitReply
	expiresAt clock.Time
}

// callCommit sends one attempt, which expires at deadline.
func (c *Committer) callCommit(
	ctx context.Context, peer *routing.Peer, encodedRequest []byte, deadline clock.Time,
) commitReply {
	if err := ctx.Err(); err != nil {
		return commitReply{result: commit.Result{Outcome: commit.OutcomeUnavailable}, cause: err}
	}
	caller, err := peer.GetCaller(ctx)
	if err != nil {
		return decodeCommitReply(nil, err)
	}
	receiver := newFirstAttempt()
	call := commitCall{caller: caller, replies: receiver.replies, expiresAt: deadline}
	expiry := c.convertExpiry(peer, deadline)
	encode := func(buffer []byte) []byte { return append(commit.AppendCallHeader(buffer, expiry), encodedRequest...) }
	if call.id, err = caller.StartCall(wire.MethodCommit, encode, receiver.callback); err != nil {
		return decodeCommitReply(nil, err)
	}
	return c.waitForReply(ctx, call)
}

// waitForReply abandons call only when ctx has ended and the attempt has expired. Until then a reply is the
// only way to learn that the attempt cannot overwrite the caller's next commit.
func (c *Committer) waitForReply(ctx context.Context, call commitCall) commitReply {
	var expired <-chan time.Time
	for canceled := ctx.Done(); ; {
		select {
		case reply := <-call.replies:
			if !errors.Is(reply.cause, wire.ErrOverdue) {
				// A cache stops waiting for the source only after the ordering deadline.
				if reply.expiresAt = call.expiresAt; reply.result.Code == commit.CodeUnconfirmed {
					reply.expiresAt = c.clock.Now()
				}
				return reply
			}
		case <-canceled:
			canceled, expired = nil, time.After(call.expiresAt.Sub(c.clock.Now()))
		case <-expired:
			// Otherwise the reply is in the channel, or about to be.
			if call.caller.AbandonCall(call.id) {
				return commitReply{cause: ctx.Err(), expiresAt: call.expiresAt}
			}
		}
	}
}
