package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/history"
)

// The defaults of Options.
const (
	DefaultSessionCount = 10_000
	DefaultSamplePeriod = 50 * time.Millisecond
)

// Options configure a Driver.
type Options struct {
	Store Store
	// Config is the cluster's. It must have the tables price, stock, rec and order.
	Config  *config.Config
	Catalog Catalog
	Rates   Rates
	// Steps change Rates at their times, counted from the start of each Run.
	Steps []RateStep
	// CatalogRowRate limits the rows per second of LoadCatalog. Zero means no limit.
	CatalogRowRate uint
	// Seed determines the arrivals, keys and value sizes.
	Seed uint64
	// SessionCount is the number of shoppers. Zero means the default.
	SessionCount int
	// HotStoreShare sends this share of the requests to the first store. The rest is spread evenly.
	HotStoreShare float64
	// WideReadShare replaces this share of the reads with batches over several stores and tables, half of
	// which ask for one snapshot of all keys. The Betterfield mix has none.
	WideReadShare float64
	// PageShare replaces this share of the reads with up to three pages of a range. The Betterfield mix has none.
	PageShare float64
	// History receives the history. Nil discards it.
	History io.Writer
	// EscalationCounters are by source node. They are read every SamplePeriod during Run.
	EscalationCounters map[string]Counter
	SamplePeriod       time.Duration
	// FetchWatermarkAge, if set, is polled for each node of EscalationCounters, to find Interval.FirstWatermarkAt.
	FetchWatermarkAge func(ctx context.Context, node string) (age time.Duration, isKnown bool)
	// ReadCPUTime and Stalls, if set, let the generator hold requests back while it is saturated. They are for real time.
	ReadCPUTime func() time.Duration
	Stalls      *watch.StallMonitor
	// Share is this generator's part of a run by several. The catalog and all rates are then those of the whole run.
	Share Share
	// KeepsHistograms fills the histograms of each Series, which IntervalSum needs.
	KeepsHistograms bool
	// OnInterval is called once a second during Run, from one goroutine.
	OnInterval func(*Interval)
	// OnRefusal is called concurrently, after each read of the mix that was sent and refused has been counted.
	OnRefusal func(RefusedRead)
}

// RefusedRead describes one refused request.
type RefusedRead struct {
	// Duration excludes the generator's lateness.
	Duration time.Duration
	Keys     []RefusedKey
}

// RefusedKey describes one key of a RefusedRead that has no answer.
type RefusedKey struct {
	// Budget is that of the key's path.
	Budget time.Duration
	// Err is that of the key or, if the Session has reported none, of the whole request.
	Err error
}

// Driver generates the load of one run.
type Driver struct {
	options Options
	// ownCatalog is the part of options.Catalog that LoadCatalog writes.
	ownCatalog Catalog
	recorder   *history.Recorder
	items      zipfSampler
	runID      uint64
	rates      atomic.Pointer[Rates]
	// runCount makes the arrivals of successive calls of Run differ.
	runCount uint64
	// arrivalsEndAt is the time at which the current Run stops offering load.
	arrivalsEndAt atomic.Int64
	isSaturated   atomic.Bool
	// isConfigured and pathIndexes are by table.
	isConfigured [tableCount]bool
	pathIndexes  [tableCount]int
	aggregates   []table
	shoppers     []shopper
	collector    *collector
	// recentOrders holds 1 + the ordinals of the orders that changed last.
	recentOrders     [recentOrderCount]atomic.Int64
	orderChangeCount atomic.Uint64
	feedCount        atomic.Int64
	// isWritten is by ordinal. extraKeys are the written keys outside the catalog.
	isWritten []atomic.Bool
	extraKeys []string
}

// New starts a history and returns a Driver that has sent nothing.
func New(options Options) (*Driver, error) {
	if err := errors.Join(options.Catalog.validate(), options.Rates.Validate(), options.Share.validate(options.Catalog, options.HotStoreShare)); err != nil {
		return nil, err
	}
	shares := []float64{options.HotStoreShare, options.WideReadShare, options.PageShare}
	if options.SessionCount < 0 || options.SamplePeriod < 0 || !(slices.Min(shares) >= 0 && slices.Max(shares) <= 1) {
		return nil, fmt.Errorf("invalid options: sessions=%d and sample_period=%v must not be negative, "+
			"and hot_store_share=%v, wide_read_share=%v and page_share=%v must be from 0 to 1",
			options.SessionCount, options.SamplePeriod, options.HotStoreShare, options.WideReadShare, options.PageShare)
	}
	options.SessionCount = max(options.Store.CountRegions(), cmp.Or(options.SessionCount, DefaultSessionCount))
	options.SamplePeriod = cmp.Or(options.SamplePeriod, DefaultSamplePeriod)
	if options.History == nil {
		options.History = io.Discard
	}
	ownCatalog := options.applyShare()
	d := &Driver{
		options: options, ownCatalog: ownCatalog, items: newZipfSampler(options.Catalog.ItemCount, zipfExponent), runID: rand.Uint64(),
		shoppers: make([]shopper, options.SessionCount), isWritten: make([]atomic.Bool, options.Catalog.CountKeys()),
		collector: newCollector(options.Config, options.Store.CountRegions()), extraKeys: listBarrierKeys(ownCatalog),
	}
	if err := d.resolveTables(); err != nil {
		return nil, err
	}
	var err error
	if d.recorder, err = history.NewRecorder(options.History, NewHistoryHeader(options.Config)); err != nil {
		return nil, err
	}
	for i := range d.shoppers {
		d.shoppers[i].regionIndex = i % options.Store.CountRegions()
		d.shoppers[i].user = d.newUser(d.shoppers[i].regionIndex)
	}
	d.rates.Store(&options.Rates)
	return d, nil
}

func (d *Driver) resolveTables() error {
	for t := range tableCount {
		configured := d.options.Config.FindTable([]byte(tableNames[t]))
		if t < baseTableCount && (configured == nil || configured.View != nil) {
			return fmt.Errorf("the Betterfield mix needs the base table %q, which the configuration lacks", tableNames[t])
		}
		if configured != nil {
			d.isConfigured[t], d.pathIndexes[t] = true, configured.Path.Index
			if t > tableCard {
				d.aggregates = append(d.aggregates, t)
			}
		}
	}
	return nil
}

// NewHistoryHeader returns what a cluster with cfg promises.
func NewHistoryHeader(cfg *config.Config) history.Header {
	header := history.Header{MaxEscalationRate: cfg.Escalation.MaxRate}
	for _, path := range cfg.Paths {
		header.Paths = append(header.Paths, history.Path{Name: path.Name, Budget: path.Limits.Budget, MaxStale: path.Limits.MaxStale})
	}
	defaults := config.Default()
	for _, configured := range cfg.Tables {
		entry := history.Table{Name: configured.Name, Path: configured.Path.Name}
		if view := configured.View; view != nil {
			original := defaults.FindTable([]byte(configured.Name))
			entry.Inputs = view.BaseTables
			entry.IsDefaultView = original != nil && original.View != nil && hasSameDefinition(original.View, view) ||
				configured.Name == salesTable && hasSameDefinition(getSalesView(), view)
		}
		header.Tables = append(header.Tables, entry)
	}
	return header
}

// hasSameDefinition ignores the source's mappings, which are part of a fingerprint.
func hasSameDefinition(a, b *config.View) bool {
	return a.CanonicalText == b.CanonicalText && slices.EqualFunc(a.InputViews, b.InputViews, hasSameDefinition)
}

// SetRates changes the offered load. It is safe during Run.
func (d *Driver) SetRates(rates Rates) error {
	err := rates.Validate()
	if err == nil {
		d.rates.Store(&rates)
	}
	return err
}

// Run offers load for duration, waits for the requests in flight, and returns the totals. The end of
// ctx cancels them instead. Run can be called again, but not concurrently.
func (d *Driver) Run(ctx context.Context, duration time.Duration) *Interval {
	return d.run(ctx, duration, func(ctx context.Context) { watch.Sleep(ctx, duration) })
}

// RunDuring is Run for as long as script runs.
func (d *Driver) RunDuring(ctx context.Context, script func(context.Context)) *Interval {
	return d.run(ctx, math.MaxInt64/2, script)
}

func (d *Driver) run(ctx context.Context, maxDuration time.Duration, script func(context.Context)) *Interval {
	requestCtx, cancelRequests := context.WithCancel(ctx)
	defer cancelRequests()
	observerCtx, stopObservers := context.WithCancel(ctx)
	var observers, requests sync.WaitGroup
	total, second := d.OpenWindow(), d.OpenWindow()
	start := total.start
	d.collector.mutex.Lock()
	d.collector.runStart = start
	d.collector.mutex.Unlock()
	for node, counter := range d.options.EscalationCounters {
		observers.Go(func() { d.sampleCounter(observerCtx, node, counter) })
		if d.options.FetchWatermarkAge != nil {
			observers.Go(func() { d.watchWatermarks(observerCtx, node) })
		}
	}
	observers.Go(func() { second = d.reportIntervals(observerCtx, second) })
	observers.Go(func() { d.applySteps(observerCtx, start) })
	observers.Go(func() { d.watchSaturation(observerCtx) })
	d.runCount++
	d.arrivalsEndAt.Store(int64(start + maxDuration))
	for streamIndex, s := range d.listStreams() {
		random := rand.New(rand.NewPCG(d.options.Seed, d.runCount<<32|uint64(streamIndex)))
		requests.Go(func() { d.scheduleStream(requestCtx, s, random, start) })
	}
	script(ctx)
	duration := min(maxDuration, d.recorder.Now()-start)
	d.arrivalsEndAt.Store(int64(start + duration))
	defer time.AfterFunc(maxCommitTimeout+history.DefaultMaxReadDuration, cancelRequests).Stop()
	requests.Wait()
	stopObservers()
	observers.Wait()
	second.Close()
	if last := second.Summarize(); !last.isEmpty() && d.options.OnInterval != nil {
		d.options.OnInterval(last)
	}
	total.Close()
	summary := total.Summarize()
	summary.Duration = duration
	return summary
}

// reportIntervals replaces the window every second, and returns the one that is still open.
func (d *Driver) reportIntervals(ctx context.Context, open *Window) *Window {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			closed := open
			open = d.replaceWindow(closed, true)
			if d.options.OnInterval != nil {
				d.options.OnInterval(closed.Summarize())
			}
		case <-ctx.Done():
			return open
		}
	}
}

// Close completes the history. It closes neither Options.History nor the Store.
func (d *Driver) Close() error { return d.recorder.Close() }

// Now returns the time of the history.
func (d *Driver) Now() time.Duration { return d.recorder.Now() }
