package catalog

import (
	"reflect"
	"slices"
)

// PatchRowPrefix starts the names of the system rows that no Version covers.
const PatchRowPrefix = "patch:"

// Version identifies the catalog rows from which a Catalog derives, and the system rows, in one snapshot.
type Version struct {
	// The hashes cover the xmin of each row, so they also change with a change that was undone.
	catalogHash, systemHash string
	// PendingOIDs are the publication, tables and enum types that a transaction outside the snapshot has altered. The
	// stream follows such a change from its commit record on, while SQL sees it only after the synchronous standbys.
	PendingOIDs []uint32
	xmax        uint32
	runningXIDs []uint32
	invisible   invisibleMemberships
}

// FormatIsAbortedSQL returns an expression for whether a transaction or subtransaction has been rolled back. xidSQL
// is its 32-bit ID as a bigint.
func FormatIsAbortedSQL(xidSQL string) string {
	return `(SELECT pg_xact_status((next_xid + (` + xidSQL + ` - next_xid + 0x80000000 & 0xFFFFFFFF) - 0x80000000)::text::xid8) = 'aborted'
		FROM CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS bigint) AS next_xid)`
}

// FormatVersionSQL returns the query of a Version. It takes Catalog.VersionArguments: the publication, and the names, OIDs,
// types and leaf partitions of the tables. The columns and the key of a partition change only with those of its parent.
// The settings are covered because the search path resolves the names.
func FormatVersionSQL(name string) string {
	return `SELECT concat(sum(hashtextextended(xmin::text, 0)), ' ', pg_conf_load_time()),
	(SELECT coalesce(sum(hashtextextended(xmin::text, 0)), 0)::text FROM ` + QuoteName(name) + `.system_rows WHERE NOT starts_with(name, '` + PatchRowPrefix + `')),
	coalesce(array_agg(DISTINCT owner) FILTER (WHERE CASE WHEN owner <> 0 AND xmax <> '0' THEN
		NOT ` + FormatIsAbortedSQL("xmax::text::bigint") + ` END), '{}'),
	pg_snapshot_xmax(pg_current_snapshot())::xid, ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::xid)
	FROM (
		SELECT oid AS owner, xmin, xmax FROM pg_publication WHERE pubname = $1
		UNION ALL SELECT prrelid, xmin, xmax FROM pg_publication_rel WHERE prrelid IN (SELECT unnest($3::oid[] || $5::oid[])) AND prpubid = (SELECT oid FROM pg_publication WHERE pubname = $1)
		UNION ALL SELECT inhparent, xmin, xmax FROM pg_inherits WHERE inhparent = ANY ($3::oid[])
		UNION ALL SELECT enumtypid, xmin, xmax FROM pg_enum WHERE enumtypid = ANY ($4::oid[])
		UNION ALL SELECT 0, xmin, xmax FROM pg_db_role_setting WHERE ` + ownSettingsSQL + `
		UNION ALL SELECT 0, xmin, xmax FROM pg_cast WHERE castsource = ANY ($4::oid[])
		UNION ALL SELECT 0, unnest(ARRAY[xmin, (SELECT xmin FROM pg_namespace WHERE oid = relnamespace)]), xmax FROM pg_class WHERE relname = ANY ($2::name[]) AND relpersistence <> 't'
		UNION ALL SELECT 0, own.* FROM unnest($3::oid[]) AS id, LATERAL (
			SELECT xmin, xmax FROM pg_class WHERE oid = id
			UNION ALL SELECT xmin, xmax FROM pg_attribute WHERE attrelid = id AND attnum > 0
			UNION ALL SELECT xmin, xmax FROM pg_constraint WHERE conrelid = id AND contype = 'n'
			UNION ALL SELECT xmin, xmax FROM pg_index WHERE indrelid = id AND indisunique) AS own
		UNION ALL SELECT 0, (SELECT xmin FROM pg_class WHERE oid = id), '0' FROM unnest($5::oid[]) AS id) AS catalog_rows`
}

// ListFields returns the destinations for a row of FormatVersionSQL.
func (v *Version) ListFields() []any {
	return []any{&v.catalogHash, &v.systemHash, &v.PendingOIDs, &v.xmax, &v.runningXIDs}
}

// HasSameCatalog reports whether an inspection at other would give the result of one at v.
func (v *Version) HasSameCatalog(other *Version) bool {
	return v.catalogHash == other.catalogHash && slices.Equal(v.PendingOIDs, other.PendingOIDs) &&
		reflect.DeepEqual(v.invisible, other.invisible)
}

// HasSameRows is HasSameCatalog, and compares the system rows too.
func (v *Version) HasSameRows(other *Version) bool {
	return v.HasSameCatalog(other) && v.systemHash == other.systemHash
}

// IsHidden reports whether the snapshot misses the transaction xid, and so any DDL in it. A commit is
// decoded before it is visible.
func (v *Version) IsHidden(xid uint32) bool {
	return int32(xid-v.xmax) >= 0 || slices.Contains(v.runningXIDs, xid)
}
