package scenario

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// The metrics of the nodes that figures use.
const (
	metricStartTime       = "process_start_time_seconds"
	metricCPU             = "process_cpu_seconds_total"
	metricMemory          = "process_resident_memory_bytes"
	metricBypassBytes     = "freshpath_source_bypass_bytes_total"
	metricPeakEscalations = "freshpath_source_peak_escalations"
	metricRefilledEntries = "freshpath_cache_refilled_entries_total"
	metricSnapshots       = "freshpath_stream_snapshots_sent_total"
	metricHits            = "freshpath_cache_hits_total"
	metricMisses          = "freshpath_cache_misses_total"
	metricFetchedKeys     = "freshpath_cache_fetched_keys_total"
	metricEntries         = "freshpath_cache_entries"
	metricEvictions       = "freshpath_cache_evictions_total"
	metricUncoveredFills  = "freshpath_cache_uncovered_fills_total"
)

var (
	counterNames = []string{metricCPU, metricBypassBytes, metricHits, metricMisses, metricFetchedKeys, metricEvictions, metricUncoveredFills, metricRefilledEntries, metricSnapshots}
	scrapedNames = append([]string{
		metricSubscribers, metricStartTime, metricMemory, metricEntries, metricPeakEscalations,
	}, counterNames...)
)

const (
	monitorPeriod = time.Second
	// snapshotTimeout is how long a paused node can hold up a script.
	snapshotTimeout = 100 * time.Millisecond
	// A cluster of more than maxScrapedCount nodes is a fleet.
	maxScrapedCount      = 100
	fleetSnapshotTimeout = 5 * time.Second
)

// nodeMetrics are a node's latest gauges, and its counters summed over its restarts.
type nodeMetrics struct {
	node   localcluster.ManifestNode
	values map[string]float64
	// time is when their scrape began.
	time time.Time
}

// snapshot has the metrics of every node at one time.
type snapshot struct {
	time  time.Time
	nodes []nodeMetrics
	// ownCPU is the CPU time of this process, which has the generator and the clients.
	ownCPU time.Duration
	// segmentCounts is by role and socket. Only the snapshots of a phase have it, and not those of a fleet.
	segmentCounts map[topology.Role]map[string]uint32
}

// sumMetric sums over the nodes that have selector as their name or role.
func (s snapshot) sumMetric(name, selector string) (sum float64) {
	for _, metrics := range s.nodes {
		if metrics.node.Name == selector || string(metrics.node.Role) == selector {
			sum += metrics.values[name]
		}
	}
	return sum
}

// computeRate returns the growth per second since earlier of a counter, summed over the nodes of role.
func (s snapshot) computeRate(earlier snapshot, name string, role topology.Role) (rate float64) {
	for i, metrics := range s.nodes {
		if before := earlier.nodes[i]; metrics.node.Role == role && before.values != nil && metrics.time.After(before.time) {
			rate += (metrics.values[name] - before.values[name]) / metrics.time.Sub(before.time).Seconds()
		}
	}
	return rate
}

// upstreamLoad is what the layers above the caches bear in one second.
type upstreamLoad struct{ sourceCoreCount, bypassBytes, fetchedKeyCount float64 }

// monitor scrapes every node once a second, and on demand.
type monitor struct {
	client *http.Client
	stop   func()

	mutex sync.Mutex
	nodes []nodeMetrics
	// scrapes are by node: the latest values as its process reported them.
	scrapes    []map[string]float64
	latestLoad upstreamLoad
}

func startMonitor(ctx context.Context, manifest localcluster.Manifest) *monitor {
	m := &monitor{client: &http.Client{Transport: &http.Transport{}}, scrapes: make([]map[string]float64, len(manifest.Nodes))}
	for _, node := range manifest.Nodes {
		m.nodes = append(m.nodes, nodeMetrics{node: node})
	}
	ctx, cancel := context.WithCancel(ctx)
	var scraper sync.WaitGroup
	scraper.Go(func() {
		for previous := m.scrapeNodes(ctx, monitorPeriod/2, true); watch.Sleep(ctx, monitorPeriod-time.Since(previous.time)); {
			next := m.scrapeNodes(ctx, monitorPeriod/2, true)
			m.mutex.Lock()
			m.latestLoad = upstreamLoad{
				next.computeRate(previous, metricCPU, topology.RoleSource), next.computeRate(previous, metricBypassBytes, topology.RoleSource),
				next.computeRate(previous, metricFetchedKeys, topology.RoleCache),
			}
			m.mutex.Unlock()
			previous = next
		}
	})
	m.stop = func() {
		cancel()
		scraper.Wait()
		m.client.CloseIdleConnections()
	}
	return m
}

func (m *monitor) getLatestLoad() upstreamLoad {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.latestLoad
}

// scrapeNode keeps the previous values if the node does not answer.
func (m *monitor) scrapeNode(ctx context.Context, nodeIndex int) {
	startedAt := time.Now()
	scrape, err := workload.ScrapeMetrics(ctx, m.client, m.nodes[nodeIndex].node.HTTPAddress, scrapedNames...)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err != nil || startedAt.Before(m.nodes[nodeIndex].time) {
		return
	}
	previous, values := m.scrapes[nodeIndex], maps.Clone(scrape)
	if previous[metricStartTime] != scrape[metricStartTime] {
		previous = nil
	}
	for _, name := range counterNames {
		values[name] += m.nodes[nodeIndex].values[name] - previous[name]
	}
	values[metricPeakEscalations] = max(values[metricPeakEscalations], m.nodes[nodeIndex].values[metricPeakEscalations])
	m.nodes[nodeIndex].values, m.nodes[nodeIndex].time, m.scrapes[nodeIndex] = values, startedAt, scrape
}

func (m *monitor) takeSnapshot(ctx context.Context, timeout time.Duration) snapshot {
	return m.scrapeNodes(ctx, timeout, false)
}

func (m *monitor) scrapeNodes(ctx context.Context, timeout time.Duration, isPeriodic bool) snapshot {
	taken := snapshot{time: time.Now(), ownCPU: workload.ReadCPUTime()}
	// The scrapes of a fleet are spread over time, and its periodic ones cover only the source.
	var spacing time.Duration
	if len(m.nodes) > maxScrapedCount && !isPeriodic {
		spacing, timeout = time.Millisecond, fleetSnapshotTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var scrapers sync.WaitGroup
	for nodeIndex := range m.nodes {
		if len(m.nodes) <= maxScrapedCount || !isPeriodic || m.nodes[nodeIndex].node.Role == topology.RoleSource {
			scrapers.Go(func() { m.scrapeNode(ctx, nodeIndex) })
			time.Sleep(spacing)
		}
	}
	scrapers.Wait()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	taken.nodes = slices.Clone(m.nodes)
	return taken
}
