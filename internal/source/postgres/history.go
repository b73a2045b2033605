package postgres

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/source/members"
	"github.com/betterfield/freshpath/internal/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/topology"
	"github.com/betterfield/freshpath/internal/watch"
)

const (
	// reportTimeout lets a peer notice the loss of the previous primary, which takes it up to queryTimeout.
	reportTimeout = queryTimeout + time.Second
	// minOffsetStep covers the length of a commit record, of which a checkpoint holds only the start.
	minOffsetStep = 1 << 20

	// ceilingSQL is above every index that was published on any branch of the history that starts at this
	// row of the state table, including the branch's reloads. A restore rolls the row back, but not the time.
	// It assumes that connectors decode at most 256 MB of WAL a second, averaged since the row was written.
	ceilingSQL = "(ceiling_index + (256e6 * greatest(0, extract(epoch FROM now() - ceiling_time)))::bigint)"
	// ceilingInterval separates two updates of the row, which keep the ceiling from outgrowing the index.
	ceilingInterval = time.Minute
)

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

// verifyHistory returns nil if the server has every commit that was published with its offset, or if
// s.known bounds all of them, so that the stream will tell. Any new run of a server may be a restore or
// a standby that lacks commits, and only the connector that published a lost commit knows of it.
func (s *session) verifyHistory(ctx context.Context) error {
	for startedAt := time.Now(); ; {
		// The peers are asked first, so that none can report a commit above walEnd.
		peers := s.fetchPeers(ctx)
		s.known = nil
		for _, peer := range peers {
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
		missing := s.findMissingReport(peers)
		switch {
		case s.isVerified || s.isLoaded && missing == "":
			return nil
		case !s.isLoaded:
			// A lost branch may have loaded and published this offset.
			return &invalidation{offset: s.offset, reason: "the server has restarted or changed before a snapshot was complete"}
		case missing == s.env.Self.Name || time.Since(startedAt) > reportTimeout:
			return &invalidation{offset: s.offset, reason: "the server has restarted or changed, and connector " + missing + " cannot report its last published commit"}
		}
		s.setActivity("connector %s to report its last published commit", missing)
		if !watch.Sleep(ctx, loadPollInterval) {
			return ctx.Err()
		}
	}
}

// findMissingReport returns the name of a connector that may have published, or may still publish, a
// commit of another run of a server after its reported checkpoint. It returns "" if there is none.
func (s *session) findMissingReport(peers []peer) string {
	if !s.hasServed.Load() {
		return s.env.Self.Name
	}
	hasReported := func(node topology.Node) bool {
		return slices.ContainsFunc(peers, func(p peer) bool {
			return p.node.Name == node.Name && p.hasServed && (p.serverStart == 0 || p.serverStart == s.serverStart)
		})
	}
	for _, node := range members.List(s.env.Topology.Load()) {
		if node.Name != s.env.Self.Name && !hasReported(node) {
			return node.Name
		}
	}
	return ""
}

// checkHistory compares the database with what a connector has published. The stream checks the commit itself.
func (s *session) checkHistory(known *checkpoint) error {
	switch err := s.checkTimeline(known); {
	case err != nil:
		return err
	case known.offset < s.offset || known.offset == s.offset && known.last.xid == 0:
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
		return &invalidation{offset: s.offset, reason: errSchemaChanged.Error()}
	}
	return nil
}

// raiseOffset ends the snapshot with the offset expected, on every connector. The new indexes start at
// the ceiling, so they exceed every published one, even if the database was restored to an earlier state.
func (s *session) raiseOffset(ctx context.Context, expected uint64) error {
	offset := expected
	for _, known := range s.known {
		offset = max(offset, known.offset+uint64(known.last.lsn-min(known.last.lsn, s.walEnd)))
	}
	index := "greatest($2::bigint + $3::bigint, " + ceilingSQL + ")"
	sql := "UPDATE " + s.schema + ".state SET index_offset = " + index + " - $3, ceiling_index = " + index +
		", ceiling_time = now(), is_loaded = false, verified_start = pg_postmaster_start_time() WHERE index_offset = $1"
	if err := s.execute(ctx, sql, expected, offset+minOffsetStep, uint64(s.walEnd)); err != nil {
		return err
	}
	return s.readState(ctx)
}

// recordVerification stores that this run of the server has every published commit, and lowers the
// ceiling to at most catalog.CeilingMargin above the current index. The session must have had a watermark.
func (s *session) recordVerification(ctx context.Context) error {
	const index = "(index_offset + (pg_current_wal_insert_lsn() - '0/0')::bigint)"
	return s.execute(ctx, "UPDATE "+s.schema+".state SET ceiling_index = greatest("+index+", least("+index+" + $2, "+ceilingSQL+")),"+
		" ceiling_time = now(), verified_start = pg_postmaster_start_time() WHERE index_offset = $1", s.offset, catalog.CeilingMargin)
}
