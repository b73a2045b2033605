package postgres

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// A table with rows that is attached and detached between two inspections shows in neither, nor in the stream. It leaves
// only an invisible attachment. Its rows have left again, so a new Revision suffices, which outdates the parent up to there.

// maxDeferralGap is the longest time between two counts after which a transaction that alters the table is taken to
// have made its new invisible attachments. Those become visible, or count once it has ended.
const maxDeferralGap = time.Second

// attachmentTracker starts empty in each session, since the slot has kept the attachments of all unpublished commits.
type attachmentTracker struct {
	// explained holds the last counts, without the deferred attachments.
	explained map[uint32]catalog.AttachmentCount
	countedAt time.Time
}

// computeLimit returns the number of invisible attachments that the last count and the removals since explain.
func (t *attachmentTracker) computeLimit(parentOID uint32, count catalog.AttachmentCount) int {
	last := t.explained[parentOID]
	return last.Invisible + max(0, last.Visible-count.Visible)
}

// findBriefAttachments returns the names of the tables that need a new Revision. counts is nil, or was read for the
// catalog of r.agreed after its inspection.
func (r *reconciler) findBriefAttachments(
	ctx context.Context, counts map[uint32]catalog.AttachmentCount,
) (map[string]bool, error) {
	inspected, tracker, isLocked := r.agreed.catalog, &r.attachments, map[uint32]bool{}
	if counts == nil {
		var batch pgx.Batch
		counts = inspected.QueueAttachmentCounts(&batch)
		if err := r.sendBatch(ctx, &batch); err != nil {
			return nil, err
		}
	}
	for oid, count := range counts {
		if count.Invisible <= tracker.computeLimit(oid, count) {
			continue
		}
		// A transaction can commit between any two statements.
		var batch pgx.Batch
		inspected.QueueLockedParents(&batch, isLocked)
		counts = inspected.QueueAttachmentCounts(&batch)
		inspected.QueueLockedParents(&batch, isLocked)
		if err := r.sendBatch(ctx, &batch); err != nil {
			return nil, err
		}
		break
	}
	tables, mayDefer := map[string]bool{}, time.Since(tracker.countedAt) < maxDeferralGap
	explained := map[uint32]catalog.AttachmentCount{}
	for table, details := range inspected.Details {
		for _, oid := range details.ParentOIDs {
			count := counts[oid]
			if limit := tracker.computeLimit(oid, count); isLocked[oid] && mayDefer {
				count.Invisible = min(count.Invisible, limit)
			} else if count.Invisible > limit && r.agreed.isExtended {
				tables[table] = true
			}
			explained[oid] = count
		}
	}
	tracker.explained, tracker.countedAt = explained, time.Now()
	return tables, nil
}

func (s *session) sendBatch(ctx context.Context, batch *pgx.Batch) error {
	if batch.Len() == 0 {
		return nil
	}
	return s.runStatement(ctx, func(ctx context.Context) error { return s.control.SendBatch(ctx, batch).Close() })
}
