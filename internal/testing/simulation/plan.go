package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// unreachableMaxRate is a cap on escalations far above the keys that any plan reads in a second.
const unreachableMaxRate = 50_000

// plan is what a seed selects before the run starts.
type plan struct {
	shape localcluster.Shape
	// isStandalone applies to a source of one member.
	isStandalone bool
	// promisesText is the start of the cluster's configuration file, and tuningText the rest.
	promisesText, tuningText string
	// regionDelay and localDelay are the one-way delays between regions and inside one.
	regionDelay, localDelay time.Duration
	syncLatency             time.Duration
	// diskBytes is the capacity that each disk reports.
	diskBytes        uint64
	catalog          workload.Catalog
	rates            workload.Rates
	sessionCount     int
	wideReadShare    float64
	pageShare        float64
	usesRedisClients bool
	hasWatches       bool
	commitTimeout    time.Duration
	// faultDuration is the length of the phase with faults, and meanFaultGap the time between two.
	faultDuration, meanFaultGap time.Duration
	// faultKinds is a subset of all kinds, so that some seeds concentrate on a few.
	faultKinds []faultKind
	// maxStall is the longest that a goroutine is preempted at an unlock during the faults.
	maxStall time.Duration
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawDuration returns a log-uniform duration.
func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), random.Float64()))
}

func drawPlan(random *rand.Rand) plan {
	p := plan{
		shape: localcluster.Shape{
			Sources: pickOne(random, 1, 3, 3, 3, 3, 5), Regions: pickOne(random, 1, 1, 2, 2, 3), Shards: pickOne(random, 1, 2, 3),
			Replicas: pickOne(random, 1, 2, 2, 3), Caches: pickOne(random, 1, 2, 2, 3), Views: pickOne(random, 1, 1, 2), Gateways: pickOne(random, 0, 1, 2, 2),
		},
		promisesText: drawPromises(random), tuningText: drawTuning(random),
		regionDelay: time.Duration(pickOne(random, 1, 15, 40)) * time.Millisecond, localDelay: time.Duration(pickOne(random, 0, 100, 2000)) * time.Microsecond,
		syncLatency: time.Duration(pickOne(random, 100, 1000, 8000)) * time.Microsecond, diskBytes: pickOne[uint64](random, 256<<10, 2<<20, 1<<40),
		catalog:      workload.Catalog{StoreCount: pickOne(random, 1, 2, 4, 4), ItemCount: pickOne(random, 38, 64, 100)},
		rates:        workload.Rates{Reads: pickOne(random, 100., 150, 250), Writes: pickOne(random, 10., 30, 80), FeedRows: pickOne(random, 0., 0, 0, 250)},
		sessionCount: pickOne(random, 4, 16, 200), usesRedisClients: random.IntN(3) == 0, wideReadShare: pickOne(random, 0.05, 0.2, 0.6),
		commitTimeout: time.Duration(pickOne(random, 1, 3, 8)) * time.Second,
		faultDuration: 12 * time.Second, meanFaultGap: time.Duration(pickOne(random, 250, 600, 1500)) * time.Millisecond,
	}
	// Most clusters are small, because the cost of a seed grows with the number of streams.
	for maxNodeCount := pickOne(random, 9, 10, 12, 13, 14, 15, 22); p.shape.CountNodes() > maxNodeCount; {
		if count := pickOne(random, &p.shape.Regions, &p.shape.Shards, &p.shape.Replicas, &p.shape.Caches, &p.shape.Views, &p.shape.Gateways); *count > 1 {
			*count--
		}
	}
	for share := pickOne(random, 0.2, 0.5, 1); len(p.faultKinds) == 0; {
		for _, kind := range faultKinds {
			if random.Float64() < share {
				p.faultKinds = append(p.faultKinds, kind)
			}
		}
	}
	// A further draw would change the faults of every seed.
	p.isStandalone, p.shape.KeepsHeads = len(p.faultKinds)%2 == 0, len(p.faultKinds)%3 == 0
	return p
}

// drawPages adds range reads to two seeds of three, and a view with order_by to half of those.
func (p *plan) drawPages(random *rand.Rand) {
	if p.pageShare = pickOne(random, 0, 0.1, 0.3); p.pageShare > 0 && random.IntN(2) == 0 {
		path := "  sales: {tables: [sales], budget: 2s, policy: " + pickOne(random, "refuse", "degrade") + "}\n"
		p.promisesText = "views:\n  " + history.SalesView + strings.Replace(p.promisesText, "paths:\n", "paths:\n"+path, 1)
	}
}

// drawPromises returns budgets that are short enough for a fault to exceed them. It has the card
// view, and each other default view in one seed of three.
func drawPromises(random *rand.Rand) string {
	includeSometimes := func(text string) string { return pickOne(random, text, "", "") }
	return fmt.Sprintf(`paths:
  order_status: {tables: [order], budget: %s, policy: escalate}
  prices: {tables: [price, card], budget: %s, policy: escalate}
  stock_levels: {tables: [stock%s], budget: %s, policy: degrade, max_stale: %s}
  recommendations: {tables: [rec%s], budget: %s, policy: degrade, max_stale: 1h}
%sescalation:
  max_rate: %d
`, pickOne(random, "1s", "2s"), pickOne(random, "1500ms", "5s"),
		includeSometimes(", aisle_stock"), pickOne(random, "1500ms", "3s"), pickOne(random, "4s", "1h"),
		includeSometimes(", sku_sales, best_sellers"), pickOne(random, "3s", "10m"),
		includeSometimes("  open_orders: {tables: [open_orders], budget: 2s, policy: refuse}\n"),
		pickOne(random, 0, 10, 60, 60, 400, unreachableMaxRate))
}

// drawTuning returns the settings on which no promise depends, which may therefore change during a run.
func drawTuning(random *rand.Rand) string {
	return fmt.Sprintf("  max_bypass_bandwidth: %s\ncache: {max_memory: %s}\n",
		pickOne(random, "0", "48KiB", "64MiB", "64MiB"),
		pickOne(random, "64KiB", "128KiB", "8MiB"))
}

func (p *plan) String() string {
	var kindNames []string
	for _, kind := range p.faultKinds {
		kindNames = append(kindNames, kind.name)
	}
	return fmt.Sprintf("shape=%+v region_delay=%v local_delay=%v sync_latency=%v disk_bytes=%d catalog=%+v rates=%+v sessions=%d wide_read_share=%v page_share=%v uses_redis_clients=%v commit_timeout=%v max_stall=%v faults=%v\n%s",
		p.shape, p.regionDelay, p.localDelay, p.syncLatency, p.diskBytes, p.catalog, p.rates, p.sessionCount, p.wideReadShare, p.pageShare, p.usesRedisClients, p.commitTimeout, p.maxStall, kindNames, p.promisesText+p.tuningText)
}
