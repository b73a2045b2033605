package freshpath_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/frontend/clientapi"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// A read of keysPerRead takes ownReadCost of a modelCache's core, or twice that for another owner's keys.
	// One in missInterval also waits fillDelay.
	keysPerRead  = 16
	ownReadCost  = 400 * time.Microsecond
	missInterval = 3
	fillDelay    = time.Millisecond
	pausePeriod  = 60 * time.Millisecond
)

var clientCountFlag = flag.Int("clients", 500, "clients of TestTwiceTheCapacityKeepsGoodput")

// modelCache is a cache with one core, on which its connections take turns.
type modelCache struct {
	env        *environment.Environment
	server     *wire.Server
	ownedSlots keyspace.SlotRange
	stop       func()
	// core is a lock that is held from a read of a socket until the next.
	core chan struct{}
	// lookupLock also charges the core for deferred reads, which follow no read of a socket.
	lookupLock                       chan struct{}
	slowdown, readCount, lookupCount atomic.Int64
	// hasNoUpstream makes every miss wait until it is refused.
	hasNoUpstream atomic.Bool
	// inputCost is the time.Duration of the core that each read of a socket takes, also if its request is refused.
	inputCost atomic.Int64
	// pauseDuration is the time.Duration at the start of each pausePeriod in which the core takes no input.
	pauseDuration atomic.Int64
}

func (c *modelCache) chargeInput() {
	remainingPause := max(0, c.pauseDuration.Load()-time.Now().UnixNano()%int64(pausePeriod))
	time.Sleep(time.Duration(remainingPause + c.inputCost.Load()))
}

func (c *modelCache) answerItems(items []lookup.Item) {
	answer := lookup.Answer{State: lookup.StateAnswered, AsOf: 1, Moment: freshness.NewMoment(c.env.Clock.Now()), Limits: freshness.Limits{Budget: time.Minute}}
	for i := range items {
		items[i].Answer = answer
	}
}

func (c *modelCache) ReadResident(batch *lookup.Batch) bool {
	var cost time.Duration
	for items := range batch.IterateRequests() {
		if len(items) == 0 {
			continue
		}
		cost += ownReadCost
		c.lookupCount.Add(1)
		if !c.ownedSlots.Contains(keyspace.ComputeSlot(items[0].Key)) {
			cost += ownReadCost
		}
		if c.readCount.Add(1)%missInterval != 0 {
			c.answerItems(items)
		}
	}
	c.lookupLock <- struct{}{}
	time.Sleep(cost * time.Duration(max(1, c.slowdown.Load())))
	<-c.lookupLock
	return !lookup.HasPendingItem(batch.Items)
}

func (c *modelCache) ReadPending(ctx context.Context, batch *lookup.Batch) {
	if c.hasNoUpstream.Load() {
		watch.Sleep(ctx, batch.GetTimeout())
		batch.RefusePending("no upstream")
		return
	}
	time.Sleep(fillDelay)
	c.answerItems(batch.Items)
}

func (c *modelCache) startServer(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	listener, err := c.env.Endpoint.Network.Listen(ctx, c.env.Self.RESPAddress)
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() {
		wire.AcceptConnections(ctx, listener, descriptors.NewConnectionLimit(10_000), func(ctx context.Context, accepted net.Conn) {
			socket := &modelSocket{Conn: accepted, ArrivalTimer: accepted.(wire.ArrivalTimer), cache: c, stopped: ctx.Done()}
			defer socket.releaseCore()
			c.server.ServeSocket(ctx, socket)
		})
	})
	c.stop = cancel
	t.Cleanup(serving.Wait)
}

type modelSocket struct {
	net.Conn
	wire.ArrivalTimer
	cache     *modelCache
	stopped   <-chan struct{}
	holdsCore atomic.Bool
}

func (s *modelSocket) releaseCore() {
	if s.holdsCore.Swap(false) {
		<-s.cache.core
	}
}

func (s *modelSocket) Read(data []byte) (int, error) {
	s.releaseCore()
	byteCount, err := s.Conn.Read(data)
	if err == nil {
		select {
		case s.cache.core <- struct{}{}:
			s.holdsCore.Store(true)
			s.cache.chargeInput()
		case <-s.stopped:
			return 0, net.ErrClosed
		}
	}
	return byteCount, err
}

type modelFleet struct {
	t       *testing.T
	network *simnet.Network
	// caches and clients are those of the first of regions.
	modelRegion
	regions []modelRegion
	// tables are read in equal shares.
	tables []string
	random *rand.Rand
	// dialCount counts the connections of all clients, and remoteDialCount those to another region.
	dialCount, remoteDialCount atomic.Int64
}

type modelRegion struct {
	caches  []*modelCache
	clients []*freshpath.Client
}

// modelShape has the counts of each region. Regions are regionDistance apart for each step of their indexes.
type modelShape struct{ regionCount, cacheCount, clientCount int }

const regionDistance = 30 * time.Millisecond

func runWithFleet(t *testing.T, cacheCount, clientCount int, test func(*testing.T, *modelFleet)) {
	runWithRegions(t, modelShape{1, cacheCount, clientCount}, config.Default(), test)
}

func runWithRegions(t *testing.T, shape modelShape, configuration *config.Config, test func(*testing.T, *modelFleet)) {
	runInBubble(t, func(t *testing.T) {
		f := &modelFleet{t: t, tables: []string{"stock"}, random: rand.New(rand.NewPCG(1, 1))}
		network, placement, regionIndexes := simnet.New(), &topology.Map{}, map[string]int{}
		for i := range shape.regionCount * shape.cacheCount {
			node := testenv.NewNode(fmt.Sprint("cache", i), topology.RoleCache)
			node.Region = fmt.Sprint("r", i/shape.cacheCount)
			regionIndexes[node.Name], regionIndexes[node.Region] = i/shape.cacheCount, i/shape.cacheCount
			placement.Nodes = append(placement.Nodes, node)
		}
		network.SetLinks(slices.Collect(maps.Keys(regionIndexes)), func(from, to string) simnet.Link {
			return simnet.Link{Delay: (time.Duration(regionIndexes[from]-regionIndexes[to]) * regionDistance / 2).Abs()}
		})
		f.network = network
		f.regions = make([]modelRegion, shape.regionCount)
		for regionIndex := range f.regions {
			region, name := &f.regions[regionIndex], fmt.Sprint("r", regionIndex)
			for _, assignment := range placement.ListAssignments(name) {
				c := &modelCache{ownedSlots: assignment.Slots}
				c.core, c.lookupLock = make(chan struct{}, 1), make(chan struct{}, 1)
				owner := assignment.Caches[0].Name
				c.env = testenv.New(t, network.NewHost(owner), placement, owner, configuration)
				c.server = clientapi.NewServer(service.New(c.env, c, nil))
				c.startServer(t)
				region.caches = append(region.caches, c)
			}
			host := network.NewHost(name)
			options := freshpath.Options{Addresses: []string{region.caches[0].env.Self.RESPAddress}}
			options.DialContext = func(ctx context.Context, address string) (net.Conn, error) {
				if f.dialCount.Add(1); regionIndexes[strings.TrimSuffix(address, ":3")] != regionIndex {
					f.remoteDialCount.Add(1)
				}
				return host.Dial(ctx, address)
			}
			region.clients = make([]*freshpath.Client, shape.clientCount)
			var dials sync.WaitGroup
			for i := range region.clients {
				dials.Go(func() {
					var err error
					region.clients[i], err = freshpath.Dial(clock.WithClock(t.Context(), clock.NewRuntime()), options)
					assert.NoError(t, err)
				})
			}
			dials.Wait()
			for _, client := range region.clients {
				require.NotNil(t, client)
				defer func() { assert.NoError(t, client.Close()) }()
			}
		}
		f.modelRegion = f.regions[0]
		test(t, f)
	})
}

type loadResult struct {
	// goodput is the rate of answers as a share of the capacity.
	goodput, answeredShare float64
	// p99 and p999 are of the answered reads.
	p99, p999 time.Duration
	// refusalP99 omits the reads of the first second, which are deferred until their queue is known not to drain.
	refusalP99, maxRefusalLatency time.Duration
	// answeredShares is indexed like modelFleet.tables. remoteShare is that of the lookups outside the first region.
	answeredShares []float64
	remoteShare    float64
}

// takeRemoteShare returns the share of the lookups since the last call that were outside the first region.
func (f *modelFleet) takeRemoteShare() float64 {
	var counts [2]float64
	for i, region := range f.regions {
		for _, c := range region.caches {
			counts[min(i, 1)] += float64(c.lookupCount.Swap(0))
		}
	}
	return counts[1] / (counts[0] + counts[1])
}

// offerLoad offers the first region Poisson arrivals at a multiple of its capacity.
func (f *modelFleet) offerLoad(load float64, duration time.Duration) loadResult {
	return f.offerLoadTo(f.modelRegion, load, duration)
}

// offerLoadEverywhere is offerLoad for the caches and clients of all regions.
func (f *modelFleet) offerLoadEverywhere(load float64, duration time.Duration) loadResult {
	var all modelRegion
	for _, region := range f.regions {
		all.caches, all.clients = append(all.caches, region.caches...), append(all.clients, region.clients...)
	}
	return f.offerLoadTo(all, load, duration)
}

func (f *modelFleet) offerLoadTo(region modelRegion, load float64, duration time.Duration) loadResult {
	offeredCounts, answeredShares := make([]float64, len(f.tables)), make([]float64, len(f.tables))
	var mutex sync.Mutex
	var reads sync.WaitGroup
	latencies := map[bool][]time.Duration{}
	var laterRefusals []time.Duration
	readInterval := ownReadCost / time.Duration(len(region.caches))
	for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(time.Duration(f.random.ExpFloat64() * float64(readInterval) / load)) {
		client, choice := region.clients[f.random.IntN(len(region.clients))], f.random.Uint32()
		tableIndex := int(choice) % len(f.tables)
		key := fmt.Sprintf("%s:{%d}", f.tables[tableIndex], choice)
		offeredCounts[tableIndex]++
		reads.Go(func() {
			sentAt := time.Now()
			results, err := client.NewSession().GetMany(context.Background(), slices.Repeat([]string{key}, keysPerRead))
			isAnswered := assert.NoError(f.t, err) && results[0].Err == nil
			mutex.Lock()
			defer mutex.Unlock()
			latencies[isAnswered] = append(latencies[isAnswered], time.Since(sentAt))
			if isAnswered {
				answeredShares[tableIndex]++
			} else if sentAt.Sub(startedAt) >= time.Second {
				laterRefusals = append(laterRefusals, time.Since(sentAt))
			}
		})
	}
	reads.Wait()
	for i, count := range offeredCounts {
		answeredShares[i] /= count
	}
	answers, refusals := latencies[true], latencies[false]
	result := loadResult{
		goodput: float64(len(answers)) / float64(duration/readInterval), answeredShare: float64(len(answers)) / float64(len(answers)+len(refusals)),
		p99: computeQuantile(answers, 0.99), p999: computeQuantile(answers, 0.999),
		refusalP99: computeQuantile(laterRefusals, 0.99), maxRefusalLatency: slices.Max(append(refusals, 0)),
		answeredShares: answeredShares, remoteShare: f.takeRemoteShare(),
	}
	f.t.Logf("load=%v goodput=%.3f answered=%.4f p99=%v p99.9=%v refusal_p99=%v remote=%.3f", load, result.goodput,
		result.answeredShares, result.p99, result.p999, result.refusalP99, result.remoteShare)
	return result
}

func computeQuantile(latencies []time.Duration, quantile float64) time.Duration {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)))]
}

func TestLossOfOneCacheKeepsTheTail(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*modelCache){
		"killed":  func(c *modelCache) { c.stop() },
		"paused":  func(c *modelCache) { c.core <- struct{}{} },
		"cut off": func(c *modelCache) { c.hasNoUpstream.Store(true) },
	} {
		for _, clientCount := range []int{30} {
			t.Run(fmt.Sprintf("%s, %d clients", name, clientCount), func(t *testing.T) {
				runWithFleet(t, 10, clientCount, func(t *testing.T, f *modelFleet) {
					f.offerLoad(0.6, time.Second)
					injectFault(f.caches[1])
					actual := f.offerLoad(0.6, 3*time.Second)
					require.GreaterOrEqual(t, actual.answeredShare, 0.999)
					require.LessOrEqual(t, actual.p999, 50*time.Millisecond)
				})
			})
		}
	}
}

func TestOneSlowCacheKeepsTheTail(t *testing.T) {
	t.Parallel()
	for _, clientCount := range []int{1, 30} {
		runWithFleet(t, 10, clientCount, func(t *testing.T, f *modelFleet) {
			calm := f.offerLoad(0.6, time.Second)
			f.caches[1].slowdown.Store(3)
			f.offerLoad(0.6, 2*time.Second)
			actual := f.offerLoad(0.6, 3*time.Second)
			assert.EqualValues(t, 1, actual.answeredShare)
			assert.LessOrEqual(t, actual.p99, 2*calm.p99)
		})
	}
}

func TestTwiceTheCapacityKeepsGoodput(t *testing.T) {
	t.Parallel()
	for _, clientCount := range []int{1, *clientCountFlag} {
		runWithFleet(t, 2, clientCount, func(t *testing.T, f *modelFleet) {
			calm := f.offerLoad(0.9, 3*time.Second)
			actual := f.offerLoad(2, 20*time.Second)
			assert.GreaterOrEqual(t, actual.goodput, 0.9)
			assert.LessOrEqual(t, actual.p99, 3*calm.p99)
			assert.LessOrEqual(t, actual.refusalP99, 50*time.Millisecond)
			assert.Less(t, actual.maxRefusalLatency, time.Second)
			f.offerLoad(0.9, 2*time.Second)
			assert.EqualValues(t, 1, f.offerLoad(0.9, time.Second).answeredShare)
		})
	}
}
