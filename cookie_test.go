package freshpath_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
)

func TestWrapHandlerCarriesSessionInSecureCookie(t *testing.T) {
	runWithCluster(t, func(t *testing.T, _ *fakeCluster, client *freshpath.Client) {
		request := httptest.NewRequest(http.MethodGet, "https://shop.test/", nil)
		serveRequest := func(secret string) (floor uint64, header string) {
			recorder := httptest.NewRecorder()
			client.WrapHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				session := freshpath.GetSession(request.Context())
				floor = session.GetFloor("prices")
				require.NoError(t, session.RaiseFloor("prices", 42))
			}), freshpath.CookieOptions{Secrets: []string{secret}}).ServeHTTP(recorder, request)
			return floor, recorder.Header().Get("Set-Cookie")
		}
		_, header := serveRequest("first")
		cookie, err := http.ParseSetCookie(header)
		require.NoError(t, err)
		require.True(t, cookie.Secure && cookie.HttpOnly)
		request.AddCookie(cookie)

		floor, header := serveRequest("first")
		require.EqualValues(t, 42, floor)
		require.Empty(t, header)
		floor, _ = serveRequest("second")
		require.Zero(t, floor)
	})
}
