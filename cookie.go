package freshpath

import (
	"cmp"
	"context"
	"net/http"
)

// CookieOptions configure Client.WrapHandler. The zero value suits one site.
type CookieOptions struct {
	// Name defaults to freshpath_session.
	Name string
	// Domain shares the session among the subdomains of a site.
	Domain string
	// Secure is for a server behind a proxy that ends TLS. A request over TLS always gets a Secure cookie.
	Secure bool
}

type sessionKey struct{}

// GetSession returns the session of a request that passed Client.WrapHandler, or nil.
func GetSession(ctx context.Context) *Session {
	session, _ := ctx.Value(sessionKey{}).(*Session)
	return session
}

// WrapHandler is net/http middleware that carries a Session in a cookie; next finds it with GetSession.
// A damaged cookie, or one of another cluster, starts a new session.
//
// The cookie is set, if the session has changed, when next writes the header. It therefore covers only
// the reads and commits before that. Such a response is marked private unless next sets Cache-Control.
func (c *Client) WrapHandler(next http.Handler, options CookieOptions) http.Handler {
	name := cmp.Or(options.Name, "freshpath_session")
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		writer := &cookieWriter{ResponseWriter: response, session: c.NewSession(), cookie: http.Cookie{
			Name: name, Domain: options.Domain, Path: "/", HttpOnly: true, SameSite: http.SameSiteLaxMode, Secure: options.Secure || request.TLS != nil,
		}}
		if cookie, err := request.Cookie(name); err == nil {
			if session, err := c.ResumeSession(cookie.Value); err == nil {
				writer.session = session
			}
		}
		writer.cookie.Value = writer.session.EncodeToken()
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), sessionKey{}, writer.session)))
		writer.setCookie()
	})
}

// cookieWriter sets the cookie just before the header is sent.
type cookieWriter struct {
	http.ResponseWriter
	session *Session
	// cookie has the token that the session started with.
	cookie       http.Cookie
	isHeaderSent bool
}

// setCookie omits an unchanged token, which could replace the later one of a concurrent request.
func (w *cookieWriter) setCookie() {
	if w.isHeaderSent {
		return
	}
	w.isHeaderSent = true
	if token := w.session.EncodeToken(); token != w.cookie.Value {
		w.cookie.Value = token
		http.SetCookie(w.ResponseWriter, &w.cookie)
		if w.Header().Get("Cache-Control") == "" {
			w.Header().Set("Cache-Control", "private")
		}
	}
}

func (w *cookieWriter) WriteHeader(statusCode int) {
	// An informational header, such as Early Hints, precedes the final one.
	if statusCode >= http.StatusOK || statusCode == http.StatusSwitchingProtocols {
		w.setCookie()
	}
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w *cookieWriter) Write(content []byte) (int, error) {
	w.setCookie()
	return w.ResponseWriter.Write(content)
}

// FlushError is what http.ResponseController.Flush calls.
func (w *cookieWriter) FlushError() error {
	w.setCookie()
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// Flush implements http.Flusher.
func (w *cookieWriter) Flush() { _ = w.FlushError() }

// Unwrap gives http.ResponseController the other methods.
func (w *cookieWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
