package stream

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// A comparison measures a candidate's lead: how much earlier its status shows a position than the stream delivers it
// on demand or, if it is not ahead, how much earlier it answers than the upstream. It runs only after a late demand or
// a report of a queueing delay, so a calm stream polls nothing (journal/upstream-comparison.md).
const (
	// A demand or an upstream is late after leadMargin. A lead counts only beyond it and half the call's latency.
	leadMargin = 2 * time.Millisecond
	// Upstream's queueing delay counts once it has been reported for minDelayDuration.
	minDelayDuration = 600 * time.Millisecond
	// A lead counts up to maxLead. A candidate takes over when their sum, which decays with leadTimeConstant,
	// reaches switchLead, so one sample never suffices.
	maxLead          = 40 * time.Millisecond
	switchLead       = 60 * time.Millisecond
	leadTimeConstant = 5 * time.Second
	// A negative lead counts lossWeight times, so the noise of two equally slow nodes does not add up.
	lossWeight = 8
	// Another region is compared only after a demand has taken minRemoteDelay, and longer than a call to it.
	minRemoteDelay = 20 * time.Millisecond
	// An upstream that has lost is avoided for a duration that doubles from minAvoidance to maxAvoidance. The stream
	// then returns after probationDuration of replies that take at most probationMargin longer than the upstream's.
	minAvoidance      = 5 * time.Second
	maxAvoidance      = 5 * time.Minute
	probationDuration = time.Second
	probationMargin   = 10 * time.Millisecond
	// probationPollInterval is out of phase with the usual periods of CPU quotas.
	probationPollInterval = 37 * time.Millisecond
	// starvationAvoidance is the least avoidance of the members after a bypass stream has lacked bandwidth.
	starvationAvoidance = time.Minute
)

// comparisonState is the part of an observation that comparisons maintain.
type comparisonState struct {
	leadSum    time.Duration
	comparedAt time.Time
	// minLatency is that of the candidate's fastest status call, or zero.
	minLatency   time.Duration
	avoidance    time.Duration
	avoidedUntil time.Time
	// isOnProbation lasts from an avoidance until the stream returns.
	isOnProbation bool
}

func (c *comparisonState) recordLatency(latency time.Duration) {
	c.minLatency = min(cmp.Or(c.minLatency, latency), latency)
}

func (c *comparisonState) startAvoidance(minDuration time.Duration, now time.Time) {
	if now.Sub(c.avoidedUntil) > maxAvoidance {
		c.avoidance = 0
	}
	c.avoidance = min(max(2*c.avoidance, minDuration), maxAvoidance)
	c.avoidedUntil, c.isOnProbation = now.Add(c.avoidance), true
}

// isAvoided exempts a local member while the upstream is a distant one that is avoided at least as long.
func (s *selector) isAvoided(o *observation) bool {
	isCloserMember := s.current != nil && o.Node.Role == topology.RoleSource && isSameLayer(o.Node, s.current.Node) &&
		s.isLocal(o) && !s.isLocal(s.current) && !o.avoidedUntil.After(s.current.avoidedUntil)
	return s.now.Before(o.avoidedUntil) && !isCloserMember
}

func (*selector) isPassingProbation(o *observation) bool {
	return o.isOnProbation && !o.acceptableSince.IsZero()
}

// avoidMembers follows a lack of bandwidth. All members have the same limit.
func (s *selector) avoidMembers() {
	for _, o := range s.observations {
		if o.Node.Role == topology.RoleSource {
			o.startAvoidance(starvationAvoidance, s.now)
		}
	}
}

// getDisplacementEnd returns until when a bypass stream would avoid its upstream if the replicas were current. It is
// zero unless that is a member of the node's region, because a demand to another costs a distant round trip.
func (s *selector) getDisplacementEnd() time.Time {
	if s.current.Node.Role != topology.RoleSource || !usesBypass(s.self.Role) || !s.isLocal(s.current) {
		return time.Time{}
	}
	return s.current.avoidedUntil
}

// checkProbation extends the avoidance of a candidate whose reply was slow.
func (s *selector) checkProbation(o *observation, latency time.Duration) {
	if o.isOnProbation && s.isHealthy() && !s.isAvoided(o) && latency > s.current.minLatency+probationMargin {
		o.avoidedUntil, o.acceptableSince = s.now.Add(minAvoidance), time.Time{}
	}
}

func isSameLayer(a, b topology.Node) bool { return a.Role == b.Role && a.IsHead == b.IsHead }

func (s *selector) isLocal(o *observation) bool { return o.Node.Region == s.self.Region }

// isComparable keeps a stream in its upstream's layer, where no cycle can form. One that waits for bandwidth
// needs a node of its region without that limit instead.
func (s *selector) isComparable(o *observation) bool {
	if o == s.current || o.IsFallback || s.isAvoided(o) || s.now.Before(o.retryAt) {
		return false
	}
	if s.isLimited {
		return o.Node.Role != topology.RoleSource && s.isLocal(o)
	}
	return isSameLayer(o.Node, s.current.Node) && !isSameLayer(o.Node, s.self) &&
		(s.isLocal(o) || max(s.lateness, s.demandAge) > max(minRemoteDelay, o.minLatency))
}

// selectComparison follows selectUpstream. If a comparison is due, it returns the candidate, or nil without any.
func (s *selector) selectComparison() (_ *observation, isDue bool) {
	interval := s.comparisonInterval
	if s.demandAge > maxLead || s.isLimited {
		// A stall is too rare for the next demand to show it.
		interval = min(interval, pollInterval)
	} else if s.lateness == 0 {
		return nil, false
	}
	if s.isComparing || !s.isHealthy() || s.now.Sub(s.comparedAt) < interval {
		return nil, false
	}
	candidates := slices.DeleteFunc(slices.Clone(s.observations), func(o *observation) bool { return !s.isComparable(o) })
	if s.comparedAt = s.now; len(candidates) == 0 {
		s.comparisonInterval = max(s.comparisonInterval, pollInterval)
		return nil, true
	}
	if slices.ContainsFunc(candidates, s.isLocal) {
		candidates = slices.DeleteFunc(candidates, func(o *observation) bool { return !s.isLocal(o) })
	}
	s.isComparing = true
	return slices.MaxFunc(candidates, func(a, b *observation) int {
		return cmp.Or(cmp.Compare(a.leadSum/leadMargin, b.leadSum/leadMargin), b.comparedAt.Compare(a.comparedAt))
	}), true
}

// comparison is the outcome of one.
type comparison struct {
	upstream, candidate *observation
	// isLimited says that the stream has waited for bandwidth. No lead is measured then.
	isLimited bool
	// status is zero if the call has failed.
	status        Status
	latency, lead time.Duration
}

// recordComparison can make the next selectUpstream take the candidate.
func (s *selector) recordComparison(result comparison, now time.Time) {
	o := result.candidate
	if s.isComparing = false; result.upstream != s.current {
		return
	}
	decay := math.Exp(-now.Sub(o.comparedAt).Seconds() / leadTimeConstant.Seconds())
	sample := min(max(0, result.lead-leadMargin-result.latency/2), maxLead) + lossWeight*min(0, result.lead+leadMargin)
	o.leadSum, o.comparedAt = max(0, time.Duration(decay*float64(o.leadSum))+sample), now
	if s.comparisonInterval = min(max(s.comparisonInterval*3/2, minPollInterval), maxPollInterval); sample > 0 {
		s.comparisonInterval = minPollInterval
	}
	if result.status.Position > 0 {
		o.recordLatency(result.latency)
	}
	isAsYoung := result.status.Moment.ComputeAge(s.reading) <= s.computeAge(s.current)+minImprovement
	if result.status.HasLog && isAsYoung && (o.leadSum >= switchLead || result.isLimited) {
		o.Status, s.winner = result.status, &result
	}
}

// leaveUpstream precedes a change from s.current to selected.
func (s *selector) leaveUpstream(selected *observation) {
	hasLost := s.winner != nil && s.winner.candidate == selected
	switch {
	case hasLost && s.winner.isLimited:
		s.avoidMembers()
	case hasLost:
		s.current.startAvoidance(minAvoidance, s.now)
	case s.isReturnDue(selected):
		s.returnedAt, s.returnDelay = s.now, min(2*s.returnDelay, maxReturnDelay)
	case s.isStarved():
		s.avoidMembers()
	}
	if s.isFailedCrossing(selected) && !s.isInBackoff() {
		s.startBackoff()
	}
	if s.isThrottled {
		s.current.throttledIndex = s.position + 1
	}
	s.current.discardStatus()
}

// awaitedPosition asks the receiver when index has arrived at this host.
type awaitedPosition struct {
	index    freshness.CommitIndex
	arrivals chan time.Time
}

// compareCandidate completes result. ctx must end with the subscription.
func (s *subscription) compareCandidate(ctx context.Context, upstream, candidate topology.Node, result *comparison) {
	var demandedIndex freshness.CommitIndex
	if !result.isLimited {
		demandedIndex = s.waitForDemand(ctx)
	}
	var upstreamCall sync.WaitGroup
	defer upstreamCall.Wait()
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	request, askedAt, upstreamReplies := s.buildRequest(), time.Now(), make(chan time.Time, 1)
	if !result.isLimited {
		upstreamCall.Go(func() {
			_, _ = FetchStatus(ctx, s.host.Clock, s.host.Dialer.GetCaller(upstream), &request) // A refusal is a reply too.
			upstreamReplies <- time.Now()
		})
	}
	result.status, _ = FetchStatus(ctx, s.host.Clock, s.host.Dialer.GetCaller(candidate), &request)
	repliedAt := time.Now()
	if result.latency = repliedAt.Sub(askedAt); result.isLimited {
		return
	}
	arrivals, awaited := upstreamReplies, &awaitedPosition{index: result.status.Position, arrivals: make(chan time.Time, 1)}
	if demandedIndex > 0 {
		awaited.index = min(awaited.index, demandedIndex)
	}
	s.awaited.Store(awaited)
	defer s.awaited.Store(nil)
	if awaited.index > s.getReceivedPosition() {
		// Upstream sends a demanded position at once. The demand would have taken a round trip to the candidate too.
		s.Tracker.RequestPosition(awaited.index)
		arrivals, repliedAt = awaited.arrivals, repliedAt.Add(result.latency)
	}
	if result.lead = s.measureLead(ctx, repliedAt, arrivals); result.status.Position < request.From {
		result.lead = min(result.lead, 0)
	}
}

// measureLead returns how long after repliedAt the next of arrivals is, or zero if this node is what has delayed it.
func (s *subscription) measureLead(ctx context.Context, repliedAt time.Time, arrivals <-chan time.Time) time.Duration {
	select {
	case arrivedAt := <-arrivals:
		if lead := arrivedAt.Sub(repliedAt); lead < 2*maxLead {
			return lead
		}
	case <-time.After(time.Until(repliedAt) + maxLead + leadMargin):
		if time.Since(repliedAt) < 2*maxLead && s.host.Clock.Now() >= s.receiverStatus.Load().busyUntil {
			return maxLead + leadMargin
		}
	case <-ctx.Done():
	}
	return 0
}

// waitForDemand returns the index of an open demand, or zero after a random delay. A frame has triggered the
// comparison, so without a delay it would always find upstream running.
func (s *subscription) waitForDemand(ctx context.Context) freshness.CommitIndex {
	for timeout := time.After(rand.N(pollInterval)); ; {
		demand, changed := s.Tracker.WatchDemand()
		if demand.IsOpenAt(s.getReceivedPosition()) {
			return demand.Index
		}
		select {
		case <-changed:
		case <-timeout:
			return 0
		case <-ctx.Done():
			return 0
		}
	}
}
