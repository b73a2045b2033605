package cache

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/store/entrytable"
)

// changeBucketCount is the number of hash buckets whose last change a dataset remembers. A fill that
// is 5 ms behind a stream of 100,000 changes a second shares a bucket with one of them in 1.5% of cases.
const changeBucketCount = 1 << 15

// catchUpChunkCount bounds the changes that a catch-up applies, or discards from a window, under one lock.
const catchUpChunkCount = 256

// store is the entry table with the lock of its writers.
type store struct {
	table *entrytable.Table
	// isFrozen stops new entries during a source outage. Only loose paths are filled then, and they would
	// evict the entries of the tight paths, which the first watermark renews.
	isFrozen atomic.Bool

	_ [cacheLineBytes]byte
	// mutex also guards the leases, windows and positions of the store's datasets.
	mutex          sync.Mutex
	lastGeneration uint32
}

func newStore(maxBytes int64) (*store, error) {
	table, err := entrytable.New(maxBytes)
	return &store{table: table}, err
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
	view     *config.View
	tracker  *freshness.Tracker
	follower *stream.Follower
	ctx      context.Context
	cancel   context.CancelFunc

	// generation changes, under store.mutex, before tracker shows a position that follows a gap.
	generation atomic.Uint32
	// windows changes under store.mutex. Only the base dataset has any.
	windows   atomic.Pointer[[]*window]
	upstreams atomic.Pointer[[]*upstream]
	// survey is nil unless the stream lags and the upstreams have been measured.
	survey atomic.Pointer[survey]
	budget atomic.Int64
	// prefersInputs says that a replica has the inputs of the view's rows sooner than a builder has the rows.
	prefersInputs atomic.Bool
	// isBypassed says that windows keep every path fresh that the stream's lag would not.
	isBypassed atomic.Bool
	// canOpenWindows says that the stream lags, the source is current, and no window has failed recently.
	canOpenWindows atomic.Bool

	// These belong to the goroutine of Cache.Run.
	isStarted                   bool
	lastSurveyAt, lastLaggingAt time.Time
	// windowRetryTimes holds, by path, when a window that failed may be opened again.
	windowRetryTimes map[string]time.Time

	// decoded belongs to ApplySegment.
	decoded decodedChanges

	// These are guarded by store.mutex.
	_ [cacheLineBytes]byte
	// position is the index through which changes are applied. tracker follows it.
	position freshness.CommitIndex
	// resetIndex is the position at which the current generation began.
	resetIndex freshness.CommitIndex
	// lastChanges holds the index of the last change to any key of each hash bucket.
	lastChanges *[changeBucketCount]freshness.CommitIndex
	queues      [fetchKindCount]fetchQueue
}

func newDataset(c *Cache, s *store, request stream.Request, view *config.View) *dataset {
	d := &dataset{
		cache: c, store: s, request: request, view: view, tracker: freshness.NewTracker(0),
		lastChanges: new([changeBucketCount]freshness.CommitIndex), windowRetryTimes: map[string]time.Time{},
	}
	d.ctx, d.cancel = context.WithCancel(c.ctx)
	d.windows.Store(new([]*window))
	for kind := range d.queues {
		d.queues[kind] = fetchQueue{maxWorkerCount: maxOtherCalls}
	}
	d.queues[fetchFill].maxWorkerCount = maxFillCalls
	d.follower = stream.NewFollower(c.env, stream.FollowerOptions{
		Request: request, ListCandidates: d.listCandidates, GetBudget: d.getBudget, CanWait: d.isBypassed.Load, Pool: c.pool, Sink: d, Tracker: d.tracker,
	})
	d.startGeneration(0)
	return d
}

func (d *dataset) getBudget() time.Duration { return time.Duration(d.budget.Load()) }

func (d *dataset) canEscalate() bool { return d.view == nil || d.view.CanEscalate }

// getLabel returns the name of the dataset in metrics and the status document.
func (d *dataset) getLabel() string {
	if d.view == nil {
		return "base"
	}
	return "view:" + d.view.Name
}

func (d *dataset) followStream() {
	if err := d.follower.Run(d.ctx); err != nil {
		d.cache.env.Logger.Error("change stream failed", "dataset", d.getLabel(), "error", err)
	}
}

// startGeneration invalidates every entry of the dataset, and continues from position.
func (d *dataset) startGeneration(position freshness.CommitIndex) {
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	d.store.lastGeneration++
	d.generation.Store(d.store.lastGeneration)
	d.position, d.resetIndex = position, position
}

// ApplySegment implements stream.Sink.
func (d *dataset) ApplySegment(segment change.Segment) error {
	d.decoded.decodeBatch(segment.Changes)
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	appliedCount, hasWindows := 0, len(*d.windows.Load()) > 0
	for hash, committed := range d.decoded.iteratePrefetched(d.store.table) {
		// Windows keep the paths fresh during a catch-up, so fills go first. Entries may be ahead of position.
		if appliedCount++; hasWindows && appliedCount%catchUpChunkCount == 0 {
			d.store.mutex.Unlock()
			runtime.Gosched()
			d.store.mutex.Lock()
		}
		if committed.Kind == change.KindKeyHash {
			return errors.New("received a key hash on a stream of values")
		}
		d.lastChanges[hash%changeBucketCount] = committed.Index
		if pending := d.queues[fetchFill].findLease(hash, committed.Key); pending != nil {
			pending.lastChange = new(d.convertChange(committed))
		}
		d.updateEntry(hash, committed)
	}
	d.position = segment.Through
	return nil
}

func (d *dataset) convertChange(committed *change.Change) entrytable.Entry {
	return entrytable.Entry{Value: committed.Value, ValidFrom: committed.Index, Generation: d.generation.Load(), Found: committed.Kind == change.KindSet}
}

// updateEntry applies a change from the stream or a window to the key's entry, if it has an older one.
func (d *dataset) updateEntry(hash uint64, committed *change.Change) {
	var resident entrytable.Entry
	if !d.peekEntry(hash, committed.Key, &resident) || committed.Index <= resident.GetKnownIndex() {
		return
	}
	entry := d.convertChange(committed)
	if resident.IsSuperseded {
		d.applyWindow(hash, committed.Key, &entry)
	}
	d.store.table.Put(hash, committed.Key, &entry)
}

func (d *dataset) peekEntry(hash uint64, key []byte, entry *entrytable.Entry) bool {
	return d.store.table.Peek(hash, key, entry) && entry.Generation == d.generation.Load()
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
