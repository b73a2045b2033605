package httpapi

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionLimit(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	LimitConnections(server.Config, 1)
	server.Start()
	t.Cleanup(server.Close)
	dialServer := func() net.Conn {
		socket, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		return socket
	}
	sendRequest := func(socket net.Conn) string {
		_, _ = io.WriteString(socket, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
		reply, err := http.ReadResponse(bufio.NewReader(socket), nil)
		if err != nil {
			return "closed"
		}
		defer func() { _ = reply.Body.Close() }()
		body, _ := io.ReadAll(reply.Body)
		return reply.Status + " " + string(body)
	}
	admitted, refused, dropped := dialServer(), dialServer(), dialServer()
	require.Equal(t, "closed", sendRequest(dropped))
	require.Regexp(t, "^503 .*max number of HTTP connections reached: limit=1", sendRequest(refused))
	require.Equal(t, "200 OK ", sendRequest(admitted))
	require.NoError(t, admitted.Close())
	require.Eventually(t, func() bool { return sendRequest(dialServer()) == "200 OK " }, 20*time.Second, 10*time.Millisecond)
}

func TestBodyMemoryLimit(t *testing.T) {
	var a api
	readBody := func(byteCount int) error {
		_, err := a.readBody(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/", strings.NewReader(strings.Repeat("v", byteCount))), maxJSONBytes)
		return err
	}
	const usedBytes = maxLargeBodyBytes - 2*maxInitialBodyBytes
	a.largeBodyBytes.Store(usedBytes)
	require.NoError(t, readBody(2*maxInitialBodyBytes))
	require.ErrorContains(t, readBody(2*maxInitialBodyBytes+1), "incomplete bodies of all clients exceed the limit")
	require.EqualValues(t, usedBytes, a.largeBodyBytes.Load())
}
