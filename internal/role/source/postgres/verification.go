package postgres

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/members"
)

const (
	// reportTimeout lets a peer notice the loss of the previous primary, which takes it up to queryTimeout.
	reportTimeout = queryTimeout + time.Second

	// rendezvousDelay lets a connector that has yielded connect again.
	rendezvousDelay = time.Second

	// witnessLockSQL marks a session that is verified, or whose stream will decide that. Other sessions
	// wait for its answer. It and hasWitnessSQL are expressions on the state table.
	witnessLockSQL = "pg_advisory_lock_shared(state.tableoid::integer, hashtext(cluster_id))"
	hasWitnessSQL  = `EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 2 AND classid = state.tableoid
		AND objid = hashtext(cluster_id)::oid AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))`
)

var errWaitingPeer = errors.New("the stream starts again, so that a waiting connector can verify the database's history too")

// verifyHistory returns nil if the server has every commit that was published with its offset, or if
// s.known bounds all of them, so that the stream will tell. The server's own state proves nothing: a rollback
// to a memory snapshot restores all of it, and only the connector that published a lost commit knows of it.
//
// The session therefore issues a challenge: it invalidates verified_start, which also blocks get_floor.
// Any verified session answers it, since a rollback would have broken that session's connection.
func (s *session) verifyHistory(ctx context.Context) error {
	if err := s.readState(ctx); err != nil {
		return err
	}
	if err := s.execute(ctx, "UPDATE "+s.schema+".state SET verified_start = clock_timestamp()"); err != nil {
		return err
	}
	for deadline, followsYield := time.Now().Add(reportTimeout), s.yieldCount > 0; ; {
		// The peers are asked first, so that none can report a commit above walEnd.
		peers := s.fetchPeers(ctx, &s.peerCalls)
		if err := s.compareReports(ctx, peers); err != nil {
			return err
		}
		var isAnswered, hasWitness bool
		if err := s.query(ctx, "SELECT verified_start = pg_postmaster_start_time(), "+hasWitnessSQL+" FROM "+s.schema+".state", nil, &isAnswered, &hasWitness); err != nil {
			return err
		}
		s.isVerified = s.isVerified || isAnswered
		switch missing := s.findMissingReport(peers); {
		case s.isVerified || s.isLoaded && missing == "":
			err := s.execute(ctx, "SELECT "+witnessLockSQL+" FROM "+s.schema+".state")
			if followsYield && !s.isVerified {
				// The report of a connector counts only until it streams.
				watch.Sleep(ctx, rendezvousDelay)
			}
			return err
		case hasWitness:
			deadline, followsYield = time.Now().Add(reportTimeout), true
			s.setActivity("another connector's session to confirm the database's history")
		case !s.isLoaded:
			// A lost branch may have loaded and published this offset.
			s.invalidation = &invalidation{offset: s.offset}
			continue
		case missing == s.env.Self.Name || time.Now().After(deadline):
			return &invalidation{offset: s.offset, reason: "no connector has stayed connected to the server, and connector " + missing + " cannot report its last published commit"}
		default:
			s.setActivity("connector %s to report its last published commit", missing)
		}
		if !watch.Sleep(ctx, loadPollInterval) {
			return ctx.Err()
		}
	}
}

// compareReports sets s.known, records a pending invalidation, and checks the database against each report.
func (s *session) compareReports(ctx context.Context, peers []peer) error {
	if err := s.checkFence(); err != nil {
		return err
	}
	s.known = nil
	for _, peer := range peers {
		s.known = append(s.known, peer.checkpoint)
	}
	if own, _ := s.getReport(); own != nil {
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
	return nil
}

// findMissingReport returns the name of a connector that may have published, or may still publish, a
// commit of a lost branch after its reported checkpoint. It returns "" if there is none.
func (s *session) findMissingReport(peers []peer) string {
	if _, isComplete := s.getReport(); !isComplete {
		return s.env.Self.Name
	}
	hasReported := func(node topology.Node) bool {
		return slices.ContainsFunc(peers, func(p peer) bool { return p.node.Name == node.Name && p.isComplete && p.serverStart == 0 })
	}
	for _, node := range members.List(s.env.Topology.Load()) {
		if node.Name != s.env.Self.Name && !hasReported(node) {
			return node.Name
		}
	}
	return ""
}

// yieldToWaitingPeer ends an unverified session for whose answer another connector waits. Both then verify the history
// from the same reports, each with its own stream, so the faster one answers.
func (s *session) yieldToWaitingPeer(ctx context.Context, g *gate) error {
	const isConnectedSQL = `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database()
		AND application_name ^@ ANY ($1::text[]) AND query_start > now() - $2::interval)`
	// The delay doubles, so a stream ends its backlog even if the other connector never starts one.
	for !s.isVerified && watch.Sleep(ctx, confirmInterval<<s.yieldCount) && !g.hasWatermark.Load() {
		peers := s.fetchPeers(ctx, &s.peerCalls)
		var prefixes []string
		for _, p := range peers {
			prefixes = append(prefixes, formatSlotName(s.name, p.node.Name)+":")
		}
		var isConnected bool
		if s.findMissingReport(peers) != "" {
			continue
		} else if err := s.query(ctx, isConnectedSQL, []any{prefixes, confirmInterval}, &isConnected); err != nil {
			return err
		} else if isConnected {
			s.yieldCount++
			return errWaitingPeer
		}
	}
	return nil
}

// answerChallenge requires a verified session. It answers only the challenge that it has read, so an answer
// that a memory snapshot holds in a socket buffer has no effect on a later one.
func (s *session) answerChallenge(ctx context.Context) error {
	var challenge *time.Time
	if err := s.query(ctx, "SELECT nullif(verified_start, pg_postmaster_start_time()) FROM "+s.schema+".state", nil, &challenge); err != nil || challenge == nil {
		return err
	}
	return s.execute(ctx, "UPDATE "+s.schema+".state SET verified_start = pg_postmaster_start_time() WHERE index_offset = $1 AND verified_start = $2", s.offset, challenge)
}
