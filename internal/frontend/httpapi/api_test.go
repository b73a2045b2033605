package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

type fixture struct {
	t         testing.TB
	env       *environment.Environment
	cache     *fakecache.Cache
	server    *Server
	address   string
	transport *http.Transport
}

func newFixture(t testing.TB) *fixture { return startFixture(t, wire.TCP{}, nil) }

// startFixture starts a Server whose other routes return the request's body.
func startFixture(t testing.TB, network wire.Network, configure func(*Server)) *fixture {
	placement := &topology.Map{Nodes: []topology.Node{testenv.NewNode("cache", topology.RoleCache)}}
	f := &fixture{t: t, env: testenv.New(t, network, placement, "cache", config.Default())}
	f.cache = fakecache.New(f.env)
	f.server = NewServer(f.env, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) }))
	f.server.EnableKeyRoutes(service.New(f.env, f.cache, f.cache))
	if configure != nil {
		configure(f.server)
	}
	listener, err := network.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	f.address = listener.Addr().String()
	f.transport = &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return network.Dial(ctx, address) }}
	var serving sync.WaitGroup
	serving.Go(func() { f.server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	t.Cleanup(f.transport.CloseIdleConnections)
	return f
}

type response struct {
	http.Header
	status int
	body   string
}

func (f *fixture) requireStatus(expected int, line, body string, headers ...string) response {
	f.t.Helper()
	reply := f.sendRequest(line, body, headers...)
	require.Equal(f.t, expected, reply.status, "%.80s: %.200s", line, reply.body)
	return reply
}

// sendRequest sends a request, given as "METHOD target", with alternating header names and values.
func (f *fixture) sendRequest(line, body string, headers ...string) response {
	f.t.Helper()
	method, target, _ := strings.Cut(line, " ")
	request, err := http.NewRequest(method, "http://"+f.address+target, strings.NewReader(body))
	require.NoError(f.t, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Add(headers[i], headers[i+1])
	}
	reply, err := f.transport.RoundTrip(request)
	require.NoError(f.t, err)
	defer func() { require.NoError(f.t, reply.Body.Close()) }()
	content, err := io.ReadAll(reply.Body)
	require.NoError(f.t, err)
	return response{reply.Header, reply.StatusCode, string(content)}
}

func (f *fixture) formatEntityTag(version freshness.CommitIndex) string {
	return (&api{env: f.env}).formatEntityTag(version)
}

func TestEntityTagOfAnotherClusterMatchesNothing(t *testing.T) {
	f := newFixture(t)
	other := &api{env: &environment.Environment{Endpoint: &wire.Endpoint{}}}
	require.NoError(t, other.env.Endpoint.AdoptClusterID("other-cluster"))
	version := f.cache.SetRows("rec:a", "199")
	for _, tag := range []string{other.formatEntityTag(version), `"` + formatIndex(version) + `"`} {
		require.Equal(t, "199", f.requireStatus(200, "GET /v1/keys/rec:a", "", "If-None-Match", tag).body)
	}
	f.requireStatus(412, "PUT /v1/keys/rec:a", "1", "If-Match", other.formatEntityTag(version))
	f.requireStatus(412, "DELETE /v1/keys/rec:a", "", "If-Match", other.formatEntityTag(version))
	found := f.requireStatus(200, "GET /v1/keys/rec:a", "")
	written := f.requireStatus(200, "PUT /v1/keys/rec:a", "1", "If-Match", found.Get("ETag"))
	f.requireStatus(304, "GET /v1/keys/rec:a", "", "If-None-Match", written.Get("ETag"))
	f.requireStatus(412, "PUT /v1/keys/rec:a", "2", "If-Match", found.Get("ETag"))
}

func TestCacheWithoutClusterIDReportsNoConflictForEntityTag(t *testing.T) {
	_, err := (&api{env: &environment.Environment{Endpoint: &wire.Endpoint{}}}).parseIfMatch(newFixture(t).formatEntityTag(2))
	require.Equal(t, service.CodeUnavailable, service.ClassifyError(err).Code)
}

// A changed definition can give a view row another value at the same version.
func TestViewRowIsNeverRevalidated(t *testing.T) {
	f := newFixture(t)
	version := f.cache.SetRows("card:a", "{}")
	found := f.requireStatus(200, "GET /v1/keys/card:a", "", "If-None-Match", f.formatEntityTag(version))
	require.Equal(t, []string{"{}", ""}, []string{found.body, found.Get("ETag")})
}

func TestKeyLifecycle(t *testing.T) {
	f := newFixture(t)
	absent := f.requireStatus(404, "GET /v1/keys/rec:a", "")
	require.Equal(t, []string{"fresh", "0", "1", "1", ""}, []string{absent.Get(headerStatus), absent.Get(headerVersion), absent.Get(headerAsOf), absent.Get("Age"), absent.Get("ETag")})

	written := f.requireStatus(200, "PUT /v1/keys/rec:a", "<b>\x00\xff", "If-None-Match", "*")
	require.JSONEq(t, `{"commit_index":2,"deleted_count":0,"paths":["recommendations"]}`, written.body)
	found := f.requireStatus(200, "GET /v1/keys/rec:a", "")
	require.Equal(t, []string{"<b>\x00\xff", f.formatEntityTag(2), "application/octet-stream", "nosniff"}, []string{found.body, found.Get("ETag"), found.Get("Content-Type"), found.Get("X-Content-Type-Options")})
	require.Equal(t, "2", f.requireStatus(304, "GET /v1/keys/rec:a", "", "If-None-Match", `"1", W/`+found.Get("ETag")).Get(headerAsOf))
	require.Empty(t, f.requireStatus(200, "HEAD /v1/keys/rec:a", "").body)

	require.Contains(t, f.requireStatus(412, "PUT /v1/keys/rec:a", "x", "If-None-Match", "*").body, `"conflicts":[{"key":"rec:a","version":2}]`)
	f.requireStatus(412, "DELETE /v1/keys/rec:a", "", "If-Match", `"1"`)
	for range 2 {
		deleted := f.requireStatus(200, "DELETE /v1/keys/rec:a", "", "If-Match", `"2"`, headerIdempotencyKey, "r1")
		require.Contains(t, deleted.body, `"commit_index":3,"deleted_count":1`)
	}
}

func TestKeysMayHoldAnyBytes(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"rec:a//b", "rec:a/../rec:b", "rec:a/.", "rec:a/", "rec:{s1}:\xff\x00 %2F?#+"} {
		f.requireStatus(200, "PUT /v1/keys/"+url.PathEscape(key), key)
		require.Equal(t, key, f.requireStatus(200, "GET /v1/keys/"+strings.ReplaceAll(url.PathEscape(key), "%2F", "/"), "").body)
	}
	f.requireStatus(404, "GET /v1/keys/rec:b", "")
}

func TestReadParameters(t *testing.T) {
	f := newFixture(t)
	f.cache.SetRows("price:a", "1")
	f.cache.SetBehavior(fakecache.Behavior{Lag: 1, Age: time.Second})
	f.requireStatus(404, "GET /v1/keys/price:a", "")
	f.requireStatus(200, "GET /v1/keys/price:a?after=2", "")
	f.requireStatus(503, "GET /v1/keys/price:a?after=3", "")
	f.requireStatus(503, "GET /v1/keys/price:a?budget_ms=1000", "")
	for _, query := range []string{"After=2", "after=-1", "after=1&after=2", "after", "budget_ms=0", "after=1;x"} {
		f.requireStatus(400, "GET /v1/keys/price:a?"+query, "")
	}
}

func TestDegradedReadIsLabeled(t *testing.T) {
	f := newFixture(t)
	f.cache.SetRows("price:a", "1", "stock:a", "2")
	require.Regexp(t, `^max-age=0, s-maxage=3, must-revalidate, stale-while-revalidate=0, stale-if-error=0$`, f.requireStatus(200, "GET /v1/keys/stock:a", "").Get("Cache-Control"))
	f.cache.SetBehavior(fakecache.Behavior{Age: 28 * time.Second})
	require.Equal(t, "no-store", f.requireStatus(200, "GET /v1/keys/stock:a", "", "If-None-Match", f.formatEntityTag(2)).Get("Cache-Control"))
	f.cache.SetBehavior(fakecache.Behavior{Age: time.Minute})
	degraded := f.requireStatus(200, "GET /v1/keys/stock:a", "", "If-None-Match", f.formatEntityTag(2))
	require.Equal(t, []string{"2", "degraded", "0", "no-store"}, []string{degraded.body, degraded.Get(headerStatus), degraded.Get(headerTTL), degraded.Get("Cache-Control")})
	require.Regexp(t, `^6\d$`, degraded.Get("Age"))
	refused := f.requireStatus(503, "GET /v1/keys/price:a", "")
	require.Equal(t, []string{"refused", "1", "no-store"}, []string{refused.Get(headerStatus), refused.Get("Retry-After"), refused.Get("Cache-Control")})
	require.Contains(t, refused.body, `"code":"STALE","refusal_code":"budget_exceeded"`)
}

func TestCacheLifetimeStaysInsideBudget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limits := freshness.Limits{Budget: time.Duration(rapid.Int64Range(1, 700_000).Draw(t, "budget")) * time.Millisecond}
		age := time.Duration(rapid.Int64Range(0, int64(limits.Budget)).Draw(t, "age"))
		reserve := limits.ComputeReserve(250 * time.Millisecond)
		if seconds := computeCacheSeconds(limits, age, 250*time.Millisecond); seconds > 0 {
			// The worst cache ignores Age, stores at the start of a second and serves through the last one.
			require.LessOrEqual(t, age+reserve+time.Duration(seconds+1)*time.Second, limits.Budget)
		}
	})
	require.EqualValues(t, 3, computeCacheSeconds(freshness.Limits{Budget: 5 * time.Second}, 150*time.Millisecond, 250*time.Millisecond))
}

func TestBatchReadAndCommit(t *testing.T) {
	f := newFixture(t)
	committed := f.requireStatus(200, "POST /v1/commit", `{"id":"r1","conditions":[{"key":"rec:a","version":0}],"writes":[{"key":"rec:a","value":""},{"key":"price:a","delete":true}]}`)
	require.JSONEq(t, `{"commit_index":2,"deleted_count":0,"paths":["recommendations","prices"]}`, committed.body)
	f.requireStatus(200, "POST /v1/commit", `{"encoding":"base64","writes":[{"key":"c3RvY2s6YQ==","value":"/wA="}]}`)
	conflict := f.requireStatus(409, "POST /v1/commit", `{"conditions":[{"key":"rec:a","version":1}],"writes":[{"key":"rec:a","value":"x"}]}`)
	require.Contains(t, conflict.body, `"conflicts":[{"key":"rec:a","version":2}]`)

	f.cache.SetBehavior(fakecache.Behavior{Age: time.Minute, Lag: 2})
	var reply readReply
	read := f.requireStatus(200, "POST /v1/read", `{"keys":["rec:a","stock:a","price:a","rec:none"],"after":2,"floors":{"stock_levels":3}}`)
	require.NoError(t, json.Unmarshal([]byte(read.body), &reply))
	require.GreaterOrEqual(t, reply.Results[1].AgeMilliseconds, int64(60_000))
	require.Contains(t, read.body, `"refusal_code":"budget_exceeded"`)
	require.Contains(t, reply.Results[2].Reason, "budget=5s")
	for i := range reply.Results {
		reply.Results[i].AgeMilliseconds, reply.Results[i].TTLMilliseconds, reply.Results[i].Reason = 0, 0, ""
	}
	require.Equal(t, []resultJSON{
		{Status: "fresh", Path: "recommendations", Found: true, Value: new(""), Version: 2, AsOf: 2},
		{Status: "degraded", Path: "stock_levels", Found: true, ValueBase64: []byte{0xff, 0}, Version: 3, AsOf: 3},
		{Status: "refused", Path: "prices"},
		{Status: "fresh", Path: "recommendations", AsOf: 2},
	}, reply.Results)
	require.Contains(t, f.requireStatus(200, "POST /v1/read", `{"encoding":"base64","keys":["c3RvY2s6YQ=="],"after":3}`).body, `"value":"/wA="`)
}

func TestHitThatAgedBehindMissIsReadAgainWithItsSnapshot(t *testing.T) {
	for option, expected := range map[string]string{"": `"new".*"new".*"old"`, `,"snapshot":true`: `"new".*"new".*"new"`} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, simnet.New(), nil)
			f.cache.SetRows("order:a", "old", "order:b", "old", "stock:a", "old")
			f.cache.SetBehavior(fakecache.Behavior{GetReadDelay: func(key string) time.Duration {
				return map[string]time.Duration{"rec:miss": 1900 * time.Millisecond}[key]
			}})
			time.AfterFunc(time.Second, func() { f.cache.SetRows("order:a", "new", "order:b", "new", "stock:a", "new") })
			body := f.requireStatus(200, "POST /v1/read", `{"keys":["order:a","order:b","stock:a","rec:miss"]`+option+`}`).body
			require.Equal(t, 4, strings.Count(body, `"status":"fresh"`), body)
			require.Regexp(t, expected, body)
		})
	}
}

func TestRefusalsOfTheFrontEndAreCounted(t *testing.T) {
	f := newFixture(t)
	f.cache.SetBehavior(fakecache.Behavior{Age: time.Minute})
	f.requireStatus(503, "GET /v1/keys/price:a", "")
	f.requireStatus(200, "POST /v1/read", `{"keys":["order:a","stock:a","rec:a"]}`)
	require.Equal(t, []string{"prices budget_exceeded", "order_status budget_exceeded"}, f.cache.ListRefusals())
}

func TestInvalidRequestsWriteNothing(t *testing.T) {
	f := newFixture(t)
	const write = `"writes":[{"key":"rec:a","value":"1"}]`
	for _, test := range [][3]string{
		{"GET /v1/keys/user:a", "", "unknown table"},
		{"PUT /v1/keys/card:a", "1", "view"},
		{"PUT /v1/keys/rec:a?b", "1", "takes no parameters"},
		{"POST /v1/read", `{"keys":[]}`, "keys is empty"},
		{"POST /v1/read", `{"keys":"rec:a"}`, "expected an array"},
		{"POST /v1/read", `{"keys":["rec:a"],"floors":{"rec":1}}`, "unknown path"},
		{"POST /v1/read", `{"keys":["rec:a"],"encoding":"hex"}`, "encoding="},
		{"POST /v1/read", `{"keys":["rec:a"` + strings.Repeat(`,"rec:a"`, keyspace.MaxBatchKeys) + `]}`, "exceeds the limit"},
		{"POST /v1/commit", `{"condition":[],` + write + `}`, "unknown field"},
		{"POST /v1/commit", `{"conditions":[{"key":"rec:a"}],` + write + `}`, "has no version"},
		{"POST /v1/commit", `{` + write + `} {}`, "text follows"},
		{"POST /v1/commit", `{"writes":[{"key":"rec:a","value":"1"},{"key":"rec:b"}]}`, "writes[1]"},
		{"POST /v1/commit", `{"writes":[{"key":"rec:a","value":"1","version":1}]}`, "unknown field"},
		{"POST /v1/commit", "{\"writes\":[{\"key\":\"rec:a\",\"value\":\"\xff\"}]}", "not UTF-8"},
		{"POST /v1/commit", `{"writes":[{"key":"rec:\ud83c","value":"1"}]}`, "surrogate"},
		{"POST /v1/commit", `{"id":"\udf4e",` + write + `}`, "surrogate"},
		{"POST /v1/read", `{"keys":["rec:\ud83c"]}`, "surrogate"},
		{"POST /v1/read", `{"keys":["rec:a"],"after":99999,"After":0}`, "appears twice"},
		{"POST /v1/read", `{"keys":["rec:a"],"floors":{"prices":99999,"prices":0}}`, "appears twice"},
		{"POST /v1/commit", `{"conditions":[{"key":"rec:a","version":7,"Version":0}],` + write + `}`, "appears twice"},
	} {
		require.Contains(t, f.requireStatus(400, test[0], test[1]).body, test[2])
	}
	f.requireStatus(400, "PUT /v1/keys/rec:a", "1", "If-Match", "*")
	f.requireStatus(400, "PUT /v1/keys/rec:a", "1", "If-None-Match", `"1"`)
	f.requireStatus(415, "PUT /v1/keys/rec:a", "1", "Content-Encoding", "gzip")
	require.EqualValues(t, 1, f.cache.GetIndex())
}

func TestFailedCommitsHaveTheirStatuses(t *testing.T) {
	f := newFixture(t)
	f.cache.SetBehavior(fakecache.Behavior{ForcedResult: &commit.Result{Outcome: commit.OutcomeUnavailable}})
	require.Equal(t, "1", f.requireStatus(503, "PUT /v1/keys/rec:a", "1").Get("Retry-After"))
	f.cache.SetBehavior(fakecache.Behavior{ForcedResult: &commit.Result{Outcome: commit.OutcomeUnknown}})
	require.Contains(t, f.requireStatus(504, "PUT /v1/keys/rec:a", "1").body, `"code":"UNKNOWN"`)
}

func TestBrowserCannotWrite(t *testing.T) {
	f := newFixture(t)
	for _, header := range [][]string{{"Origin", "https://shop.example"}, {"Origin", "null"}, {"Origin", "http://" + f.address}, {"Sec-Fetch-Site", "cross-site"}} {
		f.requireStatus(403, "POST /v1/commit", `{"writes":[{"key":"rec:a","value":"1"}]}`, header...)
		f.requireStatus(403, "PUT /v1/keys/rec:a", "1", header...)
		f.requireStatus(403, "DELETE /v1/keys/rec:a", "", header...)
	}
	require.EqualValues(t, 1, f.cache.GetIndex())
}

func TestClientThatDoesNotReadIsDropped(t *testing.T) {
	f := newFixture(t)
	f.cache.SetRows("order:a", strings.Repeat("v", keyspace.MaxValueBytes))
	f.cache.SetBehavior(fakecache.Behavior{Age: 1500 * time.Millisecond})
	socket, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	defer func() { require.NoError(t, socket.Close()) }()
	_, err = fmt.Fprint(socket, "GET /v1/keys/order:a HTTP/1.1\r\nHost: cache\r\nConnection: close\r\n\r\n")
	require.NoError(t, err)
	time.Sleep(1500 * time.Millisecond)
	byteCount, err := io.Copy(io.Discard, socket)
	require.Error(t, err)
	require.Less(t, int(byteCount), keyspace.MaxValueBytes)
}

func FuzzJSONBodies(f *testing.F) {
	f.Add(`{"keys":["rec:a"],"after":1,"floors":{"prices":1},"budget_ms":5}`)
	f.Add(`{"id":"r","encoding":"base64","conditions":[{"key":"cmVjOmE=","version":0}],"writes":[{"key":"cmVjOmE=","value":""}]}`)
	f.Add(`{"keys":null,"writes":null}`)
	f.Fuzz(func(t *testing.T, body string) {
		fixture := startFixture(t, simnet.New(), nil)
		for _, target := range []string{"/v1/read", "/v1/commit"} {
			reply := fixture.sendRequest("POST "+target, body)
			require.True(t, json.Valid([]byte(reply.body)))
			require.Equal(t, target == "/v1/commit" && reply.status == http.StatusOK, fixture.cache.GetIndex() > 1)
		}
	})
}

func TestStartingCacheRefusesWithCodes(t *testing.T) {
	f := startFixture(t, simnet.New(), func(s *Server) { s.keyRoutes.Store(nil) })
	require.Contains(t, f.requireStatus(503, "GET /v1/keys/price:a", "").body, `"code":"STALE","refusal_code":"unavailable"`)
	require.Contains(t, f.requireStatus(503, "PUT /v1/keys/price:a", "1").body, `"code":"UNAVAILABLE"`)
}
