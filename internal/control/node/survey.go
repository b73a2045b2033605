package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	countersParameter = "counters"
	// rateInterval is the period of the escalation cap.
	rateInterval = time.Second
)

// Counters are the totals, since the node started, of the fields of diagnosis.Rates.
type Counters diagnosis.Rates

func (n *node) readCounters() *Counters {
	var counters Counters
	// Gather returns the valid families together with any error.
	families, _ := n.options.Metrics.Gather()
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			switch value := metric.GetCounter().GetValue(); family.GetName() {
			case "freshpath_source_escalations_total":
				counters.Escalations += value
			case "freshpath_source_bypass_bytes_total":
				counters.BypassBytes += value
			case "freshpath_cache_refusals_total":
				counters.RefusedKeys += value
			case "freshpath_escalation_keys_total":
				if metric.GetLabel()[0].GetValue() == "no_token" {
					counters.TokenlessKeys += value
				}
			}
		}
	}
	return &counters
}

// buildReport decodes the role's fields as a caller of GET /v1/status would.
func (s Status) buildReport() (report diagnosis.Report, err error) {
	content, err := json.Marshal(s)
	if err == nil {
		err = json.Unmarshal(content, &report)
	}
	return report, err
}

// sample is one reply to GET /v1/status?counters.
type sample struct {
	status     Status
	receivedAt time.Time
	err        error
}

// SurveyFleet samples members twice, rateInterval apart, and diagnoses them. The statuses are indexed as members is.
func SurveyFleet(ctx context.Context, configuration *config.Config, members []topology.Node) (*diagnosis.Fleet, []Status) {
	startedAt := time.Now()
	earlier := fetchSamples(ctx, members, make([]sample, len(members)))
	watch.Sleep(ctx, rateInterval-time.Since(startedAt))
	nodes, statuses := make([]*diagnosis.Node, len(members)), make([]Status, len(members))
	for i, later := range fetchSamples(ctx, members, earlier) {
		member, err := members[i], later.err
		nodes[i], statuses[i] = &diagnosis.Node{Node: member}, later.status
		if err == nil {
			nodes[i].Rates = computeRates(earlier[i], later)
			nodes[i].Report, err = later.status.buildReport()
		}
		if err != nil {
			nodes[i].Failure = DescribeFailure(err)
			statuses[i] = Status{Name: member.Name, Role: member.Role, Region: member.Region, Details: map[string]any{"error": nodes[i].Failure}}
		}
	}
	return diagnosis.NewFleet(configuration, nodes), statuses
}

// fetchSamples skips the members that failed in earlier, so that a silent one costs one timeout.
func fetchSamples(ctx context.Context, members []topology.Node, earlier []sample) []sample {
	samples := make([]sample, len(members))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for i, member := range members {
		calls.Go(func() error {
			next := &samples[i]
			if next.err = earlier[i].err; next.err == nil {
				next.err = CallNode(ctx, http.MethodGet, member.HTTPAddress, "/v1/status?"+countersParameter, nil, &next.status)
			}
			if next.receivedAt = time.Now(); next.err == nil && next.status.Name != member.Name {
				next.err = fmt.Errorf("node %.80q answers at its address", next.status.Name)
			}
			return nil
		})
	}
	_ = calls.Wait()
	return samples
}

func computeRates(earlier, later sample) diagnosis.Rates {
	from, to := earlier.status.Counters, later.status.Counters
	if from == nil || to == nil || earlier.status.StartID != later.status.StartID {
		return diagnosis.Rates{}
	}
	seconds := max(later.receivedAt.Sub(earlier.receivedAt), rateInterval).Seconds()
	return diagnosis.Rates{
		Escalations: (to.Escalations - from.Escalations) / seconds, BypassBytes: (to.BypassBytes - from.BypassBytes) / seconds,
		TokenlessKeys: (to.TokenlessKeys - from.TokenlessKeys) / seconds, RefusedKeys: (to.RefusedKeys - from.RefusedKeys) / seconds,
	}
}

// DescribeFailure explains an error of FetchStatus.
func DescribeFailure(err error) string {
	if errors.Is(err, syscall.ECONNREFUSED) {
		return "down: connection refused"
	}
	if failure, isNetwork := errors.AsType[net.Error](err); isNetwork && failure.Timeout() {
		return "unresponsive: the status request timed out"
	}
	return "unreachable: " + err.Error()
}
