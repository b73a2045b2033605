package freshpath

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/discovery"
	"github.com/betterfield/freshpath/internal/transport/routing"
)

const (
	// requestedReserve makes a cache apply its policy to an answer that would expire on the way here.
	requestedReserve = 50 * time.Millisecond
	// maxReplies lets another cache of the group, and then another region, try a key that was refused or degraded.
	maxReplies = 4
)

// Result is the answer for one key.
type Result struct {
	// Value belongs to the caller. It is nil unless Found.
	Value []byte
	Found bool
	// Version is the commit index of the key's last write, or zero if the key is absent.
	Version uint64
	// AsOf is a commit index at which Value, or the absence, was the source's state.
	AsOf uint64
	// Age is an upper bound: every write acknowledged more than Age ago has a commit index <= AsOf.
	Age time.Duration
	// TTL is how long the answer stays inside its budget.
	TTL time.Duration
	// MeasuredAt is when Age and TTL were true. The answer expires at MeasuredAt.Add(TTL).
	MeasuredAt time.Time
	// Degraded labels an answer that is past its budget. Only degrade paths give one.
	Degraded bool
	// Err matches ErrStale if the key was refused. The other fields are then zero.
	Err error
}

func (r *Result) setAnswer(answer *lookup.Answer, status freshness.Status, age time.Duration, measuredAt time.Time) {
	r.Value, r.Found, r.Version, r.AsOf = answer.Value, answer.Found, uint64(answer.Version), uint64(answer.AsOf)
	r.Age, r.TTL, r.MeasuredAt, r.Degraded, r.Err = age, answer.Limits.ComputeTTL(age), measuredAt, status == freshness.StatusDegraded, nil
}

// ReadOption changes one read.
type ReadOption struct{ budget time.Duration }

// WithBudget tightens the budget of every key of the read. A looser one than the path's has no effect.
func WithBudget(budget time.Duration) ReadOption { return ReadOption{budget: max(budget, 1)} }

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

// readState is the reusable memory of one read.
type readState struct {
	batch  lookup.Batch
	tables []*discovery.Table
	groups []routeGroup
	// localIndexes are the items that the local cache answered.
	localIndexes []int
	// ownsValues says that the values stay in the memory of groups, and do not pass to the caller.
	ownsValues bool
}

// routeGroup is the part of a read that one route serves.
type routeGroup struct {
	route       *route
	itemIndexes []int
	read        *routing.HedgedRead
	replyBuffer []byte
}

var readStatePool = sync.Pool{New: func() any { return new(readState) }}

func (state *readState) reset(budget time.Duration) {
	state.batch.Reset()
	state.batch.Budget, state.batch.Reserve = budget, requestedReserve
	state.tables, state.groups, state.localIndexes = state.tables[:0], state.groups[:0], state.localIndexes[:0]
}

// readKeys gives the values memory of their own if buffer is nil.
func (s *Session) readKeys(ctx context.Context, buffer *Buffer, keys []string, results []Result, options []ReadOption) error {
	if len(keys) > keyspace.MaxBatchKeys {
		return fmt.Errorf("%w: key count=%d exceeds the limit of %d", ErrInvalid, len(keys), keyspace.MaxBatchKeys)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	c := s.client
	c.hotSlots.sampleRead(keys, len(c.routes.Load().routes))
	var budget time.Duration
	for _, option := range options {
		budget = option.budget
	}
	var state *readState
	var replyBuffer *[]byte
	if buffer != nil {
		state, replyBuffer = &buffer.state, &buffer.reply
	}
	if isDone, err := s.readDirectly(ctx, keys, results, budget, replyBuffer); isDone {
		return err
	}
	if buffer == nil {
		state = readStatePool.Get().(*readState)
		defer readStatePool.Put(state)
	}
	state.ownsValues = buffer != nil
	err := s.readOnce(ctx, state, keys, results, budget, c.localCache != nil)
	// An answer of the local cache can expire during the wait for the other keys. A cache has a younger one.
	if err == nil && slices.ContainsFunc(state.localIndexes, func(i int) bool { return results[i].Err != nil || results[i].Degraded }) {
		return s.readOnce(ctx, state, keys, results, budget, false)
	}
	return err
}

func (s *Session) readOnce(ctx context.Context, state *readState, keys []string, results []Result, budget time.Duration, usesLocalCache bool) error {
	state.reset(budget)
	if err := s.prepareRead(ctx, state, keys, usesLocalCache); err != nil {
		return err
	}
	if s.client.readGroups(ctx, state); usesLocalCache && len(state.groups) > 0 {
		s.client.updateLocalCache(state, keys)
	}
	return s.finishRead(ctx, state, keys, results)
}

func (s *Session) prepareRead(ctx context.Context, state *readState, keys []string, usesLocalCache bool) error {
	c, batch := s.client, &state.batch
	var now clock.Time
	if usesLocalCache {
		now = c.clock.Now()
		usesLocalCache = c.holdsLocalCacheLease(now)
	}
	routes, spillChoice := c.routes.Load(), rand.Uint32()
	var table *discovery.Table
	floor, lowestViewFloor := freshness.CommitIndex(0), freshness.MaxCommitIndex
	for i, text := range keys {
		key := viewBytes(text)
		if table == nil || !isValidKeyOf(table, text) {
			var err error
			if table, err = c.resolveTable(ctx, key); err != nil {
				return err
			}
			if floor = freshness.CommitIndex(s.GetFloor(table.Path)); table.Definition != "" && floor < lowestViewFloor {
				batch.WriteFloors, lowestViewFloor = s.appendWriteFloors(batch.WriteFloors[:0], floor), floor
			}
		}
		state.tables = append(state.tables, table)
		batch.AddKey(key, floor)
		switch {
		case usesLocalCache && c.localCache.answerItem(&batch.Items[i], text, table, batch, now):
			state.localIndexes = append(state.localIndexes, i)
		case len(routes.routes) == 1:
			state.addToGroup(&routes.routes[0], i)
		default:
			state.addToGroup(routes.findRoute(keyspace.ComputeSlot(key), &c.hotSlots, spillChoice), i)
		}
	}
	return nil
}

// viewBytes returns the bytes of text, which must not be modified.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

func isValidKeyOf(table *discovery.Table, key string) bool {
	nameLength := len(table.Name)
	return nameLength < len(key) && len(key) <= keyspace.MaxKeyBytes && key[nameLength] == ':' && key[:nameLength] == table.Name
}

func (state *readState) addToGroup(target *route, itemIndex int) {
	for i := len(state.groups) - 1; i >= 0; i-- {
		if group := &state.groups[i]; group.route == target {
			group.itemIndexes = append(group.itemIndexes, itemIndex)
			return
		}
	}
	state.groups = slices.Grow(state.groups, 1)[:len(state.groups)+1]
	group := &state.groups[len(state.groups)-1]
	group.route, group.itemIndexes = target, append(group.itemIndexes[:0], itemIndex)
}

// readGroups sends every group before it waits for any. Only a group that needs a second cache makes
// the others continue on goroutines, so that their hedges are not delayed.
func (c *Client) readGroups(ctx context.Context, state *readState) {
	groups := state.groups
	for i := range groups {
		var replyBuffer *[]byte
		if state.ownsValues {
			replyBuffer = &groups[i].replyBuffer
		}
		groups[i].read = c.pool.StartRead(ctx, &state.batch, groups[i].itemIndexes, &groups[i].route.readOptions, replyBuffer)
	}
	for ; len(groups) > 0 && (len(groups) == 1 || groups[0].read.Advance()); groups = groups[1:] {
		groups[0].read.Finish()
	}
	if len(groups) > 0 {
		var reads sync.WaitGroup
		for i := range groups {
			reads.Go(groups[i].read.Finish)
		}
		reads.Wait()
	}
}

// finishRead raises the floors and then labels the answers, so that the age check is the last step.
func (s *Session) finishRead(ctx context.Context, state *readState, keys []string, results []Result) error {
	items := state.batch.Items
	for i := range items {
		switch item := &items[i]; {
		case item.State == lookup.StateInvalid:
			return newRejection(item.Reason)
		case item.State != lookup.StateAnswered && ctx.Err() != nil:
			return ctx.Err()
		}
	}
	s.mutex.Lock()
	var asOf freshness.CommitIndex
	for i := range items {
		// The as-of of an item without an answer is zero.
		if asOf = max(asOf, items[i].AsOf); i == len(items)-1 || state.tables[i+1] != state.tables[i] {
			s.raiseFloorLocked(state.tables[i].Path, asOf)
			asOf = 0
		}
	}
	s.mutex.Unlock()
	var refusals []refusalError
	measuredAt, now := s.client.readClocks()
	for i := range items {
		answer := &items[i].Answer
		if status, age := answer.Classify(now, 0); status == freshness.StatusRefused {
			refusals = append(slices.Grow(refusals, len(items)-i), refusalError{key: keys[i], reason: answer.DescribeRefusal(age)})
			results[i] = Result{Err: &refusals[len(refusals)-1]}
		} else {
			results[i].setAnswer(answer, status, age, measuredAt)
		}
		answer.Value = nil
	}
	return nil
}

// readClocks reads measuredAt first, so that the ages at now are upper bounds at that time too.
func (c *Client) readClocks() (measuredAt time.Time, now clock.Time) {
	measuredAt = time.Now()
	return measuredAt, c.clock.Now()
}
