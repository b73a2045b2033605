package forwarding

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/transport/routing"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const reconnectDelay = 50 * time.Millisecond

// leader is one member's claim to lead, on one connection. It is comparable.
type leader struct {
	name   string
	term   uint64
	caller *wire.Caller
}

// watchMember keeps a call open that the member answers when its Leadership changes. A new leader
// thus announces itself within one network delay, however silent the previous one is.
func (f *Forwarder) watchMember(ctx context.Context, peer *routing.Peer, node topology.Node) {
	for ctx.Err() == nil {
		if caller, err := peer.GetCaller(ctx); err == nil {
			for known := (Leadership{}); err == nil; peer.FindCaller() {
				known, err = f.fetchLeadership(ctx, caller, node.Name, known)
			}
			caller.CloseWithCause(err)
			f.recordLeadership(leader{name: node.Name}, false, 0)
		}
		watch.Sleep(ctx, watch.ComputeTickDelay(f.env.Self.Name, stream.ComputeIntervalFactor(f.env.Topology.Load()).Multiply(reconnectDelay)))
	}
}

func (f *Forwarder) fetchLeadership(ctx context.Context, caller *wire.Caller, name string, known Leadership) (Leadership, error) {
	ctx, cancel := context.WithTimeout(ctx, computeWatchDuration(f.env)+silenceTimeout)
	defer cancel()
	payload, err := caller.Call(ctx, methodWatchLeadership, known.appendTo)
	if err != nil {
		return known, err
	}
	decoder := codec.NewDecoder(payload)
	current, position := readLeadership(&decoder), readIndex(&decoder)
	if err := decoder.Finish(); err != nil {
		return known, err
	}
	f.recordLeadership(leader{name: name, term: current.Term, caller: caller}, current.IsLeader, position)
	return current, nil
}

// recordLeadership selects the claim with the highest term. A higher term of a member that does not
// lead counts for nothing, because that member may be cut off from a working majority.
func (f *Forwarder) recordLeadership(claim leader, isLeader bool, position freshness.CommitIndex) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.observeClock()
	f.knownIndex = max(f.knownIndex, position)
	delete(f.claims, claim.name)
	if isLeader {
		f.claims[claim.name] = claim
	}
	var best leader
	for _, candidate := range f.claims {
		if best.caller == nil || candidate.term > best.term {
			best = candidate
		}
	}
	if best != f.leader {
		f.leader, f.lastReplyAt = best, time.Now()
		f.window = newBulkWindow()
		f.restartSending(time.Time{})
	}
}
