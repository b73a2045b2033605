package routing

import (
	"math/rand/v2"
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
	// sheddingLifetime is how long a node that has reported lookup.NodeState.IsShedding gets none of another's reads.
	// While the caller has an excess to move, it asks for the state again every stateProbeInterval.
	sheddingLifetime   = 20 * time.Second
	stateProbeInterval = 3 * time.Second
	// A wait for a floor excuses the node's late reads for floorWaitFactor times as long, up to maxFloorExcuse.
	floorWaitFactor = 4
	maxFloorExcuse  = time.Second
)

// reportedState is what a node's replies have said about it.
type reportedState struct {
	// report is nil while the node is healthy.
	report atomic.Pointer[stateReport]
	// floorExcuseEndsAt is a clock.Time.
	floorExcuseEndsAt atomic.Int64
}

type stateReport struct {
	lookup.NodeState
	receivedAt clock.Time
}

// observeReply takes the reply to every read, also one that has lost to a hedge.
func (p *Peer) observeReply(payload []byte) {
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
		return
	}
	now := p.pool.clock.Now()
	if known == nil || known.NodeState != header.NodeState || now.Sub(known.receivedAt) >= lookup.ExcessDecayInterval/2 {
		p.report.Store(&stateReport{header.NodeState, now})
	}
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
	return report != nil && report.IsShedding && now.Sub(report.receivedAt) < sheddingLifetime
}

// probeState sends a read without keys if the report is old. A real read would pay the round trip for a refusal.
func (p *Peer) probeState(now clock.Time) {
	report, caller := p.report.Load(), p.link.Load().caller
	if report == nil || caller == nil || now.Sub(report.receivedAt) < stateProbeInterval ||
		!p.report.CompareAndSwap(report, &stateReport{report.NodeState, now}) {
		return
	}
	request := appendRequest(nil, &lookup.Batch{}, nil, 0)
	// The Peer notices a failure of the connection by itself.
	_, _ = caller.StartCall(wire.MethodHedge, wire.EncodeBytes(request), func(payload []byte, err error) {
		if err == nil {
			p.observeReply(payload)
		}
	})
}

// hasSpareCapacity reports whether the node may get a hedge, or a read that another has shed.
func (p *Peer) hasSpareCapacity(now clock.Time) bool {
	return p.estimateExcess(now) == 0 && !p.isShedding(now)
}

// divertExcess returns the peer for a read that first would get. Each read draws a number, and goes to the nearest
// peer whose reported excess is below it. So load moves in growing shares, and only to nodes with less of it.
func (o *ReadOptions) divertExcess(first *Peer, now clock.Time) *Peer {
	draw, excess := rand.IntN(lookup.ExcessSteps), first.estimateExcess(now)
	if draw >= first.estimateDeclinedShare(now) {
		return first
	}
	for _, peer := range o.rankPeers(make([]*Peer, 0, 16), 0) {
		isRemote, declinedShare := o.isRemote(peer), peer.estimateDeclinedShare(now)
		if !isRemote {
			declinedShare *= foreignReadCost
		}
		switch {
		case peer == first || peer.IsEjected() || isRemote && draw >= excess:
		case peer.isShedding(now):
			peer.probeState(now)
		case draw < declinedShare:
		case isRemote && !peer.isConnected():
			if excess >= remoteDialExcess {
				peer.requestConnection()
			}
		case peer.FindCaller() != nil:
			return peer
		}
	}
	return first
}
