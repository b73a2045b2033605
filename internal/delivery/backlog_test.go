package delivery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runBacklog reads a socket that always holds unreadTurns buffers, and returns the time until shedding
// began, or duration.
func runBacklog(b *backlog, unreadTurns int, ownWork, otherWork, duration time.Duration) time.Duration {
	startedAt := time.Now()
	for !b.isShedding && time.Since(startedAt) < duration {
		time.Sleep(ownWork)
		if b.recordFullRead(100, func() int { return 100 * unreadTurns }) {
			yieldedAt := time.Now()
			time.Sleep(otherWork)
			b.recordWait(yieldedAt, time.Now())
		}
	}
	return min(duration, time.Since(startedAt))
}

func TestOnlyLastingBacklogIsShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turn = 10 * time.Millisecond
		var b backlog
		require.Equal(t, time.Minute, runBacklog(&b, 1000, turn, 0, time.Minute), "a bulk reader on an idle node")
		b.recordEmptySocket()
		require.Equal(t, time.Minute, runBacklog(&b, 4, 0, turn, time.Minute), "a short backlog")
		runBacklog(&b, 4, 0, 5*time.Second, time.Second)
		require.Equal(t, time.Minute, runBacklog(&b, 4, 0, turn, time.Minute), "after a pause")

		b.recordEmptySocket()
		require.InDelta(t, backlogTolerance+maxInputWait, runBacklog(&b, 20, 0, turn, time.Minute), float64(2*turn))
		b.recordEmptySocket()
		require.False(t, b.isShedding)
		require.InDelta(t, maxInputWait, runBacklog(&b, 20, 0, turn, time.Minute), float64(2*turn), "soon after shedding")
		b.recordEmptySocket()
		time.Sleep(backlogTolerance)
		require.Greater(t, runBacklog(&b, 20, 0, turn, time.Minute), backlogTolerance, "long after shedding")
	})
}
