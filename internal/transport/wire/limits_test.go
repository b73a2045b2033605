package wire

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/simnet"
)

func dialLimitedServer(t *testing.T, handler Handler) (*Endpoint, *Conn) {
	network := simnet.New()
	server := NewServer(joinCluster(t, &Endpoint{}))
	server.maxConnections = 1
	server.Handle(ServiceClient, handler)
	listener, err := network.Listen(t.Context(), "server")
	require.NoError(t, err)
	go server.Serve(t.Context(), listener)
	dialer := &Endpoint{Network: network}
	conn, err := dialer.Dial(t.Context(), "server", ServiceClient)
	require.NoError(t, err)
	t.Cleanup(conn.Close)
	return dialer, conn
}

func TestConnectionLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer, _ := dialLimitedServer(t, serveTestCalls)
		_, err := dialer.Dial(t.Context(), "server", ServiceClient)
		require.ErrorContains(t, err, "rejected: max number of connections reached: limit=1")
	})
}

func TestClientFrameLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failures := make(chan error, 1)
		_, conn := dialLimitedServer(t, func(_ context.Context, conn *Conn) {
			_, _, err := conn.ReadFrame()
			failures <- err
		})
		_, err := conn.socket.Write([]byte{1, 0, 0, maxClientPayloadBytes >> 24, byte(MethodRead)})
		require.NoError(t, err)
		require.ErrorContains(t, <-failures, "frame length=50331649 exceeds the limit of 50331648 bytes")
	})
}

func TestUnreadRepliesCloseTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failures, reply := make(chan error, 1), make([]byte, 4<<20)
		_, conn := dialLimitedServer(t, func(_ context.Context, conn *Conn) {
			// The flusher can take one backlog before it blocks.
			for range 2*maxBacklogBytes/len(reply) + 4 {
				Call{conn: conn, id: 1}.Reply(EncodeBytes(reply))
			}
			failures <- conn.GetCloseCause()
		})
		require.ErrorIs(t, <-failures, ErrBacklogged)
		conn.Close()
	})
}

// replayingNetwork answers each dial with input.
type replayingNetwork struct {
	Network
	input []byte
}

func (n replayingNetwork) Dial(context.Context, string) (net.Conn, error) {
	return replayedSocket{input: io.Reader(bytes.NewReader(n.input))}, nil
}

// FuzzDialCaller covers the dialer's side of the handshake and of replies.
func FuzzDialCaller(f *testing.F) {
	hello := `{"version":2,"cluster_id":"cluster"}`
	f.Add(slices.Concat([]byte{byte(len(hello)), 0, 0, 0, 0}, []byte(hello), []byte{2, 0, 0, 0, byte(kindReply), 1, 'x'}))
	f.Add([]byte("-ERR max number of clients reached\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if caller, err := (&Endpoint{Network: replayingNetwork{input: input}}).DialCaller(ctx, "server", ServiceRead); err == nil {
			_, _ = caller.Call(ctx, methodEcho, nil)
			caller.Close()
		}
		require.NoError(t, ctx.Err(), "a call must finish at the end of the input")
	})
}
