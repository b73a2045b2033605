package postgres

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

func TestBatchingConnWakesForOneByteAfterPolling(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	conn, err := wrapWithBatching((&net.Dialer{}).DialContext)(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	sender, err := listener.Accept()
	require.NoError(t, err)
	receiver, buffer := conn.(*batchingConn), make([]byte, 16)
	require.NoError(t, receiver.raw.Control(func(descriptor uintptr) { require.NoError(t, receiver.setPolling(int(descriptor), true)) }))

	time.AfterFunc(50*time.Millisecond, func() { _, _ = sender.Write([]byte("x")) })
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(pgtest.WaitTimeout)))
	byteCount, err := receiver.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, "x", string(buffer[:byteCount]))

	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err = receiver.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, sender.Close())
	require.NoError(t, receiver.SetReadDeadline(time.Time{}))
	_, err = receiver.Read(buffer)
	require.ErrorIs(t, err, io.EOF)
}
