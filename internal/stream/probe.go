package stream

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const (
	// The receiver answers a frame with a probe, so probes need no timer. They are probeInterval apart, or
	// idleProbeInterval while a new one would tell upstream nothing and correct no age.
	probeInterval     = 200 * time.Millisecond
	idleProbeInterval = time.Second
	// minReportedDelay is below every write delay on which the leader acts.
	minReportedDelay = time.Millisecond
	// maxAgeRise is the rise of the age on arrival that can be the fault of a delayed probe.
	maxAgeRise = 25 * time.Millisecond
)

// selectPace returns the pace that the readers and the subscribers of this node need. A lag of the replicas must not
// add to the load of the source, so the streams that it displaces, and a head that cannot apply its changes in time,
// take them with the watermarks or on demand (journal/wakeups.md).
func (s *subscription) selectPace(now clock.Time) freshness.Pace {
	pace := s.Tracker.GetPace(now)
	if needed := freshness.SelectPace(s.budget); s.isRelay || needed == freshness.PaceTight {
		pace = max(pace, needed)
	}
	if pace == freshness.PaceRead && time.Now().Before(s.displacedUntil) ||
		pace < freshness.PaceTight && s.host.Self.IsHead && s.queue.measureWait() > ComputeLagThreshold(s.budget) {
		return freshness.PaceIdle
	}
	return pace
}

// isRegionalRelay reports whether this node passes the changes on to its region. It must have them before a reader
// demands one, because its own upstream can be distant.
func (f *Follower) isRegionalRelay() bool {
	role, placement := f.host.Self.Role, f.host.Topology.Load()
	followsGateway := role != topology.RoleGateway && placement != nil && placement.HasRole(topology.RoleGateway)
	return f.Request.NeedsEveryTick && role != topology.RoleCache && !followsGateway
}

func (s *subscription) sendProbe(demandedIndex freshness.CommitIndex) error {
	return s.conn.Write(kindProbe, func(buffer []byte) []byte {
		now := s.host.Clock.Now()
		sent := &probe{
			sentAt: now, writeDelay: s.host.GetWriteDelay(), demandedIndex: demandedIndex, pace: s.selectPace(now),
		}
		sent.bulkPause = s.host.GetBulkPause()
		s.lastProbe.Store(sent)
		return sent.appendTo(buffer)
	})
}

// probeIfDue follows each frame, with its watermark.
func (s *subscription) probeIfDue(received freshness.Watermark, now clock.Time) error {
	last, age := s.lastProbe.Load(), received.Moment.ComputeAge(now)
	if received.ID != s.lastWatermarkID {
		s.lastWatermarkID, s.arrivalAge = received.ID, age
	}
	interval := idleProbeInterval
	switch {
	case freshness.NewMoment(last.sentAt) <= s.discardedAt:
		interval = 0
	case last.pace == freshness.PaceTight || last.pace != s.selectPace(now) || s.arrivalAge-maxAgeRise > s.probedAge,
		max(last.writeDelay, s.host.GetWriteDelay()) >= minReportedDelay, last.bulkPause != s.host.GetBulkPause():
		interval = probeInterval
	}
	if now.Sub(last.sentAt) < interval {
		return nil
	}
	s.probedAge = s.arrivalAge
	return s.sendProbe(0)
}
