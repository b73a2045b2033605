package benchmark

import (
	"context"
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

func init() {
	registerCase("visibility", "Time from a commit until a cache shows it to another session.", &visibilityCase{})
}

const (
	probeCount   = 8
	pollInterval = 500 * time.Microsecond
)

type visibilityCase struct{ datasetFlags }

// Run implements Case.
func (c *visibilityCase) Run(ctx context.Context, h *Harness) error {
	_, cache, err := h.startLoadedCache(ctx, c.datasetFlags, ampleMemoryBytes)
	if err != nil {
		return err
	}
	client, err := h.dialClient(ctx, cache, 0)
	if err != nil {
		return err
	}
	load := readLoad{mode: mode{name: "visibility"}, trace: newTrace("zipf", c.Keys), writeRate: c.WriteRate}
	var counts, medians, tails series
	for range h.Runs {
		latencies := newLatencyHistogram()
		err := cache.runTasks(ctx, load, nil, func(ctx context.Context) error {
			watch.Sleep(ctx, h.Warmup)
			var probes errgroup.Group
			parts := make([]*hdrhistogram.Histogram, probeCount)
			for i := range parts {
				parts[i] = newLatencyHistogram()
				probes.Go(func() error { return probeVisibility(ctx, client, fmt.Sprint("price:probe:", i), h.Duration, parts[i]) })
			}
			err := probes.Wait()
			for _, part := range parts {
				latencies.Merge(part)
			}
			return err
		})
		if err != nil {
			return err
		}
		counts = append(counts, float64(latencies.TotalCount()))
		medians, tails = append(medians, float64(latencies.ValueAtPercentile(50))), append(tails, float64(latencies.ValueAtPercentile(99)))
	}
	h.printHeader(fmt.Sprintf("From the call of Commit until a new session reads the resident key's new version, at %d writes/s; median (range)", c.WriteRate),
		"commits", "p50, ms", "p99, ms", "target")
	h.printRow(counts.format(1, 0), medians.format(1000, 1), tails.format(1000, 1), formatVerdict("50", tails.computeMedian() <= 50_000))
	return nil
}

// probeVisibility polls without a floor, so only the cache's stream can bring the new version.
func probeVisibility(ctx context.Context, client *freshpath.Client, key string, duration time.Duration, latencies *hdrhistogram.Histogram) error {
	if _, err := client.NewSession().Get(ctx, key); err != nil {
		return err
	}
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		startedAt := time.Now()
		index, err := client.NewSession().Commit(ctx, freshpath.Set(key, []byte("1")))
		for err == nil {
			var result freshpath.Result
			if result, err = client.NewSession().Get(ctx, key); result.Version >= index {
				break
			}
			time.Sleep(pollInterval)
		}
		if err != nil {
			return err
		}
		if err := latencies.RecordValue(time.Since(startedAt).Microseconds()); err != nil {
			return err
		}
	}
	return nil
}
