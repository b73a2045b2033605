package verify

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const (
	// readTimeout exceeds the 3 s within which a running cache answers.
	readTimeout  = 5 * time.Second
	pageRowCount = 100
)

// cacheNode reads from one cache. It uses HTTP, because the Go client could hedge to another one.
type cacheNode struct {
	topology.Node
	client *http.Client
	clock  clock.Clock
	// hasConfig says that the cache has confirmed the configuration of the audit since its last failure.
	hasConfig atomic.Bool
	// foreignReply is the cache's last reply to checkConfig, if that says that it belongs to another cluster.
	foreignReply atomic.Pointer[node.HTTPError]
}

// label is what an answer claims about its freshness.
type label struct {
	Status          string
	AsOf            freshness.CommitIndex `json:"as_of"`
	AgeMilliseconds int64                 `json:"age_ms"`
	// measuredAfter precedes the moment at which the age was true.
	measuredAfter clock.Time
}

func (l *label) isRefused() bool { return l.Status == freshness.StatusRefused.String() }

// answeredRow is a row of a batch, a page or a watch.
type answeredRow struct {
	Key, Value  string
	KeyBase64   []byte `json:"key_base64"`
	ValueBase64 []byte `json:"value_base64"`
	Found       bool
	Version     freshness.CommitIndex
}

// decodeBytes moves the fields that are not UTF-8 to Key and Value.
func (r *answeredRow) decodeBytes() {
	r.Key, r.Value = r.Key+string(r.KeyBase64), r.Value+string(r.ValueBase64)
}

// answer is the state of some keys under one label.
type answer struct {
	label
	Rows []answeredRow
	// byteCount is the size of the reply that holds the answer.
	byteCount int
}

// sendRequest returns the response, which has one of the statuses of a read.
func (c *cacheNode) sendRequest(ctx context.Context, method, target string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.HTTPAddress+target, body)
	if err != nil {
		return nil, err
	}
	response, err := c.client.Do(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	defer func() { _ = response.Body.Close() }()
	text, _ := io.ReadAll(io.LimitReader(response.Body, 400))
	return nil, &statusError{response.StatusCode, strings.TrimSpace(string(text))}
}

// statusError is a reply with a status other than 200.
type statusError struct {
	code int
	body string
}

func (e *statusError) Error() string { return fmt.Sprintf("status=%d: %s", e.code, e.body) }

func (c *cacheNode) fetchJSON(ctx context.Context, method, target string, body io.Reader, result any) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	response, err := c.sendRequest(ctx, method, target, body)
	if err != nil {
		return 0, err
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err
	}
	return len(content), json.Unmarshal(content, result)
}

// readKeys returns an answer for each key. The first has the size of the whole reply.
func (c *cacheNode) readKeys(ctx context.Context, keys []string) ([]answer, error) {
	encodedKeys := make([][]byte, len(keys))
	for i, key := range keys {
		encodedKeys[i] = []byte(key)
	}
	body, err := json.Marshal(map[string]any{"keys": encodedKeys, "encoding": "base64"})
	if err != nil {
		return nil, err
	}
	var reply struct {
		Results []struct {
			label
			Found   bool
			Value   []byte
			Version freshness.CommitIndex
		}
	}
	sentAt := c.clock.Now()
	byteCount, err := c.fetchJSON(ctx, http.MethodPost, "/v1/read", strings.NewReader(string(body)), &reply)
	if err != nil {
		return nil, err
	} else if len(reply.Results) != len(keys) {
		return nil, fmt.Errorf("the reply has %d results for %d keys", len(reply.Results), len(keys))
	}
	answers := make([]answer, len(keys))
	for i, result := range reply.Results {
		row := answeredRow{Key: keys[i], Value: string(result.Value), Found: result.Found, Version: result.Version}
		answers[i] = answer{label: result.label, Rows: []answeredRow{row}}
		answers[i].measuredAfter = sentAt
	}
	answers[0].byteCount = byteCount
	return answers, nil
}

// page is an answer to a range read.
type page struct {
	answer
	NextCursor string `json:"next_cursor"`
	// afterKey is that of its pageRequest.
	afterKey string
}

// pageRequest selects a page. cursor and afterKey, which is the last key of the previous page, are empty for the first.
type pageRequest struct {
	prefix, cursor, afterKey string
	isReverse                bool
}

func (c *cacheNode) readPage(ctx context.Context, request pageRequest) (result page, err error) {
	query := url.Values{"limit": {strconv.Itoa(pageRowCount)}, "reverse": {strconv.FormatBool(request.isReverse)}}
	if request.cursor != "" {
		query.Set("cursor", request.cursor)
	}
	result.measuredAfter, result.afterKey = c.clock.Now(), request.afterKey
	target := "/v1/ranges/" + url.PathEscape(request.prefix) + "?" + query.Encode()
	result.byteCount, err = c.fetchJSON(ctx, http.MethodGet, target, nil, &result)
	for i := range result.Rows {
		result.Rows[i].Found = true
		result.Rows[i].decodeBytes()
	}
	return result, err
}
