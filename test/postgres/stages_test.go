package postgres

import (
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"
)

// slowHeartbeatSeconds is a bucket bound of freshpath_postgres_heartbeat_seconds.
const slowHeartbeatSeconds = 0.032

// sourceSample holds the counters of a cluster's source nodes, summed.
type sourceSample struct {
	takenAt    time.Time
	cpuSeconds float64
	stages     map[string]stageSample
}

type stageSample struct{ count, fastCount, seconds float64 }

func (s *source) sampleSources(b *testing.B) sourceSample {
	sample := sourceSample{takenAt: time.Now(), stages: map[string]stageSample{}}
	for _, node := range s.cluster.GetManifest().SelectNodes("source", "") {
		request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, "http://"+node.HTTPAddress+"/metrics", nil)
		require.NoError(b, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(b, err)
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		require.NoError(b, response.Body.Close())
		require.NoError(b, err)
		for _, metric := range families["process_cpu_seconds_total"].GetMetric() {
			sample.cpuSeconds += metric.GetCounter().GetValue()
		}
		for _, metric := range families["freshpath_postgres_heartbeat_seconds"].GetMetric() {
			name, histogram := metric.GetLabel()[0].GetValue(), metric.GetHistogram()
			stage := sample.stages[name]
			stage.count += float64(histogram.GetSampleCount())
			stage.seconds += histogram.GetSampleSum()
			for _, bucket := range histogram.GetBucket() {
				if bucket.GetUpperBound() == slowHeartbeatSeconds {
					stage.fastCount += float64(bucket.GetCumulativeCount())
				}
			}
			sample.stages[name] = stage
		}
	}
	return sample
}

// reportSince reports the cores that one source node used, and for each stage of a heartbeat the mean
// latency and the count above slowHeartbeatSeconds.
func (s sourceSample) reportSince(b *testing.B, before sourceSample) {
	b.ReportMetric((s.cpuSeconds-before.cpuSeconds)/s.takenAt.Sub(before.takenAt).Seconds()/float64(benchmarkShape.Sources), "source-cores")
	for name, stage := range s.stages {
		previous := before.stages[name]
		count := stage.count - previous.count
		b.ReportMetric(1000*(stage.seconds-previous.seconds)/count, name+"-mean-ms")
		b.ReportMetric(count-(stage.fastCount-previous.fastCount), name+"-slow")
	}
}
