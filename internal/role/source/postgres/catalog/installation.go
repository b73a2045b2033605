package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
)

// installationSQL takes the schema, the format version, CeilingMargin, the SQL that prepares the schema, and that of formatFloorSQL.
const installationSQL = `BEGIN; SET LOCAL search_path = ` + SearchPath + `;
%[4]s
CREATE TABLE %[1]s.state (format_version integer PRIMARY KEY, cluster_id text NOT NULL, index_offset bigint NOT NULL, is_loaded boolean NOT NULL,
  verified_start timestamptz NOT NULL, ceiling_index bigint NOT NULL, ceiling_time timestamptz NOT NULL);
INSERT INTO %[1]s.state VALUES (%[2]d, gen_random_uuid(), 0, false, pg_postmaster_start_time(), pg_current_wal_insert_lsn() - '0/0' + %[3]d, now());
CREATE TABLE %[1]s.system_rows (name text PRIMARY KEY, value bytea NOT NULL);
%[5]s
GRANT EXECUTE ON FUNCTION %[1]s.get_floor() TO PUBLIC;
COMMIT;`

// installedSQL takes the name of the schema and the publication.
var installedSQL = `SELECT count(*) FILTER (WHERE privilege = 'SELECT'), bool_and(has_table_privilege(c.oid, privilege)), bool_and(has_schema_privilege(n.oid, 'USAGE')),
	(SELECT json_build_object('oid', p.oid::bigint, 'version', p.xmin, 'isComplete', pubinsert AND pubupdate AND pubdelete AND pubtruncate,
		'hasAllTables', puballtables, 'usesRoot', pubviaroot, 'hasGenerated', to_jsonb(p) ->> 'pubgencols' = 's',
		'tableOIDs', ARRAY(SELECT prrelid::bigint FROM pg_publication_rel WHERE prpubid = p.oid),
		'mayBeInUse', EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid)
			OR EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database() AND plugin = 'pgoutput' AND NOT starts_with(slot_name, $1 || '__')))
	 FROM pg_publication p WHERE pubname = $1),
	(SELECT bool_and(has_function_privilege(p.oid, 'EXECUTE')) FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE nspname = $1 AND proname = 'get_floor'),
	(SELECT coalesce(min(prosrc), '') FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace
		WHERE nspname = $1 AND proname = 'get_floor'),
	coalesce((` + formatImplicitPublicationSQL("$1", "(SELECT oid FROM pg_namespace WHERE nspname = $1)") + `), ''),
	(SELECT json_build_object('hasObjects', EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = n.oid AND deptype = 'n'),
		'foreignOwner', (SELECT quote_ident(rolname) FROM pg_roles WHERE oid = nspowner AND NOT rolsuper AND rolname <> current_user)) FROM pg_namespace n WHERE nspname = $1),
	has_sequence_privilege((SELECT s.oid FROM pg_class s JOIN pg_namespace n ON n.oid = s.relnamespace WHERE nspname = $1 AND s.relname = '` + ConfirmationSequence + `' AND s.relkind = 'S'), 'UPDATE')
	FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, unnest('{SELECT,INSERT,UPDATE}'::text[]) AS privilege
	WHERE nspname = $1 AND relname IN ('state', 'system_rows')`

type publication struct {
	OID                                              uint32
	Version                                          string
	IsComplete, HasAllTables, UsesRoot, HasGenerated bool
	TableOIDs                                        []uint32
	// MayBeInUse says that it covers a schema, or that the database has the slot of another subscriber.
	MayBeInUse bool
}

// existingSchema is the schema with the connector's name. ForeignOwner is set unless a superuser or the connector's role owns it.
type existingSchema struct {
	HasObjects   bool
	ForeignOwner string
}

// newInstallation returns the finding for a database without the state table. implicitPublication may be "".
func (c *Catalog) newInstallation(schema existingSchema, implicitPublication string) Finding {
	schemaSQL := fmt.Sprintf("CREATE SCHEMA IF NOT EXISTS %[1]s;\nGRANT USAGE ON SCHEMA %[1]s TO PUBLIC;", c.schema)
	if schema.HasObjects {
		schemaSQL = fmt.Sprintf("GRANT USAGE ON SCHEMA %s TO %s;", c.schema, c.role)
	}
	finding := Finding{Problem: "schema " + c.schema + " has no state table", SQL: fmt.Sprintf(installationSQL, c.schema, FormatVersion, CeilingMargin, schemaSQL, c.formatFloorSQL())}
	if schema.ForeignOwner != "" {
		finding.Hazard, finding.IsPrerequisite = "role "+schema.ForeignOwner+" owns the schema, and could replace what get_floor runs with your privileges; choose another postgres.name", true
	}
	return finding.guardSubscribers(implicitPublication, "the tables state and system_rows")
}

// checkPublicationOwner refuses to extend a publication that may be the application's. relations start with system_rows.
func (c *Catalog) checkPublicationOwner(relations []*relation) {
	isUnmapped := func(oid uint32) bool {
		return !slices.ContainsFunc(relations, func(r *relation) bool { return r != nil && r.Members[0].OID == oid })
	}
	if c.publication != nil && relations[0] == nil && (c.publication.MayBeInUse || slices.ContainsFunc(c.publication.TableOIDs, isUnmapped)) {
		c.addFinding(Finding{IsPrerequisite: true, Problem: fmt.Sprintf("publication %s exists, and may have other subscribers, which further tables would stop; "+
			"choose another postgres.name, or drop it if nothing uses it", c.schema)})
	}
}

// checkInstallation checks the connector's own schema and its publication.
func (c *Catalog) checkInstallation(row pgx.Row) error {
	var tableCount int
	var mayWrite, mayUse, mayGetFloor, mayConfirm pgtype.Bool
	var floorBody, implicitPublication string
	var schema *existingSchema
	if err := row.Scan(&tableCount, &mayWrite, &mayUse, &c.publication, &mayGetFloor, &floorBody, &implicitPublication, &schema, &mayConfirm); err != nil {
		return err
	}
	switch {
	case tableCount == 0:
		c.addFinding(c.newInstallation(*cmp.Or(schema, &existingSchema{}), implicitPublication))
	case tableCount == 1:
		c.addError("", "schema %s has only one of the tables state and system_rows; choose another postgres.name", c.schema)
	case !mayUse.Bool:
		c.addError(fmt.Sprintf("GRANT USAGE ON SCHEMA %s TO %s;", c.schema, c.role), "role %s may not use schema %s", c.role, c.schema)
	}
	if !mayWrite.Bool {
		c.addError(fmt.Sprintf("GRANT SELECT, INSERT, UPDATE ON %[1]s.state, %[1]s.system_rows TO %[2]s;", c.schema, c.role),
			"role %s may not write the tables of schema %s", c.role, c.schema)
	}
	if mayGetFloor.Valid && !mayGetFloor.Bool {
		c.addError(fmt.Sprintf("GRANT EXECUTE ON FUNCTION %s.get_floor() TO %s;", c.schema, c.role), "role %s may not call %s.get_floor()", c.role, c.schema)
	}
	c.HasCurrentFloor = mayConfirm.Valid && isSameBody(floorBody, c.formatFloorBody())
	if mayConfirm.Valid && !mayConfirm.Bool {
		c.addError(c.formatConfirmationGrant(), "role %s may not set sequence %s.%s", c.role, c.schema, ConfirmationSequence)
	}
	c.isInstalled = tableCount == 2 && mayWrite.Bool && mayUse.Bool
	switch {
	case c.publication == nil && c.serverVersion >= generatedColumnsVersion:
		c.addError("CREATE PUBLICATION "+c.schema+" WITH (publish_generated_columns = stored);", "publication %s does not exist", c.schema)
	case c.publication == nil:
		c.addError("CREATE PUBLICATION "+c.schema+";", "publication %s does not exist", c.schema)
	case !c.publication.IsComplete || c.publication.HasAllTables:
		// To publish updates would make those of its tables without a replica identity fail.
		c.addError("", "publication %s omits a kind of change or is FOR ALL TABLES; drop it if nothing else uses it, or choose another postgres.name", c.schema)
	}
	return nil
}
