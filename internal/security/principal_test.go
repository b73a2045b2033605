package security

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

func newTestPrincipal(t *testing.T, credential Credential) *Principal {
	credential.Name = t.Name() + credential.Name
	return &Principal{credential: credential, lifetime: t.Context()}
}

func TestPermissions(t *testing.T) {
	cfg, err := config.Parse("test", []byte(`
paths:
  prices: {tables: [price, card], budget: 5s}
  stock_levels: {tables: [stock], budget: 30s}
  pages: {tables: [page], budget: 30s}
views:
  page: {from: "card:<id>", key: "page:<id>", select: {price: row.price}}`))
	require.NoError(t, err)
	for readPaths, expected := range map[string]string{
		"": "", "prices": "price", "pages": "", "pages prices": "price", "prices stock_levels": "price card stock",
		"pages prices stock_levels": "price card stock page", "*": "price card stock page",
	} {
		principal := newTestPrincipal(t, Credential{Read: strings.Fields(readPaths), Write: []string{AllPaths}})
		var readable []string
		for _, table := range cfg.Tables {
			if principal.CheckRead(table) == nil {
				readable = append(readable, table.Name)
			}
		}
		require.ElementsMatch(t, strings.Fields(expected), readable, "read=%s", readPaths)
		require.Error(t, principal.CheckAdmin())
	}

	feed := newTestPrincipal(t, Credential{Write: []string{"prices"}})
	request := commit.Request{Writes: []commit.Write{{Key: []byte("price:a")}}}
	require.NoError(t, feed.AuthorizeCommit(cfg, &request))
	require.Equal(t, ErrUnauthenticated, anonymous.AuthorizeCommit(cfg, &request))
	request.Conditions = []commit.Condition{{Key: []byte("price:a")}}
	require.ErrorContains(t, feed.AuthorizeCommit(cfg, &request), "no read access to path=prices")
	request = commit.Request{Writes: []commit.Write{{Key: []byte("price:a")}, {Key: []byte("stock:a"), IsDelete: true}}}
	require.ErrorContains(t, feed.AuthorizeCommit(cfg, &request), "no write access to path=stock_levels")
	request.Writes[1].Key = []byte("_system:settings")
	require.ErrorIs(t, peerNode.AuthorizeCommit(cfg, &request), commit.ErrInvalid)
}

func TestRequestIDsAreScoped(t *testing.T) {
	scopeID := func(name, id string) string {
		request := commit.Request{ID: []byte(id), Writes: []commit.Write{{Key: []byte("price:a")}}}
		require.NoError(t, newTestPrincipal(t, Credential{Name: name, IsAdmin: true}).AuthorizeCommit(config.Default(), &request))
		return string(request.ID)
	}
	first := scopeID("shop", "17")
	require.Equal(t, first, scopeID("shop", "17"))
	require.NotContains(t, []string{scopeID("feed", "17"), scopeID("shop", "18"), scopeID("shop1", "7")}, first)
	require.Empty(t, scopeID("shop", ""))
}

func TestRevocationAffectsOnlyItsCredential(t *testing.T) {
	guard, _ := newTestGuard(t)
	kept, revoked := Credential{Name: "kept", IsAdmin: true}, Credential{Name: "revoked", IsAdmin: true}
	keptToken, revokedToken := kept.GenerateToken(), revoked.GenerateToken()
	guard.SetCredentials([]Credential{kept, revoked})
	keptPrincipal, err := guard.Authenticate("kept", keptToken)
	require.NoError(t, err)
	revokedPrincipal, err := guard.Authenticate("default", revokedToken)
	require.NoError(t, err)
	guard.SetCredentials([]Credential{kept})
	require.NoError(t, keptPrincipal.CheckAdmin())
	require.Equal(t, ErrInvalidToken, revokedPrincipal.CheckRead(config.Default().Tables[0]))
	for _, token := range []string{revokedToken, kept.TokenHash, ""} {
		_, err = guard.Authenticate("", token)
		require.Equal(t, ErrInvalidToken, err)
	}
}

func TestCredentialLimit(t *testing.T) {
	cfg := config.Default()
	var credentials []Credential
	addNext := func() (err error) {
		added := Credential{Name: fmt.Sprint("c", len(credentials))}
		added.GenerateToken()
		credentials, err = AddCredential(credentials, added, cfg)
		return err
	}
	for range MaxCredentialCount {
		require.NoError(t, addNext())
	}
	repeated, err := AddCredential(credentials, credentials[0], cfg)
	require.NoError(t, err)
	require.Len(t, repeated, MaxCredentialCount)
	require.ErrorContains(t, addNext(), "limit of 1000 credentials")
}

func serveRequest(guard *Guard, request *http.Request) (statusCode int) {
	recorder := httptest.NewRecorder()
	guard.WrapHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(recorder, request)
	return recorder.Code
}

func TestRouteAccess(t *testing.T) {
	guard, _ := newTestGuard(t)
	monitor, admin := Credential{Name: "monitor"}, Credential{Name: "admin", IsAdmin: true}
	tokens := []string{"", monitor.GenerateToken(), admin.GenerateToken()}
	guard.SetCredentials([]Credential{monitor, admin})
	for route, expected := range map[string][3]int{
		"/readyz": {200, 200, 200}, "/metrics": {401, 200, 200}, "/v1/keys/price:a": {401, 200, 200},
		"/debug/pprof/": {401, 403, 200}, "/v1/unlisted": {401, 403, 200}, "/healthz/../debug/pprof/": {401, 403, 200},
	} {
		for i, token := range tokens {
			request := httptest.NewRequest(http.MethodGet, route, nil)
			request.TLS = (&tls.ConnectionState{})
			if token != "" {
				request.SetBasicAuth("", token)
			}
			require.Equal(t, expected[i], serveRequest(guard, request), "route=%s credential=%d", route, i)
		}
	}
	// A browser repeats Basic credentials on a request that another site has caused.
	request := httptest.NewRequest(http.MethodPost, "https://localhost/v1/commit", nil)
	request.SetBasicAuth("admin", tokens[2])
	require.Equal(t, http.StatusOK, serveRequest(guard, request))
	request.Header.Set("Origin", "https://page.example")
	require.Equal(t, http.StatusForbidden, serveRequest(guard, request))
}

func TestUnsecuredNodeRefusesPublicHostNames(t *testing.T) {
	for host, expected := range map[string]int{
		"127.0.0.1:7002": 200, "[::1]:7002": 200, "localhost:7002": 200, "shop.localhost": 200, "nginx_upstream": 200,
		"page.example": 403, "page.example:7002": 403, "localhost.page.example": 403, "127.0.0.1.page.example:7002": 403, "example.": 403,
	} {
		request := httptest.NewRequest(http.MethodGet, "/v1/status", nil)
		request.Host = host
		require.Equal(t, expected, serveRequest(nil, request), host)
	}
}
