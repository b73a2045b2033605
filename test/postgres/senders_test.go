package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"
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

// senderTrace is what PostgreSQL reports of one connector's WAL sender.
type senderTrace struct {
	// maxLag is the longest time from the flush of a position until the sender had decoded it.
	maxLag time.Duration
	// blockedCount counts the samples in which the sender waited for the connector to read.
	blockedCount, sampleCount int
}

// senderTraces holds the trace of each slot, and the lag of the fastest sender in each sample.
type senderTraces struct {
	slots       map[string]senderTrace
	fastestLags map[time.Time]time.Duration
}

// startSenderTrace samples the connectors' own WAL senders, because the scheduler can treat that of pg_recvlogical differently.
func (r *migrationRun) startSenderTrace() (stop func() *senderTraces) {
	ctx, cancel := context.WithCancel(r.t.Context())
	traces := &senderTraces{slots: map[string]senderTrace{}, fastestLags: map[time.Time]time.Duration{}}
	var sampler sync.WaitGroup
	sampler.Go(func() {
		var flushedLSNs []int64
		var flushedTimes []time.Time
		for watch.Sleep(ctx, senderSampleInterval) {
			var slot string
			var flushedLSN, sentLSN int64
			var sampledAt time.Time
			var isBlocked bool
			var lags []time.Duration
			rows, _ := r.pool.Query(r.t.Context(), `SELECT slot_name::text, (pg_current_wal_flush_lsn() - '0/0')::bigint, clock_timestamp(), (sent_lsn - '0/0')::bigint,
				wait_event IS NOT DISTINCT FROM 'WalSenderWriteData' FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid JOIN pg_stat_activity USING (pid)
				WHERE starts_with(slot_name, $1) AND sent_lsn IS NOT NULL`, postgres.FormatSlotPrefix(r.database.Name))
			_, err := pgx.ForEachRow(rows, []any{&slot, &flushedLSN, &sampledAt, &sentLSN, &isBlocked}, func() error {
				flushedLSNs, flushedTimes = append(flushedLSNs, flushedLSN), append(flushedTimes, sampledAt)
				trace, lag := traces.slots[slot], time.Duration(0)
				if index := sort.Search(len(flushedLSNs), func(i int) bool { return flushedLSNs[i] > sentLSN }); index < len(flushedLSNs) {
					lag = sampledAt.Sub(flushedTimes[index])
				}
				if trace.sampleCount++; isBlocked {
					trace.blockedCount++
				}
				// The lag of a sender that its connector has held back is not PostgreSQL's.
				if trace.maxLag = max(trace.maxLag, lag); trace.blockedCount > 0 {
					lag = 0
				}
				traces.slots[slot], lags = trace, append(lags, lag)
				return nil
			})
			if assert.NoError(r.t, err) && lags != nil {
				traces.fastestLags[sampledAt] = slices.Min(lags)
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
		description += fmt.Sprintf(" %s (blocked in %d of %d samples)", workload.FormatDuration(trace.maxLag), trace.blockedCount, trace.sampleCount)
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

// isForced reports whether every sender was too far behind for the budget of refusal, during it or in the sample before.
func (s *senderTraces) isForced(refusal timedRefusal) bool {
	earliest := refusal.endedAt.Add(-refusal.Duration - senderSampleInterval)
	for sampledAt, lag := range s.fastestLags {
		if lag > refusal.Budget-deliveryReserve && !sampledAt.Before(earliest) && !sampledAt.After(refusal.endedAt) {
			return isLagRefusal(refusal.Err)
		}
	}
	return false
}

// isUnsent reports whether, at checkedAt or later, no sender had reached the WAL that was flushed at committedAt.
func (s *senderTraces) isUnsent(committedAt, checkedAt time.Time) bool {
	for sampledAt, lag := range s.fastestLags {
		if lag > 0 && !sampledAt.Before(checkedAt) && !sampledAt.Add(-lag).After(committedAt) {
			return true
		}
	}
	return false
}
