package catalog

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// The planner and the executor call the functions in a table's indexes, statistics, constraints and partition keys as the
// current user, and the table's owner defines those. A load therefore reads as a role that has no privilege beyond those
// of the owners. That is the connector's role if each owner can become it. Otherwise it is the table's owner, through
// a SECURITY DEFINER function, within which PostgreSQL lets no code change the role.

// readerBodySQL is the body of that function, and takes config.Postgres.Name. It serves only a connector, gives it only
// rows that it may select, and runs no SQL of the caller's choice. Its owner cannot replace the body, but can make it
// SECURITY INVOKER or give it a search_path, which the first two statements cover. The query runs to its end here, so
// that a FETCH evaluates nothing.
const readerBodySQL = `
DECLARE
  table_rows pg_catalog.refcursor := 'table_rows';
  is_partitioned pg_catalog.bool;
BEGIN
  IF current_user OPERATOR(pg_catalog.<>) pg_catalog.pg_get_userbyid(reader) THEN
    RAISE insufficient_privilege USING MESSAGE = 'the function does not run as the reader role';
  END IF;
  SET LOCAL search_path = ` + SearchPath + `;
  SELECT relkind = 'p' INTO is_partitioned FROM pg_class c, pg_roles
    WHERE c.oid = source AND rolname = session_user AND relkind IN ('r', 'p') AND has_table_privilege(rolname, source, 'SELECT')
    AND (NOT relrowsecurity OR rolbypassrls OR rolsuper OR pg_has_role(rolname, relowner, 'USAGE') AND NOT relforcerowsecurity)
    AND (relowner = reader OR starts_with(current_user, '%[1]s__'))
    AND EXISTS (SELECT FROM pg_class s JOIN pg_namespace n ON n.oid = s.relnamespace
      WHERE nspname = '%[1]s' AND s.relname = 'state' AND has_table_privilege(rolname, s.oid, 'UPDATE'));
  IF NOT FOUND OR operators <@ ARRAY(VALUES ('>='), ('<') UNION ALL
    SELECT format('OPERATOR(%%s.%%s)', oprnamespace::regnamespace, oprname) FROM pg_operator
    WHERE oid IN (SELECT amopopr FROM pg_amop) GROUP BY oprnamespace, oprname) IS NOT TRUE THEN
    RAISE insufficient_privilege USING MESSAGE = format('role %%I may not run this query on table %%s', session_user, source);
  END IF;
  OPEN table_rows SCROLL FOR EXECUTE format('WITH selected AS MATERIALIZED (SELECT %%s FROM %%s %%s WHERE %%s) TABLE selected',
    (SELECT string_agg(quote_ident(columns[i]), ', ' ORDER BY i) FROM generate_subscripts(columns, 1) AS i),
    CASE WHEN NOT is_partitioned THEN 'ONLY' END, source,
    (SELECT string_agg((SELECT string_agg(format('%%I%%s %%s %%L', compared_columns[j], CASE WHEN compares_text[j] THEN '::text' END,
      operators[j], operands[i][j]), ' AND ') FROM generate_subscripts(operands, 2) AS j), ' OR ') FROM generate_subscripts(operands, 1) AS i));
  MOVE FORWARD ALL IN table_rows;
  MOVE ABSOLUTE 0 IN table_rows;
END `

// readerMemorySQL makes room for the rows of one statement of a load, which PostgreSQL would otherwise write to a
// temporary file. The function stores them once, and the FETCH again.
const readerMemorySQL = "work_mem = '64MB'"

// readerFunctionSQL takes the schema, the function's name and body, its owner, and the connector's role. Only a superuser
// can give a function to a role without CREATE on its schema.
const readerFunctionSQL = `CREATE OR REPLACE FUNCTION %[1]s.%[2]s(reader oid, source regclass, columns text[],
  compared_columns text[], compares_text boolean[], operators text[], operands text[][])
  RETURNS void LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = ` + SearchPath + ` SET ` + readerMemorySQL + `
  AS $$%[3]s$$;
REVOKE ALL ON FUNCTION %[1]s.%[2]s FROM PUBLIC;
GRANT EXECUTE ON FUNCTION %[1]s.%[2]s TO %[5]s;
GRANT CREATE ON SCHEMA %[1]s TO %[4]s;
ALTER FUNCTION %[1]s.%[2]s OWNER TO %[4]s;
DO $$
DECLARE reader regrole := (SELECT proowner FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
  WHERE p.oid = '%[1]s.%[2]s'::regproc AND proowner <> nspowner);
BEGIN
  IF reader IS NOT NULL THEN EXECUTE 'REVOKE CREATE ON SCHEMA %[1]s FROM ' || reader; END IF;
END $$;`

// missingPrivilegesSQL is the part of formatReaderSQL for Reader.MissingPrivileges. A read by key names the operators
// of a unique index. The planner evaluates or inlines the functions of indexes, statistics, constraints and partition
// keys. pg_depend omits what their bodies name, so any schema of functions or types that the owner may use counts.
const missingPrivilegesSQL = `ARRAY(WITH called (function_id) AS (
		SELECT coalesce(oprcode::oid, callee.refobjid) FROM tree
		JOIN pg_depend part ON part.refclassid = 'pg_class'::regclass AND part.refobjid = id
			AND part.classid = ANY ('{pg_class, pg_statistic_ext, pg_constraint}'::regclass[])
		JOIN pg_depend callee ON callee.classid = part.classid AND callee.objid = part.objid
			AND callee.refclassid = ANY ('{pg_proc, pg_operator}'::regclass[])
		LEFT JOIN pg_operator o ON callee.refclassid = o.tableoid AND callee.refobjid = o.oid),
	needed (schema_id) AS (
		SELECT oprnamespace FROM pg_index JOIN pg_opclass k ON k.oid = ANY (indclass)
		JOIN pg_amop ON amopfamily = opcfamily AND amoplefttype = opcintype AND amoprighttype = opcintype
		JOIN pg_operator o ON o.oid = amopopr
		WHERE indrelid = c.oid AND indisunique AND indpred IS NULL AND indexprs IS NULL
		UNION SELECT s.oid FROM pg_namespace s
		WHERE EXISTS (TABLE called) AND NOT starts_with(s.nspname, 'pg_') AND s.nspname <> $2::name
			AND has_schema_privilege(c.relowner, s.oid, 'USAGE')
			AND s.oid IN (SELECT pronamespace FROM pg_proc UNION SELECT oprnamespace FROM pg_operator
				UNION SELECT typnamespace FROM pg_type WHERE typrelid = 0 AND typelem = 0
				UNION SELECT cfgnamespace FROM pg_ts_config UNION SELECT dictnamespace FROM pg_ts_dict))
	SELECT 'USAGE ON SCHEMA ' || schema_id::regnamespace FROM needed
	WHERE NOT has_schema_privilege(coalesce(reader.rolname, 'public'), schema_id, 'USAGE')
	UNION SELECT 'EXECUTE ON FUNCTION ' || function_id::regprocedure FROM called
	WHERE has_function_privilege(c.relowner, function_id, 'EXECUTE')
		AND NOT has_function_privilege(coalesce(reader.rolname, 'public'), function_id, 'EXECUTE') ORDER BY 1)`

// formatReaderSQL returns an expression for the Reader of the table c. $2 is config.Postgres.Name, and privilegesSQL
// gives MissingPrivileges. An owner is subject to forced row security, so a role with BYPASSRLS then replaces it.
func formatReaderSQL(privilegesSQL string) string {
	const nameSQL = "$2::name"
	return `(WITH RECURSIVE tree (id) AS (SELECT c.oid UNION ALL SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id),
		owners AS (SELECT DISTINCT (SELECT relowner FROM pg_class WHERE oid = id) AS owner_id FROM tree)
	SELECT CASE WHEN (SELECT bool_and(pg_has_role(owner_id, current_user, 'SET')) FROM owners) THEN '{}' ELSE json_build_object(
		'role', reader_name, 'roleOID', reader.oid::bigint, 'function', quote_ident(own.nspname) || '.' || quote_ident(proname), 'body', prosrc,
		'isSchemaUsable', has_schema_privilege(reader.oid, c.relnamespace, 'USAGE'), 'isReadable', has_table_privilege(reader.oid, c.oid, 'SELECT'),
		'mayCreate', has_schema_privilege(reader.oid, own.oid, 'CREATE'), 'ownsSchema', pg_has_role(reader.oid, own.nspowner, 'USAGE'),
		'missingPrivileges', ` + privilegesSQL + `,
		'partitionOwner', (SELECT min(owner_id::regrole::text) FROM owners WHERE NOT pg_has_role(owner_id, c.relowner, 'SET'))) END
	FROM (SELECT CASE WHEN c.relrowsecurity AND c.relforcerowsecurity AND NOT rolbypassrls
		THEN concat(` + nameSQL + `, '__', to_hex(hashtextextended(rolname, 0))) ELSE rolname END AS reader_name FROM pg_roles WHERE oid = c.relowner) AS named
	LEFT JOIN pg_roles reader ON reader.rolname = reader_name AND (reader.oid = c.relowner OR reader.rolbypassrls)
	LEFT JOIN pg_namespace own ON own.nspname = ` + nameSQL + `
	LEFT JOIN pg_proc f ON pronamespace = own.oid AND starts_with(proname, '` + readerFunctionPrefix + `') AND proowner = reader.oid
		AND prosecdef AND has_function_privilege(f.oid, 'EXECUTE')
	ORDER BY f.oid DESC LIMIT 1)`
}

const readerFunctionPrefix = "read_as_"

// ReaderSQL selects a Reader as JSON. It takes the OID of the table, and config.Postgres.Name.
var ReaderSQL = "SELECT " + formatReaderSQL("NULL") + " FROM pg_class c WHERE c.oid = $1::oid"

// Reader is the role as which a load reads one table. The zero value is the connector's own.
type Reader struct {
	// RoleOID is zero if Role does not exist, and Function is "" if it has none that the connector may call.
	Role, Function, Body string
	RoleOID              uint32
	// IsSchemaUsable and IsReadable concern the table. MayCreate and OwnsSchema concern the connector's schema.
	IsSchemaUsable, IsReadable, MayCreate, OwnsSchema bool
	// PartitionOwner is the owner of a partition that cannot become the table's owner, or "".
	PartitionOwner string
	// MissingPrivileges, in the syntax of GRANT, are those that a query may need. A load is attempted without them,
	// so ReaderSQL omits them.
	MissingPrivileges []string
}

func formatReaderBody(name string) string { return fmt.Sprintf(readerBodySQL, name) }

// DescribeProblem returns "" if a load may read table through r. name is config.Postgres.Name.
func (r *Reader) DescribeProblem(name, table string) string {
	switch {
	case r.PartitionOwner != "":
		return fmt.Sprintf("role %s owns a partition of table %s, and its index functions would run as the table's owner; give both the same owner",
			r.PartitionOwner, table)
	case r.Role != "" && (!r.IsSchemaUsable || !r.IsReadable || !isSameBody(r.Body, formatReaderBody(name))):
		return fmt.Sprintf("no function of schema %s can read table %s as role %s", QuoteName(name), table, QuoteName(r.Role))
	}
	return ""
}

// checkReader leaves the shape valid, because the stream runs no function of a table's owner.
func (t *tableCheck) checkReader() {
	r, role := &t.Reader, QuoteName(t.Reader.Role)
	if r.MayCreate && !r.OwnsSchema {
		t.refuseTable("role %s may create objects in schema %s, and so replace the function that reads table %s; "+
			"revoke that privilege, or choose another postgres.name", role, t.schema, t.root.Name)
	}
	problem := r.DescribeProblem(t.name, t.root.Name)
	if problem == "" && len(r.MissingPrivileges) == 0 {
		return
	} else if r.PartitionOwner != "" {
		t.refuseTable("%s", problem)
		return
	}
	if r.RoleOID == 0 {
		t.requireSQL("CREATE ROLE "+role+" BYPASSRLS;", "role %s, which reads one owner's tables with forced row security, does not exist", role)
	}
	t.requireTableAccess(role, r.IsSchemaUsable, r.IsReadable)
	for _, privilege := range r.MissingPrivileges {
		t.requireSQL("GRANT "+privilege+" TO "+role+";",
			"role %s lacks %s for the operators and index functions of table %s", role, privilege, t.root.Name)
	}
	if body := formatReaderBody(t.name); !isSameBody(r.Body, body) {
		function := fmt.Sprintf("%s%016x", readerFunctionPrefix, xxh3.HashString(r.Role))
		t.requireSQL(formatTransaction(fmt.Sprintf(readerFunctionSQL, t.schema, function, body, role, t.role)),
			"schema %s has no function that reads tables as role %s, which keeps their index functions from running as the connector", t.schema, role)
	}
}
