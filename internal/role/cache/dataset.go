package cache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/rowcache"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/stream/fanout"
)

// dataset is the base tables or one view: its rows, their stream, and the fills and reads that wait for them.
type dataset struct {
	cache   *Cache
	store   *store
	request stream.Request
	// view is nil for the base tables.
	view *config.View
	rows *rowcache.Dataset
	// feed passes the stream to rows, and then to the watches.
	feed *fanout.Feed
	// follower is nil until the stream starts.
	follower atomic.Pointer[stream.Follower]
	ctx      context.Context
	cancel   context.CancelFunc

	upstreams atomic.Pointer[upstreamList]
	budget    atomic.Int64
	survey    peerSurvey
	linkShare linkShare
	// planSignals follows the misses that can change the choice of complete partitions.
	planSignals   chan struct{}
	pageFillCount atomic.Int32
	// isRestored says that the next warm-up needs no transfers. trimMutex keeps the window while the disk is read.
	isRestored atomic.Bool
	trimMutex  sync.Mutex
	// streamedBytes is the size of the changes that the partitionSaver has not counted yet.
	streamedBytes atomic.Int64
	// isStarted belongs to the goroutine of Cache.Run.
	isStarted bool

	// These are guarded by the store's lock.
	_         [cacheLineBytes]byte
	fills     fillQueue
	floors    floorQueue
	warmQueue warmQueue
	// largeCalls are indexed by their keys.
	largeCalls  map[string]*largeCall
	sharedParts sharedParts
}

func newDataset(c *Cache, s *store, request stream.Request, view *config.View) *dataset {
	d := &dataset{cache: c, store: s, request: request, view: view, floors: floorQueue{added: make(chan struct{}, 1)}}
	d.rows = rowcache.NewDataset(s.Store, d)
	d.feed = fanout.NewFeed(d.rows.Tracker, d.rows)
	d.rows.HasPartitionsOnlyForPages = view != nil
	d.largeCalls, d.survey, d.planSignals = map[string]*largeCall{}, newPeerSurvey(), make(chan struct{}, 1)
	d.ctx, d.cancel = context.WithCancel(c.ctx)
	// Cache.SendFills no longer reaches a dataset that has left the layout.
	context.AfterFunc(d.ctx, d.sendAllFills)
	context.AfterFunc(d.ctx, d.rows.ClosePartitions)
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
	sink, position := d.openPartitionFile(d.feed, d.measureUpstreams(startTimeout))
	defer sink.closeFile()
	d.rows.StartGeneration(position)
	d.feed.SkipTo(position)
	d.rows.Tracker.Advance(position, freshness.Watermark{})
	d.cache.startGoroutine(d.trimWindow)
	d.cache.startGoroutine(d.choosePartitions)
	follower := streaming.NewFollower(d.cache.env, d.cache.pool, stream.FollowerOptions{
		Request: d.request, ListCandidates: d.listCandidates, GetBudget: d.getBudget, Sink: sink,
		Tracker: d.rows.Tracker,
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

// HasTableStatuses implements rowcache.Owner.
func (d *dataset) HasTableStatuses() bool { return d.cache.env.Config.Load().Postgres != nil }

// CountTruncations implements rowcache.Owner.
func (d *dataset) CountTruncations(count int) {
	d.cache.metrics.windowTruncations.WithLabelValues(d.getLabel()).Add(float64(count))
}

// CountReset implements rowcache.Owner.
func (d *dataset) CountReset() {
	d.cache.metrics.resets.WithLabelValues(d.getLabel()).Inc()
	d.cache.reportScopeChange()
}

// storeEntry is rowcache.Dataset.StoreEntry.
func (d *dataset) storeEntry(hash uint64, key []byte, entry entrytable.Entry) {
	if wasResident := d.rows.StoreEntry(hash, key, entry); wasResident {
		d.cache.metrics.refilledEntries.Inc()
	}
}
