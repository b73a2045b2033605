package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/jackc/pglogrepl"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/store/sorter"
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
		if node, isFound := s.selectCopySource(s.fetchPeers(ctx, &s.peerCalls)); isFound {
			return s.runWithKeepAlive(ctx, func(ctx context.Context) error { return s.copyFromPeer(ctx, node) })
		}
		var hasPeerSlot bool
		if err := s.query(ctx, "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE starts_with(slot_name, $1) AND slot_name <> $2 AND invalidation_reason IS NULL)",
			[]any{FormatSlotPrefix(s.name), s.slot}, &hasPeerSlot); err != nil {
			return err
		}
		if !s.isLoaded || !hasPeerSlot || time.Since(startedAt) > peerGrace {
			if isLocked, err := s.callLockFunction(ctx, "pg_try_advisory_lock"); err != nil {
				return err
			} else if isLocked {
				return s.replaceSnapshot(ctx)
			}
		}
		s.setActivity("a copy of the rows from another connector; one that this node cannot reach, or of another cluster, may be using postgres.name=%s", s.name)
		// A peer's snapshot of a newer publication would never be current for this session.
		if _, err := (&reconciler{session: s}).readDatabase(ctx); err != nil {
			return err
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
	r, reloadCauses := &reconciler{session: s, isForSnapshot: true}, map[string]string{}
	if err := r.reconcileRecords(ctx, nil); err != nil {
		return err
	}
	if err := s.runWithKeepAlive(ctx, func(ctx context.Context) error { return s.takeSnapshot(ctx, r.agreed.records, reloadCauses) }); err != nil {
		return fmt.Errorf("%w: %w", errSnapshotFailed, err)
	}
	r.isForSnapshot, r.followsSnapshot = false, true
	if err := r.reconcileRecords(ctx, reloadCauses); err != nil {
		return err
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

// runWithKeepAlive keeps the control connection and its locks, answers challenges and sends confirmations, while run works.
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
	group.Go(func() (err error) {
		for err == nil && s.isVerified && watch.Sleep(runningCtx, loadConfirmationInterval) {
			err = s.sendConfirmation(ctx)
		}
		return err
	})
	group.Go(func() error {
		defer finish()
		return run(groupCtx)
	})
	return group.Wait()
}

// takeSnapshot loads the tables of records. It adds each one that it cannot read to reloadCauses.
func (s *session) takeSnapshot(ctx context.Context, records map[string]*record, reloadCauses map[string]string) error {
	sorted := s.newSorter()
	defer sorted.DiscardRows()
	start, snapshotName, err := s.createSlot(ctx, true)
	if err != nil {
		return err
	}
	state := s.newCheckpoint(commitID{lsn: start})
	index := state.computeIndex(start)
	writer := sorted.NewWriter()
	if err := cmp.Or(writer.AddRow(lineageKey, newLineage(index).AppendTo(nil)), writer.FlushRows()); err != nil {
		return err
	}
	err = s.runOnNewConnection(ctx, func(ctx context.Context, l *loader) error {
		return l.readTables(ctx, snapshotName, records, sorted, reloadCauses)
	})
	if err != nil {
		return err
	}
	rows := change.Batch(nil).AppendSet(index, checkpointKey, state.appendTo(nil))
	return s.restoreRows(ctx, index, func() (change.Batch, error) {
		for len(rows) < batchBytes {
			key, value, err := sorted.PopRow()
			if errors.Is(err, io.EOF) && len(rows) > 0 {
				break
			} else if err != nil {
				return nil, err
			}
			rows = rows.AppendSet(index, key, value)
		}
		full := rows
		rows = make(change.Batch, 0, cap(rows))
		return full, nil
	})
}

func formatImportSQL(snapshotName string) string {
	return catalog.BeginSQL + "; SET TRANSACTION SNAPSHOT " + catalog.QuoteText(snapshotName) +
		"; SET LOCAL lock_timeout = '" + tableLockTimeout + "'"
}

// readTables adds the rows of records in the slot's snapshot to sorted.
func (l *loader) readTables(
	ctx context.Context, snapshotName string, records map[string]*record, sorted *sorter.Sorter, reloadCauses map[string]string,
) error {
	const savepointSQL = "; SAVEPOINT before_read"
	s, conn := l.session, l.conn.PgConn()
	results, err := conn.Exec(ctx, formatImportSQL(snapshotName)+"; SELECT pg_export_snapshot()"+savepointSQL).ReadAll()
	if err != nil {
		return err
	}
	importSQL := formatImportSQL(string(results[len(results)-2].Rows[0][0])) + savepointSQL
	// Any command ends the transaction of the slot's snapshot.
	commandCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if _, err := pglogrepl.IdentifySystem(commandCtx, s.stream); err != nil {
		return err
	}
	readTable := func(name string, table *record) error {
		findRole := func(ctx context.Context) (catalog.Reader, error) {
			if name == catalog.SystemTable {
				return catalog.Reader{}, nil
			}
			return findReaderRole(s.name, table.Shape, func(sql string, arguments []any, result any) error {
				return s.query(ctx, sql, arguments, result)
			})
		}
		reader := tableReader{conn: conn, encoding: l.encoding.selectRules(table), shape: table.Shape, isInSnapshot: true,
			findRole: findRole}
		initial := reader
		sink := &tableSink{Sorter: sorted, name: name, hasLeafIndex: table.HasLeafIndex, indexesFailures: true}
		return reader.readInChunks(ctx, sink, func(ctx context.Context, read readFunction) error {
			return s.runOnOptionalConnection(ctx, func(ctx context.Context, helper *loader) error {
				further := initial
				if further.conn = helper.conn.PgConn(); further.conn.Exec(ctx, importSQL).Close() != nil {
					return nil
				}
				return read(ctx, &further)
			})
		})
	}
	if err := readTable(catalog.SystemTable, &record{Shape: s.catalog.System}); err != nil {
		return err
	}
	for name, table := range records {
		if table.Shape == nil {
			continue
		}
		s.setActivity("the snapshot of table %s", table.Shape.From)
		if err := readTable(name, table); isStatementError(err) || errors.Is(err, errUnreadable) {
			reloadCauses[table.Token] = fmt.Sprintf("the snapshot of table %s failed: %v", table.Shape.From, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// restoreRows replaces the content of the Store by the rows that readRows returns until io.EOF. They
// are not served before the next watermark, because no standby need have them yet.
func (s *session) restoreRows(ctx context.Context, index freshness.CommitIndex, readRows func() (change.Batch, error)) error {
	restore, err := s.BeginReset(index)
	if err != nil {
		return err
	}
	var lineage freshness.Lineage
	for err == nil {
		var rows change.Batch
		if rows, err = readRows(); err == nil {
			err = errors.Join(restore.AddRows(rows), ctx.Err())
		}
		if err == nil && lineage == nil {
			lineage, err = findLineage(rows)
		}
	}
	if !errors.Is(err, io.EOF) {
		restore.Abort()
		return err
	}
	s.isServing.Store(false)
	s.GetTracker().SetLineage(lineage)
	if err := restore.Commit(); err != nil {
		return errors.Join(err, s.loadLineage())
	}
	s.hasLoadedRows = true
	return s.loadCheckpoint()
}
