package delivery

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Only the answer to a probe replaces a window update that is lost.
func TestClosedWindowIsProbedEachSecond(t *testing.T) {
	p := newConnPair(t)
	window, waitEnded := Window{Conn: p.server}, make(chan error, 1)
	require.NoError(t, window.WaitForSpace(t.Context(), 1))
	writtenCount := p.fillSocket(t)
	go func() { waitEnded <- window.WaitForSpace(t.Context(), 1) }()
	isEnabledWithOneSecond := func() (isSet bool) {
		_ = p.server.socket.raw.Control(func(fd uintptr) {
			isEnabled, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE)
			idleSeconds, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
			intervalSeconds, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPINTVL)
			isSet = isEnabled == 1 && idleSeconds == 1 && intervalSeconds == 1
		})
		return isSet
	}
	require.Eventually(t, isEnabledWithOneSecond, 15*time.Second, time.Millisecond)
	_, err := io.CopyN(io.Discard, p.client, writtenCount)
	require.NoError(t, err)
	require.NoError(t, <-waitEnded)
}
