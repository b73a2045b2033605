package embedded

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/write"
)

const (
	// minIdleGap between two Apply calls shows that the second one's entries did not wait for the first.
	minIdleGap = 100 * time.Microsecond
	// maxDiskLatency keeps a queue at the disk from passing for base latency.
	maxDiskLatency = 15 * time.Millisecond
	// smoothingDivisor is the number of samples over which an estimate follows a change.
	smoothingDivisor = 32
	// networkSmoothingDivisor makes networkLatency rise over minutes, so that it omits the queues of a busy member.
	networkSmoothingDivisor = 4096
)

// latencyEstimator measures the latency of a commit that waits for no other one.
type latencyEstimator struct {
	// quorumLatency is the round trip to a quorum, and idleLatency the time until an entry reaches an
	// idle state machine, which adds the disks.
	quorumLatency, idleLatency atomic.Int64
	// networkLatency is quorumLatency without the time in queues.
	networkLatency atomic.Int64
	// peakLatency is the recent maximum of the samples of idleLatency.
	peakLatency atomic.Int64
	// Only the goroutine that applies uses these.
	applyStartedAt, applyEndedAt time.Time
}

func (e *latencyEstimator) recordConfirmation(latency time.Duration) {
	updateLowEstimate(&e.quorumLatency, latency, smoothingDivisor)
	updateLowEstimate(&e.networkLatency, latency, networkSmoothingDivisor)
}

// updateLowEstimate starts estimate at the first latency, and lets it fall at once and rise over divisor samples.
// A lost update between two goroutines is harmless.
func updateLowEstimate(estimate *atomic.Int64, latency time.Duration, divisor int64) {
	sample := int64(max(1, latency))
	previous := cmp.Or(estimate.Load(), sample)
	estimate.Store(min(sample, previous+(sample-previous)/divisor))
}

// computeEntryInterval returns about the grouping delay, as the round trip to a quorum over entryCount, or zero on a
// local network. Queues lengthen the interval, up to 1.5 times that delay, before they raise entryCount: more entries
// would add to the load that has caused them.
func (e *latencyEstimator) computeEntryInterval() (interval time.Duration, entryCount int) {
	quorumLatency := time.Duration(e.quorumLatency.Load())
	delay := write.ComputeGroupingDelay(quorumLatency)
	if delay == 0 {
		return 0, 0
	}
	count := 1 + max(time.Duration(e.networkLatency.Load())/(delay+delay/8), quorumLatency/(delay+delay/2))
	return quorumLatency / count, int(count)
}

func (e *latencyEstimator) recordApplyStart() { e.applyStartedAt = time.Now() }

func (e *latencyEstimator) recordApplyEnd() { e.applyEndedAt = time.Now() }

// recordProposal takes a proposal of the current Apply call.
func (e *latencyEstimator) recordProposal(createdAt time.Time) {
	peak := e.peakLatency.Load()
	peak -= peak / smoothingDivisor
	if e.applyStartedAt.Sub(e.applyEndedAt) >= minIdleGap {
		sample, estimate := int64(e.applyStartedAt.Sub(createdAt)), e.idleLatency.Load()
		e.idleLatency.Store(estimate + (sample-estimate)/smoothingDivisor)
		peak = max(peak, sample)
	}
	e.peakLatency.Store(peak)
}

func (e *latencyEstimator) getLatencies() write.Latencies {
	quorumLatency := time.Duration(e.quorumLatency.Load())
	base := min(max(quorumLatency, time.Duration(e.idleLatency.Load())),
		quorumLatency+write.ComputeGroupingDelay(quorumLatency)/2+maxDiskLatency)
	return write.Latencies{Base: base, LogDelay: max(0, time.Duration(e.peakLatency.Load())-base)}
}
