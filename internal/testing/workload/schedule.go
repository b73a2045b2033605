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
	// maxArrivalGap bounds the time until a stream notices a change of its rate.
	maxArrivalGap = 50 * time.Millisecond
)

// flightLimit bounds the memory of a stream. It has at most duration of its arrivals in flight, or minCount if that
// is more. Then backlogCount arrivals wait, and further ones are dropped at once and count as refused.
type flightLimit struct {
	duration               time.Duration
	minCount, backlogCount int
}

var (
	// requestLimit exceeds the client's read timeout, so only commits that hang reach it. No request waits for another.
	requestLimit = flightLimit{duration: 3 * time.Second, minCount: 2048}
	// feedLimit is that of a producer that accepts back-pressure.
	feedLimit = flightLimit{duration: 500 * time.Millisecond, minCount: 64, backlogCount: 256}
)

// stream is a Poisson process of one kind of request.
type stream struct {
	regionIndex int
	computeRate func(*Rates) float64
	flightLimit
	// plan draws a request and returns its series. It is all that a dropped arrival executes.
	plan    func(*worker) (seriesIndex int)
	execute func(*worker, context.Context)
}

func (d *Driver) listStreams() (streams []stream) {
	regionCount := d.options.Store.CountRegions()
	for regionIndex := range regionCount {
		addStream := func(computeTotalRate func(*Rates) float64, limit flightLimit, plan func(*worker) int, execute func(*worker, context.Context)) {
			computeRate := func(r *Rates) float64 { return computeTotalRate(r) / float64(regionCount) }
			streams = append(streams, stream{regionIndex, computeRate, limit, plan, execute})
		}
		addStream(func(r *Rates) float64 { return r.Writes }, requestLimit, (*worker).planWrite, (*worker).executeWrite)
		addStream(func(r *Rates) float64 { return r.FeedRows / feedRowCount }, feedLimit, (*worker).planFeed, (*worker).executeFeed)
		for range readStreamCount {
			addStream(func(r *Rates) float64 { return (r.Reads - r.computeOwnReadRate()) / readStreamCount }, requestLimit, (*worker).planRead, (*worker).executeRead)
		}
		if len(d.aggregates) > 0 {
			addStream(func(r *Rates) float64 { return r.Reads * aggregateShare }, requestLimit, (*worker).planAggregateRead, (*worker).executeRead)
		}
	}
	// The first region's client has the hot batch.
	return append(streams,
		stream{0, func(r *Rates) float64 { return r.HotBatchReads }, requestLimit, (*worker).planHotRead, (*worker).executeRead},
		stream{0, func(r *Rates) float64 { return r.HotKeyWrites * HotBatchKeyCount / hotWriteKeyCount }, requestLimit, (*worker).planHotWrite, (*worker).executeHotWrite})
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
