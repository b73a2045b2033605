package freshpath

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/client"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/discovery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// readState is the reusable memory of one read.
type readState struct {
	batch  lookup.Batch
	tables []*discovery.Table
	groups client.RouteGroups
	// routes are no later than any of tables.
	routes *client.RouteTable
	// localIndexes are the items that the local cache answered.
	localIndexes []int
	// ownMoments are those of the items before the keys of several caches get a common one. It is empty otherwise.
	ownMoments []freshness.Moment
	startedAt  clock.Time
	// ownsValues says that the values stay in the memory of groups, and do not pass to the caller.
	ownsValues        bool
	neededSecondRound bool
}

var readStatePool = sync.Pool{New: func() any { return new(readState) }}

func (state *readState) reset(option ReadOption, startedAt clock.Time) {
	state.batch.Reset()
	state.batch.Budget, state.batch.Scope = option.budget, option.scope
	state.batch.Reserve, state.startedAt = client.RequestedReserve, startedAt
	state.tables, state.groups, state.localIndexes = state.tables[:0], state.groups[:0], state.localIndexes[:0]
}

// readKeys gives the values memory of their own if buffer is nil.
func (s *Session) readKeys(ctx context.Context, buffer *Buffer, keys []string, results []Result, options []ReadOption) error {
	if s.client.onRead != nil {
		trace := ReadTrace{Operation: "read", StartedAt: time.Now()}
		trace.Err = s.answerKeys(ctx, buffer, keys, results, options)
		if !s.client.reportRead(ctx, trace, keys, results) {
			return trace.Err
		}
	}
	return s.answerKeys(ctx, buffer, keys, results, options)
}

func (s *Session) answerKeys(
	ctx context.Context, buffer *Buffer, keys []string, results []Result, options []ReadOption,
) error {
	if len(keys) > keyspace.MaxBatchKeys {
		return fmt.Errorf("%w: key count=%d exceeds the limit of %d", ErrInvalid, len(keys), keyspace.MaxBatchKeys)
	}
	prefetch.Load(s)
	prefetch.Load(s.floors.Router)
	c := s.client
	prefetch.Load(c)
	if err := ctx.Err(); err != nil {
		return err
	}
	var option ReadOption
	for _, next := range options {
		option = option.mergeWith(next)
	}
	var state *readState
	var replyBuffer *[]byte
	if buffer != nil {
		state, replyBuffer = &buffer.state, &buffer.reply
	}
	if c.hasReplicas() && s.readReplicas(keys, results, option, replyBuffer) {
		return nil
	}
	s.floors.Router.PrefetchRoutes()
	defer c.openReads.EndRead()
	if refusal := c.admitRead(keys); refusal != nil {
		for i := range results {
			results[i] = Result{Err: refusal}
		}
		return nil
	}
	c.router.SampleRead(keys)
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
	hasExpired := func(i int) bool { return results[i].Err != nil || results[i].Degraded }
	for retryCount := range lookup.MaxDefinitionRetries {
		if !state.batch.HasOtherDefinition() {
			if !slices.ContainsFunc(state.localIndexes, hasExpired) {
				break
			}
		} else if !c.refreshDefinitions(ctx, state, deadline) || retryCount > 0 {
			watch.Sleep(ctx, lookup.DefinitionRetryInterval)
		}
		state.reset(option, state.startedAt)
		if state.batch.Timeout = deadline.Sub(c.clock.Now()); state.batch.Timeout <= 0 {
			break
		}
		if err := s.readOnce(ctx, state, keys, results, false); err != nil {
			return err
		}
	}
	return nil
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
		current := c.router.GetRoutes().FindTable([]byte(used.Name))
		return current == nil || current.DefinitionID != used.DefinitionID
	}
	if len(refused) > 0 && !slices.ContainsFunc(refused, isReplaced) {
		ctx, cancel := context.WithTimeout(ctx, deadline.Sub(c.clock.Now()))
		defer cancel()
		_ = c.router.RefreshRoutes(ctx) // After a failure the refusals stand.
	}
	return slices.ContainsFunc(refused, isReplaced)
}

func (s *Session) readOnce(ctx context.Context, state *readState, keys []string, results []Result, usesLocalCache bool) error {
	if err := s.prepareRead(ctx, state, keys, usesLocalCache); err != nil {
		return err
	}
	s.client.router.ReadGroups(ctx, &state.batch, state.groups, state.ownsValues)
	if usesLocalCache && len(state.groups) > 0 {
		s.client.updateLocalCache(state, keys)
	}
	s.client.completeSnapshots(ctx, state)
	return s.finishRead(ctx, state, keys, results)
}

func (s *Session) prepareRead(ctx context.Context, state *readState, keys []string, usesLocalCache bool) error {
	c, batch := s.client, &state.batch
	usesLocalCache = usesLocalCache && !c.isClosed.Load() && c.router.HoldsLocalCacheLease(state.startedAt)
	finder := c.router.NewRouteFinder()
	state.routes = finder.Table
	var table *discovery.Table
	var group uint16
	// Each table keeps its first description, because the routes can be replaced during this loop.
	tables := make([]*discovery.Table, 0, 8)
	floor, lowestViewFloor := freshness.CommitIndex(0), freshness.MaxCommitIndex
	for i, text := range keys {
		key := client.ViewBytes(text)
		if table == nil || !isValidKeyOf(table, text) {
			var err error
			if table, err = c.router.ResolveTable(ctx, key); err != nil {
				return err
			}
			tableIndex := slices.IndexFunc(tables, func(other *discovery.Table) bool { return other.Name == table.Name })
			if tableIndex < 0 {
				tableIndex, tables = len(tables), append(tables, table)
			}
			table = tables[tableIndex]
			group = batch.Scope.SelectGroup(tableIndex, table.Definition != "")
			if floor = freshness.CommitIndex(s.GetFloor(table.Path)); table.Definition != "" && floor < lowestViewFloor {
				batch.WriteFloors, lowestViewFloor = s.floors.AppendWriteFloors(batch.WriteFloors[:0], floor), floor
			}
		}
		state.tables = append(state.tables, table)
		batch.AddKey(key, floor)
		batch.Items[i].Group, batch.Items[i].DefinitionID, batch.Items[i].ShedRank = group, table.DefinitionID, table.ShedRank
		if usesLocalCache && c.localCache.AnswerItem(&batch.Items[i], text, table, batch, state.startedAt) {
			state.localIndexes = append(state.localIndexes, i)
		} else {
			target := finder.FindRoute(text)
			state.groups.AddItem(target, target.SelectReadOptions(finder.Slot), i)
		}
	}
	return nil
}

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
	s.floors.CoverAnswers(state.routes, state.tables, items)
	var refusals []RefusalError
	measuredAt, now := s.client.readClocks()
	for leasedAt := state.startedAt; now.Sub(leasedAt) > freshness.LimitsLease; measuredAt, now = s.client.readClocks() {
		leasedAt = now
		s.client.confirmLimits(ctx, state, now)
	}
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
			if len(state.ownMoments) > 0 {
				// A cache's limits last only as long as its own watermark. It can lack a tighter budget that the others have.
				results[i].TTL = min(results[i].TTL, answer.Limits.ComputeTTL(status, state.ownMoments[i].ComputeAge(now)))
			}
			results[i].NeededSecondRound = state.neededSecondRound
		}
		answer.Value = nil
	}
	return nil
}

// confirmLimits applies the current configuration to the answers of a read that has outlasted freshness.LimitsLease.
// It refuses them if no cache describes that within the rest of Options.ReadTimeout.
func (c *Client) confirmLimits(ctx context.Context, state *readState, now clock.Time) {
	timeout := c.options.ReadTimeout - now.Sub(state.startedAt)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A description can time out behind the replies of other reads.
	err := context.DeadlineExceeded
	for errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		err = c.router.RefreshRoutes(ctx)
	}
	isConfirmed := err == nil
	routes := c.router.GetRoutes()
	for i := range state.batch.Items {
		item, current := &state.batch.Items[i], routes.FindTable([]byte(state.tables[i].Name))
		switch {
		case item.State != lookup.StateAnswered:
		case !isConfirmed || current == nil || current.DefinitionID != item.DefinitionID:
			item.RefuseWithCode(lookup.CodeDeadlineExceeded, "the reply is late, and the configuration may have changed since")
		default:
			if item.Limits = item.Limits.TightenBudget(current.Budget); current != state.tables[i] {
				// The description has changed, and lacks max_stale.
				item.Limits.MaxStale = 0
			}
		}
	}
}

// readClocks reads measuredAt first, so that the ages at now are upper bounds at that time too.
func (c *Client) readClocks() (measuredAt time.Time, now clock.Time) {
	measuredAt = time.Now()
	return measuredAt, c.clock.Now()
}

// completeSnapshots gives each group of the batch one as-of, or refuses it.
func (c *Client) completeSnapshots(ctx context.Context, state *readState) {
	if state.ownMoments = state.ownMoments[:0]; len(state.groups)+len(state.localIndexes) > 1 {
		for i := range state.batch.Items {
			state.ownMoments = append(state.ownMoments, state.batch.Items[i].Moment)
		}
	}
	roundCount := lookup.CompleteSnapshots(&state.batch, c.clock, func(pinned *lookup.Batch) {
		if pinned.Timeout = c.options.ReadTimeout - c.clock.Now().Sub(state.startedAt); pinned.Timeout > 0 && ctx.Err() == nil {
			c.readPinned(ctx, pinned)
		}
	})
	if state.neededSecondRound = roundCount > 0; !state.neededSecondRound {
		return
	}
	c.secondRoundCount.Add(1)
	if slices.ContainsFunc(state.batch.Items, func(item lookup.Item) bool { return item.Code == lookup.CodeNoSnapshot }) {
		c.noSnapshotCount.Add(1)
	}
}

func (c *Client) readPinned(ctx context.Context, pinned *lookup.Batch) {
	finder := c.router.NewRouteFinder()
	var groups client.RouteGroups
	for i := range pinned.Items {
		key := string(pinned.Items[i].Key)
		if c.localCache != nil {
			// The entry would cause a second round in every such batch until it expired.
			c.localCache.RemoveEntry(key)
		}
		target := finder.FindRoute(key)
		groups.AddItem(target, target.SelectReadOptions(finder.Slot), i)
	}
	c.router.ReadGroups(ctx, pinned, groups, false)
}

// updateLocalCache stores the answers that came from caches.
func (c *Client) updateLocalCache(state *readState, keys []string) {
	items, now := state.batch.Items, c.clock.Now()
	for _, group := range state.groups {
		for _, i := range group.ItemIndexes {
			c.localCache.StoreAnswer(keys[i], state.tables[i], items[i].Answer, now)
		}
	}
}
