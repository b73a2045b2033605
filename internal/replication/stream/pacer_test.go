package stream_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func TestCatchUpIsPacedOnlyWhileEverySubscriberCanWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		middle, leaf := c.newRelay("middle", 0), c.newRelay("bypassing", 0)
		middleFollower, leafFollower := c.newFollower(middle, stream.ResetToPosition, c.source), c.newFollower(leaf, stream.ResetToPosition, middle)
		var isBypassed atomic.Bool
		middleFollower.CanWait, leafFollower.CanWait = middle.publisher.CanSubscribersWait, isBypassed.Load
		testenv.Serve(t, middle.env, middleFollower.Run)
		testenv.Serve(t, leaf.env, leafFollower.Run)
		time.Sleep(time.Second)
		// One call applies 8 changes, which the source commits in 160 ms.
		c.valueBytes.Store(30 << 10)
		middle.env.InjectedLag.Store(12 * time.Second)
		isBypassed.Store(true)
		time.Sleep(14 * time.Second)
		middle.applyDelay.Store(int64(10 * time.Millisecond))
		middle.env.InjectedLag.Store(0)
		startPosition := middle.tracker.Load().Position
		time.Sleep(2 * time.Second)
		require.InDelta(t, 300, int(middle.tracker.Load().Position-startPosition), 30, "three times the source's 50 commits a second")

		isBypassed.Store(false)
		time.Sleep(time.Second)
		require.Less(t, leaf.computeAge(), 200*time.Millisecond)
	})
}
