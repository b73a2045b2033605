package stream

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// A comparison measures a candidate's lead: how much earlier its status shows a demanded position than the stream
// delivers it. It runs only after a demand was late, so a calm stream polls nothing (journal/upstream-comparison.md).
const (
	// A demand is late after leadMargin, which is also deducted from each lead.
	leadMargin = 2 * time.Millisecond
	// A lead counts up to maxLead. A candidate takes over when their sum, which decays with leadTimeConstant,
	// reaches switchLead, so one sample never suffices.
	maxLead          = 40 * time.Millisecond
	switchLead       = 60 * time.Millisecond
	leadTimeConstant = 10 * time.Second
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

func (s *selector) isAvoided(o *observation) bool { return s.now.Before(o.avoidedUntil) }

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

// checkProbation extends the avoidance of a candidate whose reply was slow.
func (s *selector) checkProbation(o *observation, latency time.Duration) {
	if o.isOnProbation && s.isHealthy() && !s.isAvoided(o) && latency > s.current.minLatency+probationMargin {
		o.avoidedUntil, o.acceptableSince = s.now.Add(minAvoidance), time.Time{}
	}
}

func isSameLayer(a, b topology.Node) bool { return a.Role == b.Role && a.IsHead == b.IsHead }

// isComparable keeps a stream in its upstream's layer, where no cycle can form. One that waits for bandwidth
// needs a node of its region without that limit instead.
func (s *selector) isComparable(o *observation) bool {
	if o == s.current || o.IsFallback || s.isAvoided(o) || s.now.Before(o.retryAt) {
		return false
	}
	if s.isLimited {
		return o.Node.Role != topology.RoleSource && o.Node.Region == s.self.Region
	}
	return isSameLayer(o.Node, s.current.Node) && !isSameLayer(o.Node, s.self)
}

// selectComparison follows selectUpstream. If a comparison is due, it returns the candidate, or nil without any.
func (s *selector) selectComparison() (_ *observation, isDue bool) {
	interval := s.comparisonInterval
	if s.demandAge > maxLead || s.isLimited {
		// A stall is too rare for the next demand to show it.
		interval = min(interval, pollInterval)
	} else if !s.hasLateDemand {
		return nil, false
	}
	if s.isComparing || !s.isHealthy() || s.now.Sub(s.comparedAt) < interval {
		return nil, false
	}
	candidates := slices.DeleteFunc(slices.Clone(s.observations), func(o *observation) bool { return !s.isComparable(o) })
	if s.comparedAt = s.now; len(candidates) == 0 {
		s.comparisonInterval = maxPollInterval
		return nil, true
	}
	// Another region rarely leads, so it is compared a tenth as often.
	computePriority := func(o *observation) time.Duration {
		if o.Node.Region != s.self.Region {
			return s.now.Sub(o.comparedAt) / 10
		}
		return s.now.Sub(o.comparedAt)
	}
	s.isComparing = true
	return slices.MaxFunc(candidates, func(a, b *observation) int {
		return cmp.Or(cmp.Compare(a.leadSum/leadMargin, b.leadSum/leadMargin),
			cmp.Compare(computePriority(a), computePriority(b)))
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
	sample := min(max(result.lead-leadMargin, -maxLead), maxLead)
	o.leadSum, o.comparedAt = max(0, time.Duration(decay*float64(o.leadSum))+sample), now
	if s.comparisonInterval = min(max(2*s.comparisonInterval, minPollInterval), maxPollInterval); o.leadSum > leadMargin {
		s.comparisonInterval = minPollInterval
	}
	isAsYoung := result.status.Moment.ComputeAge(s.reading) <= s.computeAge(s.current)+minImprovement
	if result.status.HasLog && (o.leadSum >= switchLead || result.isLimited && isAsYoung) {
		o.recordLatency(result.latency)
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
func (s *subscription) compareCandidate(ctx context.Context, candidate topology.Node, result *comparison) {
	var demandedIndex freshness.CommitIndex
	if !result.isLimited {
		if demandedIndex = s.waitForDemand(ctx); demandedIndex == 0 {
			return
		}
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	askedAt := time.Now()
	result.status, _ = FetchStatus(ctx, s.host.Clock, s.host.Dialer.GetCaller(candidate), new(s.buildRequest()))
	repliedAt := time.Now()
	result.latency, result.lead = repliedAt.Sub(askedAt), askedAt.Sub(repliedAt)
	// While the demand is open, upstream sends every position up to it at once.
	awaited := &awaitedPosition{index: min(demandedIndex, result.status.Position), arrivals: make(chan time.Time, 1)}
	s.awaited.Store(awaited)
	defer s.awaited.Store(nil)
	if awaited.index <= s.getReceivedPosition() {
		return
	}
	select {
	case arrivedAt := <-awaited.arrivals:
		result.lead = arrivedAt.Sub(repliedAt)
	case <-time.After(maxLead + leadMargin):
		// A pause of this node delays the timer too.
		if time.Since(repliedAt) < 2*maxLead && s.host.Clock.Now() >= s.receiverStatus.Load().busyUntil {
			result.lead = maxLead + leadMargin
		}
	case <-ctx.Done():
	}
}

// waitForDemand returns the index of an open demand, or zero if there is none within maxPollInterval.
func (s *subscription) waitForDemand(ctx context.Context) freshness.CommitIndex {
	for timeout := time.After(maxPollInterval); ; {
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
