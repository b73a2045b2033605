package resp

import (
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// pendingWrite is a submission whose result the test gives.
type pendingWrite struct {
	commit.Connection
	onResult func(commit.Result)
}

// manualCommitter passes on the submissions of the key price:held. No other gets a result.
type manualCommitter chan pendingWrite

func (m manualCommitter) NewSequence() commit.Sequence { return m }

func (m manualCommitter) Submit(request *commit.Request, onResult func(commit.Result)) {
	if string(request.Writes[0].Key) == "price:held" {
		m <- pendingWrite{request.Connection, onResult}
	}
}

// sendBeforeBacklog sends head, and other writes behind it until the test ends.
func sendBeforeBacklog(t *testing.T, head string) (*client, []pendingWrite) {
	committer := make(manualCommitter, 2)
	c := newFixture(t, wire.TCP{}, 1, func(s *Server) { s.service.Committer = committer }).dialClient()
	go func() {
		tail := strings.Repeat("SET rec:tail 1\r\n", 1<<16)
		_, err := io.WriteString(c.socket, head+tail)
		for err == nil {
			_, err = io.WriteString(c.socket, tail)
		}
	}()
	var writes []pendingWrite
	for range strings.Count(head, "price:held") {
		writes = append(writes, <-committer)
	}
	// Without a backlog, a probe needs no output.
	require.Eventually(t, func() bool { return !writes[0].ProbePeer(math.MaxInt64, 20*time.Millisecond, false) }, 10*time.Second, time.Millisecond)
	return c, writes
}

func TestProbeRevealsCloseOfFirstWrite(t *testing.T) {
	t.Parallel()
	c, writes := sendBeforeBacklog(t, "SET price:held 1\r\n")
	require.NoError(t, c.socket.Close())
	require.False(t, writes[0].ProbePeer(math.MaxInt64, time.Minute, true))
	require.True(t, writes[0].HasPeerClosed())
}

func TestProbesKeepRepliesIntact(t *testing.T) {
	t.Parallel()
	for command, expected := range map[string]string{"SET price:held 1": "OK", "DEL price:held": "0", "SETNX price:held 1": "1", "FCOMMIT DEL price:held": "7"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			c, writes := sendBeforeBacklog(t, command+"\r\nFCOMMIT IFVERSION price:a 0 SET price:held 2\r\n")
			require.True(t, writes[0].ProbePeer(math.MaxInt64, time.Minute, true))
			writes[0].onResult(commit.Result{Outcome: commit.OutcomeCommitted, Index: 7})
			require.True(t, writes[1].ProbePeer(math.MaxInt64, time.Minute, false), "the end of the first reply serves a write without a prefix")
			writes[1].onResult(commit.Result{Outcome: commit.OutcomeUnavailable, Reason: "refused"})
			require.Equal(t, []string{expected}, c.readReplies(1))
			require.Regexp(t, "^-(UNAVAILABLE|UNKNOWN) ", c.readReplies(1)[0])
		})
	}
}

func TestFailureAfterPrefixEndsConnection(t *testing.T) {
	t.Parallel()
	c, writes := sendBeforeBacklog(t, "SET price:held 1\r\n")
	require.True(t, writes[0].ProbePeer(math.MaxInt64, time.Minute, true))
	writes[0].onResult(commit.Result{Outcome: commit.OutcomeUnavailable})
	c.requireClosed()
}

// The leader holds the cache's other writes for as long as this probe takes.
func TestProbeWithoutPossibleOutputEndsBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	c, writes := sendBeforeBacklog(t, "SET price:held 1 NX\r\n")
	require.False(t, writes[0].ProbePeer(math.MaxInt64, time.Minute, true))
	writes[0].onResult(commit.Result{Outcome: commit.OutcomeCommitted, Index: 7})
	require.Equal(t, []string{"OK"}, c.readReplies(1), "the write has reached service.RequestTimeout")
}
