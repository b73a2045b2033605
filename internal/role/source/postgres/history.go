package postgres

import (
	"context"
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

const (
	// minOffsetStep covers the length of a commit record, of which a checkpoint holds only the start.
	minOffsetStep = 1 << 20
	// maxClockLead limits how far a connector's wrong wall clock can move the index in one reload.
	maxClockLead = 7 * 24 * time.Hour
	// ceilingInterval separates two updates of the row, which keep the ceiling from outgrowing the index.
	ceilingInterval = time.Minute
)

// formatCeilingSQL returns an expression above every index that was published before timeSQL on any branch of the
// history that starts at this row of the state table, including the branch's reloads. A restore rolls the row back, but
// not the time. It assumes that connectors decode at most 256 MB of WAL a second, averaged since the row was written.
func formatCeilingSQL(timeSQL string) string {
	return "(ceiling_index + (256e6 * greatest(0, extract(epoch FROM " + timeSQL + " - ceiling_time)))::bigint)"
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

// checkHistory compares the database with what a connector has published. The stream checks the commit itself.
func (s *session) checkHistory(known *checkpoint) error {
	switch {
	case known.offset < s.offset && uint64(known.computeIndex(known.last.lsn)) > s.offset+uint64(s.walEnd):
		return s.newDivergence("its indexes are below the published index=%d", known.computeIndex(known.last.lsn))
	case known.offset < s.offset || known.offset == s.offset && known.last.xid == 0:
		return nil
	case known.offset > s.offset || !s.isLoaded:
		return s.newDivergence("it has lost the snapshot with index_offset=%d", known.offset)
	case known.systemID != s.systemID:
		return s.newDivergence("its system identifier has changed from %s to %s", known.systemID, s.systemID)
	case known.timeline > s.timeline:
		return s.newDivergence("it has been accepted with timeline=%d, below the published timeline=%d", s.timeline, known.timeline)
	case known.last.lsn >= s.walEnd:
		return s.newDivergence("its WAL ends at %s, before the published commit at %s", s.walEnd, known.last.lsn)
	case known.timeline < s.timeline && !known.hasQuorum:
		return s.newDivergence("timeline=%d had no synchronous standby, so the failover may have lost published commits", known.timeline)
	case known.fingerprint == "":
		return &invalidation{offset: s.offset, reason: "an earlier release has stored the rows"}
	case known.fingerprint != s.catalog.Fingerprint:
		return &invalidation{offset: s.offset, reason: errPublicationChanged.Error()}
	}
	return nil
}

// raiseOffset ends the snapshot with the offset expected, on every connector. The new indexes start at
// the ceiling, so they exceed every published one, even if the database was restored to an earlier state. In case
// the clocks are behind, they also exceed those that the other nodes have shown.
// Nothing was published with the new offset, so the session that sets it is verified.
func (s *session) raiseOffset(ctx context.Context, expected uint64) error {
	observedIndex := uint64(s.getObservations().index)
	offset := max(expected, observedIndex-min(observedIndex, uint64(s.walEnd)))
	for _, known := range s.known {
		offset = max(offset, known.offset+uint64(known.last.lsn-min(known.last.lsn, s.walEnd)))
	}
	// $4 is the connector's time, because a memory snapshot restores the server's clock too.
	const timeSQL = "greatest(ceiling_time, now(), least($4::timestamptz, now() + $5::interval))"
	index := "greatest($2::bigint + $3::bigint, " + formatCeilingSQL(timeSQL) + ")"
	sql := "WITH raised AS (UPDATE " + s.schema + ".state SET index_offset = " + index + " - $3, ceiling_index = " + index +
		", ceiling_time = " + timeSQL + ", is_loaded = false WHERE index_offset = $1 RETURNING " + witnessLockSQL + ") SELECT count(*) > 0 FROM raised"
	var isRaised bool
	if err := s.query(ctx, sql, []any{expected, offset + minOffsetStep, uint64(s.walEnd), s.env.Clock.ReadWallTime(), maxClockLead}, &isRaised); err != nil {
		return err
	}
	s.isVerified = s.isVerified || isRaised
	return s.readState(ctx)
}

// lowerCeiling moves the ceiling to at most catalog.CeilingMargin above the current index. The session
// must have had a watermark.
func (s *session) lowerCeiling(ctx context.Context) error {
	const index = "(index_offset + (pg_current_wal_insert_lsn() - '0/0')::bigint)"
	return s.execute(ctx, "UPDATE "+s.schema+".state SET ceiling_index = greatest("+index+", least("+index+" + $2, "+formatCeilingSQL("now()")+")),"+
		" ceiling_time = greatest(ceiling_time, now()) WHERE index_offset = $1", s.offset, catalog.CeilingMargin)
}
