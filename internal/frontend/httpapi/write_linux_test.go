package httpapi

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// probingCommitter reports a failure once its function has returned.
type probingCommitter func(commit.Connection)

func (p probingCommitter) NewSequence() commit.Sequence { return p }

func (p probingCommitter) Submit(request *commit.Request, onResult func(commit.Result)) {
	connection := request.Connection
	go func() {
		p(connection)
		onResult(commit.Result{Outcome: commit.OutcomeUnavailable})
	}()
}

func TestProbeRevealsCloseAndKeepsReplyIntact(t *testing.T) {
	t.Parallel()
	for _, isClosed := range []bool{false, true} {
		connections, isFinished := make(chan commit.Connection), make(chan struct{}, 1)
		committer := probingCommitter(func(connection commit.Connection) {
			connections <- connection
			<-isFinished
		})
		f := startFixture(t, wire.TCP{}, func(s *Server) { s.keyRoutes.Load().service.Committer = committer })
		t.Cleanup(func() { close(isFinished) })
		c := f.dialServer()
		go c.sendText(plainPut + strings.Repeat(plainGet, 1<<16))
		connection := <-connections
		require.Eventually(t, connection.MayHideClose, 10*time.Second, time.Millisecond)
		if isClosed {
			require.NoError(t, c.socket.Close())
		}
		for range 2 {
			require.Equal(t, !isClosed, connection.ProbePeer(math.MaxInt64, 10*time.Second, true))
		}
		isFinished <- struct{}{}
		if !isClosed {
			c.requireReplies(`^503 .*"UNAVAILABLE"`, "^404")
		}
	}
}
