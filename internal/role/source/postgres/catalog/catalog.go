// Package catalog inspects a PostgreSQL database: it lists what the connector still needs, with the SQL
// that supplies it, and resolves the configured tables into encoders of keys and values.
//
// Invariants, each with the test that checks it:
//
//   - Running the SQL of every finding leaves no error (TestPrintedSQLCompletesTheSetup in package postgres).
//   - A value equals PostgreSQL's to_jsonb of the row (TestValuesMatchToJSONB in package postgres).
//   - DDL that changes a value without a row change alters the fingerprint
//     (TestSchemaChangesReloadTheSnapshot in package postgres).
package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/config"
)

// SystemTable is the base table of the cluster's own rows, such as its settings.
const SystemTable = "_system"

// Finding is something that a database lacks.
type Finding struct {
	Problem string
	// SQL repairs the problem. It is empty if SQL cannot.
	SQL string
	// IsWarning says that the connector runs regardless.
	IsWarning bool
}

// Catalog is the result of Inspect. Its other fields are complete only if GetError is nil.
type Catalog struct {
	Findings []Finding
	Tables   []*Table
	// StandbyNames is synchronous_standby_names.
	StandbyNames string
	// Fingerprint is what FingerprintSQL selected during the inspection.
	Fingerprint string
	// FingerprintArguments are the parameters of FingerprintSQL.
	FingerprintArguments []any

	// schema is the quoted config.Postgres.Name, and role the quoted current user.
	name, schema, role string
	tableNames         []string
	tableOIDs          []uint32
	// columnPatterns holds "OID column" for each mapped column, and "OID" where all columns are mapped.
	columnPatterns []string
	enumOIDs       []uint32
}

// FingerprintSQL is an expression that changes with any DDL after which the stream alone would give
// wrong values. A row's xmin also reveals a change that was undone. It is empty if a configured name
// no longer refers to the inspected table.
const FingerprintSQL = `(SELECT CASE WHEN bool_and(to_regclass(t.name) IS NOT DISTINCT FROM t.id::regclass) THEN
	encode(sha256(convert_to(string_agg(concat_ws(' ', t.id,
		(SELECT concat(relpersistence, relreplident, relhassubclass) FROM pg_class WHERE oid = t.id),
		(SELECT string_agg(indkey::text, ',' ORDER BY indkey::text) FROM pg_index WHERE indrelid = t.id AND (indisprimary OR indisreplident)),
		(SELECT oid FROM pg_constraint WHERE conrelid = t.id AND contypid = 0 AND contype = 'p'),
		(SELECT concat_ws(':', p.xmin, r.oid, r.xmin) FROM pg_publication p JOIN pg_publication_rel r ON r.prpubid = p.oid WHERE p.pubname = $1 AND r.prrelid = t.id),
		(SELECT string_agg(concat_ws(':', attnum, xmin), ',' ORDER BY attnum) FROM pg_attribute WHERE attrelid = t.id AND attnum > 0
			AND (t.id::text = ANY ($4::text[]) OR concat(t.id, ' ', attname) = ANY ($4::text[])))), ';' ORDER BY t.id)
		|| coalesce((SELECT string_agg(concat_ws(':', oid, xmin), ',' ORDER BY oid) FROM pg_enum WHERE enumtypid = ANY ($5::oid[])), ''), 'UTF8')), 'hex')
	ELSE '' END FROM unnest($2::text[], $3::oid[]) AS t (name, id))`

// Inspect reads the settings and the tables of the database of conn, and changes nothing.
func Inspect(ctx context.Context, conn *pgx.Conn, cfg *config.Postgres) (*Catalog, error) {
	c := &Catalog{name: cfg.Name, schema: QuoteName(cfg.Name)}
	options := pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}
	if err := pgx.BeginTxFunc(ctx, conn, options, func(tx pgx.Tx) error { return c.inspectDatabase(ctx, tx, cfg) }); err != nil {
		return nil, fmt.Errorf("inspect the database: %w", err)
	}
	return c, nil
}

func (c *Catalog) inspectDatabase(ctx context.Context, tx pgx.Tx, cfg *config.Postgres) error {
	if err := c.checkSettings(ctx, tx); err != nil {
		return err
	}
	isInstalled, err := c.checkInstallation(ctx, tx)
	if err != nil {
		return err
	}
	mappings := slices.Clone(cfg.Tables)
	if isInstalled {
		mappings = append(mappings, config.PostgresTable{
			From: c.schema + ".system_rows", KeyLiterals: []string{SystemTable + ":", ""}, KeyColumns: []string{"name"}, ValueColumn: "value",
		})
	} else {
		c.addPublicationFinding(c.schema + ".system_rows")
	}
	for i := range mappings {
		if err := c.inspectTable(ctx, tx, &mappings[i]); err != nil {
			return fmt.Errorf("table=%q: %w", mappings[i].From, err)
		}
	}
	if c.GetError() != nil {
		return nil
	}
	c.FingerprintArguments = []any{c.name, c.tableNames, c.tableOIDs, c.columnPatterns, c.enumOIDs}
	if err := tx.QueryRow(ctx, "SELECT "+FingerprintSQL, c.FingerprintArguments...).Scan(&c.Fingerprint); err != nil || c.Fingerprint != "" {
		return err
	}
	return errors.New("a table was replaced during the inspection")
}

func (c *Catalog) addFinding(finding Finding) {
	if !slices.Contains(c.Findings, finding) {
		c.Findings = append(c.Findings, finding)
	}
}

func (c *Catalog) addError(sql, format string, arguments ...any) {
	c.addFinding(Finding{Problem: fmt.Sprintf(format, arguments...), SQL: sql})
}

// GetError returns the findings that keep the connector from running, or nil.
func (c *Catalog) GetError() error {
	var problems []string
	for _, finding := range c.Findings {
		if !finding.IsWarning {
			problems = append(problems, finding.Problem)
		}
	}
	if problems == nil {
		return nil
	}
	return fmt.Errorf("%s (`freshpath postgres check` prints the missing SQL)", strings.Join(problems, "; "))
}

// HasError reports whether any of findings keeps the connector from running.
func HasError(findings []Finding) bool {
	return slices.ContainsFunc(findings, func(finding Finding) bool { return !finding.IsWarning })
}

// FormatScript returns findings as SQL, with each problem as a comment. It must stop at the first error.
func FormatScript(findings []Finding) string {
	var script strings.Builder
	for _, finding := range findings {
		label := "error"
		if finding.IsWarning {
			label = "warning"
		}
		// A name can hold a line break, which would end the comment.
		fmt.Fprintf(&script, "-- %s: %s\n", label, strings.Join(strings.Fields(finding.Problem), " "))
		if finding.SQL != "" {
			script.WriteString(finding.SQL + "\n")
		}
	}
	return script.String()
}

// QuoteName returns name as a SQL identifier.
func QuoteName(name string) string { return pgx.Identifier{name}.Sanitize() }
