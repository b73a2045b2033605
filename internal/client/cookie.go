package client

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// maxExpiredCookieCount keeps the header of a response within the 4 KiB that nginx buffers. Later responses expire the rest.
const maxExpiredCookieCount = 16

// CookieWriter sets the cookie just before the header is sent.
type CookieWriter struct {
	http.ResponseWriter
	floors *Floors
	signer CookieSigner
	// cookie has the attributes, and the prefix of the name.
	cookie       http.Cookie
	received     []*http.Cookie
	isHeaderSent bool
}

// ResumeCookies raises floors to those of the request's cookies whose name starts with template.Name. The returned
// writer replaces those cookies by one with the attributes of template.
func (s CookieSigner) ResumeCookies(
	response http.ResponseWriter, request *http.Request, floors *Floors, template http.Cookie,
) *CookieWriter {
	writer := &CookieWriter{ResponseWriter: response, floors: floors, signer: s, cookie: template}
	for _, cookie := range request.Cookies() {
		if strings.HasPrefix(cookie.Name, template.Name) {
			writer.received = append(writer.received, cookie)
			s.mergeCookie(floors, cookie.Value)
		}
	}
	return writer
}

// SetCookie replaces the received cookies by one with the session's floors.
func (w *CookieWriter) SetCookie() {
	if w.isHeaderSent {
		return
	}
	w.isHeaderSent = true
	encoded := w.floors.encodeCookieFloors()
	current, expired := w.cookie, w.cookie
	current.Value, expired.MaxAge = w.signer.signFloors(encoded), -1
	// The name omits the signature, so that servers with different secrets give equal floors one name.
	current.Name += fmt.Sprintf("%.6x", sha256.Sum256(encoded))
	// A response that expires a cookie always sets one that covers it, so no order of responses loses a floor.
	isUnchanged := len(w.received) == 1 && w.received[0].Name == current.Name && w.received[0].Value == current.Value
	if len(encoded) > 0 && !isUnchanged {
		w.addCookie(&current)
	}
	others := slices.DeleteFunc(w.received, func(received *http.Cookie) bool { return received.Name == current.Name })
	for _, other := range others[:min(len(others), maxExpiredCookieCount)] {
		expired.Name = other.Name
		w.addCookie(&expired)
	}
}

func (w *CookieWriter) addCookie(cookie *http.Cookie) {
	http.SetCookie(w.ResponseWriter, cookie)
	if w.Header().Get("Cache-Control") == "" {
		w.Header().Set("Cache-Control", "private")
	}
}

// WriteHeader implements http.ResponseWriter.
func (w *CookieWriter) WriteHeader(statusCode int) {
	// An informational header, such as Early Hints, precedes the final one.
	if statusCode >= http.StatusOK || statusCode == http.StatusSwitchingProtocols {
		w.SetCookie()
	}
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w *CookieWriter) Write(content []byte) (int, error) {
	w.SetCookie()
	return w.ResponseWriter.Write(content)
}

// FlushError is what http.ResponseController.Flush calls.
func (w *CookieWriter) FlushError() error {
	w.SetCookie()
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// Flush implements http.Flusher.
func (w *CookieWriter) Flush() { _ = w.FlushError() }

// Unwrap gives http.ResponseController the other methods.
func (w *CookieWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
