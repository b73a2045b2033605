package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

const (
	// maxSampleBytes bounds the rows that ReadSample keeps of its page.
	maxSampleBytes = 1 << 20
	// auditConnectTimeout is what one silent host can delay connectToOnlyPrimary.
	auditConnectTimeout = 2 * time.Second
)

// connectToOnlyPrimary fails if two hosts of url are primaries, since either could be the deposed one.
func connectToOnlyPrimary(ctx context.Context, url string) (primary *pgx.Conn, _ error) {
	hosts, err := ParseHosts(url)
	if err != nil {
		return nil, err
	}
	failures := []error{errors.New("no host of the URL answers as a primary")}
	for _, host := range hosts {
		connectCtx, cancel := context.WithTimeout(ctx, auditConnectTimeout)
		conn, err := connectSQL(connectCtx, host)
		if cancel(); err != nil {
			failures = append(failures, err)
			continue
		}
		var isStandby bool
		err = conn.QueryRow(ctx, "SELECT pg_is_in_recovery()").Scan(&isStandby)
		switch {
		case err != nil || isStandby:
			failures = append(failures, err, conn.Close(ctx))
		case primary == nil:
			primary = conn
		case getSessionState(conn.PgConn()).serverStart == getSessionState(primary.PgConn()).serverStart:
			_ = conn.Close(ctx) // It is another address of the same server.
		default:
			cause := errors.New("two hosts of the URL are primaries")
			return nil, errors.Join(cause, conn.Close(ctx), primary.Close(ctx))
		}
	}
	if primary == nil {
		return nil, errors.Join(failures...)
	}
	return primary, nil
}

func inspectTable(ctx context.Context, conn *pgx.Conn, cfg *config.Config, table string) (*catalog.Shape, error) {
	var inspected *catalog.Catalog
	if err := catalog.ReadInSnapshot(ctx, conn, func(tx pgx.Tx) (err error) {
		inspected, err = catalog.Inspect(ctx, tx, cfg.Postgres.Name, cfg)
		return err
	}); err != nil {
		return nil, err
	} else if inspected.Shapes[table] == nil {
		return nil, fmt.Errorf("%w: %s", errUnreadable, inspected.Problems[table])
	}
	return inspected.Shapes[table], nil
}

// ReadSample reads keys of a base table as a load would, and the rows of one random page, which a connector could lack.
// A nil value is an absent key. It changes nothing.
func ReadSample(
	ctx context.Context, url string, cfg *config.Config, table string, keys []string,
) (map[string][]byte, error) {
	conn, err := connectToOnlyPrimary(ctx, url)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close(ctx) }()
	encoding, err := disableConversion(ctx, conn.PgConn())
	if err != nil {
		return nil, err
	}
	shape, err := inspectTable(ctx, conn, cfg, table)
	if err != nil {
		return nil, err
	}
	rows, pageBytes := map[string][]byte{}, 0
	for _, key := range keys {
		rows[key] = nil
	}
	return rows, runTableReader(ctx, conn, encoding, cfg.Postgres.Name, shape, func(reader *tableReader) error {
		visit := func(_ uint32, key, value []byte) error {
			if _, isRequested := rows[string(key)]; isRequested || pageBytes < maxSampleBytes {
				rows[string(key)], pageBytes = bytes.Clone(value), pageBytes+len(key)+len(value)
			}
			return nil
		}
		pageCounts, _, _, err := reader.readFiles(ctx, nil)
		if err == nil && len(keys) > 0 {
			err = reader.readKeys(ctx, keys, visit)
		}
		if err != nil || len(pageCounts) == 0 {
			return err
		}
		page := rand.IntN(max(1, slices.Max(pageCounts)))
		bounds := [][]string{{fmt.Sprintf("(%d,0)", page), fmt.Sprintf("(%d,0)", page+1)}}
		return reader.readRows(ctx, catalog.Condition{Comparisons: pageRange, Operands: bounds}, visit)
	})
}

// Canary writes a sequence number to one row of a mapped table, with SQL. It belongs to one goroutine.
type Canary struct {
	// Key is that of the row.
	Key     string
	url, id string
	config  *config.Config
	mapping *config.PostgresTable
	// conn is nil after a failure. from is the table's name with its schema.
	conn *pgx.Conn
	from string
}

// NewCanary returns the Canary of the row with id, which must need no percent-encoding. It does not connect.
func NewCanary(url string, cfg *config.Config, table, id string) (*Canary, error) {
	if _, err := ParseHosts(url); err != nil {
		return nil, err
	}
	for i := range cfg.Postgres.Tables {
		if mapping := &cfg.Postgres.Tables[i]; mapping.GetName() == table &&
			len(mapping.KeyColumns) == 1 && mapping.ValueColumn != "" {
			key := mapping.KeyLiterals[0] + id + mapping.KeyLiterals[1]
			return &Canary{Key: key, url: url, id: id, config: cfg, mapping: mapping}, nil
		}
	}
	return nil, errors.New("its mapping must have one text column in `key`, and a bigint column as `value`")
}

// runStatement takes a format with the table, the key column, the value column and the row's ID.
func (c *Canary) runStatement(ctx context.Context, format string, arguments ...any) (err error) {
	defer func() {
		if err != nil && c.conn != nil {
			c.conn, err = nil, errors.Join(err, c.conn.Close(ctx))
		}
	}()
	if c.conn == nil {
		if c.conn, err = connectToOnlyPrimary(ctx, c.url); err != nil {
			return err
		}
		shape, err := inspectTable(ctx, c.conn, c.config, c.mapping.GetName())
		if err != nil {
			return err
		}
		c.from = shape.From
	}
	_, err = c.conn.Exec(ctx, fmt.Sprintf(format, c.from, catalog.QuoteName(c.mapping.KeyColumns[0]),
		catalog.QuoteName(c.mapping.ValueColumn), catalog.QuoteText(c.id)), arguments...)
	return err
}

// WriteSequence never lowers the row's value, so an attempt that has timed out cannot undo a later one.
func (c *Canary) WriteSequence(ctx context.Context, sequence uint64) error {
	return c.runStatement(ctx, "INSERT INTO %[1]s AS canary (%[2]s, %[3]s) VALUES (%[4]s, $1::bigint) "+
		"ON CONFLICT (%[2]s) DO UPDATE SET %[3]s = excluded.%[3]s WHERE canary.%[3]s::bigint < $1::bigint",
		strconv.FormatUint(sequence, 10))
}

// RemoveRow also closes the connection.
func (c *Canary) RemoveRow(ctx context.Context) error {
	if err := c.runStatement(ctx, "DELETE FROM %[1]s WHERE %[2]s = %[4]s"); err != nil {
		return err
	}
	return c.conn.Close(ctx)
}
