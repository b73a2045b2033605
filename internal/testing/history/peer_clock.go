package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"
)

// driftDivisor bounds the relative rate error of two generators' monotonic clocks to 1/499, which
// covers 1,000 ppm each.
const driftDivisor = 499

// ClockProbe is one reading of a peer's Recorder.Now, between two readings of the local one.
type ClockProbe struct{ Sent, PeerTime, Received time.Duration }

// findBounds returns the local times between which the peer's clock read peerTime.
func (p ClockProbe) findBounds(peerTime time.Duration) (earliest, latest time.Duration) {
	elapsed := peerTime - p.PeerTime
	drift := (elapsed.Abs() + driftDivisor - 1) / driftDivisor
	return p.Sent + elapsed - drift, p.Received + elapsed + drift
}

// peerClock converts a peer's times to local ones. It assumes nothing about calendar clocks or the
// symmetry of the network. Its probes are in order, and each is narrowed by all the others.
type peerClock []ClockProbe

func newPeerClock(probes []ClockProbe) (peerClock, error) {
	if len(probes) == 0 {
		return nil, errors.New("no clock probe")
	}
	c := slices.SortedFunc(slices.Values(probes), func(a, b ClockProbe) int { return cmp.Compare(a.PeerTime, b.PeerTime) })
	narrowProbe := func(probe *ClockProbe, neighbor ClockProbe) {
		earliest, latest := neighbor.findBounds(probe.PeerTime)
		probe.Sent, probe.Received = max(probe.Sent, earliest), min(probe.Received, latest)
	}
	for i := 1; i < len(c); i++ {
		narrowProbe(&c[i], c[i-1])
	}
	for i := len(c) - 2; i >= 0; i-- {
		narrowProbe(&c[i], c[i+1])
	}
	for _, probe := range c {
		if probe.Sent > probe.Received {
			return nil, fmt.Errorf("the clock probes contradict each other by %v at time=%v: a monotonic clock stopped or drifted by more than 1,000 ppm",
				probe.Sent-probe.Received, probe.Received)
		}
	}
	return c, nil
}

// findBounds returns the local times between which the peer's clock read peerTime.
func (c peerClock) findBounds(peerTime time.Duration) (earliest, latest time.Duration) {
	next := sort.Search(len(c)-1, func(i int) bool { return c[i].PeerTime >= peerTime })
	earliest, latest = c[next].findBounds(peerTime)
	otherEarliest, otherLatest := c[max(0, next-1)].findBounds(peerTime)
	return max(earliest, otherEarliest), min(latest, otherLatest)
}

// Uncertainty summarizes the widths of the local intervals to which the times of peers were converted.
type Uncertainty struct {
	Max        time.Duration
	SumSeconds float64
	Count      int64
}

func (u *Uncertainty) add(other Uncertainty) {
	*u = Uncertainty{max(u.Max, other.Max), u.SumSeconds + other.SumSeconds, u.Count + other.Count}
}
