package workload

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/betterfield/freshpath/internal/history"
)

// EscalationMetric is the counter from which P5 is checked.
const EscalationMetric = "freshpath_source_escalations_total"

const scrapeTimeout = 2 * time.Second

// Counter reads one source node's EscalationMetric, summed over its labels. An error skips the sample.
type Counter func(ctx context.Context) (uint64, error)

// NewHTTPCounter returns a Counter that scrapes /metrics at a source node's HTTP address.
func NewHTTPCounter(client *http.Client, address string) Counter {
	return func(ctx context.Context) (uint64, error) {
		ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
		if err != nil {
			return 0, err
		}
		request.Header.Set("Accept-Encoding", "identity")
		response, err := client.Do(request)
		if err != nil {
			return 0, err
		}
		defer func() { _ = response.Body.Close() }()
		return sumEscalations(response.Body)
	}
}

// sumEscalations fails if the metric is missing, so that P5 cannot pass for lack of a counter.
func sumEscalations(page io.Reader) (uint64, error) {
	// Parsing only the metric's own lines keeps frequent samples cheap.
	var selected strings.Builder
	lines := bufio.NewScanner(page)
	for lines.Scan() {
		if line := lines.Text(); strings.HasPrefix(line, EscalationMetric) {
			selected.WriteString(line + "\n")
		}
	}
	if err := lines.Err(); err != nil {
		return 0, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(strings.NewReader(selected.String()))
	if err != nil {
		return 0, err
	}
	if families[EscalationMetric] == nil {
		return 0, fmt.Errorf("the page has no metric %s", EscalationMetric)
	}
	var sum float64
	for _, metric := range families[EscalationMetric].GetMetric() {
		sum += metric.GetUntyped().GetValue()
	}
	return uint64(sum), nil
}

func (d *Driver) sampleCounter(ctx context.Context, node string, readCounter Counter) {
	ticker := time.NewTicker(d.options.SamplePeriod)
	defer ticker.Stop()
	var previous *history.Sample
	for {
		start := d.recorder.Now()
		if count, err := readCounter(ctx); err == nil {
			sample := history.Sample{Node: node, Start: start, End: d.recorder.Now(), Count: count}
			d.recorder.RecordSample(sample)
			if previous != nil && count >= previous.Count {
				count -= previous.Count
			}
			if previous != nil {
				d.collector.escalationCount.Add(count)
			}
			previous = &sample
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
