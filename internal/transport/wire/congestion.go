package wire

import "time"

const (
	// A connection is congested once nearly all replies take congestedLatency more than its round trip. Its queue then stands where the
	// peer's admission does not see it grow, such as in the network. By Little's law, 1/congestionDivisor of the
	// open calls gives that share of the latency, which the limit then follows.
	congestedLatency  = time.Second
	congestionDivisor = 8
	minCongestedCalls = 256
)

// congestion is guarded by Conn.mutex.
type congestion struct {
	// maxOpenCalls applies until endsAt, which each refusal postpones.
	maxOpenCalls float64
	endsAt       time.Duration
	// peakP20 is the highest Latency.P20 since that last fell by more than one step.
	peakP20 time.Duration
}

// recordP20 follows each sample. At a constant latency P20 cycles between 75% and 106% of it, and a read sees only its
// value after a group of replies. That can stay below congestedLatency until the calls time out and give no samples.
func (c *congestion) recordP20(p20 time.Duration) {
	if p20 > c.peakP20 || 10*p20 < 7*c.peakP20 {
		c.peakP20 = p20
	}
}

// IsCongested reports whether a new read should be refused without being sent.
func (c *Caller) IsCongested() bool {
	const targetLatency = congestedLatency / congestionDivisor
	// No limit shortens the round trip itself.
	roundTrip := time.Duration(c.latency.roundTrip.Load())
	latency := time.Duration(c.latency.p20.Load()) - roundTrip
	if latency < targetLatency/congestionDivisor {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Since(c.origin)
	if now >= c.congestion.endsAt {
		if max(latency, c.congestion.peakP20-roundTrip) < congestedLatency {
			return false
		}
		c.congestion.maxOpenCalls = float64(c.unansweredCount) / congestionDivisor
	}
	limit := max(minCongestedCalls, c.congestion.maxOpenCalls)
	if float64(c.unansweredCount) >= limit {
		c.congestion.endsAt = now + targetLatency
		return true
	}
	// The latency follows the limit with a delay, so steps of a fixed size would make both oscillate.
	c.congestion.maxOpenCalls = limit + max(-1, 1-float64(latency)/float64(targetLatency))/congestionDivisor
	return false
}
