package workload

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/testing/history"
)

// shardsPerRegion spreads the locking of one region's workers.
const shardsPerRegion = 4

// collector gathers results in shards, and moves them to the open windows on demand.
type collector struct {
	names           []string
	pathCount       int
	escalationCount atomic.Uint64
	regions         []regionShards

	// mutex is taken before a shard's.
	mutex sync.Mutex
	// runStart changes only while no worker runs.
	runStart        time.Duration
	lastWatermarkAt time.Duration
	windows         []*Window
}

type regionShards struct {
	// lastCommitAt is the time of the latest commit in SeriesWrite, or zero.
	lastCommitAt atomic.Int64
	shards       [shardsPerRegion]struct {
		_            [64]byte
		mutex        sync.Mutex
		accumulators []accumulator
	}
}

func newCollector(cfg *config.Config, regionCount int) *collector {
	c := &collector{pathCount: len(cfg.Paths), regions: make([]regionShards, regionCount)}
	for _, path := range cfg.Paths {
		c.names = append(c.names, path.Name)
	}
	c.names = append(c.names, extraSeriesNames...)
	for regionIndex := range c.regions {
		for i := range shardsPerRegion {
			c.regions[regionIndex].shards[i].accumulators = make([]accumulator, len(c.names))
		}
	}
	return c
}

func (c *collector) findSeries(name string) int {
	return c.pathCount + slices.Index(extraSeriesNames, name)
}

// recordResult counts r in the worker's region.
func (w *worker) recordResult(seriesIndex int, r *result) {
	shard := &w.collector.regions[w.regionIndex].shards[w.index%shardsPerRegion]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.accumulators[seriesIndex].addResult(r, w.collector.runStart)
}

// recordDrop counts an arrival that is never sent.
func (w *worker) recordDrop(seriesIndex int) {
	w.recordResult(seriesIndex, &result{status: history.StatusRefused, isDropped: true, endedAt: w.recorder.Now(), err: errDropped})
}

// measureCommitGap returns the time from the region's previous commit until now.
func (w *worker) measureCommitGap(now time.Duration) time.Duration {
	if previous := w.collector.regions[w.regionIndex].lastCommitAt.Swap(int64(now)); previous != 0 {
		return now - time.Duration(previous)
	}
	return 0
}

// drainShards requires c.mutex.
func (c *collector) drainShards() {
	escalationCount := c.escalationCount.Swap(0)
	for _, window := range c.windows {
		window.escalationCount += escalationCount
	}
	drained := make([]accumulator, len(c.names))
	for regionIndex := range c.regions {
		for shardIndex := range shardsPerRegion {
			shard := &c.regions[regionIndex].shards[shardIndex]
			shard.mutex.Lock()
			for i := range drained {
				drained[i].merge(&shard.accumulators[i])
				shard.accumulators[i].reset()
			}
			shard.mutex.Unlock()
		}
		for i := range drained {
			for _, window := range c.windows {
				window.regions[regionIndex][i].merge(&drained[i])
			}
			drained[i].reset()
		}
	}
}

// Window measures the requests that end between its opening and its closing. Windows may overlap.
type Window struct {
	driver           *Driver
	start, end       time.Duration
	runStart         time.Duration
	regions          [][]accumulator
	escalationCount  uint64
	firstWatermarkAt time.Duration
}

// OpenWindow starts a measurement. It is safe during Run.
func (d *Driver) OpenWindow() *Window { return d.replaceWindow(nil, true) }

// Close ends the measurement.
func (w *Window) Close() { w.driver.replaceWindow(w, false) }

// replaceWindow closes previous, if any, and opens the next window at the same moment, if asked to.
func (d *Driver) replaceWindow(previous *Window, opensNext bool) (next *Window) {
	c := d.collector
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := d.recorder.Now()
	c.drainShards()
	if previous != nil {
		previous.end, previous.runStart = now, c.runStart
		c.windows = slices.DeleteFunc(c.windows, func(open *Window) bool { return open == previous })
	}
	if opensNext {
		next = &Window{driver: d, start: now}
		for range c.regions {
			next.regions = append(next.regions, make([]accumulator, len(c.names)))
		}
		c.windows = append(c.windows, next)
	}
	return next
}

// Summarize returns the figures of a closed window, for the clients of regionIndexes or else for all.
func (w *Window) Summarize(regionIndexes ...int) *Interval {
	c, keepsHistograms := w.driver.collector, w.driver.options.KeepsHistograms
	interval := &Interval{End: w.end - w.runStart, Duration: w.end - w.start, EscalationCount: w.escalationCount, FirstWatermarkAt: w.firstWatermarkAt}
	var reads, writes accumulator
	for i, name := range c.names {
		var sum accumulator
		for regionIndex := range w.regions {
			if len(regionIndexes) == 0 || slices.Contains(regionIndexes, regionIndex) {
				sum.merge(&w.regions[regionIndex][i])
			}
		}
		interval.Series = append(interval.Series, sum.buildSeries(name, i >= c.findSeries(SeriesWrite), keepsHistograms))
		if i < c.pathCount {
			reads.merge(&sum)
		} else if name == SeriesWrite || name == SeriesCheckout {
			writes.merge(&sum)
		}
	}
	interval.Reads, interval.Writes = reads.buildSeries("read:all", false, keepsHistograms), writes.buildSeries("write:all", true, keepsHistograms)
	return interval
}
