package freshpath

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// Result is the answer for one key.
type Result struct {
	// Value belongs to the caller. It is nil unless Found.
	Value []byte
	Found bool
	// Version is the commit index of the key's last write, or zero if the key is absent.
	// For a view row it is any index from its last change to AsOf.
	Version uint64
	// AsOf is a commit index at which Value, or the absence, was the source's state. The keys of one
	// table in one read have the same AsOf.
	AsOf uint64
	// Age is an upper bound: every write acknowledged more than Age ago has a commit index <= AsOf.
	Age time.Duration
	// TTL is how long the answer stays inside its budget.
	TTL time.Duration
	// MeasuredAt is when Age and TTL were true. The answer expires at MeasuredAt.Add(TTL).
	MeasuredAt time.Time
	// Degraded labels an answer that is past its budget. Only degrade paths give one.
	Degraded bool
	// NeededSecondRound says that some keys of the batch were read again to reach one as-of.
	NeededSecondRound bool
	// Err is a *RefusalError, which matches ErrStale, if the key was refused. The other fields are then zero.
	Err error
}

func (r *Result) setValue(answer *lookup.Answer) {
	r.Value, r.Found, r.Version, r.NeededSecondRound, r.Err = answer.Value, answer.Found, uint64(answer.Version), false, nil
}

func (r *Result) setLabel(answer *lookup.Answer, status freshness.Status, age time.Duration, measuredAt time.Time) {
	r.AsOf, r.Age, r.TTL = uint64(answer.AsOf), age, answer.Limits.ComputeTTL(status, age)
	r.MeasuredAt, r.Degraded = measuredAt, status == freshness.StatusDegraded
}

// ReadOption changes one read.
type ReadOption struct {
	budget time.Duration
	scope  lookup.Scope
}

func (o ReadOption) mergeWith(other ReadOption) ReadOption {
	return ReadOption{
		budget: cmp.Or(min(o.budget, other.budget), o.budget, other.budget), scope: max(o.scope, other.scope),
	}
}

// WithBudget tightens the budget of every key of the read. A looser one than the path's, or than that of another
// option, has no effect.
func WithBudget(budget time.Duration) ReadOption { return ReadOption{budget: max(budget, 1)} }

// WithSnapshot answers all keys of the read at one as-of, across tables, views and paths. Without it, the
// keys of each table share one. Each key is still judged by its own budget.
func WithSnapshot() ReadOption { return ReadOption{scope: lookup.ScopeBatch} }

// Get reads one key. A refusal is an error that matches ErrStale; an absent key is not an error.
func (s *Session) Get(ctx context.Context, key string, options ...ReadOption) (Result, error) {
	var results [1]Result
	if err := s.readKeys(ctx, nil, []string{key}, results[:], options); err != nil {
		return Result{Err: err}, err
	}
	return results[0], results[0].Err
}

// GetMany reads keys of any paths and shards, and returns their results in key order. A refusal is
// that result's Err. The error is for the whole call: an invalid key, or the end of ctx.
func (s *Session) GetMany(ctx context.Context, keys []string, options ...ReadOption) ([]Result, error) {
	results := make([]Result, min(len(keys), keyspace.MaxBatchKeys))
	if err := s.readKeys(ctx, nil, keys, results, options); err != nil {
		return nil, err
	}
	return results, nil
}

// Buffer is the memory of GetManyInto. The zero value is ready, and one call at a time may use it.
type Buffer struct {
	results []Result
	// reply is that of a directRead.
	reply []byte
	state readState
}

// GetManyInto is GetMany without allocation. The results and their values are valid until the next use of buffer.
func (s *Session) GetManyInto(ctx context.Context, buffer *Buffer, keys []string, options ...ReadOption) ([]Result, error) {
	count := min(len(keys), keyspace.MaxBatchKeys)
	buffer.results = slices.Grow(buffer.results[:0], count)[:count]
	if err := s.readKeys(ctx, buffer, keys, buffer.results, options); err != nil {
		return nil, err
	}
	return buffer.results, nil
}
