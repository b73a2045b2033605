package stream_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/stream"
)

// malformedFeed gives each change an index outside its segment while isMalformed is set.
type malformedFeed struct {
	stream.Feed
	isMalformed *atomic.Bool
}

func (f malformedFeed) ReadChanges(after freshness.CommitIndex, visit func(change.Segment) bool) error {
	return f.Feed.ReadChanges(after, func(segment change.Segment) bool {
		if f.isMalformed.Load() {
			segment.Changes = change.Batch(nil).AppendSet(segment.Through+1<<20, []byte("a:b"), nil)
		}
		return visit(segment)
	})
}

func TestUndecodableFrameIsNamedUntilTheStreamResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isMalformed atomic.Bool
		c := startSource(t, func(feed stream.Feed) stream.Feed { return malformedFeed{feed, &isMalformed} })
		failures := &c.startRelay("first", c.source).env.DecodeFailures
		require.Empty(t, failures.DescribeWait())
		isMalformed.Store(true)
		for range 20 {
			time.Sleep(370 * time.Millisecond)
			synctest.Wait()
			require.Regexp(t, "upstream=source .*malformed", failures.DescribeWait())
		}
		isMalformed.Store(false)
		time.Sleep(10 * time.Second)
		require.Empty(t, failures.DescribeWait())
	})
}
