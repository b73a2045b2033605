package routing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// At most one read in hedgeCost goes to a second live peer, after a burst of maxHedgeDebt/hedgeCost.
// The burst covers the reads in flight when a node stalls; the ratio keeps hedges from amplifying an
// overload or an outage that every peer shares.
const (
	hedgeCost    = 20
	maxHedgeDebt = 4096 * hedgeCost
	// hedgeBackoffFactor lengthens the delay while hedges are denied, so that waiting reads do not
	// consume the processor during an overload.
	hedgeBackoffFactor = 8
	// The nodes of a region often fail together, as when it is cut off.
	maxLocalAttempts = 2
	// silentRetryTimeout, plus the round trip, is how long a peer that answers nothing delays a refusal, as
	// in a region that is cut off. It covers a dial and a handshake over a round trip of 80 ms.
	silentRetryTimeout = 400 * time.Millisecond
	// atCapDuration is how long after a refusal for lack of a token a peer is neither hedged nor ejected for a loss.
	atCapDuration = 30 * time.Millisecond
)

func (p *Pool) admitHedge() bool {
	if p.hedgeDebt.Load() > maxHedgeDebt {
		return false
	}
	p.hedgeDebt.Add(hedgeCost)
	return true
}

// computeHedgeDelays returns when a first attempt on peer is hedged, and when at the latest if peer is backlogged.
func (p *Pool) computeHedgeDelays(options *ReadOptions, peer *Peer) (delay, maxDelay time.Duration) {
	delay = options.HedgeDelay + peer.GetRoundTrip()
	maxDelay = max(1, min(delay*hedgeBackoffFactor, options.Timeout))
	if p.hedgeDebt.Load() > maxHedgeDebt-hedgeCost {
		return maxDelay, maxDelay
	}
	return max(1, min(delay, maxDelay)), maxDelay
}

// setTimer calls handleSilence after delay, or at the deadline if that is sooner.
func (r *HedgedRead) setTimer(delay time.Duration) {
	delay, r.isPolling = min(delay, r.options.Timeout-time.Since(r.startedAt)), false
	if r.timer == nil {
		r.timer = time.NewTimer(delay)
	} else {
		r.timer.Reset(delay)
	}
}

func (r *HedgedRead) handleSilence() {
	latest := &r.attempts[len(r.attempts)-1]
	latest.markOverdue()
	switch {
	case time.Since(r.startedAt) >= r.options.Timeout:
		r.failure = fmt.Sprintf("no reply from address=%s within %v", r.attempts[0].peer.Address, r.options.Timeout)
		r.isEnded, r.hasTimedOut = true, true
	case r.hasRefusal() && !slices.ContainsFunc(r.attempts, func(a attempt) bool { return a.mayReply() }):
		r.isEnded, r.hasTimedOut = true, true
	case r.isPolling || r.replyCount >= r.options.MaxReplies || len(r.attempts) == len(r.options.Peers):
		r.waitForOpenAttempts()
	case latest.peer.isAtCap(r.pool.clock.Now()):
		r.setTimer(r.hedgeDelay)
	case r.isStrandedOn(latest.peer) || r.pool.admitHedge():
		r.startAttempt(false)
	default:
		r.hedgeDelay *= hedgeBackoffFactor
		r.setTimer(r.hedgeDelay)
	}
}

// hasRefusal reports whether a client's read could end now, with a cache's refusal or degraded answer.
func (r *HedgedRead) hasRefusal() bool { return r.options.RequiresFresh && r.replyCount > 0 }

func (r *HedgedRead) waitForOpenAttempts() {
	if !r.hasRefusal() {
		r.setTimer(r.options.Timeout)
		return
	}
	r.setTimer(silentRetryTimeout / 4)
	r.isPolling = true
}

// markOverdue also causes a ping, which a live peer answers.
func (a *attempt) markOverdue() {
	if a.isDone || !a.overdueAt.IsZero() {
		return
	}
	if a.overdueAt = time.Now(); a.caller != nil {
		a.seenReplyCount = a.caller.CountReplies()
	}
	a.peer.ReportOverdue()
}

func (a *attempt) mayReply() bool {
	return !a.isDone && (a.overdueAt.IsZero() || a.isPeerAlive() || time.Since(a.overdueAt) < silentRetryTimeout+a.peer.GetRoundTrip())
}

// isPeerAlive reports whether the peer has answered any call since the attempt became overdue.
func (a *attempt) isPeerAlive() bool {
	return !a.overdueAt.IsZero() && a.caller != nil && a.caller.CountReplies() != a.seenReplyCount
}

// isAtCap reports whether the peer has just refused a key for lack of a token. It is alive then, and the
// shortage is the whole cluster's. A hedge would waste tokens, and an ejection would only delay the refusals.
func (p *Peer) isAtCap(now clock.Time) bool {
	return freshness.Moment(p.noTokenAt.Load()).ComputeAge(now) < atCapDuration
}

// isStrandedOn reports whether peer is silent and the next one is not ejected. The read then moves as new
// reads do, which adds no load.
func (r *HedgedRead) isStrandedOn(peer *Peer) bool {
	return peer.IsSilent() && !r.selectPeer(false).IsEjected()
}

// rankPeers returns the peers in order of preference, in buffer unless the first one is selected anyway.
func (r *HedgedRead) rankPeers(buffer []*Peer) []*Peer {
	peers, remoteCount := r.options.Peers, r.options.RemotePeerCount
	if remoteCount == 0 || len(r.attempts) == 0 && !peers[0].IsEjected() {
		return peers
	}
	localCount := len(peers) - remoteCount
	ranked := append(buffer, peers...)
	for _, peer := range ranked[localCount:] {
		// The first sign of trouble opens the connections that may soon be needed.
		peer.FindCaller()
	}
	// An unknown round trip is zero, and ranks last.
	slices.SortStableFunc(ranked[localCount:], func(a, b *Peer) int { return cmp.Compare(uint64(a.GetRoundTrip()-1), uint64(b.GetRoundTrip()-1)) })
	if len(r.attempts) >= maxLocalAttempts {
		ranked = append(ranked[localCount:], ranked[:localCount]...)
	}
	return ranked
}

// selectPeer returns the best peer that has no attempt, or nil.
func (r *HedgedRead) selectPeer(isRetry bool) (selected *Peer) {
	isSelective := isRetry && r.options.RequiresFresh
	for _, peer := range r.rankPeers(make([]*Peer, 0, 16)) {
		switch {
		case slices.ContainsFunc(r.attempts, func(a attempt) bool { return a.peer == peer }):
		case !peer.IsEjected():
			if !isSelective || peer.retries.admitRetry() && r.pool.admitHedge() {
				return peer
			}
		case selected == nil && !isSelective:
			selected = peer
		}
	}
	return selected
}
