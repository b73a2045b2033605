package audit

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	exampleKey  = "price:{s0}:k0"
	exampleCard = "card:{s0}:k0"
)

// makeValidRecord returns three writes of exampleKey, at 1 s, 5 s and 20 s, and these reads at 10 s:
// an FGET of the key, one of its card, and two GETs on one connection.
func makeValidRecord() *record {
	r := &record{pauses: map[string][]interval{}}
	for i, at := range []instant{time.Second, 5 * time.Second, 20 * time.Second} {
		index := uint64(10 * (i + 1))
		r.transactions = append(r.transactions, &transaction{
			writes: []write{{exampleKey, encodeJSON(index)}}, index: index, attempts: []attempt{{interval{at - time.Millisecond, at}, outcomeCommitted, index, at}},
		})
	}
	const start = 10 * time.Second
	answer := read{
		interval: interval{start, start + time.Millisecond}, interfaceName: interfaceFGet, node: "cache", key: exampleKey, measuredAfter: start, deliveredAfter: start,
		status: statusFresh, digest: computeDigest(exampleKey, "20"), version: 20, asOf: 25, age: time.Second, ttl: 2 * time.Second,
	}
	for answer.request = range 4 {
		r.reads = append(r.reads, answer)
	}
	r.reads[1].key, r.reads[1].digest = exampleCard, computeDigest(exampleCard, `{"stock":null,"stock_version":0,"price":20,"price_version":20}`)
	for i := 2; i < 4; i++ {
		r.reads[i].interfaceName, r.reads[i].connection, r.reads[i].sequence = interfacePlain, 1, i
	}
	r.arrivals = []arrivalCount{{interval{0, time.Second / 2}, maxEscalationRate}, {interval{time.Second / 2, time.Second + 1}, maxEscalationRate}}
	return r
}

func returnFirstValue(answer *read) {
	answer.digest, answer.version, answer.asOf = computeDigest(exampleKey, "10"), 10, 10
}

// acknowledgeSecondWriteAt moves the second write, so that the first value stays within the budget for longer.
func acknowledgeSecondWriteAt(r *record, at instant) {
	moved := &r.transactions[1].attempts[0]
	moved.interval, moved.sentAt = interval{at - time.Millisecond, at}, at
}

func deliverLate(r *record) {
	r.reads[0].deliveredAfter, r.reads[0].end = 24*time.Second, 24*time.Second
}

func TestCheckerReportsEachViolation(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected []string
		alter    func(*record)
	}{
		{"valid", nil, func(*record) {}},
		{"lost write", []string{ruleLostWrite}, func(r *record) { r.transactions[2].index = 0 }},
		{"retry commits again", []string{ruleLostWrite}, func(r *record) { r.transactions[2].index = 31 }},
		{"unavailable but written", []string{rulePhantomWrite}, func(r *record) { r.transactions[2].attempts[0].outcome = outcomeUnavailable }},
		{"failed condition commits", []string{ruleCondition}, func(r *record) { r.transactions[2].conditions = []condition{{exampleKey, 10}} }},
		{"conflict without cause", []string{ruleCondition}, func(r *record) {
			last := r.transactions[2]
			last.conditions, last.index, last.attempts[0].outcome = []condition{{exampleKey, 20}}, 0, outcomeConflict
		}},
		{"writes of a connection out of order", []string{ruleCommitOrder}, func(r *record) {
			r.transactions[0].connection, r.transactions[0].sequence, r.transactions[1].connection = 2, 1, 2
		}},
		{"old value with a new as-of", []string{ruleValue}, func(r *record) { returnFirstValue(&r.reads[0]); r.reads[0].asOf = 25 }},
		{"wrong view row", []string{ruleValue}, func(r *record) {
			r.reads[1].digest = computeDigest(exampleCard, `{"stock":null,"stock_version":0,"price":20,"price_version":10}`)
		}},
		{"as-of of a later write", []string{ruleFutureRead}, func(r *record) {
			r.reads[0].digest, r.reads[0].version, r.reads[0].asOf = computeDigest(exampleKey, "30"), 30, 30
		}},
		{"stale answer", []string{ruleStale, ruleAge, ruleLastHop}, func(r *record) { returnFirstValue(&r.reads[0]) }},
		{"stale GET", []string{ruleStale}, func(r *record) { returnFirstValue(&r.reads[2]) }},
		{"understated age", []string{ruleAge}, func(r *record) { acknowledgeSecondWriteAt(r, 8*time.Second); returnFirstValue(&r.reads[0]) }},
		{"GET goes backwards", []string{ruleConnection}, func(r *record) { acknowledgeSecondWriteAt(r, 8*time.Second); returnFirstValue(&r.reads[3]) }},
		{"GET misses its write", []string{ruleConnection}, func(r *record) {
			acknowledgeSecondWriteAt(r, 8*time.Second)
			r.transactions[1].connection = 1
			returnFirstValue(&r.reads[2])
		}},
		{"GET sees its later write", []string{ruleConnection}, func(r *record) { r.transactions[1].connection, r.transactions[1].sequence = 1, 9 }},
		{"below the floor", []string{ruleFloor}, func(r *record) { r.reads[0].floor = 26 }},
		{"degraded on an escalate path", []string{ruleLabel}, func(r *record) { r.reads[0].status = statusDegraded }},
		{"BUDGET ignored", []string{ruleLabel}, func(r *record) { r.reads[0].budget = 2 * time.Second }},
		{"no delivery reserve", []string{ruleLabel}, func(r *record) { r.reads[0].ttl = 100 * time.Millisecond }},
		{"s-maxage past the budget", []string{ruleLabel}, func(r *record) { r.reads[0].cacheLifetime = 2 * time.Second }},
		{"tightened budget ignored", []string{ruleLabel}, func(r *record) { r.settingsChanges = []settingsChange{{interval{1, 2}, true, true}} }},
		{"expired on delivery", []string{ruleLastHop}, deliverLate},
		{"expired on delivery from a paused cache", nil, func(r *record) { deliverLate(r); r.recordPause("cache", r.reads[0].interval) }},
		{"cap exceeded", []string{ruleCap}, func(r *record) { r.arrivals[1].end = time.Second }},
		{"two tables at two as-ofs", nil, func(r *record) { r.reads[1].request, r.reads[1].asOf = 0, 26 }},
		{"snapshot at two as-ofs", []string{ruleSnapshot}, func(r *record) {
			r.reads[1].request, r.reads[1].asOf, r.reads[0].isSnapshot, r.reads[1].isSnapshot = 0, 26, true, true
		}},
		{"table at two as-ofs", []string{ruleSnapshot}, func(r *record) { r.reads[1] = r.reads[0]; r.reads[1].asOf = 26 }},
		{"MGET with half of a transaction", []string{rulePlainSnapshot}, func(r *record) {
			acknowledgeSecondWriteAt(r, 9900*time.Millisecond)
			r.transactions[1].writes = append(r.transactions[1].writes, write{"marker:a", "1"})
			r.reads[3] = r.reads[2]
			r.reads[3].key, r.reads[3].digest = "marker:a", 0
		}},
		{"refusal without a code", []string{ruleRefusalCode}, func(r *record) { r.reads[0].status = statusRefused; r.reads[0].setRefusal("too old") }},
		{"real floor called invalid", []string{ruleRefusalCode}, func(r *record) { r.reads[0].status = statusRefused; r.reads[0].setRefusal("invalid_floor") }},
		{"late write", []string{ruleLateWrite}, func(r *record) {
			late := &r.transactions[2].attempts[0]
			late.start, late.sentAt = 2*time.Second, 2*time.Second
		}},
		{"late reply", []string{ruleReplyTime}, func(r *record) { r.exchanges = []exchange{{interval{0, 4 * time.Second}, "cache"}} }},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := makeValidRecord()
			test.alter(r)
			require.ElementsMatch(t, test.expected, slices.Collect(maps.Keys(checkRecord(r).violations)))
		})
	}
}
