package settings

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// A collection asks collectedNodeCount nodes, and counts for maxCollectionAge unless the source works meanwhile.
	collectedNodeCount = 16
	maxCollectionAge   = time.Second
)

// CollectRevocations runs on a source member until ctx ends. After a start, a pause or an outage it asks other
// nodes for the revocations that they have taken meanwhile, so that such a token cannot add a credential first.
func (s *Service) CollectRevocations(ctx context.Context) {
	env := s.Store.env
	for env.Guard != nil && watch.Sleep(ctx, pollInterval) {
		startedAt := env.Clock.Now()
		if !s.hasCollectedRevocations() || !s.IsCurrent() {
			if s.computeCollectionAge() < maxCollectionAge/2 {
				continue
			}
			s.Store.fetchFromOtherRoles(ctx)
		}
		// A pause ends the calls without their replies.
		if now := env.Clock.Now(); now.Sub(startedAt) < callTimeout+maxCollectionAge {
			s.collectedAt.Store(uint64(freshness.NewMoment(now)))
		}
	}
}

func (s *Service) computeCollectionAge() time.Duration {
	return freshness.Moment(s.collectedAt.Load()).ComputeAge(s.Store.env.Clock.Now())
}

func (s *Service) hasCollectedRevocations() bool { return s.computeCollectionAge() <= maxCollectionAge }

func (s *Store) fetchFromOtherRoles(ctx context.Context) {
	if !s.mayDial() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	nodes := s.GetDocument().Topology.SelectNodes(func(node *topology.Node) bool { return node.Role != topology.RoleSource })
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), collectedNodeCount)] {
		calls.Go(func() { s.fetchOnce(ctx, nodes[index]) })
	}
}
