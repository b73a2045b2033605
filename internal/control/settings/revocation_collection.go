package settings

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/betterfield/freshpath/internal/config/security"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const (
	// CollectionTimeout is how long a silent node delays a change whose sender has a token.
	CollectionTimeout = callTimeout
	// collectedNodeCount bounds the nodes that a collection asks besides the source members.
	collectedNodeCount = 16
)

var errCollectionTimeout = errors.New("the collection of revocations has timed out")

// VerifyAdmin is security.Principal.CheckAdmin of the caller of ctx, for the leader. It asks other nodes about a token
// at each call, because an outage or a partition can have ended since any earlier one.
func (s *Store) VerifyAdmin(ctx context.Context) error {
	_, err := s.verifyAdmin(ctx, nil)
	return err
}

// partialCollection is a collection of revocations in which some node was silent.
type partialCollection struct {
	// responsiveNodes are the other nodes that it has asked.
	responsiveNodes []topology.Node
	expiresAt       clock.Time
}

// verifyAdmin is VerifyAdmin that asks only the responsive nodes of previous, unless that is nil.
func (s *Store) verifyAdmin(ctx context.Context, previous *partialCollection) (partial *partialCollection, err error) {
	caller := s.env.Guard.GetPrincipal(ctx)
	if caller.HasToken() && s.mayDial() {
		partial = s.collectRevocations(ctx, previous)
	}
	return partial, caller.CheckAdmin()
}

// collectRevocations asks other nodes for the revocations that they have taken without the source. It returns nil if none is silent.
func (s *Store) collectRevocations(ctx context.Context, previous *partialCollection) *partialCollection {
	nodes := selectCollectedNodes(s.GetDocument().Topology, s.env.Self.Name)
	if previous != nil {
		nodes = previous.responsiveNodes
	}
	ctx, cancel := context.WithTimeoutCause(ctx, CollectionTimeout, errCollectionTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	var responsiveNodes []topology.Node
	for _, node := range nodes {
		calls.Go(func() {
			if s.fetchOnce(ctx, node) || !errors.Is(context.Cause(ctx), errCollectionTimeout) {
				mutex.Lock()
				defer mutex.Unlock()
				responsiveNodes = append(responsiveNodes, node)
			}
		})
	}
	if calls.Wait(); len(responsiveNodes) == len(nodes) {
		return nil
	}
	return &partialCollection{responsiveNodes: responsiveNodes, expiresAt: s.env.Clock.Now().Add(CollectionTimeout)}
}

// overtakenCallers holds the partialCollection of each caller whose change has failed only with errOvertaken. A wait
// for silent nodes at each retry would make it fail again, and the leader had accepted its token without them.
type overtakenCallers struct {
	mutex       sync.Mutex
	collections map[*security.Principal]*partialCollection
}

func (o *overtakenCallers) recordCollection(caller *security.Principal, partial *partialCollection) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.collections == nil {
		o.collections = map[*security.Principal]*partialCollection{}
	}
	if partial != nil {
		o.collections[caller] = partial
	}
}

// findCollection returns nil if caller has none that is unexpired.
func (o *overtakenCallers) findCollection(caller *security.Principal, now clock.Time) *partialCollection {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	maps.DeleteFunc(o.collections, func(_ *security.Principal, partial *partialCollection) bool { return partial.expiresAt <= now })
	return o.collections[caller]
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
