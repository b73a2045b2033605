package client

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleSocketIsProbedSeldom(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	socket, err := newNetwork(nil).Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer func() { _ = socket.Close() }()
	raw, err := socket.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		isEnabled, err := syscall.GetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_KEEPALIVE)
		require.NoError(t, err)
		require.NotZero(t, isEnabled)
		idleSeconds, err := syscall.GetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_KEEPIDLE)
		require.NoError(t, err)
		require.Equal(t, keepAliveIdle, time.Duration(idleSeconds)*time.Second)
	}))
}
