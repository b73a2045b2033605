package stream_test

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// feedWithGap lacks the segment that follows gapIndex.
type feedWithGap struct {
	stream.Feed
	gapIndex freshness.CommitIndex
}

func (f feedWithGap) ReadChanges(after freshness.CommitIndex, visit func(change.Segment) bool) error {
	var gapErr error
	err := f.Feed.ReadChanges(after, func(segment change.Segment) bool {
		if segment.From <= f.gapIndex && f.gapIndex < segment.Through {
			gapErr = change.ErrTruncated
		}
		return gapErr == nil && visit(segment)
	})
	return cmp.Or(err, gapErr)
}

func TestFollowerPassesGapInsideUpstreamLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		upstream := c.newRelay("upstream", 2)
		upstream.publisher.FindFeed = func(*stream.Request) (stream.Feed, error) { return feedWithGap{Feed: upstream, gapIndex: 10}, nil }
		require.NoError(t, c.source.ReadChanges(2, func(segment change.Segment) bool {
			upstream.Append(segment)
			upstream.tracker.Advance(segment.Through, freshness.Watermark{})
			return true
		}))
		testenv.Serve(t, upstream.env, c.newFollower(upstream, stream.ResetNever, c.source).Run)

		r := c.newRelay("behind", 2)
		testenv.Serve(t, r.env, c.newFollower(r, stream.ResetToPosition, upstream).Run)
		time.Sleep(time.Second)
		require.EqualValues(t, 1, r.resetCount.Load())
		require.Less(t, r.computeAge(), 100*time.Millisecond)
	})
}
