package cache

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	cacheLineBytes     = 64
	counterStripeCount = 64
)

// The counters of a path.
const (
	counterHits = iota
	counterMisses
	counterDegraded
	counterEscalations
	counterForwarded
	counterDelegated
	// counterRefusals is the first of one counter for each lookup.Code.
	counterRefusals
	counterCount = counterRefusals + int(lookup.CodeCount)
)

// The kinds of fetches.
const (
	fetchFill = iota
	// fetchInputs computes rows of a view that lags from their inputs.
	fetchInputs
	fetchFromSource
	fetchWarmup
	fetchKindCount
)

// pathCounters has whole cache lines for each stripe, so that reads on different cores rarely share one.
type pathCounters [counterStripeCount][(8*counterCount + cacheLineBytes - 1) &^ (cacheLineBytes - 1) / 8]atomic.Uint64

func (p *pathCounters) add(stripeIndex, counter int, delta uint64) {
	if delta != 0 {
		p[stripeIndex][counter].Add(delta)
	}
}

func (p *pathCounters) computeTotal(counter int) (total uint64) {
	for i := range p {
		total += p[i][counter].Load()
	}
	return total
}

// metrics is a prometheus.Collector of the values that are read when they are scraped.
type metrics struct {
	cache *Cache

	mutex       sync.Mutex
	paths       map[string]*pathCounters
	stripeCount int

	fetchedKeys, fetchCalls                            [fetchKindCount]prometheus.Counter
	uncoveredFills, refilledEntries, repeatedSnapshots prometheus.Counter
	resets, windowTruncations, partitionLoads          *prometheus.CounterVec

	pathCounts                                 [counterRefusals]*prometheus.Desc
	entries, residentBytes, evictions          *prometheus.Desc
	partitions, partitionBytes, partitionDrops *prometheus.Desc
	streamAge, streamPosition                  *prometheus.Desc
	windowBytes, refusals                      *prometheus.Desc
}

func newMetrics(c *Cache) *metrics {
	const prefix = "freshpath_cache_"
	describe := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc(prefix+name, help, labels, nil)
	}
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return promauto.With(c.env.Metrics).NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
	}
	m := &metrics{
		cache: c, paths: map[string]*pathCounters{},
		uncoveredFills:    newCounters("uncovered_fills_total", "Fetched keys that were not stored, because the upstream was behind the window.").WithLabelValues(),
		refilledEntries:   newCounters("refilled_entries_total", "Fetched keys that already had an entry, valid or not.").WithLabelValues(),
		resets:            newCounters("stream_resets_total", "Starts of a stream and gaps in it. Each invalidates the dataset's entries.", "dataset"),
		windowTruncations: newCounters("window_truncations_total", "Times that a window reached its memory limit and discarded changes that the replicas lack.", "dataset"),
		repeatedSnapshots: newCounters("repeated_snapshots_total", "Batches that needed a second round to reach one as-of.").WithLabelValues(),
		pathCounts: [counterRefusals]*prometheus.Desc{
			describe("hits_total", "Keys answered fresh from a resident entry, without waiting.", "path"),
			describe("misses_total", "Keys that were not resident, too old, below their floor, or of another shard.", "path"),
			describe("degraded_total", "Keys answered with the label degraded.", "path"),
			describe("escalations_total", "Keys that were passed on towards the source.", "path"),
			describe("forwarded_total", "Keys sent to a cache of another shard.", "path"),
			describe("delegated_total", "Keys sent to a current cache, because this one's stream lagged.", "path"),
		},
		refusals:       describe("refusals_total", "Keys refused, by refusal code.", "path", "code"),
		entries:        describe("entries", "Resident entries."),
		residentBytes:  describe("resident_bytes", "Memory of the entries, their index and the complete partitions."),
		evictions:      describe("evictions_total", "Entries evicted by the memory limit."),
		partitions:     describe("partitions", "Partitions of which the cache holds every row."),
		partitionBytes: describe("partition_bytes", "Memory of the complete partitions."),
		partitionDrops: describe("partition_drops_total", "Complete partitions that have returned to single keys."),
		partitionLoads: newCounters("partition_loads_total",
			"Requests for a partition, by outcome: loaded from a replica, copied from a cache, too_large or failed.", "outcome"),
		streamAge:      describe("stream_age_seconds", "Age of a stream. Absent while it is unknown.", "dataset"),
		streamPosition: describe("stream_position", "Commit index through which a stream is applied.", "dataset"),
		windowBytes:    describe("window_bytes", "Memory of the changes that are kept because the replicas may lack them.", "dataset"),
	}
	fetchedKeys := newCounters("fetched_keys_total",
		"Keys fetched after coalescing, by kind: fill, inputs, source or warmup.", "kind")
	fetchCalls := newCounters("fetch_calls_total", "Calls that carried the fetched keys, by kind.", "kind")
	for kind, label := range [fetchKindCount]string{"fill", "inputs", "source", "warmup"} {
		m.fetchedKeys[kind], m.fetchCalls[kind] = fetchedKeys.WithLabelValues(label), fetchCalls.WithLabelValues(label)
	}
	for _, outcome := range []string{"loaded", "copied", "too_large", "failed"} {
		m.partitionLoads.WithLabelValues(outcome)
	}
	return m
}

func (m *metrics) countFetch(kind, keyCount int) {
	m.fetchedKeys[kind].Add(float64(keyCount))
	m.fetchCalls[kind].Inc()
}

func (m *metrics) assignStripe() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stripeCount++
	return m.stripeCount % counterStripeCount
}

func (m *metrics) getPathCounters(path string) *pathCounters {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.paths[path] == nil {
		m.paths[path] = new(pathCounters)
	}
	return m.paths[path]
}

// CountRefusal implements lookup.RefusalCounter.
func (c *Cache) CountRefusal(path string, code lookup.Code) {
	c.metrics.getPathCounters(path).add(0, counterRefusals+int(code), 1)
}

var _ lookup.RefusalCounter = (*Cache)(nil)

// Describe implements prometheus.Collector. The series come and go, so the collector is unchecked.
func (*metrics) Describe(chan<- *prometheus.Desc) {}

// CollectTraffic is Collect for only the counters of the paths that are not zero. The node samples those every second.
func (m *metrics) CollectTraffic(output chan<- prometheus.Metric) { m.collectPaths(output, 1) }

func (m *metrics) collectPaths(output chan<- prometheus.Metric, minTotal uint64) {
	m.mutex.Lock()
	paths := maps.Clone(m.paths)
	m.mutex.Unlock()
	sendCounter := func(description *prometheus.Desc, total uint64, labels ...string) {
		if total >= minTotal {
			output <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(total), labels...)
		}
	}
	for path, counters := range paths {
		for counter, description := range m.pathCounts {
			sendCounter(description, counters.computeTotal(counter), path)
		}
		// Several codes can have one name.
		totals := map[string]uint64{}
		for code := range lookup.CodeCount {
			if total := counters.computeTotal(counterRefusals + int(code)); total >= minTotal {
				totals[code.String()] += total
			}
		}
		for name, total := range totals {
			sendCounter(m.refusals, total, path, name)
		}
	}
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(output chan<- prometheus.Metric) {
	m.collectPaths(output, 0)
	current := m.cache.layout.Load()
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	statistics := current.store.GetStatistics()
	sendGauge(m.entries, float64(statistics.EntryCount))
	sendGauge(m.residentBytes, float64(statistics.ResidentBytes))
	sendGauge(m.partitions, float64(statistics.PartitionCount))
	sendGauge(m.partitionBytes, float64(statistics.PartitionBytes))
	output <- prometheus.MustNewConstMetric(m.partitionDrops, prometheus.CounterValue,
		float64(statistics.DroppedPartitionCount))
	output <- prometheus.MustNewConstMetric(m.evictions, prometheus.CounterValue, float64(statistics.EvictionCount))
	for _, d := range current.datasets {
		if age := d.rows.Tracker.Load().ComputeAge(m.cache.env.Clock.Now()); age != freshness.UnknownAge {
			sendGauge(m.streamAge, age.Seconds(), d.getLabel())
		}
		sendGauge(m.streamPosition, float64(d.rows.Tracker.Load().Position), d.getLabel())
		sendGauge(m.windowBytes, float64(d.getWindowBytes()), d.getLabel())
	}
}
