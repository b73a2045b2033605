package cache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/escalation"
	"github.com/betterfield/freshpath/internal/replication/relay"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/transport/routing"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// monitorInterval separates two checks of the streams' ages. A large cluster doubles it.
const monitorInterval = 50 * time.Millisecond

// maxFrozenDuration is how long into a source outage a full cache keeps its entries instead of admitting new ones.
const maxFrozenDuration = 5 * time.Minute

// sourceClient is the part of escalation.Client that a Cache uses.
type sourceClient interface {
	Run(ctx context.Context) error
	Prepare()
	GetHealth() escalation.Health
	Read(ctx context.Context, batch *lookup.Batch, itemIndexes []int)
	ListBypassCandidates() []stream.Candidate
}

// Cache is the cache role: an environment.Role and a lookup.Reader.
type Cache struct {
	env     *environment.Environment
	pool    *routing.Pool
	source  sourceClient
	relay   *relay.Relay
	metrics *metrics
	layout  atomic.Pointer[layout]
	// awaitsSettings follows that of env, and is cleared only after layout has the cluster's settings.
	awaitsSettings atomic.Bool
	// readStates holds *readState values, and pendingReads holds *pendingRead values.
	readStates, pendingReads sync.Pool
	// sourceHealth is an escalation.Health, at most monitorInterval old.
	sourceHealth atomic.Int32
	outage       outageDetector

	// ctx ends when Run does. Fetches run under it, because they outlive the read that started them.
	ctx            context.Context
	cancel         context.CancelFunc
	goroutineMutex sync.Mutex
	goroutines     sync.WaitGroup
}

// New returns a Cache and registers its services. It follows no stream until Run.
func New(env *environment.Environment) (*Cache, error) {
	return newCache(env, escalation.NewClient(env))
}

func newCache(env *environment.Environment, source sourceClient) (*Cache, error) {
	c := &Cache{env: env, source: source, pool: routing.NewPool(env.Endpoint, wire.ServiceRead, env.Clock)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.relay = relay.New(env, c.pool, source.ListBypassCandidates)
	c.metrics = newMetrics(c)
	c.readStates.New = func() any { return &readState{stripeIndex: c.metrics.assignStripe()} }
	c.pendingReads.New = func() any { return &pendingRead{cache: c} }
	c.awaitsSettings.Store(env.AwaitsSettings.Load())
	first, err := c.buildLayout(&layout{}, env.Config.Load(), env.Topology.Load())
	if err != nil {
		return nil, err
	}
	c.layout.Store(first)
	serving.RegisterReadService(env, stream.NewPublisher(env, c.findRelayFeed), c)
	return c, env.Metrics.Register(c.metrics)
}

// Run implements environment.Role.
func (c *Cache) Run(ctx context.Context) error {
	defer c.stopGoroutines()
	defer c.relay.Stop()
	sourceEnded := make(chan error, 1)
	c.startGoroutine(func() { sourceEnded <- c.source.Run(c.ctx) })
	timer := time.NewTimer(monitorInterval)
	defer timer.Stop()
	for {
		awaitsSettings := c.env.AwaitsSettings.Load()
		configuration, configurationChanged := c.env.Config.Watch()
		placement, placementChanged := c.env.Topology.Watch()
		if err := c.updateLayout(configuration, placement); err != nil {
			return err
		}
		c.awaitsSettings.CompareAndSwap(true, awaitsSettings)
		select {
		case <-ctx.Done():
			return nil
		case err := <-sourceEnded:
			return err
		case <-configurationChanged:
		case <-placementChanged:
		case <-timer.C:
			c.monitorStreams(c.layout.Load())
			timer.Reset(watch.ComputeTickDelay(c.env.Self.Name, min(2, stream.ComputeIntervalFactor(placement)).Multiply(monitorInterval)))
		}
	}
}

// monitorStreams reacts to lag: it measures other upstreams, asks for tokens and opens bypass windows.
func (c *Cache) monitorStreams(current *layout) {
	now, threshold := c.env.Clock.Now(), stream.ComputeEjectionThreshold(current.config)
	base := current.getBaseDataset()
	hasNearInputs := base.hasNearUpstream() && base.tracker.Load().ComputeAge(now) <= threshold
	for _, d := range current.datasets {
		intervals := d.follower.GetIntervals()
		d.surveyUpstreams(intervals, now)
		d.prefersInputs.Store(d.view != nil && d.view.CanEscalate && hasNearInputs && !d.hasNearUpstream())
		// WarningAge leaves time to learn the source's health and get tokens before they are needed.
		if d.tracker.Load().ComputeAge(now) > intervals.WarningAge && d.canEscalate() && len(*d.upstreams.Load()) > 0 {
			c.source.Prepare()
		}
	}
	health, baseAge := c.source.GetHealth(), base.tracker.Load().ComputeAge(now)
	c.sourceHealth.Store(int32(health))
	current.store.isFrozen.Store(health != escalation.HealthCurrent && baseAge > base.getBudget() && baseAge < maxFrozenDuration &&
		current.store.table.GetStatistics().EvictionCount > 0)
	c.outage.observeSource(health, base, baseAge)
	c.relay.Update(base.tracker.Load().Position, health == escalation.HealthCurrent && baseAge > base.follower.GetIntervals().WarningAge)
	c.updateWindows(current, now)
	base.isBypassed.Store(current.isBypassSufficient(now))
}

// startGoroutine runs work, which must end with c.ctx, and reports false once Run has ended.
func (c *Cache) startGoroutine(work func()) bool {
	c.goroutineMutex.Lock()
	defer c.goroutineMutex.Unlock()
	if c.ctx.Err() != nil {
		return false
	}
	c.goroutines.Go(work)
	return true
}

func (c *Cache) stopGoroutines() {
	c.goroutineMutex.Lock()
	c.cancel()
	c.goroutineMutex.Unlock()
	c.goroutines.Wait()
	c.pool.Close()
	c.layout.Load().store.closeTable()
}
