package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// confirmInterval separates two syncs of the Store, each of which lets the slot advance.
	confirmInterval = time.Second
	// defaultStreamSilenceTimeout exceeds half of wal_sender_timeout, after which a busy sender still writes.
	defaultStreamSilenceTimeout = 30 * time.Second
	// A change waits for the next heartbeat, which it therefore brings forward to this share of the interval.
	earlyHeartbeatDivisor = 4
)

// unsendableErrorClasses start the codes of data exceptions, exceeded limits and internal errors. A change causes the same
// one in every replay: a character that the client's encoding lacks, or a row whose text exceeds 1 GB.
var unsendableErrorClasses = []string{"22", "54", "XX"}

var errPublicationChanged = errors.New("the options of the publication, or its table system_rows, have changed")

// streamPosition is a checkpoint's position in one run of a server. Another server can have the WAL that this one lacks.
type streamPosition struct {
	serverStart int64
	lsn         pglogrepl.LSN
}

// isMissingWAL reports whether err is "requested WAL segment has already been removed". That is transient only for a WAL
// sender that runs during a promotion, and a session starts after it. A missing library has the same code and another routine.
func isMissingWAL(err error) bool {
	refusal, isRefused := errors.AsType[*pgconn.PgError](err)
	return isRefused && refusal.Code == "58P01" && refusal.Routine == "WalSndSegmentOpen"
}

// followStream applies the slot's transactions until an error.
func (s *session) followStream(ctx context.Context) error {
	// The Store may have been replaced, and the last session may have noted failed rows that it never published.
	if err := s.loadTableStates(); err != nil {
		return err
	}
	d := s.newDecoder()
	defer d.closeSpools()
	options := pglogrepl.StartReplicationOptions{
		Mode:       pglogrepl.LogicalReplication,
		PluginArgs: []string{"proto_version '2'", "streaming 'on'", "messages 'true'", "publication_names '" + s.name + "'"},
	}
	startCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if err := pglogrepl.StartReplication(startCtx, s.stream, s.slot, d.resumedAt.lsn, options); err != nil {
		return fmt.Errorf("start the stream of slot %s: %w", s.slot, err)
	}
	s.setActivity("the stream of slot %s to catch up", s.slot)
	s.env.Logger.Info("the connector streams", "primary", FormatAddress(s.host), "timeline", s.timeline, "lsn", d.resumedAt.lsn.String(),
		"synchronous_standby_names", s.catalog.StandbyNames)
	if !s.catalog.HasCurrentFloor {
		s.env.Logger.Warn("get_floor is from an earlier release; run the SQL that `freshpath postgres check` prints")
	}
	s.streamingSince = time.Now()
	s.streaming.Store(s)
	defer s.streaming.Store(nil)
	group, ctx := errgroup.WithContext(ctx)
	socket := s.stream.Conn()
	group.Go(func() error { return s.sendHeartbeats(ctx, d.gate) })
	group.Go(func() error { return s.runLoaders(ctx) })
	group.Go(func() error { return s.confirmPositions(ctx) })
	group.Go(func() error { return s.yieldToWaitingPeer(ctx, d.gate) })
	group.Go(func() error {
		return s.streamReader.runWithTimeout(ctx, s.streamSilenceTimeout, func(ctx context.Context) error {
			context.AfterFunc(ctx, func() { _ = socket.Close() })
			return s.receiveMessages(ctx, d)
		})
	})
	return group.Wait()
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
		received, err := s.stream.Frontend().Receive()
		switch message := received.(type) {
		case *pgproto3.CopyData:
			err = d.handleCopyData(ctx, message.Data)
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			err = errors.New("the server ended it")
		}
		if refusal, isRefused := errors.AsType[*pgconn.PgError](err); isRefused && slices.Contains(unsendableErrorClasses, refusal.Code[:min(2, len(refusal.Code))]) {
			// The error names no table and no transaction, so only a snapshot can skip the change.
			err = &invalidation{offset: s.offset, reason: err.Error()}
		}
		if err != nil {
			return fmt.Errorf("the stream of slot %s: %w", s.slot, err)
		}
	}
}
