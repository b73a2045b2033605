package resp

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/transport/delivery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestLastReplyOfPipelineUnlocksReceiveBuffer(t *testing.T) {
	t.Parallel()
	const writeCount = 20
	committer := make(manualCommitter, writeCount)
	c := newFixture(t, wire.TCP{}, 1, func(s *Server) { s.service.Committer = committer }).dialClient()
	c.sendCommands("SET price:held 1")
	first := <-committer
	raw, err := first.Connection.(*delivery.Conn).Conn.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	var descriptor int
	require.NoError(t, raw.Control(func(fd uintptr) { descriptor = int(fd) }))
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	require.NoError(t, err)
	if info.Rcv_wnd == 0 {
		t.Skip("TCP_INFO has no tcpi_rcv_wnd before Linux 6.2")
	}
	waitForLockFlags := func(expected int) {
		require.Eventually(t, func() bool {
			actual, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BUF_LOCK)
			return err == nil && actual == expected
		}, 10*time.Second, time.Millisecond, "expected SO_BUF_LOCK=%d", expected)
	}
	// Only a read that fills the input buffer starts a pipeline.
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, inputBufferBytes))
	c.sendRaw(strings.Repeat(encodeCommand("SET", "price:held", strings.Repeat("1", 2000)), writeCount))
	waitForLockFlags(unix.SOCK_RCVBUF_LOCK)
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1))
	first.onResult(commit.Result{Outcome: commit.OutcomeCommitted})
	for range writeCount {
		(<-committer).onResult(commit.Result{Outcome: commit.OutcomeCommitted})
	}
	waitForLockFlags(0)
}
