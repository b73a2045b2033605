package security

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
	"github.com/betterfield/freshpath/internal/transport/tlsconn"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// encodeIncompleteHello returns three records of a ClientHello that declares 64 KiB.
func encodeIncompleteHello() (records []byte) {
	for range 3 {
		records = append(append(records, 22, 3, 1, 0x40, 0), make([]byte, 1<<14)...)
	}
	copy(records[5:], []byte{1, 1, 0, 0})
	return records
}

func TestIncompleteHandshakesAreBoundedAndKeepNoClientOut(t *testing.T) {
	guard, _ := newTestGuard(t)
	for name, serve := range map[string]func(context.Context, net.Listener, *descriptors.ConnectionLimit){
		"tlsconn": func(ctx context.Context, listener net.Listener, limit *descriptors.ConnectionLimit) {
			wire.AcceptConnections(ctx, listener, limit, guard.RequireTLS(func(context.Context, net.Conn) {}))
		},
		"net/http": func(ctx context.Context, listener net.Listener, limit *descriptors.ConnectionLimit) {
			server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
				ctx, _ = guard.AdmitHTTPConnection(ctx, limit, conn)
				return ctx
			}}
			context.AfterFunc(ctx, func() { _ = server.Close() })
			_ = server.Serve(guard.WrapListener(listener))
		},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			var serving sync.WaitGroup
			t.Cleanup(serving.Wait)
			limit := descriptors.NewConnectionLimit(1 << 20)
			serving.Go(func() { serve(t.Context(), listener, limit) })
			hello, closedSockets := encodeIncompleteHello(), make(chan struct{}, 1)
			startedAt := time.Now()
			for range descriptors.MaxUnauthenticatedBytes/(helloInputFactor*len(hello)) + 1 {
				socket, err := net.Dial("tcp", listener.Addr().String())
				require.NoError(t, err)
				defer func() { _ = socket.Close() }()
				_, _ = socket.Write(hello)
				go func() {
					_, _ = io.Copy(io.Discard, socket)
					watch.SendSignal(closedSockets)
				}()
			}
			select {
			case <-closedSockets:
			case <-time.After(tlsconn.HandshakeTimeout - time.Second - time.Since(startedAt)):
				t.Fatalf("all connection_count=%d are still open", limit.CountConnections())
			}
			client, err := tls.Dial("tcp", listener.Addr().String(), guard.identity.clientConfig)
			require.NoError(t, err)
			require.NoError(t, client.Close())
		})
	}
}

func TestAbandonedHandshakeGetsNoKeyExchange(t *testing.T) {
	guard, _ := newTestGuard(t)
	clientEnd, serverEnd := net.Pipe()
	go func() { _ = tls.Client(clientEnd, guard.identity.clientConfig).Handshake() }()
	hello := make([]byte, 1<<14)
	byteCount, err := serverEnd.Read(hello)
	require.NoError(t, errors.Join(err, serverEnd.Close()))

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, dialed.Close())
	accepted, err := listener.Accept()
	require.NoError(t, err)
	_, _ = io.Copy(io.Discard, accepted)
	_, _, err = guard.AcceptTLS(descriptors.NewConnectionLimit(1).AdmitSocket(t.Context(), accepted), accepted, hello[:byteCount])
	require.ErrorContains(t, err, "before its handshake began")
}
