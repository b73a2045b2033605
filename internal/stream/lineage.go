package stream

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// conflictReportInterval separates two reports of one Follower.
const conflictReportInterval = time.Second

// conflictError ends a subscription whose upstream does not have a point of the subscriber's history.
type conflictError struct{ point freshness.LineagePoint }

func (e conflictError) Error() string {
	return fmt.Sprintf("the upstream has another history than this node at index=%d", e.point.Index)
}

// sendLineage precedes each frame, and follows the reading of its content.
func (s *publication) sendLineage() error {
	lineage := s.tracker.GetLineage()
	if lineage.GetLast() == s.sentLineage {
		return nil
	}
	s.sentLineage = lineage.GetLast()
	return s.conn.Write(kindLineage, encodeLineageFrame(lineage))
}

// followLineage checks a frame before it takes effect, and makes the Tracker's lineage cover it.
func (s *subscription) followLineage(frame *update) error {
	own, upstream, position := s.Tracker.GetLineage(), s.upstreamLineage, s.nextFrom
	// An empty index range repeats the subscriber's position, which the upstream may not have reached.
	upstreamPosition, advances := frame.watermarkIndex, frame.segment.Through > position
	if advances {
		upstreamPosition = max(upstreamPosition, frame.segment.Through)
	}
	point, hasConflict := own.FindConflict(position, upstream, upstreamPosition)
	s.hasConflict.Store(hasConflict)
	switch {
	case hasConflict:
		return conflictError{point}
	case own == nil && upstreamPosition < position: // The upstream's lineage is not complete through position.
	case upstream == nil && advances, own == nil, upstream.GetLast().Index > own.GetLast().Index:
		if upstream.GetLast() != own.GetLast() {
			s.Tracker.SetLineage(upstream)
		}
	}
	return nil
}

// HasConflict reports whether the last frame came from an upstream with another history. f may be nil.
func (f *Follower) HasConflict() bool { return f != nil && f.hasConflict.Load() }

func (s *supervisor) reportConflict(ctx context.Context, calls *sync.WaitGroup, conflict conflictError) {
	if s.host.ReportConflict != nil && time.Since(s.reportedAt) >= conflictReportInterval {
		s.reportedAt = time.Now()
		calls.Go(func() { s.host.ReportConflict(ctx, conflict.point) })
	}
}
