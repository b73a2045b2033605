package service

import (
	"math"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

// Label is the classification of an answer at the time of its reply. Most answers of a read share their watermark and
// their limits, so a front end keeps one Label, with its encoding, while it matches.
type Label struct {
	Moment freshness.Moment
	Limits freshness.Limits
	Status freshness.Status
	Age    time.Duration
}

// Invalidate makes l match no answer. It must follow each new clock reading.
func (l *Label) Invalidate() { l.Limits.Budget = -1 }

// MatchesAnswer reports whether answer, which is lookup.StateAnswered, has the label l.
func (l *Label) MatchesAnswer(answer *lookup.Answer) bool {
	return answer.Moment == l.Moment && answer.Limits == l.Limits
}

// ImpliesFresh reports whether l is fresh and answer is no older, so that answer is fresh too and expires no earlier.
func (l *Label) ImpliesFresh(answer *lookup.Answer) bool {
	return answer.Moment >= l.Moment && answer.Limits == l.Limits && l.Status == freshness.StatusFresh
}

// GetAgeMilliseconds returns the age, rounded up.
func (l *Label) GetAgeMilliseconds() int64 { return freshness.RoundUpToMilliseconds(l.Age) }

// GetTTLMilliseconds returns the rest of the budget, rounded down.
func (l *Label) GetTTLMilliseconds() int64 {
	return l.Limits.ComputeTTL(l.Status, l.Age).Milliseconds()
}

// Labeler labels the answers of one output, and derives the limits on its delivery.
type Labeler struct {
	// ExpiresAt is the time after which the output must not be sent.
	ExpiresAt clock.Time
	// MinReserve is the least delivery reserve of any answer.
	MinReserve time.Duration
}

// NewLabeler returns the Labeler of an output without answers.
func NewLabeler() Labeler { return Labeler{ExpiresAt: delivery.NoExpiry, MinReserve: math.MaxInt64} }

// UpdateLabel classifies answer, which belongs to read, at now. now must be a reading from after its lookup.
func (l *Labeler) UpdateLabel(label *Label, read *Read, answer *lookup.Answer, now clock.Time) {
	reserve := read.Batch.Reserve
	label.Moment, label.Limits = answer.Moment, answer.Limits
	label.Status, label.Age = answer.Classify(now, reserve)
	l.ExpiresAt = min(l.ExpiresAt, delivery.ComputeExpiry(now, label.Status, label.Age, label.Limits, reserve))
	l.MinReserve = min(l.MinReserve, label.Limits.ComputeReserve(reserve))
}

// CanSend reports whether a reply may hold an answer with status. One that carries no label requiresFresh.
func CanSend(status freshness.Status, requiresFresh bool) bool {
	return status == freshness.StatusFresh || status == freshness.StatusDegraded && !requiresFresh
}
