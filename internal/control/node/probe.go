package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// probeTimeout exceeds the time after which a cache refuses a read.
const probeTimeout = 5 * time.Second

// Probe is a read of one key from one cache. For a view with order_by, it reads the first row of the key's group.
type Probe struct {
	Table *config.Table
	Key   string
	After uint64
	// Budget is zero, or tightens that of the path.
	Budget time.Duration
}

// ProbeResult is the label of an answer, or its refusal.
type ProbeResult struct {
	Status, Reason     string
	RefusalCode        string `json:"refusal_code"`
	IsTableUnavailable bool   `json:"is_table_unavailable"`
	Found              bool
	Version            uint64
	AsOf               uint64 `json:"as_of"`
	AgeMilliseconds    int64  `json:"age_ms"`
	TTLMilliseconds    int64  `json:"ttl_ms"`
}

// ReadFrom reads over HTTP, because the Go client could hedge to another cache.
func (p Probe) ReadFrom(ctx context.Context, httpAddress string) (ProbeResult, error) {
	if p.Table.IsOrdered() {
		return p.readGroup(ctx, httpAddress)
	}
	body, err := json.Marshal(struct {
		Keys               [][]byte `json:"keys"`
		Encoding           string   `json:"encoding"`
		After              uint64   `json:"after,omitempty"`
		BudgetMilliseconds int64    `json:"budget_ms,omitempty"`
	}{[][]byte{[]byte(p.Key)}, "base64", p.After, p.Budget.Milliseconds()})
	var reply struct{ Results [1]ProbeResult }
	if err == nil {
		err = callNodeWithin(ctx, probeTimeout, http.MethodPost, httpAddress, "/v1/read", bytes.NewReader(body), &reply)
	}
	return reply.Results[0], err
}

func (p Probe) readGroup(ctx context.Context, httpAddress string) (ProbeResult, error) {
	path := fmt.Sprintf("/v1/ranges/%s?limit=1&after=%d", url.PathEscape(p.Key), p.After)
	if p.Budget > 0 {
		path += fmt.Sprint("&budget_ms=", p.Budget.Milliseconds())
	}
	var reply struct {
		ProbeResult
		Rows  []struct{ Version uint64 }
		Error string
	}
	err := callNodeWithin(ctx, probeTimeout, http.MethodGet, httpAddress, path, nil, &reply)
	if failure, isReply := errors.AsType[*HTTPError](err); isReply &&
		json.Unmarshal([]byte(failure.Body), &reply) == nil && reply.RefusalCode != "" {
		reply.Status, reply.Reason, err = freshness.StatusRefused.String(), reply.Error, nil
	}
	if reply.Found = len(reply.Rows) > 0; reply.Found {
		reply.Version = reply.Rows[0].Version
	}
	return reply.ProbeResult, err
}
