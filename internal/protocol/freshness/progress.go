package freshness

import (
	"slices"
	"sort"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// holdBack is how far a held-back watermark trails the newest one. It covers the difference between
// the moments at which the caches of a region, and their views, learn an index.
// It is a little below WatermarkInterval, so that jitter does not double it.
const holdBack = 95 * time.Millisecond

// maxHistoryLength bounds each watermark list of a History.
const maxHistoryLength = 256

// sampleInterval separates the watermarks that a History keeps beyond the recent ones, which then cover 17 minutes.
const sampleInterval = 4 * time.Second

// Watermark states that every write acknowledged before Moment has a commit index <= Index.
type Watermark struct {
	Index  CommitIndex
	Moment Moment
	// ID identifies the source's confirmation across all layers. The issuer draws it at random.
	ID uint64
	// ProbedAt is when the node sent the probe from which it has converted Moment. It is unknown on the issuer.
	ProbedAt Moment
	// WallTime is what the issuer's wall clock read at Moment, in Unix nanoseconds, or zero. It can only raise an
	// unverified age.
	WallTime int64
	// Settings includes every change that was stored over SettingsGrace before Moment. No answer may derive from the
	// watermark under older settings, so it is also the lease of a node's budgets and credentials.
	Settings SettingsVersion
}

// Progress is what a node knows about one change stream at one instant.
type Progress struct {
	// Position is the index through which every change is applied.
	Position CommitIndex
	// Newest is the youngest verified watermark with Index <= Position or, if there is none, Unverified.
	Newest Watermark
	// HeldBack is a slightly older watermark, or Newest if there is none.
	HeldBack Watermark
	// Unverified is the youngest unverified watermark with Index <= Position. It is zero if a verified one is younger.
	Unverified Watermark
}

// GetNominalMoment returns the youngest Moment of p, verified or not. It measures lag, and justifies no answer.
func (p *Progress) GetNominalMoment() Moment {
	return max(p.Newest.Moment, p.Unverified.Moment.GetNominal())
}

// IsUsableUnder reports whether an answer under the settings of version may derive from p.
func (p *Progress) IsUsableUnder(version SettingsVersion) bool {
	return version.Covers(p.Newest.Settings) && version.Covers(p.Unverified.Settings)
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
	// recent holds the latest verified watermarks, oldest first, and sampled one for each sampleInterval.
	recent, sampled []Watermark
	// recentIDs are those of recent, which a search of the watermarks themselves would load from many more cache lines.
	recentIDs []uint64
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
	if watermark.Moment.IsVerified() {
		h.publishVerified(watermark)
	} else {
		h.publishUnverified(watermark)
	}
	if p := &h.progress; p.Unverified.Moment.GetNominal() <= p.Newest.Moment {
		p.Unverified = Watermark{}
	}
}

func (h *History) publishUnverified(watermark Watermark) {
	p := &h.progress
	if p.Unverified.Moment != UnknownMoment &&
		(watermark.Moment <= p.Unverified.Moment || watermark.ID == p.Unverified.ID) {
		return
	}
	watermark.Index = max(watermark.Index, p.Newest.Index, p.Unverified.Index)
	if p.Unverified = watermark; !p.Newest.Moment.IsVerified() {
		p.Newest, p.HeldBack = watermark, watermark
	}
}

func appendBounded[T any](values []T, added T) []T {
	return append(values[max(0, len(values)+1-maxHistoryLength):], added)
}

func (h *History) publishVerified(watermark Watermark) {
	if watermark.Moment <= h.progress.Newest.Moment || slices.Contains(h.recentIDs, watermark.ID) {
		return
	}
	// Source members confirm watermarks independently, so a younger one can have a lower index.
	// Raising the index keeps the statement true and the stamps monotonic.
	watermark.Index = max(watermark.Index, h.progress.Newest.Index)
	h.recent, h.recentIDs = appendBounded(h.recent, watermark), appendBounded(h.recentIDs, watermark.ID)
	if len(h.sampled) == 0 || watermark.Moment-h.sampled[len(h.sampled)-1].Moment >= Moment(sampleInterval) {
		h.sampled = appendBounded(h.sampled, watermark)
	}
	youngIndex := len(h.recent) - 1
	for youngIndex > 0 && watermark.Moment-h.recent[youngIndex-1].Moment < Moment(holdBack) {
		youngIndex--
	}
	h.progress.Newest, h.progress.HeldBack = watermark, h.recent[max(0, youngIndex-1)]
}

// FindWatermark returns the youngest verified watermark that h still has whose Index is at most position, or zero.
func (h *History) FindWatermark(position CommitIndex) Watermark {
	for _, watermarks := range [...][]Watermark{h.recent, h.sampled} {
		count := sort.Search(len(watermarks), func(i int) bool { return watermarks[i].Index > position })
		if count > 0 {
			return watermarks[count-1]
		}
	}
	return Watermark{}
}
