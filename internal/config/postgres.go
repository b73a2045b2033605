package config

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
)

const (
	defaultPostgresName       = "freshpath"
	maxPostgresNameBytes      = 28
	defaultHeartbeatInterval  = 20 * time.Millisecond
	defaultMaxTransactionSize = 64 << 20
	// MaxMaxTransactionSize bounds the changes of all tables in one transaction, which travels in a frame of at most 256 MiB.
	MaxMaxTransactionSize = 192 << 20
)

var (
	// validPostgresName excludes "__", which separates the name from the node in a slot's name.
	validPostgresName = regexp.MustCompile(`^[a-z][a-z0-9]*(_[a-z0-9]+)*$`)
	markedKeyColumn   = regexp.MustCompile(`<([^<>]+)>`)
	bareKeyColumn     = regexp.MustCompile(`([A-Za-z_][A-Za-z0-9_]*)`)
	validKeySeparator = regexp.MustCompile(`^[[:punct:]]`)
)

// Postgres maps the tables of a PostgreSQL database to keys. It holds no address and no password.
type Postgres struct {
	// Name is that of the schema and the publication, and the prefix of the replication slots.
	Name              string
	HeartbeatInterval time.Duration
	// MaxTransactionSize bounds the keys and values of one table in one transaction, in bytes. After a
	// larger one the table is loaded again.
	MaxTransactionSize int64
	// HasExternalFencing declares that a primary is always stopped before a standby is promoted, so no quorum is needed.
	HasExternalFencing bool
	Tables             []PostgresTable
}

// PostgresTable maps one SQL table to one base table.
type PostgresTable struct {
	// From is the table's name as it is written in SQL.
	From string
	// Key column i lies between KeyLiterals i and i+1.
	KeyLiterals, KeyColumns []string
	// Columns are the fields of the JSON value. Empty selects all.
	Columns []string
	// ValueColumn, if set, is the whole value.
	ValueColumn string
}

// GetName returns the name of the base table.
func (t *PostgresTable) GetName() string {
	name, _, _ := strings.Cut(t.KeyLiterals[0], ":")
	return name
}

// mapsColumns reports whether each row of the base table called name is a JSON object of SQL columns.
func (p *Postgres) mapsColumns(name string) bool {
	return slices.ContainsFunc(p.Tables, func(table PostgresTable) bool { return table.GetName() == name && table.ValueColumn == "" })
}

// parsePostgres returns nil for an omitted section. tables are those of the linked configuration.
func parsePostgres(field yamlfile.Field, tables []*Table) *Postgres {
	if field.Node == nil {
		return nil
	}
	fields := field.GetMapping("name", "heartbeat_interval", "max_transaction_size", "external_fencing", "tables")
	p := &Postgres{
		Name:               defaultPostgresName,
		HeartbeatInterval:  fields["heartbeat_interval"].ParseDuration(defaultHeartbeatInterval, time.Millisecond, time.Second),
		MaxTransactionSize: fields["max_transaction_size"].ParseSize(defaultMaxTransactionSize),
		HasExternalFencing: fields["external_fencing"].ParseBool(false),
	}
	if p.MaxTransactionSize < 1<<10 || p.MaxTransactionSize > MaxMaxTransactionSize {
		fields["max_transaction_size"].Fail("%d bytes is not from 1KiB to 192MiB", p.MaxTransactionSize)
	}
	if fields["name"].IsSet() {
		if p.Name = fields["name"].ParseString(); len(p.Name) > maxPostgresNameBytes || !validPostgresName.MatchString(p.Name) {
			fields["name"].Fail("%.80q is invalid: use at most %d lowercase letters and digits, with single \"_\" between them", p.Name, maxPostgresNameBytes)
		}
	}
	isMapped := map[string]bool{}
	for _, item := range fields["tables"].Require().ListItems() {
		mapping := parsePostgresTable(item)
		name := mapping.GetName()
		if !slices.ContainsFunc(tables, func(table *Table) bool { return table.Name == name && table.View == nil }) {
			item.Fail("the key starts with %.80q, which no path lists as a base table", name)
		} else if isMapped[name] {
			item.Fail("table %s is already mapped", name)
		}
		isMapped[name], p.Tables = true, append(p.Tables, mapping)
	}
	for _, table := range tables {
		if table.View == nil && !isMapped[table.Name] {
			fields["tables"].Fail("no key starts with \"%s:\", a table of path %s; map it, or set `paths` without it", table.Name, table.Path.Name)
		}
	}
	return p
}

func parsePostgresTable(field yamlfile.Field) PostgresTable {
	fields := field.GetMapping("from", "key", "columns", "value")
	table := PostgresTable{From: fields["from"].Require().ParseString()}
	table.KeyLiterals, table.KeyColumns = parseKeyTemplate(fields["key"])
	fields["columns"].RejectEmpty("serve every column; to serve only a row's existence, list a column of its key")
	fields["value"].RejectEmpty("serve the columns as a JSON object")
	for _, item := range fields["columns"].ListItems() {
		column := item.ParseString()
		if slices.Contains(table.Columns, column) {
			item.Fail("column %.80q is listed twice", column)
		}
		table.Columns = append(table.Columns, column)
	}
	if fields["value"].IsSet() {
		table.ValueColumn = fields["value"].ParseString()
		if fields["columns"].IsSet() {
			fields["value"].Fail("set either value or columns, not both")
		}
	}
	return table
}

// parseKeyTemplate reads price:{s<store_id>}:<sku>, or price:{store_id}:sku, in which every word after
// the table is a column.
func parseKeyTemplate(field yamlfile.Field) (literals, columns []string) {
	table, rest, _ := strings.Cut(field.ParseString(), ":")
	pattern := bareKeyColumn
	if strings.ContainsAny(rest, "<>") {
		pattern = markedKeyColumn
	}
	literals = pattern.Split(rest, -1)
	for _, match := range pattern.FindAllStringSubmatch(rest, -1) {
		columns = append(columns, strings.TrimSpace(match[1]))
	}
	if len(columns) == 0 || strings.ContainsAny(strings.Join(literals, ""), "<>") {
		field.Fail("expected a table and columns, such as \"price:{store_id}:sku\" or \"price:{s<store_id>}:<sku>\"")
		return []string{table + ":"}, nil
	}
	for _, separator := range literals[1:len(columns)] {
		if !validKeySeparator.MatchString(separator) || separator[0] == '%' {
			field.Fail("a column that another follows must end with punctuation other than %%, such as \":\", so that no two rows share a key")
		}
	}
	literals[0] = table + ":" + literals[0]
	return literals, columns
}
