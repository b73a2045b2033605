package resp

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

// sharedFillReader waits as a cache does for a read that joins the slow fill of another (cache.TestReadEndsAtItsOwnDeadline).
type sharedFillReader struct{ lookup.Reader }

func (r sharedFillReader) ReadPending(ctx context.Context, batch *lookup.Batch) {
	if watch.Sleep(ctx, 800*time.Millisecond) {
		r.Reader.ReadPending(ctx, batch)
	}
	batch.RefusePending("the read's deadline has passed")
}

func TestRepeatThatJoinsSlowFillIsAnsweredInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, simnet.New(), 1, func(server *Server) {
			server.service.Reader = sharedFillReader{server.service.Reader}
		})
		f.cache.SetBehavior(fakecache.Behavior{GetReadDelay: delayKeys(time.Millisecond, "price"), GetCommitDelay: delayCommits(2300 * time.Millisecond)})
		c, startedAt := f.dialClient(), time.Now()
		replies := c.runCommands("SET price:a 1", "GET price:a")
		require.Less(t, time.Since(startedAt), 3*time.Second)
		require.Equal(t, "OK", replies[0])
		require.Contains(t, replies[1], "-STALE")
		require.Equal(t, "1", c.runCommand("GET price:a"))
	})
}
