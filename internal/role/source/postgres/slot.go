package postgres

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// initialSlotStallTimeout exceeds the 15 s in which the server logs its running transactions.
	initialSlotStallTimeout = 20 * time.Second
	senderPollInterval      = 250 * time.Millisecond

	// senderStateSQL selects whether the session's WAL sender waits for a lock, such as that of a transaction, and its wait event.
	senderStateSQL = `SELECT coalesce(bool_or(pid IN (SELECT pid FROM pg_locks WHERE NOT granted)), false), coalesce(min(wait_event), '')
		FROM pg_stat_activity WHERE backend_type = 'walsender' AND application_name = current_setting('application_name')`
)

// createSlot replaces the session's slot, and returns the position from which it streams. With exportsSnapshot,
// snapshotName identifies a snapshot of exactly the earlier commits, until the next command of the stream connection.
func (s *session) createSlot(
	ctx context.Context, exportsSnapshot bool,
) (start pglogrepl.LSN, snapshotName string, err error) {
	s.setActivity("the transactions in progress to end, which the creation of slot %s requires", s.slot)
	group, groupCtx := errgroup.WithContext(ctx)
	runningCtx, finish := context.WithCancel(groupCtx)
	var created pglogrepl.CreateReplicationSlotResult
	group.Go(func() error { return s.detectSenderStall(runningCtx) })
	group.Go(func() (err error) {
		defer finish()
		created, err = s.runSlotStatements(groupCtx, exportsSnapshot)
		return err
	})
	if err := group.Wait(); err != nil {
		return 0, "", fmt.Errorf("create slot %s: %w", s.slot, err)
	}
	start, err = pglogrepl.ParseLSN(created.ConsistentPoint)
	return start, created.SnapshotName, err
}

func (s *session) runSlotStatements(
	ctx context.Context, exportsSnapshot bool,
) (pglogrepl.CreateReplicationSlotResult, error) {
	// The exported snapshot is an open transaction, which would hold back VACUUM while the connector is paused.
	sql := "SET idle_in_transaction_session_timeout = '" + idleTimeout + "'; " +
		fmt.Sprintf("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '%s' AND database = current_database()", s.slot)
	if err := s.stream.Exec(ctx, sql).Close(); err != nil {
		return pglogrepl.CreateReplicationSlotResult{}, err
	}
	action := "nothing"
	if exportsSnapshot {
		action = "export"
	}
	options := pglogrepl.CreateReplicationSlotOptions{Mode: pglogrepl.LogicalReplication, SnapshotAction: "(SNAPSHOT '" + action + "', FAILOVER)"}
	return pglogrepl.CreateReplicationSlot(ctx, s.stream, s.slot, "pgoutput", options)
}

// dropFormerSlots drops the connectors' slots that a standby has kept from its time as the primary. They end its synchronization
// of slots, and retain WAL. A primary that is only restarting through recovery keeps them, since no heartbeat has followed its start.
func (p *probe) dropFormerSlots(ctx context.Context, conn *pgx.Conn, report timelineReport) error {
	if s := p.streaming.Load(); s == nil || report.IsPrimary || report.SystemID != s.systemID {
		return nil
	}
	if p.GetTracker().Load().Newest.Moment.ComputeAge(p.env.Clock.Now()) >= report.ProbedAt.Sub(report.StartedAt) {
		return nil
	}
	_, err := conn.Exec(ctx, `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
		WHERE starts_with(slot_name, $1) AND database = current_database() AND failover AND NOT synced AND NOT active AND pg_is_in_recovery()`, FormatSlotPrefix(p.name))
	// Another connector may drop them at the same time.
	if isStatementError(err) {
		return nil
	}
	return err
}

// detectSenderStall returns nil when ctx ends. A healthy WAL sender is silent while it waits for transactions and decodes their
// WAL, so the control connection observes it. The timeout doubles each time, because a slow disk can look like a stall.
func (s *session) detectSenderStall(ctx context.Context) error {
	for progressAt, previousEvent := time.Now(), ""; watch.Sleep(ctx, senderPollInterval); {
		var isBlocked bool
		var event string
		// To cancel the statement would close the connection.
		if err := s.query(context.WithoutCancel(ctx), senderStateSQL, nil, &isBlocked, &event); err != nil {
			return err
		}
		if timeout := s.slotStallTimeout; isBlocked || event != previousEvent {
			progressAt, previousEvent = time.Now(), event
		} else if time.Since(progressAt) > timeout {
			s.slotStallTimeout *= 2
			return fmt.Errorf("the WAL sender waits for no transaction, and has shown no progress for timeout=%v", timeout)
		}
	}
	return nil
}
