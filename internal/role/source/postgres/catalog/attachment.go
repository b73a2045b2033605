package catalog

import "github.com/jackc/pgx/v5"

// An attachment is a row of pg_inherits. Like a membership, a deleted one keeps its index entry until every slot has
// confirmed the changes before its deletion, and a scan counts that entry.

// attachmentCountsSQL takes the OIDs of partitioned tables.
const attachmentCountsSQL = `SELECT id, visible_count,
	pg_stat_get_xact_tuples_returned('pg_inherits_parent_index'::regclass) - start_count - visible_count
	FROM unnest($1::oid[]) AS id,
	LATERAL (SELECT id AS parent_id, pg_stat_get_xact_tuples_returned('pg_inherits_parent_index'::regclass) AS start_count OFFSET 0) AS start,
	LATERAL (SELECT count(*) AS visible_count FROM pg_inherits WHERE inhparent = parent_id AND start_count >= 0) AS visible`

// lockedParentsSQL selects those of the tables $1 to which a transaction in progress may have attached a partition.
// Unlike ANALYZE, that has an exclusive lock on the partition.
const lockedParentsSQL = `WITH locks AS (SELECT * FROM pg_locks WHERE locktype = 'relation' AND granted
	AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
	AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock'))
	SELECT relation FROM locks WHERE relation = ANY ($1::oid[])
	AND virtualtransaction IN (SELECT virtualtransaction FROM locks WHERE mode = 'AccessExclusiveLock')`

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

// QueueLockedParents makes batch set isLocked for each of TableDetails.ParentOIDs that a transaction is altering.
func (c *Catalog) QueueLockedParents(batch *pgx.Batch, isLocked map[uint32]bool) {
	batch.Queue(lockedParentsSQL, c.listParentOIDs()).Query(func(rows pgx.Rows) error {
		oids, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
		for _, oid := range oids {
			isLocked[oid] = true
		}
		return err
	})
}
