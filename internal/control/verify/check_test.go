package verify

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func convertSeconds(seconds float64) clock.Time { return clock.Time(seconds * float64(time.Second)) }

// loadSample returns a sample of a default table whose snapshot is at index 10.
func loadSample(t *testing.T, table string, rows change.Batch) *sample {
	v := &verifier{Options: Options{MaxMemory: 1 << 20}, clock: clock.NewSystem()}
	a := &audit{verifier: v, config: config.Default()}
	s := a.newSample(a.config.FindTable([]byte(table)), keyspace.AllSlots)
	restore, err := s.BeginReset(10)
	require.NoError(t, err)
	require.NoError(t, restore.AddRows(rows))
	require.NoError(t, restore.Commit())
	return s
}

func getKind(violation *Violation) Kind {
	if violation == nil {
		return ""
	}
	return violation.Kind
}

func TestAgeMustCoverTheFirstLaterCommit(t *testing.T) {
	var commits timeline
	commits.recordCommit(10, convertSeconds(1))
	commits.recordCommit(20, convertSeconds(9))
	path := &config.Path{Limits: freshness.Limits{Budget: 5 * time.Second, MaxStale: time.Minute}}
	for _, tested := range []struct {
		label    label
		expected Kind
	}{
		{label{"fresh", 20, 0, convertSeconds(100)}, ""},
		{label{"fresh", 19, 1000, convertSeconds(10)}, ""},
		{label{"fresh", 19, 995, convertSeconds(10)}, ""},
		{label{"fresh", 19, 900, convertSeconds(10)}, KindAge},
		{label{"fresh", 19, 0, convertSeconds(8)}, ""},
		{label{"fresh", 9, 100, convertSeconds(10)}, KindBudget},
		{label{"fresh", 20, 6000, convertSeconds(10)}, KindBudget},
		{label{"degraded", 9, 9000, convertSeconds(10)}, ""},
		{label{"degraded", 9, 8000, convertSeconds(10)}, KindAge},
		{label{"degraded", 9, 99_000, convertSeconds(100)}, KindBudget},
	} {
		minAge, _ := commits.computeMinAge(uint64(tested.label.AsOf), tested.label.measuredAfter)
		actual := checkLabel(&tested.label, path, minAge, "a write")
		require.Equal(t, tested.expected, getKind(actual), "%+v", tested.label)
	}
}

func TestFullTimelineNeverOverstatesAnAge(t *testing.T) {
	var commits timeline
	const commitCount = 4 * maxTimelineLength
	for index := range uint64(commitCount) {
		commits.recordCommit(index, convertSeconds(float64(index)))
	}
	require.LessOrEqual(t, len(commits.entries), maxTimelineLength)
	for asOf := range uint64(commitCount - 1) {
		minAge, _ := commits.computeMinAge(asOf, convertSeconds(commitCount))
		if trueAge := time.Duration(commitCount-asOf-1) * time.Second; minAge > trueAge || minAge < trueAge*9/10 {
			t.Fatalf("as_of=%d has min_age=%v, expected nearly %v", asOf, minAge, trueAge)
		}
	}
}

func TestRowMustBeThatOfItsAsOf(t *testing.T) {
	s := loadSample(t, "price", change.Batch{}.AppendSet(5, []byte("price:a"), []byte("1")))
	changes := change.Batch{}.AppendSet(12, []byte("price:a"), []byte("2")).AppendDelete(14, []byte("price:a"))
	require.NoError(t, s.ApplySegment(change.Segment{From: 10, Through: 20, Changes: changes}))
	first := answeredRow{Key: "price:a", Value: "1", Found: true, Version: 5}
	second := answeredRow{Key: "price:a", Value: "2", Found: true, Version: 12}
	absent, misdated := answeredRow{Key: "price:a"}, answeredRow{Key: "price:a", Value: "2", Found: true, Version: 11}
	expectedRows := map[freshness.CommitIndex]*answeredRow{11: &first, 12: &second, 13: &second, 14: &absent}
	for asOf, expected := range expectedRows {
		for _, actual := range []*answeredRow{&first, &second, &absent, &misdated} {
			require.Equal(t, actual == expected, s.checkRow(actual, asOf) == nil, "as_of=%d row=%+v", asOf, actual)
		}
	}
}

func TestViewIsEvaluatedFromItsBaseTables(t *testing.T) {
	formatStock := func(quantity int) []byte { return fmt.Appendf(nil, `{"aisle":1,"quantity":%d}`, quantity) }
	s := loadSample(t, "aisle_stock", change.Batch{}.AppendSet(5, []byte("stock:{s}:a"), formatStock(2)))
	changes := change.Batch{}.AppendSet(12, []byte("stock:{s}:b"), formatStock(3))
	require.NoError(t, s.ApplySegment(change.Segment{From: 10, Through: 20, Changes: changes}))
	require.Equal(t, `{"in_stock_count":1,"units":2}`, s.findVersion("aisle_stock:{s}:a1", 11).value)
	require.Equal(t, `{"in_stock_count":2,"units":5}`, s.findVersion("aisle_stock:{s}:a1", 12).value)
}

func TestViewOmitsRowsThatCannotBeEvaluated(t *testing.T) {
	rows := change.Batch{}.AppendSet(5, []byte("stock:{s}:a"), []byte(`{"aisle":1,"quantity":2}`))
	s := loadSample(t, "aisle_stock", rows.AppendSet(6, []byte("stock:{s}:b"), []byte(`{"quantity":3}`)))
	changes := change.Batch{}.AppendSet(12, []byte("stock:{s}:c"), []byte("not JSON"))
	require.NoError(t, s.ApplySegment(change.Segment{From: 10, Through: 20, Changes: changes}))
	require.Equal(t, `{"in_stock_count":1,"units":2}`, s.findVersion("aisle_stock:{s}:a1", 12).value)
}

func TestPageMustHaveEveryRowUpToItsLast(t *testing.T) {
	var rows change.Batch
	for _, suffix := range "abc" {
		rows = rows.AppendSet(5, []byte("price:{s}:"+string(suffix)), nil)
	}
	s := loadSample(t, "price", rows)
	for _, tested := range []struct {
		suffixes, cursor string
		isReverse        bool
		expected         Kind
	}{
		{"abc", "", false, ""}, {"ab", "more", false, ""}, {"cb", "more", true, ""}, {"ab", "", false, KindPage},
		{"ac", "more", false, KindPage}, {"b", "more", true, KindPage}, {"acb", "", false, KindPage},
		{"abbc", "", false, KindPage}, {"", "", false, KindPage},
	} {
		result := page{answer: answer{label: label{AsOf: 10}}, NextCursor: tested.cursor}
		for _, suffix := range tested.suffixes {
			result.Rows = append(result.Rows, answeredRow{Key: "price:{s}:" + string(suffix)})
		}
		actual := s.checkPageKeys(&result, "price:{s}", tested.isReverse)
		require.Equal(t, tested.expected, getKind(actual), "%+v", tested)
	}
}

func TestAnsweredKeysMustShareOneAsOf(t *testing.T) {
	newAnswer := func(status string, asOf freshness.CommitIndex) answer {
		return answer{label: label{Status: status, AsOf: asOf}, Rows: make([]answeredRow, 1)}
	}
	require.Nil(t, checkSnapshot([]answer{newAnswer("refused", 0), newAnswer("fresh", 7), newAnswer("fresh", 7)}))
	require.NotNil(t, checkSnapshot([]answer{newAnswer("fresh", 7), newAnswer("refused", 0), newAnswer("fresh", 8)}))
}

func TestReferenceDecidesOnlyItsInterval(t *testing.T) {
	s := loadSample(t, "price", nil)
	s.tracker.Advance(20, freshness.Watermark{})
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.True(t, s.waitUntilDecidable(t.Context(), 10))
	require.True(t, s.waitUntilDecidable(t.Context(), 20))
	require.False(t, s.waitUntilDecidable(t.Context(), 9))
	require.False(t, s.waitUntilDecidable(ended, 21))

	statusKey := keyspace.AppendTableStatusKey(nil, keyspace.AllTables)
	restoring := loadSample(t, "price", change.Batch{}.AppendSet(5, statusKey, nil))
	restoring.tracker.Advance(20, freshness.Watermark{})
	require.False(t, restoring.waitUntilDecidable(t.Context(), 20))
	statusChange := change.Batch{}.AppendSet(21, statusKey, nil)
	require.ErrorIs(t, s.ApplySegment(change.Segment{Changes: statusChange}), errDiscontinuity)
	_, err := s.BeginReset(30)
	require.ErrorIs(t, err, errDiscontinuity)
}

func TestSampleEndsAtItsMemoryLimit(t *testing.T) {
	s := loadSample(t, "price", nil)
	large := change.Batch{}.AppendSet(12, []byte("price:a"), []byte(strings.Repeat("x", s.maxBytes)))
	require.ErrorIs(t, s.ApplySegment(change.Segment{Changes: large}), errMemoryLimit)
}
