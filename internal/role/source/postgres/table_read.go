package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// writersSQL selects the transactions that may have changed rows of the leaves $1, and are in $2 unless that is NULL.
const writersSQL = `SELECT coalesce(array_agg(DISTINCT virtualtransaction), '{}'), coalesce(string_agg(DISTINCT pid::text, ', '), 'none') FROM pg_locks
	WHERE relation = ANY ($1::oid[]) AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
	AND granted AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND ($2::text[] IS NULL OR virtualtransaction = ANY ($2))`

// tableLockTimeout is below deadlock_timeout. A read holds a table while it waits for a partition, and must
// give way before PostgreSQL aborts a migration that locks them in the other order.
const tableLockTimeout = "100ms"

// snapshotLockTimeout bounds the time for which one locked table delays the snapshot of the others.
const snapshotLockTimeout = time.Second

// filesSQL takes the OIDs of leaves.
const filesSQL = `SELECT pg_relation_size(oid) / current_setting('block_size')::bigint, pg_relation_filenode(oid), relfilenode IS DISTINCT FROM pg_relation_filenode(oid)
	FROM pg_class WHERE oid = ANY ('{%s}') ORDER BY oid`

const codeLockNotAvailable = "55P03"

var pageRange = []catalog.Comparison{{Column: "ctid", Operator: ">="}, {Column: "ctid", Operator: "<"}}

// errUnreadable marks a failure that concerns one table, and leaves the connection usable.
var errUnreadable = errors.New("the table cannot be read")

// tableReader reads one table in short statements, each of which releases its locks.
type tableReader struct {
	conn     *pgconn.PgConn
	encoding textEncoding
	shape    *catalog.Shape
	// conn is in a read-only transaction. isInSnapshot says that it must last, and has the savepoint before_read.
	isInSnapshot bool
	// findRole returns the role as which shape may be read now. It is called while conn has locked the table.
	findRole func(context.Context) (catalog.Reader, error)
	// statementTimeout is that of the queries of readRows, or zero. The other two describe the last of those.
	statementTimeout, queryDuration time.Duration
	receivedBytes                   int
	// lockShare is nil until loadLockShare has been called.
	lockShare *lockShare
}

// runAndRollBack repeats read until it gets its locks, which precedes its first row.
func (r *tableReader) runAndRollBack(ctx context.Context, read func() error) error {
	// AND CHAIN would lose READ ONLY if the first transaction of the chain has failed.
	rollbackSQL := "ROLLBACK; BEGIN READ ONLY"
	if r.isInSnapshot {
		rollbackSQL = "ROLLBACK TO before_read"
	}
	rollbackSQL += r.lockShare.formatCallSQL("pg_advisory_unlock")
	for waitedSince := time.Now(); ; watch.Sleep(ctx, loadPollInterval) {
		err := r.acquireLockShare(ctx)
		if err == nil {
			err = read()
		}
		if !r.conn.IsClosed() {
			if err := r.conn.Exec(ctx, rollbackSQL).Close(); err != nil {
				return err
			}
		}
		if !hasErrorCode(err, codeLockNotAvailable) || r.isInSnapshot && time.Since(waitedSince) > snapshotLockTimeout {
			return err
		}
	}
}

// queryRows returns the rows of the last statement of sql.
func (r *tableReader) queryRows(ctx context.Context, sql string) ([][][]byte, error) {
	results, err := r.conn.Exec(ctx, r.encoding.encodeText(sql)).ReadAll()
	if err != nil {
		return nil, err
	}
	return results[len(results)-1].Rows, nil
}

// lockTable keeps the table's name and owners from changing until the rollback.
func (r *tableReader) lockTable(ctx context.Context) error {
	rows, err := r.queryRows(ctx, fmt.Sprintf("LOCK TABLE %s IN ACCESS SHARE MODE; SELECT to_regclass(%s) = %d::oid, %s",
		r.shape.From, catalog.QuoteText(r.shape.From), r.shape.OID, sessionFingerprintSQL))
	if err != nil {
		return err
	} else if string(rows[0][0]) != "t" {
		return fmt.Errorf("%w: it was replaced meanwhile", errUnreadable)
	}
	return verifySession(r.conn, string(rows[0][1]))
}

// readRows passes the key and the value of each row that meets condition to visit. A nil value is an absent key.
func (r *tableReader) readRows(ctx context.Context, condition catalog.Condition, visit rowVisitor) error {
	if err := r.loadLockShare(ctx); err != nil {
		return err
	}
	return r.runAndRollBack(ctx, func() error {
		if err := r.lockTable(ctx); err != nil {
			return err
		}
		role, err := r.findRole(ctx)
		if err != nil {
			return err
		}
		r.receivedBytes = 0
		defer func(startedAt time.Time) { r.queryDuration = time.Since(startedAt) }(time.Now())
		timeoutSQL := fmt.Sprintf("SET LOCAL statement_timeout = %d; ", r.statementTimeout.Milliseconds())
		results := r.conn.Exec(ctx, timeoutSQL+r.encoding.encodeText(role.FormatQuery(r.shape, condition)))
		for err == nil && results.NextResult() {
			if result := results.ResultReader(); len(result.FieldDescriptions()) > len(r.shape.Columns) {
				err = r.visitRows(result, visit)
			} else {
				_, err = result.Close()
			}
		}
		return cmp.Or(results.Close(), err)
	})
}

// visitRows omits the rows of a partition that the shape lacks, which a later record covers.
func (r *tableReader) visitRows(result *pgconn.ResultReader, visit rowVisitor) (err error) {
	var key []byte
	row := make([]catalog.Field, len(r.shape.Columns))
	for err = r.checkColumns(result.FieldDescriptions()); err == nil && result.NextRow(); {
		for _, text := range result.Values() {
			r.receivedBytes += len(text)
		}
		leafOID, _ := strconv.ParseUint(string(result.Values()[len(row)]), 10, 32)
		if !r.shape.HasLeaf(uint32(leafOID)) {
			continue
		}
		for i := range row {
			row[i] = r.encoding.decodeField(result.Values()[i])
		}
		if key, err = r.shape.AppendKey(key[:0], row); err != nil {
			err = fmt.Errorf("%w: %w", errUnreadable, err)
		} else if err = r.checkLabels(row); err == nil {
			err = visit(uint32(leafOID), key, r.shape.EncodeValue(key, row, nil))
		}
	}
	_, closeErr := result.Close()
	return cmp.Or(closeErr, err)
}

// findReaderRole takes a function that runs a query outside of any earlier snapshot, which could show a former owner.
func findReaderRole(
	name string, shape *catalog.Shape, query func(sql string, arguments []any, result any) error,
) (role catalog.Reader, _ error) {
	if err := query(catalog.ReaderSQL, []any{shape.OID, name}, &role); err != nil {
		return role, err
	}
	if problem := role.DescribeProblem(name, shape.From); problem != "" {
		return role, fmt.Errorf("%w: %w", errUnreadable, catalog.JoinProblems([]catalog.Finding{{Problem: problem}}))
	}
	return role, nil
}

// checkLabels refuses an enum label that the shape lacks, because no comparison of shapes would show its renaming. The next attempt has a later shape.
func (r *tableReader) checkLabels(row []catalog.Field) error {
	areKnown := true
	r.shape.VisitLabels(row, func(fact catalog.Fact) { areKnown = areKnown && r.shape.HasFact(fact) })
	if !areKnown {
		return fmt.Errorf("%w: an enum label was added or renamed meanwhile", errUnreadable)
	}
	return nil
}

// checkColumns is needed because the server resolves names and types in its current catalog, even in an older snapshot.
func (r *tableReader) checkColumns(fields []pgconn.FieldDescription) error {
	for i, number := range r.shape.ColumnNumbers {
		if fields[i].TableOID != r.shape.OID || int(fields[i].TableAttributeNumber) != number || !r.shape.Columns[i].HasResultType(fields[i].DataTypeOID) {
			return fmt.Errorf("%w: the table or its column %q was replaced or given another type meanwhile", errUnreadable, r.shape.Columns[i].Name)
		}
	}
	return nil
}

// listLeaves returns leafOIDs, or all leaves of shape if that is nil.
func listLeaves(shape *catalog.Shape, leafOIDs []uint32) []uint32 {
	if leafOIDs == nil {
		return slices.Collect(maps.Keys(shape.Leaves))
	}
	return leafOIDs
}

// formatOIDs returns the elements of an array literal.
func formatOIDs(oids []uint32) []byte {
	elements := []byte("0")
	for _, oid := range oids {
		elements = fmt.Append(elements, ",", oid)
	}
	return elements
}

// readFiles returns the page count of each of listLeaves in ascending order, and their current files. hasMoved says
// that the snapshot shows another file, in which case a table looks empty.
func (r *tableReader) readFiles(
	ctx context.Context, leafOIDs []uint32,
) (pageCounts []int, files []string, hasMoved bool, err error) {
	err = r.runAndRollBack(ctx, func() error {
		rows, err := r.queryRows(ctx, fmt.Sprintf(filesSQL, formatOIDs(listLeaves(r.shape, leafOIDs))))
		for _, row := range rows {
			pageCount, _ := strconv.Atoi(string(row[0]))
			pageCounts, files, hasMoved = append(pageCounts, pageCount), append(files, string(row[1])), hasMoved || string(row[2]) == "t"
		}
		return err
	})
	slices.Sort(pageCounts)
	return pageCounts, files, hasMoved, err
}

// waitForWriters returns once the transactions that wrote to the table before the load began have ended. Their earlier
// changes reach the Store only through the load. No other transaction matters. It returns errOpenWriters if another
// table needs the connection.
func (l *loader) waitForWriters(ctx context.Context) error {
	leafOIDs := listLeaves(l.table.Shape, l.table.start.Backlog.AddedLeaves)
	for startedAt := time.Now(); ; watch.Sleep(ctx, loadPollInterval/4) {
		var processIDs string
		err := l.conn.QueryRow(ctx, writersSQL, leafOIDs, l.writers).Scan(&l.writers, &processIDs)
		if err != nil || len(l.writers) == 0 {
			l.loadDelayCauses.Delete(l.table.getLoadID())
			return err
		}
		l.loadDelayCauses.Store(l.table.getLoadID(), errOpenWriters.Error()+", with pid "+processIDs)
		if l.limit.queuedCount.Load() > 0 && time.Since(startedAt) > yieldDelay {
			return errOpenWriters
		}
	}
}

func (l *loader) runReader(ctx context.Context, read func(*tableReader) error) error {
	return runTableReader(ctx, l.conn, l.encoding.selectRules(l.table.record), l.name, l.table.Shape, read)
}

// runTableReader sets tableLockTimeout only for read. The loader's writes may have to wait for a standby.
// The planner calls the functions in a table's indexes, which its owner defines. They must not write,
// or leave settings or prepared statements to the loader's writes.
func runTableReader(
	ctx context.Context, conn *pgx.Conn, encoding textEncoding, name string, shape *catalog.Shape,
	read func(*tableReader) error,
) error {
	// Only the connections of loaders have the idle timeout from their start.
	const beginSQL = "BEGIN; SET lock_timeout = '" + tableLockTimeout + "'; SET idle_in_transaction_session_timeout = '" + idleTimeout +
		"'; COMMIT; BEGIN READ ONLY"
	if _, err := conn.Exec(ctx, beginSQL); err != nil {
		return err
	}
	findRole := func(ctx context.Context) (catalog.Reader, error) {
		return findReaderRole(name, shape, func(sql string, arguments []any, result any) error {
			return conn.QueryRow(ctx, sql, append([]any{pgx.QueryExecModeExec}, arguments...)...).Scan(result)
		})
	}
	readErr := read(&tableReader{conn: conn.PgConn(), encoding: encoding, shape: shape, findRole: findRole})
	if _, err := conn.Exec(ctx, "ROLLBACK; SET lock_timeout = 0"); err != nil {
		return cmp.Or(readErr, err)
	}
	return cmp.Or(conn.DeallocateAll(ctx), readErr)
}

// readKeys is readRows for the rows of keys. It searches the unique index, since other key columns may have no equality
// operator, so it can visit other keys too.
func (r *tableReader) readKeys(ctx context.Context, keys []string, visit rowVisitor) error {
	condition := catalog.Condition{Operands: make([][]string, len(keys))}
	for partIndex, columnIndex := range r.shape.KeyIndexes {
		column := r.shape.Columns[columnIndex]
		operator := r.shape.KeyOperators[column.Name]
		if operator == "" {
			continue
		}
		// A domain over an enum has no equality operator.
		comparesText := column.IsEnum && column.TypeOID != column.BaseOID
		condition.Comparisons = append(condition.Comparisons, catalog.Comparison{Column: column.Name, Operator: operator, ComparesText: comparesText})
		for i, key := range keys {
			condition.Operands[i] = append(condition.Operands[i], r.shape.SplitKey(key)[partIndex])
		}
	}
	return r.readRows(ctx, condition, visit)
}
