package postgres

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// commitHeartbeat commits a heartbeat, and then, in the same round trip, reads what could make the stream
// incomplete. That read sees every DDL statement that was acknowledged before the heartbeat's moment, or
// before a floor that the heartbeat's index reaches.
func (s *session) commitHeartbeat(ctx context.Context, inspected *catalog.Catalog, isVerified bool) (*acknowledgement, error) {
	observed := s.getObservations()
	// The clock is read first: a write acknowledged before this reading precedes the heartbeat in the WAL.
	moment := freshness.NewMoment(s.env.Clock.Now())
	content := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.nonce), uint64(moment))
	var result acknowledgement
	var offset uint64
	var standbyNames string
	var batch pgx.Batch
	batch.Queue("BEGIN")
	queueSessionCheck(&batch, s.control)
	batch.Queue("SELECT pg_logical_emit_message(true, $1::text, $2::bytea)", s.name, content).
		QueryRow(func(row pgx.Row) error { return row.Scan(&result.lsn) })
	batch.Queue("COMMIT")
	batch.Queue("SELECT version.*, current_setting('synchronous_standby_names'), index_offset, verified_start <> pg_postmaster_start_time() FROM "+s.schema+".state, ("+catalog.FormatVersionSQL(s.name)+") AS version", inspected.VersionArguments...).
		QueryRow(func(row pgx.Row) error {
			return row.Scan(append(result.version.ListFields(), &standbyNames, &offset, &result.hasChallenge)...)
		})
	inspected.QueueInvisibleMemberships(&batch, &result.version)
	result.attachmentCounts = inspected.QueueAttachmentCounts(&batch)
	s.queueConfirmation(&batch, isVerified)
	switch err := s.commitWithQuorum(ctx, &batch); {
	case err != nil:
		return nil, err
	case offset != s.offset:
		return nil, errors.New("another connector has started a new snapshot")
	}
	if err := s.checkStandbyNames(standbyNames); err != nil {
		return nil, err
	}
	s.observeHeartbeat("acknowledged", moment)
	s.lastReadLSN = result.lsn
	if !isVerified {
		return &result, nil
	}
	return &result, s.checkObservations(ctx, observed, result.lsn)
}

// addRecords completes acknowledged, after it has committed the records that the catalog or g requires.
func (r *reconciler) addRecords(ctx context.Context, g *gate, acknowledged *acknowledgement) error {
	r.unrevisedTables = nil
	if requested := g.unrevisedTables.Swap(nil); requested != nil {
		r.unrevisedTables = requested.findUnansweredTables(g.acknowledged.Load().revisions)
	}
	acknowledged.revisions = g.acknowledged.Load().revisions
	for counts := acknowledged.attachmentCounts; ; {
		if causes := g.reloadCauses.Load(); r.needsReconciling(&acknowledged.version, causes) {
			r.hasChangedCatalog = r.agreed == nil || !r.agreed.catalog.Version.HasSameCatalog(&acknowledged.version)
			if err := r.reconcileRecords(ctx, causes); err != nil {
				return err
			}
			acknowledged.version, counts = r.agreed.catalog.Version, nil
		}
		acknowledged.records = r.agreed.records
		for table := range r.unrevisedTables {
			acknowledged.revisions = copyMap(acknowledged.revisions)
			acknowledged.revisions[table] = revision{lsn: acknowledged.lsn, version: acknowledged.version}
		}
		var err error
		if r.unrevisedTables, err = r.findBriefAttachments(ctx, counts); err != nil || len(r.unrevisedTables) == 0 {
			return err
		}
	}
}

// sendHeartbeats commits one heartbeat at a time.
func (s *session) sendHeartbeats(ctx context.Context, g *gate) error {
	var measuredAt, loweredAt time.Time
	r, inspected := &reconciler{session: s}, s.catalog
	for {
		sentAt, isVerified := time.Now(), s.isVerified || g.hasWatermark.Load()
		acknowledged, err := s.commitHeartbeat(ctx, inspected, isVerified)
		if err != nil {
			return err
		}
		if err := r.addRecords(ctx, g, acknowledged); err != nil {
			return err
		}
		inspected = r.agreed.catalog
		g.acknowledged.Store(acknowledged)
		if acknowledged.hasChallenge && isVerified {
			if err := s.answerChallenge(ctx); err != nil {
				return err
			}
		}
		if g.hasWatermark.Load() && time.Since(loweredAt) >= ceilingInterval {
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
		interval := r.agreed.cfg.Postgres.HeartbeatInterval
		// On a distant server the round trip would delay the next heartbeat, which confirms as well.
		if isVerified && time.Since(sentAt) < interval/earlyHeartbeatDivisor {
			err = s.sendConfirmation(ctx)
		}
		if err != nil || !watch.Sleep(ctx, interval/earlyHeartbeatDivisor-time.Since(sentAt)) {
			return cmp.Or(err, ctx.Err())
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-g.heartbeatRequests:
		case <-time.After(interval - time.Since(sentAt)):
		}
	}
}

// measureSlots reports the slots of all connectors, because one that is down cannot report its own. It also
// sets s.warnings.
func (s *session) measureSlots(ctx context.Context) error {
	const sql = `SELECT slot_name::text, coalesce(pg_current_wal_lsn() - restart_lsn, 0)::float8
		FROM pg_replication_slots WHERE starts_with(slot_name, $1)`
	var batch pgx.Batch
	batch.Queue(sql, FormatSlotPrefix(s.name)).Query(func(rows pgx.Rows) error {
		slots, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
			Name          string
			RetainedBytes float64
		}])
		s.metrics.retainedBytes.Reset()
		for _, slot := range slots {
			s.metrics.retainedBytes.WithLabelValues(slot.Name).Set(max(0, slot.RetainedBytes))
		}
		return err
	})
	return s.runStatement(ctx, func(ctx context.Context) error { return s.readWarnings(ctx, &batch) })
}

// readWarnings also sends the earlier statements of batch.
func (s *session) readWarnings(ctx context.Context, batch *pgx.Batch) error {
	var warnings catalog.ServerWarnings
	catalog.QueueWarnings(batch, s.warnings.Load(), &warnings, len(s.hosts), s.env.Config.Load().Postgres.HasExternalFencing)
	err := s.control.SendBatch(ctx, batch).Close()
	if err == nil {
		s.warnings.Store(&warnings)
	}
	return err
}
