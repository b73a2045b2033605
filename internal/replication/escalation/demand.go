package escalation

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/members"
)

const (
	// demandHorizon is how long the balance of a class should last. It covers an update and a round trip.
	demandHorizon = 200 * time.Millisecond
	// activeDuration is how long after a Read a Client keeps the tokens of its classes.
	activeDuration       = 2 * time.Second
	activeUpdateInterval = 50 * time.Millisecond
	idleUpdateInterval   = 500 * time.Millisecond
	// A demand is repeated, as a probe, after busyProbeInterval while a call is open, or after keepAliveInterval.
	busyProbeInterval        = 100 * time.Millisecond
	keepAliveInterval        = 5 * time.Second
	gatewayKeepAliveInterval = time.Second
	// After a class has run out of tokens, its reads are refused by the cache for shortageDuration, and
	// wait for no grant for exhaustionDuration.
	shortageDuration   = 25 * time.Millisecond
	exhaustionDuration = time.Second
	oversubscription   = 2
	// answerRateGain is below oversubscription, so caches with equal loads converge on equal shares.
	answerRateGain = 1.25
	// Each holder prefetches its part of max_rate / prefetchDivisor from each of prefetchLinkCount members.
	prefetchDivisor   = 8
	prefetchLinkCount = 2
)

var errSilentUpstream = errors.New("the upstream does not answer")

// classDemand estimates the keys that one class will escalate within demandHorizon.
type classDemand struct {
	// keyCount decays with the time constant demandHorizon, so it tends to rate * demandHorizon.
	keyCount float64
	// readSize is the key count of the latest read.
	readSize                int
	recordedAt, exhaustedAt time.Time
	// pacedUntil is when the keys that were sent to gateways during a shortage are paid for.
	pacedUntil time.Time
	// answerRate is the keys per second that gateways answered, as of answeredAt.
	answerRate float64
	answeredAt time.Time
}

// estimateAnswerRate averages over a second, because tokens are reissued with that period.
func (d *classDemand) estimateAnswerRate(now time.Time) float64 {
	return d.answerRate * math.Exp(-now.Sub(d.answeredAt).Seconds())
}

func (d *classDemand) recordAnswers(keyCount int, now time.Time) {
	d.answerRate, d.answeredAt = d.estimateAnswerRate(now)+float64(keyCount), now
}

func (d *classDemand) estimateKeyCount(now time.Time) float64 {
	return d.keyCount * math.Exp(-float64(now.Sub(d.recordedAt))/float64(demandHorizon))
}

func (d *classDemand) computeTarget(now time.Time) int {
	if now.Sub(d.recordedAt) > activeDuration {
		return 0
	}
	return max(d.readSize, int(math.Ceil(d.estimateKeyCount(now))))
}

func (d *classDemand) isShort(now time.Time) bool {
	return now.Sub(d.exhaustedAt) < shortageDuration || now.Before(d.pacedUntil)
}

// paceClass limits an exhausted class to oversubscription times this cache's share of max_rate, or answerRateGain
// times its answerRate if that is higher, so a busy cache gets the tokens that the others leave. The reads that
// reach the gateways in a shortage then depend on the cap, and not on the load or the number of caches.
func (c *Client) paceClass(class string, keyCount int, now time.Time) {
	demand := c.getClass(class)
	if now.Sub(demand.exhaustedAt) >= exhaustionDuration {
		return
	}
	equalShare := float64(max(1, c.env.Config.Load().Escalation.MaxRate)) / float64(c.holderCount)
	keyRate := max(oversubscription*equalShare, answerRateGain*demand.estimateAnswerRate(now))
	cost := min(time.Duration(float64(keyCount)/keyRate*float64(time.Second)), demandHorizon)
	demand.pacedUntil = now.Add(max(demand.pacedUntil.Sub(now), -demandHorizon) + cost)
	if demand.pacedUntil.After(now) {
		c.publishRefusals(now)
	}
}

func (c *Client) getClass(name string) *classDemand {
	if c.classes[name] == nil {
		c.classes[name] = &classDemand{}
	}
	return c.classes[name]
}

func (c *Client) recordDemand(class string, keyCount int, now time.Time) {
	demand := c.getClass(class)
	demand.keyCount, demand.readSize, demand.recordedAt = demand.estimateKeyCount(now)+float64(keyCount), keyCount, now
}

func (c *Client) recordShortage(class string, now time.Time) {
	if demand := c.getClass(class); now.Sub(demand.exhaustedAt) >= shortageDuration {
		demand.exhaustedAt = now
		c.publishRefusals(now)
	}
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

func (c *Client) markActive(now time.Time) {
	if now.After(c.activeUntil) {
		c.probeLinks()
	}
	c.activeUntil = now.Add(activeDuration)
}

// probeLinks makes the next update, which it requests, send a demand on every link.
func (c *Client) probeLinks() {
	for _, l := range c.links {
		l.lastDemandAt = time.Time{}
	}
	c.requestUpdate()
}

// updateDemands asks the best member for the tokens that each class is expected to need, and each
// further member for what the better ones have not supplied. It returns the tokens beyond that.
func (c *Client) updateDemands(now time.Time) {
	if placement := c.env.Topology.Load(); placement != c.placement {
		c.placement, c.memberCount = placement, max(1, len(members.List(placement)))
		c.holderCount = max(1, len(placement.SelectNodes(func(node *topology.Node) bool { return node.Role == c.env.Self.Role })))
	}
	c.sortLinks(now)
	shortfalls := map[string]int{}
	for class, demand := range c.classes {
		shortfalls[class] = demand.computeTarget(now)
	}
	usableCount := 0
	for _, l := range c.links {
		var demand demandFrame
		if l.needsTokens() {
			targets := map[string]int{}
			if l.estimateAge(now) != freshness.UnknownAge {
				if targets, usableCount = maps.Clone(shortfalls), usableCount+1; usableCount <= prefetchLinkCount {
					targets[classPrefetch] = max(1, c.env.Config.Load().Escalation.MaxRate/prefetchDivisor/c.holderCount)
				}
			}
			demand = c.computeDemand(l, targets)
		}
		for class, held := range l.balances {
			shortfalls[class] = max(0, shortfalls[class]-held.count)
		}
		if l.computeSilence(now) > replyTimeout {
			l.conn.CloseWithCause(errSilentUpstream)
		} else if l.isRecalled || demand.returnedCount > 0 || len(demand.limits) > 0 || now.Sub(l.lastDemandAt) >= c.computeProbeInterval(l, now) {
			demand.sentAt = c.env.Clock.Now()
			demand.isKeepAlive = !l.lastDemandAt.IsZero() && now.After(c.activeUntil)
			l.sendDemand(demand, now)
		}
	}
}

// balance is a link's tokens of one class.
type balance struct {
	count int
	// receivedCount and limit are cumulative, as in a claim.
	receivedCount, limit uint64
}

func (l *link) getBalance(class string) *balance {
	if l.balances[class] == nil {
		l.balances[class] = &balance{}
	}
	return l.balances[class]
}

// computeDemand removes surplus tokens from l's balances, and returns what its member must be told.
func (c *Client) computeDemand(l *link, targets map[string]int) (demand demandFrame) {
	for class := range targets {
		l.getBalance(class)
	}
	for class, held := range l.balances {
		target, keptCount, readSize := targets[class], held.count, 0
		if target > 0 {
			readSize = c.getClass(class).readSize
			target, demand.readSize = max(target, readSize), max(demand.readSize, readSize)
		}
		if l.isRecalled && (class == classPrefetch || held.count < readSize) {
			keptCount = 0
		} else if held.count > 2*target || l.isRecalled {
			keptCount = min(held.count, target)
		}
		demand.returnedCount += held.count - keptCount
		held.count = keptCount
		// A claim that is near its target stays as it is, so a shortage causes few demands.
		expectedCount := keptCount + int(max(held.limit, held.receivedCount)-held.receivedCount)
		if expectedCount < max(readSize, target-target/4) || expectedCount > 2*target {
			held.limit = held.receivedCount + uint64(max(0, target-keptCount))
			demand.limits = append(demand.limits, tokenCount{class: class, count: held.limit})
		}
	}
	return demand
}

// takeTokens removes the tokens for keyCounts, first those of each class and then prefetched ones. It
// removes none, and reports false, unless they suffice.
func (l *link) takeTokens(keyCounts map[string]int) bool {
	deficit, prefetched := 0, l.getBalance(classPrefetch)
	for class, count := range keyCounts {
		deficit += max(0, count-l.getBalance(class).count)
	}
	if deficit > prefetched.count {
		return negativecontrol.IsEnabled(negativecontrol.NoEscalationCap)
	}
	prefetched.count -= deficit
	for class, count := range keyCounts {
		l.balances[class].count = max(0, l.balances[class].count-count)
	}
	return true
}
