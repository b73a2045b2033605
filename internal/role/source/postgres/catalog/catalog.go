// Package catalog inspects a PostgreSQL database: it lists what the connector still needs, with the SQL
// that supplies it, and resolves each mapped table into a Shape.
//
// Invariants, each with the test that checks it:
//
//   - Running the SQL of every finding leaves no error (TestPrintedSQLCompletesTheSetup in package postgres).
//   - A value equals PostgreSQL's to_jsonb of the row (TestValuesMatchToJSONB in package postgres).
//   - That SQL makes no statement of the application fail (TestSetupKeepsTheApplicationWorking in package postgres).
//   - DDL that changes a value without a row change is a cause for Shape.FindReloadCause
//     (TestRandomStatementsMatchSQL in package postgres).
package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// SystemTable is the base table of the cluster's own rows, such as its settings.
const SystemTable = "_system"

// SearchPath is the search_path of every connection that this package uses.
const SearchPath = "pg_catalog, pg_temp"

// URLLocaleSetting names the setting in which a connection has the lc_monetary of the URL, or "".
const URLLocaleSetting = "freshpath.url_locale"

// BeginSQL starts a transaction that suits Inspect.
const BeginSQL = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"

// Finding is something that a database lacks.
type Finding struct {
	Problem string
	// SQL repairs the problem. It is empty if no SQL can do that safely.
	SQL string
	// YAML is text for the configuration file, and is printed as a comment.
	YAML string
	// setting is the name of the server's setting that SQL changes, or "".
	setting string
	// Hazard says why SQL may run only after other steps, and is printed as a comment.
	Hazard string
	// IsPrerequisite says that the SQL of other findings fails, or is unsafe, until this one is repaired.
	IsPrerequisite bool
	// IsWarning says that the connector runs regardless.
	IsWarning bool
	// isTolerated says so too, of an error that a setup must repair, but that threatens no answer.
	isTolerated bool
	// ConcernsFailover says that the problem has no effect until a standby is promoted.
	ConcernsFailover bool
	// Table is the table that the problem concerns, or "" if it concerns all.
	Table string
	// ConcernsView says that Table is a view, whose inputs are served.
	ConcernsView bool
}

// guardSubscribers returns f with a hazard if its SQL adds tables to publication, which may be "".
func (f Finding) guardSubscribers(publication, tables string) Finding {
	if publication != "" {
		f.Hazard, f.IsPrerequisite = fmt.Sprintf("publication %s would publish %s, and each of its subscribers would stop unless it has created the same tables first", publication, tables), true
	}
	return f
}

// formatImplicitPublicationSQL returns a query for a publication, other than that called nameSQL, which covers every
// logged table in the schema with the OID schemaSQL.
func formatImplicitPublicationSQL(nameSQL, schemaSQL string) string {
	return `SELECT min(quote_ident(pubname)) FROM pg_publication p WHERE pubname <> ` + nameSQL + `
		AND (puballtables OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid AND pnnspid = ` + schemaSQL + `))`
}

// Catalog is the result of Inspect. Its other fields are complete only if GetError is nil.
type Catalog struct {
	Findings []Finding
	// Shapes holds the base tables whose changes the stream carries, and Problems the cause for each other one.
	Shapes   map[string]*Shape
	Problems map[string]string
	// Details has the tables of Shapes.
	Details map[string]TableDetails
	// EarlierShapes is Shapes for the earlier mappings of InspectAndCommit.
	EarlierShapes map[string]*Shape
	ViewCheck
	// System is the shape of SystemTable.
	System *Shape
	// StandbyNames is synchronous_standby_names. HasQuorum says that it requires a majority of the servers that it names.
	StandbyNames string
	HasQuorum    bool
	// Fingerprint changes with any DDL after which the stream may have missed changes of every table.
	Fingerprint string
	// HasCurrentFloor is false while get_floor is that of an earlier release.
	HasCurrentFloor bool
	// Version is what FormatVersionSQL selected with VersionArguments during the inspection.
	Version          Version
	VersionArguments []any

	// schema is the quoted config.Postgres.Name, and role the quoted current user.
	name, schema, role string
	serverVersion      int
	isInstalled        bool
	hasExternalFencing bool
	// unusedLocale is the database's lc_monetary, if that formats money otherwise than the connector does by default.
	unusedLocale string
	// partitionOIDs are the leaves of all partitioned tables.
	partitionOIDs []uint32
	// earlierTables holds the columns of EarlierShapes.
	earlierTables map[string]viewlang.Table
	// publication is nil if it does not exist.
	publication *publication
}

// Inspect reads the settings of the database, the objects called name, and the tables that cfg maps. cfg may be
// nil. tx must have one snapshot for all its statements. Inspect changes nothing, and locks no mapped table.
func Inspect(ctx context.Context, tx pgx.Tx, name string, cfg *config.Config) (*Catalog, error) {
	return inspectCatalog(ctx, tx.Conn(), name, cfg, nil, false)
}

// InspectAndCommit is Inspect for a connection that has run BeginSQL. It ends that transaction without a further round trip.
// earlier are mappings that cfg has replaced.
func InspectAndCommit(
	ctx context.Context, conn *pgx.Conn, name string, cfg *config.Config, earlier ...config.PostgresTable,
) (*Catalog, error) {
	return inspectCatalog(ctx, conn, name, cfg, earlier, true)
}

func inspectCatalog(
	ctx context.Context, conn *pgx.Conn, name string, cfg *config.Config, earlier []config.PostgresTable, commits bool,
) (*Catalog, error) {
	c := &Catalog{name: name, schema: QuoteName(name), Shapes: map[string]*Shape{}, Problems: map[string]string{}}
	c.Details = map[string]TableDetails{}
	mappings := []config.PostgresTable{{
		From: c.schema + ".system_rows", KeyLiterals: []string{SystemTable + ":", ""}, KeyColumns: []string{"name"}, ValueColumn: "value",
	}}
	if cfg != nil {
		mappings, c.hasExternalFencing = append(mappings, cfg.Postgres.Tables...), cfg.Postgres.HasExternalFencing
	}
	var batch pgx.Batch
	batch.Queue(settingsSQL, name+"__", requiredFunctions).QueryRow(c.checkSettings)
	batch.Queue(installedSQL, name).QueryRow(c.checkInstallation)
	relations := c.queueRelations(&batch, slices.Concat(mappings, earlier))
	err := conn.SendBatch(ctx, &batch).Close()
	var lastBatch pgx.Batch
	if c.isInstalled {
		c.QueueVersion(&lastBatch, &c.Version)
	}
	if commits {
		lastBatch.Queue("COMMIT")
	}
	if err == nil && lastBatch.Len() > 0 {
		err = conn.SendBatch(ctx, &lastBatch).Close()
	}
	if err != nil {
		return nil, fmt.Errorf("inspect the database: %w", err)
	}
	relations, earlierRelations := relations[:len(mappings)], relations[len(mappings):]
	c.checkPublicationOwner(relations)
	c.checkEarlierMappings(earlier, earlierRelations)
	if relations[0] == nil {
		c.addError(c.formatAddTableSQL(mappings[0].From), "publication %s lacks table %s", c.schema, mappings[0].From)
	} else if c.System, _ = c.checkTable(&mappings[0], relations[0]); c.System != nil {
		c.Fingerprint = fmt.Sprint(c.publication.Version, " ", c.System.Membership)
	}
	for i := 1; i < len(mappings); i++ {
		table := mappings[i].GetName()
		if shape, problem := c.checkTable(&mappings[i], relations[i]); shape != nil {
			c.Shapes[table] = shape
		} else {
			c.Problems[table] = problem
		}
	}
	if cfg != nil {
		c.checkViews(cfg, relations[1:])
	}
	return c, nil
}

// QueueVersion makes batch read the current Version of the rows from which c derives.
func (c *Catalog) QueueVersion(batch *pgx.Batch, version *Version) {
	batch.Queue(FormatVersionSQL(c.name), c.VersionArguments...).QueryRow(func(row pgx.Row) error { return row.Scan(version.ListFields()...) })
	c.QueueInvisibleMemberships(batch, version)
}

// ReadInSnapshot runs read in a transaction that suits Inspect.
func ReadInSnapshot(ctx context.Context, conn *pgx.Conn, read func(pgx.Tx) error) error {
	return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{BeginQuery: BeginSQL}, read)
}

func (c *Catalog) addFinding(finding Finding) {
	if !slices.Contains(c.Findings, finding) {
		c.Findings = append(c.Findings, finding)
	}
}

func (c *Catalog) addError(sql, format string, arguments ...any) {
	c.addFinding(Finding{Problem: fmt.Sprintf(format, arguments...), SQL: sql})
}

// GetError returns the findings that keep the connector from streaming any table, or nil.
func (c *Catalog) GetError() error {
	return JoinProblems(slices.DeleteFunc(slices.Clone(c.Findings),
		func(finding Finding) bool { return finding.Table != "" || finding.isTolerated }))
}

// JoinProblems returns the findings that are no warnings as one error, or nil.
func JoinProblems(findings []Finding) error {
	var problems []string
	for _, finding := range findings {
		if !finding.IsWarning {
			problems = append(problems, finding.Problem)
		}
	}
	if problems == nil {
		return nil
	}
	return fmt.Errorf("%s (`freshpath postgres check` prints the missing SQL)", strings.Join(problems, "; "))
}

// HasError reports whether any of findings is more than a warning.
func HasError(findings []Finding) bool {
	return slices.ContainsFunc(findings, func(finding Finding) bool { return !finding.IsWarning })
}

// FormatScript returns findings as SQL, with each problem as a comment. It must stop at the first error.
func FormatScript(findings []Finding) string {
	var script strings.Builder
	lacksPrerequisite := slices.ContainsFunc(findings, func(finding Finding) bool { return finding.IsPrerequisite })
	for i, finding := range findings {
		// Two base tables can map the same SQL table.
		if slices.ContainsFunc(findings[:i], func(earlier Finding) bool { return earlier.Problem == finding.Problem && earlier.SQL == finding.SQL }) {
			continue
		}
		label := "error"
		if finding.IsWarning {
			label = "warning"
		}
		// A name can hold a line break, which would end the comment.
		fmt.Fprintf(&script, "-- %s: %s\n", label, strings.Join(strings.Fields(finding.Problem), " "))
		if finding.YAML != "" {
			script.WriteString(formatComment(finding.YAML))
		}
		if finding.SQL != "" && finding.Hazard != "" {
			fmt.Fprintf(&script, "-- This SQL is not run, because %s:\n", strings.Join(strings.Fields(finding.Hazard), " "))
		}
		if finding.SQL != "" && (finding.Hazard != "" || lacksPrerequisite) {
			script.WriteString(formatComment(finding.SQL))
		} else if finding.SQL != "" {
			script.WriteString(finding.SQL + "\n")
		}
	}
	return script.String()
}

func formatComment(text string) string {
	return "--   " + strings.NewReplacer("\n", "\n--   ", "\r", "\r--   ").Replace(strings.TrimSuffix(text, "\n")) + "\n"
}

// QuoteName returns name as a SQL identifier.
func QuoteName(name string) string { return pgx.Identifier{name}.Sanitize() }

var textEscaper = strings.NewReplacer(`'`, `''`, `\`, `\\`)

// QuoteText returns text as a SQL literal, under any standard_conforming_strings.
func QuoteText(text string) string {
	literal := "'" + textEscaper.Replace(text) + "'"
	if strings.Contains(text, `\`) {
		return "E" + literal
	}
	return literal
}
