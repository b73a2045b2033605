package postgres

import (
	"context"
	"fmt"
	"strconv"
	"time"
)

// A statement on a partitioned table locks every partition and each of their indexes. If the server's lock table is
// full, the application's statements fail too. So the statements that need more than max_locks_per_transaction divide
// maxReaderCount advisory locks among them, across tables and connectors. Each stands for an equal part of half of the
// lock table, and a statement that needs more than that half runs alone.

// lockCountSQL takes the OIDs of leaves. It selects the locks of one statement, max_locks_per_transaction, and
// a lower bound of the size of the lock table.
const lockCountSQL = `SELECT cardinality(ids) + (SELECT count(*) FROM pg_index WHERE indrelid IN (SELECT unnest(ids))), per_transaction,
	per_transaction * (current_setting('max_connections')::bigint + current_setting('max_prepared_transactions')::bigint)
	FROM CAST('{%s}' AS oid[]) AS ids, CAST(current_setting('max_locks_per_transaction') AS bigint) AS per_transaction`

// lockShareClass is the first key of the advisory locks, and arbitrary.
const lockShareClass = 0x66726573

// lockShareTimeout keeps a stalled backend from blocking all such loads. It is below defaultLoadSilenceTimeout.
const lockShareTimeout = time.Minute

// lockShare is the part of the lock table that one of the readerCount readers of a table may use.
type lockShare struct {
	readerIndex, readerCount int
	needsAdvisoryLocks       bool
	timeout                  time.Duration
}

func (r *tableReader) loadLockShare(ctx context.Context) error {
	if r.lockShare != nil {
		return nil
	} else if !r.shape.IsPartitioned {
		r.lockShare = &lockShare{readerCount: maxReaderCount}
		return nil
	}
	var counts [3]int
	err := r.runAndRollBack(ctx, func() error {
		rows, err := r.queryRows(ctx, fmt.Sprintf(lockCountSQL, formatOIDs(listLeaves(r.shape, nil))))
		for i := 0; i < len(counts) && err == nil; i++ {
			counts[i], err = strconv.Atoi(string(rows[0][i]))
		}
		return err
	})
	if lockCount, transactionLimit, capacity := counts[0], counts[1], counts[2]; err == nil {
		r.lockShare = &lockShare{
			readerCount: min(maxReaderCount, max(1, capacity/2/lockCount)), needsAdvisoryLocks: lockCount > transactionLimit,
			timeout: lockShareTimeout,
		}
	}
	return err
}

// formatCallSQL returns "", or a further statement that calls function for each advisory lock of s. It accepts a nil s.
func (s *lockShare) formatCallSQL(function string) string {
	if s == nil || !s.needsAdvisoryLocks {
		return ""
	}
	return fmt.Sprintf("; SELECT %s(%d, generate_series(%d, %d, %d))",
		function, lockShareClass, s.readerIndex, maxReaderCount-1, s.readerCount)
}

// acquireLockShare waits beyond tableLockTimeout, because the connection holds no lock of a table. After the timeout of
// the share, the reader continues without one.
func (r *tableReader) acquireLockShare(ctx context.Context) error {
	sql := r.lockShare.formatCallSQL("pg_advisory_lock")
	if sql == "" {
		return nil
	}
	sql = fmt.Sprintf("SET LOCAL lock_timeout = %d%s; SET LOCAL lock_timeout = '%s'", r.lockShare.timeout.Milliseconds(), sql, tableLockTimeout)
	err := r.conn.Exec(ctx, sql).Close()
	if hasErrorCode(err, codeLockNotAvailable) {
		r.lockShare.needsAdvisoryLocks = false
	}
	return err
}
