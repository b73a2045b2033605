package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// maxLoaderCount bounds the tables that one connector loads at once, each with a connection.
	maxLoaderCount = 3
	// A failed load, or one that another connector runs, is tried again after a delay that doubles between these.
	minLoadRetryDelay = 250 * time.Millisecond
	maxLoadRetryDelay = 8 * time.Second
	// maxOutOfMemoryRetryDelay follows a full lock table, with which each attempt can fail the application's statements.
	maxOutOfMemoryRetryDelay = 10 * time.Minute
	codeOutOfMemory          = "53200"
	// yieldDelay is how long a load waits for writers before it leaves its connection to another table.
	yieldDelay = time.Second
	// keepAliveInterval is well below idleTimeout.
	keepAliveInterval = 2 * time.Second
)

var (
	errLoadedElsewhere = errors.New("another connector loads the table")
	errNoConnection    = errors.New("open a connection for the load")
	errOpenWriters     = errors.New("it waits for open transactions that have written to the table")
)

// loaderLimit admits maxLoaderCount loaders, in the order of their arrival.
type loaderLimit struct {
	*semaphore.Weighted
	queuedCount atomic.Int32
}

func (l *loaderLimit) acquireConnection(ctx context.Context) bool {
	l.queuedCount.Add(1)
	defer l.queuedCount.Add(-1)
	return l.Acquire(ctx, 1) == nil
}

// loader brings one table up to date beside the stream. It emits only the rows that differ from the Store.
type loader struct {
	*session
	table    *tableState
	conn     *pgx.Conn
	reader   silenceReader
	encoding textEncoding
	// skipsLock says that the backend of an earlier loader may hold the advisory lock without end.
	skipsLock bool
	limit     *loaderLimit
	// writers is nil, or holds the transactions for which this or an earlier loader of the same load has last waited.
	writers []string

	lastPatchLSN pglogrepl.LSN
	nextPatchAt  time.Time
	// impliedBytes is what the next patch makes each connector write, beyond its own content.
	impliedBytes int
}

// runLoaders keeps one goroutine for each table's current load until ctx ends.
func (s *session) runLoaders(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	limit, stopFunctions := &loaderLimit{Weighted: semaphore.NewWeighted(maxLoaderCount)}, map[string]func(){}
	for {
		tables, changed := s.tables.Watch()
		ended := maps.Clone(stopFunctions)
		for _, table := range tables {
			loadID := table.getLoadID()
			if delete(ended, loadID); stopFunctions[loadID] == nil {
				workerCtx, cancel := context.WithCancel(ctx)
				stopFunctions[loadID] = cancel
				workers.Go(func() { s.maintainTable(workerCtx, table, limit) })
			}
		}
		for loadID, stop := range ended {
			stop()
			delete(stopFunctions, loadID)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// maintainTable completes the load of first, and then reads incomplete rows again and cleans up staged ones.
func (s *session) maintainTable(ctx context.Context, first *tableState, limit *loaderLimit) {
	name, loadID := first.name, first.getLoadID()
	discardLog := func() {
		if log := first.takeBacklogLog(); log != nil {
			log.closeSpool()
		}
	}
	defer discardLog()
	defer s.loadDelayCauses.Delete(loadID)
	defer s.restorations.Delete(loadID)
	var writers []string
	for delay, hasStalled := time.Duration(0), false; watch.Sleep(ctx, delay); {
		table, err := s.tables.Load()[name], error(nil)
		if table.getLoadID() != loadID {
			return
		} else if !table.hasBacklog() {
			discardLog()
		}
		needsRepair := table.Shape != nil && s.failedRows.listIncompleteKeys(name, 1) != nil
		if (table.isLoading() || table.needsCleanup() || needsRepair) && limit.acquireConnection(ctx) {
			l := &loader{session: s, table: table, skipsLock: hasStalled, limit: limit, writers: writers}
			err = l.reader.runWithTimeout(ctx, s.loadSilenceTimeout, l.run)
			hasStalled = hasStalled || errors.Is(err, errSilence)
			if writers = nil; errors.Is(err, errOpenWriters) {
				writers, err = l.writers, nil
			}
			limit.Release(1)
		}
		maxDelay := maxLoadRetryDelay
		if hasErrorCode(err, codeOutOfMemory) {
			maxDelay, err = maxOutOfMemoryRetryDelay, fmt.Errorf("%w; max_locks_per_transaction may be too low for its partitions", err)
		}
		delay = min(max(2*delay, minLoadRetryDelay), maxDelay)
		if err == nil {
			delay = loadPollInterval
		} else if ctx.Err() == nil && !errors.Is(err, errLoadedElsewhere) {
			s.env.Logger.Warn("the load of a table failed, and will be repeated", "table", name, "error", err)
			s.loadDelayCauses.Store(loadID, err.Error())
		}
	}
}

func (l *loader) connect(ctx context.Context) (err error) {
	l.conn, err = l.openConnection(ctx, func(settings *pgx.ConnConfig) {
		setIdleTimeout(settings)
		settings.BuildFrontend = l.reader.buildFrontend
	})
	if err != nil {
		return err
	}
	if l.encoding, err = disableConversion(ctx, l.conn.PgConn()); err != nil {
		return errors.Join(err, l.conn.Close(ctx))
	}
	return nil
}

// run takes an advisory lock only to spare the database. Two loaders of one table would give the same result.
func (l *loader) run(ctx context.Context) (err error) {
	connectCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if err := l.connect(connectCtx); err != nil {
		return err
	}
	defer func() { _ = l.conn.Close(ctx) }()
	if isSent, err := l.sendRestoration(ctx); isSent {
		return err
	}
	var isLocked bool
	err = l.conn.QueryRow(connectCtx, "SELECT pg_try_advisory_lock(hashtextextended($1, 0))", l.table.getLoadID()).
		Scan(&isLocked)
	if err != nil || !isLocked && !l.skipsLock {
		return cmp.Or(err, errLoadedElsewhere)
	}
	// This connector's stream may lag behind the end of the work, which another connector has done.
	if err := l.catchUp(ctx); err != nil || l.table == nil {
		return err
	}
	if !l.table.isLoading() && l.table.Shape == nil {
		return nil
	} else if !l.table.isLoading() {
		if err = l.repairRows(ctx); l.table.needsCleanup() && (err == nil || isStatementError(err)) {
			err = cmp.Or(l.cleanUpRows(ctx), err)
		}
		return err
	}
	if err := l.loadTable(ctx); err != nil {
		return err
	}
	// The rows count only if an inspection after the last read shows the same table. The record of one that does not
	// precedes the commits below, and voids them. A transaction for which the load has waited can restart it too.
	if err := l.catchUp(ctx); err != nil || l.table == nil {
		return err
	}
	if l.table.hasBacklog() {
		if err := l.commitPatch(ctx, patchBacklogEnd, nil); err != nil {
			return err
		}
	}
	for err = errRecordConflict; errors.Is(err, errRecordConflict); {
		err = l.finishLoad(ctx)
	}
	return err
}

// catchUp sets l.table to its state after every earlier commit, or to nil if that has another load. It waits for a
// later commit, whose publication needs the committed records of a later inspection.
func (l *loader) catchUp(ctx context.Context) error {
	loadID := l.table.getLoadID()
	for index, isReached := freshness.CommitIndex(0), false; !isReached; {
		// The statement also keeps the connection from being idle.
		var lsn pglogrepl.LSN
		if err := l.conn.QueryRow(ctx, "SELECT pg_current_wal_insert_lsn()").Scan(&lsn); err != nil {
			return err
		}
		index = cmp.Or(index, freshness.CommitIndex(l.offset+uint64(lsn)+1))
		waitCtx, cancel := context.WithTimeout(ctx, keepAliveInterval)
		isReached = l.GetTracker().WaitForPosition(waitCtx, index)
		cancel()
	}
	if l.table = l.tables.Load()[l.table.name]; l.table.getLoadID() != loadID {
		l.table = nil
	}
	return nil
}

// readLoadingRecord returns nil if the load has ended in the database.
func (l *loader) readLoadingRecord(ctx context.Context) (*record, error) {
	var encoded []byte
	if err := l.conn.QueryRow(ctx, l.formatSystemRowSQL(), recordPrefix+l.table.name).Scan(&encoded); err != nil || encoded == nil {
		return nil, err
	}
	current, err := decodeRecord(encoded)
	if err != nil || current.Token != l.table.Token || current.IsLoaded {
		return nil, err
	}
	return current, nil
}

func (l *loader) finishLoad(ctx context.Context) error {
	current, err := l.readLoadingRecord(ctx)
	if err != nil || current == nil {
		return err
	}
	finished := *current
	if finished.IsLoaded = true; finished.Earlier != nil {
		// No inspection covers the earlier mapping from here on, so connectors must not confirm its rows.
		finished.Earlier, finished.Revision = nil, finished.Revision+1
	}
	var batch pgx.Batch
	l.queueRecordSwap(&batch, l.table.name, current, current.newSuccessor(finished))
	return l.conn.SendBatch(ctx, &batch).Close()
}

// runHelper is a helperRunner.
func (l *loader) runHelper(ctx context.Context, read readFunction) error {
	return l.runOnOptionalConnection(ctx, func(ctx context.Context, helper *loader) error {
		helper.table = l.table
		return helper.runReader(ctx, func(reader *tableReader) error { return read(ctx, reader) })
	})
}

// runOnOptionalConnection does nothing if the server accepts no further connection.
func (s *session) runOnOptionalConnection(ctx context.Context, run func(context.Context, *loader) error) error {
	err := s.runOnNewConnection(ctx, run)
	if errors.Is(err, errNoConnection) {
		s.env.Logger.Info("a load continues with fewer connections", "error", err)
		return nil
	}
	return err
}

// runOnNewConnection calls run with a loader that has no table.
func (s *session) runOnNewConnection(ctx context.Context, run func(context.Context, *loader) error) error {
	l := &loader{session: s}
	return l.reader.runWithTimeout(ctx, s.loadSilenceTimeout, func(ctx context.Context) error {
		connectCtx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		if err := l.connect(connectCtx); err != nil {
			return fmt.Errorf("%w: %w", errNoConnection, err)
		}
		defer func() { _ = l.conn.Close(ctx) }()
		return run(ctx, l)
	})
}
