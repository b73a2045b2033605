package cache

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	cacheLineBytes     = 64
	counterStripeCount = 64
)

// The counters of a path.
const (
	counterHits = iota
	counterMisses
	counterRefusals
	counterEscalations
	counterForwarded
	counterCount
)

// pathCounters has one cache line for each stripe, so that reads on different cores rarely share one.
type pathCounters [counterStripeCount][cacheLineBytes / 8]atomic.Uint64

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

	fetchedKeys, fetchCalls         [fetchKindCount]prometheus.Counter
	uncoveredFills, refilledEntries prometheus.Counter
	resets, windowFailures          *prometheus.CounterVec

	pathCounts                                 [counterCount]*prometheus.Desc
	entries, residentBytes, evictions          *prometheus.Desc
	streamAge, streamPosition                  *prometheus.Desc
	windowAge, windowChanges, windowHashesOnly *prometheus.Desc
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
		uncoveredFills:  newCounters("uncovered_fills_total", "Fetched keys that were not stored, because they may have changed since.").WithLabelValues(),
		refilledEntries: newCounters("refilled_entries_total", "Fetched keys that already had an entry, valid or not.").WithLabelValues(),
		resets:          newCounters("stream_resets_total", "Starts of a stream and gaps in it. Each invalidates the dataset's entries.", "dataset"),
		windowFailures:  newCounters("bypass_failures_total", "Bypass windows that were truncated or overflowed.", "path"),
		pathCounts: [counterCount]*prometheus.Desc{
			describe("hits_total", "Keys answered fresh from a resident entry, without waiting.", "path"),
			describe("misses_total", "Keys that were not resident, too old, below their floor, or of another shard.", "path"),
			describe("refusals_total", "Keys refused by policy.", "path"),
			describe("escalations_total", "Keys that were to be read from the source, with or without a token.", "path"),
			describe("forwarded_total", "Keys sent to a cache of another shard.", "path"),
		},
		entries:          describe("entries", "Resident entries."),
		residentBytes:    describe("resident_bytes", "Memory of the entries and their index."),
		evictions:        describe("evictions_total", "Entries evicted by the memory limit."),
		streamAge:        describe("stream_age_seconds", "Age of a stream. Absent while it is unknown.", "dataset"),
		streamPosition:   describe("stream_position", "Commit index through which a stream is applied.", "dataset"),
		windowAge:        describe("bypass_age_seconds", "Age of an open bypass window. Absent while it is unknown.", "path"),
		windowChanges:    describe("bypass_changes", "Changes in an open bypass window.", "path"),
		windowHashesOnly: describe("bypass_hashes_only", "1 if an open bypass window receives hashes, 0 if values.", "path"),
	}
	fetchedKeys := newCounters("fetched_keys_total", "Keys fetched after coalescing, by kind: fill, refill, inputs, owner or source.", "kind")
	fetchCalls := newCounters("fetch_calls_total", "Calls that carried the fetched keys, by kind.", "kind")
	for kind, label := range fetchKindLabels {
		m.fetchedKeys[kind], m.fetchCalls[kind] = fetchedKeys.WithLabelValues(label), fetchCalls.WithLabelValues(label)
	}
	return m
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

// Describe implements prometheus.Collector. The series come and go, so the collector is unchecked.
func (*metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(output chan<- prometheus.Metric) {
	m.mutex.Lock()
	paths := maps.Clone(m.paths)
	m.mutex.Unlock()
	for path, counters := range paths {
		for counter, description := range m.pathCounts {
			output <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(counters.computeTotal(counter)), path)
		}
	}
	current := m.cache.layout.Load()
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	sendAge := func(description *prometheus.Desc, progress *freshness.Progress, label string) {
		if age := progress.ComputeAge(m.cache.env.Clock.Now()); age != freshness.UnknownAge {
			sendGauge(description, age.Seconds(), label)
		}
	}
	statistics := current.store.table.GetStatistics()
	sendGauge(m.entries, float64(statistics.EntryCount))
	sendGauge(m.residentBytes, float64(statistics.ResidentBytes))
	output <- prometheus.MustNewConstMetric(m.evictions, prometheus.CounterValue, float64(statistics.EvictionCount))
	for _, d := range current.datasets {
		sendAge(m.streamAge, d.tracker.Load(), d.getLabel())
		sendGauge(m.streamPosition, float64(d.tracker.Load().Position), d.getLabel())
	}
	for _, w := range *current.getBaseDataset().windows.Load() {
		sendAge(m.windowAge, w.tracker.Load(), w.path)
		sendGauge(m.windowChanges, float64(w.countChanges()), w.path)
		hashesOnly := 0.0
		if w.isHashesOnly.Load() {
			hashesOnly = 1
		}
		sendGauge(m.windowHashesOnly, hashesOnly, w.path)
	}
}
