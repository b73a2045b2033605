package stream_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// gatedSink counts each large segment, and then waits for isOpen to close.
type gatedSink struct {
	stream.Sink
	largeCount *atomic.Int64
	isOpen     chan struct{}
}

func (s gatedSink) ApplySegment(segment change.Segment) error {
	if len(segment.Changes) > 1<<20 {
		s.largeCount.Add(1)
		<-s.isOpen
	}
	return nil
}

func TestFollowersShareOneBufferForLargeSegments(t *testing.T) {
	const followerCount, segmentBytes = 12, 4 << 20
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		c.source.SetMaxBytes(64 << 20)
		r, buffer := c.newRelay("builder", 0), &stream.SharedBuffer{MaxBytes: 4 * segmentBytes}
		sink := gatedSink{Sink: r, largeCount: new(atomic.Int64), isOpen: make(chan struct{})}
		var trackers []*freshness.Tracker
		var runs []func(context.Context) error
		for range followerCount {
			follower := c.newFollower(r, stream.ResetToPosition, c.source)
			follower.Sink, follower.Tracker, follower.SharedBuffer = sink, freshness.NewTracker(1), buffer
			trackers, runs = append(trackers, follower.Tracker), append(runs, follower.Run)
		}
		testenv.Serve(t, r.env, runs...)
		time.Sleep(time.Second + time.Millisecond)
		c.valueBytes.Store(segmentBytes)
		time.Sleep(20 * time.Millisecond)
		c.valueBytes.Store(0)
		time.Sleep(5 * time.Second)
		heldCount := sink.largeCount.Load()
		close(sink.isOpen)
		require.Positive(t, heldCount)
		require.LessOrEqual(t, heldCount*segmentBytes, int64(buffer.MaxBytes+segmentBytes))
		time.Sleep(time.Second)
		require.EqualValues(t, followerCount, sink.largeCount.Load())
		for _, tracker := range trackers {
			require.Less(t, tracker.Load().ComputeAge(r.env.Clock.Now()), time.Second)
		}
	})
}
