package workload

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/history"
)

// The series that follow those of the paths. Their colon keeps them apart from path names.
const (
	// SeriesOwnRead has the reads that follow the session's own write, timed from its acknowledgement.
	SeriesOwnRead = "read:own_write"
	// SeriesWrite has the updates and deletes of one row.
	SeriesWrite = "write:row"
	// SeriesCheckout has the conditional commits, timed from the read of the cart.
	SeriesCheckout = "write:checkout"
	SeriesFeed     = "write:feed"
)

var extraSeriesNames = []string{SeriesOwnRead, SeriesWrite, SeriesCheckout, SeriesFeed}

var errDropped = errors.New("the load generator reached its limit of requests in flight")

// Series measures one path, or one kind of write. It counts whole requests when they end, by their
// worst key.
type Series struct {
	Name    string `json:"name"`
	IsWrite bool   `json:"is_write"`
	// FreshCount counts commits in a series of writes.
	FreshCount    int64 `json:"fresh"`
	DegradedCount int64 `json:"degraded"`
	ConflictCount int64 `json:"conflicts"`
	// RefusedCount includes DroppedCount, the arrivals that were never sent and have no latency.
	RefusedCount int64 `json:"refused"`
	DroppedCount int64 `json:"dropped"`
	// KeyCount counts the keys of the answered or committed requests.
	KeyCount int64 `json:"keys"`
	// The latencies run from the scheduled time, include refusals, and are exact to 1%.
	P50        time.Duration `json:"p50_ns"`
	P99        time.Duration `json:"p99_ns"`
	P999       time.Duration `json:"p999_ns"`
	MaxLatency time.Duration `json:"max_latency_ns"`
	// MaxAge is the largest reported age.
	MaxAge time.Duration `json:"max_age_ns"`
	// Refusal is the error of one refused request.
	Refusal string `json:"refusal,omitempty"`
}

// CountRequests returns the number of requests of every outcome.
func (s *Series) CountRequests() int64 {
	return s.FreshCount + s.DegradedCount + s.ConflictCount + s.RefusedCount
}

// ComputeShare returns count as a share of the requests, or 0 if there were none.
func (s *Series) ComputeShare(count int64) float64 {
	return float64(count) / float64(max(1, s.CountRequests()))
}

// Interval measures one second of a run, or all of it.
type Interval struct {
	// End counts from the start of Run.
	End      time.Duration `json:"end_ns"`
	Duration time.Duration `json:"duration_ns"`
	// Series has the paths in the order of the configuration, and then the other series.
	Series []Series `json:"series"`
	// Reads and Writes combine the series of each kind. Reads excludes SeriesOwnRead, and Writes
	// excludes SeriesFeed.
	Reads  Series `json:"reads"`
	Writes Series `json:"writes"`
	// EscalationCount is the growth of the sampled counters.
	EscalationCount uint64 `json:"escalations"`
}

// FindSeries returns the series of a path, or one of the Series constants, or nil.
func (i *Interval) FindSeries(name string) *Series {
	if index := slices.IndexFunc(i.Series, func(s Series) bool { return s.Name == name }); index >= 0 {
		return &i.Series[index]
	}
	return nil
}

// ComputeRate returns count per second of the interval.
func (i *Interval) ComputeRate(count int64) float64 {
	return float64(count) / max(i.Duration, time.Millisecond).Seconds()
}

// IsPartial reports whether the interval is too short for its rates to mean much, as is the one that
// holds only the requests in flight at the end of a run.
func (i *Interval) IsPartial() bool { return i.Duration < time.Second/2 }

func (i *Interval) isEmpty() bool {
	return !slices.ContainsFunc(i.Series, func(s Series) bool { return s.CountRequests() > 0 })
}

// result is the end of one request.
type result struct {
	status          history.Status
	isConflict      bool
	keyCount        int
	latency, maxAge time.Duration
	err             error
}

const maxRecordedLatency = 10 * time.Minute

// accumulator is a Series whose latencies are still a histogram, in microseconds.
type accumulator struct {
	Series
	latencies *hdrhistogram.Histogram
}

func newAccumulators(count int) []accumulator {
	accumulators := make([]accumulator, count)
	for i := range accumulators {
		accumulators[i].latencies = hdrhistogram.New(1, maxRecordedLatency.Microseconds(), 2)
	}
	return accumulators
}

func (a *accumulator) merge(other *accumulator) {
	if other.CountRequests() == 0 {
		return
	}
	a.FreshCount += other.FreshCount
	a.DegradedCount += other.DegradedCount
	a.ConflictCount += other.ConflictCount
	a.RefusedCount += other.RefusedCount
	a.DroppedCount += other.DroppedCount
	a.KeyCount += other.KeyCount
	a.MaxAge, a.MaxLatency = max(a.MaxAge, other.MaxAge), max(a.MaxLatency, other.MaxLatency)
	a.Refusal = cmp.Or(a.Refusal, other.Refusal)
	a.latencies.Merge(other.latencies)
}

func (a *accumulator) reset() {
	a.Series = Series{}
	a.latencies.Reset()
}

func (a *accumulator) buildSeries(name string, isWrite bool) Series {
	series := a.Series
	series.Name, series.IsWrite = name, isWrite
	findPercentile := func(percentile float64) time.Duration {
		return min(a.MaxLatency, time.Duration(a.latencies.ValueAtQuantile(percentile))*time.Microsecond)
	}
	series.P50, series.P99, series.P999 = findPercentile(50), findPercentile(99), findPercentile(99.9)
	return series
}

// collector gathers the results since the last interval, in shards that spread the locking.
type collector struct {
	names           []string
	pathCount       int
	escalationCount atomic.Uint64
	shards          [8]struct {
		mutex        sync.Mutex
		accumulators []accumulator
		_            [64]byte
	}
}

func newCollector(cfg *config.Config) *collector {
	c := &collector{pathCount: len(cfg.Paths)}
	for _, path := range cfg.Paths {
		c.names = append(c.names, path.Name)
	}
	c.names = append(c.names, extraSeriesNames...)
	for i := range c.shards {
		c.shards[i].accumulators = newAccumulators(len(c.names))
	}
	return c
}

func (c *collector) findSeries(name string) int {
	return c.pathCount + slices.Index(extraSeriesNames, name)
}

func (c *collector) recordResult(workerIndex, seriesIndex int, r *result) {
	shard := &c.shards[workerIndex%len(c.shards)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	a := &shard.accumulators[seriesIndex]
	switch {
	case r.isConflict:
		a.ConflictCount++
	case r.status == history.StatusFresh:
		a.FreshCount++
		a.KeyCount += int64(r.keyCount)
	case r.status == history.StatusDegraded:
		a.DegradedCount++
		a.KeyCount += int64(r.keyCount)
	default:
		a.RefusedCount++
	}
	if a.Refusal == "" && r.err != nil {
		a.Refusal = r.err.Error()
	}
	a.MaxAge, a.MaxLatency = max(a.MaxAge, r.maxAge), max(a.MaxLatency, r.latency)
	_ = a.latencies.RecordValue(min(r.latency, maxRecordedLatency).Microseconds()) // The value is in range.
}

func (c *collector) recordDrop(seriesIndex int) {
	shard := &c.shards[0]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	a := &shard.accumulators[seriesIndex]
	a.RefusedCount++
	a.DroppedCount++
	a.Refusal = cmp.Or(a.Refusal, errDropped.Error())
}

// timeline cuts one run into intervals and sums them.
type timeline struct {
	collector       *collector
	start, lastEnd  time.Duration
	totals          []accumulator
	escalationCount uint64
}

func (c *collector) startTimeline(start time.Duration) *timeline {
	return &timeline{collector: c, start: start, lastEnd: start, totals: newAccumulators(len(c.names))}
}

func (t *timeline) closeInterval(now time.Duration) *Interval {
	c := t.collector
	accumulators := newAccumulators(len(c.names))
	for shardIndex := range c.shards {
		shard := &c.shards[shardIndex]
		shard.mutex.Lock()
		for i := range accumulators {
			accumulators[i].merge(&shard.accumulators[i])
			shard.accumulators[i].reset()
		}
		shard.mutex.Unlock()
	}
	for i := range accumulators {
		t.totals[i].merge(&accumulators[i])
	}
	interval := c.buildInterval(accumulators)
	interval.End, interval.Duration, interval.EscalationCount = now-t.start, now-t.lastEnd, c.escalationCount.Swap(0)
	t.lastEnd = now
	t.escalationCount += interval.EscalationCount
	return interval
}

func (t *timeline) summarize(duration time.Duration) *Interval {
	summary := t.collector.buildInterval(t.totals)
	summary.End, summary.Duration, summary.EscalationCount = t.lastEnd-t.start, duration, t.escalationCount
	return summary
}

func (c *collector) buildInterval(accumulators []accumulator) *Interval {
	interval, combined := &Interval{}, newAccumulators(2)
	reads, writes := &combined[0], &combined[1]
	for i, name := range c.names {
		interval.Series = append(interval.Series, accumulators[i].buildSeries(name, i >= c.findSeries(SeriesWrite)))
		if i < c.pathCount {
			reads.merge(&accumulators[i])
		} else if name == SeriesWrite || name == SeriesCheckout {
			writes.merge(&accumulators[i])
		}
	}
	interval.Reads, interval.Writes = reads.buildSeries("read:all", false), writes.buildSeries("write:all", true)
	return interval
}
