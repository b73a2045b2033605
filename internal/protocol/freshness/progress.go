package freshness

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// holdBack is how far a held-back watermark trails the newest one. It covers the difference between
// the moments at which the caches of a region, and their views, learn an index.
const holdBack = 100 * time.Millisecond

// maxHistoryLength bounds each watermark list of a History.
const maxHistoryLength = 256

// Watermark states that every write acknowledged before Moment has a commit index <= Index.
type Watermark struct {
	Index  CommitIndex
	Moment Moment
	// ID identifies the source's confirmation across all layers. The issuer draws it at random.
	ID uint64
	// ProbedAt is when the node sent the probe from which it has converted Moment. It is unknown on the issuer.
	ProbedAt Moment
	// WallTime is what the issuer's wall clock read at Moment, in Unix nanoseconds, or zero. It can only raise an age.
	WallTime int64
}

// NewWatermark returns a watermark with a new ID. now and wallTime are readings of the issuer's clocks.
func NewWatermark(index CommitIndex, moment Moment, now clock.Time, wallTime time.Time) Watermark {
	return Watermark{Index: index, Moment: moment, ID: rand.Uint64(), WallTime: wallTime.UnixNano() - int64(NewMoment(now)-moment)}
}

// LimitMoment returns the Moment that other has by its WallTime, without the clocks of the nodes that have relayed
// it. The result is off by the difference of the two issuers' wall clocks, so it is only an upper limit.
func (w *Watermark) LimitMoment(other *Watermark) Moment {
	elapsed := other.WallTime - w.WallTime
	switch {
	case w.WallTime == 0 || other.WallTime == 0:
		return other.Moment
	case other.Index >= w.Index:
		// The statement of w also holds for a higher index.
		elapsed = max(0, elapsed)
	}
	return w.Moment + Moment(elapsed)
}

// ConvertToWallTime returns what the wall clock of w's issuer read at moment, or zero.
func (w *Watermark) ConvertToWallTime(moment Moment) int64 {
	if w.WallTime == 0 {
		return 0
	}
	return w.WallTime + int64(moment-w.Moment)
}

// Progress is what a node knows about one change stream at one instant.
type Progress struct {
	// Position is the index through which every change is applied.
	Position CommitIndex
	// Newest is the youngest watermark with Index <= Position.
	Newest Watermark
	// HeldBack is a slightly older watermark, or Newest if there is none.
	HeldBack Watermark
}

// ComputeAge returns the age of the state at Position.
func (p *Progress) ComputeAge(now clock.Time) time.Duration { return p.Newest.Moment.ComputeAge(now) }

// IsFarBehind reports whether the stream, at its latest rate, needs over four times holdBack to reach index.
// It is false for a stream that had no change, whose rate is unknown.
func (p *Progress) IsFarBehind(index CommitIndex) bool {
	recentCount := p.Newest.Index - p.HeldBack.Index
	return recentCount > 0 && index > p.Position+4*recentCount
}

// SelectBase returns the watermark that ComputeStamp starts from. The held-back one keeps session
// floors low enough that other caches need not wait; it is used while it costs under a quarter of
// the budget. now only selects between two true stamps, so it may be a stale reading.
func (p *Progress) SelectBase(now clock.Time, budget time.Duration) Watermark {
	if p.HeldBack.Moment.ComputeAge(now) <= budget/4 {
		return p.HeldBack
	}
	return p.Newest
}

// ComputeStamp returns the as-of and Moment of a value that the source held at every index from
// validFrom through max(validFrom, Position). ok is false when that interval is below floor.
func (p *Progress) ComputeStamp(base Watermark, validFrom, floor CommitIndex) (asOf CommitIndex, moment Moment, ok bool) {
	asOf = max(base.Index, validFrom, floor)
	moment = base.Moment
	if asOf >= p.Newest.Index {
		moment = p.Newest.Moment
	}
	return asOf, moment, floor <= max(validFrom, p.Position)
}

// History derives a Progress from the positions and watermarks of one stream, in any order.
type History struct {
	progress Progress
	// unapplied holds watermarks above Position, in arrival order.
	unapplied []Watermark
	// recent holds the latest published watermarks, oldest first.
	recent []Watermark
}

// GetProgress returns the current Progress.
func (h *History) GetProgress() Progress { return h.progress }

// AdvancePosition records that every change through position is applied.
func (h *History) AdvancePosition(position CommitIndex) {
	h.progress.Position = max(h.progress.Position, position)
	h.unapplied = slices.DeleteFunc(h.unapplied, func(watermark Watermark) bool {
		if watermark.Index > h.progress.Position {
			return false
		}
		h.publishWatermark(watermark)
		return true
	})
}

// AddWatermark records a watermark. It takes effect once Position has reached its Index.
func (h *History) AddWatermark(watermark Watermark) {
	switch {
	case watermark.Moment == UnknownMoment:
	case watermark.Index <= h.progress.Position:
		h.publishWatermark(watermark)
	case len(h.unapplied) < maxHistoryLength:
		h.unapplied = append(h.unapplied, watermark)
	default:
		h.unapplied[maxHistoryLength-1] = watermark
	}
}

func (h *History) publishWatermark(watermark Watermark) {
	if watermark.Moment <= h.progress.Newest.Moment || slices.ContainsFunc(h.recent, func(known Watermark) bool { return known.ID == watermark.ID }) {
		return
	}
	// Source members confirm watermarks independently, so a younger one can have a lower index.
	// Raising the index keeps the statement true and the stamps monotonic.
	watermark.Index = max(watermark.Index, h.progress.Newest.Index)
	h.recent = append(h.recent[max(0, len(h.recent)+1-maxHistoryLength):], watermark)
	youngIndex := sort.Search(len(h.recent), func(i int) bool { return watermark.Moment-h.recent[i].Moment < Moment(holdBack) })
	h.progress.Newest, h.progress.HeldBack = watermark, h.recent[max(0, youngIndex-1)]
}

// FindWatermark returns the youngest recent watermark whose Index is at most position, or the zero value.
func (h *History) FindWatermark(position CommitIndex) Watermark {
	if count := sort.Search(len(h.recent), func(i int) bool { return h.recent[i].Index > position }); count > 0 {
		return h.recent[count-1]
	}
	return Watermark{}
}
