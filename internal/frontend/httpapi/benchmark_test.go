package httpapi

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// BenchmarkHits reports the time of one request in a pipeline.
func BenchmarkHits(b *testing.B) {
	const pipelineDepth = 16
	body := `{"keys":[` + strings.Repeat(`"price:product:0000000001",`, 31) + `"price:a"]}`
	for name, request := range map[string]string{
		"GET":   "GET /v1/keys/price:a HTTP/1.1\r\nHost: localhost\r\n\r\n",
		"batch": fmt.Sprintf("POST /v1/read HTTP/1.1\r\nHost: cache\r\nContent-Length: %d\r\n\r\n%s", len(body), body),
	} {
		b.Run(name, func(b *testing.B) {
			f := startFixture(b, wire.TCP{}, func(s *Server) {
				reader := &fakecache.ConstantReader{Clock: s.env.Clock, Value: bytes.Repeat([]byte("v"), 100)}
				s.keyRoutes.Load().service.Reader = reader
			})
			socket, err := wire.TCP{}.Dial(b.Context(), f.address)
			require.NoError(b, err)
			defer func() { _ = socket.Close() }()
			requests, replies := bytes.Repeat([]byte(request), pipelineDepth), bufio.NewReaderSize(socket, 1<<17)
			var reply fasthttp.Response
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if i%pipelineDepth == 0 {
					_, err = socket.Write(requests)
				}
				if err = cmp.Or(err, reply.Read(replies)); err != nil || reply.StatusCode() != http.StatusOK {
					b.Fatal(err, reply.String())
				}
			}
		})
	}
}
