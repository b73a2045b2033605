package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// The peak, which Options.Scale multiplies.
const (
	peakReadRate  = 100_000
	peakWriteRate = 30_000
	peakKeyCount  = 1_000_000
	peakFeedRate  = 100_000
	// peakResidentCount is the number of entries that all caches together hold before an outage.
	peakResidentCount = 500_000
)

const (
	storeCount     = 100
	minKeyCount    = 20_000
	keysPerRequest = 10
	// A fleet has ten stores for each cache of a region.
	storesPerShard, minKeysPerShard = 100, 20_000
	// minFleetShardCount lets runFleet lose the replicas of three shards.
	minFleetShardCount = 3
	// defaultCapShare is max_rate as a share of the keys read per second.
	defaultCapShare = 0.025
	// cachedShare is the share of the data that the caches of one region hold.
	cachedShare = 0.25
	// entryOverheadBytes is a cache entry's header and its share of the index.
	entryOverheadBytes = 40
)

// roundTrips are those of r1-r2, r1-r3 and r2-r3.
var roundTrips = []time.Duration{30 * time.Millisecond, 60 * time.Millisecond, 80 * time.Millisecond}

// Options configure Run. Name, Scale and Output are required.
type Options struct {
	Name string
	// Scale multiplies the peak's rates and keys.
	Scale float64
	// ReadRate, WriteRate, KeyCount and MaxRate replace the scaled values unless they are zero.
	ReadRate, WriteRate float64
	KeyCount, MaxRate   int
	// Duration replaces that of the scenario's main phase unless it is zero.
	Duration time.Duration
	Seed     uint64
	// CoreCount, unless it is zero, pins the nodes to that many CPUs and the generator to the others. Without
	// ReadRate and WriteRate the load is then 90% of the capacity, which the run measures first.
	CoreCount int
	// GatewayCount, for each region, replaces the scenario's unless it is zero.
	GatewayCount int
	// FleetShardCount replaces that of a fleet scenario unless it is zero.
	FleetShardCount int
	// OmitsRegionDelay leaves the regions at loopback distance.
	OmitsRegionDelay bool
	// Directory keeps the logs, the history and the profiles. Otherwise a temporary one is used.
	Directory    string
	TimelineFile string
	// TakesProfiles writes CPU profiles of the nodes and of this process to Directory.
	TakesProfiles bool
	// SkipsCheck leaves the history in Directory, for `freshpath check`.
	SkipsCheck bool
	// ValkeyExecutable, if set, has Valkey cache-aside serve the reads in place of the caches.
	ValkeyExecutable string
	// FaketimeLibrary is the libfaketime.so.1 that steps the wall clocks of Valkey.
	FaketimeLibrary string
	// BasePort is the first port. Zero finds free ones.
	BasePort int
	// Executable is the freshpath binary.
	Executable string
	Output     io.Writer

	isFleet bool
}

func (o *Options) validate() error {
	switch {
	case !(o.Scale > 0):
		return fmt.Errorf("--scale=%v must be positive", o.Scale)
	case o.Duration < 0 || o.KeyCount < 0 || o.MaxRate < 0 || o.CoreCount < 0:
		return fmt.Errorf("--duration=%v, --keys=%d, --max-rate=%d and --cores=%d must not be negative", o.Duration, o.KeyCount, o.MaxRate, o.CoreCount)
	case o.FleetShardCount != 0 && (!o.isFleet || o.FleetShardCount < minFleetShardCount):
		return fmt.Errorf("--shards=%d needs a fleet scenario, and must be at least %d", o.FleetShardCount, minFleetShardCount)
	case o.FaketimeLibrary != "" && o.ValkeyExecutable == "":
		return errors.New("--faketime needs --valkey")
	case o.TakesProfiles && o.Directory == "":
		return errors.New("--profile needs --dir")
	}
	return o.computeRates().Validate()
}

func (o *Options) computeRates() workload.Rates {
	return workload.Rates{Reads: cmp.Or(o.ReadRate, peakReadRate*o.Scale), Writes: cmp.Or(o.WriteRate, peakWriteRate*o.Scale)}
}

func (o *Options) computeCatalog() workload.Catalog {
	if o.isFleet {
		shardCount := cmp.Or(o.FleetShardCount, localcluster.FleetShape().Shards)
		return workload.NewCatalog(cmp.Or(o.KeyCount, max(shardCount*minKeysPerShard, int(peakKeyCount*o.Scale))), shardCount*storesPerShard)
	}
	return workload.NewCatalog(cmp.Or(o.KeyCount, max(minKeyCount, int(peakKeyCount*o.Scale))), storeCount)
}

// setup is how a scenario's cluster differs from the default.
type setup struct {
	// shape replaces those counts of the default shape that it sets.
	shape                                      localcluster.Shape
	capShare                                   float64
	hasNoBypass, hasSmallBypass, hasSmallDisks bool
	// isFleet selects localcluster.FleetShape, with storesPerShard.
	isFleet                                 bool
	hotStoreShare, wideReadShare, pageShare float64
	// coreCount is the default of Options.CoreCount.
	coreCount int
	// clientCount is the workload.Target.ClientCount.
	clientCount int
	// hasOneClientRegion puts the whole load on the first region.
	hasOneClientRegion bool
}

func (s setup) computeShape(options *Options) localcluster.Shape {
	shape := localcluster.DefaultShape()
	if s.isFleet {
		shape = localcluster.FleetShape()
		if count := options.FleetShardCount; count != 0 {
			shape.Shards, shape.ExtraReplicas, shape.Views = count, shape.ExtraReplicas*count/shape.Shards, max(2, shape.Views*count/shape.Shards)
		}
	}
	shape.Sources, shape.Regions = cmp.Or(s.shape.Sources, shape.Sources), cmp.Or(s.shape.Regions, shape.Regions)
	shape.Shards, shape.Replicas = cmp.Or(s.shape.Shards, shape.Shards), cmp.Or(s.shape.Replicas, shape.Replicas)
	shape.Caches, shape.Gateways = cmp.Or(s.shape.Caches, shape.Caches), cmp.Or(options.GatewayCount, s.shape.Gateways, shape.Gateways)
	return shape
}

// computeDiskBytes returns zero for the size of the real disk.
func (s setup) computeDiskBytes(options *Options) uint64 {
	if !s.hasSmallDisks {
		return 0
	}
	return smallDiskFactor * uint64(options.computeCatalog().ComputeBytes())
}

// formatConfig returns the configuration file of the scenario's cluster.
func (s setup) formatConfig(options *Options) string {
	escalation := config.Default().Escalation
	if s.hasNoBypass {
		escalation.MaxBypassBandwidth = 0
	} else if s.hasSmallBypass {
		escalation.MaxBypassBandwidth = int64(bypassBytesPerWrite * options.computeRates().Writes)
	}
	// Each source member needs a token for each of the caches.
	maxRate := max(100, int(options.computeRates().Reads*keysPerRequest*cmp.Or(s.capShare, defaultCapShare)))
	return fmt.Sprintf("escalation: {max_rate: %d, max_bypass_bandwidth: %d}\ncache: {max_memory: %d}\n",
		cmp.Or(options.MaxRate, maxRate), escalation.MaxBypassBandwidth, computeRegionCacheBytes(options)/int64(s.computeShape(options).Caches))
}

// computeRegionCacheBytes returns the memory that holds cachedShare of the base rows and cards.
func computeRegionCacheBytes(options *Options) int64 {
	catalog := options.computeCatalog()
	rowCount := catalog.CountKeys() + catalog.StoreCount*catalog.ItemCount
	return int64(cachedShare * float64(catalog.ComputeBytes()+int64(rowCount)*entryOverheadBytes))
}
