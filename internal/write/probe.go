package write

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

// peerProbe is one call of commit.Connection.ProbePeer or WaitForDrain.
type peerProbe struct {
	connection          commit.Connection
	sentAfter           clock.Time
	isForOldest, isOpen bool
	// needsDrain says that the client can have timed out and half-closed, which only the end of its backlog reveals.
	needsDrain bool
}

// newProbe returns the probe for entry. The caller holds the mutex.
func (f *Forwarder) newProbe(entry *submission) peerProbe {
	// A later leader counts every earlier write as overtaken, so a failover would fail every open pipeline.
	hasNewLeader := f.route.link == nil || f.route.status.term != f.stalledTerm
	return peerProbe{connection: entry.connection, sentAfter: entry.sentAfter, needsDrain: f.stalledAt > entry.sentAfter && !hasNewLeader}
}

func (p peerProbe) runProbe(timeout time.Duration) (isOpen bool) {
	if p.needsDrain {
		return p.connection.WaitForDrain(timeout)
	}
	return p.connection.ProbePeer(p.sentAfter, timeout, p.isForOldest)
}

func runProbes(probes []peerProbe, timeout time.Duration) {
	var running sync.WaitGroup
	for i, probe := range probes {
		running.Go(func() { probes[i].isOpen = probe.runProbe(timeout) })
	}
	running.Wait()
}

// startProbes probes the connection of entry until a probe has followed its last submission with needsProbe, or has
// failed. The caller holds the mutex.
func (s *sequence) startProbes(entry *submission) {
	f, isRunning := s.forwarder, s.verifiedCount < s.unverifiedCount
	if s.unverifiedCount = entry.index + 1; isRunning {
		return
	}
	first := submission{connection: entry.connection, sentAfter: entry.sentAfter}
	go func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for s.verifiedCount < s.unverifiedCount {
			submittedCount, probe := s.unverifiedCount, f.newProbe(&first)
			f.mutex.Unlock()
			isOpen := probe.runProbe(earlyProbeTimeout)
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
