package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

func TestConnectionLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		f := startFixture(t, network, func(s *Server) { s.maxConnections = 1 })
		listener, err := network.Listen(t.Context(), "replica:2")
		require.NoError(t, err)
		go func() {
			assert.NoError(t, ServeStreamingRoutes(t.Context(), f.env, listener, http.NotFoundHandler(), 1))
		}()
		for _, address := range []string{f.address, "replica:2"} {
			dialServer := func() *rawClient {
				defer synctest.Wait()
				return newRawClient(t, network, address)
			}
			idle, admitted := dialServer(), dialServer()
			idle.requireReplies("closed")
			admitted.sendText(plainGet).requireReplies("^404")
			dropped, refused := dialServer(), dialServer()
			dropped.sendText(plainGet).requireReplies("closed")
			refused.sendText(plainGet).requireReplies("^503 .*max number of HTTP connections reached: limit=1", "closed")
			// The routes of the first server answer 200, and those of the second 404.
			dialServer().sendText("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").requireReplies("^(200|404)", "closed")
			admitted.sendText(plainGet).requireReplies("^404")
			require.NoError(t, admitted.socket.Close())
			synctest.Wait()
			dialServer().sendText(plainGet).requireReplies("^404")
		}
	})
}

func TestHeaderAndBodyLimits(t *testing.T) {
	f := newFixture(t)
	f.dialServer().sendText(insertHeader(plainGet, "Cookie: "+strings.Repeat("c", maxHeaderBytes))).requireReplies("^431", "closed")
	f.requireStatus(413, "PUT /v1/keys/rec:a", strings.Repeat("v", keyspace.MaxValueBytes+1))
	f.dialServer().sendText(strings.Replace(chunkedPut, "1\r\n2\r\n", fmt.Sprintf("%x\r\n", keyspace.MaxValueBytes+1)+strings.Repeat("v", keyspace.MaxValueBytes+1)+"\r\n", 1)).requireReplies("^413", "closed")
	require.EqualValues(t, 1, f.cache.GetIndex())
}

func TestBodiesAreChargedAsTheyArriveUntilTheyAreServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, simnet.New(), nil)
		const post = "POST /v1/commit HTTP/1.1\r\nHost: localhost\r\n"
		for range 40 {
			f.dialServer().sendText(post + fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n{", maxJSONBytes))
			f.dialServer().sendText(post + fmt.Sprintf("Content-Length: %d\r\n\r\n{", maxJSONBytes))
		}
		synctest.Wait()
		require.Zero(t, f.env.InputMemory.GetUsedBytes())

		value, others := strings.Repeat("v", 2*maxSmallBodyBytes), memory.InputReservation{Budget: &f.env.InputMemory}
		const usedBytes = memory.MaxInputBytes - maxSmallBodyBytes
		others.Resize(usedBytes)
		f.dialServer().sendText(chunkedPut).requireReplies("^200")
		f.requireStatus(200, "PUT /v1/keys/rec:a", value)
		require.Contains(t, f.requireStatus(503, "PUT /v1/keys/rec:a", value+"v").body, "large requests of all clients exceed the limit")
		// This body fits, but the copies of its decoding do not.
		commitBody := `{"writes":[{"key":"rec:a","value":"` + value[:maxSmallBodyBytes] + `"}]}`
		require.Contains(t, f.sendRequest("POST /v1/commit", commitBody).body, "large requests of all clients exceed the limit")
		synctest.Wait()
		require.Equal(t, usedBytes, f.env.InputMemory.GetUsedBytes())
		others.Resize(0)
		f.requireStatus(200, "POST /v1/commit", commitBody)
	})
}

func TestSlowUploadReceivesItsRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, simnet.New(), nil)
		(&memory.InputReservation{Budget: &f.env.InputMemory}).Resize(memory.MaxInputBytes)
		const partCount = 10
		c := f.dialServer().sendText(fmt.Sprintf("PUT /v1/keys/rec:a HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", partCount*maxSmallBodyBytes))
		for range partCount {
			time.Sleep(time.Second)
			_, err := c.socket.Write(make([]byte, maxSmallBodyBytes))
			require.NoError(t, err)
		}
		c.requireReplies("^503 .*overloaded", "closed")
	})
}

func TestFloorsOfABodyAreLimited(t *testing.T) {
	f := newFixture(t)
	var floors strings.Builder
	for i := range keyspace.MaxBatchKeys {
		fmt.Fprintf(&floors, `,"t%d":1`, i)
	}
	f.requireStatus(200, "POST /v1/read", `{"keys":["rec:a"],"wrote":{`+floors.String()[1:]+"}}")
	for _, field := range []string{"wrote", "floors"} {
		require.Contains(t, f.requireStatus(400, "POST /v1/read", `{"keys":["rec:a"],"`+field+`":{"rec":1`+floors.String()+"}}").body, "limit of 10000 names")
	}
}

func TestStreamingServerEndsAnIncompleteBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		f := startFixture(t, network, nil)
		listener, err := network.Listen(t.Context(), "replica:2")
		require.NoError(t, err)
		go func() {
			assert.NoError(t, ServeStreamingRoutes(t.Context(), f.env, listener, http.NotFoundHandler(), 1))
		}()
		startedAt := time.Now()
		newRawClient(t, network, "replica:2").sendText(strings.TrimSuffix(plainPut, "1")).requireReplies("^404", "closed")
		require.Less(t, time.Since(startedAt), time.Minute)
	})
}

func TestFullReplyMemoryRefusesOnlyLargeReads(t *testing.T) {
	f := newFixture(t)
	f.cache.SetRows("rec:small", "1", "rec:large", strings.Repeat("v", keyspace.MaxValueBytes), "rec:escaped", strings.Repeat("\x01", memory.UnchargedBytes/4))
	others := memory.Reservation{Budget: &f.env.ReplyMemory}
	others.Resize(2 * memory.MaxReplyBytes)
	f.requireStatus(200, "POST /v1/read", `{"keys":["rec:small"]}`)
	require.Contains(t, f.requireStatus(503, "GET /v1/keys/rec:large", "").body, `"refusal_code":"overloaded"`)
	require.Contains(t, f.requireStatus(503, "POST /v1/read", `{"keys":["rec:escaped"]}`).body, `"refusal_code":"overloaded"`)
	others.Resize(0)
	require.NotContains(t, f.requireStatus(200, "POST /v1/read", `{"keys":["rec:large","rec:escaped"]}`).body, "refused")
	require.Eventually(t, func() bool { return f.env.ReplyMemory.GetUsedBytes() == 0 }, 10*time.Second, time.Millisecond)
}
