package workload

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// maxStartingCount bounds the workers that have been woken and have yet to run. Beyond it the
	// generator lacks processor time, which more goroutines would only consume.
	maxStartingCount = 128
	// Beyond a burst of newWorkerBurst, one arrival in arrivalsPerNewWorker may start a new worker. Its
	// fresh memory costs as much processor time as ten requests, so without a limit a stall of 20 ms
	// saturates the generator. The other arrivals wait for a worker, which counts as latency.
	newWorkerBurst       = 512
	arrivalsPerNewWorker = 4
	// minNewWorkerRate, per second, exempts a slow stream from that limit.
	minNewWorkerRate = 2000
	// workerIdleTimeout ends the workers that a burst has left, whose stacks every garbage collection scans.
	workerIdleTimeout = time.Second
)

// workerPool grows to the number of requests in flight. It reuses the worker that finished last, whose
// memory is still in the processor's cache.
type workerPool struct {
	driver  *Driver
	stream  stream
	ctx     context.Context
	dropper *worker
	workers sync.WaitGroup

	mutex sync.Mutex
	queue []arrival
	// idleInboxes is a stack. minIdleCount is its lowest height since trimmedAt.
	idleInboxes  []chan arrival
	minIdleCount int
	trimmedAt    time.Duration
	// recentWorkerCount rises by one with each new worker, and falls with each arrival.
	recentWorkerCount float64
	// startedCount includes the workers that have ended.
	workerCount, maxWorkerCount, startingCount, startedCount int
	isClosed                                                 bool
}

func (p *workerPool) dispatch(next arrival, rate float64) {
	p.mutex.Lock()
	p.recentWorkerCount = max(0, p.recentWorkerCount-max(1.0/arrivalsPerNewWorker, minNewWorkerRate/rate))
	p.maxWorkerCount = max(p.stream.baseWorkerCount, int(rate*inFlightDuration.Seconds()))
	isDropped := len(p.queue) >= queueFactor*p.stream.baseWorkerCount
	if !isDropped {
		p.queue = append(p.queue, next)
	}
	if next.scheduledAt-p.trimmedAt > workerIdleTimeout {
		p.endIdleWorkers(p.minIdleCount)
		p.trimmedAt = next.scheduledAt
	}
	p.startWorkers()
	p.mutex.Unlock()
	if isDropped {
		p.dropper.beginRequest(next)
		p.dropper.recordResult(p.stream.plan(p.dropper), nil)
	}
}

// startWorkers hands queued arrivals to idle or new workers. The caller holds the mutex.
func (p *workerPool) startWorkers() {
	for len(p.queue) > 0 && p.startingCount < maxStartingCount && (len(p.idleInboxes) > 0 || p.workerCount < p.maxWorkerCount && p.recentWorkerCount < newWorkerBurst) {
		p.startingCount++
		if last := len(p.idleInboxes) - 1; last >= 0 {
			p.idleInboxes[last] <- p.takeArrival()
			p.idleInboxes, p.minIdleCount = p.idleInboxes[:last], min(p.minIdleCount, last)
			continue
		}
		p.workerCount++
		p.recentWorkerCount++
		p.startedCount++
		inbox, workerIndex := make(chan arrival, 1), p.startedCount
		inbox <- p.takeArrival()
		p.workers.Go(func() { p.runWorker(workerIndex, inbox) })
	}
}

func (p *workerPool) takeArrival() arrival {
	next := p.queue[0]
	if len(p.queue) == 1 {
		p.queue = p.queue[:0]
	} else {
		p.queue = p.queue[1:]
	}
	return next
}

// endIdleWorkers ends the count workers that have been idle longest. The caller holds the mutex.
func (p *workerPool) endIdleWorkers(count int) {
	for _, inbox := range p.idleInboxes[:count] {
		close(inbox)
	}
	p.idleInboxes = slices.Delete(p.idleInboxes, 0, count)
	p.workerCount, p.minIdleCount = p.workerCount-count, len(p.idleInboxes)
}

// close waits for the queued arrivals and the requests in flight.
func (p *workerPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.endIdleWorkers(len(p.idleInboxes))
	p.mutex.Unlock()
	p.workers.Wait()
}

func (p *workerPool) runWorker(workerIndex int, inbox chan arrival) {
	// Every call selects on the context's channel, whose lock the workers must not share.
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	w := p.driver.newWorker(workerIndex, p.stream.regionIndex)
	for next := range inbox {
		p.mutex.Lock()
		p.startingCount--
		p.startWorkers()
		p.mutex.Unlock()
		for hasNext := true; hasNext; next, hasNext = p.takeArrivalOrIdle(inbox) {
			w.beginRequest(next)
			w.seriesIndex = p.stream.plan(w)
			if ctx.Err() == nil && p.driver.recorder.Now()-next.scheduledAt < maxQueueDuration {
				p.stream.execute(w, ctx)
			} else {
				w.recordResult(w.seriesIndex, nil)
			}
		}
	}
}

func (p *workerPool) takeArrivalOrIdle(inbox chan arrival) (next arrival, hasNext bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case len(p.queue) > 0:
		return p.takeArrival(), true
	case p.isClosed:
		close(inbox)
	default:
		p.idleInboxes = append(p.idleInboxes, inbox)
	}
	return next, false
}
