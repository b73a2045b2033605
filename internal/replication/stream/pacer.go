package stream

import (
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	// A catch-up that no read depends on runs at catchUpSpeed times the upstream's rate of commits. If that
	// rate is low, it pauses for at most maxPauseFactor times as long as it works (journal/bypass-forms.md).
	catchUpSpeed       = 3
	maxPauseFactor     = 6
	maxPause           = 100 * time.Millisecond
	rateSampleInterval = time.Second
)

// pacer spreads a catch-up over time, so that it leaves the processors and the writer locks to reads.
type pacer struct {
	// sampledAt and sampledIndex belong to the receiver.
	sampledAt    time.Time
	sampledIndex freshness.CommitIndex
	// indexRate is how far the upstream advances in a second.
	indexRate atomic.Int64
}

// recordUpstreamIndex takes the index of each received watermark.
func (p *pacer) recordUpstreamIndex(index freshness.CommitIndex) {
	elapsed := time.Since(p.sampledAt)
	if elapsed < rateSampleInterval {
		return
	}
	// After a full queue, the first frames have waited in the socket and say nothing about the rate.
	if elapsed < 2*rateSampleInterval && index >= p.sampledIndex {
		p.indexRate.Store(int64(float64(index-p.sampledIndex) / elapsed.Seconds()))
	}
	p.sampledAt, p.sampledIndex = time.Now(), index
}

// computePause returns how long to wait after indexCount indexes took applyDuration.
func (p *pacer) computePause(indexCount freshness.CommitIndex, applyDuration time.Duration) time.Duration {
	pause := min(maxPauseFactor*applyDuration, maxPause)
	if seconds := float64(indexCount) / float64(catchUpSpeed*p.indexRate.Load()); seconds < (pause + applyDuration).Seconds() {
		pause = time.Duration(seconds*float64(time.Second)) - applyDuration
	}
	return pause
}

// canWait reports whether the stream lags and no read depends on it.
func (f *Follower) canWait() bool {
	return f.CanWait != nil && f.Tracker.Load().ComputeAge(f.env.Clock.Now()) > ComputeEjectionThreshold(f.env.Config.Load()) && f.CanWait()
}

// CanSubscribersWait reports whether there are subscribers, and none has reads that depend on its stream.
func (p *Publisher) CanSubscribersWait() bool {
	waitingCount := p.waitingCount.Load()
	return waitingCount > 0 && waitingCount == p.subscriberCount.Load()
}
