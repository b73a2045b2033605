package catalog

import (
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/config"
)

// firstUserOID is the lowest OID of an object that initdb has not created.
const firstUserOID = 16384

// typesSQL follows the type of the attribute a through domains, arrays and ranges.
const typesSQL = `WITH RECURSIVE chain (id, depth, modifier) AS (SELECT a.atttypid, 0, a.atttypmod UNION ALL
		SELECT CASE typtype WHEN 'd' THEN typbasetype WHEN 'b' THEN typelem ELSE (SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid)) END, depth + 1,
			greatest(modifier, typtypmod)
		FROM chain, LATERAL (SELECT * FROM pg_type WHERE oid = id OFFSET 0) AS t WHERE typtype IN ('d', 'r', 'm') OR typoutput = 'pg_catalog.array_out'::regproc)
	SELECT json_agg((SELECT json_build_object('oid', id::bigint, 'name', typname, 'kind', typtype, 'sqlName', format_type(id, modifier),
		'delimiter', typdelim, 'output', prosrc, 'isImmutable', provolatile = 'i',
		'jsonCast', (SELECT f.prosrc FROM pg_cast JOIN pg_proc f ON f.oid = castfunc WHERE castsource = id AND casttarget = 'pg_catalog.json'::regtype),
		'labels', (SELECT json_object_agg(enumlabel, concat(e.oid, ' ', e.xmin)) FROM pg_enum e WHERE enumtypid = id))
		FROM pg_type t JOIN pg_proc p ON p.oid = typoutput WHERE t.oid = id) ORDER BY depth) FROM chain`

// otherSubscriberSQL names something else that may depend on the replica identity of the table m.
const otherSubscriberSQL = `SELECT format('publication %I', pubname) FROM pg_publication p WHERE pubname <> $2 AND (pubupdate OR pubdelete) AND (puballtables OR EXISTS (
		SELECT FROM (SELECT m.oid UNION SELECT relid::oid FROM pg_partition_ancestors(m.oid)) AS published (id)
		WHERE EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = published.id)
		OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid AND pnnspid = (SELECT relnamespace FROM pg_class WHERE oid = published.id))))
	UNION ALL SELECT format('slot %I', slot_name) FROM pg_replication_slots WHERE database = current_database() AND plugin <> 'pgoutput' ORDER BY 1 LIMIT 1`

// OtherPublishedTableSQL selects whether the publication $2 has the relation $1, which is below none of the tables $3.
const OtherPublishedTableSQL = `SELECT NOT bool_or(id = ANY ($3::oid[])) AND bool_or(
		EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = id)
		OR EXISTS (SELECT FROM pg_publication_namespace JOIN pg_class c ON relnamespace = pnnspid
			WHERE pnpubid = p.oid AND c.oid = id))
	FROM (SELECT $1::oid UNION SELECT relid::oid FROM pg_partition_ancestors($1::oid)) AS ancestors (id)
	LEFT JOIN pg_publication p ON pubname = $2`

// mergingEncodingsSQL lists the server encodings that convert different text to the same UTF-8.
const mergingEncodingsSQL = `'EUC_JP', 'EUC_JIS_2004', 'EUC_TW'`

// attributesSQL selects the columns of the table m, and their types if it is the mapped table c. PostgreSQL 18 sets
// attnotnull for a constraint that is NOT VALID too.
const attributesSQL = `SELECT json_agg(json_build_object('name', attname, 'number', attnum, 'version', a.xmin, 'generated', attgenerated,
	'collation', CASE WHEN m.oid = c.oid THEN (` + collationSQL + `) END,
	'canMerge', CASE WHEN m.oid = c.oid AND attcollation <> 0 AND getdatabaseencoding() IN (` + mergingEncodingsSQL + `) THEN NOT EXISTS (
		SELECT FROM pg_constraint WHERE conrelid = m.oid AND contype = 'c' AND convalidated AND conkey = ARRAY[attnum]
		AND conbin::text LIKE format('%%:funcid %s %%:funcid %s %%', 'convert_from'::regproc::oid, 'convert_to'::regproc::oid)) END,
	'isNotNull', attnotnull AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = m.oid AND contype = 'n' AND NOT convalidated AND conkey = ARRAY[attnum]),
	'types', CASE WHEN m.oid = c.oid THEN (` + typesSQL + `) END) ORDER BY attnum) FROM pg_attribute a WHERE attrelid = m.oid AND attnum > 0 AND NOT attisdropped`

// indexesSQL selects the unique indexes of the table m, and their equality operators if it is the mapped table c.
const indexesSQL = `SELECT json_agg(json_build_object('name', (SELECT quote_ident(relname) FROM pg_class WHERE oid = indexrelid),
	'isPrimary', indisprimary, 'isIdentity', indisreplident, 'isValid', indisvalid,
	'oids', (indexrelid || ARRAY(SELECT oid FROM pg_constraint WHERE conrelid = m.oid AND conindid = indexrelid AND contype IN ('p', 'u')))::bigint[],
	'columns', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = m.oid AND attnum = ANY (indkey[0:indnkeyatts - 1])),
	'operators', CASE WHEN m.oid = c.oid THEN (SELECT json_object_agg(attname, format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname))
		FROM unnest(indkey::smallint[], indclass::oid[]) AS key (number, class) JOIN pg_attribute ON attrelid = m.oid AND attnum = key.number JOIN pg_opclass o ON o.oid = key.class
		JOIN pg_amop ON amopfamily = opcfamily AND amoplefttype = opcintype AND amoprighttype = opcintype AND amopstrategy = 3 JOIN pg_operator p ON p.oid = amopopr) END)
	ORDER BY indisprimary DESC, indexrelid)
	FROM pg_index WHERE indrelid = m.oid AND indisunique AND indimmediate AND indisready AND indpred IS NULL AND indexprs IS NULL`

// membersSQL selects the table c and then its descendants. pg_partition_tree would wait for their locks. Of the
// partitions with the same columns, only the template has them.
var membersSQL = `WITH RECURSIVE tree (member_id, attachment, is_default) AS (SELECT c.oid, '', false UNION ALL
		SELECT inhrelid, concat(attachment, ' ', i.xmin),
			is_default OR inhrelid IN (SELECT partdefid FROM pg_partitioned_table)
		FROM tree JOIN pg_inherits i ON inhparent = member_id WHERE NOT inhdetachpending)
	SELECT json_agg((SELECT json_build_object('oid', m.oid::bigint, 'name', format('%I.%I', (SELECT nspname FROM pg_namespace WHERE oid = m.relnamespace), m.relname),
		'kind', m.relkind, 'attachment', attachment, 'file', m.relfilenode::bigint, 'isLogged', m.relpersistence = 'p', 'identity', m.relreplident,
		'attributeCount', m.relnatts, 'isDefault', is_default,
		'membership', r.oid::bigint, 'isFiltered', prqual IS NOT NULL OR prattrs IS NOT NULL, 'otherSubscriber', (` + otherSubscriberSQL + `),
		'implicitPublication', CASE WHEN m.relpersistence <> 'p' THEN (` + formatImplicitPublicationSQL("$2", "m.relnamespace") + `) END,
		'templateOID', template_id::bigint, 'attributes', CASE WHEN m.oid = template_id THEN (` + attributesSQL + `) END, 'indexes', (` + indexesSQL + `))
		FROM pg_class m LEFT JOIN pg_publication_rel r ON prrelid = m.oid AND prpubid = (SELECT oid FROM pg_publication WHERE pubname = $2)
		WHERE m.oid = member_id) ORDER BY attachment, member_id)
	FROM (SELECT *, min(member_id) OVER (PARTITION BY member_id = c.oid, layout_hash) AS template_id FROM (
		SELECT *, hash_array_extended(ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = member_id AND attnum > 0 ORDER BY attnum), 0) AS layout_hash FROM tree) AS hashed) AS members`

// defaultPathSQL stores the search path with which the connection began, and its source. It runs under that path.
const defaultPathSQL = `SELECT pg_catalog.set_config('freshpath.path', setting, true), pg_catalog.set_config('freshpath.path_source', source, true)
	FROM pg_catalog.pg_settings WHERE name OPERATOR(pg_catalog.=) 'search_path'`

// ownSettingsSQL is the condition for the rows of pg_db_role_setting that apply to the session.
const ownSettingsSQL = `setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user)) AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))`

// currentPathSQL sets the search path that a new connection would have, since ALTER ROLE and ALTER DATABASE do not affect an
// open one. It selects false if one of the table names $1 needs that path, and only a new connection can read it.
const currentPathSQL = `SELECT stored_path IS NOT NULL OR source NOT IN ('global', 'database', 'user', 'database user')
		OR NOT EXISTS (SELECT FROM unnest($1::text[]) AS name WHERE cardinality(parse_ident(name, false)) = 1),
	set_config('search_path', coalesce(stored_path, current_setting('freshpath.path')), true)
	FROM current_setting('freshpath.path_source') AS source LEFT JOIN (
		SELECT substr(entry, length('search_path=') + 1) AS stored_path FROM pg_db_role_setting, unnest(setconfig) AS entry
		WHERE ` + ownSettingsSQL + ` AND starts_with(entry, 'search_path=') ORDER BY setrole = 0, setdatabase = 0 LIMIT 1) AS stored ON source <> 'client'`

// schemasSQL stores the schemas of the role's own search path for relationsSQL. It runs under that path.
const schemasSQL = `SELECT pg_catalog.set_config('freshpath.schemas', pg_catalog.current_schemas(true)::pg_catalog.text, true)`

var errSearchPathChanged = errors.New("the search_path of the role or the database has changed")

// pathVersionSQL changes with the stored search paths, if another path can resolve the name parts to another table than c.
// It covers every role, because the connectors can have different ones.
const pathVersionSQL = `SELECT ' ' || sum(hashtextextended(s.xmin::text, 0)) FROM pg_db_role_setting s
	WHERE cardinality(parts) = 1 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
	AND EXISTS (SELECT FROM pg_class other WHERE other.relname = c.relname AND other.oid <> c.oid AND other.relpersistence <> 't')`

// relationsSQL takes the names of the tables and of the publication. It resolves a name itself, because
// to_regclass fails on a schema that the role may not use.
var relationsSQL = `SELECT parts[cardinality(parts)]::name::text, (SELECT json_build_object('schema', quote_ident(nspname), 'isPartition', relispartition,
		'nameVersion', concat(n.xmin, ' ', (SELECT xmin FROM pg_type WHERE oid = reltype), (` + pathVersionSQL + `)),
		'isSchemaUsable', has_schema_privilege(n.oid, 'USAGE'), 'isReadable', has_table_privilege(c.oid, 'SELECT'), 'hasRowSecurity', row_security_active(c.oid),
		'reader', ` + formatReaderSQL(missingPrivilegesSQL) + `, 'members', (` + membersSQL + `))
		FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE c.oid = (SELECT CASE WHEN cardinality(parts) > 2 THEN to_regclass(name)::oid ELSE (SELECT named.oid
			FROM unnest(CASE cardinality(parts) WHEN 2 THEN ARRAY[parts[1]::name] ELSE current_setting('freshpath.schemas')::name[] END) WITH ORDINALITY AS path (schema_name, rank)
			JOIN pg_class named ON relname = parts[cardinality(parts)]::name AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = schema_name)
			ORDER BY rank LIMIT 1) END))
	FROM unnest($1::text[]) WITH ORDINALITY AS names (name, number), parse_ident(name, false) AS parts ORDER BY number`

// relation is a row of relationsSQL.
type relation struct {
	Schema, NameVersion                                     string
	IsPartition, IsSchemaUsable, IsReadable, HasRowSecurity bool
	Reader                                                  Reader
	// Members starts with the table itself.
	Members []member
}

// member has the Kind and the Identity of pg_class.
type member struct {
	OID, TemplateOID, File                            uint32
	Name, Kind, Attachment, Identity, OtherSubscriber string
	// Membership is the OID of the table's row in pg_publication_rel, or zero.
	Membership uint32
	IsFiltered bool
	// IsDefault says that the member is a default partition, or lies below one.
	IsDefault      bool
	AttributeCount int
	// ImplicitPublication is one that would publish the table once it is logged.
	ImplicitPublication string
	IsLogged            bool
	Attributes          []attribute
	Indexes             []uniqueIndex
}

type attribute struct {
	// Generated is "s" for a stored generated column, and "v" for a virtual one.
	Name, Version, Generated string
	Number                   int
	IsNotNull                bool
	// CanMerge says that two values can have the same UTF-8, which no constraint prevents.
	CanMerge  bool
	Collation collation
	// Types starts with the declared type, and each further one is the content of the previous one.
	Types []dataType
}

type dataType struct {
	OID uint32
	// SQLName has the modifier that the column or a domain gives the type.
	SQLName string
	// Output and JSONCast are the source of the output function and of the cast to json.
	Name, Kind, Delimiter, Output string
	JSONCast                      *string
	IsImmutable                   bool
	// Labels holds the version of each label of an enum.
	Labels map[string]string
}

type uniqueIndex struct {
	// OIDs are those of the index and of its constraint, which REINDEX CONCURRENTLY keeps.
	OIDs                  []uint32
	Name                  string
	IsPrimary, IsIdentity bool
	// IsValid is false while the index is built concurrently.
	IsValid bool
	Columns []string
	// Operators holds the equality operator of each column.
	Operators map[string]string
}

// queueRelations returns a slice that holds, once batch has run, the table of each mapping, or nil if it does not
// exist. It also sets c.VersionArguments.
func (c *Catalog) queueRelations(batch *pgx.Batch, mappings []config.PostgresTable) []*relation {
	var names []string
	for _, mapping := range mappings {
		names = append(names, mapping.From)
	}
	relations := make([]*relation, len(names))
	batch.Queue("SET LOCAL search_path TO DEFAULT")
	batch.Queue(defaultPathSQL)
	batch.Queue("SET LOCAL search_path = " + SearchPath)
	batch.Queue(currentPathSQL, names).QueryRow(func(row pgx.Row) error {
		var isCurrent bool
		if err := row.Scan(&isCurrent, nil); err != nil || isCurrent {
			return err
		}
		return errSearchPathChanged
	})
	batch.Queue(schemasSQL)
	batch.Queue("SET LOCAL search_path = " + SearchPath)
	batch.Queue(relationsSQL, names, c.name).Query(func(rows pgx.Rows) error {
		unqualifiedNames := make([]string, len(names))
		var tableOIDs, typeOIDs, partitionOIDs []uint32
		for i := 0; rows.Next(); i++ {
			if err := rows.Scan(&unqualifiedNames[i], &relations[i]); err != nil {
				return err
			} else if relations[i] == nil {
				continue
			}
			relations[i].copyTemplates()
			for j, member := range relations[i].Members {
				if j > 0 && member.isLeaf() {
					partitionOIDs = append(partitionOIDs, member.OID)
				} else {
					tableOIDs = append(tableOIDs, member.OID)
				}
			}
			for _, attribute := range relations[i].Members[0].Attributes {
				for _, dataType := range attribute.Types {
					if dataType.OID >= firstUserOID {
						typeOIDs = append(typeOIDs, dataType.OID)
					}
				}
			}
		}
		c.VersionArguments, c.partitionOIDs = []any{c.name, unqualifiedNames, tableOIDs, typeOIDs, partitionOIDs}, partitionOIDs
		return rows.Err()
	})
	return relations
}

func (r *relation) copyTemplates() {
	templates := map[uint32][]attribute{}
	for _, m := range r.Members {
		templates[m.OID] = m.Attributes
	}
	for i := range r.Members {
		r.Members[i].Attributes = templates[r.Members[i].TemplateOID]
	}
}

func (m *member) isLeaf() bool { return m.Kind != "p" }

func (m *member) findAttribute(name string) *attribute {
	for i := range m.Attributes {
		if m.Attributes[i].Name == name {
			return &m.Attributes[i]
		}
	}
	return nil
}
