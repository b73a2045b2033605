package settings

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// callTimeout bounds a call beyond the time that its upstream may hold it.
	callTimeout = 2 * time.Second
	// pingInterval separates two pings during a watch that is overdue.
	pingInterval = 200 * time.Millisecond
	// A starting node asks startupUpstreamCount upstreams at once, for at most startupTimeout.
	startupUpstreamCount = 3
	startupTimeout       = 500 * time.Millisecond
	// verifyInterval separates two requests of a node that awaits its settings.
	verifyInterval = 100 * time.Millisecond
	minRetryDelay  = 50 * time.Millisecond
	maxRetryDelay  = time.Second
	// maxRequestedFetchCount bounds the fetches of FetchOnRequest, which can all wait for a stalled disk.
	maxRequestedFetchCount = 32
)

// mayDial is false for an empty member, which must learn the cluster ID from Raft alone. Any other dial would adopt one.
func (s *Store) mayDial() bool {
	return s.env.Self.Role != topology.RoleSource || s.env.Endpoint.GetClusterID() != ""
}

// listUpstreams returns the source members for a member or a gateway, and otherwise the gateways. Without
// gateways, heads follow the members and the other nodes follow the heads.
func (s *Store) listUpstreams() []topology.Node {
	placement, self := s.GetDocument().Topology, s.env.Self
	if listed, isFound := placement.FindNode(self.Name); isFound {
		self = listed
	}
	if !s.mayDial() {
		return nil
	}
	upstreams := members.ListUpstreams(placement, self.Role)
	if self.Role == topology.RoleSource {
		upstreams = members.List(placement)
	} else if self.Role != topology.RoleGateway && !self.IsHead && !placement.HasRole(topology.RoleGateway) {
		upstreams = placement.SelectNodes(func(node *topology.Node) bool { return node.IsHead })
	}
	return stream.OrderByPreference(placement, self, upstreams)
}

// Refresh adopts the Document of the first upstream that answers, so that a node with an old disk or
// an old file usually starts its role with the current one. It returns within startupTimeout.
func (s *Store) Refresh(ctx context.Context) {
	// Fault injection has replaced the clock since NewStore.
	s.mutex.Lock()
	s.startedAt = s.env.Clock.Now()
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	upstreams := s.listUpstreams()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, upstream := range upstreams[:min(len(upstreams), startupUpstreamCount)] {
		calls.Go(func() {
			if s.fetchOnce(ctx, upstream) {
				cancel()
			}
		})
	}
}

// Verify asks the upstreams and random nodes in turn, without waiting for their replies, until the node
// no longer awaits its settings. A source member needs none: its Authority reads the row.
func (s *Store) Verify(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for attempt := 0; s.env.AwaitsSettings.Load(); attempt++ {
		nodes := s.GetDocument().Topology.Nodes
		next := nodes[rand.IntN(len(nodes))]
		if upstreams := s.listUpstreams(); len(upstreams) > 0 && attempt%2 == 0 {
			next = upstreams[attempt/2%len(upstreams)]
		}
		calls.Go(func() { s.fetchOnce(ctx, next) })
		if !watch.Sleep(ctx, verifyInterval) {
			return
		}
	}
}

// FetchOnRequest answers Environment.SettingsRequests until ctx ends. A request shows that the watch has failed, so
// it asks the upstream of the base stream, which has had that version, and two other nodes concurrently.
func (s *Store) FetchOnRequest(ctx context.Context) {
	var calls errgroup.Group
	calls.SetLimit(maxRequestedFetchCount)
	defer func() { _ = calls.Wait() }()
	for delay, fetchedAt := minRetryDelay, (time.Time{}); ; delay = min(2*delay, maxRetryDelay) {
		select {
		case <-s.env.SettingsRequests:
		case <-ctx.Done():
			return
		}
		if time.Since(fetchedAt) > 2*maxRetryDelay {
			delay = minRetryDelay
		}
		upstreamName := ""
		if upstream := s.env.Freezes.Upstream.Load(); upstream != nil {
			upstreamName = upstream.Name
			calls.TryGo(func() error { s.fetchOnce(ctx, *upstream); return nil })
		}
		for range startupUpstreamCount - 1 {
			calls.TryGo(func() error { s.fetchFromRandomNode(ctx, upstreamName); return nil })
		}
		fetchedAt = time.Now()
		watch.Sleep(ctx, delay)
		// A request from before the replies is obsolete. Otherwise the next watermark repeats it.
		select {
		case <-s.env.SettingsRequests:
		default:
		}
	}
}

// Follow keeps the Store up to date from other nodes until ctx ends.
func (s *Service) Follow(ctx context.Context) {
	store, retryDelay := s.Store, minRetryDelay
	for attempt := 0; ctx.Err() == nil; attempt++ {
		// A source member that is current reads the row itself. If it has more, its watch tells the leader.
		if upstreams := store.listUpstreams(); len(upstreams) > 0 && (s.Authority == nil || !s.IsCurrent() || s.Authority.isAheadOfRow.Load()) {
			upstream := upstreams[attempt%len(upstreams)]
			if s.followUpstream(ctx, upstream) {
				retryDelay = minRetryDelay
			} else {
				store.fetchFromRandomNode(ctx, upstream.Name)
			}
		} else if len(upstreams) == 0 && store.mayDial() && store.GetDocument().IsProvisional() && !s.IsCurrent() {
			// A sole connector that has lost its disk can show only in this way that the database's settings are its own.
			store.fetchFromRandomNode(ctx, "")
		}
		watch.Sleep(ctx, retryDelay)
		retryDelay = min(2*retryDelay, maxRetryDelay)
	}
}

// Recover fetches the Document of each watcher that has a newer part, until ctx ends. That takes the changes
// which the source has lost, as in a restore of its database, back to the leader. It must follow Register.
func (s *Service) Recover(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case peer := <-s.newerPeers:
			if s.Store.mayDial() {
				s.Store.fetchOnce(ctx, peer)
			}
		}
	}
}

// followUpstream watches upstream while it is current and listed, and reports whether it ever was.
func (s *Service) followUpstream(ctx context.Context, upstream topology.Node) (wasCurrent bool) {
	caller, err := dialNode(ctx, s.Store.env.Endpoint, upstream)
	if err != nil {
		return false
	}
	defer caller.Close()
	for s.Store.callWatch(ctx, caller, true) {
		wasCurrent = true
		if s.Authority != nil || !slices.Contains(s.Store.listUpstreams(), upstream) {
			break
		}
	}
	return wasCurrent
}

func (s *Store) fetchFromRandomNode(ctx context.Context, excludedName string) {
	others := s.GetDocument().Topology.SelectNodes(func(node *topology.Node) bool { return node.Name != excludedName && node.Name != s.env.Self.Name })
	if len(others) > 0 {
		s.fetchOnce(ctx, others[rand.IntN(len(others))])
	}
}

// fetchOnce reports whether node answered and is current.
func (s *Store) fetchOnce(ctx context.Context, node topology.Node) bool {
	caller, err := dialNode(ctx, s.env.Endpoint, node)
	if err != nil {
		return false
	}
	defer caller.Close()
	return s.callWatch(ctx, caller, false)
}

// callWatch adopts the reply's Document, and reports whether that succeeded and the upstream is current.
func (s *Store) callWatch(ctx context.Context, caller *wire.Caller, waits bool) bool {
	timeout := callTimeout
	if waits {
		timeout += watchDuration
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer time.AfterFunc(watchDuration+pingInterval, func() { sendPings(ctx, caller) }).Stop()
	own, sentAt := s.current.Load(), s.env.Clock.Now()
	request := watchRequest{known: own.GetVersions(), digest: own.getDigest(), waits: waits, pendingHashes: s.getPendingRevocations()}
	payload, err := caller.Call(ctx, methodWatch, request.appendTo)
	if err != nil {
		return false
	}
	// Only an upstream is watched with waiting, so an authoritative Document never travels towards the source.
	reply, isValid := decodeWatchReply(payload)
	if !isValid {
		return false
	}
	_ = s.addPendingRevocations(reply.pendingHashes) // The next comparison repeats a failed save.
	s.collectionCalls.recordAnswer(caller.Peer.Name, sentAt)
	if len(reply.compressed) > 0 && s.adoptCompressed(reply.compressed, waits && reply.isCurrent) != nil {
		return false
	}
	s.recordComparison(freshness.ConvertAge(sentAt, reply.held, reply.age), reply.awaitsSettings)
	return reply.isCurrent
}

// sendPings runs until ctx ends. A host that has rebooted resets the connection only when it receives something.
func sendPings(ctx context.Context, caller *wire.Caller) {
	for ctx.Err() == nil {
		pingCtx, cancel := context.WithTimeout(ctx, pingInterval)
		_, _ = caller.Call(pingCtx, wire.MethodPing, nil) // A reset fails the watch too.
		<-pingCtx.Done()
		cancel()
	}
}

func (s *Store) adoptCompressed(compressed []byte, isAuthoritative bool) error {
	offered, err := decodeRevision(compressed)
	if err != nil {
		s.failure.Store(err.Error())
		return err
	}
	s.recordOmittedNodes(offered.Document)
	return s.adopt(offered, isAuthoritative)
}

func dialNode(ctx context.Context, endpoint *wire.Endpoint, node topology.Node) (*wire.Caller, error) {
	ctx, cancel := context.WithTimeout(ctx, wire.DialTimeout)
	defer cancel()
	return endpoint.DialCaller(ctx, node.NodeAddress, wire.ServiceSettings)
}
