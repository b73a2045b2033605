package escalation

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/stream"
)

const (
	// demandHorizon is how long the stock of a path should last. It covers an update and a round trip.
	demandHorizon = 300 * time.Millisecond
	// activeDuration is how long after a Read or a Prepare a Client keeps tokens and probes often.
	activeDuration = 2 * time.Second

	activeUpdateInterval = 50 * time.Millisecond
	idleUpdateInterval   = 500 * time.Millisecond
	// A demand is repeated, as a probe, after one of these intervals. A large cluster lengthens the first.
	activeProbeInterval = 100 * time.Millisecond
	keepAliveInterval   = 5 * time.Second

	// Standing grants add up to at most max_rate / standingDivisor, or one token for each node.
	standingDivisor  = 4
	maxStandingCount = 512
)

var errSilentMember = errors.New("the source member does not answer")

// pathDemand estimates the keys that one path will escalate within demandHorizon.
type pathDemand struct {
	// keyCount decays with the time constant demandHorizon, so it tends to rate * demandHorizon.
	keyCount   float64
	recordedAt time.Time
}

func (d *pathDemand) estimateKeyCount(now time.Time) float64 {
	if now.Sub(d.recordedAt) > activeDuration {
		return 0
	}
	return d.keyCount * math.Exp(-float64(now.Sub(d.recordedAt))/float64(demandHorizon))
}

func (c *Client) recordDemand(path string, keyCount int, now time.Time) {
	demand := c.demands[path]
	c.demands[path] = pathDemand{keyCount: demand.estimateKeyCount(now) + float64(keyCount), recordedAt: now}
	c.markActive(now)
}

func (c *Client) markActive(now time.Time) {
	if now.After(c.activeUntil) {
		c.requestUpdate()
	}
	c.activeUntil = now.Add(activeDuration)
}

func (c *Client) requestUpdate() {
	select {
	case c.updateRequests <- struct{}{}:
	default:
	}
}

func (c *Client) computeStandingCount(cfg *config.Config) int {
	if placement := c.env.Topology.Load(); placement != c.placement {
		c.placement = placement
		c.clientCount = len(placement.SelectNodes(func(node *topology.Node) bool {
			return node.Role == topology.RoleCache || node.Role == topology.RoleView
		}))
	}
	return min(max(1, cfg.Escalation.MaxRate/standingDivisor/max(1, c.clientCount)), maxStandingCount)
}

func (c *Client) sortLinks(now time.Time) {
	getDistance := func(l *link) time.Duration {
		if l.isImpaired(now) {
			return time.Hour + l.typicalRoundTrip/distanceUnit
		}
		return l.typicalRoundTrip / distanceUnit
	}
	slices.SortFunc(c.links, func(a, b *link) int {
		return cmp.Or(cmp.Compare(getDistance(a), getDistance(b)), cmp.Compare(a.preference, b.preference))
	})
}

// updateDemands asks the best member for the tokens that each path is expected to need, and each
// further member for what the better ones have not supplied. It returns the tokens beyond that.
func (c *Client) updateDemands(now time.Time) {
	cfg := c.env.Config.Load()
	c.sortLinks(now)
	shortfalls := make([]int, len(cfg.Paths))
	for i, path := range cfg.Paths {
		demand := c.demands[path.Name]
		shortfalls[i] = int(math.Ceil(demand.estimateKeyCount(now)))
	}
	isActive := now.Before(c.activeUntil)
	standingLinkCount := 1
	if isActive {
		standingLinkCount = 2
	}
	factor := stream.ComputeIntervalFactor(c.env.Topology.Load())
	for rank, l := range c.links {
		if l.computeSilence(now) > silenceTimeout {
			l.conn.CloseWithCause(errSilentMember)
			continue
		}
		targets := map[string]int{classBypass: l.ticketWaiterCount}
		if standingLinkCount > 0 && l.canServe(freshness.UnknownAge, now) {
			standingLinkCount--
			targets[classStanding] = c.computeStandingCount(cfg)
		}
		for i, path := range cfg.Paths {
			if l.canServe(max(path.Limits.Budget, path.Limits.MaxStale), now) {
				targets[path.Name] = shortfalls[i]
				shortfalls[i] = max(0, shortfalls[i]-l.getStock(path.Name).count)
			}
		}
		// Unmet demand changes every member's limits at every update. In a large cluster only the best
		// member hears that often, and only while tokens are to be had.
		isUrgent := l.isRecalled || l.ticketWaiterCount > 0 || rank == 0 && !now.Before(c.exhaustedUntil)
		if !isUrgent && now.Sub(l.lastDemandAt) < (factor-1).Multiply(activeProbeInterval) {
			continue
		}
		probeInterval := keepAliveInterval
		switch {
		case isActive && rank < 2:
			probeInterval = factor.Multiply(activeProbeInterval)
		case isActive:
			probeInterval = (factor * factor).Multiply(activeProbeInterval)
		case l.isImpaired(now):
			probeInterval = factor.Multiply(idleUpdateInterval)
		}
		if demand := l.computeDemand(targets); l.isRecalled || demand.returnedCount > 0 || len(demand.limits) > 0 || now.Sub(l.lastDemandAt) >= probeInterval {
			demand.sentAt = c.env.Clock.Now()
			l.sendDemand(demand, now)
		}
	}
}

// computeDemand removes surplus tokens from the stocks, and returns what the member must be told.
func (l *link) computeDemand(targets map[string]int) demandFrame {
	for class := range targets {
		l.getStock(class)
	}
	var demand demandFrame
	for class, held := range l.stocks {
		target, keptCount := targets[class], held.count
		if class == classStanding && l.isRecalled {
			keptCount = 0
		} else if held.count > 2*target || l.isRecalled {
			keptCount = min(held.count, target)
		}
		demand.returnedCount += held.count - keptCount
		held.count = keptCount
		if limit := held.receivedCount + uint64(max(0, target-keptCount)); limit != max(held.limit, held.receivedCount) {
			held.limit = limit
			demand.limits = append(demand.limits, tokenCount{class: class, count: limit})
		}
	}
	return demand
}

func (l *link) sendDemand(demand demandFrame, now time.Time) {
	l.lastSentAt, l.lastDemandAt, l.isRecalled = demand.sentAt, now, false
	if l.unansweredSince.IsZero() {
		l.unansweredSince = now
	}
	sendFrame(l.conn, kindDemand, demand.appendTo)
}
