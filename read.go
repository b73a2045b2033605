package freshpath

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/discovery"
	"github.com/betterfield/freshpath/internal/transport/wire"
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
	r.AsOf, r.Age, r.TTL, r.MeasuredAt, r.Degraded = uint64(answer.AsOf), age, answer.Limits.ComputeTTL(age), measuredAt, status == freshness.StatusDegraded
}

// ReadOption changes one read.
type ReadOption struct {
	budget time.Duration
	scope  lookup.Scope
}

// WithBudget tightens the budget of every key of the read. A looser one than the path's, or than that of another
// option, has no effect.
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
	groups routeGroups
	// routes are no later than any of tables.
	routes *routeTable
	// localIndexes are the items that the local cache answered.
	localIndexes []int
	startedAt    clock.Time
	// ownsValues says that the values stay in the memory of groups, and do not pass to the caller.
	ownsValues        bool
	neededSecondRound bool
}

var readStatePool = sync.Pool{New: func() any { return new(readState) }}

func (state *readState) reset(option ReadOption, startedAt clock.Time) {
	state.batch.Reset()
	state.batch.Budget, state.batch.Scope, state.batch.Reserve, state.startedAt = option.budget, option.scope, requestedReserve, startedAt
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
	defer c.openReads.endRead()
	if !c.openReads.admitRead(c.clock) {
		for i := range results {
			results[i] = Result{Err: errOpenReads}
		}
		return nil
	}
	c.hotSlots.sampleRead(keys, len(c.routes.Load().routes))
	var option ReadOption
	for _, next := range options {
		option.budget, option.scope = cmp.Or(min(next.budget, option.budget), next.budget, option.budget), max(next.scope, option.scope)
	}
	var state *readState
	var replyBuffer *[]byte
	if buffer != nil {
		state, replyBuffer = &buffer.state, &buffer.reply
	}
	if isDone, err := s.readDirectly(ctx, keys, results, option, replyBuffer); isDone {
		return err
	}
	if buffer == nil {
		state = readStatePool.Get().(*readState)
		defer readStatePool.Put(state)
	}
	state.ownsValues = buffer != nil
	state.reset(option, c.clock.Now())
	if err := s.readOnce(ctx, state, keys, results, c.localCache != nil); err != nil {
		return err
	}
	return s.repeatIfOutdated(ctx, state, keys, results, option)
}

// repeatIfOutdated reads keys again, in the rest of Options.ReadTimeout, if the read used an old description of a
// table, or if an answer of the local cache expired during the wait for the other keys.
func (s *Session) repeatIfOutdated(ctx context.Context, state *readState, keys []string, results []Result, option ReadOption) error {
	c := s.client
	deadline := state.startedAt.Add(c.options.ReadTimeout)
	if !c.refreshDefinitions(ctx, state, deadline) && !slices.ContainsFunc(state.localIndexes, func(i int) bool { return results[i].Err != nil || results[i].Degraded }) {
		return nil
	}
	state.reset(option, state.startedAt)
	if state.batch.Timeout = deadline.Sub(c.clock.Now()); state.batch.Timeout <= 0 {
		return nil
	}
	return s.readOnce(ctx, state, keys, results, false)
}

// refreshDefinitions reports whether a cache has refused a key for a definition that the routes no longer have.
func (c *Client) refreshDefinitions(ctx context.Context, state *readState, deadline clock.Time) bool {
	var refused []*discovery.Table
	for i := range state.batch.Items {
		if state.batch.Items[i].Code == lookup.CodeOtherDefinition && !slices.Contains(refused, state.tables[i]) {
			refused = append(refused, state.tables[i])
		}
	}
	isReplaced := func(used *discovery.Table) bool {
		current := c.routes.Load().findTable([]byte(used.Name))
		return current == nil || current.DefinitionID != used.DefinitionID
	}
	if len(refused) > 0 && !slices.ContainsFunc(refused, isReplaced) {
		ctx, cancel := context.WithTimeout(ctx, deadline.Sub(c.clock.Now()))
		defer cancel()
		_ = c.refreshRoutes(ctx) // After a failure the refusals stand.
	}
	return slices.ContainsFunc(refused, isReplaced)
}

func (s *Session) readOnce(ctx context.Context, state *readState, keys []string, results []Result, usesLocalCache bool) error {
	if err := s.prepareRead(ctx, state, keys, usesLocalCache); err != nil {
		return err
	}
	s.client.readGroups(ctx, &state.batch, state.groups, state.ownsValues)
	if usesLocalCache && len(state.groups) > 0 {
		s.client.updateLocalCache(state, keys)
	}
	s.client.completeSnapshots(ctx, state)
	return s.finishRead(ctx, state, keys, results)
}

func (s *Session) prepareRead(ctx context.Context, state *readState, keys []string, usesLocalCache bool) error {
	c, batch := s.client, &state.batch
	usesLocalCache = usesLocalCache && c.holdsLocalCacheLease(state.startedAt)
	finder := c.newRouteFinder()
	state.routes = finder.table
	var table *discovery.Table
	var group uint16
	// Each table keeps its first description, because the routes can be replaced during this loop.
	tables := make([]*discovery.Table, 0, 8)
	floor, lowestViewFloor := freshness.CommitIndex(0), freshness.MaxCommitIndex
	for i, text := range keys {
		key := viewBytes(text)
		if table == nil || !isValidKeyOf(table, text) {
			var err error
			if table, err = c.resolveTable(ctx, key); err != nil {
				return err
			}
			tableIndex := slices.IndexFunc(tables, func(other *discovery.Table) bool { return other.Name == table.Name })
			if tableIndex < 0 {
				tableIndex, tables = len(tables), append(tables, table)
			}
			table = tables[tableIndex]
			group = batch.Scope.SelectGroup(tableIndex, table.Definition != "")
			if floor = freshness.CommitIndex(s.GetFloor(table.Path)); table.Definition != "" && floor < lowestViewFloor {
				batch.WriteFloors, lowestViewFloor = s.appendWriteFloors(batch.WriteFloors[:0], floor), floor
			}
		}
		state.tables = append(state.tables, table)
		batch.AddKey(key, floor)
		batch.Items[i].Group, batch.Items[i].DefinitionID = group, table.DefinitionID
		if usesLocalCache && c.localCache.answerItem(&batch.Items[i], text, table, batch, state.startedAt) {
			state.localIndexes = append(state.localIndexes, i)
		} else {
			target := finder.findRoute(text)
			state.groups.addItem(target, target.selectReadOptions(finder.slot), i)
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

// finishRead raises the floors and then labels the answers, so that the age check is the last step.
func (s *Session) finishRead(ctx context.Context, state *readState, keys []string, results []Result) error {
	items := state.batch.Items
	for i := range items {
		switch item := &items[i]; {
		case item.State == lookup.StateInvalid && item.Code == lookup.CodeUnauthorized:
			return fmt.Errorf("freshpath: %w", wire.UnauthorizedError(item.Reason))
		case item.State == lookup.StateInvalid:
			return fmt.Errorf("%w: %s", ErrInvalid, item.Reason)
		case item.State != lookup.StateAnswered && ctx.Err() != nil:
			return ctx.Err()
		}
	}
	s.mutex.Lock()
	var asOf, highestAsOf freshness.CommitIndex
	for i := range items {
		// The as-of of an item without an answer is zero.
		asOf = max(asOf, items[i].AsOf)
		if i == len(items)-1 || state.tables[i+1] != state.tables[i] {
			s.raiseFloorLocked(state.tables[i].Path, asOf)
			highestAsOf, asOf = max(highestAsOf, asOf), 0
		}
	}
	s.mutex.Unlock()
	s.coverMovedTables(state.routes, highestAsOf)
	var refusals []RefusalError
	measuredAt, now := s.client.readClocks()
	for i := range items {
		answer := &items[i].Answer
		if status, age := answer.Classify(now, 0); status == freshness.StatusRefused {
			refusals = append(slices.Grow(refusals, len(items)-i), RefusalError{
				Key: keys[i], Code: RefusalCode(answer.GetRefusalCode().String()), Reason: answer.DescribeRefusal(age),
			})
			results[i] = Result{Err: &refusals[len(refusals)-1]}
		} else {
			results[i].setValue(answer)
			results[i].setLabel(answer, status, age, measuredAt)
			results[i].NeededSecondRound = state.neededSecondRound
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
