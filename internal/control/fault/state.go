// Package fault injects lag, delay, partitions, clock skew and a full disk into a node, without privileges.
//
// One immutable State describes the faults of a whole cluster. Each node's Injector decorates its
// network and clock, and consults the State before every read, write and clock reading, so a new
// State is in force as soon as it is published, also in a process that is paused at that moment.
//
// Invariants:
//   - A connection delivers its bytes in order and at most once (TestBytesSurviveAnySequenceOfFaults).
//   - Nothing crosses a partition, not even the end of a stream (TestPartitionIsSilent).
//   - The bytes held for a connection are bounded, so a writer blocks (TestDelayKeepsBackPressure).
//   - A change of drift never makes the elapsed-time clock jump (TestDriftChangesRateWithoutJump).
package fault

import (
	"maps"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// State lists the faults of a cluster by node name. The zero value has none. It is immutable.
type State struct {
	Lags      map[string]time.Duration `json:"lags,omitempty"`
	Clocks    map[string]ClockSkew     `json:"clocks,omitempty"`
	FullDisks map[string]bool          `json:"full_disks,omitempty"`
	// Sides gives each partitioned node a positive number. Nodes communicate if theirs are equal.
	Sides map[string]int `json:"sides,omitempty"`
	// Delays are in call order. The last one that matches a pair of nodes applies.
	Delays []DelayRule `json:"delays,omitempty"`
	// BaseDelays model the distance between regions. They add to Delays and are not faults.
	BaseDelays []DelayRule `json:"base_delays,omitempty"`
	// DiskBytes, unless it is zero, is the size that each node's disk reports. It is no fault either.
	DiskBytes uint64 `json:"disk_bytes,omitempty"`
}

// ClockSkew shifts a node's wall clock and changes the rate of both of its clocks.
type ClockSkew struct {
	Offset   time.Duration `json:"offset"`
	DriftPPM float64       `json:"drift_ppm"`
	// SlewPPM is the rate at which a time daemon moves the kernel's wall and monotonic clocks.
	SlewPPM float64 `json:"slew_ppm"`
}

// Delay holds each write for Duration plus a uniformly distributed part of Jitter.
type Delay struct {
	Duration time.Duration `json:"duration"`
	Jitter   time.Duration `json:"jitter"`
}

// DelayRule delays the traffic from each node of From to each node of To.
type DelayRule struct {
	From  []string `json:"from"`
	To    []string `json:"to"`
	Delay Delay    `json:"delay"`
}

// WithLag returns s with the lag of names replaced. Zero ends it.
func (s State) WithLag(names []string, lag time.Duration) *State {
	s.Lags = replaceValues(s.Lags, names, lag)
	return &s
}

// WithClock returns s with the skew of names replaced.
func (s State) WithClock(names []string, skew ClockSkew) *State {
	s.Clocks = replaceValues(s.Clocks, names, skew)
	return &s
}

// WithFullDisk returns s with the disks of names full, or no longer full.
func (s State) WithFullDisk(names []string, isFull bool) *State {
	s.FullDisks = replaceValues(s.FullDisks, names, isFull)
	return &s
}

// WithPartition returns s with names able to reach each other and no other node.
func (s State) WithPartition(names []string) *State {
	lastSide := 0
	for _, side := range s.Sides {
		lastSide = max(lastSide, side)
	}
	s.Sides = replaceValues(s.Sides, names, lastSide+1)
	return &s
}

// WithoutPartition returns s with names connected to the nodes that are in no partition.
func (s State) WithoutPartition(names []string) *State {
	s.Sides = replaceValues(s.Sides, names, 0)
	return &s
}

// WithDelay returns s with the delay from each node of from to each node of to replaced.
func (s State) WithDelay(from, to []string, delay Delay) *State {
	s.Delays = slices.DeleteFunc(slices.Clone(s.Delays), func(rule DelayRule) bool {
		return isSubset(rule.From, from) && isSubset(rule.To, to)
	})
	if delay != (Delay{}) || len(s.Delays) > 0 {
		s.Delays = append(s.Delays, DelayRule{From: from, To: to, Delay: delay})
	}
	return &s
}

// WithRoundTrips returns s with BaseDelays that give the pairs of regions (1,2), (1,3), ..., (2,3),
// ... these round-trip times. The list repeats if there are more pairs.
func (s State) WithRoundTrips(placement *topology.Map, roundTrips []time.Duration) *State {
	var regions [][]string
	regionIndexes := map[string]int{}
	for _, node := range placement.Nodes {
		if _, isKnown := regionIndexes[node.Region]; !isKnown {
			regionIndexes[node.Region] = len(regions)
			regions = append(regions, nil)
		}
		regions[regionIndexes[node.Region]] = append(regions[regionIndexes[node.Region]], node.Name)
	}
	s.BaseDelays = nil
	for i := 0; i < len(regions) && len(roundTrips) > 0; i++ {
		for _, other := range regions[i+1:] {
			delay := Delay{Duration: roundTrips[len(s.BaseDelays)/2%len(roundTrips)] / 2}
			s.BaseDelays = append(s.BaseDelays, DelayRule{regions[i], other, delay}, DelayRule{other, regions[i], delay})
		}
	}
	return &s
}

// WithoutFaults returns a State that has only the BaseDelays and DiskBytes of s.
func (s State) WithoutFaults() *State {
	return &State{BaseDelays: s.BaseDelays, DiskBytes: s.DiskBytes}
}

// link is the condition of the traffic from one node to another.
type link struct {
	Delay
	isCut bool
}

func (s State) getLink(from, to string) link {
	if from == to {
		return link{}
	}
	delay := findDelay(s.Delays, from, to)
	delay.Duration += findDelay(s.BaseDelays, from, to).Duration
	return link{Delay: delay, isCut: s.Sides[from] != s.Sides[to]}
}

func findDelay(rules []DelayRule, from, to string) Delay {
	for _, rule := range slices.Backward(rules) {
		if slices.Contains(rule.From, from) && slices.Contains(rule.To, to) {
			return rule.Delay
		}
	}
	return Delay{}
}

func isSubset(subset, set []string) bool {
	return !slices.ContainsFunc(subset, func(name string) bool { return !slices.Contains(set, name) })
}

// replaceValues returns a copy of values in which names have value. The zero value is not stored.
func replaceValues[T comparable](values map[string]T, names []string, value T) map[string]T {
	var zero T
	result := map[string]T{}
	maps.Copy(result, values)
	for _, name := range names {
		result[name] = value
		if value == zero {
			delete(result, name)
		}
	}
	return result
}
