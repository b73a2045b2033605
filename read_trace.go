package freshpath

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/client"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// maxDegradedHookDelay is how long Options.OnRead may hold a degraded answer, whose Result lacks its max_stale.
const maxDegradedHookDelay = time.Millisecond

// ReadTrace describes a finished read to Options.OnRead. It holds no key and no value.
type ReadTrace struct {
	// Operation is "range" for GetRange, and otherwise "read".
	Operation string
	StartedAt time.Time
	KeyCount  int
	// Paths are those of the keys, without repeats.
	Paths []string
	// Status is the worst label of any key: "fresh", "degraded" or "refused". It is empty after any other error.
	Status string
	// Age is the highest of an answered key.
	Age time.Duration
	// RefusalCode is that of the first refused key.
	RefusalCode RefusalCode
	// Err is the error of the call, or else that of the first refused key.
	Err error
}

func (t *ReadTrace) addResults(results []Result) {
	status := freshness.StatusFresh
	for i := range results {
		if t.Age = max(t.Age, results[i].Age); results[i].Degraded {
			status = freshness.StatusDegraded
		} else if t.Err == nil {
			t.Err = results[i].Err
		}
	}
	if refusal, isRefused := errors.AsType[*RefusalError](t.Err); isRefused {
		t.Status, t.RefusalCode = freshness.StatusRefused.String(), refusal.Code
	} else if t.Err == nil {
		t.Status = status.String()
	}
}

// reportRead calls Options.OnRead. That follows the last check of the ages, so it reports whether an answer can have
// expired meanwhile. The caller then reads again.
func (c *Client) reportRead(ctx context.Context, trace ReadTrace, keys []string, results []Result) (hasExpired bool) {
	if trace.Err != nil {
		results = nil
	}
	trace.KeyCount = len(keys)
	trace.addResults(results)
	routes := c.router.GetRoutes()
	for _, key := range keys {
		table := routes.FindTable(keyspace.GetTable(client.ViewBytes(key)))
		if table != nil && !slices.Contains(trace.Paths, table.Path) {
			trace.Paths = append(trace.Paths, table.Path)
		}
	}
	c.onRead(ctx, trace)
	now := time.Now()
	return slices.ContainsFunc(results, func(result Result) bool {
		if result.Degraded {
			result.TTL = maxDegradedHookDelay
		}
		return result.Err == nil && now.Sub(result.MeasuredAt) > result.TTL
	})
}
