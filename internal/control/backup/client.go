package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/security"
)

const (
	connectTimeout = 3 * time.Second
	// replyTimeout covers watermarkTimeout and one commit.
	replyTimeout  = 8 * time.Second
	retryDelay    = 200 * time.Millisecond
	maxErrorBytes = 1 << 10
)

// FetchSnapshot returns a file from the first of nodes that can send one within timeout.
func FetchSnapshot(ctx context.Context, nodes []topology.Node, selection Selection, timeout time.Duration) (io.ReadCloser, error) {
	return callNodes(ctx, nodes, timeout, http.MethodGet, snapshotRoute+"?"+selection.encodeQuery(), nil)
}

// StoreRestoreState sends state to the leader among members. It is refused unless the source was initialized
// for the same backup. From then until a complete state, only state.RunID can commit.
func StoreRestoreState(ctx context.Context, members []topology.Node, state RestoreState, timeout time.Duration) (stored RestoreReply, _ error) {
	body, err := json.Marshal(state)
	if err != nil {
		return stored, err
	}
	reply, err := callNodes(ctx, members, timeout, http.MethodPut, restoreRoute, body)
	if err != nil {
		return stored, err
	}
	err = json.NewDecoder(reply).Decode(&stored)
	return stored, errors.Join(err, reply.Close())
}

// callNodes tries nodes in order, and starts another round until timeout has passed.
func callNodes(ctx context.Context, nodes []topology.Node, timeout time.Duration, method, target string, body []byte) (io.ReadCloser, error) {
	for deadline := time.Now().Add(timeout); ; {
		var failures []error
		isRetryable := len(nodes) == 0
		for _, node := range nodes {
			reply, err := callNode(ctx, method, "http://"+node.HTTPAddress+target, body)
			if err == nil || errors.As(err, new(refusal)) {
				return reply, err
			}
			failures, isRetryable = append(failures, fmt.Errorf("%s: %w", node.Name, err)), isRetryable || !errors.As(err, new(nodeRefusal))
		}
		if !isRetryable {
			return nil, errors.Join(failures...)
		}
		if time.Now().After(deadline) || !watch.Sleep(ctx, retryDelay) {
			return nil, fmt.Errorf("%w within timeout=%v:\n%w", ErrUnavailable, timeout, errors.Join(failures...))
		}
	}
}

// ErrUnavailable reports that every node has failed, in a way that may pass.
var ErrUnavailable = errors.New("no node could answer")

// nodeRefusal is final for one node, such as one of another cluster or one that has lost the credentials with its disk.
type nodeRefusal struct{ error }

func callNode(ctx context.Context, method, target string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := security.GetAccess(ctx).WrapTransport(&http.Transport{
		DisableKeepAlives: true, DialContext: (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSHandshakeTimeout: connectTimeout, ResponseHeaderTimeout: replyTimeout,
	}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return timedBody{response.Body}, nil
	}
	defer func() { _ = response.Body.Close() }()
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	err = errors.New(string(bytes.TrimSpace(message)))
	if response.StatusCode == http.StatusMisdirectedRequest || response.StatusCode == http.StatusUnauthorized {
		return nil, nodeRefusal{err}
	} else if response.StatusCode < http.StatusInternalServerError {
		return nil, refusal{err}
	}
	return nil, err
}

// timedBody fails a read from a node that has stopped sending.
type timedBody struct{ io.ReadCloser }

func (b timedBody) Read(buffer []byte) (int, error) {
	timer := time.AfterFunc(transferTimeout, func() { _ = b.Close() })
	count, err := b.ReadCloser.Read(buffer)
	if !timer.Stop() {
		err = fmt.Errorf("the node has sent nothing for timeout=%v", transferTimeout)
	}
	return count, err
}
