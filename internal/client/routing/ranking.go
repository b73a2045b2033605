package routing

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// A read that another peer answers adds to a peer's loss score, and one that it answers subtracts one.
	// lateLossScore ejects it after three losses in a row, or if it needs more hedges than the RetryBudget
	// has. A cache often refuses only one path or one session's floor, which takes over a third of its reads.
	lateLossScore    = requestsPerRetry
	refusalLossScore = 2
	maxLossScore     = 3 * lateLossScore

	// maxBacklogAllowance bounds how much a node's recent latency postpones hedges and the detection of its silence.
	maxBacklogAllowance = 150 * time.Millisecond
	// maxLocalAttempts precede one in another region, because the nodes of a region often fail together.
	maxLocalAttempts = 2

	// A peer is slow while its latency exceeds slowFactor times that of the next peer, plus slowMargin. Its
	// slow score rises by two in each such balanceInterval, and falls by one in any other. Each point above
	// minSlowScore diverts 1/diversionSteps of its reads. The last step is never taken, so it is still measured.
	slowFactor      = 2
	slowMargin      = time.Millisecond
	balanceInterval = 10 * time.Millisecond
	minSlowScore    = 16
	diversionSteps  = 128
	// latencyLifetime is how long after a peer's last reply its latency counts as known.
	latencyLifetime = time.Second
)

// ranking is what a Peer has learned from reads.
type ranking struct {
	lossScore, slowScore, overdueCount atomic.Int32
	// balancedAt is the clock.Time of the last change of slowScore.
	balancedAt atomic.Int64
	// minRoundTrip is a time.Duration. It outlasts a connection, because the next may begin behind a queue.
	minRoundTrip atomic.Int64
}

func (p *Peer) recordWin() {
	if score := p.lossScore.Load(); score > 0 {
		p.lossScore.CompareAndSwap(score, score-1)
	}
}

// recordOverdueRead pings for a sample of the reads, because a ping for each would add to an overload.
// While the other peers are late too, only a timeout causes one.
func (p *Peer) recordOverdueRead(elapsed time.Duration, budget *RetryBudget) {
	if (p.overdueCount.Add(1)%requestsPerRetry == 0 || elapsed >= 2*maxBacklogAllowance) && !budget.hasLostLateAttempts() {
		p.ReportOverdue()
	}
}

func (p *Peer) recordLoss(score int32) {
	p.ReportOverdue()
	if p.lossScore.Add(score) >= maxLossScore {
		p.Eject()
	}
}

// estimateMaxLatency returns the round trip plus an allowance for the node's backlog. A node at its capacity
// must keep its reads, which would cost several times as much on a node that lacks their keys.
func (p *Peer) estimateMaxLatency() time.Duration {
	caller := p.link.Load().caller
	if caller == nil {
		return 0
	}
	return caller.GetLatency().RoundTrip + min(2*p.estimateBacklog(caller), maxBacklogAllowance)
}

// estimateBacklog returns how long nearly every read waits, in the node's own queue or for its disk or the network.
func (p *Peer) estimateBacklog(caller *wire.Caller) time.Duration {
	latency := caller.GetLatency()
	backlog := max(0, latency.P20-latency.RoundTrip-slowMargin)
	if report := p.report.Load(); report != nil && p.pool.clock.Now().Sub(report.receivedAt) < latencyLifetime {
		return max(backlog, report.QueueDelay)
	}
	return backlog
}

// isBacklogged reports whether the node answers, but through a queue. An ejection would move that whole
// queue to the next node, so it loses reads only by diversion.
func (p *Peer) isBacklogged() bool {
	caller := p.link.Load().caller
	if caller == nil {
		return false
	}
	backlog := p.estimateBacklog(caller)
	if p.estimateExcess(p.pool.clock.Now()) > 0 {
		// Its latency omits the reads that it defers.
		backlog = max(backlog, maxBacklogAllowance)
	}
	return backlog >= admission.MaxOverloadDelay && backlog >= caller.MeasureSilence()/2
}

func (p *Peer) estimateLatency() time.Duration {
	if caller := p.link.Load().caller; caller != nil && caller.MeasureSilence() < latencyLifetime {
		return max(caller.GetLatency().P75, p.GetRoundTrip())
	}
	return p.GetRoundTrip()
}

// isSlowerThan usually leaves next, which is not in the processor's cache, unread.
func (p *Peer) isSlowerThan(next *Peer) bool {
	latency := p.estimateLatency()
	return latency > slowMargin && latency > slowFactor*next.estimateLatency()+slowMargin
}

// divertsRead reports whether a read should go to next, because p has long been much slower. It never moves a queue there.
func (p *Peer) divertsRead(next *Peer, now clock.Time) bool {
	score, balancedAt := p.slowScore.Load(), p.balancedAt.Load()
	if now.Sub(clock.Time(balancedAt)).Abs() >= balanceInterval && p.balancedAt.CompareAndSwap(balancedAt, int64(now)) {
		switch {
		case !p.isSlowerThan(next) || p.isWaitingForFloors(now):
			score = max(score-1, 0)
		case p.estimateExcess(now) > 0:
			// The node has confirmed it.
			score += 8
		default:
			score += 2
		}
		score = min(score, minSlowScore+diversionSteps-1)
		p.slowScore.Store(score)
	}
	return score > minSlowScore && rand.Int32N(diversionSteps) < score-minSlowScore &&
		!next.IsEjected() && next.report.Load() == nil && next.FindCaller() != nil && !next.isBacklogged()
}

// selectFirstPeer returns the peer of a read's first attempt, or nil if there is no peer.
func (o *ReadOptions) selectFirstPeer(now clock.Time) *Peer {
	if len(o.Peers) == 0 {
		return nil
	}
	first := o.Peers[0]
	if first.prefetchConnection(now); first.IsEjected() {
		first = o.replaceEjectedPeer()
	} else if len(o.Peers)-o.RemotePeerCount > 1 && first.divertsRead(o.Peers[1], now) && !o.prefersRemotePeers() {
		return o.Peers[1]
	}
	if first.report.Load() != nil {
		return o.divertExcess(first, now)
	}
	return first
}

// rankPeers appends the peers to buffer, in the order of preference after attemptCount attempts.
func (o *ReadOptions) rankPeers(buffer []*Peer, attemptCount int) []*Peer {
	localCount := len(o.Peers) - o.RemotePeerCount
	remotePeers := append(make([]*Peer, 0, 8), o.Peers[localCount:]...)
	// An unknown round trip is zero, and ranks last.
	slices.SortStableFunc(remotePeers, func(a, b *Peer) int { return cmp.Compare(uint64(a.GetRoundTrip()-1), uint64(b.GetRoundTrip()-1)) })
	if attemptCount < maxLocalAttempts {
		buffer = append(append(buffer, o.Peers[:localCount]...), remotePeers...)
	} else {
		buffer = append(append(buffer, remotePeers...), o.Peers[:localCount]...)
	}
	if !slices.ContainsFunc(o.Peers, func(peer *Peer) bool { return !peer.IsSilent() }) {
		buffer = append(buffer, o.BackupPeers...)
	}
	slices.SortStableFunc(buffer, func(a, b *Peer) int { return a.computePenalty() - b.computePenalty() })
	return buffer
}

func (o *ReadOptions) listRemotePeers() []*Peer { return o.Peers[len(o.Peers)-o.RemotePeerCount:] }

func (o *ReadOptions) isRemote(peer *Peer) bool {
	return slices.Contains(o.listRemotePeers(), peer) || slices.Contains(o.BackupPeers, peer)
}

// replaceEjectedPeer prefers an ejected peer that still replies to one in another region that is not connected yet.
// The clients of a lost region spread over all others.
func (o *ReadOptions) replaceEjectedPeer() *Peer {
	ranked := o.rankPeers(make([]*Peer, 0, 16), 0)
	if !o.isRemote(ranked[0]) {
		return ranked[0]
	}
	for _, peer := range o.listRemotePeers() {
		peer.requestConnection()
	}
	isUsable := func(peer *Peer) bool { return peer.IsConnected() && !peer.IsSilent() }
	localPeers := o.Peers[:len(o.Peers)-o.RemotePeerCount]
	if o.RequiresFresh && !slices.ContainsFunc(localPeers, isUsable) {
		// The nearest region alone would get twice its load, and shed for seconds before its excess had moved.
		drawn := o.listRemotePeers()[rand.IntN(o.RemotePeerCount)]
		if isUsable(drawn) && !drawn.IsEjected() {
			return drawn
		}
	}
	return ranked[max(0, slices.IndexFunc(ranked, isUsable))]
}

func (p *Peer) computePenalty() int {
	switch {
	case p.IsSilent():
		return 2
	case p.IsEjected():
		return 1
	}
	return 0
}
