package cache

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/transport/routing"
)

const (
	// While a stream lags, its upstream and the first maxSurveyedCount candidates are asked for their
	// status. A large cluster asks half as many.
	maxSurveyedCount = 6
	statusTimeout    = time.Second
	// maxSurveyAge discards a survey that this process was too slow to renew, as after a pause.
	maxSurveyAge = 300 * time.Millisecond
)

// upstream is a replica or a view builder that holds the slots of a dataset.
type upstream struct {
	node topology.Node
	peer *routing.Peer
	// status is nil until it is measured, and has position zero if the node did not answer.
	status      atomic.Pointer[stream.Status]
	isMeasuring atomic.Bool
	// measuredAt belongs to the goroutine of Cache.Run.
	measuredAt time.Time
}

// listUpstreams returns local nodes first, and within a region those that hold no more than slots.
func (c *Cache) listUpstreams(current *layout, role topology.Role, slots keyspace.SlotRange) []*upstream {
	nodes := stream.OrderByPreference(current.placement, current.self, current.placement.ListHolders(role, slots))
	var upstreams []*upstream
	for _, isLocal := range []bool{true, false} {
		for _, isExact := range []bool{true, false} {
			for _, node := range nodes {
				if (node.Region == current.self.Region) == isLocal && (node.Slots == slots) == isExact {
					upstreams = append(upstreams, &upstream{node: node, peer: c.pool.GetPeer(node.NodeAddress)})
				}
			}
		}
	}
	return upstreams
}

func (d *dataset) listCandidates() []stream.Candidate {
	var candidates []stream.Candidate
	for _, candidate := range *d.upstreams.Load() {
		candidates = append(candidates, stream.Candidate{Node: candidate.node})
	}
	return candidates
}

// orderPeers puts the stream's upstream first, because it is the nearest that is known to keep up and
// is never behind the stream. If prefersYoungest, a candidate that was measured to be clearly younger precedes it.
func (d *dataset) orderPeers(prefersYoungest bool) []*routing.Peer {
	upstreams, current, measured := *d.upstreams.Load(), d.follower.GetUpstream(), d.survey.Load()
	peers := make([]*routing.Peer, 0, len(upstreams))
	for _, candidate := range upstreams {
		if prefersYoungest && current != nil && candidate.node.Name == current.Name {
			peers = slices.Insert(peers, 0, candidate.peer)
		} else {
			peers = append(peers, candidate.peer)
		}
	}
	if prefersYoungest && measured != nil && measured.moment > d.tracker.Load().Newest.Moment+freshness.Moment(maxAgeToWait) {
		moveToFront(peers, measured.youngest)
	}
	return peers
}

// orderRefillPeers starts with the nearest upstream that was measured at every floor of batch, if the
// preferred one was not. That one would hold the call for its floor, and only a few are asked.
func (d *dataset) orderRefillPeers(batch *lookup.Batch) []*routing.Peer {
	peers := d.orderPeers(true)
	if d.survey.Load() == nil || len(peers) == 0 {
		return peers
	}
	var sufficient []*routing.Peer
	for _, candidate := range *d.upstreams.Load() {
		if status := candidate.status.Load(); status != nil && !slices.ContainsFunc(batch.Items, func(item lookup.Item) bool { return item.Floor > status.Position }) {
			sufficient = append(sufficient, candidate.peer)
		}
	}
	if len(sufficient) > 0 && !slices.Contains(sufficient, peers[0]) {
		moveToFront(peers, sufficient[0])
	}
	return peers
}

func moveToFront(peers []*routing.Peer, peer *routing.Peer) {
	if index := slices.Index(peers, peer); index > 0 {
		copy(peers[1:], peers[:index])
		peers[0] = peer
	}
}

// hasNearUpstream reports whether the stream comes from a node of this region that answers reads.
func (d *dataset) hasNearUpstream() bool {
	current := d.follower.GetUpstream()
	return current != nil && current.Region == d.cache.env.Self.Region && slices.ContainsFunc(*d.upstreams.Load(), func(candidate *upstream) bool {
		return candidate.node.Name == current.Name && !candidate.peer.IsEjected()
	})
}

// survey is the best that any upstream of a lagging stream can offer. It keeps reads that no upstream
// can answer from reaching them. A nil survey means that any of them may be able to.
type survey struct {
	takenAt clock.Time
	// lagThreshold is the age of the stream above which the survey applies.
	lagThreshold time.Duration
	position     freshness.CommitIndex
	moment       freshness.Moment
	youngest     *routing.Peer
}

// loadSurvey ignores the survey as soon as the stream has caught up, before the monitor discards it.
func (d *dataset) loadSurvey(now clock.Time) *survey {
	if measured := d.survey.Load(); measured != nil && now.Sub(measured.takenAt) <= maxSurveyAge &&
		d.tracker.Load().ComputeAge(now) > measured.lagThreshold {
		return measured
	}
	return nil
}

func (s *survey) isReachable() bool { return s == nil || s.position > 0 }

func (s *survey) isWithin(now clock.Time, maxAge time.Duration) bool {
	return s == nil || s.moment.ComputeAge(now) <= maxAge
}

// canImprove reports whether an upstream may have an answer that item lacks.
func (s *survey) canImprove(state *tableState, item *lookup.Item) bool {
	if s == nil {
		return true
	}
	maxAge := state.targetAge
	if item.State != lookup.StateAnswered || item.Moment == freshness.UnknownMoment {
		maxAge = max(maxAge, state.limits.MaxStale)
	}
	return s.isWithin(state.now, maxAge) && (item.Floor <= s.position || s.isWithin(state.now, maxAgeToWait))
}

// surveyUpstreams renews the dataset's survey from the statuses that have arrived, and asks for new ones.
func (d *dataset) surveyUpstreams(intervals stream.Intervals, now clock.Time) {
	age := d.tracker.Load().ComputeAge(now)
	if age <= intervals.EjectionAge {
		if d.survey.Load() != nil {
			d.survey.Store(nil)
		}
		return
	}
	isRestart := time.Since(d.lastSurveyAt) > maxSurveyAge
	d.lastSurveyAt = time.Now()
	current := cmp.Or(d.follower.GetUpstream(), &topology.Node{})
	next := &survey{takenAt: now, lagThreshold: intervals.EjectionAge}
	surveyedCount := maxSurveyedCount / int(min(2, stream.ComputeIntervalFactor(d.cache.env.Topology.Load())))
	for rank, candidate := range *d.upstreams.Load() {
		if rank >= surveyedCount && candidate.node.Name != current.Name {
			continue
		}
		if isRestart {
			candidate.status.Store(nil)
		}
		d.startMeasurement(candidate, intervals.ComputePollDelay(age))
		status := candidate.status.Load()
		if status == nil || next == nil {
			next = nil
			continue
		}
		if next.position = max(next.position, status.Position); status.Moment > next.moment {
			next.moment, next.youngest = status.Moment, candidate.peer
		}
	}
	d.survey.Store(next)
}

// startMeasurement asks candidate for its status, unless it was asked within statusInterval or has yet to reply.
func (d *dataset) startMeasurement(candidate *upstream, statusInterval time.Duration) {
	if time.Since(candidate.measuredAt) < statusInterval && candidate.status.Load() != nil || candidate.isMeasuring.Swap(true) {
		return
	}
	candidate.measuredAt = time.Now()
	d.cache.startGoroutine(func() {
		defer candidate.isMeasuring.Store(false)
		ctx, cancel := context.WithTimeout(d.ctx, statusTimeout)
		defer cancel()
		status, err := stream.FetchStatus(ctx, d.cache.env.Clock, candidate.peer, &d.request)
		if err != nil {
			status = stream.Status{}
		}
		candidate.status.Store(&status)
	})
}
