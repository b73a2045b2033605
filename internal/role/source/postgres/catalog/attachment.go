package catalog

import "github.com/jackc/pgx/v5"

// An attachment is a row of pg_inherits. Like a membership, a deleted one keeps its index entry until every slot has
// confirmed the changes before its deletion, and a scan counts that entry.

// formatEntryCountSQL returns a subquery for visible_count and invisible_count, the entries that index of the catalog
// table has for oidSQL in its first column.
func formatEntryCountSQL(table, index, column, oidSQL string) string {
	returnedSQL := "pg_stat_get_xact_tuples_returned('" + index + "'::regclass)"
	return `(SELECT visible_count, ` + returnedSQL + ` - start_count - visible_count AS invisible_count
		FROM (SELECT ` + oidSQL + ` AS counted_id, ` + returnedSQL + ` AS start_count OFFSET 0) AS start,
		LATERAL (SELECT count(*) AS visible_count FROM ` + table + ` WHERE ` + column + ` = counted_id AND start_count >= 0) AS visible OFFSET 0)`
}

// attachmentCountsSQL takes the OIDs of partitioned tables.
var attachmentCountsSQL = `SELECT id, visible_count, invisible_count FROM unnest($1::oid[]) AS id,
	LATERAL ` + formatEntryCountSQL("pg_inherits", "pg_inherits_parent_index", "inhparent", "id") + ` AS counts`

// parentLocksSQL selects the ParentLock of those tables of $1 that have one. A locked relation that is not visible has
// been created by the holder. It can only be a partition of the parent, unless the holder has locked a further possible
// parent, or has created one.
var parentLocksSQL = `WITH locks AS (SELECT DISTINCT virtualtransaction AS holder, relation FROM pg_locks
		WHERE locktype = 'relation' AND granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
		AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock')),
	relations AS (SELECT holder, relation, relkind, relispartition FROM locks
		LEFT JOIN LATERAL (SELECT * FROM pg_class WHERE oid = relation OFFSET 0) AS c ON true
		WHERE holder IN (SELECT holder FROM locks WHERE relation = ANY ($1::oid[])))
	SELECT parent.relation, parent.holder, (SELECT coalesce(sum(own.invisible_count - children.invisible_count), 0)
		FROM relations AS created,
		LATERAL ` + formatEntryCountSQL("pg_index", "pg_index_indexrelid_index", "indexrelid", "created.relation") + ` AS indexes,
		LATERAL ` + formatEntryCountSQL("pg_inherits", "pg_inherits_relid_seqno_index", "inhrelid", "created.relation") + ` AS own,
		LATERAL ` + formatEntryCountSQL("pg_inherits", "pg_inherits_parent_index", "inhparent", "created.relation") + ` AS children
		WHERE created.holder = parent.holder AND created.relkind IS NULL AND indexes.invisible_count = 0 AND NOT EXISTS (
			SELECT FROM relations AS other WHERE other.holder = parent.holder AND other.relation <> parent.relation
			AND (other.relkind = 'p' OR other.relkind = 'r' AND NOT other.relispartition)))::bigint
	FROM locks AS parent WHERE parent.relation = ANY ($1::oid[])`

// ParentLock describes a transaction whose lock on a partitioned table keeps all others from attaching a partition.
type ParentLock struct {
	Holder string
	// CreatedCount is at most the number of partitions that the holder has created for the table.
	CreatedCount int
}

// AttachmentCount describes one partitioned table. Invisible counts the attachments that are deleted, rolled back or
// not yet committed.
type AttachmentCount struct{ Visible, Invisible int }

func (c *Catalog) listParentOIDs() (parentOIDs []uint32) {
	for _, details := range c.Details {
		parentOIDs = append(parentOIDs, details.ParentOIDs...)
	}
	return parentOIDs
}

// QueueAttachmentCounts returns a map that has, once batch has run, the count of each of TableDetails.ParentOIDs.
func (c *Catalog) QueueAttachmentCounts(batch *pgx.Batch) map[uint32]AttachmentCount {
	counts := map[uint32]AttachmentCount{}
	if parentOIDs := c.listParentOIDs(); parentOIDs != nil {
		batch.Queue(indexScansSQL)
		batch.Queue(attachmentCountsSQL, parentOIDs).Query(func(rows pgx.Rows) error {
			var oid uint32
			var count AttachmentCount
			_, err := pgx.ForEachRow(rows, []any{&oid, &count.Visible, &count.Invisible}, func() error {
				counts[oid] = count
				return nil
			})
			return err
		})
	}
	return counts
}

// QueueParentLocks returns a map that has, once batch has run, the lock on each of TableDetails.ParentOIDs that has one.
func (c *Catalog) QueueParentLocks(batch *pgx.Batch) map[uint32]ParentLock {
	locks := map[uint32]ParentLock{}
	batch.Queue(indexScansSQL)
	batch.Queue(parentLocksSQL, c.listParentOIDs()).Query(func(rows pgx.Rows) error {
		var oid uint32
		var lock ParentLock
		_, err := pgx.ForEachRow(rows, []any{&oid, &lock.Holder, &lock.CreatedCount}, func() error {
			locks[oid] = lock
			return nil
		})
		return err
	})
	return locks
}
