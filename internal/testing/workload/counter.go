package workload

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/betterfield/freshpath/internal/testing/history"
)

// EscalationMetric is the counter from which P5 is checked.
const EscalationMetric = "freshpath_source_escalations_total"

const scrapeTimeout = 2 * time.Second

// Counter reads one source node's EscalationMetric, summed over its labels. An error skips the sample.
type Counter func(ctx context.Context) (uint64, error)

// NewHTTPCounter returns a Counter that scrapes /metrics at a source node's HTTP address. It fails if
// the metric is missing, so that P5 cannot pass for lack of a counter.
func NewHTTPCounter(client *http.Client, address string) Counter {
	return func(ctx context.Context) (uint64, error) {
		sums, err := fetchMetrics(ctx, client, "http://"+address+"/metrics?counter="+EscalationMetric, EscalationMetric)
		if _, isPresent := sums[EscalationMetric]; err == nil && !isPresent {
			err = fmt.Errorf("address=%s has no metric %s", address, EscalationMetric)
		}
		return uint64(sums[EscalationMetric]), err
	}
}

// ScrapeMetrics returns those of names that the node at an HTTP address has, summed over their labels.
func ScrapeMetrics(ctx context.Context, client *http.Client, address string, names ...string) (map[string]float64, error) {
	return fetchMetrics(ctx, client, "http://"+address+"/metrics", names...)
}

func fetchMetrics(ctx context.Context, client *http.Client, url string, names ...string) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", "identity")
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	return sumMetrics(response.Body, names)
}

func sumMetrics(page io.Reader, names []string) (map[string]float64, error) {
	// Parsing only the selected lines keeps frequent samples cheap.
	var selected strings.Builder
	lines := bufio.NewScanner(page)
	for lines.Scan() {
		if line := lines.Text(); slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(line, name) }) {
			selected.WriteString(line + "\n")
		}
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(strings.NewReader(selected.String()))
	if err != nil {
		return nil, err
	}
	sums := map[string]float64{}
	for _, name := range names {
		for _, metric := range families[name].GetMetric() {
			sums[name] += metric.GetUntyped().GetValue()
		}
	}
	return sums, nil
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
