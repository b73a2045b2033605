package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// maxLoaderCount bounds the tables that one connector loads at once, each with a connection.
	maxLoaderCount = 3
	// A failed load, or one that another connector runs, is tried again after a delay that doubles between these.
	minLoadRetryDelay = 250 * time.Millisecond
	maxLoadRetryDelay = 8 * time.Second
	// patchBytes bounds the time for which one patch delays the commits after it.
	patchBytes = 128 << 10
	// maxPatchRate, in bytes per second, is that of a bulk feed of 100,000 rows a second, which every role sustains.
	maxPatchRate = 8 << 20
	// keepAliveInterval is well below idleTimeout.
	keepAliveInterval = 2 * time.Second
)

var errLoadedElsewhere = errors.New("another connector loads the table")

// loader brings one table up to date beside the stream. It emits only the rows that differ from the Store.
type loader struct {
	*session
	table    *tableState
	conn     *pgx.Conn
	reader   silenceReader
	encoding textEncoding
	// skipsLock says that the backend of an earlier loader may hold the advisory lock without end.
	skipsLock bool

	lastPatchLSN pglogrepl.LSN
	nextPatchAt  time.Time
}

// runLoaders keeps one goroutine for each table's current load until ctx ends.
func (s *session) runLoaders(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	connections, stopFunctions := semaphore.NewWeighted(maxLoaderCount), map[string]func(){}
	for {
		tables, changed := s.tables.Watch()
		ended := maps.Clone(stopFunctions)
		for _, table := range tables {
			delete(ended, table.Token)
			if stopFunctions[table.Token] == nil {
				workerCtx, cancel := context.WithCancel(ctx)
				stopFunctions[table.Token] = cancel
				workers.Go(func() { s.maintainTable(workerCtx, table.name, table.Token, connections) })
			}
		}
		for token, stop := range ended {
			stop()
			delete(stopFunctions, token)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// maintainTable completes the load with token, and then reads incomplete rows again.
func (s *session) maintainTable(ctx context.Context, name, token string, connections *semaphore.Weighted) {
	defer s.loadDelayCauses.Delete(token)
	for delay, hasStalled := time.Duration(0), false; watch.Sleep(ctx, delay); {
		table, err := s.tables.Load()[name], error(nil)
		if table.getRecord().getToken() != token {
			return
		}
		if (table.isLoading() || table.Shape != nil && s.failedRows.listIncompleteKeys(name, 1) != nil) && connections.Acquire(ctx, 1) == nil {
			l := &loader{session: s, table: table, skipsLock: hasStalled}
			err = l.reader.runWithTimeout(ctx, s.loadSilenceTimeout, l.run)
			hasStalled = hasStalled || errors.Is(err, errSilence)
			connections.Release(1)
		}
		delay = min(max(2*delay, minLoadRetryDelay), maxLoadRetryDelay)
		if err == nil {
			delay = loadPollInterval
		} else if ctx.Err() == nil && !errors.Is(err, errLoadedElsewhere) {
			s.env.Logger.Warn("the load of a table failed, and will be repeated", "table", name, "error", err)
			s.loadDelayCauses.Store(token, err.Error())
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
	var isLocked bool
	if err := l.conn.QueryRow(connectCtx, "SELECT pg_try_advisory_lock(hashtextextended($1, 0))", l.table.Token).Scan(&isLocked); err != nil || !isLocked && !l.skipsLock {
		return cmp.Or(err, errLoadedElsewhere)
	}
	if !l.table.isLoading() {
		return l.repairRows(ctx)
	}
	// This connector's stream may lag.
	if current, err := l.readLoadingRecord(ctx); err != nil || current == nil {
		return err
	}
	sorted, err := l.openSorter()
	if err != nil {
		return err
	}
	defer sorted.discard()
	if err := l.loadTable(ctx, sorted); err != nil {
		return err
	}
	for err = errRecordConflict; errors.Is(err, errRecordConflict); {
		err = l.finishLoad(ctx)
	}
	return err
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
	finished.IsLoaded = true
	var batch pgx.Batch
	l.queueRecordSwap(&batch, l.table.name, current, current.newSuccessor(finished))
	return l.conn.SendBatch(ctx, &batch).Close()
}

func (l *loader) loadTable(ctx context.Context, sorted *sorter) error {
	if l.table.Shape != nil {
		if err := l.waitForWriters(ctx); err != nil {
			return err
		}
		if err := l.runReader(ctx, func(reader *tableReader) error { return reader.readInChunks(ctx, sorted) }); err != nil {
			return err
		}
		if err := sorted.flushRows(); err != nil {
			return err
		}
	}
	if err := l.emitDifferences(ctx, sorted); err != nil || l.table.Shape == nil {
		return err
	}
	// A row that cannot be read refuses only its key.
	if err := l.repairRows(ctx); !isStatementError(err) {
		return err
	}
	return nil
}

// emitDifferences merges the rows of sorted with those of the Store.
func (l *loader) emitDifferences(ctx context.Context, sorted *sorter) error {
	prefix := l.table.name + ":"
	var storedErr error
	readStored, stop := iter.Pull2(func(yield func(key, value []byte) bool) {
		storedErr = l.ScanPrefix([]byte(prefix), func(key, value []byte, _ freshness.CommitIndex) bool { return yield(key, value) })
	})
	defer stop()
	var changes change.Batch
	sentAt := time.Now()
	sendIfDue := func() error {
		if len(changes) < patchBytes && time.Since(sentAt) < keepAliveInterval {
			return ctx.Err()
		}
		err := l.commitPatch(ctx, changes)
		changes, sentAt = changes[:0], time.Now()
		return err
	}
	storedKey, storedValue, hasStored := readStored()
	// A nil end is above every key.
	deleteBefore := func(end []byte) (err error) {
		for ; err == nil && hasStored && (end == nil || bytes.Compare(storedKey, end) < 0); storedKey, storedValue, hasStored = readStored() {
			changes = changes.AppendDelete(0, storedKey)
			err = sendIfDue()
		}
		return err
	}
	err := scanRows(sorted.Store, prefix, func(key, value []byte) error {
		if err := deleteBefore(key); err != nil {
			return err
		}
		isStored := hasStored && bytes.Equal(storedKey, key)
		if !isStored || !bytes.Equal(storedValue, value) {
			changes = changes.AppendSet(0, key, value)
		}
		if isStored {
			storedKey, storedValue, hasStored = readStored()
		}
		return sendIfDue()
	})
	if err == nil {
		err = deleteBefore(nil)
	}
	if err = cmp.Or(err, storedErr); err != nil || len(changes) == 0 {
		return err
	}
	return l.commitPatch(ctx, changes)
}
