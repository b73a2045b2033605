package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/yamlfile"
)

// relationSQL selects the columns of the replica identity's index, or else of the primary key. It resolves
// a qualified name itself, because to_regclass fails on a schema that the role may not use.
const relationSQL = `SELECT c.oid, format('%I.%I', nspname, relname), relkind = 'r' AND NOT relhassubclass, relpersistence = 'p', relreplident::text,
	row_security_active(c.oid), has_table_privilege(c.oid, 'SELECT'), quote_ident(nspname), has_schema_privilege(n.oid, 'USAGE'),
	(SELECT prqual IS NULL AND prattrs IS NULL FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = $2 AND prrelid = c.oid),
	ARRAY(SELECT attname::text FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1])
		WHERE indrelid = c.oid AND indimmediate AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END ORDER BY attnum)
	FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, parse_ident($1, false) AS parts
	WHERE CASE cardinality(parts) WHEN 2 THEN (nspname, relname) = (parts[1]::name, parts[2]::name) ELSE c.oid = (SELECT to_regclass($1)) END`

// columnSQL follows domains and array elements down to a base type.
const columnSQL = `WITH RECURSIVE resolved (attnum, type_id, array_depth, depth) AS (
		SELECT attnum, atttypid, 0, 0 FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped
		UNION ALL SELECT attnum, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, array_depth + (typtype <> 'd')::integer, depth + 1
		FROM resolved JOIN pg_type ON oid = type_id WHERE typtype = 'd' OR typoutput = 'array_out'::regproc)
	SELECT DISTINCT ON (attnum) attname::text, atttypid, type_id, array_depth > 0, attnotnull, attgenerated <> '', typtype = 'e',
		typtype <> 'c' AND typname !~ '^reg[a-z]+$' AND array_depth <= (typdelim = ',')::integer
	FROM resolved JOIN pg_attribute USING (attnum) JOIN pg_type ON pg_type.oid = type_id WHERE attrelid = $1 ORDER BY attnum, depth DESC`

type relation struct {
	oid                                                           uint32
	name, schema, identity                                        string
	isPlain, isLogged, hasRowSecurity, isReadable, isSchemaUsable bool
	// isPublishedWhole is nil if the publication lacks the table.
	isPublishedWhole *bool
	identityColumns  []string
	columns          []inspectedColumn
}

type inspectedColumn struct {
	Column
	isNotNull, isGenerated, isEnum, isSupported bool
}

func (c *Catalog) inspectTable(ctx context.Context, tx pgx.Tx, mapping *config.PostgresTable) error {
	var r relation
	err := tx.QueryRow(ctx, relationSQL, mapping.From, c.name).Scan(
		&r.oid, &r.name, &r.isPlain, &r.isLogged, &r.identity, &r.hasRowSecurity, &r.isReadable,
		&r.schema, &r.isSchemaUsable, &r.isPublishedWhole, &r.identityColumns)
	if errors.Is(err, pgx.ErrNoRows) {
		c.addError("", "table %s does not exist", mapping.From)
		return nil
	} else if err != nil {
		return err
	}
	if !r.isPlain {
		c.addError("", "%s is not an ordinary table: views, foreign tables, partitioned tables and inheritance parents are not supported", r.name)
		return nil
	}
	rows, _ := tx.Query(ctx, columnSQL, r.oid)
	r.columns, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (column inspectedColumn, err error) {
		err = row.Scan(&column.Name, &column.TypeOID, &column.baseOID, &column.isArray, &column.isNotNull, &column.isGenerated, &column.isEnum, &column.isSupported)
		column.label = append(appendString(nil, []byte(column.Name)), ':')
		return column, err
	})
	if err != nil {
		return err
	}
	c.checkAccess(&r)
	// PostgreSQL rejects updates of a published table without a replica identity, so that comes first.
	if c.buildTable(&r, mapping) {
		c.checkIdentity(&r, mapping.KeyColumns)
		c.checkPublication(&r)
	}
	return nil
}

func (c *Catalog) addPublicationFinding(tableName string) {
	c.addError(fmt.Sprintf("ALTER PUBLICATION %s ADD TABLE %s;", c.schema, tableName), "publication %s lacks table %s", c.schema, tableName)
}

func (c *Catalog) checkAccess(r *relation) {
	if !r.isLogged {
		c.addError("ALTER TABLE "+r.name+" SET LOGGED;", "table %s writes no WAL", r.name)
	}
	if !r.isSchemaUsable {
		c.addError(fmt.Sprintf("GRANT USAGE ON SCHEMA %s TO %s;", r.schema, c.role), "role %s may not use schema %s", c.role, r.schema)
	}
	if !r.isReadable {
		c.addError(fmt.Sprintf("GRANT SELECT ON %s TO %s;", r.name, c.role), "role %s may not read table %s", c.role, r.name)
	}
	if r.hasRowSecurity {
		c.addError("ALTER ROLE "+c.role+" BYPASSRLS;", "row security hides rows of table %s from the snapshot, but not from the stream", r.name)
	}
}

func (c *Catalog) checkPublication(r *relation) {
	if r.isPublishedWhole != nil && !*r.isPublishedWhole {
		c.addError(fmt.Sprintf("ALTER PUBLICATION %s DROP TABLE %s;", c.schema, r.name), "publication %s filters the rows or columns of table %s", c.schema, r.name)
	}
	if r.isPublishedWhole == nil || !*r.isPublishedWhole {
		c.addPublicationFinding(r.name)
	}
}

// checkIdentity requires that keyColumns are unique, and that an update or a delete sends their old values.
func (c *Catalog) checkIdentity(r *relation, keyColumns []string) {
	var quotedColumns []string
	for _, column := range r.columns {
		if !slices.Contains(keyColumns, column.Name) {
			continue
		}
		if quotedColumns = append(quotedColumns, QuoteName(column.Name)); !column.isNotNull {
			c.addError(fmt.Sprintf("ALTER TABLE %s ALTER COLUMN %s SET NOT NULL;", r.name, QuoteName(column.Name)), "key column %q of table %s may be NULL", column.Name, r.name)
		}
	}
	isUnique := len(r.identityColumns) > 0 && !slices.ContainsFunc(r.identityColumns, func(name string) bool { return !slices.Contains(keyColumns, name) })
	switch {
	case !isUnique:
		index := QuoteName(fmt.Sprintf("%s_key_%d", c.name, r.oid))
		c.addError(fmt.Sprintf("CREATE UNIQUE INDEX CONCURRENTLY %[1]s ON %[2]s (%[3]s);\nALTER TABLE %[2]s REPLICA IDENTITY USING INDEX %[1]s;", index, r.name, strings.Join(quotedColumns, ", ")),
			"the key columns of table %s include neither its primary key nor its replica identity, so two rows could share a key", r.name)
	case r.identity == "n" || r.identity != "f" && len(quotedColumns) > len(r.identityColumns):
		sql := "ALTER TABLE " + r.name + " REPLICA IDENTITY FULL;"
		c.addError(sql, "the replica identity of table %s omits a key column", r.name)
	}
}

func (c *Catalog) buildTable(r *relation, mapping *config.PostgresTable) (hasKeyColumns bool) {
	table := &Table{
		Name: mapping.GetName(), From: r.name, OID: r.oid,
		keyLiterals: mapping.KeyLiterals, isSingleValue: mapping.ValueColumn != "", types: pgtype.NewMap(),
	}
	valueColumns := mapping.Columns
	if table.isSingleValue {
		valueColumns = []string{mapping.ValueColumn}
	} else if len(valueColumns) == 0 {
		c.columnPatterns = append(c.columnPatterns, fmt.Sprint(r.oid))
		for _, column := range r.columns {
			valueColumns = append(valueColumns, column.Name)
		}
	}
	for _, name := range mapping.KeyColumns {
		table.keyIndexes = append(table.keyIndexes, c.addColumn(table, r, name))
	}
	for _, name := range valueColumns {
		table.valueIndexes = append(table.valueIndexes, c.addColumn(table, r, name))
	}
	c.Tables, c.tableNames, c.tableOIDs = append(c.Tables, table), append(c.tableNames, mapping.From), append(c.tableOIDs, r.oid)
	return !slices.Contains(table.keyIndexes, -1)
}

// addColumn returns the index of the named column in table.Columns.
func (c *Catalog) addColumn(table *Table, r *relation, name string) int {
	if index := slices.IndexFunc(table.Columns, func(column Column) bool { return column.Name == name }); index >= 0 {
		return index
	}
	index := slices.IndexFunc(r.columns, func(column inspectedColumn) bool { return column.Name == name })
	if index < 0 {
		var names []string
		for _, column := range r.columns {
			names = append(names, column.Name)
		}
		c.addError("", "table %s has no column %q; %s", r.name, name, yamlfile.SuggestName(name, names))
		return -1
	}
	switch column := r.columns[index]; {
	case column.isGenerated:
		c.addError("", "column %q of table %s is generated, so the stream omits it; list the other columns under `columns`", name, r.name)
	case !column.isSupported:
		c.addError("", "column %q of table %s has a composite, reg* or nested array type, which is not supported; list the other columns under `columns`", name, r.name)
	case column.isEnum:
		c.enumOIDs = append(c.enumOIDs, column.baseOID)
	}
	c.columnPatterns = append(c.columnPatterns, fmt.Sprintf("%d %s", r.oid, name))
	table.Columns = append(table.Columns, r.columns[index].Column)
	return len(table.Columns) - 1
}

// FormatQuery returns the query that selects every row of t.
func (t *Table) FormatQuery() string {
	var names []string
	for _, column := range t.Columns {
		names = append(names, QuoteName(column.Name))
	}
	return "SELECT " + strings.Join(names, ", ") + " FROM ONLY " + t.From
}
