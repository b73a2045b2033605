package workload

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/testing/history"
)

const (
	// maxStartingCount bounds the workers that have been woken and have yet to run. Beyond it the
	// generator lacks processor time, which more goroutines would only consume.
	maxStartingCount = 128
	// Further arrivals start late. They are dropped beyond maxLateCount of them, or after maxLateness.
	maxLateCount = 8192
	maxLateness  = 3 * time.Second
	// While the generator has processor time, every arrival gets a worker. A new worker's memory costs as much as ten requests,
	// so otherwise, beyond a burst of newWorkerBurst, only one arrival in arrivalsPerNewWorker may start one.
	newWorkerBurst       = 512
	arrivalsPerNewWorker = 4
	// maxSaturatedCount bounds a stream's requests in flight while the generator is saturated. Each garbage collection
	// scans their stacks, so with more it does not recover (journal/load-generator.md).
	maxSaturatedCount = 2048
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
	if p.recentWorkerCount == 0 || p.driver.hasProcessorTime(next) {
		// The second worker is for an arrival of the queue.
		p.recentWorkerCount = max(0, p.recentWorkerCount-2)
	} else {
		p.recentWorkerCount = max(0, p.recentWorkerCount-1.0/arrivalsPerNewWorker)
	}
	p.maxWorkerCount = max(p.stream.minCount, int(rate*p.stream.duration.Seconds()))
	pendingCount := p.countBusyWorkers() + len(p.queue)
	isDropped := len(p.queue) >= maxLateCount || pendingCount >= p.maxWorkerCount+p.stream.backlogCount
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
		p.dropper.recordDrop(p.stream.plan(p.dropper))
	}
}

// admitsRequest reports whether a request may start beside busyCount others. The caller holds the mutex.
func (p *workerPool) admitsRequest(busyCount int) bool {
	if busyCount >= maxStartingCount && p.driver.options.Stalls.IsQueueLongerThan(maxRunQueueDelay) {
		return false
	}
	return busyCount < p.maxWorkerCount && (busyCount < maxSaturatedCount || !p.driver.isSaturated.Load())
}

func (p *workerPool) countBusyWorkers() int { return p.workerCount - len(p.idleInboxes) }

// startWorkers hands queued arrivals to idle or new workers. The caller holds the mutex.
func (p *workerPool) startWorkers() {
	for len(p.queue) > 0 && p.startingCount < maxStartingCount && p.admitsRequest(p.countBusyWorkers()) && (len(p.idleInboxes) > 0 || p.recentWorkerCount < newWorkerBurst) {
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
	latenessIndex := w.collector.findSeries(SeriesLateness)
	for next := range inbox {
		p.mutex.Lock()
		p.startingCount--
		p.startWorkers()
		p.mutex.Unlock()
		for hasNext := true; hasNext; next, hasNext = p.takeArrivalOrIdle(inbox) {
			w.beginRequest(next)
			w.seriesIndex = p.stream.plan(w)
			lateness := p.driver.recorder.Now() - next.scheduledAt
			if ctx.Err() != nil || lateness >= maxLateness {
				w.recordDrop(w.seriesIndex)
				continue
			}
			if p.stream.backlogCount == 0 {
				w.recordResult(latenessIndex, &result{status: history.StatusFresh, latency: lateness})
			}
			p.stream.execute(w, ctx)
		}
	}
}

func (p *workerPool) takeArrivalOrIdle(inbox chan arrival) (next arrival, hasNext bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case len(p.queue) > 0 && p.admitsRequest(p.countBusyWorkers()-1):
		return p.takeArrival(), true
	case p.isClosed:
		p.workerCount--
		close(inbox)
	default:
		p.idleInboxes = append(p.idleInboxes, inbox)
	}
	return next, false
}
