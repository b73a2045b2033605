package wire

import (
	"cmp"
	"sync/atomic"
	"time"
)

// minQuantile is the lowest estimate of a quantile. It bounds the steps to a high one.
const minQuantile = 250 * time.Microsecond

// Latency describes the replies to a Caller's reads and pings. It is zero before the first.
type Latency struct {
	// RoundTrip is the lowest latency so far.
	RoundTrip time.Duration
	// P20 and P75 estimate those percentiles of about the last hundred replies. P20 rises when the peer has a
	// queue, and P75 also when many reads wait for its upstreams.
	P20, P75 time.Duration
}

// addSample moves each quantile by steps that cancel at its percentile.
func (l *Latency) addSample(sample time.Duration) {
	l.RoundTrip = min(cmp.Or(l.RoundTrip, sample), sample)
	l.P20, l.P75 = stepQuantile(l.P20, sample, 2, 8), stepQuantile(l.P75, sample, 3, 1)
}

func stepQuantile(estimate, sample time.Duration, upSteps, downSteps int64) time.Duration {
	step := int64(estimate) / 32
	if sample > estimate {
		return max(estimate+time.Duration(upSteps*step), minQuantile)
	}
	return max(estimate-time.Duration(downSteps*step), minQuantile)
}

// sharedLatency has one writer.
type sharedLatency struct{ roundTrip, p20, p75 atomic.Int64 }

func (s *sharedLatency) store(latency Latency) {
	s.roundTrip.Store(int64(latency.RoundTrip))
	s.p20.Store(int64(latency.P20))
	s.p75.Store(int64(latency.P75))
}

// GetLatency takes no lock.
func (c *Caller) GetLatency() Latency {
	s := &c.latency
	return Latency{RoundTrip: time.Duration(s.roundTrip.Load()), P20: time.Duration(s.p20.Load()), P75: time.Duration(s.p75.Load())}
}
