package storage

import (
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// A segment above largeSegmentBytes is a bulk transaction. Every later commit waits while it is applied, and most of
// that time would go to page faults (journal/large-transactions.md).
const largeSegmentBytes = 8 << 20

// ApplySegment implements stream.Sink. Readers see all of the segment or none of it. It retains
// the segment and does not sync. An invalid segment is refused without effect; any other error is a
// failure of the Store.
func (s *Store) ApplySegment(segment change.Segment) error {
	g, err := s.acquireGeneration()
	if err != nil {
		return err
	}
	defer g.release()
	if err := validateSegment(segment, g.getPosition()); err != nil || segment.Through == segment.From {
		return err
	}
	return s.failure.record(g.applySegment(segment))
}

func validateSegment(segment change.Segment, position freshness.CommitIndex) error {
	if segment.From != position || segment.Through > freshness.MaxCommitIndex {
		return fmt.Errorf("segment from=%d through=%d does not continue position=%d", segment.From, segment.Through, position)
	}
	if len(segment.Changes) > maxRecordBytes {
		return fmt.Errorf("segment of length=%d exceeds the limit of %d bytes", len(segment.Changes), maxRecordBytes)
	}
	for next := range segment.Changes.All() {
		if err := validateChange(&next); err != nil {
			return err
		}
	}
	return segment.Validate()
}

func (g *generation) applySegment(segment change.Segment) error {
	g.writerSemaphore <- struct{}{}
	defer func() { <-g.writerSemaphore }()
	isFileComplete, err := g.log.append(segment)
	if err != nil {
		return fmt.Errorf("append to the change log: %w", err)
	}
	g.deletes.recordDeletes(segment.Changes)
	g.rowCache.applyChanges(segment.Changes)
	g.tail.Append(segment)
	g.getActiveMemtable().addSegment(segment)
	return g.startBackgroundWork(len(segment.Changes), isFileComplete)
}
