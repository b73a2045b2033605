package resp

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestBacklogDelaysLabelByLessThanDeliveryReserve(t *testing.T) {
	t.Parallel()
	committer := make(manualCommitter, 1)
	f := newFixture(t, wire.TCP{}, 1, func(s *Server) { s.service.Committer = committer })
	tail := strings.Repeat("SET rec:tail 1\r\n", 1<<16)
	poller := testenv.Poller{Timeout: 30 * time.Second, Interval: 10 * time.Millisecond}
	// A busy machine can delay any one reply. Without the limit, each waits for the next write's timeout.
	poller.WaitUntil(t, "a result of FGET arrived within the delivery reserve", func() bool {
		c := f.dialClient()
		defer func() { _ = c.socket.Close() }()
		go func() {
			_, err := io.WriteString(c.socket, "SET price:held 1\r\nFGET stock:a\r\n"+tail)
			for err == nil {
				_, err = io.WriteString(c.socket, tail)
			}
		}()
		first := <-committer
		poller.WaitUntil(t, "the socket had a backlog", first.MayHideClose)
		committedAt := time.Now()
		first.onResult(commit.Result{Outcome: commit.OutcomeCommitted, Index: 7})
		replies := c.readReplies(2)
		if replies[0] != "OK" {
			return false
		}
		require.Contains(t, replies[1], "fresh")
		return time.Since(committedAt) < f.env.Config.Load().Cache.DeliveryReserve
	})
}
