package postgres

import (
	"context"
	"maps"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// A table with rows that is attached and detached between two inspections shows in neither, nor in the stream. It leaves
// only an invisible attachment. Its rows have left again, so a new Revision suffices, which outdates the parent up to there.

// maxRecountCount bounds the counts of one heartbeat beside which a transaction has taken or released a parent's lock.
const maxRecountCount = 3

// attachmentTracker starts empty in each session, since the slot has kept the attachments of all unpublished commits.
type attachmentTracker struct {
	// explained holds the last counts, without the attachments of transactions in progress.
	explained map[uint32]catalog.AttachmentCount
	// locks holds the last ones that were held throughout a count.
	locks map[uint32]catalog.ParentLock
}

// countUnexplained returns the invisible attachments that neither the last count nor the removals since explain.
func (t *attachmentTracker) countUnexplained(parentOID uint32, count catalog.AttachmentCount) int {
	last := t.explained[parentOID]
	return max(0, count.Invisible-last.Invisible-max(0, last.Visible-count.Visible))
}

func (t *attachmentTracker) hasUnexplained(counts map[uint32]catalog.AttachmentCount) bool {
	for oid, count := range counts {
		if t.countUnexplained(oid, count) > 0 {
			return true
		}
	}
	return false
}

// findBriefAttachments returns the names of the tables that need a new Revision. counts is nil, or was read for the
// catalog of r.agreed after its inspection.
func (r *reconciler) findBriefAttachments(
	ctx context.Context, counts map[uint32]catalog.AttachmentCount,
) (map[string]bool, error) {
	inspected, tracker := r.agreed.catalog, &r.attachments
	if counts == nil {
		var batch pgx.Batch
		counts = inspected.QueueAttachmentCounts(&batch)
		if err := r.sendBatch(ctx, &batch); err != nil {
			return nil, err
		}
	}
	var locks map[uint32]catalog.ParentLock
	for i := 0; i < maxRecountCount && tracker.hasUnexplained(counts); i++ {
		var batch pgx.Batch
		locks, counts = inspected.QueueParentLocks(&batch), inspected.QueueAttachmentCounts(&batch)
		laterLocks := inspected.QueueParentLocks(&batch)
		if err := r.sendBatch(ctx, &batch); err != nil {
			return nil, err
		} else if maps.Equal(locks, laterLocks) {
			break
		}
		maps.DeleteFunc(locks, func(oid uint32, lock catalog.ParentLock) bool { return laterLocks[oid].Holder != lock.Holder })
	}
	tables, explained := map[string]bool{}, map[uint32]catalog.AttachmentCount{}
	for table, details := range inspected.Details {
		for _, oid := range details.ParentOIDs {
			count := counts[oid]
			// The attachments of a transaction in progress become visible, or count once it has ended.
			unexplainedCount := tracker.countUnexplained(oid, count)
			deferredCount := min(unexplainedCount, locks[oid].CreatedCount)
			if lock, isLocked := locks[oid]; isLocked && lock.Holder == tracker.locks[oid].Holder {
				deferredCount = unexplainedCount
			}
			if count.Invisible -= deferredCount; deferredCount < unexplainedCount && r.agreed.isExtended {
				tables[table] = true
			}
			explained[oid] = count
		}
	}
	if tracker.explained = explained; locks != nil {
		tracker.locks = locks
	}
	return tables, nil
}

func (s *session) sendBatch(ctx context.Context, batch *pgx.Batch) error {
	if batch.Len() == 0 {
		return nil
	}
	return s.runStatement(ctx, func(ctx context.Context) error { return s.control.SendBatch(ctx, batch).Close() })
}
