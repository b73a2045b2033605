package stream

import (
	"context"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
)

// localIndexTimeout bounds the wait for the local store to reach the index of a merged snapshot.
const localIndexTimeout = idleTimeout / 2

// mergedSnapshot has the rows of several parts. Each holder opens a snapshot at its own position, and advances it
// through its log to the highest of those.
type mergedSnapshot struct {
	index    freshness.CommitIndex
	readRows change.RowReader
	cancel   context.CancelFunc
}

func (s *mergedSnapshot) GetIndex() freshness.CommitIndex { return s.index }

func (s *mergedSnapshot) ReadRows(maxBytes int) (change.Batch, error) { return s.readRows(maxBytes) }

func (s *mergedSnapshot) Close() error {
	s.cancel()
	return nil
}

// SnapshotMerge opens merged snapshots outside a subscription.
type SnapshotMerge struct {
	mergedFeed
	allowsStale bool
	// LowestIndex is that of the part of the last snapshot that is furthest behind. Only allowsStale lets it differ
	// from the snapshot's index.
	LowestIndex freshness.CommitIndex
}

// NewSnapshotMerge selects the holders of filter.Slots. With allowsStale, it takes those with the highest positions,
// and a snapshot waits for no change, because a lost source can leave the shards at different indexes for good.
func (f PartialFeed) NewSnapshotMerge(
	ctx context.Context, filter change.Filter, allowsStale bool,
) (*SnapshotMerge, error) {
	merge := &SnapshotMerge{mergedFeed: mergedFeed{PartialFeed: f, ctx: ctx}, allowsStale: allowsStale}
	var err error
	merge.parts, err = f.Merger.selectParts(ctx, Request{Filter: filter}, func(status Status) bool {
		return !allowsStale && f.isCurrent(status)
	})
	return merge, err
}

// OpenSnapshot implements Feed.
func (f *mergedFeed) OpenSnapshot(filter change.Filter) (change.Snapshot, error) {
	return (&SnapshotMerge{mergedFeed: *f}).OpenSnapshot(filter)
}

// OpenSnapshot is as Feed.OpenSnapshot. The index lies between the positions of the local store before and after the
// call, so rows of that store which have not changed meanwhile describe the snapshot.
func (m *SnapshotMerge) OpenSnapshot(filter change.Filter) (_ change.Snapshot, err error) {
	if filter.ResolvesRows {
		return tablestatus.OpenResolvedSnapshot(m, filter)
	}
	// The store can be ahead of its Tracker.
	local, err := m.LocalStore.OpenSnapshot(filter)
	if err != nil {
		return nil, err
	}
	merged := &mergedSnapshot{index: local.GetIndex()}
	if err := local.Close(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(m.ctx)
	merged.cancel = cancel
	if err := m.openRows(ctx, filter, merged); err != nil {
		cancel()
		return nil, err
	}
	return merged, nil
}

func (m *SnapshotMerge) openRows(ctx context.Context, filter change.Filter, merged *mergedSnapshot) error {
	streams, indexes := make([]*partStream, len(m.parts)), make([]freshness.CommitIndex, len(m.parts))
	var group errgroup.Group
	for i, part := range m.parts {
		group.Go(func() (err error) {
			request := (&Request{Filter: filter}).narrowTo(part.slots)
			request.Reset, request.AwaitsIndex = ResetToSnapshot, true
			if streams[i], err = m.openPart(ctx, part, request); err != nil {
				return err
			}
			_, frame, err := streams[i].readUpdate(kindSnapshotIndex)
			indexes[i] = frame.segment.Through
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	merged.index = max(merged.index, slices.Max(indexes))
	waitCtx, cancel := context.WithTimeout(ctx, localIndexTimeout)
	defer cancel()
	if !m.GetTracker().WaitForPosition(waitCtx, merged.index) && !m.allowsStale {
		return fmt.Errorf("the local store has not reached index=%d within timeout=%v", merged.index, localIndexTimeout)
	}
	if err := m.selectIndexes(ctx, indexes, merged.index); err != nil {
		return err
	}
	readers := make([]change.RowReader, len(streams))
	for i, part := range streams {
		if err := part.sendProbe(indexes[i]); err != nil {
			return err
		}
		readers[i] = func(int) (change.Batch, error) { return part.readRows(indexes[i]) }
	}
	m.LowestIndex, merged.readRows = slices.Min(indexes), change.MergeRows(readers...)
	return nil
}

// selectIndexes raises the index of each part to target, or with allowsStale as far as its holder gets in time.
func (m *SnapshotMerge) selectIndexes(
	ctx context.Context, indexes []freshness.CommitIndex, target freshness.CommitIndex,
) error {
	var group errgroup.Group
	for i, part := range m.parts {
		if !m.allowsStale {
			indexes[i] = target
			continue
		}
		group.Go(func() error {
			position, err := m.Merger.waitForHolder(ctx, part, target)
			indexes[i] = min(max(indexes[i], position), target)
			return err
		})
	}
	return group.Wait()
}

// readRows is a change.RowReader of the rows at index.
func (p *partStream) readRows(index freshness.CommitIndex) (change.Batch, error) {
	kind, frame, err := p.readUpdate(kindResetRows, kindResetEnd)
	switch {
	case err != nil:
		return nil, err
	case kind == kindResetRows:
		return frame.segment.Changes, p.describeFailure(frame.segment.Changes.Validate())
	case frame.segment.Through != index:
		return nil, p.describeFailure(fmt.Errorf("snapshot index=%d, expected %d", frame.segment.Through, index))
	}
	if err := p.checkLineage(p.lineage, min(index, p.feed.GetTracker().Load().Position)); err != nil {
		return nil, err
	}
	return nil, io.EOF
}
