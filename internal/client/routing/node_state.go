package routing

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/admission"
)

const (
	// busyExcess is the lookup.NodeState.Excess from which a node is sent none of another's reads, and from which its
	// own callers connect to other regions.
	busyExcess = lookup.ExcessSteps / 2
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

// divertExcess returns the peer for a read that first would get. Each read draws a number, and goes to the nearest
// peer whose reported excess is below it. So load moves in growing shares, and only to nodes with much less of it.
func (o *ReadOptions) divertExcess(first *Peer, now clock.Time) *Peer {
	draw, excess := rand.IntN(lookup.ExcessSteps), first.estimateExcess(now)
	if draw >= first.estimateDeclinedShare(now) {
		return first
	}
	for _, peer := range o.rankPeers(make([]*Peer, 0, 16), 0) {
		isRemote := o.isRemote(peer)
		switch {
		case peer == first || peer.IsEjected() || isRemote && draw >= excess:
		case draw*busyExcess < peer.estimateDeclinedShare(now)*lookup.ExcessSteps:
		case isRemote && !peer.isConnected():
			if excess >= busyExcess {
				peer.FindCaller()
			}
		case peer.FindCaller() != nil:
			return peer
		}
	}
	return first
}

// hasOtherPeer reports whether a peer other than excluded has at most maxExcess, and is not silent. It takes no lock.
func (o *ReadOptions) hasOtherPeer(excluded *Peer, maxExcess int, now clock.Time) bool {
	for _, peer := range o.Peers {
		if peer != excluded && !peer.IsSilent() && peer.estimateExcess(now) <= maxExcess {
			return true
		}
	}
	return false
}
