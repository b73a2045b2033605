package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/discovery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// A client refreshes its routes every refreshInterval once it has sent minRequestsPerRefresh requests,
	// and otherwise every idleRefreshInterval. Old routes cost a hop, because any cache answers any key.
	refreshInterval       = 2 * time.Second
	idleRefreshInterval   = discovery.IdleRefreshInterval
	minRequestsPerRefresh = 400
	// A client with a local cache refreshes every localCacheRefreshInterval, to renew its discovery.LocalCacheLease.
	localCacheRefreshInterval = 500 * time.Millisecond
	// minRefreshInterval limits the refreshes that keys of unknown tables cause.
	minRefreshInterval = 100 * time.Millisecond
	describeTimeout    = 3 * time.Second
	// describeStagger is how long a cache may be silent before the next one is asked too.
	// Before the first description it doubles, up to maxInitialStagger, since clients that start together slow every
	// cache.
	describeStagger   = 250 * time.Millisecond
	maxInitialStagger = 2 * time.Second
	// A cache whose settings are older than maxSettingsAge may be cut off, so a refresh hears up to
	// maxDescriptionCount caches, for describeStagger after the first. If none has recent ones, the source is
	// taken to be down, and the newest settings count as current.
	maxSettingsAge      = time.Second
	maxDescriptionCount = 6
)

func (r *Router) refreshPeriodically(ctx context.Context) {
	interval := refreshInterval
	if r.options.HasLocalCache {
		interval = localCacheRefreshInterval
	}
	for refreshedAt, refreshedCount := time.Now(), int64(0); watch.Sleep(ctx, interval); {
		requestCount := r.Pool.RetryBudget.GetRequestCount()
		isDue := r.options.HasLocalCache || requestCount-refreshedCount >= minRequestsPerRefresh ||
			time.Since(refreshedAt) >= idleRefreshInterval
		// The previous routes stay in use if no cache answers.
		if isDue && r.RefreshRoutes(ctx) == nil {
			refreshedAt, refreshedCount = time.Now(), requestCount
		}
	}
}

// describeReply is one cache's answer to discovery.MethodDescribe.
type describeReply struct {
	address string
	hello   wire.Hello
	payload []byte
	// moment precedes every change of the settings that the cache lacks.
	moment     freshness.Moment
	epochLimit uint64
	err        error
}

// RefreshRoutes returns the result of a refresh that began after the call. Concurrent calls share one.
func (r *Router) RefreshRoutes(ctx context.Context) error {
	calledAt := time.Now()
	select {
	case r.refreshLock <- struct{}{}:
		defer func() { <-r.refreshLock }()
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
	if r.refreshedAt.After(calledAt) {
		return r.refreshErr
	}
	if !watch.Sleep(ctx, minRefreshInterval-time.Since(r.refreshStartedAt)) {
		return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
	r.refreshStartedAt = time.Now()
	err := r.fetchDescription(ctx)
	if err == nil || ctx.Err() == nil {
		r.refreshedAt, r.refreshErr = r.refreshStartedAt, err
	}
	return err
}

// HoldsLocalCacheLease reports whether the routes that are loaded afterwards have recent budgets.
func (r *Router) HoldsLocalCacheLease(now clock.Time) bool {
	return freshness.Moment(r.settingsMoment.Load()).ComputeAge(now) <= discovery.LocalCacheLease
}

// adoptDescription replaces the routes, unless reply is from a cache that is behind them.
func (r *Router) adoptDescription(reply *describeReply) error {
	var description discovery.Description
	if err := json.Unmarshal(reply.payload, &description); err != nil {
		return fmt.Errorf("%w: description from address=%s: %w", ErrUnavailable, reply.address, err)
	}
	// A cache that has heard from the source since is right even with lower versions: the cluster has lost the others.
	if known := r.routes.Load(); known != nil && !reply.moment.IsAfter(known.adoptedAt) &&
		(description.ConfigVersion < known.configVersion || description.TopologyVersion < known.topologyVersion) {
		reply.moment = freshness.UnknownMoment
		return nil
	}
	if slices.Contains(r.options.Addresses, reply.address) {
		r.seedAddresses[reply.hello.Name] = reply.address
	}
	if r.options.Region == "" {
		r.options.Region = reply.hello.Region
	}
	routes, err := r.buildRouteTable(&description)
	if err == nil {
		routes.epochLimit.Store(reply.epochLimit)
		r.routes.Store(routes)
	}
	return err
}

// listCandidates returns the caches to ask for a description, in order. routes is nil before the first.
func (r *Router) listCandidates(routes *RouteTable) (peers []*routing.Peer) {
	if routes != nil {
		peers = routes.listDescribingPeers()
	}
	for _, address := range r.options.Addresses {
		if peer := r.Pool.GetPeer(address); !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// getSearchParameters gives the first description, for which routes is nil, more time.
func getSearchParameters(routes *RouteTable) (knownTag string, timeout, maxStagger time.Duration) {
	if routes == nil {
		return "", routing.StartDialTimeout - maxInitialStagger, maxInitialStagger
	}
	return routes.tag, describeTimeout, describeStagger
}

// fetchDescription asks the known caches in order, and adopts their replies until one has recent settings.
func (r *Router) fetchDescription(ctx context.Context) error {
	routes, stagger := r.routes.Load(), describeStagger
	knownTag, timeout, maxStagger := getSearchParameters(routes)
	peers := r.listCandidates(routes)
	ctx, cancel := context.WithTimeout(ctx, timeout+time.Duration(len(peers))*maxStagger)
	defer cancel()
	replies := make(chan describeReply, len(peers))
	var failures []error
	var searchEnded <-chan time.Time
	requestedAt, hasClusterSettings := r.clock.Now(), false
	defer func() {
		if searchEnded != nil && hasClusterSettings && ctx.Err() == nil {
			r.settingsMoment.Store(max(r.settingsMoment.Load(), uint64(freshness.NewMoment(requestedAt))))
		}
	}()
	for startedCount, replyCount := 0, 0; len(failures)+replyCount < len(peers); {
		var staggerEnded <-chan struct{}
		if startedCount < len(peers) {
			go func(peer *routing.Peer) { replies <- r.describeCluster(ctx, peer, knownTag) }(peers[startedCount])
			startedCount++
			staggerCtx, cancelStagger := r.endpoint.Stalls.WithTimeout(context.Background(), stagger)
			defer cancelStagger()
			staggerEnded = staggerCtx.Done()
		}
		select {
		case <-staggerEnded:
			stagger = min(2*stagger, maxStagger)
		case <-searchEnded:
			return nil
		case reply := <-replies:
			if reply.err != nil {
				failures = append(failures, reply.err)
				continue
			}
			if len(reply.payload) > 0 || knownTag == "" {
				if err := r.adoptDescription(&reply); err != nil {
					searchEnded = nil
					return err
				}
			} else {
				routes.epochLimit.Store(reply.epochLimit)
			}
			r.settingsMoment.Store(max(r.settingsMoment.Load(), uint64(reply.moment)))
			if knownTag == "" || r.hasRecentSettings(&reply, requestedAt) {
				searchEnded = nil
				return nil
			}
			if hasClusterSettings = hasClusterSettings || reply.moment != freshness.UnknownMoment; searchEnded == nil {
				searchEnded = time.After(describeStagger)
			}
			if replyCount++; replyCount == maxDescriptionCount {
				return nil
			}
		}
	}
	if searchEnded != nil {
		return nil
	}
	return fmt.Errorf("%w: no cache answered: %w", ErrUnavailable, errors.Join(failures...))
}

// hasRecentSettings omits the stalls of this process since requestedAt, which would age every cache's reply.
func (r *Router) hasRecentSettings(reply *describeReply, requestedAt clock.Time) bool {
	now := r.clock.Now()
	elapsed := now.Sub(requestedAt)
	return reply.moment.ComputeAge(now) <= maxSettingsAge+elapsed-r.endpoint.Stalls.DiscountStalls(elapsed)
}

func (r *Router) describeCluster(ctx context.Context, peer *routing.Peer, knownTag string) describeReply {
	caller, err := peer.GetCaller(ctx)
	if err != nil {
		return describeReply{err: err}
	}
	sentAt := r.clock.Now()
	payload, err := caller.Call(ctx, discovery.MethodDescribe, func(buffer []byte) []byte {
		return codec.EndFields(codec.AppendBytes(buffer, knownTag))
	})
	if err != nil {
		return describeReply{err: err}
	}
	decoder := codec.NewDecoder(payload)
	reply := describeReply{
		address: peer.Address, hello: caller.Peer, moment: freshness.ConvertAge(sentAt, 0, decoder.ReadDuration()),
	}
	reply.epochLimit = decoder.ReadFields().GetUint(discovery.TagEpochLimit)
	reply.payload, reply.err = decoder.ReadRemaining(), decoder.Finish()
	return reply
}
