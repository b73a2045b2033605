package settings

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
)

const (
	// CollectionTimeout is how long a silent node delays a change whose sender has a token. A change that arrives
	// during the call of another one waits for that call first.
	CollectionTimeout = callTimeout
	// maxCollectionDuration keeps a change within changeTimeout while the silent nodes far outnumber the call slots.
	maxCollectionDuration = 4 * CollectionTimeout
	// maxCollectionCalls bounds the connections of all collections together.
	maxCollectionCalls = 512
	// The TLS handshakes of a large fleet would otherwise fill the run queue that Raft shares.
	collectionCallsPerSecond = 1000
	collectionCallBurst      = 32
	// retriedNodeCount bounds the nodes that a retry after errConcurrentChange asks besides the source members.
	retriedNodeCount = 16
)

// VerifyAdmin is security.Principal.CheckAdmin of the caller of ctx, for the leader. It asks other nodes about a token
// at each call, because an outage or a partition can have ended since any earlier one. A nil result is void if ctx has ended.
func (s *Store) VerifyAdmin(ctx context.Context) error {
	_, err := s.verifyAdmin(ctx, nil, nil)
	return err
}

// partialCollection is the part of a collection of revocations that a retry repeats.
type partialCollection struct {
	// responsiveNodes are the members and up to retriedNodeCount other nodes that were not silent.
	responsiveNodes []topology.Node
	expiresAt       clock.Time
}

// verifyAdmin is VerifyAdmin that asks only the responsive nodes of previous, unless that is nil. change is nil for
// the state of a restore.
func (s *Store) verifyAdmin(ctx context.Context, previous *partialCollection, change *Change) (partial *partialCollection, err error) {
	caller := s.env.Guard.GetPrincipal(ctx)
	if caller.HasToken() && caller.CheckAdmin() == nil && s.mayDial() {
		startedAt := s.env.Clock.Now()
		partial = s.collectRevocations(ctx, previous)
		if previous == nil && ctx.Err() == nil {
			err = s.checkAnswerCount(startedAt)
		}
		if err != nil && change != nil && change.revokesAtMost() {
			// No outage may delay the revocation of a leaked token. A retry, which can have another change, counts again.
			partial, err = nil, nil
		}
	}
	return partial, cmp.Or(caller.CheckAdmin(), err)
}

// checkAnswerCount requires an answer, to a call from startedAt on, of half of the serving nodes outside the source.
// One of those has each revocation that has reached over half of them.
func (s *Store) checkAnswerCount(startedAt clock.Time) error {
	calls := s.collectionCalls
	calls.mutex.Lock()
	defer calls.mutex.Unlock()
	nodeCount, answerCount := 0, 0
	for _, node := range s.GetDocument().Topology.Nodes {
		if node.Role == topology.RoleSource {
			continue
		}
		nodeCount++
		if sentAt, hasAnswered := calls.answeredCalls[node.Name]; hasAnswered && sentAt >= startedAt {
			answerCount++
		}
	}
	if 2*answerCount >= nodeCount {
		return nil
	}
	return fmt.Errorf("only %d of the %d nodes outside the source have answered, so the token may have been revoked "+
		"without the source; start half of them, or pass --identity-dir in place of the token", answerCount, nodeCount)
}

// collectRevocations asks every other node for the revocations that it has taken without the source.
// It returns nil if a retry would ask the same nodes.
func (s *Store) collectRevocations(ctx context.Context, previous *partialCollection) *partialCollection {
	nodes := selectCollectedNodes(s.GetDocument().Topology, s.env.Self.Name)
	if previous != nil {
		nodes = previous.responsiveNodes
	}
	ctx, cancel := context.WithTimeout(ctx, maxCollectionDuration)
	defer cancel()
	collectionID := s.collectionCalls.lastCollectionID.Add(1)
	var calls sync.WaitGroup
	isResponsive := make([]bool, len(nodes))
	for i, node := range nodes {
		calls.Go(func() { isResponsive[i] = s.collectFromNode(ctx, node, collectionID) })
	}
	calls.Wait()
	var members, others []topology.Node
	for i, node := range nodes {
		if isResponsive[i] && node.Role == topology.RoleSource {
			members = append(members, node)
		} else if isResponsive[i] && len(others) < retriedNodeCount {
			others = append(others, node)
		}
	}
	responsiveNodes := slices.Concat(members, others)
	if len(responsiveNodes) == len(nodes) {
		return nil
	}
	return &partialCollection{responsiveNodes: responsiveNodes, expiresAt: s.env.Clock.Now().Add(CollectionTimeout)}
}

// collectionCalls lets concurrent collections share one call to each node.
type collectionCalls struct {
	byAddress        singleflight.Group
	slots            *semaphore.Weighted
	startRate        *rate.Limiter
	lastCollectionID atomic.Uint64

	mutex sync.Mutex
	// answeredCalls has the start of the last call that has returned a node's revocations, by the node's name.
	answeredCalls map[string]clock.Time
}

func (c *collectionCalls) recordAnswer(nodeName string, sentAt clock.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous, hasAnswered := c.answeredCalls[nodeName]; !hasAnswered || sentAt > previous {
		c.answeredCalls[nodeName] = sentAt
	}
}

func newCollectionCalls() *collectionCalls {
	// TableFiles also counts the descriptors of logs, snapshots and outgoing connections, of which Raft keeps half.
	slotCount := min(maxCollectionCalls, descriptors.ReadBudget(false).TableFiles/2)
	return &collectionCalls{
		slots: semaphore.NewWeighted(int64(slotCount)), startRate: rate.NewLimiter(collectionCallsPerSecond, collectionCallBurst),
		answeredCalls: map[string]clock.Time{},
	}
}

// acquireSlot waits until a call may start, and reports false if ctx ends first. The caller releases one of slots.
func (c *collectionCalls) acquireSlot(ctx context.Context) bool {
	if c.slots.Acquire(ctx, 1) != nil {
		return false
	}
	isAcquired := watch.Sleep(ctx, c.startRate.Reserve().Delay())
	if !isAcquired {
		c.slots.Release(1)
	}
	return isAcquired
}

// collectionResult is the outcome of a call that began after the start of each collection up to lastCollectionID.
type collectionResult struct {
	lastCollectionID uint64
	isResponsive     bool
}

// collectFromNode waits for a call to node that begins after the start of the collection collectionID.
func (s *Store) collectFromNode(ctx context.Context, node topology.Node, collectionID uint64) (isResponsive bool) {
	for ctx.Err() == nil {
		shared, _, _ := s.collectionCalls.byAddress.Do(node.NodeAddress, func() (any, error) { return s.fetchRevocations(ctx, node), nil })
		if result := shared.(collectionResult); result.lastCollectionID >= collectionID {
			return result.isResponsive
		}
	}
	return false
}

// fetchRevocations returns the zero value if ctx ends first, so that the other collections repeat the call.
func (s *Store) fetchRevocations(ctx context.Context, node topology.Node) collectionResult {
	if !s.collectionCalls.acquireSlot(ctx) {
		return collectionResult{}
	}
	defer s.collectionCalls.slots.Release(1)
	lastCollectionID := s.collectionCalls.lastCollectionID.Load()
	deadline := time.Now().Add(CollectionTimeout)
	callCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	// A dial can fail at the deadline before callCtx has ended.
	isResponsive := s.fetchOnce(callCtx, node) || time.Now().Before(deadline)
	if ctx.Err() != nil {
		return collectionResult{}
	}
	return collectionResult{lastCollectionID: lastCollectionID, isResponsive: isResponsive}
}

// retryingCallers holds the partialCollection of each caller whose change has failed only with errConcurrentChange. A
// wait for silent nodes at each retry would make it fail again, and the leader had accepted its token without them.
type retryingCallers struct {
	mutex       sync.Mutex
	collections map[*security.Principal]*partialCollection
}

func (r *retryingCallers) recordCollection(caller *security.Principal, partial *partialCollection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.collections == nil {
		r.collections = map[*security.Principal]*partialCollection{}
	}
	if partial != nil {
		r.collections[caller] = partial
	}
}

// findCollection returns nil if caller has none that is unexpired.
func (r *retryingCallers) findCollection(caller *security.Principal, now clock.Time) *partialCollection {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.collections, func(_ *security.Principal, partial *partialCollection) bool {
		return partial.expiresAt <= now
	})
	return r.collections[caller]
}

// selectCollectedNodes returns the members other than selfName, and then the nodes of the other roles. It takes those
// from each region in turn, so that a silent region does not take the call slots before any other is asked.
func selectCollectedNodes(placement *topology.Map, selfName string) []topology.Node {
	others := slices.DeleteFunc(placement.ListAllNodes(), func(node topology.Node) bool { return node.Role == topology.RoleSource })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	countByRegion, rankByName := map[string]int{}, map[string]int{}
	for _, node := range others {
		rankByName[node.Name] = countByRegion[node.Region]
		countByRegion[node.Region]++
	}
	slices.SortStableFunc(others, func(a, b topology.Node) int { return cmp.Compare(rankByName[a.Name], rankByName[b.Name]) })
	members := slices.DeleteFunc(placement.ListAllNodes(), func(node topology.Node) bool { return node.Role != topology.RoleSource || node.Name == selfName })
	return append(members, others...)
}
