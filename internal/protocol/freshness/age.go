package freshness

import (
	"math"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// driftDivisor expresses the tolerated clock rate error, 1/250, in integer arithmetic.
const driftDivisor = 250

// MaxDrift is the tolerated rate error of a node's elapsed-time clock: 4,000 ppm.
const MaxDrift = 1.0 / driftDivisor

// UnknownAge is the age of data that no watermark covers. It exceeds every budget.
const UnknownAge = time.Duration(math.MaxInt64)

// intervalError bounds the error of a difference of two clock readings.
const intervalError = 2 * clock.MaxReadingError

// maxKnownAge keeps the arithmetic far from overflow; an older age is treated as unknown.
const maxKnownAge = 50 * 365 * 24 * time.Hour

// CommitIndex orders transactions. Zero precedes every transaction.
type CommitIndex uint64

// MaxCommitIndex is the largest valid CommitIndex.
const MaxCommitIndex = CommitIndex(math.MaxInt64)

// Moment is a point on the local clock before which all acknowledged writes are reflected.
// The zero value is unknown. An unverified Moment may omit a time in which the clock of an upstream stood still, so
// it can label a degraded answer, but never makes one fresh. Every verified Moment is larger than every unverified
// one, and within each kind a larger Moment is younger.
type Moment uint64

// UnknownMoment has UnknownAge.
const UnknownMoment Moment = 0

// momentBias maps signed clock readings to positive moments.
const momentBias = 1 << 63

// unverifiedOffset is how far an unverified Moment lies below the verified one of the same reading. The two kinds
// do not overlap for readings within 73 years of zero.
const unverifiedOffset = 1 << 62

// NewMoment returns the verified Moment of a local clock reading.
func NewMoment(reading clock.Time) Moment { return Moment(reading) + momentBias }

// IsVerified is false for UnknownMoment.
func (m Moment) IsVerified() bool { return m >= momentBias-unverifiedOffset/2 }

// IsUnverified is false for UnknownMoment.
func (m Moment) IsUnverified() bool { return m != UnknownMoment && !m.IsVerified() }

// MarkUnverified returns the unverified Moment of the same reading, or UnknownMoment for that.
func (m Moment) MarkUnverified() Moment {
	if m.IsVerified() {
		return m - unverifiedOffset
	}
	return m
}

// GetNominal returns the Moment that m would be if it were verified, for comparisons with clock readings.
func (m Moment) GetNominal() Moment {
	if m.IsUnverified() {
		return m + unverifiedOffset
	}
	return m
}

// ComputeAge returns an upper bound of the true time from m until now. If m is unverified, that assumes that no
// upstream's clock has stood still.
func (m Moment) ComputeAge(now clock.Time) time.Duration {
	if m == UnknownMoment {
		return UnknownAge
	}
	return computeUpperBound(max(0, now.Sub(clock.Time(m.GetNominal()-momentBias))))
}

// IsAfter reports whether m is certainly later than a reading of the local clock.
func (m Moment) IsAfter(reading clock.Time) bool {
	// A Moment is exact only when it is converted to an age, so the margin covers the drift over a long round trip.
	return m > NewMoment(reading.Add(intervalError+2*time.Second/driftDivisor))
}

// ConvertAge returns the local Moment of an age that an upstream node reported. The local node sent
// a probe or request at sentAt, and upstream had held it for held when it measured upstreamAge.
// Time in transit counts as age, because the conversion starts from sentAt.
func ConvertAge(sentAt clock.Time, held, upstreamAge time.Duration) Moment {
	if upstreamAge < 0 || upstreamAge > maxKnownAge || held < 0 || held > maxKnownAge {
		return UnknownMoment
	}
	ageAtSend := upstreamAge - computeLowerBound(held)
	// ComputeAge divides by 1 - MaxDrift, and ageAtSend is already in true time.
	return NewMoment(sentAt.Add(-(ageAtSend - ageAtSend/driftDivisor + 1)))
}

// computeUpperBound returns the longest true duration that a clock can measure as measured.
func computeUpperBound(measured time.Duration) time.Duration {
	measured += intervalError
	return measured + measured/(driftDivisor-1) + 1
}

// computeLowerBound returns the shortest true duration that a clock can measure as measured.
func computeLowerBound(measured time.Duration) time.Duration {
	measured -= intervalError
	return max(0, measured-measured/(driftDivisor+1)-1)
}

// RoundUpToMilliseconds returns a known age in whole milliseconds, never understating it.
func RoundUpToMilliseconds(age time.Duration) int64 {
	return int64((age-1)/time.Millisecond) + 1
}
