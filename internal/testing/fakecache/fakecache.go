// Package fakecache is an in-memory lookup.Reader and commit.Committer for tests of the front ends.
// It keeps every version, so that a resident read can trail the source as a real cache's does.
package fakecache

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// Behavior is what a test varies. Its functions run under the Cache's lock.
type Behavior struct {
	// Age is the age of every answer when it is looked up.
	Age time.Duration
	// Lag is the number of commits by which a resident read trails the source, unless its floor is higher.
	Lag freshness.CommitIndex
	// GetReadDelay makes a key a miss by returning a positive duration. It is read at the source after that.
	GetReadDelay func(key string) time.Duration
	// GetCommitDelay returns the time from the submission of request until its commit.
	GetCommitDelay func(request *commit.Request) time.Duration
	// ForcedResult, if set, replaces every commit.
	ForcedResult *commit.Result
}

type row struct {
	index freshness.CommitIndex
	// value is nil for a delete.
	value []byte
}

// Cache is safe for concurrent use.
type Cache struct {
	env *environment.Environment

	mutex       sync.Mutex
	behavior    Behavior
	index       freshness.CommitIndex
	histories   map[string][]row
	resultsByID map[string]commit.Result
	batchSizes  []int
	refusals    []string
}

// New returns an empty Cache at commit index 1.
func New(env *environment.Environment) *Cache {
	return &Cache{env: env, index: 1, histories: map[string][]row{}, resultsByID: map[string]commit.Result{}}
}

// SetBehavior replaces the Behavior.
func (c *Cache) SetBehavior(behavior Behavior) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.behavior = behavior
}

// SetRows commits alternating keys and values as one transaction. It accepts view keys too.
func (c *Cache) SetRows(keysAndValues ...string) freshness.CommitIndex {
	request := &commit.Request{}
	for pair := range slices.Chunk(keysAndValues, 2) {
		request.Writes = append(request.Writes, commit.Write{Key: []byte(pair[0]), Value: []byte(pair[1])})
	}
	return c.applyRequest(request).Index
}

// GetIndex returns the newest commit index.
func (c *Cache) GetIndex() freshness.CommitIndex {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.index
}

// ListBatchSizes returns the number of keys of each ReadResident call so far.
func (c *Cache) ListBatchSizes() []int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.batchSizes)
}

// ReadResident implements lookup.Reader.
func (c *Cache) ReadResident(batch *lookup.Batch) (isComplete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batchSizes = append(c.batchSizes, len(batch.Items))
	return c.answerItems(batch, c.index-min(c.behavior.Lag, c.index-1), func(key []byte) bool { return c.getReadDelay(key) == 0 })
}

// ReadPending implements lookup.Reader.
func (c *Cache) ReadPending(ctx context.Context, batch *lookup.Batch) {
	var delay time.Duration
	c.mutex.Lock()
	for i := range batch.Items {
		if batch.Items[i].State == lookup.StatePending {
			delay = max(delay, c.getReadDelay(batch.Items[i].Key))
		}
	}
	c.mutex.Unlock()
	if !watch.Sleep(ctx, min(delay, lookup.MaxDuration)) || delay > lookup.MaxDuration {
		batch.RefusePending("no upstream answered in time")
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.answerItems(batch, c.index, func([]byte) bool { return true })
}

func (c *Cache) getReadDelay(key []byte) time.Duration {
	if c.behavior.GetReadDelay == nil {
		return 0
	}
	return c.behavior.GetReadDelay(string(key))
}

// answerItems reads every group with a pending item at one as-of.
func (c *Cache) answerItems(batch *lookup.Batch, position freshness.CommitIndex, isSelected func(key []byte) bool) (isComplete bool) {
	isComplete = true
	for items := range batch.IterateRequests() {
		tables, asOfs, isPending := make([]*config.Table, len(items)), map[uint16]freshness.CommitIndex{}, map[uint16]bool{}
		for i := range items {
			var err error
			if item := &items[i]; item.State != lookup.StatePending && item.Key == nil {
				continue
			} else if tables[i], err = c.env.Config.Load().ResolveKey(item.Key); err != nil {
				item.Answer = lookup.Answer{State: lookup.StateInvalid, Reason: err.Error()}
			} else if item.State > lookup.StateAnswered || item.BindDefinition(tables[i].ComputeDefinitionID()) {
				item.Group = batch.Scope.SelectGroup(tables[i].Index, tables[i].View != nil)
				asOfs[item.Group] = max(asOfs[item.Group], position, min(item.Floor, c.index))
				isPending[item.Group] = isPending[item.Group] || item.State == lookup.StatePending
			}
		}
		for i, table := range tables {
			switch item := &items[i]; {
			case table == nil || item.State > lookup.StateAnswered || !isPending[item.Group]:
			case !isSelected(item.Key):
				isComplete = false
			default:
				c.answerItem(batch, item, table, asOfs[item.Group])
			}
		}
	}
	return isComplete
}

func (c *Cache) answerItem(batch *lookup.Batch, item *lookup.Item, table *config.Table, asOf freshness.CommitIndex) {
	if item.Floor > c.index {
		item.RefuseWithCode(lookup.CodeFloorNotReached, fmt.Sprintf("as_of=%d is below the session's floor=%d", c.index, item.Floor))
	} else if value, version := c.findRow(item.Key, asOf); batch.Arena.ReserveValue(&item.Answer, len(value)) {
		item.Answer = lookup.Answer{
			State: lookup.StateAnswered, Found: version != 0, Value: value, Version: version, AsOf: asOf, ValidFrom: cmp.Or(version, asOf), ValidThrough: asOf,
			Moment: freshness.NewMoment(c.env.Clock.Now().Add(-c.behavior.Age)), Limits: table.Path.Limits.TightenBudget(batch.Budget),
		}
	}
}

func (c *Cache) findRow(key []byte, asOf freshness.CommitIndex) (value []byte, version freshness.CommitIndex) {
	for _, candidate := range slices.Backward(c.histories[string(key)]) {
		if candidate.index <= asOf {
			if candidate.value != nil {
				return candidate.value, candidate.index
			}
			break
		}
	}
	return nil, 0
}

// NewSequence implements commit.Committer.
func (c *Cache) NewSequence() commit.Sequence { return &sequence{cache: c} }

type sequence struct {
	cache *Cache
	// previous is closed when the last delayed request has its result.
	previous chan struct{}
}

func (s *sequence) Submit(request *commit.Request, onResult func(commit.Result)) {
	c := s.cache
	if err := c.env.Config.Load().ValidateCommit(request); err != nil {
		onResult(commit.Result{Outcome: commit.OutcomeInvalid, Reason: err.Error()})
		return
	}
	if request.Deadline != 0 && c.env.Clock.Now() >= request.Deadline {
		onResult(commit.Result{Outcome: commit.OutcomeUnavailable, Reason: "the deadline has passed"})
		return
	}
	var retained commit.Request
	if err := retained.Decode(request.AppendTo(nil)); err != nil {
		panic(err)
	}
	var delay time.Duration
	c.mutex.Lock()
	if c.behavior.GetCommitDelay != nil {
		delay = c.behavior.GetCommitDelay(request)
	}
	c.mutex.Unlock()
	if delay == 0 && s.previous == nil {
		onResult(c.applyRequest(&retained))
		return
	}
	previous, finished := s.previous, make(chan struct{})
	s.previous = finished
	time.AfterFunc(delay, func() {
		defer close(finished)
		if previous != nil {
			<-previous
		}
		onResult(c.applyRequest(&retained))
	})
}

func (c *Cache) applyRequest(request *commit.Request) commit.Result {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.behavior.ForcedResult != nil {
		return *c.behavior.ForcedResult
	}
	if result, isRetry := c.resultsByID[string(request.ID)]; isRetry {
		return result
	}
	result := commit.Result{Outcome: commit.OutcomeConflict, Index: c.index}
	for _, condition := range request.Conditions {
		if _, version := c.findRow(condition.Key, c.index); version != condition.Version {
			result.Conflicts = append(result.Conflicts, commit.Condition{Key: condition.Key, Version: version})
		}
	}
	if len(result.Conflicts) == 0 {
		c.index++
		result = commit.Result{Outcome: commit.OutcomeCommitted, Index: c.index}
		for _, write := range request.Writes {
			added := row{index: c.index}
			if !write.IsDelete {
				added.value = append([]byte{}, write.Value...)
			} else if _, version := c.findRow(write.Key, c.index); version != 0 {
				result.DeletedCount++
			}
			c.histories[string(write.Key)] = append(c.histories[string(write.Key)], added)
		}
	}
	if len(request.ID) > 0 {
		c.resultsByID[string(request.ID)] = result
	}
	return result
}

// CountRefusal implements lookup.RefusalCounter.
func (c *Cache) CountRefusal(path string, code lookup.Code) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refusals = append(c.refusals, path+" "+code.String())
}

// ListRefusals returns the path and the code of each call of CountRefusal.
func (c *Cache) ListRefusals() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.refusals)
}
