package stream

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// countingFeed counts the segments that are read from it.
type countingFeed struct {
	Feed
	tail      *change.Tail
	readCount int
}

func (f *countingFeed) ReadChanges(after freshness.CommitIndex, visit func(change.Segment) bool) error {
	return f.tail.ReadChanges(after, func(segment change.Segment) bool {
		f.readCount++
		return visit(segment)
	})
}

func (f *countingFeed) appendSegment(changeCount int) (segment change.Segment) {
	_, segment.From = f.tail.GetBounds()
	segment.Through = segment.From
	for range changeCount {
		segment.Through++
		segment.Changes = segment.Changes.AppendSet(segment.Through, fmt.Append(nil, "price:", segment.Through), nil)
	}
	f.tail.Append(segment)
	return segment
}

func newSharedPartition(tailBytes int) (*partition, *countingFeed) {
	feed := &countingFeed{tail: change.NewTail(1, 1<<20)}
	shared := &partition{feed: feed, filter: change.Filter{Slots: keyspace.AllSlots.GetPart(0, 3)}, tail: change.NewTail(0, tailBytes)}
	shared.isShared.Store(true)
	return shared, feed
}

func TestPartitionScansFeedOnce(t *testing.T) {
	shared, feed := newSharedPartition(partitionTailBytes)
	for range 100 {
		added := feed.appendSegment(5)
		for range 10 {
			require.NoError(t, shared.extendSegment(&change.Segment{From: added.From, Through: added.From}, added.Through))
		}
	}
	require.Equal(t, 100, feed.readCount)
}

func TestPartitionServesAnyPosition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shared, feed := newSharedPartition(rapid.IntRange(0, 1000).Draw(t, "tailBytes"))
		var allChanges change.Batch
		for range 50 {
			added := feed.appendSegment(rapid.IntRange(1, 6).Draw(t, "changeCount"))
			allChanges = append(allChanges, added.Changes...)
			for range rapid.IntRange(0, 3).Draw(t, "readCount") {
				from := added.Through - min(added.Through-1, freshness.CommitIndex(rapid.IntRange(0, 40).Draw(t, "lag")))
				actual := change.Segment{From: from, Through: from}
				require.NoError(t, shared.extendSegment(&actual, added.Through))
				require.Equal(t, change.Segment{From: from, Through: added.Through, Changes: shared.filter.AppendMatches(nil, allChanges, from)}, actual)
			}
		}
	})
}
