package benchmark

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func init() {
	registerCase("stamps", "Held-back against newest-index stamps, on sessions that cross shards with no think time.", &stampsCase{})
}

// newestStampBudget makes a cache stamp with its newest watermark, because the held-back one would
// cost more than a quarter of it.
const newestStampBudget = 390 * time.Millisecond

type stampsCase struct {
	Keys      int `default:"200000" help:"Number of keys."`
	Shards    int `default:"4" help:"Shards, each with one replica and one cache."`
	Sessions  int `default:"16" help:"Sessions, each with one read in flight."`
	WriteRate int `default:"10000" help:"Keys that are rewritten each second, in the distribution of the reads."`
}

// sessionTotals describes the reads of one run.
type sessionTotals struct {
	mutex                         sync.Mutex
	latencies                     *hdrhistogram.Histogram
	ageMilliseconds, refusedCount int
}

// Run implements Case.
func (c *stampsCase) Run(ctx context.Context, h *Harness) error {
	d, err := newDataset(c.Keys, 100, 100)
	if err != nil {
		return err
	}
	plan, err := h.planCores(2)
	if err != nil {
		return err
	}
	caches, err := h.startCaches(ctx, localcluster.Shape{Sources: 3, Regions: 1, Shards: c.Shards, Replicas: 1, Caches: 1}, ampleMemoryBytes, plan)
	if err != nil {
		return err
	}
	if err := caches[0].loadDataset(ctx, d); err != nil {
		return err
	}
	h.printHeader("FGET with AFTER on each key's owner; median (range)", "keys", "stamp", "thousand reads/s", "p99, ms", "p99.9, ms", "mean age_ms", "refused")
	for _, distribution := range []string{"zipf", "uniform"} {
		keyTrace := newTrace(distribution, c.Keys)
		var figures [2][4]series
		rates, err := h.runAlternately(2, func(i int) (float64, error) {
			totals, err := c.runSessions(ctx, caches, keyTrace, []time.Duration{budget, newestStampBudget}[i], h.Duration)
			readCount := float64(totals.latencies.TotalCount())
			for column, figure := range []float64{
				float64(totals.latencies.ValueAtPercentile(99)) / 1000, float64(totals.latencies.ValueAtPercentile(99.9)) / 1000,
				float64(totals.ageMilliseconds) / readCount, float64(totals.refusedCount),
			} {
				figures[i][column] = append(figures[i][column], figure)
			}
			return readCount / h.Duration.Seconds(), err
		})
		if err != nil {
			return err
		}
		for i, name := range []string{"held back", "newest"} {
			h.printRow(distribution, name, rates[i].format(1000, 0), figures[i][0].format(1, 2), figures[i][1].format(1, 2), figures[i][2].format(1, 0), figures[i][3].format(1, 0))
		}
	}
	return nil
}

func (c *stampsCase) runSessions(ctx context.Context, caches []*server, keyTrace trace, readBudget, duration time.Duration) (*sessionTotals, error) {
	totals := &sessionTotals{latencies: newLatencyHistogram()}
	return totals, caches[0].runTasks(ctx, readLoad{trace: keyTrace, writeRate: c.WriteRate}, nil, func(ctx context.Context) error {
		sessions, ctx := errgroup.WithContext(ctx)
		deadline := time.Now().Add(duration)
		for range c.Sessions {
			connections := make([]*connection, len(caches))
			for i := range connections {
				var err error
				if connections[i], err = caches[0].dialConnection(ctx, caches[i].address, maxReadBufferBytes); err != nil {
					return err
				}
			}
			sessions.Go(func() error { return totals.runSession(connections, keyTrace, readBudget, deadline) })
		}
		return sessions.Wait()
	})
}

// runSession reads one key after another. connections has one for each shard, in slot order.
func (t *sessionTotals) runSession(connections []*connection, keyTrace trace, readBudget time.Duration, deadline time.Time) error {
	var shards []keyspace.SlotRange
	for i := range connections {
		shards = append(shards, keyspace.AllSlots.GetPart(i, len(connections)))
	}
	for floor, startedAt := 0, time.Now(); startedAt.Before(deadline); startedAt = time.Now() {
		keyIndex := keyTrace.drawKeys(1)[0]
		key := appendKey(nil, keyIndex)
		c := connections[slices.IndexFunc(shards, func(slots keyspace.SlotRange) bool { return slots.Contains(keyspace.ComputeSlot(key)) })]
		if _, err := fmt.Fprintf(c, "FGET %s AFTER %d BUDGET %d\r\n", key, floor, readBudget.Milliseconds()); err != nil {
			return err
		}
		err := c.verifyResult(keyIndex)
		isRefused, asOf := errors.Is(err, errRefused), c.stamp[1]
		switch {
		case isRefused:
		case err != nil:
			return err
		case asOf < floor:
			return fmt.Errorf("key=%s: as_of=%d is below the floor=%d", key, asOf, floor)
		}
		floor = max(floor, asOf)
		t.recordRead(time.Since(startedAt), c.stamp[2], isRefused)
	}
	return nil
}

func (t *sessionTotals) recordRead(latency time.Duration, ageMilliseconds int, isRefused bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_ = t.latencies.RecordValue(latency.Microseconds())
	t.ageMilliseconds += ageMilliseconds
	if isRefused {
		t.refusedCount++
	}
}
