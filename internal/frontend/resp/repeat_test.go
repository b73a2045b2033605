package resp

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

// sharedFillReader outlasts the deadline of a read, as a cache does if that joins the fill of another read.
type sharedFillReader struct{ lookup.Reader }

func (r sharedFillReader) ReadPending(ctx context.Context, batch *lookup.Batch) {
	time.Sleep(800 * time.Millisecond)
	r.Reader.ReadPending(context.WithoutCancel(ctx), batch)
}

func TestRepeatThatJoinsSlowFillIsAnsweredInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, simnet.New(), 1, func(server *Server) { server.reader = sharedFillReader{server.reader} })
		f.cache.SetBehavior(fakecache.Behavior{GetReadDelay: delayKeys(time.Millisecond, "price"), GetCommitDelay: delayCommits(2300 * time.Millisecond)})
		c, startedAt := f.dialClient(), time.Now()
		replies := c.runCommands("SET price:a 1", "GET price:a")
		require.Less(t, time.Since(startedAt), 3*time.Second)
		require.Equal(t, "OK", replies[0])
		require.Contains(t, replies[1], "-STALE")
		require.Equal(t, "1", c.runCommand("GET price:a"))
	})
}
