package stream

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// partitionTailBytes covers the subscribers that are within a few frames of the foremost one.
const partitionTailBytes = 4 * targetFrameBytes

// partition is the part of a feed that one filter selects. All subscribers with that filter share it, so
// the feed is scanned once for each shard, however many nodes hold the shard.
type partition struct {
	feed     Feed
	filter   change.Filter
	isShared atomic.Bool

	mutex sync.Mutex
	tail  *change.Tail
	// scratch is reused, because a segment that grows by appends allocates five times its size.
	scratch change.Batch
}

// extendSegment adds the selected changes that follow segment, up to about target or the size of a frame.
func (p *partition) extendSegment(segment *change.Segment, target freshness.CommitIndex) error {
	if segment.Through >= target || p.isShared.Load() && p.extendFromTail(segment, target) {
		return nil
	}
	return p.extendFromFeed(segment, target)
}

// extendFromTail reports whether it has advanced segment. If not, extendFromFeed does, or finds the cause.
func (p *partition) extendFromTail(segment *change.Segment, target freshness.CommitIndex) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	start := segment.Through
	from, through := p.tail.GetBounds()
	if start < from {
		return false
	}
	if start > through {
		through = start
		p.tail.Reset(start)
	}
	if next := (change.Segment{From: through, Through: through, Changes: p.scratch}); through < target && p.extendFromFeed(&next, target) == nil {
		if cap(next.Changes) <= largeSegmentBytes {
			p.scratch, next.Changes = next.Changes[:0], slices.Clone(next.Changes)
		}
		p.tail.Append(next)
	}
	err := p.tail.ReadChanges(start, func(stored change.Segment) bool {
		segment.Changes, segment.Through = append(segment.Changes, stored.Changes.TrimThrough(segment.Through)...), stored.Through
		return len(segment.Changes) < targetFrameBytes
	})
	return err == nil && segment.Through > start
}

func (p *partition) extendFromFeed(segment *change.Segment, target freshness.CommitIndex) error {
	scannedBytes, start := 0, segment.Through
	err := p.feed.ReadChanges(start, func(stored change.Segment) bool {
		segment.Changes = p.filter.AppendMatches(segment.Changes, stored.Changes, segment.Through)
		segment.Through = stored.Through
		scannedBytes += len(stored.Changes)
		return stored.Through < target && len(segment.Changes) < targetFrameBytes && scannedBytes < maxScanBytes
	})
	if err == nil && segment.Through == start {
		return fmt.Errorf("change log ends at index=%d, below position=%d", start, target)
	}
	// A power loss can leave a gap inside the log. The subscriber must reach it, because only a
	// subscription that starts at the gap gets a reset.
	if segment.Through > start && errors.Is(err, change.ErrTruncated) {
		return nil
	}
	return err
}
