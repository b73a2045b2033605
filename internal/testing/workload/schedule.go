package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// Each region has its own streams, so that one whose requests hang does not delay the others.
	// readStreamCount splits a region's reads, because one goroutine cannot dispatch a peak.
	readStreamCount = 2
	// A stream has at most baseWorkerCount requests in flight, or inFlightDuration of its arrivals if
	// that is more. Without this bound a stall of the generator feeds itself (journal/load-generator.md).
	baseWorkerCount     = 2048
	feedBaseWorkerCount = 64
	inFlightDuration    = 500 * time.Millisecond
	// queueFactor times the base count of arrivals wait for a worker, which counts as latency. Further
	// ones, and those that have waited for maxQueueDuration, are dropped and count as refused.
	queueFactor      = 4
	maxQueueDuration = 3 * time.Second
	// maxArrivalGap bounds the time until a stream notices a change of its rate.
	maxArrivalGap = 50 * time.Millisecond
)

// stream is a Poisson process of one kind of request.
type stream struct {
	regionIndex     int
	computeRate     func(*Rates) float64
	baseWorkerCount int
	// plan draws a request and returns its series. It is all that a dropped arrival executes.
	plan    func(*worker) (seriesIndex int)
	execute func(*worker, context.Context)
}

func (d *Driver) listStreams() (streams []stream) {
	regionCount := d.options.Store.CountRegions()
	for regionIndex := range regionCount {
		addStream := func(computeTotalRate func(*Rates) float64, workerCount int, plan func(*worker) int, execute func(*worker, context.Context)) {
			computeRate := func(r *Rates) float64 { return computeTotalRate(r) / float64(regionCount) }
			streams = append(streams, stream{regionIndex, computeRate, workerCount, plan, execute})
		}
		addStream(func(r *Rates) float64 { return r.Writes }, baseWorkerCount, (*worker).planWrite, (*worker).executeWrite)
		addStream(func(r *Rates) float64 { return r.FeedRows / feedRowCount }, feedBaseWorkerCount, (*worker).planFeed, (*worker).executeFeed)
		for range readStreamCount {
			addStream(func(r *Rates) float64 { return (r.Reads - r.computeOwnReadRate()) / readStreamCount }, baseWorkerCount, (*worker).planRead, (*worker).executeRead)
		}
		if len(d.aggregates) > 0 {
			addStream(func(r *Rates) float64 { return r.Reads * aggregateShare }, baseWorkerCount, (*worker).planAggregateRead, (*worker).executeRead)
		}
	}
	// The first region's client has the hot batch.
	return append(streams,
		stream{0, func(r *Rates) float64 { return r.HotBatchReads }, baseWorkerCount, (*worker).planHotRead, (*worker).executeRead},
		stream{0, func(r *Rates) float64 { return r.HotKeyWrites * HotBatchKeyCount / hotWriteKeyCount }, baseWorkerCount, (*worker).planHotWrite, (*worker).executeHotWrite})
}

// arrival determines one request.
type arrival struct {
	scheduledAt time.Duration
	seed        uint64
}

// scheduleStream dispatches the arrivals from start until d.arrivalsEndAt, and waits for their requests. A
// scheduler that falls behind keeps the scheduled times, so its delay counts as latency.
func (d *Driver) scheduleStream(ctx context.Context, s stream, random *rand.Rand, start time.Duration) {
	pool := workerPool{driver: d, stream: s, ctx: ctx, dropper: d.newWorker(0, s.regionIndex)}
	defer pool.close()
	now := start
	for next := start; ctx.Err() == nil; {
		// The distribution has no memory, so cutting a long gap short and drawing again keeps the rate.
		rate := s.computeRate(d.rates.Load())
		gap := random.ExpFloat64() / rate * float64(time.Second)
		isArrival := gap < float64(maxArrivalGap)
		if !isArrival {
			gap = float64(maxArrivalGap)
		}
		end := time.Duration(d.arrivalsEndAt.Load())
		next = min(end, next+time.Duration(gap))
		if next > now {
			if now = d.recorder.Now(); next > now {
				watch.Sleep(ctx, next-now)
			}
		}
		if next == end || ctx.Err() != nil {
			return
		}
		if isArrival {
			pool.dispatch(arrival{scheduledAt: next, seed: random.Uint64()}, rate)
		}
	}
}
