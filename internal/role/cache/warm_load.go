package cache

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// A warm-up has at most maxWarmupCalls fills of warmupCallKeys in flight, and takes at most warmupBytesPerSecond
	// of entries. A busy replica slows it further.
	warmupCallKeys       = 512
	maxWarmupCalls       = 4
	warmupBytesPerSecond = 64 << 20
	// warmupEntryBytes is about the memory of an entry beside its key and value.
	warmupEntryBytes = 36
	// A fill that no upstream has answered is tried maxWarmupAttempts times, after warmupRetryDelay. The rest of its
	// dataset's tier is then skipped.
	maxWarmupAttempts = 20
	warmupRetryDelay  = 50 * time.Millisecond
)

var errNoUpstream = errors.New("the dataset has no stream, or no upstream that answers")

// keyLoader fills the keys of some lists. They are ordinary fills, which the window joins to the stream, but sorted,
// so that a replica reads adjacent rows, and on connections of their own.
type keyLoader struct {
	cache               *Cache
	layout              *layout
	pool                *routing.Pool
	limiter             *rate.Limiter
	keyCount, byteCount atomic.Int64
}

func newKeyLoader(c *Cache, current *layout) *keyLoader {
	return &keyLoader{
		cache: c, layout: current, pool: routing.NewPool(c.env.Endpoint, wire.ServiceRead, c.env.Clock),
		limiter: rate.NewLimiter(warmupBytesPerSecond, lookup.MaxSharedFillBytes),
	}
}

func (l *keyLoader) close() { l.pool.Close() }

// loadTier ends early once the loaded entries would fill the cache.
func (l *keyLoader) loadTier(ctx context.Context, lists []sourcedList, tier int) {
	keysByDataset := l.groupKeys(lists, tier)
	for _, d := range l.layout.datasets {
		calls, callCtx := errgroup.WithContext(ctx)
		calls.SetLimit(maxWarmupCalls)
		for keys := range slices.Chunk(keysByDataset[d], warmupCallKeys) {
			if callCtx.Err() != nil || l.isCacheFull() {
				break
			}
			calls.Go(func() error { return l.loadKeys(callCtx, d, keys) })
		}
		if err := calls.Wait(); err != nil {
			l.cache.env.Logger.Info("some hot keys were not loaded", "dataset", d.getLabel(), "error", err)
		}
	}
}

func (l *keyLoader) isCacheFull() bool {
	return l.byteCount.Load()+l.layout.store.GetStatistics().PartitionBytes >= l.layout.config.Cache.MaxMemory
}

// groupKeys returns the sorted keys of tier that this cache would store.
func (l *keyLoader) groupKeys(lists []sourcedList, tier int) map[*dataset][][]byte {
	keysByDataset := map[*dataset][][]byte{}
	for _, list := range lists {
		for key := range list.IterateKeys(tier) {
			if table, err := l.layout.config.ResolveKey(key); err == nil && l.layout.holdsKey(key) {
				if route := &l.layout.tables[table.Index]; !route.isComputed {
					keysByDataset[route.dataset] = append(keysByDataset[route.dataset], key)
				}
			}
		}
	}
	for d, keys := range keysByDataset {
		slices.SortFunc(keys, bytes.Compare)
		keysByDataset[d] = slices.CompactFunc(keys, bytes.Equal)
	}
	return keysByDataset
}

func (l *keyLoader) loadKeys(ctx context.Context, d *dataset, keys [][]byte) error {
	for failureCount := 0; len(keys) > 0; {
		if doneCount := l.fillKeys(ctx, d, keys); doneCount > 0 {
			keys = keys[doneCount:]
		} else if failureCount++; failureCount == maxWarmupAttempts || !watch.Sleep(ctx, warmupRetryDelay) {
			return cmp.Or(ctx.Err(), errNoUpstream)
		}
	}
	return nil
}

// fillKeys makes one fill, and returns how many of the first keys need no other.
func (l *keyLoader) fillKeys(ctx context.Context, d *dataset, keys [][]byte) (doneCount int) {
	if d.rows.Tracker.Load().GetNominalMoment() == freshness.UnknownMoment {
		return 0
	}
	batch := &lookup.Batch{RequestHeader: lookup.RequestHeader{Definition: d.request.Definition, IsSharedFill: true}}
	var keyIndexes []int
	var entry entrytable.Entry
	d.store.Lock()
	for i, key := range keys {
		if !d.rows.PeekEntry(entrytable.ComputeHash(key), key, &entry) {
			batch.AddKey(key, 0)
			keyIndexes = append(keyIndexes, i)
		}
	}
	options := d.prepareFill(batch, l.cache.env.Clock.Now(), lookup.MaxDuration)
	d.store.Unlock()
	if len(batch.Items) == 0 {
		return len(keys)
	}
	options.Peers, options.HedgeDelay = slices.Clone(options.Peers), fillTimeout
	for i, peer := range options.Peers {
		options.Peers[i] = l.pool.GetPeer(peer.Address)
	}
	l.cache.metrics.countFetch(fetchWarmup, len(batch.Items))
	l.pool.Read(ctx, batch, listItemIndexes(batch), &options)
	_ = l.limiter.WaitN(ctx, min(l.storeAnswers(d, batch.Items), l.limiter.Burst())) // The caller checks ctx.
	for i := range batch.Items {
		switch item := &batch.Items[i]; {
		case item.Code == lookup.CodeTooLarge:
			// The reply was full. A value that fills it alone is left to its next read.
			return max(keyIndexes[i], keyIndexes[0]+1)
		case item.State == lookup.StateRefused && !holdsOnEveryCache(&item.Answer):
			return keyIndexes[i]
		}
	}
	return len(keys)
}

// storeAnswers returns the size of the entries. It releases the store's lock between groups of them.
func (l *keyLoader) storeAnswers(d *dataset, items []lookup.Item) (byteCount int) {
	for group := range slices.Chunk(items, entrytable.PrefetchCount) {
		var hashes [entrytable.PrefetchCount]uint64
		for i := range group {
			hashes[i] = entrytable.ComputeHash(group[i].Key)
		}
		d.store.Lock()
		d.store.Table.PrefetchInsertions(hashes[:len(group)])
		for i := range group {
			item := &group[i]
			entry, isCovered := d.coverAnswer(hashes[i], item)
			if isCovered && entry.ValidFrom <= d.rows.GetPosition() {
				// The entry has no age of its own.
				entry.AsOf, entry.Moment = 0, freshness.UnknownMoment
				d.store.Table.ExpectKey(hashes[i])
				d.storeEntry(hashes[i], item.Key, entry)
				byteCount += warmupEntryBytes + len(item.Key) + len(item.Value)
				l.keyCount.Add(1)
			}
		}
		d.store.Unlock()
	}
	l.byteCount.Add(int64(byteCount))
	return byteCount
}
