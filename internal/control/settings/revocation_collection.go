package settings

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const (
	// CollectionTimeout is how long a silent node delays a change whose sender has a token.
	CollectionTimeout = callTimeout
	// collectedNodeCount bounds the nodes that a collection asks besides the source members.
	collectedNodeCount = 16
)

// VerifyAdmin is security.Principal.CheckAdmin of the caller of ctx, for the leader. It asks other nodes about a token
// at each call, because an outage or a partition can have ended since any earlier one.
func (s *Store) VerifyAdmin(ctx context.Context) error {
	caller := s.env.Guard.GetPrincipal(ctx)
	if caller.HasToken() && s.mayDial() {
		s.collectRevocations(ctx)
	}
	return caller.CheckAdmin()
}

// collectRevocations asks other nodes for the revocations that they have taken without the source.
func (s *Store) collectRevocations(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, CollectionTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, node := range selectCollectedNodes(s.GetDocument().Topology, s.env.Self.Name) {
		calls.Go(func() { s.fetchOnce(ctx, node) })
	}
}

// selectCollectedNodes returns the members other than selfName, and random nodes of the other roles. It takes those
// from each region in turn, because a partition can have kept a revocation in one.
func selectCollectedNodes(placement *topology.Map, selfName string) []topology.Node {
	others := placement.SelectNodes(func(node *topology.Node) bool { return node.Role != topology.RoleSource })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	countByRegion, rankByName := map[string]int{}, map[string]int{}
	for _, node := range others {
		rankByName[node.Name] = countByRegion[node.Region]
		countByRegion[node.Region]++
	}
	slices.SortStableFunc(others, func(a, b topology.Node) int { return cmp.Compare(rankByName[a.Name], rankByName[b.Name]) })
	members := placement.SelectNodes(func(node *topology.Node) bool { return node.Role == topology.RoleSource && node.Name != selfName })
	return append(members, others[:min(len(others), collectedNodeCount)]...)
}
