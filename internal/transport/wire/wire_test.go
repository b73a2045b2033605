package wire

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/simnet"
)

const (
	methodEcho = FirstServiceMethod + iota
	methodFail
	methodHold
	methodUnknown
)

func serveTestCalls(_ context.Context, conn *Conn) {
	ServeCalls(conn, func(call Call) {
		switch call.Method {
		case methodEcho, MethodRead:
			call.ReplyInline(EncodeBytes(call.Payload))
		case methodFail:
			call.Fail(errors.New("rejected call"))
		case methodUnknown:
			call.FailUnknownMethod()
		}
	})
}

func startServer(t *testing.T, clusterID string) (network *simnet.Network, stop func()) {
	network = simnet.New()
	endpoint := &Endpoint{Network: network}
	require.NoError(t, endpoint.AdoptClusterID(clusterID))
	server := NewServer(endpoint)
	server.Handle(ServiceRead, serveTestCalls)
	server.Handle(ServiceClient, serveTestCalls)
	ctx, cancel := context.WithCancel(t.Context())
	listener, err := network.Listen(ctx, "server")
	require.NoError(t, err)
	go server.Serve(ctx, listener)
	return network, cancel
}

func TestCallsOverlapAndFailWithTheirConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, stop := startServer(t, "cluster")
		caller, err := (&Endpoint{Network: network}).DialCaller(t.Context(), "server", ServiceRead)
		require.NoError(t, err)
		heldOutcomes := make(chan error, 1)
		_, err = caller.StartCall(methodHold, nil, func(_ []byte, err error) { heldOutcomes <- err })
		require.NoError(t, err)
		for _, size := range []int{1, readBufferBytes, 5 << 20} {
			request := bytes.Repeat([]byte{byte(size)}, size)
			reply, err := caller.Call(t.Context(), methodEcho, EncodeBytes(request))
			require.NoError(t, err)
			require.True(t, bytes.Equal(request, reply))
		}
		_, err = caller.Call(t.Context(), methodFail, nil)
		require.Equal(t, RemoteError("rejected call"), err)

		stop()
		err = <-heldOutcomes
		require.Error(t, err)
		require.NotErrorIs(t, err, ErrNotSent)
		_, err = caller.Call(t.Context(), methodEcho, nil)
		require.ErrorIs(t, err, ErrNotSent)
	})
}

func TestHandshakeAdoptsAndChecksClusterID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _ := startServer(t, "first")
		var savedID string
		endpoint := &Endpoint{Network: network, SaveClusterID: func(id string) error { savedID = id; return nil }}
		conn, err := endpoint.Dial(t.Context(), "server", ServiceRead)
		require.NoError(t, err)
		conn.Close()
		require.Equal(t, "first", savedID)

		_, err = endpoint.Dial(t.Context(), "server", ServiceCommit)
		require.ErrorContains(t, err, "is not offered")
		endpoint.Network, _ = startServer(t, "second")
		_, err = endpoint.Dial(t.Context(), "server", ServiceRead)
		require.ErrorIs(t, err, ErrClusterMismatch)
		endpoint.Network, _ = startServer(t, "")
		_, err = endpoint.Dial(t.Context(), "server", ServiceRead)
		require.ErrorContains(t, err, "has not joined")
	})
}

func TestSendFailsWhenPeerStopsReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, _ := net.Pipe()
		conn := newConn(socket)
		defer conn.Close()
		var err error
		for sentBytes := 0; err == nil && sentBytes < 4*maxBacklogBytes; sentBytes += 1 << 20 {
			err = conn.Send(methodEcho, EncodeBytes(make([]byte, 1<<20)))
		}
		require.ErrorIs(t, err, ErrBacklogged)
	})
}

// replayedSocket reads recorded input and discards its output.
type replayedSocket struct {
	net.Conn
	input io.Reader
}

func (s replayedSocket) Read(data []byte) (int, error) { return s.input.Read(data) }
func (replayedSocket) Write(data []byte) (int, error)  { return len(data), nil }
func (replayedSocket) Close() error                    { return nil }

func FuzzServeSocket(f *testing.F) {
	hello := `{"version":5,"service":"read","service_versions":{"min":1,"max":1}}`
	f.Add(slices.Concat([]byte{MagicByte, byte(len(hello)), 0, 0, 0, 0}, []byte(hello), []byte{2, 0, 0, 0, byte(methodEcho), 1, 'x'}))
	f.Add([]byte{MagicByte, 0xFF, 0xFF, 0xFF, 0xFF, 0})
	server := NewServer(joinCluster(f, &Endpoint{}))
	server.Handle(ServiceRead, serveTestCalls)
	server.Handle(ServiceClient, serveTestCalls)
	f.Fuzz(func(t *testing.T, input []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		server.ServeSocket(ctx, replayedSocket{input: bytes.NewReader(input)})
		require.NoError(t, ctx.Err(), "the server must finish at the end of its input")
	})
}

func TestAlarmFiresOnceAndLeavesCallOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, stop := startServer(t, "cluster")
		caller, err := (&Endpoint{Network: network}).DialCaller(t.Context(), "server", ServiceRead)
		require.NoError(t, err)
		startedAt, outcomes := time.Now(), make(chan error, 4)
		for _, delay := range []time.Duration{time.Second, 10 * time.Millisecond} {
			_, err = caller.StartCallWithAlarm(methodHold, nil, func(_ []byte, err error) { outcomes <- err }, startedAt.Add(delay))
			require.NoError(t, err)
		}
		for _, expected := range []time.Duration{10 * time.Millisecond, time.Second} {
			require.ErrorIs(t, <-outcomes, ErrOverdue)
			require.Equal(t, expected, time.Since(startedAt))
		}
		caller.RaiseAlarms()
		stop()
		for range 2 {
			require.ErrorContains(t, <-outcomes, "lost")
		}
	})
}

func TestReusedSlotIgnoresEarlierCall(t *testing.T) {
	var table callTable
	first, _ := table.add(openCall{callback: func([]byte, error) {}})
	require.NotNil(t, table.remove(first))
	second, _ := table.add(openCall{callback: func([]byte, error) {}})
	require.Len(t, table.slots, 1)
	require.Nil(t, table.remove(first))
	require.NotNil(t, table.remove(second))
}

func TestAcceleratedSocketCarriesLargeWriteAndEnd(t *testing.T) {
	listener, err := TCP{}.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	writer, err := TCP{}.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	reader, expected := AccelerateSocket(accepted), make([]byte, 16<<20)
	_, _ = rand.Read(expected)
	go func() {
		_, _ = writer.Write(expected)
		_ = writer.Close()
	}()
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
	require.NoError(t, reader.Close())
	_, err = reader.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}
