package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	senderSampleInterval = 20 * time.Millisecond
	// deliveryReserve is the default of cache.delivery_reserve, by which an answer must be younger than its budget.
	deliveryReserve = 250 * time.Millisecond
)

// senderSample is the state of one connector's WAL sender.
type senderSample struct {
	Slot                string
	ProcessID           int
	FlushedLSN, SentLSN int64
	SampledAt           time.Time
	// IsBlocked says that the sender waits for the connector to read, and HasReconnected that it began after the first event did.
	IsBlocked, HasReconnected bool
}

const senderSampleSQL = `SELECT slot_name::text, pid, (pg_current_wal_flush_lsn() - '0/0')::bigint, (sent_lsn - '0/0')::bigint, clock_timestamp(),
	wait_event IS NOT DISTINCT FROM 'WalSenderWriteData', activity.backend_start > $2
	FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid JOIN pg_stat_activity AS activity USING (pid)
	WHERE starts_with(slot_name, $1) AND sent_lsn IS NOT NULL`

// senderTrace summarizes the samples of one slot.
type senderTrace struct {
	// maxLag is the longest time from the flush of a position until the sender had decoded it, and maxOwnLag that of addSample's results.
	maxLag, maxOwnLag         time.Duration
	blockedCount, sampleCount int
	// caughtUpAt is the time of the last sample without a lag, and busyTimeWhenCaughtUp the result of readBusyTime then.
	caughtUpAt           time.Time
	busyTimeWhenCaughtUp time.Duration
}

// addSample returns the part of lag that is PostgreSQL's own. That excludes the replay after a reconnection, and all time for which
// the sender has slept since it was last caught up, because it may have waited for the connector between two samples.
func (t *senderTrace) addSample(sample senderSample, lag, busyTime time.Duration) (ownLag time.Duration) {
	if t.sampleCount++; sample.IsBlocked {
		t.blockedCount++
	}
	if lag == 0 || t.caughtUpAt.IsZero() {
		t.caughtUpAt, t.busyTimeWhenCaughtUp = sample.SampledAt, busyTime
	}
	if t.blockedCount == 0 && !sample.HasReconnected {
		sleepTime := max(0, sample.SampledAt.Sub(t.caughtUpAt)-(busyTime-t.busyTimeWhenCaughtUp))
		ownLag = max(0, lag-sleepTime)
	}
	t.maxLag, t.maxOwnLag = max(t.maxLag, lag), max(t.maxOwnLag, ownLag)
	return ownLag
}

// readBusyTime returns the time for which a process has run or waited for a core. Without that statistic of Linux it returns zero, which excuses no lag.
func readBusyTime(processID int) time.Duration {
	var runTime, queueTime time.Duration
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", processID))
	_, _ = fmt.Sscan(string(content), &runTime, &queueTime)
	return runTime + queueTime
}

// senderTraces holds the trace of each slot, and the lowest own lag in each sample that has a sender of every connector.
type senderTraces struct {
	slots       map[string]senderTrace
	fastestLags map[time.Time]time.Duration
	// flushes holds every sample.
	flushes []senderSample
}

func newSenderTraces() *senderTraces {
	return &senderTraces{slots: map[string]senderTrace{}, fastestLags: map[time.Time]time.Duration{}}
}

// addSamples takes the rows of one query.
func (s *senderTraces) addSamples(samples []senderSample, connectorCount int, getBusyTime func(processID int) time.Duration) {
	var ownLags []time.Duration
	for _, sample := range samples {
		s.flushes = append(s.flushes, sample)
		trace, lag := s.slots[sample.Slot], time.Duration(0)
		if index := sort.Search(len(s.flushes), func(i int) bool { return s.flushes[i].FlushedLSN > sample.SentLSN }); index < len(s.flushes) {
			lag = sample.SampledAt.Sub(s.flushes[index].SampledAt)
		}
		ownLags = append(ownLags, trace.addSample(sample, lag, getBusyTime(sample.ProcessID)))
		s.slots[sample.Slot] = trace
	}
	if len(samples) == connectorCount {
		s.fastestLags[samples[len(samples)-1].SampledAt] = slices.Min(ownLags)
	}
}

// startSenderTrace samples the connectors' own WAL senders, because the scheduler can treat that of pg_recvlogical differently.
func (r *migrationRun) startSenderTrace() (stop func() *senderTraces) {
	ctx, cancel := context.WithCancel(r.t.Context())
	traces := newSenderTraces()
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for watch.Sleep(ctx, senderSampleInterval) {
			rows, _ := r.pool.Query(r.t.Context(), senderSampleSQL, postgres.FormatSlotPrefix(r.database.Name), r.startedAt)
			if samples, err := pgx.CollectRows(rows, pgx.RowToStructByPos[senderSample]); assert.NoError(r.t, err) {
				traces.addSamples(samples, r.connectorCount, readBusyTime)
			}
		}
	})
	return func() *senderTraces {
		cancel()
		sampler.Wait()
		return traces
	}
}

func (s *senderTraces) describeSlots() (description string) {
	for _, slot := range slices.Sorted(maps.Keys(s.slots)) {
		trace := s.slots[slot]
		description += fmt.Sprintf(" %s (own_lag=%s, blocked in %d of %d samples)", workload.FormatDuration(trace.maxLag), workload.FormatDuration(trace.maxOwnLag), trace.blockedCount, trace.sampleCount)
	}
	return description
}

// timedRefusal is a refused read of the mix.
type timedRefusal struct {
	workload.RefusedRead
	endedAt time.Time
}

// isLagRefusal reports whether a lag of the WAL senders can cause err.
func isLagRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*freshpath.RefusalError](err)
	return isRefusal && (refusal.Code == freshpath.RefusalBudgetExceeded || refusal.Code == freshpath.RefusalFloorNotReached)
}

// isForced reports whether, for each refused key, every sender was too far behind for that key's budget, during the read or in the sample before.
func (s *senderTraces) isForced(refusal timedRefusal) bool {
	earliest, maxLag := refusal.endedAt.Add(-refusal.Duration-senderSampleInterval), time.Duration(0)
	for sampledAt, lag := range s.fastestLags {
		if !sampledAt.Before(earliest) && !sampledAt.After(refusal.endedAt) {
			maxLag = max(maxLag, lag)
		}
	}
	return len(refusal.Keys) > 0 && !slices.ContainsFunc(refusal.Keys, func(key workload.RefusedKey) bool {
		return !isLagRefusal(key.Err) || maxLag <= key.Budget-deliveryReserve
	})
}

// isUnsent reports whether, at checkedAt or later, PostgreSQL's own lag kept every sender from the WAL that was flushed at committedAt.
func (s *senderTraces) isUnsent(committedAt, checkedAt time.Time) bool {
	for sampledAt, lag := range s.fastestLags {
		if lag > 0 && !sampledAt.Before(checkedAt) && !sampledAt.Add(-lag).After(committedAt) {
			return true
		}
	}
	return false
}

// The senders send nothing for 3 s.
func TestOnlyOwnLagOfSendersExcusesRefusals(t *testing.T) {
	lagged := workload.RefusedKey{Budget: 2 * time.Second, Err: &freshpath.RefusalError{Code: freshpath.RefusalBudgetExceeded}}
	overloaded := workload.RefusedKey{Budget: lagged.Budget, Err: &freshpath.RefusalError{Code: freshpath.RefusalOverloaded}}
	for name, test := range map[string]struct {
		otherKey           workload.RefusedKey
		second             senderSample
		sleepTime          time.Duration
		missingCount       int
		isForced, isUnsent bool
	}{
		"busy senders":               {otherKey: lagged, isForced: true, isUnsent: true},
		"a key with another code":    {otherKey: overloaded, isUnsent: true},
		"a key with a longer budget": {otherKey: workload.RefusedKey{Budget: 5 * time.Second, Err: lagged.Err}, isUnsent: true},
		"a reconnection":             {otherKey: lagged, second: senderSample{HasReconnected: true}},
		"a missing sender":           {otherKey: lagged, missingCount: 1},
		"a blocked sender":           {otherKey: lagged, second: senderSample{IsBlocked: true}},
		"sleep between the samples":  {otherKey: lagged, sleepTime: 2 * time.Second},
	} {
		traces, start := newSenderTraces(), time.Now()
		end := start.Add(3 * time.Second)
		for _, sampledAt := range []time.Time{start, end} {
			second := test.second
			second.Slot, second.FlushedLSN, second.SampledAt = "second", 1, sampledAt
			traces.addSamples([]senderSample{{Slot: "first", FlushedLSN: 1, SampledAt: sampledAt}, second}, 2+test.missingCount,
				func(int) time.Duration { return max(0, sampledAt.Sub(start)-test.sleepTime) })
		}
		for _, keys := range [][]workload.RefusedKey{{lagged, test.otherKey}, {test.otherKey, lagged}} {
			assert.Equal(t, test.isForced, traces.isForced(timedRefusal{RefusedRead: workload.RefusedRead{Keys: keys}, endedAt: end}), name)
		}
		assert.Equal(t, test.isUnsent, traces.isUnsent(start, end), name)
	}
}
