package cache

import (
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// A fill that is hedged or fails over reaches upstreams that are unmeasured, or behind the measured median. So the
// window keeps a margin of earlier changes. Its length counts calls of selectTrimIndex, one in each trimInterval.
const (
	// The margin is minMarginLength, or 1/marginLagDivisor of the upstreams' lag if that is more.
	minMarginLength  = 5
	marginLagDivisor = 4
	// A window above maxMarginWindowBytes has no margin while the upstreams are current, as during a bulk load.
	maxMarginWindowBytes = 32 << 20
	maxPositionCount     = 3600
)

// windowMargin holds the stream's recent positions, the oldest first.
type windowMargin struct{ positions []freshness.CommitIndex }

// selectTrimIndex returns the index through which the window may be discarded, which is at most applied.
func (m *windowMargin) selectTrimIndex(position, applied freshness.CommitIndex, windowBytes int) freshness.CommitIndex {
	m.positions = append(m.positions[max(0, len(m.positions)-maxPositionCount):], position)
	appliedCount := slices.IndexFunc(m.positions, func(other freshness.CommitIndex) bool { return other > applied })
	if appliedCount < 0 {
		appliedCount = len(m.positions)
	}
	lagLength := len(m.positions) - appliedCount
	if windowBytes > maxMarginWindowBytes && lagLength < minMarginLength {
		return applied
	}
	start := appliedCount - 1 - max(minMarginLength, lagLength/marginLagDivisor)
	if start < 0 {
		return 0
	}
	m.positions = m.positions[start:]
	return m.positions[0]
}
