package client

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/discovery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// serveRequest raises the floor of prices to index and then calls respond. It returns the request's floor.
func serveRequest(t *testing.T, clusterID string, cookies []*http.Cookie, index uint64, respond func(http.ResponseWriter)) (floor uint64, reply []*http.Cookie) {
	return serveWithOptions(t, newOfflineRouter(t, clusterID, ""), nil, cookies, index, respond)
}

func newOfflineRouter(t testing.TB, clusterID, token string) *Router {
	router := &Router{endpoint: &wire.Endpoint{}, options: RouterOptions{Token: token}}
	require.NoError(t, router.endpoint.AdoptClusterID(clusterID))
	setTablePaths(router, 0,
		map[string]string{"price": "prices", "stock": "stock_levels", "rec": "recommendations", "order": "order_status"})
	return router
}

func resumeToken(t *testing.T, router *Router, token string) *Floors {
	floors := &Floors{Router: router}
	require.NoError(t, floors.MergeToken(token))
	return floors
}

func serveFloors(
	router *Router, secrets []string, response http.ResponseWriter, request *http.Request,
	handle func(http.ResponseWriter, *Floors),
) {
	floors, template := &Floors{Router: router}, http.Cookie{
		Name: "freshpath_session.", Path: "/", HttpOnly: true, SameSite: http.SameSiteLaxMode, Secure: true,
	}
	writer := router.NewCookieSigner(secrets).ResumeCookies(response, request, floors, template)
	handle(writer, floors)
	writer.SetCookie()
}

func setTablePaths(router *Router, pathsVersion uint64, tablePaths map[string]string) {
	routes := &RouteTable{}
	routes.setFloorNames(lookup.ListFloorNames(pathsVersion, tablePaths))
	for name, path := range tablePaths {
		routes.tables = append(routes.tables, discovery.Table{Name: name, Path: path})
	}
	router.routes.Store(routes)
}

func serveWithOptions(
	t *testing.T, router *Router, secrets []string, cookies []*http.Cookie, index uint64, respond func(http.ResponseWriter),
) (floor uint64, reply []*http.Cookie) {
	request, recorder := httptest.NewRequest(http.MethodGet, "https://shop.test/", nil), httptest.NewRecorder()
	for _, cookie := range cookies {
		request.AddCookie(cookie)
	}
	serveFloors(router, secrets, recorder, request, func(response http.ResponseWriter, session *Floors) {
		floor = session.GetFloor("prices")
		if index > 0 {
			session.RaiseFloor("prices", freshness.CommitIndex(index))
		}
		respond(response)
	})
	response := recorder.Result()
	require.NoError(t, response.Body.Close())
	require.Equal(t, len(response.Cookies()) > 0, response.Header.Get("Cache-Control") == "private")
	return floor, response.Cookies()
}

func TestCookieCarriesSession(t *testing.T) {
	for name, respond := range map[string]func(http.ResponseWriter){
		"nothing": func(http.ResponseWriter) {},
		"header":  func(response http.ResponseWriter) { response.WriteHeader(http.StatusSeeOther) },
		"body":    func(response http.ResponseWriter) { _, _ = response.Write([]byte("page")) },
		"flush":   func(response http.ResponseWriter) { response.(http.Flusher).Flush() },
	} {
		t.Run(name, func(t *testing.T) {
			_, cookies := serveRequest(t, "original", nil, 42, respond)
			require.Len(t, cookies, 1)

			floor, unchanged := serveRequest(t, "original", cookies, 41, respond)
			require.EqualValues(t, 42, floor)
			require.Empty(t, unchanged)

			floor, _ = serveRequest(t, "restored", cookies, 0, respond)
			require.Zero(t, floor)
			cookies[0].Value += "AA"
			floor, _ = serveRequest(t, "original", cookies, 0, respond)
			require.Zero(t, floor)
		})
	}
}

func TestOverlappingRequestsKeepEveryFloor(t *testing.T) {
	jar, err := cookiejar.New(nil)
	require.NoError(t, err)
	site, respond := &url.URL{Scheme: "https", Host: "shop.test"}, func(http.ResponseWriter) {}
	_, first := serveRequest(t, "original", nil, 5, respond)
	_, checkout := serveRequest(t, "original", first, 42, respond)
	_, slowRead := serveRequest(t, "original", first, 10, respond)
	for _, cookies := range [][]*http.Cookie{first, checkout, slowRead} {
		jar.SetCookies(site, cookies)
	}
	for range 2 {
		floor, cookies := serveRequest(t, "original", jar.Cookies(site), 0, respond)
		require.EqualValues(t, 42, floor)
		jar.SetCookies(site, cookies)
		require.Len(t, jar.Cookies(site), 1)
	}
}

func TestOverlappingRequestsKeepTheSessionDuringRotation(t *testing.T) {
	jar, err := cookiejar.New(nil)
	require.NoError(t, err)
	router, site := newOfflineRouter(t, "original", ""), &url.URL{Scheme: "https", Host: "shop.test"}
	for _, index := range []uint64{42, 0, 0} {
		sent := jar.Cookies(site)
		for _, secrets := range [][]string{{"old", "new"}, {"new", "old"}} {
			_, cookies := serveWithOptions(t, router, secrets, sent, index, func(http.ResponseWriter) {})
			jar.SetCookies(site, cookies)
		}
		require.NotEmpty(t, jar.Cookies(site))
	}
	floor, _ := serveWithOptions(t, router, []string{"new"}, jar.Cookies(site), 0, func(http.ResponseWriter) {})
	require.EqualValues(t, 42, floor)
}

func TestCookieOfLargeSessionFitsBrowserAndCoversEveryFloor(t *testing.T) {
	for _, pathCount := range []int{1, 64} {
		router, tablePaths := newOfflineRouter(t, "original", ""), map[string]string{}
		for i := range 256 {
			tablePaths[fmt.Sprintf("%064d", i)] = fmt.Sprint(strings.Repeat("p", 60), i%pathCount)
		}
		setTablePaths(router, 0, tablePaths)
		routes := router.routes.Load()
		request, recorder := httptest.NewRequest(http.MethodGet, "https://shop.test/", nil), httptest.NewRecorder()
		serveFloors(router, nil, recorder, request, func(_ http.ResponseWriter, session *Floors) {
			for i, table := range routes.tables {
				session.RaiseFloors([]string{table.Path, writeFloorPrefix + table.Name}, freshness.CommitIndex(1<<50+i))
			}
		})
		header := recorder.Header().Get("Set-Cookie")
		require.Less(t, len(header), 2048)

		cookie, err := http.ParseSetCookie(header)
		require.NoError(t, err)
		session := &Floors{Router: router}
		router.NewCookieSigner(nil).mergeCookie(session, cookie.Value)
		for i, table := range routes.tables {
			require.GreaterOrEqual(t, session.GetFloor(table.Path), uint64(1<<50+i))
		}
		if pathCount == 1 {
			require.Equal(t, []lookup.WriteFloor{{Table: lookup.PathWritePrefix, Index: 1<<50 + 255}},
				session.AppendWriteFloors(nil, 0))
		}
	}
}

func TestCookiesOfEightyOverlappingResponsesFitOneHeaderLine(t *testing.T) {
	router, byteCount := newOfflineRouter(t, "original", ""), 0
	for i := range freshness.CommitIndex(80) {
		request, recorder := httptest.NewRequest(http.MethodGet, "https://shop.test/", nil), httptest.NewRecorder()
		serveFloors(router, nil, recorder, request, func(_ http.ResponseWriter, session *Floors) {
			session.RaiseFloors([]string{"prices", "stock_levels", "recommendations"}, 1<<41)
			session.RaiseFloors([]string{"order_status", "_order"}, 1<<41+1000+i)
		})
		pair, _, _ := strings.Cut(recorder.Header().Get("Set-Cookie"), ";")
		byteCount += len(pair) + len("; ")
	}
	require.Less(t, byteCount, 8<<10)
}

func TestManyCookiesAreExpiredInResponsesThatFitAProxyBuffer(t *testing.T) {
	jar, err := cookiejar.New(nil)
	require.NoError(t, err)
	site, respond := &url.URL{Scheme: "https", Host: "shop.test"}, func(http.ResponseWriter) {}
	for index := range uint64(80) {
		_, cookies := serveRequest(t, "original", nil, index+1, respond)
		jar.SetCookies(site, cookies)
	}
	for range 5 {
		floor, cookies := serveRequest(t, "original", jar.Cookies(site), 0, respond)
		require.EqualValues(t, 80, floor)
		require.Less(t, len(fmt.Sprint(cookies)), 2048)
		jar.SetCookies(site, cookies)
	}
	require.Len(t, jar.Cookies(site), 1)
}

func TestAddedTableLeavesFloorsOnTheirPaths(t *testing.T) {
	before, after := newOfflineRouter(t, "original", ""), newOfflineRouter(t, "original", "")
	setTablePaths(after, 0, map[string]string{"added": "additions", "price": "prices", "stock": "stock_levels", "rec": "recommendations", "order": "order_status"})
	session := &Floors{Router: before}
	session.RaiseFloor("stock_levels", 42)
	resumed := resumeToken(t, after, session.EncodeToken())
	after.NewCookieSigner(nil).mergeCookie(resumed, before.NewCookieSigner(nil).signFloors(session.encodeCookieFloors()))
	require.Equal(t, []uint64{42, 0}, []uint64{resumed.GetFloor("stock_levels"), resumed.GetFloor("prices")})

	// A server that does not know the new path yet must not lose its floor.
	resumed.RaiseFloor("additions", 50)
	before.NewCookieSigner(nil).mergeCookie(session, after.NewCookieSigner(nil).signFloors(resumed.encodeCookieFloors()))
	require.EqualValues(t, 50, session.GetFloor("additions"))
}

func TestFloorFollowsItsTableToAnotherPath(t *testing.T) {
	before, after := newOfflineRouter(t, "original", ""), newOfflineRouter(t, "original", "")
	setTablePaths(after, 2, map[string]string{"price": "stock_levels", "stock": "prices", "rec": "recommendations", "order": "order_status"})
	session := &Floors{Router: before}
	session.RaiseFloor("stock_levels", 42)
	require.Zero(t, session.GetFloor("prices"))

	resumed := resumeToken(t, after, session.EncodeToken())
	require.EqualValues(t, 42, resumed.GetFloor("prices"))
	cookie := &http.Cookie{
		Name: "freshpath_session.1", Value: before.NewCookieSigner(nil).signFloors(session.encodeCookieFloors()),
	}
	floor, _ := serveWithOptions(t, after, nil, []*http.Cookie{cookie}, 0, func(http.ResponseWriter) {})
	require.EqualValues(t, 42, floor)
	before.routes.Store(after.routes.Load())
	require.EqualValues(t, 42, session.GetFloor("prices"))
}

func TestOnlySignedCookieIsResumed(t *testing.T) {
	router, respond := newOfflineRouter(t, "original", "token"), func(http.ResponseWriter) {}
	resumeCookie := func(router *Router, secrets []string, value string) uint64 {
		floor, _ := serveWithOptions(t, router, secrets, []*http.Cookie{{Name: "freshpath_session.1", Value: value}},
			0, respond)
		return floor
	}
	_, cookies := serveWithOptions(t, router, nil, nil, 42, respond)
	signed := cookies[0].Value
	require.EqualValues(t, 42, resumeCookie(newOfflineRouter(t, "original", "token"), nil, signed))

	encoded, err := base64.RawURLEncoding.DecodeString(signed[len(signedCookiePrefix):])
	require.NoError(t, err)
	require.NotContains(t, string(encoded), "original")
	encoded[len(encoded)-1] = 127
	require.Zero(t, resumeCookie(router, nil, signedCookiePrefix+base64.RawURLEncoding.EncodeToString(encoded)))

	rotated := newOfflineRouter(t, "original", "new token")
	require.Zero(t, resumeCookie(rotated, nil, signed))
	require.EqualValues(t, 42, resumeCookie(rotated, []string{"new token", "token"}, signed))

	// versionOneToken has floor 42 on prices.
	const versionOneToken = "AQhvcmlnaW5hbAEGcHJpY2VzKg"
	require.Zero(t, resumeCookie(router, nil, versionOneToken))
	require.EqualValues(t, 42, resumeToken(t, router, versionOneToken).GetFloor("prices"))
}

func FuzzMergeCookie(f *testing.F) {
	router := newOfflineRouter(f, "original", "token")
	signer, seed := router.NewCookieSigner(nil), &Floors{Router: router}
	seed.raiseFloorLocked("prices", 42)
	f.Add(signer.signFloors(seed.encodeCookieFloors()))
	f.Fuzz(func(t *testing.T, value string) {
		session := &Floors{Router: router}
		signer.mergeCookie(session, value)
		if len(session.floors) > 0 {
			require.ElementsMatch(t, seed.floors, session.floors)
		}
	})
}
