package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const otherPriceKey = "price:{s2}:sku1"

// readValues records an MGET. An empty value is an absence.
func (s *script) readValues(keysAndValues ...string) {
	read := Read{Scope: ScopeValues}
	for pair := range slices.Chunk(keysAndValues, 2) {
		read.Answers = append(read.Answers, Answer{Key: pair[0], Status: StatusFresh, Found: pair[1] != "", Value: []byte(pair[1])})
	}
	s.recordRead(read)
}

// Each case runs on one history, and with the first two writes on another generator.
func TestMixedBatchesAreRejected(t *testing.T) {
	for _, test := range []struct {
		name   string
		rule   Rule
		text   string
		record func(*script)
	}{
		{"two as-ofs in one table", RuleSnapshot, "same batch has as_of=10", func(s *script) {
			s.read(newAnswer(priceKey, "1", 10, 10), newAnswer(stockKey, "2", 20, 20), newAnswer(otherPriceKey, "", 0, 20))
		}},
		{"two labels in one table", RuleSnapshot, "another label", func(s *script) {
			s.read(newAnswer(stockKey, "2", 20, 20), relabel(newAnswer("stock:other", "", 0, 20), StatusDegraded, time.Minute))
		}},
		{"two as-ofs in a whole batch", RuleSnapshot, "same batch has as_of=10", func(s *script) {
			s.recordRead(Read{Scope: ScopeBatch, Answers: []Answer{newAnswer(priceKey, "1", 10, 10), newAnswer(stockKey, "2", 20, 20)}})
		}},
		{"old value, then new one", RuleSnapshot, "only through index=19", func(s *script) { s.readValues(priceKey, "1", stockKey, "2") }},
		{"new value, then old one", RuleSnapshot, "only through index=19", func(s *script) { s.readValues(priceKey, "2", stockKey, "1") }},
		{"absence beside a value", RuleSnapshot, "only through index=9", func(s *script) { s.readValues(priceKey, "1", stockKey, "") }},
		{"value that was never written", RuleState, "never had this value", func(s *script) { s.readValues(priceKey, "9", stockKey, "2") }},
		{"stale values", RuleBounded, "exceeds limit=5s", func(s *script) {
			s.now += 6 * time.Second
			s.readValues(priceKey, "1", stockKey, "1")
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newValidScript(t)
			test.record(s)
			requireOnlyViolation(t, checkInputs(t, lenientOptions, s.finish()), test.rule, test.text)

			own, peer := newPeerScripts(t)
			test.record(own)
			report := checkAgainstPeer(t, lenientOptions, own, peer, time.Millisecond)
			requireOnlyViolation(t, MergeReports([]*Report{report}), test.rule, test.text)
		})
	}
}

func TestSnapshotsAreCountedByScope(t *testing.T) {
	s := newValidScript(t)
	s.read(newAnswer(priceKey, "1", 10, 10), newAnswer(stockKey, "2", 20, 20))
	s.read(newAnswer(priceKey, "2", 20, 20), newAnswer(otherPriceKey, "", 0, 20))
	s.recordRead(Read{Scope: ScopeBatch, Answers: []Answer{newAnswer(priceKey, "2", 20, 20), newAnswer(stockKey, "2", 20, 20)}})
	s.readValues(priceKey, "1", stockKey, "1", otherPriceKey, "")
	report := MergeReports([]*Report{checkInputs(t, lenientOptions, s.finish())})
	require.NoError(t, report.Err())
	require.Equal(t, [...]int64{1, 1, 1}, report.SnapshotCounts)
}
