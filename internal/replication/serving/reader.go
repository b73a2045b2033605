// Package serving offers Read and Subscribe on stored datasets. Source members, replicas and view
// builders all serve through it.
package serving

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/threads"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/stream"
)

// maxAgeToWait is the age above which a dataset is too far behind for a floor to be worth waiting for.
const maxAgeToWait = time.Second

// minStoreReads keeps a disk busy on a host with few cores.
const minStoreReads = 32

// NewStoreReadLimit returns a value for Reader.StoreReads.
func NewStoreReadLimit() *ReadLimit { return NewReadLimit(max(minStoreReads, threads.Expand())) }

// Dataset is a set of rows with its change log.
type Dataset interface {
	stream.Feed
	// ReadRows reads keys at one index, no lower than the Tracker's position, and returns that index.
	// It calls visit for each key that exists; value is valid during the call. visit may set later
	// elements of keys to nil, and those need not be read.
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

// findLastDelete returns an index since which the keys of key's partition that are absent at asOf have been so.
func findLastDelete(dataset Dataset, key []byte, asOf freshness.CommitIndex) freshness.CommitIndex {
	if deletes, isKnown := dataset.(deletingDataset); isKnown {
		return min(asOf, max(1, deletes.GetLastDelete(key)))
	}
	return asOf
}

func refuseFloor(item *lookup.Item, asOf freshness.CommitIndex) {
	reason := fmt.Sprintf("as_of=%d is below the session's floor=%d", asOf, item.Floor)
	item.RefuseWithCode(lookup.CodeFloorNotReached, reason)
}

// stampItem completes an item that was read from dataset at asOf.
func stampItem(dataset Dataset, item *lookup.Item, asOf freshness.CommitIndex) {
	item.ValidFrom, item.AsOf, item.ValidThrough = item.Version, asOf, asOf
	if !item.Found {
		item.ValidFrom = findLastDelete(dataset, item.Key, asOf)
	}
	item.ValidFrom = max(item.ValidFrom, dataset.GetTracker().GetLineage().ComputeMinValidFrom(asOf))
}

// Reader is a lookup.Reader of stored datasets. It applies no policy: it reports each answer's age,
// and the caller checks it. The keys of one batch and one dataset are read at the same index.
type Reader struct {
	Clock clock.Clock
	// FindDataset returns the dataset of key. It must fail unless the dataset holds the key's slot.
	FindDataset func(key []byte) (Dataset, error)
	// FloorTimeout is how long a read waits for a dataset that is below its floor.
	FloorTimeout time.Duration
	// Config says on which status rows a key depends. Without it, none is read.
	Config *watch.Value[*config.Config]
	// StoreReads, unless it is nil, bounds the concurrent calls of ReadRows. Each holds a row before its size is known.
	StoreReads *ReadLimit
	// StopsAtOverload refuses the keys after one that is refused as overloaded, without reading them.
	StopsAtOverload bool
}

// keyGroup is the part of a batch that one dataset holds.
type keyGroup struct {
	dataset     Dataset
	itemIndexes []int
	// keys holds those of the items, and then those of statuses.
	keys     [][]byte
	statuses []tableStatus
	config   *config.Config
	// skippedCount is the number of items, at the end, that are not read.
	skippedCount int
}

// skipKeys ends a read before the item at position. The statuses are still read.
func (g *keyGroup) skipKeys(position int) {
	clear(g.keys[position:len(g.itemIndexes)])
	g.skippedCount = len(g.itemIndexes) - position
}

func (g *keyGroup) isSkipped(position int) bool { return position >= len(g.itemIndexes)-g.skippedCount }

var keyGroupsPool = sync.Pool{New: func() any { return new([]keyGroup) }}

func hasOtherHistory(dataset Dataset, batch *lookup.Batch) bool {
	tracker := dataset.GetTracker()
	position, lineage := tracker.Load().Position, tracker.GetLineage()
	return batch.Lineage != "" && (lineage.DivergesFrom(position, batch.Lineage) || lineage.HasEpochAfter(batch.Lineage))
}

// visitGroups refuses the items that no dataset holds, and passes the others to visit. They become
// pending, because all keys of a dataset must be read at one index.
func (r *Reader) visitGroups(batch *lookup.Batch, visit func(*keyGroup)) {
	if batch.IsSharedFill {
		batch.Arena.MaxValueBytes = lookup.MaxSharedFillBytes
	}
	pooled := keyGroupsPool.Get().(*[]keyGroup)
	groups := (*pooled)[:0]
	for i := range batch.Items {
		item := &batch.Items[i]
		if item.State != lookup.StatePending && item.State != lookup.StateAnswered {
			continue
		}
		item.Answer = (lookup.Answer{})
		if keyspace.IsPrivate(item.Key) {
			item.Answer = lookup.Answer{State: lookup.StateInvalid, Reason: "invalid key: it starts with a zero byte"}
			continue
		}
		dataset, err := r.FindDataset(item.Key)
		if err != nil {
			item.Refuse(err.Error())
			continue
		}
		position := slices.IndexFunc(groups, func(group keyGroup) bool { return group.dataset == dataset })
		if position < 0 && hasOtherHistory(dataset, batch) {
			item.Refuse("the node has another history than the cache")
			continue
		} else if position < 0 {
			position, groups = len(groups), slices.Grow(groups, 1)[:len(groups)+1]
			groups[position].dataset = dataset
		}
		group := &groups[position]
		group.itemIndexes, group.keys = append(group.itemIndexes, i), append(group.keys, item.Key)
	}
	for i := range groups {
		if r.Config != nil {
			groups[i].addStatusKeys(r.Config.Load())
		}
		visit(&groups[i])
		groups[i] = keyGroup{itemIndexes: groups[i].itemIndexes[:0], keys: groups[i].keys[:0], statuses: groups[i].statuses[:0]}
	}
	*pooled = groups
	keyGroupsPool.Put(pooled)
}

// ReadResident implements lookup.Reader. It answers the keys that a CachedDataset has in memory.
func (r *Reader) ReadResident(batch *lookup.Batch) (isComplete bool) {
	pendingCount := 0
	r.visitGroups(batch, func(group *keyGroup) {
		pendingCount += len(group.itemIndexes)
		if cached, isCached := group.dataset.(CachedDataset); isCached && !batch.Range.IsSet() {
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
	asOf := dataset.ReadCachedRows(group.keys, func(position int, value []byte, version freshness.CommitIndex) {
		if group.recordStatus(position, value, version) || group.isSkipped(position) {
			return
		}
		item := &batch.Items[group.itemIndexes[position]]
		if item.Floor > progress.Position {
			return
		} else if !batch.Arena.ReserveValue(&item.Answer, len(value)) {
			// The batch can hold several calls. ReadPending applies the limits to each.
			item.Answer = lookup.Answer{}
			group.skipKeys(position)
			return
		}
		item.State, item.Moment = lookup.StateAnswered, progress.Newest.Moment
		answerCount++
		if version != 0 {
			item.Found, item.Value, item.Version = true, batch.Arena.CopyBytes(value), version
		}
	})
	for _, i := range group.itemIndexes {
		item := &batch.Items[i]
		if !group.hasReadStatuses() {
			item.Answer, answerCount = lookup.Answer{}, 0
		} else if item.State == lookup.StateAnswered {
			stampItem(dataset, item, asOf)
			group.applyStatuses(item)
		}
	}
	return answerCount
}

// ReadPending implements lookup.Reader. It reads the keys that ReadResident answered again.
func (r *Reader) ReadPending(ctx context.Context, batch *lookup.Batch) {
	batch.Arena.ReleaseValues()
	deadline := time.Now().Add(batch.GetTimeout())
	r.visitGroups(batch, func(group *keyGroup) { r.readDataset(ctx, batch, group, deadline) })
}

func (r *Reader) readDataset(ctx context.Context, batch *lookup.Batch, group *keyGroup, deadline time.Time) {
	dataset, itemIndexes := group.dataset, group.itemIndexes
	var floor freshness.CommitIndex
	for _, i := range itemIndexes {
		floor = max(floor, batch.Items[i].Floor)
	}
	r.waitForFloor(ctx, dataset.GetTracker(), floor)
	refuseKeys := func(position int, code lookup.Code, reason string) {
		group.skipKeys(position)
		for _, i := range itemIndexes[position:] {
			batch.Items[i].RefuseWithCode(code, reason)
		}
	}
	if r.StoreReads != nil {
		if !r.StoreReads.acquireTurn(ctx, deadline) {
			refuseKeys(0, lookup.CodeOverloaded, "the timeout of the read ended while it waited for other reads of the store")
			return
		}
		defer r.StoreReads.releaseTurn()
		defer threads.ExpandIfSlow(time.Now())
	}

	progress := dataset.GetTracker().Load()
	if batch.Range.IsSet() {
		group.readPages(batch, progress)
		return
	}
	valueBytes := 0
	asOf, err := dataset.ReadRows(group.keys, func(position int, value []byte, version freshness.CommitIndex) {
		if group.recordStatus(position, value, version) || group.isSkipped(position) {
			return
		}
		item := &batch.Items[itemIndexes[position]]
		if valueBytes += len(value); valueBytes > cmp.Or(batch.Arena.MaxValueBytes, keyspace.MaxReadBytes) {
			refuseKeys(position, lookup.CodeTooLarge, lookup.TooLargeReason)
		} else if batch.Arena.ReserveValue(&item.Answer, len(value)) {
			item.Found, item.Value, item.Version = true, batch.Arena.CopyBytes(value), version
		} else if r.StopsAtOverload {
			refuseKeys(position, item.Code, item.Reason)
		}
	})
	for _, i := range itemIndexes {
		switch item := &batch.Items[i]; {
		case err != nil:
			item.Refuse(err.Error())
		case item.State != lookup.StatePending:
		case progress.Position == 0:
			item.Refuse("the node has no data yet")
		case asOf < item.Floor:
			refuseFloor(item, asOf)
		default:
			item.State, item.Moment = lookup.StateAnswered, progress.Newest.Moment
			stampItem(dataset, item, asOf)
			group.applyStatuses(item)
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
