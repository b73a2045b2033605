package httpapi

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/delivery"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	plainGet   = "GET /v1/keys/rec:a?after=1 HTTP/1.1\r\nHost: localhost:7002\r\naccept:  */* \r\nConnection: Keep-Alive\r\n\r\n"
	plainPut   = "PUT /v1/keys/rec:a HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n1"
	plainBatch = "POST /v1/read HTTP/1.1\r\nHost: localhost\r\nContent-Length: 18\r\n\r\n" + `{"keys":["rec:a"]}`
	chunkedPut = "PUT /v1/keys/rec:a HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n2\r\n0\r\n\r\n"
)

// rawClient sends requests as text.
type rawClient struct {
	t      testing.TB
	socket net.Conn
	reader *bufio.Reader
}

func newRawClient(t testing.TB, network wire.Network, address string) *rawClient {
	socket, err := network.Dial(t.Context(), address)
	require.NoError(t, err)
	require.NoError(t, socket.SetDeadline(time.Now().Add(2*idleTimeout)))
	t.Cleanup(func() { _ = socket.Close() })
	return &rawClient{t: t, socket: socket, reader: bufio.NewReader(socket)}
}

func (f *fixture) dialServer() *rawClient {
	return newRawClient(f.t, f.env.Endpoint.Network, f.address)
}

func (c *rawClient) sendText(text string) *rawClient {
	_, _ = io.WriteString(c.socket, text)
	return c
}

// readReply returns the status and the body, or "closed".
func (c *rawClient) readReply() string {
	reply, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return "closed"
	}
	body, err := io.ReadAll(reply.Body)
	require.NoError(c.t, err)
	require.NoError(c.t, reply.Body.Close())
	return reply.Status + " " + string(body)
}

func (c *rawClient) requireReplies(patterns ...string) {
	c.t.Helper()
	for _, pattern := range patterns {
		require.Regexp(c.t, pattern, c.readReply())
	}
}

func insertHeader(request, header string) string {
	return strings.Replace(request, "\r\n\r\n", "\r\n"+header+"\r\n\r\n", 1)
}

func TestPipelineOfEveryKindOfRequest(t *testing.T) {
	input := []byte(plainGet + plainPut + plainGet + plainBatch + chunkedPut + insertHeader(plainPut, "Origin: null") +
		insertHeader(plainGet, "Cookie: "+strings.Repeat("c", 2*initialBufferBytes)) +
		"GET http://localhost/v1/keys/rec:a HTTP/1.0\r\nConnection: keep-alive\r\n\r\n" +
		strings.Replace(plainPut, "/v1/keys/rec:a", "/echo", 1) + strings.Replace(plainPut, "PUT", "PATCH", 1) + "nonsense\r\n")
	for _, fragmentBytes := range []int{1, 50, len(input)} {
		c := newFixture(t).dialServer()
		for fragment := range slices.Chunk(input, fragmentBytes) {
			c.sendText(string(fragment))
		}
		c.requireReplies("^404", `"commit_index":2`, "^200 OK 1$", `"value":"1"`, `"commit_index":3`, "^403", "^200 OK 2$", "^200 OK 2$", "^200 OK 1$", "^405", "^400", "closed")
	}
}

func TestBodyWithoutLengthIsRefused(t *testing.T) {
	f := newFixture(t)
	const head = "PUT /v1/keys/rec:a HTTP/1.1\r\nHost: localhost\r\n"
	f.dialServer().sendText(head+"Transfer-Encoding: identity\r\n\r\n349").requireReplies("^411", "closed")
	f.dialServer().sendText(head + "Content-Transfer-Encoding: binary\r\n\r\n").requireReplies(`"commit_index":2`)
}

func TestExpectContinue(t *testing.T) {
	c := newFixture(t).dialServer()
	head := strings.TrimSuffix(insertHeader(plainPut, "Expect: 100-continue"), "1")
	c.sendText(head).requireReplies("^100")
	c.sendText("1").requireReplies(`"commit_index":2`)
	c.sendText(insertHeader(head, "Origin: null")).requireReplies("^403", "closed")
}

func TestConnectionTimesOut(t *testing.T) {
	for input, timeout := range map[string]time.Duration{"": idleTimeout, "GET /v1": headerTimeout, strings.TrimSuffix(plainPut, "1"): bodyTimeout} {
		synctest.Test(t, func(t *testing.T) {
			c, startedAt := startFixture(t, simnet.New(), nil).dialServer(), time.Now()
			c.sendText(plainGet + input).requireReplies("^404")
			_, _ = c.reader.ReadByte()
			require.Equal(t, timeout, time.Since(startedAt))
		})
	}
}

func TestSheddingRefusesOnlyPipelinedReads(t *testing.T) {
	f := newFixture(t)
	listener, err := wire.TCP{}.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	client := newRawClient(t, wire.TCP{}, listener.Addr().String())
	accepted, err := delivery.NewListener(listener, f.env.Clock, f.env.Clock.Now(), nil, nil).Accept()
	require.NoError(t, errors.Join(err, listener.Close()))
	ctx := descriptors.NewConnectionLimit(1).AdmitSocket(t.Context(), accepted)
	turn := testenv.StartShedding(f.env, 2*admission.MaxOverloadDelay)
	go (&connection{
		server: f.server, ctx: ctx, socket: accepted.(*delivery.Conn), slot: descriptors.GetSlot(ctx), turn: turn,
	}).serve()
	client.sendText(plainGet+plainPut+plainBatch).requireReplies(`^503 .*"STALE","refusal_code":"overloaded"`, `"commit_index":2`, "^503")
	client.sendText(plainGet).requireReplies("^200 OK 1$")
}
