package freshness

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
)

const (
	// referenceInterval is the least time between two references of a ClockMonitor, each of which is an allocation.
	referenceInterval = 100 * time.Millisecond
	// maxFreezeCount bounds the freezes of a ClockMonitor. Beyond it two are merged, which only raises ages.
	maxFreezeCount    = 8
	clockReadingBytes = 16
	// ClockFieldBytes is the size of the field of a ClockReading, with a tag below 128.
	ClockFieldBytes = 2 + clockReadingBytes
)

// ClockReading is the reading of a cache's clock at which the ages of a reply were computed.
type ClockReading struct {
	// ClockID is random for each process. It is zero if the reply has no reading.
	ClockID uint64
	Time    clock.Time
}

// AppendField appends r as an optional field, unless its ClockID is zero.
func (r ClockReading) AppendField(buffer []byte, tag codec.Tag) []byte {
	if r.ClockID == 0 {
		return buffer
	}
	buffer = append(codec.AppendUint(buffer, tag), clockReadingBytes)
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, r.ClockID), uint64(r.Time))
}

// GetClockReading returns the field of AppendField, or the zero value.
func GetClockReading(fields codec.Fields, tag codec.Tag) ClockReading {
	value := fields.GetBytes(tag)
	if len(value) != clockReadingBytes {
		return ClockReading{}
	}
	return ClockReading{binary.LittleEndian.Uint64(value), clock.Time(binary.LittleEndian.Uint64(value[8:]))}
}

// ClockMonitor detects that the clock of one cache has stood still between two of its replies. Unlike a Link, it takes
// replies concurrently and in any order, and writes no shared memory for most (journal/client-clock-monitor.md).
type ClockMonitor struct {
	// Clock is the local one.
	Clock     clock.Clock
	reference atomic.Pointer[clockReference]
}

// clockReference is a reading that the cache took between the local times earliestAt and latestAt. It is immutable.
type clockReference struct {
	ClockReading
	earliestAt, latestAt clock.Time
	// freezes are those detected so far, oldest first.
	freezes []clockFreeze
}

// clockFreeze says that the cache's clock lost at most lostDuration, at a reading no later than detectedAt.
type clockFreeze struct {
	detectedAt   clock.Time
	lostDuration time.Duration
}

// AgeCorrection applies the freezes of a cache to the ages of one reply. The zero value changes no age.
type AgeCorrection struct {
	measuredAt clock.Time
	freezes    []clockFreeze
}

// CorrectAge adds to age each freeze that it may span.
func (c AgeCorrection) CorrectAge(age time.Duration) time.Duration {
	corrected := age
	for _, freeze := range c.freezes {
		if corrected <= maxKnownAge && c.measuredAt.Sub(freeze.detectedAt) <= age {
			corrected += freeze.lostDuration
		}
	}
	return corrected
}

// ObserveReading takes the reading of the reply to a request that was sent at sentAt, and that the cache had held for
// held. m may be nil.
func (m *ClockMonitor) ObserveReading(reading ClockReading, sentAt clock.Time, held time.Duration) AgeCorrection {
	if m == nil || reading.ClockID == 0 || held > maxKnownAge {
		return AgeCorrection{}
	}
	for {
		previous := m.reference.Load()
		next := m.selectReference(previous, reading, sentAt, held)
		if next != previous && !m.reference.CompareAndSwap(previous, next) {
			continue
		}
		if next.ClockID != reading.ClockID {
			return AgeCorrection{}
		}
		return AgeCorrection{reading.Time, next.freezes}
	}
}

// selectReference returns previous, unless reading is of a new process, shows a freeze, or bounds the clock better.
func (m *ClockMonitor) selectReference(previous *clockReference, reading ClockReading, sentAt clock.Time, held time.Duration) *clockReference {
	if previous != nil && sentAt <= previous.latestAt {
		// The order of the two readings is unknown.
		return previous
	}
	next := clockReference{ClockReading: reading, earliestAt: sentAt.Add(computeLowerBound(held))}
	if previous == nil || previous.ClockID != reading.ClockID {
		next.latestAt = m.Clock.Now()
		return new(next)
	}
	// The cache took the previous reading before latestAt and received the request after sentAt, so its interval must
	// be the longer one. That is negative after a restore of its memory.
	localInterval, cacheInterval := sentAt.Sub(previous.latestAt), reading.Time.Sub(previous.Time)
	isFrozen := computeLowerBound(localInterval) > max(0, computeUpperBound(cacheInterval-held))
	if !isFrozen && localInterval < referenceInterval {
		return previous
	}
	next.latestAt, next.freezes = m.Clock.Now(), previous.freezes
	if isFrozen {
		lostDuration := computeUpperBound(next.latestAt.Sub(previous.earliestAt)) - min(cacheInterval, computeLowerBound(cacheInterval))
		next.freezes = append(slices.Clone(next.freezes), clockFreeze{reading.Time, min(max(0, lostDuration), maxKnownAge)})
		if len(next.freezes) > maxFreezeCount {
			next.freezes = mergeFreezes(next.freezes, reading.Time)
		}
	} else if computeLowerBound(next.latestAt.Sub(previous.latestAt)) > computeUpperBound(cacheInterval) {
		// The reply is late, possibly by a freeze while the request was open. As a reference it would hide that.
		return previous
	}
	return new(next)
}

// mergeFreezes adds one freeze to its successor: the one that raises the ages that reach back to that by the least
// factor. An old, long freeze thus joins no recent one.
func mergeFreezes(freezes []clockFreeze, now clock.Time) []clockFreeze {
	computeCost := func(i int) float64 {
		return float64(freezes[i].lostDuration) / float64(max(time.Millisecond, now.Sub(freezes[i+1].detectedAt)))
	}
	index := 0
	for i := range len(freezes) - 1 {
		if computeCost(i) < computeCost(index) {
			index = i
		}
	}
	freezes[index+1].lostDuration = min(freezes[index].lostDuration+freezes[index+1].lostDuration, maxKnownAge)
	return slices.Delete(freezes, index, index+1)
}
