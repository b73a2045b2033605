package stream

import (
	"cmp"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// A stream from another region adds a copy of the changes to the region's link, which can be the cause of the lag. So
// a node follows a relay instead: a node of its region that precedes it in the order of compareLayers, and passes on what
// it receives. Only the first nodes of that order cross the link (journal/region-crossings.md).
const (
	// maxRelayDelay bounds what a relay, with the path from it, adds to the age. It is half the lowest lag threshold.
	maxRelayDelay = 200 * time.Millisecond
	// A gateway is no relay once its position has stood for relayTimeout while another region was the better choice.
	// Any other relay may wait that long for a gateway itself, and has twice the time.
	relayTimeout = 750 * time.Millisecond
	// The link counts as saturated if a backlog at an upstream of another region has not halved within backlogTimeout.
	backlogTimeout = 2 * time.Second
	// The backoff that follows doubles from minCrossingBackoff to maxCrossingBackoff.
	minCrossingBackoff = 10 * time.Second
	maxCrossingBackoff = 40 * time.Second
)

// crossingState is the part of a selector that limits the streams from other regions.
type crossingState struct {
	// Another region was the better choice from remoteBetterSince until remoteBetterAt.
	remoteBetterSince, remoteBetterAt time.Time
	// backlogSince is zero, or when the backlog was startBacklog.
	backlogSince time.Time
	startBacklog time.Duration
	// Until backoffEndsAt, no upstream that advances is left for another region.
	backoffEndsAt   time.Time
	crossingBackoff time.Duration
}

// compareLayers orders nodes by their distance from the source.
func compareLayers(a, b topology.Node) int {
	roles := []topology.Role{topology.RoleSource, topology.RoleGateway, topology.RoleReplica, topology.RoleView, topology.RoleCache}
	computeDepth := func(node topology.Node) int {
		if node.IsHead {
			return 2*slices.Index(roles, node.Role) - 1
		}
		return 2 * slices.Index(roles, node.Role)
	}
	return computeDepth(a) - computeDepth(b)
}

func (s *selector) isInBackoff() bool { return s.now.Before(s.backoffEndsAt) }

func (s *selector) hasRemoteBacklog() bool {
	return s.current != nil && !s.isLocal(s.current) && s.backlog > s.getThreshold()
}

// isLinkSaturated reports whether the stream itself adds to the load of a saturated link.
func (s *selector) isLinkSaturated() bool { return s.isInBackoff() && s.hasRemoteBacklog() }

// updateBackoff needs an upstream. A change between two remote upstreams does not restart the backlogTimeout.
func (s *selector) updateBackoff() {
	switch {
	case s.isInBackoff() && s.isHealthy() && s.isLocal(s.current) && compareLayers(s.current.Node, s.self) < 0:
		s.backoffEndsAt = s.now
	case s.isInBackoff() || !s.hasRemoteBacklog():
		s.backlogSince = time.Time{}
	case s.backlogSince.IsZero() || s.backlog <= s.startBacklog/2:
		s.backlogSince, s.startBacklog = s.now, s.backlog
	case s.now.Sub(s.backlogSince) >= backlogTimeout:
		s.startBackoff()
	}
}

func (s *selector) startBackoff() {
	if s.now.Sub(s.backoffEndsAt) > maxCrossingBackoff {
		s.crossingBackoff = 0
	}
	s.crossingBackoff = min(max(2*s.crossingBackoff, minCrossingBackoff), maxCrossingBackoff)
	s.backoffEndsAt = s.now.Add(s.crossingBackoff)
}

// isFailedCrossing reports whether a change to selected returns to the region because the link was too slow.
func (s *selector) isFailedCrossing(selected *observation) bool {
	awaitsFirstFrame := !s.isLocal(s.current) && s.current.Moment == freshness.UnknownMoment && !s.isSilent
	return s.isLocal(selected) && !s.isYoung(selected) && (s.hasRemoteBacklog() || awaitsFirstFrame)
}

// extendBackoff follows a fall of the upstream's age, which another stream on the link would slow.
func (s *selector) extendBackoff() {
	if s.isInBackoff() && s.backoffEndsAt.Sub(s.now) < minCrossingBackoff/2 {
		s.backoffEndsAt = s.now.Add(minCrossingBackoff / 2)
	}
}

// mayRelay excludes cycles. Outside a backoff, the first gateway has no relay, because a member cannot tell whether its
// lag is its own, and the gateways of a region without a member stay independent of each other.
func (s *selector) mayRelay(o *observation) bool {
	if !s.isLocal(o) || o.IsFallback || cmp.Or(compareLayers(o.Node, s.self), cmp.Compare(o.Node.Name, s.self.Name)) >= 0 {
		return false
	}
	isLocalMember := func(other *observation) bool { return other.Node.Role == topology.RoleSource && s.isLocal(other) }
	return s.self.Role != topology.RoleGateway || s.isInBackoff() ||
		!isLocalMember(o) && slices.ContainsFunc(s.observations, isLocalMember)
}

func (s *selector) hasStalled(o *observation) bool {
	timeout, observedAt := 2*relayTimeout, o.repliedAt
	if s.isInBackoff() {
		// On a saturated link one frame takes seconds, and each further crossing would prolong that.
		timeout = s.crossingBackoff / 2
	} else if o.Node.Role == topology.RoleGateway {
		timeout = relayTimeout
	}
	if o == s.current {
		observedAt = s.now
	}
	if o == s.current && s.now.Sub(s.advancedAt) <= timeout {
		return false
	}
	return min(observedAt.Sub(o.positionSince), observedAt.Sub(s.remoteBetterSince)) > timeout
}

func (s *selector) isRelay(o *observation) bool {
	if o == nil || !s.mayRelay(o) || o == s.current && s.isSilent ||
		o != s.current && (!s.mayPoll(o) || !s.canContinue(o) || s.isAvoided(o)) {
		return false
	}
	return s.isYoung(o) || (o.isPrompt || s.isInBackoff()) && !s.hasStalled(o)
}

// limitCrossing returns what replaces selected, the best of the continuing candidates. isRelay says that it is a relay.
func (s *selector) limitCrossing(selected *observation) (_ *observation, isRelay bool) {
	if s.isLocal(selected) || selected == s.current && !s.isLinkSaturated() {
		return selected, false
	}
	if s.now.Sub(s.remoteBetterAt) > maxPollInterval {
		s.remoteBetterSince = s.now
	}
	s.remoteBetterAt = s.now
	if s.isHealthy() && (!s.isRelay(s.current) || s.winner != nil && !s.isInBackoff()) {
		return selected, false
	}
	relays := slices.DeleteFunc(slices.Clone(s.observations), func(o *observation) bool { return !s.mayRelay(o) })
	slices.SortStableFunc(relays, func(a, b *observation) int {
		if order := compareLayers(a.Node, b.Node); order != 0 || a.Node.Role == topology.RoleGateway {
			return order
		}
		// The others of its layer follow the first.
		return cmp.Compare(a.Node.Name, b.Node.Name)
	})
	for _, o := range slices.Insert(relays, 0, s.selectContinuing(relays), s.current) {
		if s.isRelay(o) {
			return o, true
		}
		if o != nil && s.mayPoll(o) && o.replyCount == 0 && (!o.isPending || s.now.Sub(o.askedAt) < maxRelayDelay) {
			// Its status is about to arrive.
			return s.current, false
		}
	}
	if s.isLinkSaturated() && (!s.isSilent || !s.hasStalled(s.current)) {
		// Another upstream would send again what is on its way.
		return s.current, false
	}
	return selected, false
}
