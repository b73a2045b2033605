package forwarding

import (
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

// A batch waits up to maxProbeWait for its probes, which save a challenge's round trip to the leader.
const (
	earlyProbeTimeout = 15 * time.Millisecond
	maxProbeWait      = 2 * earlyProbeTimeout
)

// peerProbe is one call of commit.Connection.ProbePeer.
type peerProbe struct {
	connection          commit.Connection
	sentAfter           clock.Time
	isForOldest, isOpen bool
}

func runProbes(probes []peerProbe, timeout time.Duration) {
	var running sync.WaitGroup
	for i, probe := range probes {
		running.Go(func() { probes[i].isOpen = probe.connection.ProbePeer(probe.sentAfter, timeout, probe.isForOldest) })
	}
	running.Wait()
}

// startProbes probes the connection of entry until a probe has followed its last submission with needsProbe, or has
// failed. The caller holds the mutex.
func (s *sequence) startProbes(entry *submission) {
	f, connection, sentAfter, isRunning := s.forwarder, entry.connection, entry.sentAfter, s.verifiedCount < s.unverifiedCount
	if s.unverifiedCount = entry.index + 1; isRunning {
		return
	}
	go func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for s.verifiedCount < s.unverifiedCount {
			submittedCount := s.unverifiedCount
			f.mutex.Unlock()
			isOpen := connection.ProbePeer(sentAfter, earlyProbeTimeout, false)
			if f.mutex.Lock(); isOpen {
				s.verifiedCount = submittedCount
			} else {
				s.unverifiedCount = s.verifiedCount
			}
			f.scheduleSend(f.env.Clock.Now())
		}
	}()
}

// checkProbes reports whether b has a submission that lacks a successful probe, and whether one can still get it.
func (b *pendingBatch) checkProbes() (isUnverified, awaitsProbe bool) {
	// The results of a resolved batch are reported without the mutex.
	for i := 0; !b.isResolved && i < len(b.submissions); i++ {
		if entry := &b.submissions[i]; entry.needsProbe && entry.index >= entry.sequence.verifiedCount {
			isUnverified, awaitsProbe = true, awaitsProbe || entry.index < entry.sequence.unverifiedCount
		}
	}
	return isUnverified, awaitsProbe
}
