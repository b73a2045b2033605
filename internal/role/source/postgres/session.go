package postgres

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

const (
	// queryTimeout bounds each statement of the control connection, with its wait for the standbys.
	queryTimeout = 3 * time.Second
	// contactTimeout bounds two consecutive statements and the longest heartbeat interval between them. A
	// connection can survive a rollback of the server only if it was silent from the snapshot until the rollback.
	contactTimeout = 2*queryTimeout + time.Second
)

// session is two connections to one run of one primary. Any error ends it.
type session struct {
	*Connector
	// host dials the address of control, and workingHost the last one that is known to accept connections to the same server.
	host        *pgx.ConnConfig
	workingHost atomic.Pointer[pgx.ConnConfig]
	// searchMoment is the start of a search of detectAbandonment that has not found the session's server, or nil.
	searchMoment atomic.Pointer[freshness.Moment]
	// reportAddress is the timelineReport.Address of host.
	reportAddress string
	// nonce marks the session's own heartbeats.
	nonce uint64
	// schema is quoted.
	slot, schema string

	// control commits heartbeats and holds the advisory lock of the name: shared while the session
	// streams, and exclusive while it takes a snapshot. warning is that of its last cancelled wait for the standbys.
	control *pgx.Conn
	warning string
	// controlMutex guards control, warning and contactedAt, which the decoder shares with the heartbeats.
	controlMutex sync.Mutex
	// stream must run no SQL on a mapped table: its backend would cache the table's present columns and partitions, and
	// decode earlier changes with them.
	stream       *pgconn.PgConn
	streamReader *silenceReader
	// encoding is that of stream.
	encoding textEncoding
	// dialedAt precedes the connection of control, and contactedAt is the start of its last statement.
	dialedAt    time.Time
	contactedAt clock.Time
	// dialDuration is the time that the connection of control took.
	dialDuration time.Duration

	// catalog and hasExternalFencing are from the start of the session. catalog covers no mapped table.
	catalog            *catalog.Catalog
	hasExternalFencing bool
	systemID           string
	timeline           uint64
	// serverStart is the time at which the server started, in microseconds.
	serverStart int64
	// acceptedAt is the time in the row acceptanceRowName. Reports of other timelines from before it do not count.
	acceptedAt time.Time
	// isFollowed says that a connector is known to have published commits of timeline. fence.mutex guards it.
	isFollowed bool

	// offset and isLoaded are from the state table, and walEnd is the server's position at that time.
	offset   uint64
	isLoaded bool
	walEnd   pglogrepl.LSN
	// isVerified says that the server is known to have every commit that was published with offset. It does
	// not change while the session streams; a watermark then proves the same.
	isVerified bool
	// lastReadLSN is the position of the last acknowledged heartbeat. During a load it is the server's, and controlMutex guards it.
	lastReadLSN pglogrepl.LSN
	// hasLoadedRows says that the session has replaced the content of the Store.
	hasLoadedRows bool
	// known holds the checkpoints of this connector and its reachable peers when the session began.
	known          []*checkpoint
	peerCalls      peerCalls
	streamingSince time.Time
	// restorations holds the content of a patchRestoration, by load ID, until a loader sends it.
	restorations sync.Map
}

func (s *session) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if s.control != nil {
		_ = s.control.Close(ctx)
	}
	if s.stream != nil {
		_ = s.stream.Close(ctx)
	}
}

func (s *session) run(ctx context.Context) error {
	err := s.prepareStore(ctx)
	if err == nil {
		if err = s.followStream(ctx); isMissingWAL(err) {
			s.missingWALAt = streamPosition{s.serverStart, s.checkpoint.Load().last.lsn}
		}
	}
	if cause, isInvalid := errors.AsType[*invalidation](err); isInvalid {
		s.invalidation = cause
		if cause.isDiverged {
			s.isServing.Store(false)
		}
	}
	return err
}

// prepareStore returns once the Store holds a state from which the session's slot continues, and the
// session holds the shared lock.
func (s *session) prepareStore(ctx context.Context) error {
	if err := s.repairSequence(ctx); err != nil {
		return err
	}
	if err := s.verifyHistory(ctx); err != nil {
		return err
	}
	if err := s.restoreSettings(ctx); err != nil {
		return err
	}
	reason, err := s.findReasonToLoad(ctx)
	if err == nil && reason != "" {
		s.env.Logger.Info("the connector loads every row", "reason", reason)
		if err = s.loadRows(ctx); err == nil {
			err = s.reconnectIdleStream(ctx)
		}
	}
	if err != nil {
		return err
	}
	if isLocked, err := s.callLockFunction(ctx, "pg_try_advisory_lock_shared"); err != nil || isLocked {
		return err
	}
	return errors.New("another connector is taking a snapshot")
}

// runStatement bounds run, which uses the control connection, by queryTimeout and contactTimeout.
func (s *session) runStatement(ctx context.Context, run func(context.Context) error) error {
	s.controlMutex.Lock()
	defer s.controlMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	previousStart := s.contactedAt
	s.contactedAt = s.env.Clock.Now()
	if err := run(ctx); err != nil {
		return err
	}
	if s.env.Clock.Now().Sub(previousStart) > contactTimeout {
		return fmt.Errorf("the connector had no contact with the server for over %v, in which that may have been rolled back", contactTimeout)
	}
	return nil
}

// query runs a statement that returns one row on the control connection.
func (s *session) query(ctx context.Context, sql string, arguments []any, results ...any) error {
	return s.runStatement(ctx, func(ctx context.Context) error { return s.control.QueryRow(ctx, sql, arguments...).Scan(results...) })
}

func (s *session) execute(ctx context.Context, sql string, arguments ...any) error {
	return s.runStatement(ctx, func(ctx context.Context) error {
		_, err := s.control.Exec(ctx, sql, arguments...)
		return err
	})
}

// commitWithQuorum sends batch, which must commit a transaction that writes WAL. If it succeeds, the synchronous
// standbys have flushed all WAL up to that commit. A cancelled wait for them is only a warning to PostgreSQL.
func (s *session) commitWithQuorum(ctx context.Context, batch *pgx.Batch) error {
	err := s.runStatement(ctx, func(ctx context.Context) error {
		s.warning = ""
		err := s.control.SendBatch(ctx, batch).Close()
		if err == nil && s.warning != "" {
			return fmt.Errorf("a heartbeat was acknowledged with the warning %q", s.warning)
		}
		return err
	})
	if pgconn.Timeout(err) && ctx.Err() == nil {
		return fmt.Errorf("a heartbeat was not acknowledged within %v; the server or its synchronous standbys are "+
			"unreachable, under synchronous_standby_names=%q", queryTimeout, s.catalog.StandbyNames)
	}
	return err
}

func (s *session) callLockFunction(ctx context.Context, function string) (hasSucceeded bool, err error) {
	err = s.query(ctx, "SELECT "+function+"(hashtextextended($1, 0))", []any{s.name}, &hasSucceeded)
	return hasSucceeded, err
}

func (s *session) readState(ctx context.Context) error {
	var version int
	var clusterID string
	sql := "SELECT format_version, cluster_id, index_offset, is_loaded, pg_current_wal_insert_lsn() FROM " + s.schema + ".state"
	if err := s.query(ctx, sql, nil, &version, &clusterID, &s.offset, &s.isLoaded, &s.walEnd); err != nil {
		return fmt.Errorf("read table %s.state: %w", s.schema, err)
	}
	if version != catalog.FormatVersion {
		return fmt.Errorf("table %s.state has format_version=%d, expected %d", s.schema, version, catalog.FormatVersion)
	}
	if err := s.env.Endpoint.AdoptClusterID(clusterID); err != nil {
		return fmt.Errorf("the data directory belongs to another database: %w", err)
	}
	return nil
}

// isCurrent reports whether p belongs to the database's snapshot and publication.
func (s *session) isCurrent(p *checkpoint) bool {
	return p != nil && s.isLoaded && p.offset == s.offset && p.last.xid != 0 && p.fingerprint == s.catalog.Fingerprint
}

// findReasonToLoad returns "" if the slot continues the content of the Store. PostgreSQL would
// silently start after a position that the slot has passed.
func (s *session) findReasonToLoad(ctx context.Context) (string, error) {
	own := s.checkpoint.Load()
	if !s.isCurrent(own) {
		return "the data directory does not hold the current snapshot", nil
	}
	var confirmed pglogrepl.LSN
	var invalidationReason string
	err := s.query(ctx, `SELECT coalesce(confirmed_flush_lsn, 'FFFFFFFF/0'), coalesce(invalidation_reason, '') FROM pg_replication_slots
		WHERE slot_name = $1 AND database = current_database()`, []any{s.slot}, &confirmed, &invalidationReason)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return "slot " + s.slot + " does not exist", nil
	case invalidationReason != "":
		return "slot " + s.slot + " is lost: " + invalidationReason, nil
	case s.missingWALAt == streamPosition{s.serverStart, own.last.lsn}:
		// PostgreSQL invalidates a slot only for the WAL that it removes itself.
		return "slot " + s.slot + " needs a WAL segment that the server lacks", err
	case confirmed > own.last.lsn:
		return fmt.Sprintf("slot %s is at %s, past the stored position %s", s.slot, confirmed, own.last.lsn), nil
	}
	return "", err
}

func (s *session) newCheckpoint(last commitID) *checkpoint {
	return &checkpoint{
		offset: s.offset, fingerprint: s.catalog.Fingerprint,
		systemID: s.systemID, timeline: s.timeline, hasQuorum: s.catalog.HasQuorum, last: last,
	}
}
