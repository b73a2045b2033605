package benchmark

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

func init() {
	registerCase("overload", "Goodput, refusals and stream age of a cache on one core, open loop, up to twice its capacity.", &overloadCase{})
}

const (
	sendInterval = time.Millisecond
	// maxWriteRequests bounds one write of a sender that is behind its schedule.
	maxWriteRequests = 64
	// overloadWarmup covers the time for which a cache tolerates a backlog before it refuses.
	overloadWarmup = 2500 * time.Millisecond
)

type overloadCase struct {
	datasetFlags
	Connections int      `default:"64" help:"Connections. Each sends on schedule, without waiting for replies."`
	Modes       []string `default:"mget,fmget,http" enum:"mget,fmget,http" help:"Kinds of read, of 32 keys each."`
	Depths      []int    `default:"1,16" help:"Requests in flight on each connection in the closed loop that defines the capacity."`
	Factor      float64  `default:"2" help:"Offered load, as a multiple of the capacity."`
}

// Run implements Case.
func (c *overloadCase) Run(ctx context.Context, h *Harness) error {
	d, err := newDataset(c.Keys, c.ValueBytes, c.ValueBytes)
	if err != nil {
		return err
	}
	servers, err := h.startServers(ctx, peerFlags{})
	if err != nil {
		return err
	}
	if err := loadServers(ctx, servers, d); err != nil {
		return err
	}
	h.printHeader(fmt.Sprintf("%v times the capacity; latency counts from the scheduled time; median (range)", c.Factor), "read", "depth", "capacity, thousand requests/s",
		"fresh replies, % of capacity", "refused, % of capacity", "p99 of fresh replies, ms", "p99 of refusals, ms", "highest stream age, ms")
	keyTrace := newTrace("zipf", c.Keys)
	for _, name := range c.Modes {
		selected := map[string]mode{"mget": modeMGet, "fmget": modeFMGet, "http": modeHTTPBatch}[name]
		load := readLoad{mode: selected, batchKeys: 32, connectionCount: c.Connections, trace: keyTrace, writeRate: c.WriteRate}
		for _, depth := range c.Depths {
			if depth > 1 && selected.isHTTP {
				continue
			}
			if err := h.reportOfferedLoad(ctx, servers[0], load, depth, c.Factor); err != nil {
				return err
			}
		}
	}
	return nil
}

// reportOfferedLoad measures the capacity again before each run, because the machine's speed varies.
func (h *Harness) reportOfferedLoad(ctx context.Context, cache *server, load readLoad, depth int, factor float64) error {
	var capacities, fresh, refused, freshLatencies, refusedLatencies, ages series
	for range h.Runs {
		closedLoop := newPipelinedRun(load, 0)
		closedLoop.depth = depth
		if err := closedLoop.measure(ctx, cache, h.Warmup, h.Duration); err != nil {
			return err
		}
		capacityCount := float64(closedLoop.fresh.TotalCount())
		run := newPipelinedRun(load, factor*capacityCount/h.Duration.Seconds())
		if err := run.measure(ctx, cache, overloadWarmup, h.Duration); err != nil {
			return err
		}
		capacities, ages = append(capacities, capacityCount/h.Duration.Seconds()), append(ages, run.maxAgeMilliseconds)
		fresh, refused = append(fresh, 100*float64(run.fresh.TotalCount())/capacityCount), append(refused, 100*float64(run.refused.TotalCount())/capacityCount)
		freshLatencies = append(freshLatencies, float64(run.fresh.ValueAtPercentile(99)))
		refusedLatencies = append(refusedLatencies, float64(run.refused.ValueAtPercentile(99)))
	}
	h.printRow(load.describe(), fmt.Sprint(depth), capacities.format(1000, 0), fresh.format(1, 0), refused.format(1, 0),
		freshLatencies.format(1000, 1), refusedLatencies.format(1000, 1), ages.format(1, 0))
	return nil
}

// pipelinedRun sends requests at a rate or, if that is zero, keeps depth of them in flight on each connection.
type pipelinedRun struct {
	load               readLoad
	depth              int
	requestsPerSecond  float64
	isMeasuring        atomic.Bool
	maxAgeMilliseconds float64

	mutex sync.Mutex
	// fresh and refused hold the latencies in microseconds.
	fresh, refused *hdrhistogram.Histogram
}

type scheduledRequest struct {
	keyIndexes  []uint32
	scheduledAt time.Time
}

func newLatencyHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, time.Hour.Microseconds(), 2)
}

func newPipelinedRun(load readLoad, requestsPerSecond float64) *pipelinedRun {
	return &pipelinedRun{load: load, requestsPerSecond: requestsPerSecond, fresh: newLatencyHistogram(), refused: newLatencyHistogram()}
}

func (r *pipelinedRun) measure(ctx context.Context, cache *server, warmup, duration time.Duration) error {
	runConnection := r.runOpenLoop
	if r.requestsPerSecond == 0 {
		runConnection = r.runClosedLoop
	}
	return cache.runTasks(ctx, r.load, runConnection, func(ctx context.Context) error {
		watch.Sleep(ctx, warmup)
		r.isMeasuring.Store(true)
		defer time.AfterFunc(duration, func() { r.isMeasuring.Store(false) }).Stop()
		for r.isMeasuring.Load() && watch.Sleep(ctx, 100*time.Millisecond) {
			status, err := cache.fetchDocument(ctx, "/v1/status")
			if err != nil {
				return err
			}
			r.maxAgeMilliseconds = max(r.maxAgeMilliseconds, gjson.GetBytes(status, "age_ms").Float())
		}
		return ctx.Err()
	})
}

func (r *pipelinedRun) runClosedLoop(c *connection, isStopped *atomic.Bool) error {
	var output []byte
	return r.verifyReplies(c, func(yield func(scheduledRequest) bool) {
		requests := make([]scheduledRequest, r.depth)
		for !isStopped.Load() {
			output = output[:0]
			for i := range requests {
				requests[i] = scheduledRequest{keyIndexes: r.load.trace.drawKeys(r.load.batchKeys), scheduledAt: time.Now()}
				output = r.load.mode.appendRequest(output, requests[i].keyIndexes)
			}
			_, _ = c.Write(output) // The read of the first reply reports a failure.
			for _, request := range requests {
				if !yield(request) {
					return
				}
			}
		}
	})
}

func (r *pipelinedRun) runOpenLoop(c *connection, isStopped *atomic.Bool) error {
	sent := make(chan scheduledRequest, 1<<15)
	var sender errgroup.Group
	sender.Go(func() error {
		defer close(sent)
		gap := time.Duration(float64(r.load.connectionCount) / r.requestsPerSecond * float64(time.Second))
		var output []byte
		for scheduledAt := time.Now().Add(rand.N(gap + 1)); !isStopped.Load(); {
			if delay := time.Until(scheduledAt); delay > 0 || len(sent)+maxWriteRequests > cap(sent) {
				time.Sleep(max(delay, sendInterval))
				continue
			}
			output = output[:0]
			for count, now := 0, time.Now(); count < maxWriteRequests && !scheduledAt.After(now); count, scheduledAt = count+1, scheduledAt.Add(gap) {
				request := scheduledRequest{keyIndexes: r.load.trace.drawKeys(r.load.batchKeys), scheduledAt: scheduledAt}
				output = r.load.mode.appendRequest(output, request.keyIndexes)
				sent <- request
			}
			if _, err := c.Write(output); err != nil {
				return err
			}
		}
		return nil
	})
	if err := r.verifyReplies(c, func(yield func(scheduledRequest) bool) {
		for request := range sent {
			if !yield(request) {
				return
			}
		}
	}); err != nil {
		return err
	}
	return sender.Wait()
}

func (r *pipelinedRun) verifyReplies(c *connection, requests iter.Seq[scheduledRequest]) error {
	fresh, refused := newLatencyHistogram(), newLatencyHistogram()
	for request := range requests {
		latencies := fresh
		if err := r.load.mode.verifyReply(c, request.keyIndexes); errors.Is(err, errRefused) {
			latencies = refused
		} else if err != nil {
			return err
		}
		if r.isMeasuring.Load() {
			_ = latencies.RecordValue(time.Since(request.scheduledAt).Microseconds())
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.fresh.Merge(fresh)
	r.refused.Merge(refused)
	return nil
}
