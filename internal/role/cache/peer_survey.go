package cache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// The delay between two rounds of a survey doubles from minSurveyDelay to maxSurveyDelay.
	minSurveyDelay = 25 * time.Millisecond
	maxSurveyDelay = 400 * time.Millisecond
	// A survey excludes a current peer only after minSurveyDuration, or twice that for a stream without an age. That
	// covers a connection to another region, and the catch-up of the cache's own stream.
	minSurveyDuration = 400 * time.Millisecond
	// surveyLifetime exceeds the time between the ends of two rounds.
	surveyLifetime = maxSurveyDelay + statusTimeout + 200*time.Millisecond
	// maxPeersPerRegion bounds the caches that a survey asks.
	maxPeersPerRegion = 2
)

// peerSurvey finds the caches that are current while a dataset's own stream lags. That tells a cache that starts,
// resumes or has lost its upstreams from a source outage, in which every cache lags.
type peerSurvey struct {
	result *watch.Value[surveyResult]
	// requests starts a survey before the stream's age would, as when a freeze has voided that age.
	requests chan struct{}
}

// surveyResult is zero while the stream is current.
type surveyResult struct {
	// peers are the current caches in the order of preference. The last remotePeerCount are in other regions.
	peers           []*routing.Peer
	remotePeerCount int
	// isIsolated says that no cache and no upstream has replied.
	isIsolated bool
	// conclusiveUntil ends the time for which no peers means that there are none. A pause of the process outlasts it.
	conclusiveUntil clock.Time
}

func newPeerSurvey() peerSurvey {
	return peerSurvey{result: watch.NewValue(surveyResult{}), requests: make(chan struct{}, 1)}
}

func (r surveyResult) isConclusive(now clock.Time) bool {
	return len(r.peers) > 0 || r.conclusiveUntil != 0 && now < r.conclusiveUntil
}

// publishSurvey also tells callers that prefer another cache while this one passes their reads on.
func (d *dataset) publishSurvey(result surveyResult) {
	if d.survey.result.Store(result); d.view == nil {
		d.cache.env.Admission.SetCatchingUp(len(result.peers) > 0)
	}
}

// usesPeers is false for a view whose rows the cache can compute from their inputs.
func (d *dataset) usesPeers() bool { return d.view == nil || !d.view.CanEscalate }

// computeLagMargin returns how long the stream stays current without another watermark. It is negative while it lags.
func (d *dataset) computeLagMargin(now clock.Time) time.Duration {
	if moment := d.loadProgress().Newest.Moment; moment.IsVerified() {
		return d.cache.layout.Load().currentAge - moment.ComputeAge(now)
	}
	return -1
}

// watchLag surveys the peers whenever the stream lags, until the dataset ends.
func (d *dataset) watchLag() {
	for d.ctx.Err() == nil {
		margin := d.computeLagMargin(d.cache.env.Clock.Now())
		if margin < 0 {
			d.surveyPeers()
			d.publishSurvey(surveyResult{})
			continue
		}
		select {
		case <-time.After(watch.AlignDelay(d.cache.env.Self.Name, margin+time.Millisecond)):
		case <-d.survey.requests:
		case <-d.ctx.Done():
		}
	}
}

// surveyPeers returns once the stream is current.
func (d *dataset) surveyPeers() {
	var adjustment sync.WaitGroup
	defer adjustment.Wait()
	ctx, cancel := context.WithCancel(d.ctx)
	defer cancel()
	d.linkShare.beginSurvey()
	adjustment.Go(func() { d.adjustLinkShare(ctx) })
	nodeClock, delay := d.cache.env.Clock, time.Duration(0)
	var earliestEndAt, expiresAt clock.Time
	for now := nodeClock.Now(); d.computeLagMargin(now) < 0; now = nodeClock.Now() {
		if expiresAt == 0 || now >= expiresAt {
			if earliestEndAt, delay = now.Add(minSurveyDuration), 0; !d.loadProgress().Newest.Moment.IsVerified() {
				earliestEndAt = earliestEndAt.Add(minSurveyDuration)
			}
			expiresAt = now.Add(surveyLifetime)
		}
		result := d.pollPeers()
		delay = min(max(2*delay, minSurveyDelay), maxSurveyDelay)
		sleepDuration := delay
		if now = nodeClock.Now(); now < expiresAt {
			if expiresAt = now.Add(surveyLifetime); now >= earliestEndAt {
				result.conclusiveUntil = expiresAt
			} else {
				sleepDuration = min(delay, earliestEndAt.Sub(now))
			}
		}
		d.publishSurvey(result)
		if !watch.Sleep(d.ctx, sleepDuration) {
			return
		}
	}
}

// pollPeers asks each peer once. It publishes the first current one without waiting for the others.
func (d *dataset) pollPeers() (result surveyResult) {
	c, current := d.cache, d.cache.layout.Load()
	nodes := current.listPeers()
	ctx, cancel := context.WithTimeout(d.ctx, statusTimeout)
	defer cancel()
	peers := make([]*routing.Peer, len(nodes))
	var calls sync.WaitGroup
	var hasReply atomic.Bool
	var upstreams []*routing.Peer
	// Only the base dataset's isIsolated is used.
	if d.view == nil {
		upstreams = d.upstreams.Load().peers
	}
	for _, upstream := range upstreams[:min(len(upstreams), maxMeasuredCount)] {
		calls.Go(func() {
			if _, err := upstream.Call(ctx, wire.MethodPing, nil); err == nil {
				hasReply.Store(true)
			}
		})
	}
	for i, node := range nodes {
		calls.Go(func() {
			peer := c.pool.GetPeer(node.NodeAddress)
			status, err := stream.FetchStatus(ctx, c.env.Clock, peer, &d.request)
			if err == nil {
				hasReply.Store(true)
			}
			if err != nil || status.Moment.ComputeAge(c.env.Clock.Now()) > current.currentAge {
				return
			}
			if peers[i] = peer; len(d.survey.result.Load().peers) == 0 {
				d.publishSurvey(surveyResult{peers: []*routing.Peer{peer}})
			}
		})
	}
	calls.Wait()
	result.isIsolated = !hasReply.Load()
	for i, peer := range peers {
		if peer == nil {
			continue
		}
		if result.peers = append(result.peers, peer); nodes[i].Region != current.self.Region {
			result.remotePeerCount++
			d.linkShare.recordRemotePeer(peer)
		}
	}
	return result
}

// listPeers returns some caches of each region that can answer for this one's slots, the local ones first. One in
// another region need not hold all of them, because it forwards the others.
func (l *layout) listPeers() []topology.Node {
	self := l.self
	nodes := stream.OrderByPreference(l.placement, self, l.placement.SelectNodes(func(node *topology.Node) bool {
		return node.Role == topology.RoleCache &&
			(node.Slots.Covers(self.Slots) || node.Region != self.Region && node.Slots.Overlaps(self.Slots))
	}))
	slices.SortStableFunc(nodes, func(a, b topology.Node) int {
		return computeTier(a, self.Region, self.Slots) - computeTier(b, self.Region, self.Slots)
	})
	regionCounts := map[string]int{}
	return slices.DeleteFunc(nodes, func(node topology.Node) bool {
		regionCounts[node.Region]++
		return regionCounts[node.Region] > maxPeersPerRegion
	})
}

// statusFeed is a stream.Feed that has a position and an age for the surveys of other caches, and no log.
type statusFeed struct{ tracker *freshness.Tracker }

func (f statusFeed) GetTracker() *freshness.Tracker { return f.tracker }

func (statusFeed) ReadChanges(freshness.CommitIndex, func(change.Segment) bool) error {
	return change.ErrTruncated
}

func (statusFeed) OpenSnapshot(change.Filter) (change.Snapshot, error) {
	return nil, errors.ErrUnsupported
}

// findStatusFeed is stream.PublisherOptions.FindFeed.
func (c *Cache) findStatusFeed(request *stream.Request) (stream.Feed, error) {
	if c.env.AwaitsSettings.Load() || c.awaitsSettings.Load() {
		return nil, errors.New(awaitedSettingsReason)
	}
	for _, d := range c.layout.Load().datasets {
		if d.request.Dataset == request.Dataset && d.request.Definition == request.Definition {
			return statusFeed{d.rows.Tracker}, nil
		}
	}
	return nil, fmt.Errorf("cache=%s has no dataset=%q of that definition", c.env.Self.Name, request.Dataset)
}
