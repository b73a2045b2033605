package workload

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/betterfield/freshpath/internal/testing/history"
)

// The series that follow those of the paths. Their colon keeps them apart from path names.
const (
	// SeriesOwnRead has the reads that follow the session's own write, timed from its acknowledgement.
	SeriesOwnRead = "read:own_write"
	// SeriesNoToken repeats the reads of which every key was refused without an escalation, and
	// SeriesOtherRefusal the other refused reads that were sent.
	SeriesNoToken      = "refusal:no_token"
	SeriesOtherRefusal = "refusal:other"
	// SeriesSecondRound repeats the answered reads that needed a second round to reach one as-of.
	SeriesSecondRound = "read:second_round"
	// SeriesLateness repeats every sent request but those of a feed. Its latency is the time from the scheduled to
	// the actual start, which is the generator's own share of the other latencies.
	SeriesLateness = "generator:lateness"
	// SeriesWrite has the updates and deletes of one row.
	SeriesWrite = "write:row"
	// SeriesCheckout has the conditional commits, timed from the read of the cart.
	SeriesCheckout = "write:checkout"
	SeriesFeed     = "write:feed"
	// RegionSeriesPrefix starts the name of a series that repeats Interval.Reads for one region's generators.
	RegionSeriesPrefix = "region:"
)

var extraSeriesNames = []string{SeriesOwnRead, SeriesNoToken, SeriesOtherRefusal, SeriesSecondRound, SeriesLateness, SeriesWrite, SeriesCheckout, SeriesFeed}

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
	// These split the latencies by outcome.
	AnsweredP99       time.Duration `json:"answered_p99_ns"`
	RefusalP99        time.Duration `json:"refusal_p99_ns"`
	MaxRefusalLatency time.Duration `json:"max_refusal_latency_ns"`
	// ByEnd splits the requests by the endResolution in which they ended.
	ByEnd Tally `json:"by_end,omitempty"`
	// ByLastWrite has the reads whose session had committed to their path, by the second of that acknowledgement.
	ByLastWrite Tally `json:"by_last_write,omitempty"`
	// MaxAge is the largest reported age.
	MaxAge time.Duration `json:"max_age_ns"`
	// MaxCommitGap is the longest time between two commits of one region's clients, in SeriesWrite.
	MaxCommitGap time.Duration `json:"max_commit_gap_ns,omitempty"`
	// Refusal is the error of one refused request.
	Refusal string `json:"refusal,omitempty"`
	// Histogram has two numbers for each occupied latency bucket: its distance from the previous one in
	// microseconds, and its count. It has the answers, and RefusalHistogram the refusals. Both are nil without
	// Options.KeepsHistograms.
	Histogram        []int64 `json:"histogram,omitempty"`
	RefusalHistogram []int64 `json:"refusal_histogram,omitempty"`
}

// CountRequests returns the number of requests of every outcome.
func (s *Series) CountRequests() int64 {
	return s.FreshCount + s.DegradedCount + s.ConflictCount + s.RefusedCount
}

func (s *Series) isPath() bool { return !strings.Contains(s.Name, ":") }

// isRepetition reports whether the requests of s also count in another series.
func (s *Series) isRepetition() bool {
	return s.Name == SeriesNoToken || s.Name == SeriesOtherRefusal || s.Name == SeriesSecondRound || strings.HasPrefix(s.Name, RegionSeriesPrefix)
}

// ComputeShare returns count as a share of the requests, or 0 if there were none.
func (s *Series) ComputeShare(count int64) float64 {
	return float64(count) / float64(max(1, s.CountRequests()))
}

// addCounts adds all but the latency percentiles of other.
func (s *Series) addCounts(other *Series) {
	s.FreshCount += other.FreshCount
	s.DegradedCount += other.DegradedCount
	s.ConflictCount += other.ConflictCount
	s.RefusedCount += other.RefusedCount
	s.DroppedCount += other.DroppedCount
	s.KeyCount += other.KeyCount
	s.MaxAge, s.MaxLatency = max(s.MaxAge, other.MaxAge), max(s.MaxLatency, other.MaxLatency)
	s.Refusal = cmp.Or(s.Refusal, other.Refusal)
	s.MaxCommitGap = max(s.MaxCommitGap, other.MaxCommitGap)
	s.ByEnd.merge(other.ByEnd)
	s.ByLastWrite.merge(other.ByLastWrite)
}

// Interval measures one second of a run, all of it, or a Window.
type Interval struct {
	// End counts from the start of the latest Run.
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
	// FirstWatermarkAt counts as End does. It is zero unless an outage of the source ended in the interval.
	FirstWatermarkAt time.Duration `json:"first_watermark_ns,omitempty"`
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

// FindMiddle returns the time halfway through the interval.
func (i *Interval) FindMiddle() time.Duration { return i.End - i.Duration/2 }

// IsPartial reports whether the interval is too short for its rates to mean much, as is the one that
// holds only the requests in flight at the end of a run.
func (i *Interval) IsPartial() bool { return i.Duration < time.Second/2 }

func (i *Interval) isEmpty() bool {
	return !slices.ContainsFunc(i.Series, func(s Series) bool { return s.CountRequests() > 0 })
}

// result is the end of one request.
type result struct {
	status                history.Status
	isConflict, isDropped bool
	keyCount              int
	latency, maxAge       time.Duration
	commitGap             time.Duration
	// endedAt and lastWriteAt are times of the history. Zero keeps the request out of Series.ByEnd or Series.ByLastWrite.
	endedAt, lastWriteAt time.Duration
	err                  error
}

const maxRecordedLatency = 10 * time.Minute

// accumulator is a Series whose latencies are still histograms.
type accumulator struct {
	Series
	answered, refused histogram
}

// histogram holds latencies in microseconds. It has no memory until the first.
type histogram struct{ counts *hdrhistogram.Histogram }

func (h *histogram) getCounts() *hdrhistogram.Histogram {
	if h.counts == nil {
		h.counts = hdrhistogram.New(1, maxRecordedLatency.Microseconds(), 2)
	}
	return h.counts
}

func (h *histogram) isEmpty() bool { return h.counts == nil || h.counts.TotalCount() == 0 }

func (h *histogram) merge(other *histogram) {
	if !other.isEmpty() {
		h.getCounts().Merge(other.counts)
	}
}

func (h *histogram) reset() {
	if !h.isEmpty() {
		h.counts.Reset()
	}
}

// findPercentile returns at most maxLatency, which a bucket's upper edge can exceed.
func (h *histogram) findPercentile(percentile float64, maxLatency time.Duration) time.Duration {
	if h.isEmpty() {
		return 0
	}
	return min(maxLatency, time.Duration(h.counts.ValueAtQuantile(percentile))*time.Microsecond)
}

func (a *accumulator) addResult(r *result, runStart time.Duration) {
	counts := Counts{Total: 1}
	if r.isConflict || r.status == history.StatusFresh {
		counts.Served = 1
	}
	if r.endedAt > runStart {
		a.ByEnd.addCounts(int((r.endedAt-runStart)/endResolution), counts)
	}
	if r.lastWriteAt > max(runStart, r.endedAt-maxWriteAge) {
		a.ByLastWrite.addCounts(int((r.lastWriteAt-runStart)/time.Second), counts)
	}
	if a.Refusal == "" && r.err != nil {
		a.Refusal = r.err.Error()
	}
	latencies := &a.answered
	switch {
	case r.isDropped:
		a.RefusedCount++
		a.DroppedCount++
		return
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
		latencies = &a.refused
	}
	a.MaxAge, a.MaxLatency, a.MaxCommitGap = max(a.MaxAge, r.maxAge), max(a.MaxLatency, r.latency), max(a.MaxCommitGap, r.commitGap)
	_ = latencies.getCounts().RecordValue(min(r.latency, maxRecordedLatency).Microseconds()) // The value is in range.
}

func (a *accumulator) merge(other *accumulator) {
	if other.CountRequests() == 0 {
		return
	}
	a.addCounts(&other.Series)
	a.answered.merge(&other.answered)
	a.refused.merge(&other.refused)
}

func (a *accumulator) reset() {
	if a.CountRequests() > 0 {
		a.Series = Series{}
		a.answered.reset()
		a.refused.reset()
	}
}

func (a *accumulator) buildSeries(name string, isWrite, keepsHistogram bool) Series {
	series := a.Series
	series.Name, series.IsWrite = name, isWrite
	var all histogram
	all.merge(&a.answered)
	all.merge(&a.refused)
	if all.isEmpty() {
		return series
	}
	series.P50, series.P99, series.P999 = all.findPercentile(50, a.MaxLatency), all.findPercentile(99, a.MaxLatency), all.findPercentile(99.9, a.MaxLatency)
	series.AnsweredP99 = a.answered.findPercentile(99, a.MaxLatency)
	series.RefusalP99, series.MaxRefusalLatency = a.refused.findPercentile(99, a.MaxLatency), a.refused.findPercentile(100, a.MaxLatency)
	if keepsHistogram {
		series.Histogram, series.RefusalHistogram = a.answered.encodeBuckets(), a.refused.encodeBuckets()
	}
	return series
}
