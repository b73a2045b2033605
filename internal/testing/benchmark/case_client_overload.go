package benchmark

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

func init() {
	registerCase("client-overload", "Goodput and refusals through the Go client, open loop, up to twice the capacity of a cache on one core.", &clientOverloadCase{})
}

type clientOverloadCase struct {
	datasetFlags
	BatchKeys int       `default:"128" help:"Keys of one GetMany."`
	Callers   int       `default:"8192" help:"Most calls in flight. Further arrivals wait, which counts as latency."`
	Factors   []float64 `default:"0.5,2" help:"Offered loads, as multiples of the closed-loop capacity."`
}

// Run implements Case.
func (c *clientOverloadCase) Run(ctx context.Context, h *Harness) error {
	_, cache, err := h.startLoadedCache(ctx, c.datasetFlags, ampleMemoryBytes)
	if err != nil {
		return err
	}
	dialed, err := h.dialClient(ctx, cache, 0)
	if err != nil {
		return err
	}
	client := contender{nameFreshpath, cache, func() readFunction { return newBufferedRead(dialed, cache.contents) }}
	h.printHeader("Latency counts from the scheduled time; median (range)", "offered load", "capacity, thousand requests/s",
		"fresh replies, % of capacity", "refused, % of capacity", "p99 of fresh replies, ms", "p99 of refusals, ms")
	load := readLoad{mode: mode{name: "GetMany"}, batchKeys: c.BatchKeys, trace: newTrace("zipf", c.Keys), writeRate: c.WriteRate}
	for _, factor := range c.Factors {
		var capacities, fresh, refused, freshLatencies, refusedLatencies series
		for range h.Runs {
			// The client's limit from the previous overload must end first.
			watch.Sleep(ctx, time.Second)
			closedLoop, _, err := h.measureCalls(ctx, client, cache, load, 128)
			if err != nil {
				return err
			}
			capacity := closedLoop.perSecond / float64(c.BatchKeys)
			run := newPipelinedRun(load, factor*capacity)
			if err := cache.runTasks(ctx, load, nil, func(ctx context.Context) error { return c.offerLoad(ctx, client, run, h.Duration) }); err != nil {
				return err
			}
			percentPerRequest := 100 / capacity / h.Duration.Seconds()
			capacities = append(capacities, capacity)
			fresh, refused = append(fresh, percentPerRequest*float64(run.fresh.TotalCount())), append(refused, percentPerRequest*float64(run.refused.TotalCount()))
			freshLatencies = append(freshLatencies, float64(run.fresh.ValueAtPercentile(99)))
			refusedLatencies = append(refusedLatencies, float64(run.refused.ValueAtPercentile(99)))
		}
		h.printRow(fmt.Sprint(factor, "x"), capacities.format(1000, 1), fresh.format(1, 0), refused.format(1, 0), freshLatencies.format(1000, 1), refusedLatencies.format(1000, 1))
	}
	return nil
}

// offerLoad records the requests that end during duration, which follows overloadWarmup.
func (c *clientOverloadCase) offerLoad(ctx context.Context, client contender, run *pipelinedRun, duration time.Duration) error {
	measuredFrom := time.Now().Add(overloadWarmup)
	reads := sync.Pool{New: func() any { return client.newRead() }}
	var callers errgroup.Group
	callers.SetLimit(c.Callers)
	interval := time.Duration(float64(time.Second) / run.requestsPerSecond)
	for next := time.Now(); time.Since(measuredFrom) < duration && ctx.Err() == nil; next = next.Add(interval) {
		if time.Until(next) > 0 {
			watch.Sleep(ctx, sendInterval)
		}
		scheduledAt := next
		callers.Go(func() error {
			read := reads.Get().(readFunction)
			defer reads.Put(read)
			err, latencies := read(context.Background(), run.load.trace.drawKeys(c.BatchKeys)), run.fresh
			if errors.Is(err, freshpath.ErrStale) {
				err, latencies = nil, run.refused
			}
			if elapsed := time.Since(measuredFrom); err != nil || elapsed < 0 || elapsed >= duration {
				return err
			}
			latency := time.Since(scheduledAt)
			run.mutex.Lock()
			defer run.mutex.Unlock()
			return latencies.RecordValue(max(1, latency.Microseconds()))
		})
	}
	return callers.Wait()
}
