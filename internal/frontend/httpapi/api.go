// Package httpapi serves keys over HTTP from a lookup.Reader and a commit.Committer.
//
// Invariants, each with the test that checks it:
//
//   - A shared cache that honors or ignores Age stops serving a reply before its budget ends, and
//     stores no degraded reply or refusal (TestCacheLifetimeStaysInsideBudget, TestDegradedReadIsLabeled).
//   - A floor is part of the URL, so a cache cannot answer below it, and a misspelled one is an error
//     (TestReadParameters).
//   - An expired reply is not sent (TestClientThatDoesNotReadIsDropped).
//   - Behind security.Guard.WrapHandler, a request that a web page made cannot write (TestBrowserCannotWrite).
package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/config/security"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	keysPrefix  = "/v1/keys/"
	readRoute   = "/v1/read"
	commitRoute = "/v1/commit"
	// maxJSONBytes leaves room for a transaction of the largest size in base64.
	maxJSONBytes = 2 * keyspace.MaxTransactionBytes
	// maxInitialBodyBytes bounds the memory that a Content-Length reserves before the body arrives.
	maxInitialBodyBytes = 64 << 10
	// maxLargeBodyBytes bounds the sum of the larger bodies that are arriving.
	maxLargeBodyBytes = 1 << 30
	// bodyTimeout bounds the time in which a client may send a request's body.
	bodyTimeout = 30 * time.Second
)

// The error codes, as in the Redis protocol.
const (
	codeInvalid     = "ERR"
	codeStale       = "STALE"
	codeConflict    = "CONFLICT"
	codeUnavailable = "UNAVAILABLE"
	codeUnknown     = "UNKNOWN"
)

type api struct {
	env            *environment.Environment
	reader         lookup.Reader
	committer      commit.Committer
	keyCounts      *prometheus.CounterVec
	largeBodyBytes atomic.Int64
}

// RegisterKeyRoutes adds the key, batch read and commit routes to mux. The server of mux must also
// be passed to ConfigureServer.
func RegisterKeyRoutes(mux *http.ServeMux, env *environment.Environment, reader lookup.Reader, committer commit.Committer) {
	a := &api{env: env, reader: reader, committer: committer}
	a.keyCounts = promauto.With(env.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "freshpath_http_keys_total", Help: "Keys read over HTTP, by the status of their reply.",
	}, []string{"path", "status"})
	mux.Handle("GET "+keysPrefix+"{key...}", handler(a.serveGet))
	mux.Handle("PUT "+keysPrefix+"{key...}", handler(a.servePut))
	mux.Handle("DELETE "+keysPrefix+"{key...}", handler(a.serveDelete))
	mux.Handle("POST "+readRoute, handler(a.serveBatchRead))
	mux.Handle("POST "+commitRoute, handler(a.serveCommit))
}

// failure is an error reply. Any other error that a handler returns is an invalid request.
type failure struct {
	status    int
	Code      string          `json:"code"`
	Message   string          `json:"error"`
	Conflicts []conditionJSON `json:"conflicts,omitempty"`
}

func (f *failure) Error() string { return f.Message }

// handler writes a reply, or returns an error before it has written anything.
type handler func(http.ResponseWriter, *http.Request) error

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	addHeader(w, "X-Content-Type-Options", "nosniff")
	err := h(w, r)
	if err == nil {
		return
	}
	reply, ok := errors.AsType[*failure](err)
	if denial, isDenied := errors.AsType[*security.DeniedError](err); isDenied {
		reply = &failure{status: http.StatusForbidden, Code: wire.UnauthorizedCode, Message: denial.Reason}
	} else if !ok {
		reply = &failure{status: http.StatusBadRequest, Code: codeInvalid, Message: err.Error()}
	}
	if reply.status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	writeJSON(w, reply.status, reply)
}

func writeJSON(w http.ResponseWriter, status int, document any) {
	body, _ := json.Marshal(document) // The reply types hold nothing that can fail to encode.
	writeJSONText(w, status, append(body, '\n'))
}

func writeJSONText(w http.ResponseWriter, status int, body []byte) {
	addHeader(w, "Cache-Control", "no-store")
	writeBody(w, status, "application/json", body)
}

func writeBody(w http.ResponseWriter, status int, contentType string, body []byte) {
	addHeader(w, "Content-Type", contentType)
	if direct, isDirect := w.(*directReply); isDirect {
		direct.status = status
		direct.appendReply(body)
		return
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	_, _ = w.Write(body)
}

func newSizeFailure(maxBytes int64) error {
	return &failure{status: http.StatusRequestEntityTooLarge, Code: codeInvalid, Message: fmt.Sprintf("the body exceeds the limit of %d bytes", maxBytes)}
}

// readBody returns memory that is valid until the handler returns.
func (a *api) readBody(w http.ResponseWriter, r *http.Request, maxBytes int64) ([]byte, error) {
	if r.ContentLength > maxBytes {
		return nil, newSizeFailure(maxBytes)
	}
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return nil, &failure{status: http.StatusUnsupportedMediaType, Code: codeInvalid, Message: fmt.Sprintf("Content-Encoding=%.40q is not supported", encoding)}
	}
	if direct, isDirect := r.Body.(*requestBody); isDirect {
		return direct.Bytes(), nil
	}
	if length := r.ContentLength; length < 0 || length > maxInitialBodyBytes {
		if length < 0 {
			length = maxBytes
		}
		defer a.largeBodyBytes.Add(-length)
		if a.largeBodyBytes.Add(length) > maxLargeBodyBytes {
			message := fmt.Sprintf("overloaded: incomplete bodies of all clients exceed the limit of %d bytes", maxLargeBodyBytes)
			return nil, &failure{status: http.StatusServiceUnavailable, Code: codeUnavailable, Message: message}
		}
	}
	controller := http.NewResponseController(w)
	_ = controller.SetReadDeadline(time.Now().Add(bodyTimeout))
	body := bytes.NewBuffer(make([]byte, 0, min(max(r.ContentLength, 0), maxInitialBodyBytes)+bytes.MinRead))
	_, err := body.ReadFrom(http.MaxBytesReader(w, r.Body, maxBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, newSizeFailure(maxBytes)
	} else if err != nil {
		return nil, fmt.Errorf("reading the body: %w", err)
	}
	_ = controller.SetReadDeadline(time.Time{})
	return body.Bytes(), nil
}

// readJSONText rejects parameters, because a misplaced floor or condition must not be ignored.
func (a *api) readJSONText(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	if err := rejectParameters(r); err != nil {
		return nil, err
	}
	body, err := a.readBody(w, r, maxJSONBytes)
	if err == nil && !utf8.Valid(body) {
		return nil, errors.New(`the body is not UTF-8: send binary keys and values with "encoding": "base64"`)
	}
	return body, err
}

func rejectParameters(r *http.Request) error {
	if r.URL.RawQuery != "" || r.URL.ForceQuery {
		return fmt.Errorf("query=%.80q: this request takes no parameters; write a ? in a key as %%3F", r.URL.RawQuery)
	}
	return nil
}
