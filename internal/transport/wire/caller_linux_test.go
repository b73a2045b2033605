//go:build !race && (amd64 || arm64)

package wire

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func dialTCPCaller(t *testing.T, handler Handler) *Caller {
	listener, err := TCP{}.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	endpoint := &Endpoint{Network: TCP{}}
	require.NoError(t, endpoint.AdoptClusterID("cluster"))
	server := NewServer(endpoint)
	server.Handle(ServiceClient, handler)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { server.Serve(t.Context(), listener) })
	caller, err := endpoint.DialCaller(t.Context(), listener.Addr().String(), ServiceClient)
	require.NoError(t, err)
	t.Cleanup(caller.Close)
	return caller
}

// Without the option, Linux acknowledges the first input of a connection at once, and so all input after a pause.
func TestCallerDelaysAcknowledgements(t *testing.T) {
	requests := make(chan struct{})
	caller := dialTCPCaller(t, func(ctx context.Context, conn *Conn) {
		_, _, _ = conn.ReadFrame()
		close(requests)
		<-ctx.Done()
	})
	raw, err := caller.transport.(TCPSocket).SyscallConn()
	require.NoError(t, err)
	// This also sends the handshake's acknowledgement, whose timer would otherwise reset the option.
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1))
	}))
	waitForInputSilence(t, raw)
	_, err = caller.StartCall(MethodStatus, nil, func([]byte, error) {})
	require.NoError(t, err)
	<-requests
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		isQuick, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK)
		require.NoError(t, err)
		require.Zero(t, isQuick)
	}))
}

// waitForInputSilence returns once a write of raw no longer makes the kernel delay acknowledgements by itself.
func waitForInputSilence(t *testing.T, raw syscall.RawConn) {
	require.Eventually(t, func() (isSilent bool) {
		_ = raw.Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			isSilent = err == nil && 1000*info.Last_data_recv > 2*info.Ato
		})
		return isSilent
	}, time.Minute, 10*time.Millisecond)
}

func TestPingStartsNoFlusher(t *testing.T) {
	caller := dialTCPCaller(t, serveTestCalls)
	_, err := caller.Call(t.Context(), MethodPing, nil)
	require.NoError(t, err)
	caller.mutex.Lock()
	defer caller.mutex.Unlock()
	require.Nil(t, caller.flushRequests)
}
