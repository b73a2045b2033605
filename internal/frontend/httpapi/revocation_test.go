package httpapi

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func TestRevocationClosesBusyAndIdleConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, access := testenv.NewGuard(t)
		kept, revoked := security.Credential{Name: "kept", IsAdmin: true}, security.Credential{Name: "revoked", IsAdmin: true}
		keptToken, revokedToken := kept.GenerateToken(), revoked.GenerateToken()
		guard.SetCredentials([]security.Credential{kept, revoked})
		canceledRequests := make(chan struct{}, 4)
		routes := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/endless" {
				<-request.Context().Done()
				canceledRequests <- struct{}{}
			}
		})
		network := simnet.New()
		f := startFixture(t, network, func(s *Server) { s.env.Guard, s.otherRoutes = guard, guard.WrapHandler(routes) })
		listener, err := network.Listen(t.Context(), "replica:2")
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		var serving sync.WaitGroup
		defer serving.Wait()
		defer cancel()
		serving.Go(func() { assert.NoError(t, ServeStreamingRoutes(ctx, f.env, listener, routes, 10)) })

		sendRequest := func(address, target, token string) net.Conn {
			socket, err := network.Dial(t.Context(), address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = socket.Close() })
			conn := tls.Client(socket, access.TLSConfig)
			_, err = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n", target, token)
			require.NoError(t, err)
			if target != "/endless" {
				reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
				require.NoError(t, err)
				require.NotEqual(t, http.StatusUnauthorized, reply.StatusCode)
				require.NoError(t, reply.Body.Close())
			}
			return conn
		}
		var keptConns, revokedConns []net.Conn
		for _, address := range []string{f.address, "replica:2"} {
			for _, target := range []string{"/endless", "/v1/status", "/v1/keys/rec:a"} {
				keptConns, revokedConns = append(keptConns, sendRequest(address, target, keptToken)), append(revokedConns, sendRequest(address, target, revokedToken))
			}
		}
		synctest.Wait()
		guard.SetCredentials([]security.Credential{kept})
		readUntilEnd := func(conn net.Conn) error {
			require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Second)))
			_, err := io.Copy(io.Discard, conn)
			return err
		}
		for _, conn := range revokedConns {
			require.NotErrorIs(t, readUntilEnd(conn), os.ErrDeadlineExceeded)
		}
		for _, conn := range keptConns {
			require.ErrorIs(t, readUntilEnd(conn), os.ErrDeadlineExceeded)
		}
		require.Len(t, canceledRequests, 2)
	})
}
