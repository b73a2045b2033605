package wire_test

import (
	"bytes"
	"context"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// partialSocket takes half of each TryWrite into a buffer, and its Write blocks until the peer reads.
type partialSocket struct {
	net.Conn
	buffered []byte
	tryCount int
}

func (s *partialSocket) TryWrite(data []byte) (int, error) {
	s.buffered, s.tryCount = append(s.buffered, data[:len(data)/2]...), s.tryCount+1
	return len(data) / 2, nil
}

func (s *partialSocket) Write(data []byte) (int, error) {
	_, err := s.Conn.Write(append(s.buffered, data...))
	s.buffered = nil
	return len(data), err
}

type pipeNetwork struct {
	wire.Network
	socket net.Conn
}

func (n pipeNetwork) Dial(context.Context, string) (net.Conn, error) { return n.socket, nil }

func TestCorkedRepliesShareOneWriteThatNeverBlocks(t *testing.T) {
	for _, isEncrypted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			clientSocket, serverSocket := net.Pipe()
			partial, acceptor, dialer := &partialSocket{Conn: serverSocket}, &wire.Endpoint{}, &wire.Endpoint{Network: pipeNetwork{socket: clientSocket}}
			require.NoError(t, acceptor.AdoptClusterID("cluster"))
			guard, access := testenv.NewGuard(t)
			server := wire.NewServer(acceptor)
			var accepted *wire.Conn
			var calls []wire.Call
			server.Handle(wire.ServiceRead, func(_ context.Context, conn *wire.Conn) {
				accepted = conn
				wire.ServeCalls(conn, func(call wire.Call) { calls = append(calls, call) })
			})
			if isEncrypted {
				dialer.TLSConfig = access.TLSConfig
				go guard.RequireTLS(server.ServeSocket)(t.Context(), partial)
			} else {
				go server.ServeSocket(t.Context(), partial)
			}
			caller, err := dialer.DialCaller(t.Context(), "", wire.ServiceRead)
			require.NoError(t, err)
			defer caller.Close()

			const callCount, corkedCount = 30, 10
			buildReply := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 10_000) }
			// The caller stops reading its socket at the first reply.
			replies := make(chan []byte)
			for range callCount {
				_, err := caller.StartCall(wire.FirstServiceMethod, nil, func(payload []byte, _ error) { replies <- bytes.Clone(payload) })
				require.NoError(t, err)
			}
			synctest.Wait()
			for start := 0; start < callCount; start += corkedCount {
				accepted.Cork()
				for i := start; i < start+corkedCount; i++ {
					calls[i].Reply(wire.EncodeBytes(buildReply(i)))
					synctest.Wait()
				}
				accepted.Uncork()
			}
			require.Equal(t, 1, partial.tryCount)
			for i := range callCount {
				require.Equal(t, buildReply(i), <-replies)
			}
		})
	}
}
