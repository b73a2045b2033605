package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

const (
	codeTooManyConnections = "53300"
	// loadProbeTimeout bounds the wait for the lock of one table.
	loadProbeTimeout = 5 * time.Second
)

var errSharedBackend = errors.New("two connections share a backend, as behind a pooler in transaction mode; " +
	"connect directly, or through one in session mode")

// probeSessionMode fails unless conn keeps its backend while another connection to host has a transaction. A pooler in
// transaction mode can give its only client the same backend each time.
func probeSessionMode(ctx context.Context, conn *pgx.Conn, host *pgx.ConnConfig) error {
	other, err := connectSQL(ctx, host)
	if hasErrorCode(err, codeTooManyConnections) {
		// catalog.CheckConnectionLimits reports that.
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = other.Close(ctx) }()
	if getSessionState(other.PgConn()) == getSessionState(conn.PgConn()) {
		return errSharedBackend
	}
	verifyAfter := func(conn *pgx.Conn, sql string) error {
		results, err := conn.PgConn().Exec(ctx, sql+"SELECT "+sessionFingerprintSQL).ReadAll()
		if err != nil {
			return err
		}
		return verifySession(conn.PgConn(), string(results[len(results)-1].Rows[0][0]))
	}
	if err := verifyAfter(other, "BEGIN; "); err != nil {
		return err
	}
	return verifyAfter(conn, "")
}

// probeLoads runs the queries of a load on the first page of each table. The catalog does not show which functions
// those of an index call.
func probeLoads(ctx context.Context, host *pgx.ConnConfig, name string, inspected *catalog.Catalog) []catalog.Finding {
	var findings []catalog.Finding
	for _, table := range slices.Sorted(maps.Keys(inspected.Shapes)) {
		shape := inspected.Shapes[table]
		switch err := probeLoad(ctx, host, name, shape); {
		case err == nil:
		case hasErrorCode(err, codeInsufficientPrivilege):
			findings = append(findings, catalog.Finding{Problem: fmt.Sprintf(
				"a load of table %s would fail: %v; grant that privilege", shape.From, err)})
		default:
			findings = append(findings, catalog.Finding{IsWarning: true, Problem: fmt.Sprintf(
				"a load of table %s could not be tried: %v", shape.From, err)})
		}
	}
	return findings
}

func probeLoad(ctx context.Context, host *pgx.ConnConfig, name string, shape *catalog.Shape) error {
	ctx, cancel := context.WithTimeout(ctx, loadProbeTimeout)
	defer cancel()
	conn, err := connectSQL(ctx, host)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	encoding, err := disableConversion(ctx, conn.PgConn())
	if err != nil {
		return err
	}
	return runTableReader(ctx, conn, encoding, name, shape, func(reader *tableReader) error {
		role, err := reader.findRole(ctx)
		if err != nil {
			return err
		}
		var keys []string
		firstPage := catalog.Condition{Comparisons: pageRange, Operands: [][]string{{"(0,0)", "(1,0)"}}}
		err = reader.readRows(ctx, firstPage, func(_ uint32, key, value []byte) error {
			if keys == nil && !isRowFailure(value) {
				keys = []string{string(key)}
			}
			return nil
		})
		if err == nil && keys != nil {
			err = reader.readKeys(ctx, keys, func(uint32, []byte, []byte) error { return nil })
		}
		if err != nil && role.Role != "" {
			return fmt.Errorf("as role %s: %w", catalog.QuoteName(role.Role), err)
		}
		return err
	})
}
