package verify

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/viewlang"
)

const (
	// sqlInterval separates two comparisons of any tables, and sqlTimeout bounds one.
	sqlInterval = time.Second
	sqlTimeout  = 10 * time.Second
)

// compareWithSQL checks the reference itself, which holds a connector's rows.
func (a *audit) compareWithSQL(ctx context.Context, s *sample) {
	if a.PostgresURL == "" || !s.isPostgres || s.table.View != nil || s.incomparableCause != "" {
		return
	}
	for watch.Sleep(ctx, a.sqlLimiter.Reserve().Delay()) && ctx.Err() == nil {
		var keys []string
		for _, row := range s.sampleRows(batchRowCount, a.clock.Now(), s.table.Path.Limits.Budget) {
			// The key of a failed row can be a substitute.
			if !viewlang.IsFailure([]byte(s.findVersion(row.key, freshness.MaxCommitIndex).value)) {
				keys = append(keys, row.key)
			}
		}
		if err := a.compareRowsWithSQL(ctx, s, keys); err != nil && ctx.Err() == nil {
			a.recordSourceFailure(fmt.Errorf("compare table=%s with SQL: %w", s.table.Name, err))
		}
	}
}

// compareRowsWithSQL requires that each row of SQL is one that the reference has had during the query. A connector
// publishes a commit only once it is visible to SQL, and a later watermark covers all that the query has seen.
func (a *audit) compareRowsWithSQL(ctx context.Context, s *sample, keys []string) error {
	ctx, cancel := context.WithTimeout(ctx, sqlTimeout)
	defer cancel()
	first := max(s.startIndex, s.tracker.Load().Position)
	rows, err := postgres.ReadSample(ctx, a.PostgresURL, a.config, s.table.Name, keys)
	if err != nil {
		return err
	}
	last, err := waitForLaterWatermark(ctx, s.tracker, a.clock.Now())
	if err != nil {
		return fmt.Errorf("wait for a watermark: %w", err)
	}
	for key, value := range rows {
		if !s.slots.Contains(keyspace.ComputeSlot([]byte(key))) || viewlang.IsFailure(value) {
			continue
		}
		a.countSQLRow()
		versions := s.listVersions(key, first, last)
		// Caches refuse a failed row.
		if !slices.ContainsFunc(versions, func(version rowVersion) bool {
			return version.isFound == (value != nil) && version.value == string(value) ||
				viewlang.IsFailure([]byte(version.value))
		}) {
			newest := versions[len(versions)-1]
			a.reportViolation(ctx, s.table, Violation{Kind: KindSQL, Key: key, AsOf: last, Detail: fmt.Sprintf(
				"the connectors have %s, but SQL has %s",
				describeRow(newest.value, newest.isFound), describeRow(string(value), value != nil))})
		}
	}
	return nil
}

// waitForLaterWatermark returns a position that includes every commit from before reading.
func waitForLaterWatermark(
	ctx context.Context, tracker *freshness.Tracker, reading clock.Time,
) (freshness.CommitIndex, error) {
	for {
		progress, changed := tracker.Watch()
		if progress.Newest.Moment.IsVerified() && progress.Newest.Moment.IsAfter(reading) {
			return progress.Position, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}
