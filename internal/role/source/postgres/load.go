package postgres

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/store/storage"
)

const (
	// peerGrace is how long peers that have a slot get to reconnect, before a snapshot replaces their rows.
	peerGrace        = 3 * time.Second
	loadPollInterval = 100 * time.Millisecond
	batchBytes       = 256 << 10
)

var errSnapshotFailed = errors.New("the snapshot failed")

// loadRows fills the Store from a peer, or from the database if no connector streams. A second
// snapshot beside a peer's would give its rows other versions.
func (s *session) loadRows(ctx context.Context) error {
	startedAt := time.Now()
	for ; ctx.Err() == nil; watch.Sleep(ctx, loadPollInterval) {
		if err := s.readState(ctx); err != nil {
			return err
		}
		if s.isVerified {
			if err := s.answerChallenge(ctx); err != nil {
				return err
			}
		}
		peers := s.fetchPeers(ctx)
		if index := slices.IndexFunc(peers, func(p peer) bool { return p.serverStart == s.serverStart && s.isCurrent(p.checkpoint) }); index >= 0 {
			return s.runWithKeepAlive(ctx, func(ctx context.Context) error { return s.copyFromPeer(ctx, peers[index].node) })
		}
		var hasPeerSlot bool
		if err := s.query(ctx, "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE starts_with(slot_name, $1) AND slot_name <> $2 AND invalidation_reason IS NULL)",
			[]any{FormatSlotPrefix(s.cfg.Name), s.slot}, &hasPeerSlot); err != nil {
			return err
		}
		if !s.isLoaded || !hasPeerSlot || time.Since(startedAt) > peerGrace {
			if isLocked, err := s.callLockFunction(ctx, "pg_try_advisory_lock"); err != nil {
				return err
			} else if isLocked {
				return s.replaceSnapshot(ctx)
			}
		}
		s.setActivity("a copy of the rows from another connector with the same mapping")
		// A peer's snapshot of a newer schema would never be current for this session.
		var fingerprint string
		if err := s.query(ctx, "SELECT "+catalog.FingerprintSQL, s.catalog.FingerprintArguments, &fingerprint); err != nil {
			return err
		} else if fingerprint != s.catalog.Fingerprint {
			return errSchemaChanged
		}
	}
	return ctx.Err()
}

// replaceSnapshot needs the exclusive lock, and exchanges it for the shared one.
func (s *session) replaceSnapshot(ctx context.Context) error {
	err := s.readState(ctx)
	if err == nil && s.isLoaded {
		err = s.raiseOffset(ctx, s.offset)
	}
	if err != nil {
		return err
	}
	if err := s.runWithKeepAlive(ctx, s.takeSnapshot); err != nil {
		return fmt.Errorf("%w: %w", errSnapshotFailed, err)
	}
	s.metrics.loadCount.WithLabelValues("database").Inc()
	if err := s.execute(ctx, "UPDATE "+s.schema+".state SET is_loaded = true WHERE index_offset = $1", s.offset); err != nil {
		return err
	}
	if _, err := s.callLockFunction(ctx, "pg_try_advisory_lock_shared"); err != nil {
		return err
	}
	_, err = s.callLockFunction(ctx, "pg_advisory_unlock")
	return err
}

// runWithKeepAlive keeps the control connection and its locks, and answers challenges, while run works.
// run must not use that connection.
func (s *session) runWithKeepAlive(ctx context.Context, run func(context.Context) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	runningCtx, finish := context.WithCancel(groupCtx)
	group.Go(func() error {
		for ; runningCtx.Err() == nil; watch.Sleep(runningCtx, loadPollInterval) {
			err := s.measureSlots(ctx)
			if err == nil && s.isVerified {
				err = s.answerChallenge(ctx)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		defer finish()
		return run(groupCtx)
	})
	return group.Wait()
}

// createSlot replaces the session's slot, and returns the position from which it streams. With
// usesSnapshot, it leaves the stream connection in a transaction that sees exactly the earlier commits.
func (s *session) createSlot(ctx context.Context, usesSnapshot bool) (pglogrepl.LSN, error) {
	s.setActivity("the transactions in progress to end, which the creation of slot %s requires", s.slot)
	sql := fmt.Sprintf("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '%s' AND database = current_database()", s.slot)
	err, action := s.stream.Exec(ctx, sql).Close(), "nothing"
	if err == nil && usesSnapshot {
		err, action = s.stream.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").Close(), "use"
	}
	if err != nil {
		return 0, err
	}
	options := pglogrepl.CreateReplicationSlotOptions{Mode: pglogrepl.LogicalReplication, SnapshotAction: "(SNAPSHOT '" + action + "', FAILOVER)"}
	created, err := pglogrepl.CreateReplicationSlot(ctx, s.stream, s.slot, "pgoutput", options)
	if err != nil {
		return 0, fmt.Errorf("create slot %s: %w", s.slot, err)
	}
	return pglogrepl.ParseLSN(created.ConsistentPoint)
}

// takeSnapshot sorts the rows in a temporary Store, which spares the database that work.
func (s *session) takeSnapshot(ctx context.Context) error {
	fileSystem := s.env.FileSystem
	directory := fileSystem.PathJoin(s.env.DataDirectory, "postgres-snapshot")
	if err := fileSystem.RemoveAll(directory); err != nil {
		return err
	}
	sorter, err := storage.Open(storage.Options{FileSystem: fileSystem, Directory: directory, Logger: s.env.Logger, LogRetentionBytes: 64 << 20})
	if err != nil {
		return err
	}
	defer func() { _ = errors.Join(sorter.Close(), fileSystem.RemoveAll(directory)) }()
	start, err := s.createSlot(ctx, true)
	if err != nil {
		return err
	}
	if err := s.lockTables(ctx); err != nil {
		return err
	}
	for _, table := range s.catalog.Tables {
		s.setActivity("the snapshot of table %s", table.From)
		if err := s.readTable(ctx, table, sorter); err != nil {
			return err
		}
	}
	if err := s.stream.Exec(ctx, "COMMIT").Close(); err != nil {
		return err
	}
	sorted, err := sorter.OpenSnapshot(change.Filter{Slots: keyspace.AllSlots})
	if err != nil {
		return err
	}
	defer func() { _ = sorted.Close() }()
	state := s.newCheckpoint(commitID{lsn: start})
	index := state.computeIndex(start)
	rows := change.Batch(nil).AppendSet(index, checkpointKey, state.appendTo(nil))
	return s.restoreRows(ctx, index, func() (change.Batch, error) {
		if first := rows; first != nil {
			rows = nil
			return first, nil
		}
		unversioned, err := sorted.ReadRows(batchBytes)
		var versioned change.Batch
		for row := range unversioned.All() {
			row.Index = index
			versioned = versioned.Append(row)
		}
		return versioned, err
	})
}

// lockTables keeps every table from being rewritten until the snapshot's transaction ends. It fails if one
// was rewritten since the transaction began, because that table then looks empty.
func (s *session) lockTables(ctx context.Context) error {
	for _, table := range s.catalog.Tables {
		s.setActivity("a shared lock on table %s", table.From)
		results, err := s.stream.Exec(ctx, fmt.Sprintf("SELECT FROM ONLY %s LIMIT 0; SELECT FROM pg_class WHERE oid = %d AND relfilenode = pg_relation_filenode(oid)",
			table.From, table.OID)).ReadAll()
		if err != nil {
			return fmt.Errorf("lock table %s: %w", table.From, err)
		}
		if results[len(results)-1].CommandTag.RowsAffected() == 0 {
			return fmt.Errorf("table %s was rewritten while the snapshot began", table.From)
		}
	}
	return nil
}

func (s *session) readTable(ctx context.Context, table *catalog.Table, sorter *storage.Store) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		batch      change.Batch
		key, value []byte
	)
	applyBatch := func() error {
		segment := change.Segment{From: sorter.GetPosition(), Through: sorter.GetPosition() + 1, Changes: batch}
		batch = nil
		return sorter.ApplySegment(segment)
	}
	row := make([]catalog.Field, len(table.Columns))
	// After an error the connection stays busy, and the end of the session closes it.
	results := s.stream.Exec(ctx, table.FormatQuery())
	for results.NextResult() {
		for rows := results.ResultReader(); rows.NextRow(); {
			for i, text := range rows.Values() {
				row[i].Text = text
			}
			isPresent, err := false, error(nil)
			if key, err = table.AppendKey(key[:0], row); err == nil {
				value, isPresent, err = table.AppendValue(value[:0], key, row, nil)
			}
			if isPresent {
				batch = batch.AppendSet(sorter.GetPosition()+1, key, value)
			}
			if err == nil && len(batch) >= batchBytes {
				err = applyBatch()
			}
			if err != nil {
				return err
			}
		}
	}
	if err := results.Close(); err != nil {
		return fmt.Errorf("read table %s: %w", table.From, err)
	}
	return applyBatch()
}

// restoreRows replaces the content of the Store by the rows that readRows returns until io.EOF. They
// are not served before the next watermark, because no standby need have them yet.
func (s *session) restoreRows(ctx context.Context, index freshness.CommitIndex, readRows func() (change.Batch, error)) error {
	restore, err := s.BeginReset(index)
	if err != nil {
		return err
	}
	for err == nil {
		var rows change.Batch
		if rows, err = readRows(); err == nil {
			err = errors.Join(restore.AddRows(rows), ctx.Err())
		}
	}
	if !errors.Is(err, io.EOF) {
		restore.Abort()
		return err
	}
	s.isServing.Store(false)
	if err := restore.Commit(); err != nil {
		return err
	}
	return s.loadCheckpoint()
}
