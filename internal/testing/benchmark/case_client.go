package benchmark

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/redis/rueidis"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

func init() {
	registerCase("client", "Keys per server and per client CPU second through the Go client, against rueidis with Valkey.", &clientCase{})
}

type clientCase struct {
	datasetFlags
	Callers         int      `default:"256" help:"Goroutines, each with one call in flight."`
	BatchKeys       []int    `default:"1,32" help:"Keys of one call. 1 is Get against GET, and more is GetMany against MGET."`
	Distributions   []string `default:"zipf,uniform" enum:"zipf,uniform,hot" help:"Distributions of keys."`
	LocalCacheBytes int64    `help:"Also measure a Go client with a local cache of this size and a new session for each call."`
}

// readFunction reads keys and verifies their values. It belongs to one goroutine.
type readFunction func(ctx context.Context, keyIndexes []uint32) error

// contender is a client library with its server.
type contender struct {
	name    string
	server  *server
	newRead func() readFunction
}

// Run implements Case.
func (c *clientCase) Run(ctx context.Context, h *Harness) error {
	contenders, err := c.startContenders(ctx, h)
	if err != nil {
		return err
	}
	h.printHeader(fmt.Sprintf("Thousand keys, median (range): %d keys of %d B, %d writes/s, %d callers", c.Keys, c.ValueBytes, c.WriteRate, c.Callers),
		"read", "client", "per second", "per server CPU second", "ratio to rueidis", "per client CPU second", "ratio to rueidis")
	for _, distribution := range c.Distributions {
		keyTrace := newTrace(distribution, c.Keys)
		for _, batchKeys := range c.BatchKeys {
			load := readLoad{mode: mode{name: "keys"}, batchKeys: batchKeys, trace: keyTrace, writeRate: c.WriteRate}
			rates, clientRates := make([]series, len(contenders)), make([]series, len(contenders))
			serverRates, err := h.runAlternately(len(contenders), func(i int) (float64, error) {
				server, client, err := h.measureCalls(ctx, contenders[i], contenders[i].server, load, c.Callers)
				rates[i], clientRates[i] = append(rates[i], server.perSecond), append(clientRates[i], client.perCPUSecond)
				return server.perCPUSecond, err
			})
			if err != nil {
				return err
			}
			for i, measured := range contenders {
				h.printRow(load.describe(), measured.name, rates[i].format(1000, 0), serverRates[i].format(1000, 0), serverRates[i].divideBy(serverRates[0]).format(1, 2),
					clientRates[i].format(1000, 0), clientRates[i].divideBy(clientRates[0]).format(1, 2))
			}
		}
	}
	return nil
}

// startContenders returns rueidis first. Both servers run on the same core, and take the writes themselves.
func (c *clientCase) startContenders(ctx context.Context, h *Harness) ([]contender, error) {
	d, err := newDataset(c.Keys, c.ValueBytes, c.ValueBytes)
	if err != nil {
		return nil, err
	}
	plan, err := h.planCores(1)
	if err != nil {
		return nil, err
	}
	valkey, err := h.startPeer(ctx, "valkey", plan.server)
	if err != nil {
		return nil, err
	}
	_, cache, err := h.startSingleCache(ctx, ampleMemoryBytes, plan)
	if err != nil {
		return nil, err
	}
	if err := loadServers(ctx, []*server{valkey, cache}, d); err != nil {
		return nil, err
	}
	peerClient, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{valkey.address}, DisableCache: true, ForceSingleClient: true, PipelineMultiplex: -1})
	if err != nil {
		return nil, err
	}
	h.addCleanup(peerClient.Close)
	contenders := []contender{{"rueidis", valkey, func() readFunction { return newRueidisRead(peerClient, valkey.contents) }}}
	for _, localCacheBytes := range []int64{0, c.LocalCacheBytes}[:1+min(1, max(0, c.LocalCacheBytes))] {
		next, err := h.dialContender(ctx, cache, localCacheBytes)
		if err != nil {
			return nil, err
		}
		contenders = append(contenders, next)
	}
	return contenders, nil
}

// startSingleCache starts three source nodes, a replica, and one cache on plan.server.
func (h *Harness) startSingleCache(ctx context.Context, maxMemoryBytes int64, plan corePlan) (*localcluster.Cluster, *server, error) {
	configuration := fmt.Sprintf("paths:\n  prices: {tables: [price], budget: %v, policy: escalate}\ncache:\n  max_memory: %d\n", budget, maxMemoryBytes)
	cluster, err := h.startCluster(ctx, localcluster.Shape{Sources: 3, Regions: 1, Shards: 1, Replicas: 1, Caches: 1}, configuration, plan)
	if err != nil {
		return nil, nil, err
	}
	cache := cluster.GetManifest().SelectNodes(topology.RoleCache, "")[0]
	return cluster, &server{name: nameFreshpath, pid: cache.PID, address: cache.RESPAddress, writeAddress: cache.RESPAddress, httpAddress: cache.HTTPAddress}, nil
}

func (h *Harness) dialClient(ctx context.Context, cache *server, localCacheBytes int64) (*freshpath.Client, error) {
	client, err := freshpath.Dial(ctx, freshpath.Options{Addresses: []string{cache.address}, LocalCacheBytes: localCacheBytes})
	if err == nil {
		h.addCleanup(func() { _ = client.Close() })
	}
	return client, err
}

func (h *Harness) dialContender(ctx context.Context, cache *server, localCacheBytes int64) (contender, error) {
	client, err := h.dialClient(ctx, cache, localCacheBytes)
	name := nameFreshpath
	if localCacheBytes > 0 {
		name += " with local cache"
	}
	return contender{name, cache, func() readFunction { return newClientRead(client, cache.contents, localCacheBytes > 0) }}, err
}

// formatKeys returns the keys as strings that share one allocation.
func formatKeys(keys []string, keyIndexes []uint32) []string {
	text := make([]byte, 0, 32*keyBytes)
	for _, keyIndex := range keyIndexes {
		text = appendKey(text, keyIndex)
	}
	keys = keys[:0]
	for joined := string(text); joined != ""; joined = joined[keyBytes:] {
		keys = append(keys, joined[:keyBytes])
	}
	return keys
}

func newClientRead(client *freshpath.Client, expected *contents, renewsSession bool) readFunction {
	session := client.NewSession()
	var keys []string
	return func(ctx context.Context, keyIndexes []uint32) error {
		keys = formatKeys(keys, keyIndexes)
		if renewsSession {
			session = client.NewSession()
		}
		if len(keys) == 1 {
			result, err := session.Get(ctx, keys[0])
			if err != nil {
				return err
			}
			return expected.verifyValue(keyIndexes[0], result.Value)
		}
		results, err := session.GetMany(ctx, keys)
		return cmp.Or(err, verifyResults(expected, keyIndexes, results))
	}
}

// newBufferedRead reads without garbage, so that the generator can offer more than a cache answers.
func newBufferedRead(client *freshpath.Client, expected *contents) readFunction {
	session := client.NewSession()
	var keys []string
	var buffer freshpath.Buffer
	return func(ctx context.Context, keyIndexes []uint32) error {
		keys = formatKeys(keys, keyIndexes)
		results, err := session.GetManyInto(ctx, &buffer, keys)
		return cmp.Or(err, verifyResults(expected, keyIndexes, results))
	}
}

func verifyResults(expected *contents, keyIndexes []uint32, results []freshpath.Result) (err error) {
	for i := 0; i < len(results) && err == nil; i++ {
		if err = results[i].Err; err == nil {
			err = expected.verifyValue(keyIndexes[i], results[i].Value)
		}
	}
	return err
}

func newRueidisRead(client rueidis.Client, expected *contents) readFunction {
	var keys []string
	return func(ctx context.Context, keyIndexes []uint32) error {
		if keys = formatKeys(keys, keyIndexes); len(keys) == 1 {
			value, err := client.Do(ctx, client.B().Get().Key(keys[0]).Build()).AsBytes()
			return cmp.Or(err, expected.verifyValue(keyIndexes[0], value))
		}
		replies, err := client.Do(ctx, client.B().Mget().Key(keys...).Build()).ToArray()
		for i := 0; i < len(replies) && err == nil; i++ {
			value, valueErr := replies[i].AsBytes()
			err = cmp.Or(valueErr, expected.verifyValue(keyIndexes[i], value))
		}
		return err
	}
}

// measureCalls saturates c, closed loop, and relates the keys to the CPU time of measured and of this
// process. A refusal fails the run.
func (h *Harness) measureCalls(ctx context.Context, c contender, measured *server, load readLoad, callerCount int) (serverResult, clientResult throughput, err error) {
	type paddedCount struct {
		atomic.Int64
		_ [120]byte
	}
	keyCounts := make([]paddedCount, callerCount)
	countKeys := func() (total int64) {
		for i := range keyCounts {
			total += keyCounts[i].Load()
		}
		return total
	}
	err = c.server.runTasks(ctx, load, nil, func(ctx context.Context) error {
		var isStopped atomic.Bool
		var callers, meters errgroup.Group
		for i := range keyCounts {
			callers.Go(func() (err error) {
				for read := c.newRead(); err == nil && !isStopped.Load(); keyCounts[i].Add(int64(load.batchKeys)) {
					err = read(context.Background(), load.trace.drawKeys(load.batchKeys))
				}
				return err
			})
		}
		// The client opens its connection, and fills its local cache, before the warm-up.
		watch.Sleep(ctx, h.Warmup)
		meters.Go(func() (err error) {
			clientResult, err = h.measureThroughput(ctx, &server{pid: os.Getpid()}, "", countKeys)
			return err
		})
		serverResult, err = h.measureThroughput(ctx, measured, fmt.Sprintf("client-%d-%s", load.batchKeys, load.trace.name), countKeys)
		err = cmp.Or(err, meters.Wait())
		isStopped.Store(true)
		return cmp.Or(callers.Wait(), err)
	})
	return serverResult, clientResult, err
}
