package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDetachedConnectionIsProbedSeldom(t *testing.T) {
	server := newConnPair(t).server
	server.DetachInput()
	isEnabled, err := unix.GetsockoptInt(int(server.descriptor), unix.SOL_SOCKET, unix.SO_KEEPALIVE)
	require.NoError(t, err)
	require.NotZero(t, isEnabled)
	idleSeconds, err := unix.GetsockoptInt(int(server.descriptor), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
	require.NoError(t, err)
	require.Equal(t, detachedKeepAliveIdle, time.Duration(idleSeconds)*time.Second)
}
