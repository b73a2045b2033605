package escalation

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// replyTimeout ends a connection whose upstream does not answer a demand.
	replyTimeout = 4 * time.Second
	// maxRoundTrip is the slowest link on which a read can still be answered within readTimeout.
	maxRoundTrip = 420 * time.Millisecond
	// silenceMargin, plus two round trips, is how long a silent upstream keeps its rank.
	silenceMargin = 100 * time.Millisecond
	// distanceUnit is the difference in round trips that outranks the topology's preference.
	distanceUnit = 20 * time.Millisecond
)

// link is one connection to a member or a gateway. Its tokens end with it. The Client's mutex guards its fields.
type link struct {
	node   topology.Node
	conn   *wire.Conn
	pauses *watch.PauseDetector
	// preference is the upstream's rank by region.
	preference int
	balances   map[string]*balance

	lastSentAt   clock.Time
	lastDemandAt time.Time
	// unansweredSince is zero while every demand has been answered.
	unansweredSince time.Time
	// typicalRoundTrip falls at once and rises slowly.
	lastRoundTrip, typicalRoundTrip time.Duration
	reportedAge                     time.Duration
	reportedAt                      time.Time
	isRecalled, lacksQuorum         bool
	// knownPosition is the highest as-of that the link has delivered.
	knownPosition freshness.CommitIndex

	lastCallID uint64
	// calls holds every open call, and callsByKey the latest one for each of their keys.
	calls       map[uint64]*call
	callsByKey  map[string]*call
	unsentCalls map[callKind]*call
}

func (l *link) needsTokens() bool { return l.node.Role == topology.RoleSource }

func (l *link) computeSilence(now time.Time) time.Duration {
	if l.unansweredSince.IsZero() {
		return 0
	}
	return l.pauses.DiscountPauses(now.Sub(l.unansweredSince))
}

// estimateAge returns the age of an answer, which is unknown unless one is likely to arrive in time.
// A healthy upstream announces when it no longer is, so its age is not extrapolated.
func (l *link) estimateAge(now time.Time) time.Duration {
	switch elapsed := now.Sub(l.reportedAt) + l.lastRoundTrip; {
	case l.reportedAge == freshness.UnknownAge || max(l.lastRoundTrip, l.computeSilence(now)) > maxRoundTrip:
	case l.reportedAge <= healthyAge:
		return l.reportedAge
	case l.reportedAge <= maxSettingsAge-elapsed:
		return l.reportedAge + elapsed
	}
	return freshness.UnknownAge
}

// isUsableAge accepts any healthy age, because a member waits for its next watermark if the budget needs it.
func isUsableAge(age, maxAge time.Duration) bool {
	return age != freshness.UnknownAge && age <= max(healthyAge, maxAge)
}

// isImpaired reports whether the upstream is behind, slow or late with an answer.
func (l *link) isImpaired(now time.Time) bool {
	return l.reportedAge > healthyAge || !l.isResponsive(now)
}

func (l *link) isResponsive(now time.Time) bool {
	return l.lastRoundTrip <= maxRoundTrip && l.computeSilence(now) <= 2*l.typicalRoundTrip+silenceMargin
}

// computeProbeInterval keeps a gateway informed even without reads, because its caches select it by its report.
func (c *Client) computeProbeInterval(l *link, now time.Time) time.Duration {
	switch {
	case len(l.calls) > 0 || now.Before(c.probesUntil) ||
		c.env.Self.Role == topology.RoleGateway && now.Before(c.activeUntil):
		return busyProbeInterval
	case !l.isResponsive(now) || l.reportedAge > healthyAge && l.reportedAge <= maxSettingsAge:
		return idleUpdateInterval
	case c.env.Self.Role == topology.RoleGateway:
		return gatewayKeepAliveInterval
	default:
		return keepAliveInterval
	}
}

func (l *link) sendDemand(demand demandFrame, now time.Time) {
	l.lastSentAt, l.lastDemandAt, l.isRecalled = demand.sentAt, now, false
	if l.unansweredSince.IsZero() {
		l.unansweredSince = now
	}
	sendFrame(l.conn, kindDemand, demand.appendTo)
}

func (c *Client) runLink(node topology.Node, conn *wire.Conn) {
	l := &link{
		node: node, conn: conn, balances: map[string]*balance{}, reportedAge: freshness.UnknownAge,
		calls: map[uint64]*call{}, callsByKey: map[string]*call{}, unsentCalls: map[callKind]*call{},
		preference: streaming.RankUpstream(c.env, node), pauses: &c.pauses,
	}
	c.mutex.Lock()
	c.links = append(c.links, l)
	c.mutex.Unlock()
	c.requestUpdate()
	for conn.GetCloseCause() == nil {
		kind, payload, err := conn.ReadKnownFrame(lastKind)
		if err == nil {
			err = c.receiveFrame(l, kind, payload)
		}
		if err != nil {
			conn.CloseWithCause(err)
		}
	}
	c.mutex.Lock()
	c.links = slices.DeleteFunc(c.links, func(other *link) bool { return other == l })
	l.abandonCalls()
	c.mutex.Unlock()
	c.requestUpdate()
}

func (c *Client) receiveFrame(l *link, kind wire.Kind, payload []byte) error {
	if kind == kindReply {
		payload = slices.Clone(payload)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch kind {
	case kindStatus:
		status, err := decodeStatus(payload)
		if err == nil {
			c.recordStatus(l, status)
		}
		return err
	case kindGrant:
		decoder := codec.NewDecoder(payload)
		for _, grant := range readCounts(&decoder) {
			granted := l.getBalance(grant.class)
			granted.count += int(min(grant.count, math.MaxInt32))
			granted.receivedCount += grant.count
		}
		decoder.SkipFields()
		close(c.granted)
		c.granted = make(chan struct{})
		return decoder.Finish()
	case kindRecall:
		l.isRecalled = true
		c.requestUpdate()
		return nil
	case kindReply:
		return l.receiveReply(payload)
	default:
		return fmt.Errorf("%w: unexpected frame kind=%d", codec.ErrMalformed, kind)
	}
}

func (c *Client) recordStatus(l *link, status statusFrame) {
	// A link is not used before its round trip is known.
	if !status.isEcho && l.reportedAt.IsZero() {
		return
	}
	now := time.Now()
	wasImpaired, previousHealth := l.isImpaired(now), classifyAge(l.estimateAge(now))
	if status.isEcho {
		l.lastRoundTrip = c.pauses.DiscountPauses(max(0, c.env.Clock.Now().Sub(status.demandSentAt)))
		if l.reportedAt.IsZero() {
			l.typicalRoundTrip = l.lastRoundTrip
		}
		l.typicalRoundTrip = min(l.lastRoundTrip, (7*l.typicalRoundTrip+l.lastRoundTrip)/8)
		l.unansweredSince = now
		if status.demandSentAt == l.lastSentAt {
			l.unansweredSince = time.Time{}
		}
	}
	for _, class := range status.shortClasses {
		// A gateway whose calls have moved to another says nothing about that one.
		if len(l.calls) > 0 {
			c.recordShortage(class, now)
		}
	}
	l.reportedAge, l.reportedAt, l.lacksQuorum = status.age, now, status.lacksQuorum
	if previousHealth.isCurrent && status.age > healthyAge {
		// This node may be cut off together with the upstream.
		c.probeLinks()
	} else if l.isImpaired(now) != wasImpaired || classifyAge(l.estimateAge(now)) != previousHealth ||
		c.reachesQuorum(now) == c.LacksQuorum() {
		c.requestUpdate()
	}
}
