package fakecache

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// ConstantReader answers every key with one value, so that only the front end is measured.
type ConstantReader struct {
	Clock clock.Clock
	Value []byte
}

// ReadResident implements lookup.Reader.
func (r *ConstantReader) ReadResident(batch *lookup.Batch) bool {
	moment := freshness.NewMoment(r.Clock.Now())
	for i := range batch.Items {
		answer := &batch.Items[i].Answer
		answer.State, answer.Found, answer.Value, answer.Moment = lookup.StateAnswered, true, r.Value, moment
		answer.Version, answer.AsOf = freshness.CommitIndex(12_000_000+i), 13_000_000
		answer.Limits.Budget = 5 * time.Second
	}
	return true
}

// ReadPending implements lookup.Reader.
func (r *ConstantReader) ReadPending(context.Context, *lookup.Batch) {}
