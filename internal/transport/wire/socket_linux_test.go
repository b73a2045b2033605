//go:build !race && (amd64 || arm64)

package wire

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/transport/eventloop"
)

// callbackReceiver reads until the socket is empty, and calls onRead after each read.
type callbackReceiver struct {
	buffer [64]byte
	onRead func(byteCount int)
}

func (r *callbackReceiver) AcquireBuffer() []byte { return r.buffer[:] }

func (r *callbackReceiver) ConsumeInput(byteCount int) ReceiveStep {
	r.onRead(byteCount)
	return StepRead
}

func TestEndlessShortReadsLeaveTheLoop(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	var group eventloop.Group
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	connectPeer := func(onInput func(peer net.Conn)) net.Conn {
		peer, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		socket := AccelerateSocket(group.Adopt(accepted.(*net.TCPConn)))
		t.Cleanup(func() { _, _ = peer.Close(), socket.Close() })
		var hasStarted atomic.Bool
		receiver := &callbackReceiver{onRead: func(byteCount int) {
			if hasStarted.Store(true); byteCount > 0 {
				onInput(peer)
			}
		}}
		readers.Go(func() { assert.Error(t, ReceiveInput(socket, receiver, nil)) })
		require.Eventually(t, hasStarted.Load, 10*time.Second, time.Millisecond)
		return peer
	}
	var isBusy, isServed atomic.Bool
	busyPeer := connectPeer(func(peer net.Conn) {
		isBusy.Store(true)
		_, _ = peer.Write([]byte{1})
	})
	otherPeer := connectPeer(func(net.Conn) { isServed.Store(true) })
	_, _ = busyPeer.Write([]byte{1})
	require.Eventually(t, isBusy.Load, 10*time.Second, time.Millisecond)
	_, _ = otherPeer.Write([]byte{1})
	require.Eventually(t, isServed.Load, 5*time.Second, time.Millisecond)
}
