package cache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/stream"
)

// store is the entry table with the lock of its writers.
type store struct {
	table          *entrytable.Table
	maxWindowBytes int
	hostBytes      int64

	_ [cacheLineBytes]byte
	// mutex also guards the windows, fills and floor queues of the store's datasets.
	mutex          sync.Mutex
	lastGeneration uint32
}

func (s *store) closeTable() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.table.Close()
}

// dataset is the base tables or one view: a change stream and the entries that it keeps up to date.
type dataset struct {
	cache   *Cache
	store   *store
	request stream.Request
	// view is nil for the base tables.
	view    *config.View
	tracker *freshness.Tracker
	// follower is nil until the stream starts.
	follower atomic.Pointer[stream.Follower]
	ctx      context.Context
	cancel   context.CancelFunc

	// generation changes, under store.mutex, before tracker shows a position that follows a gap.
	generation atomic.Uint32
	// minValidFrom is window.minKnownIndex, for use without the lock. It changes before generation.
	minValidFrom atomic.Uint64
	upstreams    atomic.Pointer[upstreamList]
	budget       atomic.Int64
	// statuses is nil until the stream carries a status row, which only a PostgreSQL source writes.
	statuses atomic.Pointer[tableStatuses]

	// isStarted belongs to the goroutine of Cache.Run, and decoded to ApplySegment.
	isStarted bool
	decoded   decodedChanges
	// replacedValues is never reset, so each of its arrays is freed with the last change that refers to it.
	replacedValues lookup.Arena

	// These are guarded by store.mutex. tracker follows window.through.
	_      [cacheLineBytes]byte
	window window
	fills  fillQueue
	floors floorQueue
	// largeCalls are indexed by their keys.
	largeCalls map[string]*largeCall
}

func newDataset(c *Cache, s *store, request stream.Request, view *config.View) *dataset {
	d := &dataset{cache: c, store: s, request: request, view: view, tracker: freshness.NewTracker(0), floors: floorQueue{added: make(chan struct{}, 1)}}
	d.largeCalls = map[string]*largeCall{}
	d.ctx, d.cancel = context.WithCancel(c.ctx)
	// Cache.SendFills no longer reaches a dataset that has left the layout.
	context.AfterFunc(d.ctx, d.sendAllFills)
	d.startGeneration(0)
	// The series starts at zero, so that its first increase shows in a rate.
	c.metrics.windowTruncations.WithLabelValues(d.getLabel())
	return d
}

func (d *dataset) getBudget() time.Duration { return time.Duration(d.budget.Load()) }

// getLabel returns the name of the dataset in metrics and the status document.
func (d *dataset) getLabel() string {
	if d.view == nil {
		return "base"
	}
	return "view:" + d.view.Name
}

// followStream starts where the fills come from, so that the window covers them even if they lag.
func (d *dataset) followStream() {
	d.cache.startGoroutine(d.serveFloorQueue)
	position := d.measureUpstreams(startTimeout)
	d.startGeneration(position)
	d.tracker.Advance(position, freshness.Watermark{})
	d.cache.startGoroutine(d.trimWindow)
	follower := streaming.NewFollower(d.cache.env, d.cache.pool, stream.FollowerOptions{
		Request: d.request, ListCandidates: d.listCandidates, GetBudget: d.getBudget, Sink: d, Tracker: d.tracker,
	})
	d.follower.Store(follower)
	if err := follower.Run(d.ctx); err != nil {
		d.cache.env.Logger.Error("change stream failed", "dataset", d.getLabel(), "error", err)
	}
}

func (d *dataset) listCandidates() []stream.Candidate {
	if d.view == nil {
		return streaming.ListBaseCandidates(d.cache.env, d.request.Filter.Slots)
	}
	return stream.NewCandidates(d.upstreams.Load().nodes)
}

// startGeneration invalidates every entry of the dataset, and continues from position.
func (d *dataset) startGeneration(position freshness.CommitIndex) {
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	d.window = newWindow(position)
	if d.cache.env.Config.Load().Postgres != nil {
		d.window.minKnownIndex = position
	}
	d.minValidFrom.Store(uint64(d.window.minKnownIndex))
	d.store.lastGeneration++
	d.generation.Store(d.store.lastGeneration)
	d.statuses.Store(nil)
}

// ApplySegment implements stream.Sink.
func (d *dataset) ApplySegment(segment change.Segment) error {
	remaining := d.decoded.decodeBatch(segment.Changes)
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	d.applyDecodedChanges()
	for len(remaining) > 0 {
		remaining = d.decoded.decodeBatch(remaining)
		d.applyDecodedChanges()
	}
	d.window.through = segment.Through
	if truncationCount := d.window.limitBytes(d.computeWindowLimit()); truncationCount > 0 {
		d.cache.metrics.windowTruncations.WithLabelValues(d.getLabel()).Add(float64(truncationCount))
	}
	return nil
}

func (d *dataset) applyDecodedChanges() {
	d.window.prefetchBuckets(d.decoded.hashes)
	for hash, committed := range d.decoded.iteratePrefetched(d.store.table) {
		if table, isStatus := keyspace.CutTableStatusKey(committed.Key); isStatus {
			d.applyTableStatus(table, committed)
			continue
		}
		next := windowChange{hash: hash, key: committed.Key, keyVersion: keyVersion{index: committed.Index, value: committed.Value, isFound: committed.Kind == change.KindSet}}
		d.updateEntry(&next)
		d.window.addChange(&next)
	}
}

// updateEntry applies next to the key's entry, if it has an older one. It keeps the replaced version for
// pinned reads.
func (d *dataset) updateEntry(next *windowChange) {
	var resident entrytable.Entry
	if !d.peekEntry(next.hash, next.key, &resident) || next.index <= resident.GetKnownIndex() {
		return
	}
	if !negativecontrol.IsEnabled(negativecontrol.MixedSnapshots) {
		next.replaced = keyVersion{index: resident.ValidFrom, value: d.replacedValues.CopyBytes(resident.Value), isFound: resident.Found}
	}
	d.store.table.Put(next.hash, next.key, &entrytable.Entry{Value: next.value, ValidFrom: next.index, Generation: resident.Generation, Found: next.isFound})
}

func (d *dataset) peekEntry(hash uint64, key []byte, entry *entrytable.Entry) bool {
	return d.store.table.Peek(hash, key, entry) && entry.Generation == d.generation.Load()
}

// storeEntry stores an entry that is valid through the stream's position, unless the key has a later one.
// The caller holds store.mutex.
func (d *dataset) storeEntry(hash uint64, key []byte, entry entrytable.Entry) {
	entry.Generation = d.generation.Load()
	var resident entrytable.Entry
	if d.store.table.Peek(hash, key, &resident) {
		d.cache.metrics.refilledEntries.Inc()
		if resident.Generation == entry.Generation && resident.GetKnownIndex() > entry.GetKnownIndex() {
			return
		}
	}
	d.store.table.Put(hash, key, &entry)
}

// BeginReset implements stream.Sink.
func (d *dataset) BeginReset(index freshness.CommitIndex) (change.Restore, error) {
	return positionReset{dataset: d, index: index}, nil
}

// positionReset skips a gap in the stream. No entry can be shown to have survived it.
type positionReset struct {
	dataset *dataset
	index   freshness.CommitIndex
}

func (positionReset) AddRows(change.Batch) error { return nil }

func (positionReset) Abort() {}

func (r positionReset) Commit() error {
	r.dataset.startGeneration(r.index)
	r.dataset.cache.metrics.resets.WithLabelValues(r.dataset.getLabel()).Inc()
	return nil
}
