package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// requestTimeout is how long a paused or overloaded node can hold up its caller.
	requestTimeout     = 2 * time.Second
	maxConcurrentCalls = 128
)

// FetchStatus returns the Status of the node at httpAddress.
func FetchStatus(ctx context.Context, httpAddress string) (status Status, err error) {
	err = CallNode(ctx, http.MethodGet, httpAddress, "/v1/status", nil, &status)
	return status, err
}

// FetchStatuses calls FetchStatus concurrently. Both results are indexed as httpAddresses is.
func FetchStatuses(ctx context.Context, httpAddresses []string) ([]Status, []error) {
	statuses, failures := make([]Status, len(httpAddresses)), make([]error, len(httpAddresses))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for i, address := range httpAddresses {
		calls.Go(func() error {
			statuses[i], failures[i] = FetchStatus(ctx, address)
			return nil
		})
	}
	_ = calls.Wait()
	return statuses, failures
}

// FetchSettings returns the settings of the node at httpAddress.
func FetchSettings(ctx context.Context, httpAddress string) (*settings.Document, error) {
	var content json.RawMessage
	if err := CallNode(ctx, http.MethodGet, httpAddress, "/v1/settings", nil, &content); err != nil {
		return nil, err
	}
	return settings.ReadDocument(bytes.NewReader(content))
}

// HTTPError is a reply with a status other than 200.
type HTTPError struct {
	error
	StatusCode int
	// Body is that of the reply. ClusterID and RecoveryState are set only in the refusal of an unverified token.
	Body, ClusterID, RecoveryState string
	// Cause is causeHeader, the field cause of a JSON body, or "".
	Cause string
}

// FindUnverifiedTokenError returns the reply in err with which a node has refused a token as security.ErrUnverifiedToken, or nil.
func FindUnverifiedTokenError(err error) *HTTPError {
	if reply, hasReplied := errors.AsType[*HTTPError](err); hasReplied && reply.Cause == security.UnverifiedTokenCause {
		return reply
	}
	return nil
}

// CallNode sends body to a node's HTTP interface, and decodes a successful reply into result.
func CallNode(ctx context.Context, method, httpAddress, path string, body io.Reader, result any) error {
	return callNodeWithin(ctx, requestTimeout, method, httpAddress, path, body, result)
}

func callNodeWithin(
	ctx context.Context, timeout time.Duration, method, httpAddress, path string, body io.Reader, result any,
) error {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+httpAddress+path, body)
	if err != nil {
		return err
	}
	// The client uses no proxy, and keeps no connections, because a fleet has hundreds of nodes.
	transport := security.GetAccess(ctx).WrapTransport(&http.Transport{DisableKeepAlives: true})
	// It follows no redirect, so it contacts only httpAddress.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	response, err := (&http.Client{Transport: transport, Timeout: timeout, CheckRedirect: refuseRedirect}).Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(io.LimitReader(response.Body, settings.MaxDocumentBytes))
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		text := strings.TrimSpace(string(content))
		return &HTTPError{
			StatusCode: response.StatusCode, Body: text, ClusterID: response.Header.Get(wire.ClusterIDHeader),
			RecoveryState: response.Header.Get(recoveryStateHeader),
			Cause:         cmp.Or(response.Header.Get(causeHeader), gjson.Get(text, "cause").String()),
			error:         fmt.Errorf("%s %s: %s: %.400s", method, request.URL, response.Status, text),
		}
	}
	return json.Unmarshal(content, result)
}
