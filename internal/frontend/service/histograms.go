package service

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const boundCount = 15

// bucketBounds are the inclusive upper bounds of a histogram's buckets, in ascending order.
type bucketBounds [boundCount]time.Duration

var (
	ageBounds = bucketBounds{
		10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond,
		150 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second,
		5 * time.Second, 10 * time.Second, 30 * time.Second, time.Minute, 5 * time.Minute, time.Hour,
	}
	latencyBounds = bucketBounds{
		50 * time.Microsecond, 100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond,
		time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond,
		50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond, time.Second,
		2500 * time.Millisecond,
	}
	ageDescription = prometheus.NewDesc("freshpath_served_age_seconds",
		"The age of each key that was answered, fresh or degraded, at its reply.", []string{"path"}, nil)
	latencyDescription = prometheus.NewDesc("freshpath_read_latency_seconds",
		"The time from a read's arrival at the host to its reply, once for each path of its keys.", []string{"path"}, nil)
)

// sample is a duration with the index of its bucket.
type sample struct {
	value       time.Duration
	bucketIndex int
}

func (b *bucketBounds) newSample(value time.Duration) sample {
	i := 0
	for i < boundCount && value > b[i] {
		i++
	}
	return sample{value, i}
}

// histogram takes weighted samples without atomic operations, which prometheus.Histogram does not.
type histogram struct {
	sumNanoseconds float64
	counts         [boundCount + 1]uint64
}

func (h *histogram) addSamples(added sample, count int) {
	h.counts[added.bucketIndex] += uint64(count)
	h.sumNanoseconds += float64(added.value) * float64(count)
}

func (h *histogram) merge(other *histogram) {
	h.sumNanoseconds += other.sumNanoseconds
	for i, count := range other.counts {
		h.counts[i] += count
	}
}

func (h *histogram) newMetric(description *prometheus.Desc, bounds *bucketBounds, path string) prometheus.Metric {
	buckets, count := make(map[float64]uint64, boundCount), uint64(0)
	for i, bound := range bounds {
		count += h.counts[i]
		buckets[bound.Seconds()] = count
	}
	return prometheus.MustNewConstHistogram(description, count+h.counts[boundCount], h.sumNanoseconds/1e9, buckets, path)
}

type pathHistograms struct {
	// lastRequestNumber is the Recorder.requestNumber that latency has counted last.
	lastRequestNumber uint64
	latency, age      histogram
}

// histogramCollector exports the sum of its recorders.
type histogramCollector struct {
	service   *Service
	recorders []Recorder
	// localRecorders holds elements of recorders, so that a processor keeps to one. Their mutex makes sharing safe.
	localRecorders sync.Pool
	assignedCount  atomic.Uint64
}

func newHistogramCollector(s *Service) *histogramCollector {
	c := &histogramCollector{service: s, recorders: make([]Recorder, runtime.NumCPU())}
	c.localRecorders.New = func() any { return &c.recorders[c.assignedCount.Add(1)%uint64(len(c.recorders))] }
	return c
}

// Describe implements prometheus.Collector.
func (*histogramCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- ageDescription
	descriptions <- latencyDescription
}

// Collect implements prometheus.Collector.
func (c *histogramCollector) Collect(metrics chan<- prometheus.Metric) {
	names := c.service.LoadCatalog().PathNames
	totals := make([]pathHistograms, len(names))
	for i := range c.recorders {
		r := &c.recorders[i]
		r.mutex.Lock()
		for path := range min(len(totals), len(r.paths)) {
			totals[path].age.merge(&r.paths[path].age)
			totals[path].latency.merge(&r.paths[path].latency)
		}
		r.mutex.Unlock()
	}
	for path, name := range names {
		metrics <- totals[path].age.newMetric(ageDescription, &ageBounds, name)
		metrics <- totals[path].latency.newMetric(latencyDescription, &latencyBounds, name)
	}
}
