package benchmark

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

type storeFlags struct {
	Stores    int `default:"10" help:"Stores of the catalog."`
	StoreKeys int `default:"10000" help:"Base rows of each store."`
	WriteRate int `default:"1000" help:"Writes per second, to keys that are drawn as those of reads."`
}

// loadedStores is a cache with the catalog of the mix.
type loadedStores struct {
	plan     corePlan
	cache    *server
	client   *freshpath.Client
	requests [][]string
	// values holds the rows that requests read. A write stores the same value again.
	values map[string][]byte
}

func (h *Harness) loadStores(ctx context.Context, flags storeFlags) (s *loadedStores, err error) {
	s = &loadedStores{values: map[string][]byte{}}
	if s.plan, err = h.planCores(1); err != nil {
		return nil, err
	}
	shape := localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 1}
	cluster, err := h.startCluster(ctx, shape, "cache: {max_memory: 1GiB}\n", s.plan)
	if err != nil {
		return nil, err
	}
	node := cluster.GetManifest().SelectNodes(topology.RoleCache, "")[0]
	s.cache = &server{name: nameFreshpath, pid: node.PID, address: node.RESPAddress, httpAddress: node.HTTPAddress}
	options := workload.Options{
		Config:  config.Default(),
		Catalog: workload.NewCatalog(flags.Stores*flags.StoreKeys, flags.Stores),
	}
	disconnect, err := workload.NewLocalTarget(cluster.GetManifest()).Connect(ctx, &options, 0)
	if err != nil {
		return nil, err
	}
	defer disconnect()
	driver, err := workload.New(options)
	if err == nil {
		s.client, err = h.dialClient(ctx, s.cache, 0)
	}
	if err != nil {
		return nil, err
	}
	s.requests, err = driver.DrawReads(200_000), driver.LoadCatalog(ctx)
	for batch := range slices.Chunk(s.requests, 200) {
		keys := slices.Concat(batch...)
		results, readErr := s.client.NewSession().GetMany(ctx, keys)
		for i, result := range results {
			if readErr = errors.Join(readErr, result.Err); result.Found {
				s.values[keys[i]] = result.Value
			}
		}
		if err = errors.Join(err, readErr); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// writeDuring calls write at rate while measure runs.
func (s *loadedStores) writeDuring(
	ctx context.Context, rate int, write func(key string, value []byte) error, measure func() error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	var writes errgroup.Group
	writes.Go(func() error {
		var failure atomic.Pointer[error]
		runAtRate(ctx, rate, func(time.Time) {
			key := ""
			for s.values[key] == nil || strings.HasPrefix(key, "card:") {
				key = s.requests[rand.IntN(len(s.requests))][0]
			}
			if err := write(key, s.values[key]); err != nil {
				failure.Store(&err)
			}
		})
		if err := failure.Load(); err != nil {
			return *err
		}
		return nil
	})
	err := measure()
	cancel()
	return errors.Join(err, writes.Wait())
}

func (s *loadedStores) commitValue(key string, value []byte) error {
	_, err := s.client.NewSession().Commit(context.Background(), freshpath.Set(key, value))
	return err
}

// measureCores returns those that this process and a server use during run.
func measureCores(s *server, run func()) (clientCores, serverCores float64) {
	self, other := []int{os.Getpid()}, []int{s.pid}
	clientSeconds, serverSeconds, startedAt := sumCPUSeconds(self), sumCPUSeconds(other), time.Now()
	run()
	seconds := time.Since(startedAt).Seconds()
	return (sumCPUSeconds(self) - clientSeconds) / seconds, (sumCPUSeconds(other) - serverSeconds) / seconds
}
