package postgres

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// loadConfirmationInterval separates two confirmations while a load keeps the session from sending heartbeats.
const loadConfirmationInterval = 5 * time.Millisecond

// A confirmation returns to the server an index that the session has read from it. get_floor waits for one that covers its
// own start. A server that is rolled back to a memory snapshot gets none: its connections are broken, and a confirmation
// in a socket buffer has an earlier index. A session that streams confirms only what the synchronous standbys have, so that
// a failover leaves no floor above the WAL.

// queueConfirmation makes batch confirm s.lastReadLSN, if isVerified, and read the next unless heartbeats supply it.
// The sequence is absent until the SQL of an upgrade has run.
func (s *session) queueConfirmation(batch *pgx.Batch, isVerified bool) {
	var index *uint64
	if isVerified {
		index = new(s.offset + uint64(max(s.walEnd, s.lastReadLSN)))
	}
	batch.Queue("SELECT setval(to_regclass($1), $2), pg_current_wal_insert_lsn()", s.schema+"."+catalog.ConfirmationSequence, index).
		QueryRow(func(row pgx.Row) error {
			if !s.streamingSince.IsZero() {
				return row.Scan(nil, nil)
			}
			return row.Scan(nil, &s.lastReadLSN)
		})
}

// sendConfirmation requires a verified session.
func (s *session) sendConfirmation(ctx context.Context) error {
	return s.runStatement(ctx, func(ctx context.Context) error {
		var batch pgx.Batch
		s.queueConfirmation(&batch, true)
		return s.control.SendBatch(ctx, &batch).Close()
	})
}

// repairSequence replaces the sequence if a promotion has damaged it.
func (s *session) repairSequence(ctx context.Context) error {
	if !s.catalog.HasCurrentFloor {
		return nil
	}
	return s.execute(ctx, "SELECT "+s.schema+".repair_sequence()")
}
