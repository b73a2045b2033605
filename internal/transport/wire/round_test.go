package wire

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/transport/eventloop"
)

// taskQueue is a roundScheduler whose round the test ends.
type taskQueue chan eventloop.Task

func (q taskQueue) RunAfterRound(task eventloop.Task, _ bool) bool {
	q <- task
	return true
}

// tryingSocket is a TryWriter on every platform.
type tryingSocket struct{ net.Conn }

func (s tryingSocket) TryWrite(data []byte) (int, error) { return s.Write(data) }

func TestOnlySmallRepliesWaitForTheRound(t *testing.T) {
	listener, err := TCP{}.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	endpoint, tasks := &Endpoint{}, make(taskQueue, 1)
	require.NoError(t, endpoint.AdoptClusterID("cluster"))
	server := NewServer(endpoint)
	server.Handle(ServiceClient, func(ctx context.Context, conn *Conn) {
		conn.rounds = tasks
		serveTestCalls(ctx, conn)
	})
	go func() {
		if socket, err := listener.Accept(); err == nil {
			server.ServeSocket(t.Context(), tryingSocket{socket})
		}
	}()
	conn, err := (&Endpoint{Network: TCP{}}).Dial(t.Context(), listener.Addr().String(), ServiceClient)
	require.NoError(t, err)
	defer conn.Close()

	for _, byteCount := range []int{8, maxPostponedBytes} {
		// The first byte is the ID of the call.
		request := append([]byte{1}, make([]byte, byteCount)...)
		require.NoError(t, conn.Write(methodEcho, EncodeBytes(request)))
		if byteCount < maxPostponedBytes {
			task := <-tasks
			require.Positive(t, (*Conn)(task.(*flushTask)).GetBacklogBytes())
			task.RunTask()
		}
		_, reply, err := conn.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, request, reply)
		require.Empty(t, tasks)
	}
}
