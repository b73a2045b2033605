package postgres

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// chunkPageCount bounds the pages that one statement of a load reads, and so the time for which it blocks DDL.
const chunkPageCount = 2048

// writersSQL selects the transactions that may have changed rows of the leaves $1, and are in $2 unless that is NULL.
const writersSQL = `SELECT coalesce(array_agg(DISTINCT virtualtransaction), '{}'), coalesce(string_agg(DISTINCT pid::text, ', '), 'none') FROM pg_locks
	WHERE relation = ANY ($1::oid[]) AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
	AND granted AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND ($2::text[] IS NULL OR virtualtransaction = ANY ($2))`

// filesSQL selects the page count of the largest of the leaves $1, and their files.
const filesSQL = `SELECT coalesce(max(pg_relation_size(id)), 0) / current_setting('block_size')::bigint,
	coalesce(string_agg(pg_relation_filenode(id)::text, ' '), '') FROM unnest($1::oid[]) AS id`

// convertRows passes the key and the value of each row of result to visit. A nil value is an absent key.
func convertRows(result *pgconn.ResultReader, shape *catalog.Shape, encoding textEncoding, visit func(key, value []byte) error) (err error) {
	var key []byte
	row := make([]catalog.Field, len(shape.Columns))
	for result.NextRow() {
		for i, text := range result.Values() {
			row[i].Text = encoding.decodeText(text)
		}
		// After an error the connection stays busy, and the caller closes it.
		if key, err = shape.AppendKey(key[:0], row); err != nil {
			return err
		}
		if err := visit(key, shape.EncodeValue(key, row, nil)); err != nil {
			return err
		}
	}
	_, err = result.Close()
	return err
}

// waitForWriters returns once the transactions that wrote to the table before the load began have ended. Their earlier
// changes reach the Store only through the load. No other transaction matters.
func (l *loader) waitForWriters(ctx context.Context) error {
	defer l.loadDelayCauses.Delete(l.table.Token)
	var writers []string
	for {
		var processIDs string
		err := l.conn.QueryRow(ctx, writersSQL, slices.Collect(maps.Keys(l.table.Shape.Leaves)), writers).Scan(&writers, &processIDs)
		if err != nil || len(writers) == 0 {
			return err
		}
		l.loadDelayCauses.Store(l.table.Token, "it waits for open transactions that have written to the table, with pid "+processIDs)
		watch.Sleep(ctx, loadPollInterval/4)
	}
}

// readInChunks reads ranges of pages, each in a snapshot of its own. A row can move between them only through a
// change that the stream carries, or through a rewrite.
func (l *loader) readInChunks(ctx context.Context, sorted *sorter) error {
	shape, leaves := l.table.Shape, slices.Collect(maps.Keys(l.table.Shape.Leaves))
	var pageCount int
	var files, filesAfter string
	if err := l.conn.QueryRow(ctx, filesSQL, leaves).Scan(&pageCount, &files); err != nil {
		return err
	}
	for page, step := 0, max(1, chunkPageCount/max(1, len(leaves))); page < pageCount; page += step {
		sql := fmt.Sprintf("%s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)'", shape.FormatQuery(), page, page+step)
		if err := convertRows(l.conn.PgConn().ExecParams(ctx, l.encoding.encodeText(sql), nil, nil, nil, nil), shape, l.encoding, sorted.addRow); err != nil {
			return err
		}
	}
	if err := l.conn.QueryRow(ctx, filesSQL, leaves).Scan(&pageCount, &filesAfter); err != nil {
		return err
	} else if filesAfter != files {
		return fmt.Errorf("table %s was rewritten while it was read", shape.From)
	}
	return sorted.flushRows()
}

// readRow calls visit if the row of key exists.
func (l *loader) readRow(ctx context.Context, key string, visit func(value []byte)) error {
	shape := l.table.Shape
	var conditions []string
	var parameters [][]byte
	for i, text := range shape.SplitKey(key) {
		column := shape.Columns[shape.KeyIndexes[i]]
		operand := catalog.QuoteName(column.Name)
		// A domain over an enum has no equality operator.
		if column.IsEnum && column.TypeOID != column.BaseOID {
			operand += "::text"
		}
		conditions, parameters = append(conditions, fmt.Sprintf("%s = $%d", operand, i+1)), append(parameters, []byte(l.encoding.encodeText(text)))
	}
	sql := l.encoding.encodeText(shape.FormatQuery() + " WHERE " + strings.Join(conditions, " AND ") + " LIMIT 1")
	return convertRows(l.conn.PgConn().ExecParams(ctx, sql, parameters, nil, nil, nil), shape, l.encoding, func(actualKey, value []byte) error {
		if string(actualKey) == key {
			visit(value)
		}
		return nil
	})
}
