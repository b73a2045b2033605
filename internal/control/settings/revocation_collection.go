package settings

import (
	"cmp"
	"context"
	"errors"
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

// verifyAdmin is VerifyAdmin that does not ask the nodes with skippedNames, and names those that were silent.
func (s *Store) verifyAdmin(ctx context.Context, skippedNames []string) (silentNames []string, err error) {
	caller := s.env.Guard.GetPrincipal(ctx)
	if caller.HasToken() && s.mayDial() {
		silentNames = s.collectRevocations(ctx, skippedNames)
	}
	return silentNames, caller.CheckAdmin()
}

// collectRevocations asks other nodes for the revocations that they have taken without the source.
func (s *Store) collectRevocations(ctx context.Context, skippedNames []string) (silentNames []string) {
	ctx, cancel := context.WithTimeoutCause(ctx, CollectionTimeout, errCollectionTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, node := range selectCollectedNodes(s.GetDocument().Topology, s.env.Self.Name) {
		if slices.Contains(skippedNames, node.Name) {
			continue
		}
		calls.Go(func() {
			if !s.fetchOnce(ctx, node) && errors.Is(context.Cause(ctx), errCollectionTimeout) {
				mutex.Lock()
				defer mutex.Unlock()
				silentNames = append(silentNames, node.Name)
			}
		})
	}
	calls.Wait()
	return silentNames
}

// silentNodes holds, for CollectionTimeout, the nodes that were silent for a caller whose change has only lost to
// another. To wait for them at each retry would make it lose again. The leader had accepted its token without them.
type silentNodes struct {
	mutex   sync.Mutex
	records []silenceRecord
}

type silenceRecord struct {
	caller    *security.Principal
	names     []string
	expiresAt clock.Time
}

func (s *silentNodes) recordNames(caller *security.Principal, names []string, now clock.Time) {
	if len(names) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records = append(s.records, silenceRecord{caller: caller, names: names, expiresAt: now.Add(CollectionTimeout)})
}

func (s *silentNodes) listNames(caller *security.Principal, now clock.Time) (names []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records = slices.DeleteFunc(s.records, func(record silenceRecord) bool { return record.expiresAt <= now })
	for _, record := range s.records {
		if record.caller == caller {
			names = append(names, record.names...)
		}
	}
	return names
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
