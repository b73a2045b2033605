package benchmark

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

func init() {
	registerCase("scaling", "The rate of one cache process on several cores, against its rate on one.", &scalingCase{})
}

// scalingTarget is the least share of linear growth: 6.5 times on 8 cores.
const scalingTarget = 6.5 / 8

// minBusyShare is the share of its single core below which a cache was not the bottleneck.
const minBusyShare = 0.8

type scalingCase struct {
	datasetFlags
	Cores              int      `default:"8" help:"Cores of the cache. Give the generator twice as many with --generator-cores."`
	ConnectionsPerCore int      `default:"64" help:"Connections for each core of the cache."`
	BatchKeys          int      `default:"32" help:"Keys of one MGET."`
	Distributions      []string `default:"zipf,uniform,hot" enum:"zipf,uniform,hot" help:"Distributions of keys; in hot, one key takes half of the reads and writes."`
}

// Run implements Case.
func (c *scalingCase) Run(ctx context.Context, h *Harness) error {
	d, err := newDataset(c.Keys, c.ValueBytes, c.ValueBytes)
	if err != nil {
		return err
	}
	plan, err := h.planCores(c.Cores)
	if err != nil {
		return err
	}
	cache, err := h.startFreshpath(ctx, ampleMemoryBytes, plan)
	if err != nil {
		return err
	}
	if err := cache.loadDataset(ctx, d); err != nil {
		return err
	}
	h.printHeader("Thousand keys per second, median (range)", "read", "1 core", fmt.Sprint(c.Cores, " cores"), "cores busy", "generator cores busy", "ratio", "target")
	for _, distribution := range c.Distributions {
		load := readLoad{mode: modeMGet, batchKeys: c.BatchKeys, trace: newTrace(distribution, c.Keys), writeRate: c.WriteRate}
		var busyCores, generatorCores series
		results, err := h.runAlternately(2, func(i int) (float64, error) {
			cores := []coreSet{plan.server[:1], plan.server}[i]
			if err := cache.moveToCores(ctx, cores); err != nil {
				return 0, err
			}
			load.connectionCount = c.ConnectionsPerCore * len(cores)
			result, err := h.measureReads(ctx, cache, load)
			if busyShare := result.perSecond / result.perCPUSecond; err == nil && i == 0 && busyShare < minBusyShare {
				err = fmt.Errorf("the cache used %.0f%% of core %s, which inflates the ratio: stop other work on that core", 100*busyShare, cores)
			}
			if i == 1 {
				busyCores, generatorCores = append(busyCores, result.perSecond/result.perCPUSecond), append(generatorCores, result.generatorCores)
			}
			return result.perSecond, err
		})
		if err != nil {
			return err
		}
		ratios := results[1].divideBy(results[0])
		h.printRow(load.describe(), results[0].format(1000, 0), results[1].format(1000, 0), busyCores.format(1, 1), generatorCores.format(1, 1),
			ratios.format(1, 2), formatTarget(ratios, scalingTarget*float64(c.Cores)))
	}
	return nil
}

// moveToCores pins a cache, and waits until its runtime has adjusted GOMAXPROCS, which takes up to a second.
func (s *server) moveToCores(ctx context.Context, cores coreSet) error {
	if err := pinProcess(s.pid, cores); err != nil {
		return err
	}
	expectedLine := fmt.Sprintf("\ngo_sched_gomaxprocs_threads %d\n", len(cores))
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline) && watch.Sleep(ctx, 50*time.Millisecond); {
		if metrics, err := s.fetchDocument(ctx, "/metrics"); err != nil || strings.Contains(string(metrics), expectedLine) {
			return err
		}
	}
	return fmt.Errorf("the cache did not reach GOMAXPROCS=%d within %v", len(cores), startTimeout)
}
