package benchmark

import (
	"context"
	"fmt"
)

func init() {
	registerCase("churn", "Peak resident memory of a full cache while values of 20 B to 16 KiB are filled, rewritten and evicted.", &churnCase{})
}

type churnCase struct {
	Keys         int   `default:"200000" help:"Number of keys. Their values average 2.4 KB."`
	MaxMemoryMiB int64 `name:"max-memory-mib" default:"128" help:"max_memory of the cache."`
	WriteRate    int   `default:"3000" help:"Keys that get a value of another size each second."`
	Cores        int   `default:"2" help:"Cores of the cache."`
}

// Run implements Case.
func (c *churnCase) Run(ctx context.Context, h *Harness) error {
	d, err := newDataset(c.Keys, minValueBytes, 16<<10)
	if err != nil {
		return err
	}
	plan, err := h.planCores(c.Cores)
	if err != nil {
		return err
	}
	cache, err := h.startFreshpath(ctx, c.MaxMemoryMiB<<20, plan)
	if err != nil {
		return err
	}
	if err := cache.loadDataset(ctx, d); err != nil {
		return err
	}
	limitBytes := uint64(c.MaxMemoryMiB<<20)*5/4 + 100e6
	h.printHeader(fmt.Sprintf("max_memory=%d MiB", c.MaxMemoryMiB), "read", "thousand keys per second", "peak RSS since the start, MB", "target")
	for _, distribution := range []string{"zipf", "uniform"} {
		load := readLoad{mode: modeMGet, batchKeys: 32, connectionCount: 64, trace: newTrace(distribution, c.Keys), writeRate: c.WriteRate}
		results, err := h.runAlternately(1, func(int) (float64, error) {
			result, err := h.measureReads(ctx, cache, load)
			return result.perSecond, err
		})
		if err != nil {
			return err
		}
		used, err := readUsage(cache.pid)
		if err != nil {
			return err
		}
		verdict := formatVerdict(fmt.Sprint("at most ", limitBytes/1e6), used.peakResidentBytes <= limitBytes)
		h.printRow(load.describe(), results[0].format(1000, 0), fmt.Sprint(used.peakResidentBytes/1e6), verdict)
	}
	return nil
}
