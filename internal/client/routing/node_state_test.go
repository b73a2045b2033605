package routing

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestShedReadIsRetriedUnlessTheOtherNodeIsOverloadedToo(t *testing.T) {
	overloaded := lookup.NodeState{Excess: lookup.ExcessSteps - 1, IsShedding: true}
	for name, test := range map[string]struct {
		refuser, other lookup.NodeState
		isRetriable    bool
	}{
		"the refuser's excess has decayed":  {lookup.NodeState{IsShedding: true}, lookup.NodeState{}, true},
		"the other has had a stall":         {overloaded, lookup.NodeState{Excess: lookup.ExcessSteps / 8}, true},
		"the other moves most of its reads": {overloaded, lookup.NodeState{Excess: lookup.ExcessSteps / 2}, false},
		"the other sheds":                   {overloaded, lookup.NodeState{IsShedding: true}, false},
		"the refusal is for an upstream":    {lookup.NodeState{}, lookup.NodeState{}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool := NewPool(&wire.Endpoint{}, wire.ServiceClient, clock.NewRuntime())
			defer pool.Close()
			refuser, other := pool.GetPeer("refuser"), pool.GetPeer("other")
			refuser.report.Store(&stateReport{NodeState: test.refuser})
			other.report.Store(&stateReport{NodeState: test.other})
			read := Read{pool: pool, readState: readState{options: &ReadOptions{Peers: []*Peer{refuser, other}}}}
			assert.Equal(t, test.isRetriable, read.handleOverload(refuser) != progressRefused, name)
		})
	}
}

func TestClientDivertsToConnectedRegionAndRetriesAtNodeThatNoLongerSheds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(&wire.Endpoint{}, wire.ServiceClient, clock.NewRuntime())
		defer pool.Close()
		owner, sibling, remote := pool.GetPeer("owner"), pool.GetPeer("sibling"), pool.GetPeer("remote")
		options := &ReadOptions{Peers: []*Peer{owner, sibling, remote}, RemotePeerCount: 1, RequiresFresh: true}
		for _, peer := range options.Peers {
			peer.isRunning.Store(true)
			peer.link.Store(link{caller: new(wire.Caller)})
		}
		remote.confirmedUntil.Store(math.MaxInt64 / 2)
		reportOverload := func(peer *Peer) {
			state := lookup.NodeState{Excess: lookup.ExcessSteps - 1, IsShedding: true}
			peer.report.Store(&stateReport{state, pool.clock.Now()})
		}
		reportOverload(owner)
		for range 100 {
			assert.NotSame(t, sibling, options.divertExcess(owner, pool.clock.Now()))
		}

		reportOverload(sibling)
		reportOverload(remote)
		read := Read{pool: pool, readState: readState{options: options}}
		assert.Equal(t, progressRefused, read.handleOverload(owner))
		time.Sleep(minSheddingDuration + time.Millisecond)
		reportOverload(owner)
		assert.Equal(t, progressShed, read.handleOverload(owner))
	})
}
