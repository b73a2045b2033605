package routing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// Callers connect to other regions once a node's lookup.NodeState.Excess has reached remoteDialExcess.
	remoteDialExcess = lookup.ExcessSteps / 2
	// A read costs foreignReadCost times as much on a cache of the same region, which lacks its keys.
	foreignReadCost = 2
	// stateLifetime is how long the reply to a probe counts, and a report of lookup.NodeState.IsShedding.
	stateLifetime = 4 * time.Second
	// minSheddingDuration is about how long a node sheds after its excess has ended.
	minSheddingDuration = time.Second
	// A wait for a floor excuses the node's late reads for floorWaitFactor times as long, up to maxFloorExcuse.
	floorWaitFactor = 4
	maxFloorExcuse  = time.Second
)

// reportedState is what a node's replies have said about it.
type reportedState struct {
	// report is nil while the node is healthy.
	report atomic.Pointer[stateReport]
	// These are clock.Time values.
	floorExcuseEndsAt, confirmedUntil atomic.Int64
	isProbing                         atomic.Bool
}

type stateReport struct {
	lookup.NodeState
	receivedAt clock.Time
}

// observeReply takes the reply to every read, also one that has lost to a hedge. It returns how long the node held it.
func (p *Peer) observeReply(payload []byte) (held time.Duration) {
	decoder := codec.NewDecoder(payload)
	header, known := lookup.ReadResponseHeader(&decoder), p.report.Load()
	if header.HasWaitedForFloor && header.Held > admission.MaxOverloadDelay {
		p.floorExcuseEndsAt.Store(int64(p.pool.clock.Now().Add(min(floorWaitFactor*header.Held, maxFloorExcuse))))
		p.lossScore.Store(0)
	}
	if header.NodeState == (lookup.NodeState{}) {
		if known != nil {
			p.report.Store(nil)
		}
		return header.Held
	}
	now := p.pool.clock.Now()
	if known == nil || known.NodeState != header.NodeState || now.Sub(known.receivedAt) >= lookup.ExcessDecayInterval/2 {
		p.report.Store(&stateReport{header.NodeState, now})
	}
	return header.Held
}

// isWaitingForFloors reports whether reads have just waited for the node's stream, which is no slowness of the node.
func (p *Peer) isWaitingForFloors(now clock.Time) bool {
	return int64(now) < p.floorExcuseEndsAt.Load()
}

// decayExcess assumes that the node has had no queue since the report, so that it is asked again in time.
func (r *stateReport) decayExcess(excess uint8, now clock.Time) int {
	return max(0, int(excess)-int(max(0, now.Sub(r.receivedAt))/lookup.ExcessDecayInterval))
}

// estimateExcess returns the node's lookup.NodeState.Excess.
func (p *Peer) estimateExcess(now clock.Time) int {
	if report := p.report.Load(); report != nil {
		return report.decayExcess(report.Excess, now)
	}
	return 0
}

// estimateDeclinedShare is estimateExcess, or its maximum for a node that is catching up.
func (p *Peer) estimateDeclinedShare(now clock.Time) int {
	if report := p.report.Load(); report != nil && report.IsCatchingUp {
		return report.decayExcess(lookup.ExcessSteps-1, now)
	}
	return p.estimateExcess(now)
}

func (p *Peer) isShedding(now clock.Time) bool {
	report := p.report.Load()
	return report != nil && report.IsShedding && now.Sub(report.receivedAt) < stateLifetime
}

// isWarming reports whether the node has just said so. Its misses are then late, and not its connection.
func (p *Peer) isWarming(now clock.Time) bool {
	report := p.report.Load()
	return report != nil && report.IsWarming && now.Sub(report.receivedAt) < lookup.MaxDuration
}

// confirmState reports whether a probe has recently fetched the state of a node in another region, and renews that.
// An overloaded node defers real reads, so their replies would say so too late. It takes no lock of a connection.
func (p *Peer) confirmState(now clock.Time) bool {
	remaining := clock.Time(p.confirmedUntil.Load()).Sub(now)
	if caller := p.link.Load().caller; caller != nil && remaining < stateLifetime/4 && !p.isProbing.Swap(true) {
		p.pool.startGoroutine(func() {
			defer p.isProbing.Store(false)
			ctx, cancel := context.WithTimeout(p.pool.ctx, pingTimeout)
			defer cancel()
			request := appendRequest(nil, &lookup.Batch{}, nil, 0)
			if payload, err := caller.Call(ctx, wire.MethodRead, wire.EncodeBytes(request)); err == nil {
				p.observeReply(payload)
				p.confirmedUntil.Store(int64(p.pool.clock.Now().Add(stateLifetime)))
			}
		})
	}
	return remaining > 0
}

// hasSpareCapacity reports whether the node may get a hedge.
func (p *Peer) hasSpareCapacity(now clock.Time) bool {
	return p.estimateExcess(now) == 0 && !p.isShedding(now) && !p.isWarming(now)
}

// acceptsShedRead reports whether the node may get a read that another has shed. On a machine that stalls now and then,
// it has some excess for most of the time.
func (p *Peer) acceptsShedRead(now clock.Time) bool {
	return p.estimateExcess(now) < lookup.ExcessSteps/2 && !p.isShedding(now) && !p.isWarming(now)
}

func (o *ReadOptions) hasShedReadTarget(now clock.Time) bool {
	return slices.ContainsFunc(o.Peers, func(peer *Peer) bool { return !peer.IsEjected() && peer.acceptsShedRead(now) })
}

// acceptsChargedRetry reports whether peer may get a client's shed read from the RetryBudget, despite its excess.
// That decays for seconds after the node has stopped shedding.
func (o *ReadOptions) acceptsChargedRetry(peer *Peer, now clock.Time) bool {
	report := peer.report.Load()
	return o.RequiresFresh && peer.IsConnected() && !peer.IsEjected() && report != nil && !report.IsWarming &&
		(!report.IsShedding || now.Sub(report.receivedAt) > minSheddingDuration)
}

// divertExcess returns the peer for a read that first would get. Each read draws a number, and goes to the nearest
// peer whose reported excess is below it. So load moves in growing shares, and only to nodes with less of it.
func (o *ReadOptions) divertExcess(first *Peer, now clock.Time) *Peer {
	draw, excess := rand.IntN(lookup.ExcessSteps), first.estimateExcess(now)
	if draw >= first.estimateDeclinedShare(now) {
		return first
	}
	attemptCount := 0
	if o.prefersRemotePeers() {
		attemptCount = maxLocalAttempts
	}
	for _, peer := range o.rankPeers(make([]*Peer, 0, 16), attemptCount) {
		isRemote, declinedShare := o.isRemote(peer), peer.estimateDeclinedShare(now)
		if !isRemote {
			declinedShare *= foreignReadCost
		}
		switch {
		case peer == first || peer.IsEjected() || isRemote && draw >= excess:
		case isRemote && !peer.IsConnected():
			if excess >= remoteDialExcess {
				o.requestOptionalConnection(peer, maxDiversionDialDebt)
			}
		case isRemote && !peer.confirmState(now) || peer.isShedding(now) || draw < declinedShare:
		case peer.FindCaller() != nil:
			return peer
		}
	}
	return first
}
