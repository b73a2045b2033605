package stream

import (
	"cmp"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const (
	// A preferred candidate takes over once it has been acceptable for the return delay, which starts at
	// minReturnDelay. It doubles, up to maxReturnDelay, if the previous return was within flapDuration.
	minReturnDelay = 150 * time.Millisecond
	maxReturnDelay = 5 * time.Second
	flapDuration   = 10 * time.Second
	// An upstream is catching up for catchUpDuration after its age fell by the lag threshold.
	catchUpDuration = time.Second
	// minImprovement is how much younger a healthy candidate must be than an unhealthy upstream.
	minImprovement = 50 * time.Millisecond
)

// streamState is a selector's input: one Follower at one instant.
type streamState struct {
	now     time.Time
	reading clock.Time
	// budget is that of the tightest path.
	budget   time.Duration
	position freshness.CommitIndex
	// watermark is the newest that the upstream has sent. Its Index exceeds position during a catch-up.
	watermark freshness.Watermark
	// A throttled upstream counts as silent.
	isSilent, isThrottled bool
	// isIdle says that the subscription has freshness.PaceIdle.
	isIdle bool
	// hasSlowHandshake says that the upstream has not accepted the subscription within slowHandshakeDelay.
	hasSlowHandshake bool
	// demandAge is that of the oldest open demand, or zero. isBlocked says that it is open on a stream that has
	// had no new position or watermark for stallTimeout.
	demandAge time.Duration
	isBlocked bool
	// lateness is the longest wait of a late demand since the last comparison, or leadMargin if only the upstream has
	// reported a delay, or zero. isLimited says that a frame has waited for bandwidth in that time.
	lateness  time.Duration
	isLimited bool
	// backlog is how much older the received changes are than those that the upstream has.
	backlog time.Duration
	// isPrompt is Status.isPrompt of the upstream.
	isPrompt bool
	// feedsCandidate says that a candidate subscribes to this node.
	feedsCandidate bool
}

// selector chooses the upstream of a Follower. It is a pure state machine.
type selector struct {
	self      topology.Node
	resetMode ResetMode
	streamState
	crossingState
	observations []*observation
	// current is the upstream, or nil.
	current *observation

	advancedAt, searchStartedAt, unhealthyAt, polledAt time.Time
	// gapSince is when the only candidates worth following were first found to lack the log after position.
	gapSince      time.Time
	needsFallback bool

	peakAge       time.Duration
	catchUpEndsAt time.Time
	returnedAt    time.Time
	returnDelay   time.Duration

	isComparing        bool
	comparedAt         time.Time
	comparisonInterval time.Duration
	// winner is the comparison whose candidate replaces the upstream, or nil.
	winner *comparison
}

func (s *selector) getThreshold() time.Duration { return ComputeLagThreshold(s.budget) }

func (s *selector) computeAge(o *observation) time.Duration { return o.Moment.ComputeAge(s.reading) }

func (s *selector) isYoung(o *observation) bool {
	return o != nil && s.computeAge(o) <= s.getThreshold() && (o != s.current || !s.isSilent && !s.isBlocked)
}

func (s *selector) isStopped() bool { return s.now.Sub(s.advancedAt) > s.getThreshold()-pollInterval }

func (s *selector) isHealthy() bool { return s.isYoung(s.current) && !s.isLinkSaturated() }

// isStarved reports whether a member does not send a bypass stream fast enough.
func (s *selector) isStarved() bool {
	return s.current != nil && s.current.Node.Role == topology.RoleSource && usesBypass(s.self.Role) &&
		!s.isHealthy() && (s.isThrottled || s.current.Position > s.position)
}

// isExcluded keeps a starved stream from the other members, which have the same limit, while a replica may be young.
// It also tries each member only once for one frame, because every move restarts the wait for bandwidth.
func (s *selector) isExcluded(o *observation) bool {
	if o == s.current || o.Node.Role != topology.RoleSource || !s.isStarved() {
		return o == s.current
	}
	return o.throttledIndex == s.position+1 || slices.ContainsFunc(s.observations, func(other *observation) bool {
		return other.Node.Role != topology.RoleSource && (other.replyCount == 0 || other.wasYoung)
	})
}

// isClearlyYounger is the hysteresis that keeps a Follower from flapping, also when every candidate lags.
func (s *selector) isClearlyYounger(o, other *observation) bool {
	age, otherAge := s.computeAge(o), s.computeAge(other)
	if s.isYoung(o) && !s.isYoung(other) {
		return age < otherAge-minImprovement
	}
	return age < otherAge-max(s.getThreshold(), otherAge/4)
}

// canContinue reports whether following o costs neither a snapshot nor the Sink's content.
func (s *selector) canContinue(o *observation) bool {
	return o.HasLog || o.Position > 0 && s.position == 0 && s.resetMode == ResetToPosition
}

// selectUpstream updates s.current, and reports whether it has changed.
func (s *selector) selectUpstream(state streamState) bool {
	defer func() { s.winner = nil }()
	if state.position != s.position {
		s.advancedAt = state.now
	}
	s.streamState = state
	if s.current != nil {
		s.current.setStatus(Status{
			Position: state.watermark.Index, Moment: state.watermark.Moment, HasLog: true, isPrompt: state.isPrompt,
		}, state.now)
		s.updateBackoff()
		s.updateHysteresis()
	}
	s.updateSearch()
	continuing := s.selectContinuing(s.observations)
	selected, isRelay := continuing, false
	// A slow handshake shows no gap in the upstream's log.
	if !s.hasSlowHandshake {
		selected = cmp.Or(s.selectAcrossGap(continuing), continuing)
	}
	if selected != nil && selected == continuing {
		selected, isRelay = s.limitCrossing(selected)
	}
	if selected == nil || selected == s.current || s.hasSlowHandshake && !s.isYoung(selected) {
		return false
	}
	// A peer that is not ahead may have just lost the same upstream, and would follow this node in turn.
	mayFormCycle := selected.Node.Role == s.self.Role && selected.Position <= s.position
	if s.current == nil && !isRelay && (!s.isYoung(selected) || mayFormCycle) && !s.isSurveyComplete() {
		return false
	}
	if s.current != nil {
		s.leaveUpstream(selected)
	}
	if s.isYoung(selected) {
		s.unhealthyAt = time.Time{}
	}
	s.current, s.peakAge, s.catchUpEndsAt, selected.isOnProbation = selected, 0, time.Time{}, false
	s.isSilent, s.isBlocked, s.isLimited, s.lateness, s.demandAge = false, false, false, 0, 0
	for _, o := range s.observations {
		o.leadSum = 0
	}
	return true
}

func (s *selector) updateHysteresis() {
	upstreamAge, threshold := s.computeAge(s.current), s.getThreshold()
	if upstreamAge != freshness.UnknownAge {
		if s.peakAge = max(s.peakAge, upstreamAge); upstreamAge < s.peakAge-threshold {
			s.peakAge, s.catchUpEndsAt = upstreamAge, s.now.Add(catchUpDuration)
			s.extendBackoff()
		}
	}
	if s.isHealthy() || s.isSilent {
		s.catchUpEndsAt = time.Time{}
	}
	if s.now.Sub(s.returnedAt) > flapDuration {
		s.returnDelay = minReturnDelay
	}
	for _, o := range s.observations[:s.current.rank] {
		age := s.computeAge(o)
		if isAcceptable := age <= threshold*4/5 || upstreamAge > threshold && age-threshold/2 <= upstreamAge; !isAcceptable || !o.HasLog || s.isAvoided(o) {
			o.acceptableSince = time.Time{}
		} else if o.acceptableSince.IsZero() {
			o.acceptableSince = o.repliedAt
		}
	}
}

func (s *selector) isReturnDue(o *observation) bool {
	// Any other node may then receive its changes from this one, and is young only until both form a cycle.
	if s.feedsCandidate && o.Node.Role != topology.RoleSource {
		return false
	}
	delay := s.returnDelay
	if o.isOnProbation {
		delay = max(delay, probationDuration)
	}
	return o.rank < s.current.rank && s.current.Position <= s.position &&
		!o.acceptableSince.IsZero() && o.repliedAt.Sub(o.acceptableSince) >= delay
}

// selectContinuing returns the best of the upstream and the candidates that can continue, or nil.
func (s *selector) selectContinuing(candidates []*observation) *observation {
	best := s.current
	if best != nil && best.IsFallback && best.Position <= s.position {
		best = nil
	}
	for _, o := range candidates {
		if !s.isExcluded(o) && !o.IsFallback && s.canContinue(o) && (best == nil || s.isBetter(o, best)) {
			best = o
		}
	}
	return cmp.Or(best, s.current)
}

func (s *selector) isBetter(o, best *observation) bool {
	if best == s.current {
		// No node is younger than a paused leader until its successor commits, and a connection takes round trips.
		replacesSilentNode := s.isSilent && !s.isThrottled && o.Node.Role == topology.RoleSource && best.Node.Role == o.Node.Role && !s.isClearlyYounger(best, o)
		if s.isReturnDue(o) || replacesSilentNode || s.winner != nil && s.winner.candidate == o {
			return true
		}
		// After a fleet-wide lag or an outage, the first node to catch up would otherwise draw every region's streams.
		if s.now.Before(s.catchUpEndsAt) && best.Node.Region == s.self.Region && o.Node.Region != s.self.Region {
			return false
		}
	}
	// When the source fails, its last changes have reached only some nodes, and sessions hold floors on them.
	hasLastChanges := (s.isBlocked || s.isStopped() && o.isStopped) && (!s.isYoung(best) || s.isBlocked) &&
		o.Position > max(s.position, best.Position)
	return hasLastChanges || s.isClearlyYounger(o, best)
}

// selectAcrossGap returns a candidate to reset from, or a fallback. It returns nil unless continuing is
// nil, or is throttled, stopped or past the budget while a younger candidate lacks the log after the position.
func (s *selector) selectAcrossGap(continuing *observation) (best *observation) {
	isImprovement := func(o *observation) bool {
		return (o.HasLog || o.Position > s.position) && (continuing == nil || s.isClearlyYounger(o, continuing))
	}
	isExhausted := continuing == nil || continuing == s.current && s.isThrottled ||
		continuing.Position <= s.position && (s.computeAge(continuing) > s.budget || s.isStopped() && s.computeAge(continuing) > s.getThreshold())
	hasGap := isExhausted &&
		slices.ContainsFunc(s.observations, func(o *observation) bool { return !o.IsFallback && !o.HasLog && isImprovement(o) })
	if !hasGap {
		s.gapSince = time.Time{}
	} else if s.gapSince.IsZero() {
		s.gapSince = s.now
		if s.isConfirmingGap() {
			s.restartSurvey()
		}
	}
	s.needsFallback = false
	// The nodes below failed gateways must not move to the source.
	hasGateways := slices.ContainsFunc(s.observations, func(o *observation) bool { return o.Node.Role == topology.RoleGateway })
	if !hasGap && (continuing != nil || hasGateways) || !s.isSurveyComplete() {
		return nil
	}
	for _, o := range slices.SortedStableFunc(slices.Values(s.observations), s.compareResetCost) {
		lacksRows := s.resetMode == ResetToSnapshot && o.Node.Role == topology.RoleGateway
		if isImprovement(o) && !lacksRows && (best == nil || o.IsFallback == best.IsFallback && s.isClearlyYounger(o, best)) {
			best = o
		}
	}
	s.needsFallback = best == nil
	return best
}

// compareResetCost takes a snapshot inside the region if possible, because one connection between regions
// can be slower than the writes, and there from the lowest layer.
func (s *selector) compareResetCost(a, b *observation) int {
	listCosts := func(o *observation) (costs []byte) {
		isSnapshot := s.resetMode == ResetToSnapshot
		for _, isCostly := range []bool{o.IsFallback, o.Node.Region != s.self.Region, isSnapshot && o.Node.Role == topology.RoleSource, isSnapshot && o.Node.IsHead} {
			costs = codec.AppendBool(costs, isCostly)
		}
		return costs
	}
	return slices.Compare(listCosts(a), listCosts(b))
}
