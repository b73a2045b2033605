package security

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/transport/descriptors"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

var (
	// publicRoutes need no credential, so that load balancers and Kubernetes can probe them.
	publicRoutes = []string{"/healthz", "/readyz"}
	// credentialRoutes need any credential. The key routes among them check each key. All others need admin access.
	credentialRoutes = []string{"/", "/metrics", "/v1/status", "/v1/topology", "/v1/settings", "/v1/read", "/v1/commit"}
)

const keyRoutePrefix = "/v1/keys/"

// HTTPChallenges are the WWW-Authenticate headers of a 401.
var HTTPChallenges = []string{`Basic realm="freshpath"`, `Bearer realm="freshpath"`}

// WrapHandler refuses what a web page has sent, and what the request's credential does not allow. It passes the
// credential to the connection's RevocationWatcher.
func (g *Guard) WrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
		if err := g.CheckBrowser(isRead, len(request.Header.Values("Origin")) > 0, request.Header.Get("Sec-Fetch-Site"), request.Host); err != nil {
			writeRefusal(response, http.StatusForbidden, "ERR", err)
			return
		}
		if g == nil {
			descriptors.GetSlot(request.Context()).MarkAuthenticated()
		}
		if g == nil || slices.Contains(publicRoutes, request.URL.Path) {
			next.ServeHTTP(response, request)
			return
		}
		principal, err := g.AuthenticateHTTP(request.TLS, request.Header.Get("Authorization"))
		path := request.URL.Path
		needsAdmin := !slices.Contains(credentialRoutes, path) && !strings.HasPrefix(request.URL.EscapedPath(), keyRoutePrefix)
		// A node that has lost its disk knows no token that was added.
		if errors.Is(err, wire.ErrUnconfirmedToken) ||
			needsAdmin && (err == nil && principal.HasToken() || errors.Is(err, ErrInvalidToken)) && g.refusesAdminTokens() {
			writeRefusal(response, http.StatusServiceUnavailable, "UNAVAILABLE", ErrUnverifiedToken)
			return
		}
		if err != nil {
			response.Header()["Www-Authenticate"] = HTTPChallenges
			writeRefusal(response, http.StatusUnauthorized, wire.UnauthorizedCode, err)
			return
		}
		descriptors.GetSlot(request.Context()).MarkAuthenticated()
		if watcher, isSet := request.Context().Value(watcherKey{}).(*RevocationWatcher); isSet {
			watcher.WatchPrincipal(principal)
		}
		if needsAdmin {
			if err := principal.CheckAdmin(); err != nil {
				writeRefusal(response, http.StatusForbidden, wire.ForbiddenCode, err)
				return
			}
		}
		next.ServeHTTP(response, request.WithContext(context.WithValue(request.Context(), principalKey{}, principal)))
	})
}

// AuthenticateHTTP returns the caller of a request with this TLS state and Authorization header.
func (g *Guard) AuthenticateHTTP(state *tls.ConnectionState, authorization string) (*Principal, error) {
	if state == nil {
		return nil, ErrPlaintext
	}
	if name, token, hasToken := ParseAuthorization(authorization); hasToken {
		return g.Authenticate(name, token)
	}
	principal := identifyPeer(state)
	return principal, principal.checkAuthenticated()
}

// ParseAuthorization returns the credential in the value of an Authorization header. A bearer token has no name.
func ParseAuthorization(authorization string) (name, token string, hasToken bool) {
	if scheme, token, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return "", strings.TrimSpace(token), true
	}
	return (&http.Request{Header: http.Header{"Authorization": {authorization}}}).BasicAuth()
}

// CheckBrowser refuses what a web page has sent. It relies on Origin,
// which a browser sends with every method but GET and HEAD. Comparing it
// with Host would admit a page whose name was rebound to this address. Such a page could still read from
// a node without TLS, so that node refuses every name that public DNS can resolve.
func (g *Guard) CheckBrowser(isRead, hasOrigin bool, fetchSite, host string) error {
	if !isRead && (hasOrigin || fetchSite != "" && fetchSite != "none") {
		return errors.New("a web page cannot write: the request has an Origin or Sec-Fetch-Site header")
	}
	if g != nil {
		return nil
	}
	host = (&url.URL{Host: host}).Hostname()
	if strings.Contains(host, ".") && !strings.HasSuffix(host, ".localhost") {
		if _, err := netip.ParseAddr(host); err != nil {
			return fmt.Errorf("header Host=%.80q: a node without credentials accepts only an IP address, localhost or a name without dots", host)
		}
	}
	return nil
}

// UnverifiedTokenCause is the field cause of the HTTP error for ErrUnverifiedToken.
const UnverifiedTokenCause = "unverified_token"

func writeRefusal(response http.ResponseWriter, statusCode int, code string, err error) {
	body := map[string]string{"code": code, "error": err.Error()}
	if denial, isDenied := errors.AsType[*DeniedError](err); isDenied {
		body["error"] = denial.Reason
	} else if errors.Is(err, ErrUnverifiedToken) {
		body["cause"] = UnverifiedTokenCause
	}
	response.Header().Set("Cache-Control", "no-store")
	response.Header().Set("Content-Type", "application/json")
	response.WriteHeader(statusCode)
	_ = json.NewEncoder(response).Encode(body)
}
