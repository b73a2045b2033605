package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

const (
	// confirmInterval separates two syncs of the Store, each of which lets the slot advance.
	confirmInterval = time.Second
	// silenceTimeout exceeds half of wal_sender_timeout, after which a busy sender still writes.
	silenceTimeout = 30 * time.Second
	// A change waits for the next heartbeat, which it therefore brings forward to this share of the interval.
	earlyHeartbeatDivisor = 4
)

var errSchemaChanged = errors.New("the definition of a mapped table or of the publication has changed")

// followStream applies the slot's transactions until an error.
func (s *session) followStream(ctx context.Context) error {
	d := s.newDecoder()
	options := pglogrepl.StartReplicationOptions{
		Mode:       pglogrepl.LogicalReplication,
		PluginArgs: []string{"proto_version '1'", "messages 'true'", "publication_names '" + s.cfg.Name + "'"},
	}
	startCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if err := pglogrepl.StartReplication(startCtx, s.stream, s.slot, d.resumedAt.lsn, options); err != nil {
		return fmt.Errorf("start the stream of slot %s: %w", s.slot, err)
	}
	s.setActivity("the stream of slot %s to catch up", s.slot)
	s.env.Logger.Info("the connector streams", "primary", FormatAddress(s.host), "timeline", s.timeline, "lsn", d.resumedAt.lsn.String(),
		"synchronous_standby_names", s.catalog.StandbyNames)
	s.streamingSince = time.Now()
	s.streaming.Store(s)
	defer s.streaming.Store(nil)
	group, ctx := errgroup.WithContext(ctx)
	socket := s.stream.Conn()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	group.Go(func() error { return s.sendHeartbeats(ctx, d) })
	group.Go(func() error { return s.confirmPositions(ctx) })
	group.Go(func() error { return s.receiveMessages(ctx, d) })
	return group.Wait()
}

// commitHeartbeat commits a heartbeat, and then, in the same round trip, reads what could make the stream
// incomplete. That read sees every DDL statement that was acknowledged before the heartbeat's moment, or
// before a floor that the heartbeat's index reaches.
func (s *session) commitHeartbeat(ctx context.Context) (*acknowledgement, error) {
	// The clock is read first: a write acknowledged before this reading precedes the heartbeat in the WAL.
	moment := freshness.NewMoment(s.env.Clock.Now())
	content := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.nonce), uint64(moment))
	var result acknowledgement
	var offset uint64
	var standbyNames, fingerprint string
	var batch pgx.Batch
	batch.Queue("BEGIN")
	batch.Queue("SELECT pg_logical_emit_message(true, $1::text, $2::bytea), current_setting('synchronous_standby_names')", s.cfg.Name, content).
		QueryRow(func(row pgx.Row) error { return row.Scan(&result.lsn, &standbyNames) })
	batch.Queue("COMMIT")
	batch.Queue("SELECT pg_snapshot_xmax(snapshot)::xid, ARRAY(SELECT pg_snapshot_xip(snapshot)::xid), index_offset, verified_start <> pg_postmaster_start_time(), "+
		catalog.FingerprintSQL+" FROM "+s.schema+".state, pg_current_snapshot() AS snapshot", s.catalog.FingerprintArguments...).
		QueryRow(func(row pgx.Row) error {
			return row.Scan(&result.xmax, &result.runningXIDs, &offset, &result.hasChallenge, &fingerprint)
		})
	switch err := s.commitWithQuorum(ctx, &batch); {
	case err != nil:
		return nil, err
	case offset != s.offset:
		return nil, errors.New("another connector has started a new snapshot")
	case standbyNames != s.catalog.StandbyNames:
		return nil, fmt.Errorf("synchronous_standby_names has changed from %q to %q", s.catalog.StandbyNames, standbyNames)
	case fingerprint != s.catalog.Fingerprint:
		return nil, errSchemaChanged
	}
	s.observeHeartbeat("acknowledged", moment)
	return &result, nil
}

// sendHeartbeats commits one heartbeat at a time.
func (s *session) sendHeartbeats(ctx context.Context, d *decoder) error {
	var measuredAt, loweredAt time.Time
	for {
		sentAt := time.Now()
		acknowledged, err := s.commitHeartbeat(ctx)
		if err != nil {
			return err
		}
		d.acknowledged.Store(acknowledged)
		if acknowledged.hasChallenge && (s.isVerified || d.hasWatermark.Load()) {
			if err := s.answerChallenge(ctx); err != nil {
				return err
			}
		}
		if d.hasWatermark.Load() && time.Since(loweredAt) >= ceilingInterval {
			if err := s.lowerCeiling(ctx); err != nil {
				return err
			}
			loweredAt = time.Now()
		}
		if time.Since(measuredAt) >= confirmInterval {
			if err := s.measureSlots(ctx); err != nil {
				return err
			}
			measuredAt = time.Now()
		}
		watch.Sleep(ctx, s.cfg.HeartbeatInterval/earlyHeartbeatDivisor-time.Since(sentAt))
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-d.heartbeatRequests:
		case <-time.After(s.cfg.HeartbeatInterval - time.Since(sentAt)):
		}
	}
}

// measureSlots reports the slots of all connectors, because one that is down cannot report its own.
func (s *session) measureSlots(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	rows, _ := s.control.Query(ctx, "SELECT slot_name::text, coalesce(pg_current_wal_lsn() - restart_lsn, 0)::float8 FROM pg_replication_slots WHERE starts_with(slot_name, $1)",
		FormatSlotPrefix(s.cfg.Name))
	slots, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		Name          string
		RetainedBytes float64
	}])
	s.metrics.retainedBytes.Reset()
	for _, slot := range slots {
		s.metrics.retainedBytes.WithLabelValues(slot.Name).Set(max(0, slot.RetainedBytes))
	}
	return err
}

// confirmPositions keeps the slot at the start of the last durable commit, so that a new session
// receives that commit again and can compare it.
func (s *session) confirmPositions(ctx context.Context) error {
	for watch.Sleep(ctx, confirmInterval) {
		status := pglogrepl.StandbyStatusUpdate{WALWritePosition: s.checkpoint.Load().last.lsn, ReplyRequested: true}
		if err := s.Sync(); err != nil {
			return err
		}
		if err := pglogrepl.SendStandbyStatusUpdate(ctx, s.stream, status); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// receiveMessages reads from the Frontend, which, unlike the PgConn, allows a concurrent writer.
func (s *session) receiveMessages(ctx context.Context, d *decoder) error {
	for {
		if err := s.stream.Conn().SetReadDeadline(time.Now().Add(silenceTimeout)); err != nil {
			return err
		}
		received, err := s.stream.Frontend().Receive()
		switch message := received.(type) {
		case *pgproto3.CopyData:
			err = d.handleCopyData(ctx, message.Data)
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			err = errors.New("the server ended it")
		}
		if errors.Is(err, catalog.ErrRowTooLarge) {
			// The row may have been repaired since, which only a snapshot can skip to.
			err = &invalidation{offset: s.offset, reason: err.Error()}
		}
		if err != nil {
			return fmt.Errorf("the stream of slot %s: %w", s.slot, err)
		}
	}
}
