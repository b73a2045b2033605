package workload

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/history"
)

// refusingStore refuses the reads that isRefused selects, after refusalLatency.
type refusingStore struct {
	*memoryStore
	isRefused func(key string, stockWrittenAt time.Time) bool
	// stockWrittenAt belongs to a session, which is a copy of the store.
	stockWrittenAt time.Time
}

const refusalLatency = 40 * time.Millisecond

func (s *refusingStore) NewSession(int) Session { return new(*s) }

func (s *refusingStore) Read(ctx context.Context, answers []history.Answer) (time.Time, error) {
	if !s.isRefused(answers[0].Key, s.stockWrittenAt) {
		return s.memoryStore.Read(ctx, answers)
	}
	time.Sleep(refusalLatency)
	for i := range answers {
		answers[i].Status = history.StatusRefused
	}
	return time.Time{}, nil
}

func (s *refusingStore) Commit(ctx context.Context, write *history.Write) error {
	err := s.memoryStore.Commit(ctx, write)
	if strings.HasPrefix(write.Mutations[0].Key, "stock:") {
		s.stockWrittenAt = time.Now()
	}
	return err
}

// runThroughTimeline returns the intervals of a run as its timeline file has them.
func runThroughTimeline(t *testing.T, options Options, duration time.Duration) []*Interval {
	fileName := filepath.Join(t.TempDir(), "timeline.jsonl")
	timeline, err := CreateTimelineFile(fileName)
	require.NoError(t, err)
	options.KeepsHistograms, options.OnInterval = true, timeline.WriteInterval
	newDriver(t, options).Run(t.Context(), duration)
	require.NoError(t, timeline.Close())
	intervals, err := ReadTimelineFile(fileName)
	require.NoError(t, err)
	return intervals
}

func sumSeconds(intervals []*Interval, startSecond, endSecond int) *Interval {
	var sum IntervalSum
	for _, interval := range intervals[startSecond:endSecond] {
		sum.Add(interval)
	}
	return sum.Summarize(time.Duration(endSecond)*time.Second, time.Duration(endSecond-startSecond)*time.Second)
}

func TestOnlyWritersOfThePathSinceTheStartAreCountedApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lagStart := time.Now().Add(3 * time.Second)
		options := newTestOptions(t, &refusingStore{memoryStore: newMemoryStore(), isRefused: func(key string, stockWrittenAt time.Time) bool {
			return strings.HasPrefix(key, "stock:") && stockWrittenAt.After(lagStart)
		}})
		options.Rates.Reads = 2000
		intervals := runThroughTimeline(t, options, 8*time.Second)

		lag := sumSeconds(intervals, 3, 8)
		stock := lag.FindSeries("stock_levels")
		require.Positive(t, stock.RefusedCount)
		require.Equal(t, Counts{stock.FreshCount, stock.FreshCount}, lag.CountWithoutWriters(stock))
		require.Zero(t, stock.AnsweredP99)
		require.Equal(t, refusalLatency, stock.RefusalP99)
		require.Equal(t, refusalLatency, stock.MaxRefusalLatency)

		later := sumSeconds(intervals, 5, 8)
		require.Less(t, later.CountWithoutWriters(later.FindSeries("stock_levels")).ComputeServedShare(), 0.95)
	})
}

func TestRecoveryCountsFromTheFirstWatermark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		isBetween := func(from, until time.Duration) bool { return from < time.Since(start) && time.Since(start) < until }
		options := newTestOptions(t, &refusingStore{memoryStore: newMemoryStore(), isRefused: func(key string, _ time.Time) bool {
			return strings.HasPrefix(key, "order:") && isBetween(time.Second, 6400*time.Millisecond-refusalLatency)
		}})
		options.EscalationCounters["other"] = options.EscalationCounters["source"]
		options.FetchWatermarkAge = func(_ context.Context, node string) (time.Duration, bool) {
			return 0, !isBetween(time.Second, map[string]time.Duration{"source": 5410 * time.Millisecond, "other": 8 * time.Second}[node])
		}
		intervals := runThroughTimeline(t, options, 9*time.Second)
		require.Zero(t, sumSeconds(intervals, 6, 9).FirstWatermarkAt)
		whole := sumSeconds(intervals, 0, 9)
		require.Equal(t, 5420*time.Millisecond, whole.FirstWatermarkAt)
		require.Regexp(t, `0s to 1s: .* order_status \d\.\d+%.*\n.*1s to 2s: 100.0000% fresh`, whole.FormatRecovery(whole.FirstWatermarkAt))
	})
}
