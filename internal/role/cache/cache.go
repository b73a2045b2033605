package cache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/protocol/threads"
	"github.com/betterfield/freshpath/internal/replication/escalation"
	"github.com/betterfield/freshpath/internal/replication/hotkeys"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// settingsPollInterval is how soon a starting cache notices that its settings are confirmed.
const settingsPollInterval = 10 * time.Millisecond

// sourceClient is the part of escalation.Client that a Cache uses.
type sourceClient interface {
	Run(ctx context.Context) error
	FindRefusal(path *config.Path) (code lookup.Code, reason string)
	Read(ctx context.Context, batch *lookup.Batch, itemIndexes []int)
	LacksQuorum() bool
	ProbeQuorum()
}

// Cache is the cache role: an environment.Role and a lookup.Reader.
type Cache struct {
	env     *environment.Environment
	pool    *routing.Pool
	source  sourceClient
	metrics *metrics
	layout  atomic.Pointer[layout]
	// awaitsSettings follows that of env, and is cleared only after layout has the cluster's settings.
	awaitsSettings atomic.Bool
	// warmedScope is that of the last warm-up. scopeChanges wakes keepWarm.
	warmedScope  atomic.Pointer[warmupScope]
	scopeChanges chan struct{}
	// earlierKeys is what the cache held before its base dataset was replaced, until the next checkpoint is due.
	earlierKeys atomic.Pointer[hotkeys.List]
	// readStates holds *readState values.
	readStates   sync.Pool
	pendingReads prefetch.Pool[pendingRead]
	// computations bounds the workers that compute rows, so that streams and other reads keep a processor.
	computations   *semaphore.Weighted
	largeFills     *largeFills
	partitionLoads *partitionLoads
	watches        *watchRegistry

	// ctx ends when Run does. Fetches run under it, because several reads can share one.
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
	c.metrics, c.computations = newMetrics(c), semaphore.NewWeighted(int64(max(1, threads.Expand()-1)))
	c.largeFills, c.partitionLoads = newLargeFills(env), newPartitionLoads(env)
	c.watches = newWatchRegistry()
	c.watches.registerMetrics(env.Metrics)
	c.readStates.New = func() any { return &readState{stripeIndex: c.metrics.assignStripe()} }
	c.awaitsSettings.Store(env.AwaitsSettings.Load())
	settings := env.SettingsVersion.Load()
	first, err := c.buildLayout(&layout{}, env.Config.Load(), env.Topology.Load(), settings)
	if err != nil {
		return nil, err
	}
	c.layout.Store(first)
	c.scopeChanges = make(chan struct{}, 1)
	c.warmedScope.Store(&warmupScope{})
	hotkeys.RegisterCache(env, c.listHotKeys)
	serving.RegisterReadService(env, stream.NewPublisher(stream.PublisherOptions{
		Name: env.Self.Name, Clock: env.Clock, Validity: &env.Validity, FindFeed: c.findStatusFeed,
	}), c)
	return c, env.Metrics.Register(c.metrics)
}

// Run implements environment.Role.
func (c *Cache) Run(ctx context.Context) error {
	defer c.stopGoroutines()
	c.startGoroutine(c.keepWarm)
	sourceEnded := make(chan error, 1)
	c.startGoroutine(func() { sourceEnded <- c.source.Run(c.ctx) })
	for {
		// A suspension sets the flag and then stores the configuration.
		_, configurationChanged := c.env.Config.Watch()
		// In this order, the configuration is no older than settings.
		settings, settingsChanged := c.env.SettingsVersion.Watch()
		awaitsSettings := c.env.AwaitsSettings.Load()
		placement, placementChanged := c.env.Topology.Watch()
		if err := c.updateLayout(c.env.Config.Load(), placement, settings); err != nil {
			return err
		}
		c.awaitsSettings.Store(awaitsSettings)
		var pollDue <-chan time.Time
		if awaitsSettings {
			pollDue = time.After(settingsPollInterval)
		}
		select {
		case <-pollDue:
		case <-ctx.Done():
			return nil
		case err := <-sourceEnded:
			return err
		case <-configurationChanged:
		case <-placementChanged:
		case <-settingsChanged:
		}
	}
}

// startWork runs a part of a read on another goroutine, even after Run has ended, because every read must complete.
func (c *Cache) startWork(work func()) {
	if !c.startGoroutine(work) {
		go work()
	}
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
	c.largeFills.pool.Close()
	c.partitionLoads.pool.Close()
	c.layout.Load().store.Close()
}
