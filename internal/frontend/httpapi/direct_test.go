package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	usualGet   = "GET /v1/keys/rec:a?after=1 HTTP/1.1\r\nHost: localhost:7002\r\naccept:  */* \r\nConnection: Keep-Alive\r\n\r\n"
	usualPut   = "PUT /v1/keys/rec:a HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n1"
	usualBatch = "POST /v1/read HTTP/1.1\r\nHost: localhost\r\nContent-Length: 18\r\n\r\n" + `{"keys":["rec:a"]}`
	chunkedPut = "PUT /v1/keys/rec:a HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n2\r\n0\r\n\r\n"
)

func newTestParser() *requestParser {
	return &requestParser{template: http.Request{Header: http.Header{}}}
}

func TestUsualRequestsAreParsedDirectly(t *testing.T) {
	p := newTestParser()
	for _, request := range []string{usualGet, usualPut, usualBatch} {
		for end := range len(request) {
			outcome, _ := p.parseRequest([]byte(request[:end]))
			require.Contains(t, []parseOutcome{outcomeIncompleteHead, outcomeIncompleteBody}, outcome, "%q", request[:end])
		}
		outcome, length := p.parseRequest([]byte(request + chunkedPut))
		require.Equal(t, []any{outcomeComplete, len(request)}, []any{outcome, length})
	}
}

func FuzzDirectParserMatchesNetHTTP(f *testing.F) {
	for _, request := range []string{usualGet, usualPut + usualGet, usualBatch, chunkedPut} {
		f.Add([]byte(request))
	}
	for _, header := range []string{"Content-Length: 0", "content-length : 0", " folded", "Host: other", "A: b\nContent-Length: 0", "A: b\rc", "Connection: close", "Pragma: no-cache"} {
		f.Add([]byte(strings.Replace(usualPut, "\r\n\r\n", "\r\n"+header+"\r\n\r\n", 1)))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		p := newTestParser()
		outcome, length := p.parseRequest(input)
		if outcome != outcomeComplete {
			return
		}
		reader := bufio.NewReader(bytes.NewReader(input))
		expected, err := http.ReadRequest(reader)
		require.NoError(t, err)
		listFields := func(r *http.Request) []any {
			body, err := io.ReadAll(r.Body)
			return []any{r.Method, r.RequestURI, r.URL, r.Host, r.Header, r.ContentLength, r.Close, body, err}
		}
		require.Equal(t, listFields(expected), listFields(&p.request))
		rest, _ := io.ReadAll(reader)
		require.Len(t, rest, len(input)-length)
	})
}

func (f *fixture) dialServer() (net.Conn, *bufio.Reader) {
	socket, err := net.Dial("tcp", f.server.Listener.Addr().String())
	require.NoError(f.t, err)
	require.NoError(f.t, socket.SetDeadline(time.Now().Add(20*time.Second)))
	f.t.Cleanup(func() { _ = socket.Close() })
	return socket, bufio.NewReader(socket)
}

// requireReplies matches the status and body of each reply with a regular expression.
func requireReplies(t *testing.T, reader *bufio.Reader, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		reply, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		body, err := io.ReadAll(reply.Body)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		require.Regexp(t, pattern, reply.Status+" "+string(body))
	}
}

func TestConnectionContinuesInNetHTTP(t *testing.T) {
	input := []byte(usualGet + usualPut + usualGet + usualBatch + chunkedPut + usualGet + "nonsense\r\n")
	for _, fragmentBytes := range []int{1, 50, len(input)} {
		socket, reader := newFixture(t).dialServer()
		for fragment := range slices.Chunk(input, fragmentBytes) {
			_, err := socket.Write(fragment)
			require.NoError(t, err)
		}
		requireReplies(t, reader, "^404", `"commit_index":2`, "^200 OK 1$", `"value":"1"`, `"commit_index":3`, "^200 OK 2$", "^400")
	}
}

func TestDirectRepliesHaveTheHeadersOfNetHTTP(t *testing.T) {
	f := newFixture(t)
	tag := formatEntityTag(f.cache.SetRows("rec:a", "1", "rec:large", strings.Repeat("v", 2*maxJoinedBytes)))
	for target, status := range map[string]int{"rec:a": 304, "rec:large": 200, "rec:none": 404, "none:a": 400} {
		condition := map[int]string{304: tag}[status]
		direct := f.requireStatus(status, "GET /v1/keys/"+target, "", "If-None-Match", condition)
		standard := f.requireStatus(status, "GET /v1/keys/"+target, "", "If-None-Match", condition, "Connection", "close")
		for _, name := range []string{"Date", headerAge, headerTTL, "Age", "Cache-Control"} {
			require.Len(t, direct.Values(name), len(standard.Values(name)), name)
			direct.Del(name)
			standard.Del(name)
		}
		require.Equal(t, standard, direct)
	}
}

func TestDirectConnectionTimesOut(t *testing.T) {
	for input, timeouts := range map[string][2]time.Duration{usualGet: {time.Minute, 50 * time.Millisecond}, usualGet + "GET /v1": {time.Second, time.Minute}} {
		f := newHandlerFixture(t)
		f.startServer(timeouts[0], timeouts[1])
		socket, reader := f.dialServer()
		_, _ = io.WriteString(socket, input)
		requireReplies(t, reader, "^404")
		_, err := reader.ReadByte()
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestSheddingRefusesOnlyPipelinedReads(t *testing.T) {
	f := newHandlerFixture(t)
	f.startServer(time.Minute, time.Hour, func(server *httptest.Server) {
		addValues := server.Config.ConnContext
		server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
			conn.(*directConn).isShedding = true
			return addValues(ctx, conn)
		}
	})
	socket, reader := f.dialServer()
	_, _ = io.WriteString(socket, usualGet+usualPut+usualBatch+usualGet)
	requireReplies(t, reader, `^503 .*"STALE".*overloaded`, `"commit_index":2`, "^503", "^200 OK 1$")
}
