package workload

import (
	"cmp"
	"slices"
	"time"
)

// IntervalSum combines intervals that have histograms: one second of several generators, or several
// seconds of a run. Its percentiles are those of all the requests. The zero value is empty.
type IntervalSum struct {
	series           []accumulator
	reads, writes    accumulator
	escalationCount  uint64
	firstWatermarkAt time.Duration
}

// Add matches the series of interval by name.
func (s *IntervalSum) Add(interval *Interval) {
	for _, series := range interval.Series {
		index := slices.IndexFunc(s.series, func(sum accumulator) bool { return sum.Name == series.Name })
		if index < 0 {
			index, s.series = len(s.series), append(s.series, accumulator{})
		}
		s.series[index].addSeries(&series)
	}
	s.reads.addSeries(&interval.Reads)
	s.writes.addSeries(&interval.Writes)
	s.escalationCount += interval.EscalationCount
	s.firstWatermarkAt = cmp.Or(s.firstWatermarkAt, interval.FirstWatermarkAt)
}

// Summarize returns the sum as an interval that ends at end.
func (s *IntervalSum) Summarize(end, duration time.Duration) *Interval {
	build := func(sum *accumulator) Series { return sum.buildSeries(sum.Name, sum.IsWrite, true) }
	interval := &Interval{End: end, Duration: duration, Reads: build(&s.reads), Writes: build(&s.writes), EscalationCount: s.escalationCount}
	interval.FirstWatermarkAt = s.firstWatermarkAt
	for i := range s.series {
		interval.Series = append(interval.Series, build(&s.series[i]))
	}
	return interval
}

func (h *histogram) encodeBuckets() (encoded []int64) {
	if h.isEmpty() {
		return nil
	}
	var previous int64
	for _, bucket := range h.counts.Distribution() {
		if bucket.Count > 0 {
			encoded, previous = append(encoded, bucket.From-previous, bucket.Count), bucket.From
		}
	}
	return encoded
}

func (a *accumulator) addSeries(series *Series) {
	a.Name, a.IsWrite = series.Name, series.IsWrite
	a.addCounts(series)
	a.answered.addBuckets(series.Histogram)
	a.refused.addBuckets(series.RefusalHistogram)
}

func (h *histogram) addBuckets(encoded []int64) {
	var microseconds int64
	for i := 0; i+1 < len(encoded); i += 2 {
		microseconds += encoded[i]
		_ = h.getCounts().RecordValues(microseconds, encoded[i+1]) // encodeBuckets gives values in range.
	}
}
