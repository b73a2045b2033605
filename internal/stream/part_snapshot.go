package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	// maxAdvanceBytes bounds the changes by which a snapshot is advanced.
	maxAdvanceBytes = 256 << 20
	// advanceTimeout bounds the wait for each of those. The next attempt can then select another holder.
	advanceTimeout = 10 * time.Second
)

var errPartSent = errors.New("the snapshot is complete")

// sendPartSnapshot serves a Request with AwaitsIndex. It returns why the subscription ended.
func (s *publication) sendPartSnapshot(ctx context.Context, feed Feed) error {
	snapshot, err := feed.OpenSnapshot(s.request.Filter)
	if err != nil {
		return err
	}
	defer func() { _ = snapshot.Close() }()
	s.snapshotCount.Add(1)
	if err := s.sendFrame(kindSnapshotIndex, change.Segment{Through: snapshot.GetIndex()}); err != nil {
		return err
	}
	demand, demanded := s.demand.Watch()
	for ; demand.Index == 0; demand, demanded = s.demand.Watch() {
		select {
		case <-demanded:
		case <-s.conn.Closed():
			return s.conn.GetCloseCause()
		}
	}
	changedRows, err := s.readChangedRows(ctx, snapshot.GetIndex(), demand.Index)
	readRows := change.MergeRows(changedRows, snapshot.ReadRows)
	for err == nil {
		var rows change.Segment
		if rows.Changes, err = readRows(targetFrameBytes); errors.Is(err, io.EOF) {
			end := change.Segment{Through: max(snapshot.GetIndex(), demand.Index)}
			return cmp.Or(s.sendFrame(kindResetEnd, end), errPartSent)
		}
		if err = cmp.Or(err, s.waitForBandwidth(ctx, len(rows.Changes))); err == nil {
			err = s.sendFrame(kindResetRows, rows)
		}
	}
	return err
}

// readChangedRows returns the last change of each key after position and through target. Until the feed has reached
// target, it sends frames without rows, so the subscriber has no timeout of its own.
func (s *publication) readChangedRows(
	ctx context.Context, position, target freshness.CommitIndex,
) (change.RowReader, error) {
	lastChanges, byteCount := map[string]change.Change{}, 0
	for advancedAt := time.Now(); position < target && ctx.Err() == nil; {
		if err := s.checkFeedIsServed(); err != nil {
			return nil, err
		}
		waitCtx, cancel := context.WithTimeout(ctx, keepAliveInterval)
		s.tracker.WaitForPosition(waitCtx, position+1)
		cancel()
		segment := change.Segment{From: position, Through: position}
		err := s.partition.extendSegment(&segment, min(target, s.tracker.Load().Position))
		if byteCount += len(segment.Changes); byteCount > maxAdvanceBytes {
			return nil, fmt.Errorf("the changes from index=%d to %d exceed %d bytes", position, target, maxAdvanceBytes)
		} else if err = cmp.Or(err, s.sendFrame(kindResetRows, change.Segment{})); err != nil {
			return nil, err
		}
		for next := range segment.Changes.All() {
			if next.Index <= target {
				lastChanges[string(next.Key)] = next
			}
		}
		if segment.Through > position {
			position, advancedAt = segment.Through, time.Now()
		} else if time.Since(advancedAt) > advanceTimeout {
			return nil, fmt.Errorf("position=%d has stayed below index=%d for timeout=%v", position, target, advanceTimeout)
		}
	}
	var rows change.Batch
	for _, key := range slices.Sorted(maps.Keys(lastChanges)) {
		rows = rows.Append(lastChanges[key])
	}
	return func(int) (all change.Batch, _ error) {
		if all, rows = rows, nil; all == nil {
			return nil, io.EOF
		}
		return all, nil
	}, ctx.Err()
}
