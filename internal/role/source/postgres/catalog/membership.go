package catalog

import (
	"slices"

	"github.com/jackc/pgx/v5"
)

// A membership is a row of pg_publication_rel. That of a partition can have a filter, which hides changes from the
// stream, and once it is deleted no visible row shows that it existed. But the WAL sender needs the deleted row, so the
// slot's catalog_xmin keeps it and its index entries until the slot has confirmed those changes. An index scan counts
// each entry in the transaction's statistics, before it checks the row's visibility.

// returnedEntryCountSQL is an expression for the entries that the indexes of pg_publication_rel have returned so far.
const returnedEntryCountSQL = `(pg_stat_get_xact_tuples_returned('pg_publication_rel_oid_index'::regclass)
	+ pg_stat_get_xact_tuples_returned('pg_publication_rel_prpubid_index'::regclass)
	+ pg_stat_get_xact_tuples_returned('pg_publication_rel_prrelid_prpubid_index'::regclass))`

// indexScansSQL makes the transaction use plain index scans. Unlike bitmap scans, they remove the entries that no slot needs.
const indexScansSQL = `SELECT set_config('enable_seqscan', 'off', true), set_config('enable_bitmapscan', 'off', true),
	set_config('enable_indexscan', 'on', true)`

// formatInvisibleCountSQL returns an expression for the number of invisible memberships that meet conditionSQL, all of
// which one index must cover.
func formatInvisibleCountSQL(conditionSQL string) string {
	return `(SELECT ` + returnedEntryCountSQL + ` - start_count - visible_count
		FROM (SELECT ` + returnedEntryCountSQL + ` AS start_count OFFSET 0) AS start,
		LATERAL (SELECT count(*) AS visible_count FROM pg_publication_rel WHERE ` + conditionSQL + ` AND start_count >= 0) AS visible)`
}

// partitionCountSQL compares rows, which only the index of both columns supports.
var partitionCountSQL = formatInvisibleCountSQL("(prrelid, prpubid) BETWEEN (id, p.oid) AND (id, p.oid)")

// invisibleMembershipsSQL takes the publication and the OIDs of partitions. It counts those of a partition twice, because
// the scan that removes an entry still returns it. A binary search finds the highest OID of an invisible membership.
var invisibleMembershipsSQL = `SELECT current_setting('track_counts')::boolean, visible_hash, partition_ids,
	CASE WHEN partition_ids = '{}' THEN '' ELSE concat(` + formatInvisibleCountSQL("oid >= 0") + `, ' ', (
		WITH RECURSIVE bounds (low, step) AS (SELECT 0::bigint, 0x80000000 UNION ALL
			SELECT CASE WHEN ` + formatInvisibleCountSQL("oid >= (low + step)::oid") + ` > 0 THEN low + step ELSE low END, step / 2
			FROM bounds WHERE step > 0)
		SELECT max(low) FROM bounds)) END,
	partition_ids <> '{}' AND EXISTS (SELECT FROM pg_locks WHERE classid = 'pg_publication'::regclass AND objid = publication_id)
	FROM (SELECT p.oid AS publication_id,
		(SELECT concat(sum(hashtextextended(xmin::text, 0))) FROM pg_publication_rel WHERE prpubid = p.oid) AS visible_hash,
		CASE WHEN ` + formatInvisibleCountSQL("prpubid = p.oid") + ` = 0 THEN '{}'
			ELSE ARRAY(SELECT id FROM unnest($2::oid[]) AS id WHERE ` + partitionCountSQL + ` > 0 AND ` + partitionCountSQL + ` > 0) END AS partition_ids
		FROM (SELECT) AS one_row LEFT JOIN pg_publication p ON pubname = $1 OFFSET 0) AS counted`

// invisibleMemberships describes the memberships that are deleted, rolled back or not yet committed.
type invisibleMemberships struct {
	// areCounted is track_counts.
	areCounted bool
	// visibleHash reveals a commit between the two statements of a Version.
	visibleHash string
	// partitionOIDs are the partitions that have one in the publication.
	partitionOIDs []uint32
	// fingerprint changes with each further one, even if an earlier one is vacuumed at the same time.
	fingerprint string
	// isPending says that a transaction in progress alters the publication.
	isPending bool
}

// QueueInvisibleMemberships makes batch complete a version that FormatVersionSQL has selected earlier in its transaction.
func (c *Catalog) QueueInvisibleMemberships(batch *pgx.Batch, version *Version) {
	if len(c.partitionOIDs) == 0 {
		return
	}
	batch.Queue(indexScansSQL)
	batch.Queue(invisibleMembershipsSQL, c.name, c.partitionOIDs).QueryRow(func(row pgx.Row) error {
		m := &version.invisible
		return row.Scan(&m.areCounted, &m.visibleHash, &m.partitionOIDs, &m.fingerprint, &m.isPending)
	})
}

// checkInvisibleMemberships sets the shape's DeletedMemberships.
func (t *tableCheck) checkInvisibleMemberships() {
	switch invisible := &t.Version.invisible; {
	case !t.isInstalled || !t.shape.IsPartitioned || len(t.shape.Leaves) == 0:
	case !invisible.areCounted:
		t.refuseTable("track_counts=off, so a dropped row filter on a partition of table %s would go unnoticed; set it to on", t.root.Name)
	case !slices.ContainsFunc(invisible.partitionOIDs, t.shape.HasLeaf):
	case invisible.isPending:
		t.refuseTable("a transaction in progress changes how publication %s publishes table %s", t.schema, t.root.Name)
	default:
		t.shape.DeletedMemberships = invisible.fingerprint
	}
}
