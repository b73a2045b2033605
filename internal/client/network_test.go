package client

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The kernel closes the sockets of a killed process in the same way.
func TestClosedSocketDiscardsUnsentOutput(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	socket, err := newNetwork(nil).Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer func() { _ = accepted.Close() }()
	require.NoError(t, socket.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	_, _ = socket.Write(make([]byte, 64<<20))
	require.NoError(t, socket.Close())
	_, err = io.Copy(io.Discard, accepted)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
