package workload

import (
	"math"
	"time"
)

const (
	// endResolution is the bucket width of Series.ByEnd.
	endResolution = 100 * time.Millisecond
	// maxWriteAge bounds the buckets of Series.ByLastWrite. A session whose write is older counts as having none.
	maxWriteAge = 2 * time.Minute
)

// Counts are the requests of a bucket, and those of them that were fresh or acknowledged.
type Counts struct {
	Total  int64 `json:"total"`
	Served int64 `json:"served"`
}

// ComputeServedShare returns 0 if there were no requests.
func (c Counts) ComputeServedShare() float64 { return float64(c.Served) / float64(max(1, c.Total)) }

func (c Counts) addCounts(other Counts) Counts {
	return Counts{c.Total + other.Total, c.Served + other.Served}
}

// Tally counts requests in buckets of time, which are numbered from the start of the run.
type Tally map[int]Counts

func (t *Tally) addCounts(bucket int, counts Counts) {
	if *t == nil {
		*t = Tally{}
	}
	(*t)[bucket] = (*t)[bucket].addCounts(counts)
}

func (t *Tally) merge(other Tally) {
	for bucket, counts := range other {
		t.addCounts(bucket, counts)
	}
}

// sumBuckets excludes endBucket.
func (t *Tally) sumBuckets(startBucket, endBucket int) (sum Counts) {
	for bucket, counts := range *t {
		if startBucket <= bucket && bucket < endBucket {
			sum = sum.addCounts(counts)
		}
	}
	return sum
}

// CountWithoutWriters returns the reads of s, less those whose session had committed to the path that it read
// in or after the second in which i starts. If the streams lag from then on, only an escalation can answer those.
func (i *Interval) CountWithoutWriters(s *Series) Counts {
	writers := s.ByLastWrite.sumBuckets(int((i.End-i.Duration)/time.Second), math.MaxInt)
	return Counts{s.CountRequests() - writers.Total, s.FreshCount - writers.Served}
}
