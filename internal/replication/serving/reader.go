// Package serving offers Read and Subscribe on stored datasets. Source members, replicas and view
// builders all serve through it.
package serving

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/replication/stream"
)

// maxAgeToWait is the age above which a dataset is too far behind for a floor to be worth waiting for.
const maxAgeToWait = time.Second

// Dataset is a set of rows with its change log.
type Dataset interface {
	stream.Feed
	// ReadRows reads keys at one index, no lower than the Tracker's position, and returns that index.
	// It calls visit for each key that exists; value is valid during the call.
	ReadRows(keys [][]byte, visit func(keyIndex int, value []byte, version freshness.CommitIndex)) (freshness.CommitIndex, error)
}

// CachedDataset is a Dataset that can read some rows without blocking.
type CachedDataset interface {
	Dataset
	// ReadCachedRows is as ReadRows, but skips every key whose read could block, and visits a key that
	// is known to be absent with version zero.
	ReadCachedRows(keys [][]byte, visit func(keyIndex int, value []byte, version freshness.CommitIndex)) freshness.CommitIndex
}

// deletingDataset is a Dataset that knows since when a key is absent. An absence that is valid only at its
// as-of would raise the floor of each session that reads it.
type deletingDataset interface {
	// GetLastDelete returns an index at or after the last delete of key that a finished read has seen.
	GetLastDelete(key []byte) freshness.CommitIndex
}

// stampItem completes an item that was read from dataset at asOf.
func stampItem(dataset Dataset, item *lookup.Item, asOf freshness.CommitIndex) {
	if item.ValidFrom, item.AsOf, item.ValidThrough = item.Version, asOf, asOf; item.Found {
		return
	}
	item.ValidFrom = asOf
	if deletes, isKnown := dataset.(deletingDataset); isKnown {
		item.ValidFrom = min(asOf, max(1, deletes.GetLastDelete(item.Key)))
	}
}

// Reader is a lookup.Reader of stored datasets. It applies no policy: it reports each answer's age,
// and the caller checks it. The keys of one batch and one dataset are read at the same index.
type Reader struct {
	Clock clock.Clock
	// FindDataset returns the dataset of key. It must fail unless the dataset holds the key's slot.
	FindDataset func(key []byte) (Dataset, error)
	// FloorTimeout is how long a read waits for a dataset that is below its floor.
	FloorTimeout time.Duration
}

// keyGroup is the part of a batch that one dataset holds.
type keyGroup struct {
	dataset     Dataset
	itemIndexes []int
	keys        [][]byte
}

var keyGroupsPool = sync.Pool{New: func() any { return new([]keyGroup) }}

// visitGroups refuses the items that no dataset holds, and passes the others to visit. They become
// pending, because all keys of a dataset must be read at one index.
func (r *Reader) visitGroups(batch *lookup.Batch, visit func(*keyGroup)) {
	pooled := keyGroupsPool.Get().(*[]keyGroup)
	groups := (*pooled)[:0]
	for i := range batch.Items {
		item := &batch.Items[i]
		if item.State != lookup.StatePending && item.State != lookup.StateAnswered {
			continue
		}
		if item.Answer = (lookup.Answer{}); keyspace.IsPrivate(item.Key) {
			item.Answer = lookup.Answer{State: lookup.StateInvalid, Reason: "invalid key: it starts with a zero byte"}
			continue
		}
		dataset, err := r.FindDataset(item.Key)
		if err != nil {
			item.Refuse(err.Error())
			continue
		}
		position := slices.IndexFunc(groups, func(group keyGroup) bool { return group.dataset == dataset })
		if position < 0 {
			position, groups = len(groups), slices.Grow(groups, 1)[:len(groups)+1]
			groups[position].dataset = dataset
		}
		group := &groups[position]
		group.itemIndexes, group.keys = append(group.itemIndexes, i), append(group.keys, item.Key)
	}
	for i := range groups {
		visit(&groups[i])
		groups[i] = keyGroup{itemIndexes: groups[i].itemIndexes[:0], keys: groups[i].keys[:0]}
	}
	*pooled = groups
	keyGroupsPool.Put(pooled)
}

// ReadResident implements lookup.Reader. It answers the keys that a CachedDataset has in memory.
func (r *Reader) ReadResident(batch *lookup.Batch) (isComplete bool) {
	pendingCount := 0
	r.visitGroups(batch, func(group *keyGroup) {
		pendingCount += len(group.keys)
		if cached, isCached := group.dataset.(CachedDataset); isCached {
			pendingCount -= readCachedRows(cached, batch, group)
		}
	})
	return pendingCount == 0
}

func readCachedRows(dataset CachedDataset, batch *lookup.Batch, group *keyGroup) (answerCount int) {
	progress := dataset.GetTracker().Load()
	if progress.Position == 0 {
		return 0
	}
	valueBytes := 0
	asOf := dataset.ReadCachedRows(group.keys, func(position int, value []byte, version freshness.CommitIndex) {
		item := &batch.Items[group.itemIndexes[position]]
		if valueBytes += len(value); valueBytes > keyspace.MaxReadBytes || item.Floor > progress.Position {
			return
		}
		item.State, item.Moment = lookup.StateAnswered, progress.Newest.Moment
		if answerCount++; version != 0 {
			item.Found, item.Value, item.Version = true, batch.CopyBytes(value), version
		}
	})
	for _, i := range group.itemIndexes {
		if item := &batch.Items[i]; item.State == lookup.StateAnswered {
			stampItem(dataset, item, asOf)
		}
	}
	return answerCount
}

// ReadPending implements lookup.Reader. It reads the keys that ReadResident answered again.
func (r *Reader) ReadPending(ctx context.Context, batch *lookup.Batch) {
	r.visitGroups(batch, func(group *keyGroup) { r.readDataset(ctx, batch, group) })
}

func (r *Reader) readDataset(ctx context.Context, batch *lookup.Batch, group *keyGroup) {
	dataset, itemIndexes := group.dataset, group.itemIndexes
	var floor freshness.CommitIndex
	for _, i := range itemIndexes {
		floor = max(floor, batch.Items[i].Floor)
	}
	r.waitForFloor(ctx, dataset.GetTracker(), floor)

	progress := dataset.GetTracker().Load()
	valueBytes := 0
	asOf, err := dataset.ReadRows(group.keys, func(position int, value []byte, version freshness.CommitIndex) {
		item := &batch.Items[itemIndexes[position]]
		if valueBytes += len(value); valueBytes > keyspace.MaxReadBytes {
			item.RefuseWithCode(lookup.CodeTooLarge, fmt.Sprintf("the values of one read exceed the limit of %d bytes", keyspace.MaxReadBytes))
			return
		}
		item.Found, item.Value, item.Version = true, batch.CopyBytes(value), version
	})
	for _, i := range itemIndexes {
		switch item := &batch.Items[i]; {
		case err != nil:
			item.Refuse(err.Error())
		case item.State != lookup.StatePending:
		case progress.Position == 0:
			item.Refuse("the node has no data yet")
		case asOf < item.Floor:
			item.RefuseWithCode(lookup.CodeFloorNotReached, fmt.Sprintf("as_of=%d is below the session's floor=%d", asOf, item.Floor))
		default:
			item.State, item.Moment = lookup.StateAnswered, progress.Newest.Moment
			stampItem(dataset, item, asOf)
		}
	}
}

func (r *Reader) waitForFloor(ctx context.Context, tracker *freshness.Tracker, floor freshness.CommitIndex) {
	if progress := tracker.Load(); progress.Position >= floor || progress.ComputeAge(r.Clock.Now()) > maxAgeToWait {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, r.FloorTimeout)
	defer cancel()
	tracker.WaitForPosition(ctx, floor)
}
