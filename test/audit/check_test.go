package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

// The rules. A name starts with the promise that it belongs to, if any.
const (
	ruleLostWrite      = "P1 an acknowledged transaction is saved once, at its index"
	ruleStale          = "P2 a fresh answer reflects the writes older than its budget"
	ruleLastHop        = "P2 an expired answer is not delivered"
	ruleFloor          = "P3 an answer is at or above the session's floor"
	ruleConnection     = "P3 a connection reads in order, with its earlier writes and without its later ones"
	ruleAge            = "P4 an age is an upper bound"
	ruleLabel          = "P4 status, age, ttl and s-maxage agree with the path's limits"
	ruleCap            = "P5 escalations stay within max_rate"
	ruleSnapshot       = "P6 the keys of a table, or of a snapshot, have one as-of"
	rulePlainSnapshot  = "P6 the values of an MGET or a MULTI were one state"
	ruleRefusalCode    = "a refusal has a documented code that can be true"
	ruleLateWrite      = "a write takes its position within 2 s of reaching the cache's host, or never"
	ruleValue          = "a value and its version are the state at its as-of"
	ruleFutureRead     = "an as-of precedes the transactions that start later"
	rulePhantomWrite   = "a conflict or an unavailable transaction writes nothing"
	ruleCommitOrder    = "commit indexes are unique, and follow real time and connection order"
	ruleCondition      = "a transaction commits only if its conditions hold, and conflicts only if not"
	ruleReplyTime      = "a Redis command is answered within 3 s"
	ruleMalformedReply = "a reply has the documented shape"

	maxReplyTime = 3 * time.Second
	// maxOrderingDelay includes the injected drift of 1,000 ppm.
	maxOrderingDelay = 2002 * time.Millisecond
	// localCacheDelay is how long a Go client's local cache may keep a budget that has been tightened.
	localCacheDelay = 2 * time.Second
)

// verdict holds, by rule, the violations, and how often it was applied and skipped.
type verdict struct {
	violations                   map[string][]string
	checkedCounts, skippedCounts map[string]int
}

type timedIndex struct {
	at    instant
	index uint64
}

type checker struct {
	*record
	*model
	verdict
	// acknowledgements has the highest index acknowledged by each time, and submissions the lowest first sent from each time on.
	acknowledgements, submissions []timedIndex
}

func checkRecord(r *record) verdict {
	c := &checker{record: r, model: buildModel(r.transactions), verdict: verdict{map[string][]string{}, map[string]int{}, map[string]int{}}}
	c.indexTransactions()
	c.checkTransactions()
	for i := range r.reads {
		if answer := &r.reads[i]; answer.status != statusRefused && answer.interfaceName != interfacePlain {
			c.checkAnswer(answer)
		} else if answer.refusalCode != "" {
			c.checkRefusal(answer)
		}
	}
	c.checkSnapshots()
	c.checkConnections()
	c.checkCap()
	for _, e := range r.exchanges {
		c.applyTimingRule(ruleReplyTime, e.end-e.start <= maxReplyTime, e.node, e.interval, &e)
	}
	for _, description := range r.malformedReplies {
		c.applyRule(ruleMalformedReply, false, description)
	}
	return c.verdict
}

func (c *checker) applyRule(rule string, isMet bool, subject any, details ...any) {
	if c.checkedCounts[rule]++; !isMet {
		c.violations[rule] = append(c.violations[rule], describeSubject(subject)+" "+fmt.Sprintf("%+v", details))
	}
}

// applyTimingRule skips a failure that a pause of node or a stall of the recorder during span explains.
func (c *checker) applyTimingRule(rule string, isMet bool, node string, span interval, subject any) {
	if !isMet && (slices.ContainsFunc(c.pauses[node], span.overlaps) || slices.ContainsFunc(c.stalls, span.overlaps)) {
		c.skippedCounts[rule]++
		return
	}
	c.applyRule(rule, isMet, subject)
}

func describeSubject(subject any) string {
	switch s := subject.(type) {
	case *read:
		return fmt.Sprintf("%s node=%s key=%s from=%v to=%v measured_after=%v delivered_after=%v floor=%d budget=%v: %s digest=%x version=%d as_of=%d age=%v ttl=%v",
			s.interfaceName, s.node, s.key, s.start, s.end, s.measuredAfter, s.deliveredAfter, s.floor, s.budget, s.status, s.digest, s.version, s.asOf, s.age, s.ttl)
	case *transaction:
		return fmt.Sprintf("%s index=%d connection=%d sequence=%d conditions=%v attempts=%v", s.marker, s.index, s.connection, s.sequence, s.conditions, s.attempts)
	case *exchange:
		return fmt.Sprintf("node=%s from=%v to=%v", s.node, s.start, s.end)
	default:
		return fmt.Sprint(subject)
	}
}

func (c *checker) indexTransactions() {
	for _, t := range c.transactions {
		if t.index != 0 {
			c.submissions = append(c.submissions, timedIndex{t.attempts[0].start, t.index})
		}
		for _, a := range t.attempts {
			if a.outcome == outcomeCommitted {
				c.acknowledgements = append(c.acknowledgements, timedIndex{a.end, t.index})
			}
		}
	}
	compareTimes := func(a, b timedIndex) int { return cmp.Compare(a.at, b.at) }
	slices.SortFunc(c.acknowledgements, compareTimes)
	slices.SortFunc(c.submissions, compareTimes)
	for i := 1; i < len(c.acknowledgements); i++ {
		c.acknowledgements[i].index = max(c.acknowledgements[i].index, c.acknowledgements[i-1].index)
	}
	for i := len(c.submissions) - 2; i >= 0; i-- {
		c.submissions[i].index = min(c.submissions[i].index, c.submissions[i+1].index)
	}
}

// findAcknowledgedIndex returns the highest index that was acknowledged before at.
func (c *checker) findAcknowledgedIndex(at instant) uint64 {
	count := sort.Search(len(c.acknowledgements), func(i int) bool { return c.acknowledgements[i].at >= at })
	if count == 0 {
		return 0
	}
	return c.acknowledgements[count-1].index
}

// findFutureIndex returns the lowest index of a transaction that was first sent after at.
func (c *checker) findFutureIndex(at instant) uint64 {
	position := sort.Search(len(c.submissions), func(i int) bool { return c.submissions[i].at > at })
	if position == len(c.submissions) {
		return math.MaxUint64
	}
	return c.submissions[position].index
}

func (c *checker) checkTransactions() {
	usedIndexes := map[uint64]bool{}
	for _, t := range c.transactions {
		if !slices.ContainsFunc(t.attempts, func(a attempt) bool { return a.outcome != outcomeUnavailable }) {
			c.applyRule(rulePhantomWrite, t.index == 0, t)
		}
		for _, a := range t.attempts {
			switch a.outcome {
			case outcomeCommitted:
				c.applyRule(ruleLostWrite, t.index != 0 && (a.index == 0 || a.index == t.index), t)
			case outcomeConflict:
				c.applyRule(rulePhantomWrite, t.index == 0, t)
				c.applyRule(ruleCondition, !c.holdThroughout(t.conditions, c.findAcknowledgedIndex(t.attempts[0].start), c.findFutureIndex(a.end)-1), t)
			}
		}
		if t.index != 0 {
			c.applyRule(ruleCommitOrder, !usedIndexes[t.index] && t.index > c.findAcknowledgedIndex(t.attempts[0].start), t)
			usedIndexes[t.index] = true
			c.checkOrderingDelay(t)
			if len(t.conditions) > 0 {
				c.applyRule(ruleCondition, c.holdThroughout(t.conditions, t.index-1, t.index-1), t)
			}
		}
	}
}

// checkOrderingDelay requires that t precedes every transaction that was first sent after the deadline of t's last attempt.
func (c *checker) checkOrderingDelay(t *transaction) {
	if sentAt := t.attempts[len(t.attempts)-1].sentAt; sentAt != 0 {
		// net/http reports a request as written just before it flushes it.
		c.applyTimingRule(ruleLateWrite, t.index < c.findFutureIndex(sentAt+maxOrderingDelay), "", interval{sentAt, sentAt + stallThreshold}, t)
	}
}

// checkRefusal accepts neither row_failed, too_large nor unauthorized, for which the workload gives no cause.
func (c *checker) checkRefusal(answer *read) {
	codes := []string{"unavailable", "budget_exceeded", "floor_not_reached", "no_snapshot", "no_token", "overloaded", "deadline_exceeded"}
	if answer.floor == impossibleFloor {
		codes = append(codes, "invalid_floor")
	}
	c.applyRule(ruleRefusalCode, slices.Contains(codes, answer.refusalCode), answer, answer.refusalCode)
}

func (c *checker) holdThroughout(conditions []condition, firstIndex, lastIndex uint64) bool {
	for _, guard := range conditions {
		states := c.getTimeline(guard.key)
		position := states.findPosition(firstIndex)
		if states[position].getVersion() != guard.version || states.findPosition(lastIndex) != position {
			return false
		}
	}
	return true
}

// findBudget returns the loosest budget that the configuration allowed during answer's request.
func (c *checker) findBudget(answer *read) time.Duration {
	appliedAt := answer.start
	if answer.interfaceName == interfaceGoLocal {
		appliedAt -= localCacheDelay
	}
	isTight := false
	for _, change := range c.settingsChanges {
		if change.isTight && change.isConfirmed && change.end < appliedAt {
			isTight = true
		} else if !change.isTight && change.start <= answer.end {
			isTight = false
		}
	}
	budget := findPath(answer.key).getBudget(isTight)
	return min(budget, cmp.Or(answer.budget, budget))
}

func (c *checker) checkAnswer(answer *read) {
	expected := c.getState(answer.key, answer.asOf)
	hasVersion := answer.version == expected.getVersion()
	if isViewKey(answer.key) && expected.digest != 0 {
		hasVersion = expected.index <= answer.version && answer.version <= answer.asOf
	}
	c.applyRule(ruleValue, answer.digest == expected.digest && hasVersion, answer, expected)
	c.applyRule(ruleFutureRead, answer.asOf < c.findFutureIndex(answer.end), answer)
	c.applyRule(ruleFloor, answer.asOf >= answer.floor, answer)
	requiredIndex := c.findAcknowledgedIndex(answer.measuredAfter - answer.age)
	c.applyRule(ruleAge, answer.asOf >= requiredIndex, answer, requiredIndex)

	budget := c.findBudget(answer)
	if answer.status == statusDegraded {
		c.applyRule(ruleLabel, findPath(answer.key).policy == "degrade" && answer.age <= maxStale && answer.cacheLifetime == 0, answer)
		return
	}
	c.applyRule(ruleLabel, answer.age+answer.ttl <= budget && answer.ttl >= computeReserve(answer) &&
		answer.cacheLifetime <= answer.ttl-computeReserve(answer), answer, budget)
	c.applyRule(ruleStale, answer.asOf >= c.findAcknowledgedIndex(answer.measuredAfter-budget), answer, budget)
	c.applyTimingRule(ruleLastHop, answer.asOf >= c.findAcknowledgedIndex(answer.deliveredAfter-budget), answer.node, answer.interval, answer)
}

// computeReserve returns the least ttl of a fresh answer, less the millisecond that rounding can take.
func computeReserve(answer *read) time.Duration {
	if answer.interfaceName == interfaceGo || answer.interfaceName == interfaceGoLocal {
		return 0
	}
	return min(deliveryReserve, (answer.age+answer.ttl)/4) - time.Millisecond
}

// checkCap adds up, for each second that starts with a scrape, the counts that lie wholly within it.
func (c *checker) checkCap() {
	slices.SortFunc(c.arrivals, func(a, b arrivalCount) int { return cmp.Compare(a.start, b.start) })
	for i, first := range c.arrivals {
		sum := 0.0
		for _, next := range c.arrivals[i:] {
			if next.start > first.start+time.Second {
				break
			} else if next.end <= first.start+time.Second {
				sum += next.count
			}
		}
		c.applyRule(ruleCap, sum <= maxEscalationRate, "arrivals", first.start, sum)
	}
}
