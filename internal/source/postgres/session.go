package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/betterfield/freshpath/internal/source/postgres/catalog"
)

const (
	// queryTimeout bounds each statement of the control connection, with its wait for the standbys.
	queryTimeout = 3 * time.Second
	// offsetStep is 1 TiB of WAL. Indexes stay below 2^53, which JSON parsers keep exact, for 8,000 snapshots.
	offsetStep = 1 << 40
)

// session is two connections to one run of one primary. Any error ends it.
type session struct {
	*Connector
	host *pgx.ConnConfig
	// nonce marks the session's own heartbeats.
	nonce uint64
	// schema is quoted.
	slot, schema string

	// control commits heartbeats and holds the advisory lock of the name: shared while the session
	// streams, and exclusive while it takes a snapshot. warning is the last one that it received.
	control *pgx.Conn
	warning string
	stream  *pgconn.PgConn

	catalog  *catalog.Catalog
	systemID string
	timeline uint64

	// offset and isLoaded are from the state table, and walEnd is the server's position at that time.
	offset   uint64
	isLoaded bool
	walEnd   pglogrepl.LSN
	// known holds the checkpoints of this connector and its reachable peers when the session began.
	known          []*checkpoint
	streamingSince time.Time
}

// invalidation says why no connector may continue from the snapshot with offset.
type invalidation struct {
	offset     uint64
	reason     string
	isDiverged bool
}

func (i *invalidation) Error() string { return i.reason + "; every row is loaded again" }

func (s *session) newDivergence(format string, arguments ...any) *invalidation {
	return &invalidation{offset: s.offset, reason: "the database's history has diverged: " + fmt.Sprintf(format, arguments...), isDiverged: true}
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
		err = s.followStream(ctx)
	}
	if cause, isInvalid := errors.AsType[*invalidation](err); isInvalid {
		if s.invalidation = cause; cause.isDiverged {
			s.isServing.Store(false)
		}
	}
	return err
}

// prepareStore returns once the Store holds a state from which the session's slot continues, and the
// session holds the shared lock.
func (s *session) prepareStore(ctx context.Context) error {
	// The peers are asked first, so that none can report a commit above walEnd.
	for _, peer := range s.fetchPeers(ctx) {
		s.known = append(s.known, peer.checkpoint)
	}
	if own := s.checkpoint.Load(); own != nil {
		s.known = append(s.known, own)
	}
	if err := s.readState(ctx); err != nil {
		return err
	}
	if s.invalidation != nil {
		if err := s.raiseOffset(ctx, s.invalidation.offset); err != nil {
			return err
		}
		s.invalidation = nil
	}
	for _, known := range s.known {
		if err := s.checkHistory(known); err != nil {
			return err
		}
	}
	reason, err := s.findReasonToLoad(ctx)
	if err == nil && reason != "" {
		s.env.Logger.Info("the connector loads every row", "reason", reason)
		err = s.loadRows(ctx)
	}
	if err != nil {
		return err
	}
	if isLocked, err := s.callLockFunction(ctx, "pg_try_advisory_lock_shared"); err != nil || isLocked {
		return err
	}
	return errors.New("another connector is taking a snapshot")
}

// query runs a statement that returns one row on the control connection.
func (s *session) query(ctx context.Context, sql string, arguments []any, results ...any) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	return s.control.QueryRow(ctx, sql, arguments...).Scan(results...)
}

func (s *session) execute(ctx context.Context, sql string, arguments ...any) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	_, err := s.control.Exec(ctx, sql, arguments...)
	return err
}

// commitWithQuorum is query for a statement that writes WAL. If it succeeds, the synchronous standbys
// have flushed all WAL up to its commit. A cancelled wait for them is only a warning to PostgreSQL.
func (s *session) commitWithQuorum(ctx context.Context, sql string, arguments []any, results ...any) error {
	s.warning = ""
	switch err := s.query(ctx, sql, arguments, results...); {
	case pgconn.Timeout(err) && ctx.Err() == nil:
		return fmt.Errorf("a heartbeat was not acknowledged within %v; the server or its synchronous standbys are unreachable", queryTimeout)
	case err == nil && s.warning != "":
		return fmt.Errorf("a heartbeat was acknowledged with the warning %q", s.warning)
	default:
		return err
	}
}

func (s *session) callLockFunction(ctx context.Context, function string) (hasSucceeded bool, err error) {
	err = s.query(ctx, "SELECT "+function+"(hashtextextended($1, 0))", []any{s.cfg.Name}, &hasSucceeded)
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

// raiseOffset ends the snapshot with the offset expected, on every connector. The new indexes exceed
// every known one, even if the database was restored to an earlier state.
func (s *session) raiseOffset(ctx context.Context, expected uint64) error {
	offset := expected
	for _, known := range s.known {
		offset = max(offset, known.offset+uint64(known.last.lsn-min(known.last.lsn, s.walEnd)))
	}
	if err := s.execute(ctx, "UPDATE "+s.schema+".state SET index_offset = $1, is_loaded = false WHERE index_offset = $2", offset+offsetStep, expected); err != nil {
		return err
	}
	return s.readState(ctx)
}

// checkHistory compares the database with what a connector has published. The stream checks the commit itself.
func (s *session) checkHistory(known *checkpoint) error {
	switch err := s.checkTimeline(known); {
	case err != nil:
		return err
	case known.offset < s.offset || known.last.xid == 0:
		return nil
	case known.offset > s.offset || !s.isLoaded:
		return s.newDivergence("it has lost the snapshot with index_offset=%d", known.offset)
	case known.systemID != s.systemID:
		return s.newDivergence("its system identifier has changed from %s to %s", known.systemID, s.systemID)
	case known.last.lsn >= s.walEnd:
		return s.newDivergence("its WAL ends at %s, before the published commit at %s", s.walEnd, known.last.lsn)
	case known.timeline < s.timeline && !known.hasQuorum:
		return s.newDivergence("timeline=%d had no synchronous standby, so the failover may have lost published commits", known.timeline)
	case known.mapping == computeMappingHash(s.cfg) && known.fingerprint != s.catalog.Fingerprint:
		return &invalidation{offset: s.offset, reason: "the definition of a mapped table or of the publication has changed"}
	}
	return nil
}

// isCurrent reports whether p belongs to the database's snapshot and to this session's configuration.
func (s *session) isCurrent(p *checkpoint) bool {
	return p != nil && s.isLoaded && p.offset == s.offset && p.last.xid != 0 && p.mapping == computeMappingHash(s.cfg) && p.fingerprint == s.catalog.Fingerprint
}

// findReasonToLoad returns "" if the slot continues the content of the Store. PostgreSQL would
// silently start after a position that the slot has passed.
func (s *session) findReasonToLoad(ctx context.Context) (string, error) {
	own := s.checkpoint.Load()
	if !s.isCurrent(own) {
		return "the data directory does not hold the current snapshot and mapping", nil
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
	case confirmed > own.last.lsn:
		return fmt.Sprintf("slot %s is at %s, past the stored position %s", s.slot, confirmed, own.last.lsn), nil
	}
	return "", err
}

func (s *session) newCheckpoint(last commitID) *checkpoint {
	return &checkpoint{
		offset: s.offset, mapping: computeMappingHash(s.cfg), fingerprint: s.catalog.Fingerprint,
		systemID: s.systemID, timeline: s.timeline, hasQuorum: s.catalog.StandbyNames != "", last: last,
	}
}
