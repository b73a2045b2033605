package freshpath

import (
	"cmp"
	"context"
	"net/http"
)

// CookieOptions configure Client.WrapHandler. The zero value suits one site.
type CookieOptions struct {
	// Name starts the name of each cookie. The default is freshpath_session.
	Name string
	// Domain shares the session among the subdomains of a site.
	Domain string
	// Secure is for a server behind a proxy that ends TLS. A request over TLS always gets a Secure cookie.
	Secure bool
	// Secrets sign the cookie: the first signs, and any verifies. The default is Options.Token, which with
	// the cluster ID is common to the servers of one credential. Set them if servers with different
	// credentials share sessions, or if sessions must outlive a credential.
	Secrets []string
}

type sessionKey struct{}

// GetSession returns the session of a request that passed Client.WrapHandler, or nil.
func GetSession(ctx context.Context) *Session {
	session, _ := ctx.Value(sessionKey{}).(*Session)
	return session
}

// WrapHandler is net/http middleware that carries a Session in a cookie; next finds it with GetSession.
// The cookie is signed. An altered one, or one of another cluster, starts a new session.
//
// A cookie is named after its content, so that the responses to overlapping requests do not replace each
// other's floors. The next request merges all that it carries into one.
//
// The cookie is set, if the session has changed, when next writes the header. It therefore covers only
// the reads and commits before that. Such a response is marked private unless next sets Cache-Control.
func (c *Client) WrapHandler(next http.Handler, options CookieOptions) http.Handler {
	prefix := cmp.Or(options.Name, "freshpath_session") + "."
	signer := c.router.NewCookieSigner(options.Secrets)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		session := c.NewSession()
		writer := signer.ResumeCookies(response, request, &session.floors, http.Cookie{
			Name: prefix, Domain: options.Domain, Path: "/", HttpOnly: true, SameSite: http.SameSiteLaxMode,
			Secure: options.Secure || request.TLS != nil,
		})
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), sessionKey{}, session)))
		writer.SetCookie()
	})
}
