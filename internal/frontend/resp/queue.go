package resp

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/memory"
)

// A connection's input is not read while its queue is past one of the first three limits.
const (
	maxQueuedJobs  = 1024
	maxQueuedBytes = 64 << 20
	// maxQueuedWriteCost is about 4,096 small writes. It slows a pipelining feed to the pace of the
	// source before its commits time out in the forwarder's queue.
	maxQueuedWriteCost = 1 << 20
	// maxInputWait ends that limit for input that has reached the host. Its deadline runs, so a longer
	// wait would only fail writes that a source with a high latency can still order.
	maxInputWait = commit.MaxOrderingDelay * 3 / 4
	// maxQueuedValueBytes bounds the values that wait for their turn. Further ones are read again then.
	maxQueuedValueBytes = 16 << 20
)

// queue holds the jobs of one connection whose replies are not all made.
type queue struct {
	// isDraining says that the draining goroutine owns the connection's writer. Only
	// enqueueJob sets it, and only that goroutine clears it.
	isDraining atomic.Bool
	// progressed wakes the draining goroutine and shrank the connection's. Each holds one signal.
	progressed, shrank chan struct{}

	mutex                            sync.Mutex
	jobs                             []*job
	byteCount, writeCost, valueBytes int
	// memory covers byteCount and valueBytes, and inputMemory the former.
	memory      memory.Reservation
	inputMemory memory.InputReservation
	// heldWrites are not submitted yet. The first waits for an earlier read, the others for the first.
	heldWrites []*write
	// encodedSequence is the number of the first command whose reply is not made.
	encodedSequence uint64
	// overtakenSequence is the highest barrier.lookupSequence of a submitted write.
	overtakenSequence uint64
	// floors is a recent copy of the writer's.
	floors service.PathFloors
}

func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// chargeMemory requires mutex.
func (q *queue) chargeMemory() {
	q.memory.Resize(q.byteCount + q.valueBytes)
	q.inputMemory.Resize(q.byteCount - memory.UnchargedBytes)
}

func (q *queue) appendFloors(floors service.PathFloors) service.PathFloors {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return append(floors, q.floors...)
}

func (q *queue) isFull(limitsWrites bool) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.jobs) >= maxQueuedJobs || limitsWrites && q.writeCost >= maxQueuedWriteCost || q.byteCount >= maxQueuedBytes ||
		q.byteCount > memory.UnchargedBytes && q.memory.Budget.IsUnderPressure()
}

// waitForSpace takes how long the next input can have waited already.
func (q *queue) waitForSpace(ctx context.Context, inputWait time.Duration) error {
	overdue := time.After(maxInputWait - inputWait)
	for limitsWrites := inputWait < maxInputWait; q.isFull(limitsWrites); {
		select {
		case <-overdue:
			limitsWrites = false
		case <-q.shrank:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// enqueueJob detaches j from the input buffer, and starts its writes and its pending reads.
func (c *connection) enqueueJob(j *job, isComplete bool) {
	q := &c.queue
	if q.progressed == nil {
		q.progressed, q.shrank = make(chan struct{}, 1), make(chan struct{}, 1)
		// A timer can keep the socket after its close, so that must not refer to the jobs.
		progressed := q.progressed
		c.socket.OnOutputRequest = func() { signal(progressed) }
		c.sequence = c.server.service.Committer.NewSequence()
	}
	j.deadline = time.Now().Add(service.RequestTimeout)
	j.retainKeys()
	j.measureSize()
	if j.Batch.BlocksReplies = len(j.commands)-j.encodedCount > 1 && !j.isTransaction; !j.Batch.BlocksReplies {
		j.nextRequest = make(chan struct{})
		j.Batch.NextRequest = j.nextRequest
	}
	c.hazards.recordJob(j)
	j.hasAnswers.Store(false)
	if isComplete {
		q.accountValues(j)
	}
	j.isReading.Store(!isComplete)
	// The draining goroutine can do the read itself if it would only wait for it.
	startsWithRead := !isComplete && j.encodedCount < len(j.commands) && j.commands[j.encodedCount].kind.isRead()

	isFirst := c.appendJob(j)
	readsInline := isFirst && startsWithRead && !c.writer.hasOutput()
	if !isComplete && !readsInline {
		c.goroutines.Go(func() { c.readPending(j) })
	}
	if isFirst {
		c.goroutines.Go(func() {
			if readsInline {
				c.readPending(j)
			}
			c.drainQueue()
		})
	} else {
		signal(q.progressed)
	}
}

// appendJob reports whether the caller must start the draining goroutine.
func (c *connection) appendJob(j *job) (isFirst bool) {
	q := &c.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isFirst = !q.isDraining.Swap(true); isFirst {
		q.floors = append(q.floors[:0], c.writer.floors...)
		q.encodedSequence = j.firstSequence + uint64(j.encodedCount)
	}
	if last := len(q.jobs) - 1; last >= 0 && q.jobs[last].nextRequest != nil {
		close(q.jobs[last].nextRequest)
	}
	q.jobs = append(q.jobs, j)
	q.byteCount += j.queuedBytes
	q.writeCost += j.writeCost
	q.chargeMemory()
	for _, w := range j.writes {
		if len(q.heldWrites) == 0 && q.hasPassed(w.barrier) {
			c.submitWrite(w)
		} else {
			retainRequest(&w.request)
			q.heldWrites = append(q.heldWrites, w)
		}
	}
	c.hazards.removeEncoded(q.encodedSequence)
	return isFirst
}

// submitWrite requires queue.mutex.
func (c *connection) submitWrite(w *write) {
	w.isSubmitted, c.queue.overtakenSequence = true, max(c.queue.overtakenSequence, w.barrier.lookupSequence)
	c.sequence.Submit(&w.request, func(result commit.Result) {
		w.result.CompareAndSwap(nil, &result)
		signal(c.queue.progressed)
	})
	w.request = commit.Request{}
}

func (c *connection) readPending(j *job) {
	c.server.service.ReadPending(c.ctx, &j.Read)
	j.sizeCheck.isValid = false
	c.queue.accountValues(j)
	j.isReading.Store(false)
	signal(c.queue.progressed)
}

// accountValues takes over the reservation of the values of j, or discards them if the queue or the
// process holds too many already.
func (q *queue) accountValues(j *job) {
	valueBytes := max(countValueBytes(&j.Batch), j.Batch.Arena.GetAllocatedBytes())
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if j.Batch.Arena.HasDeferredValues || q.valueBytes >= maxQueuedValueBytes ||
		q.valueBytes > memory.UnchargedBytes && q.memory.Budget.IsUnderPressure() {
		j.discardAnswers()
	} else {
		j.valueBytes = valueBytes
		q.valueBytes += valueBytes
		q.chargeMemory()
		j.hasAnswers.Store(!j.sharesSizeLimit())
	}
	j.Batch.Arena.ReleaseValues()
}

// discardReplies returns the memory of a connection whose goroutines have ended.
func (c *connection) discardReplies() {
	c.queue.memory.Resize(0)
	c.queue.inputMemory.Resize(0)
	if c.writer.hasOutput() {
		c.writer.releaseOutput()
	}
}

// drainQueue writes replies in order until the queue is empty or the connection fails.
func (c *connection) drainQueue() {
	var repeater repeater
	defer repeater.Batch.Reset()
	// outputDeadline is zero for the first output, of which a part can be written already.
	var outputDeadline time.Time
	for c.ctx.Err() == nil {
		jobs, isDrained := c.advanceQueue()
		// This precedes the last reply, because the client's next request can follow that at once.
		if len(jobs) == 0 {
			c.socket.EndPipeline()
		}
		if isDrained {
			return
		}
		if c.writer.hasOutput() {
			if err := c.writer.flush(outputDeadline); errors.Is(err, errWrongPrefix) {
				c.disconnect("failed_probed_write")
			} else if err != nil {
				c.cancel()
			}
			continue
		}
		if len(jobs) == 0 {
			c.waitForBacklog()
			continue
		}
		outputDeadline = jobs[0].deadline
		switch state := c.writer.encodeJobs(jobs); {
		case c.writer.hasOutput():
		case state == stateRepeat:
			c.releaseReserve()
			repeater.repeatReads(c, jobs)
		case state == stateWaiting:
			c.waitForProgress(jobs[0])
		}
	}
}

// advanceQueue removes finished jobs, submits the writes that they held, and returns the other
// jobs. If there are none and no output is left, it hands the writer back.
func (c *connection) advanceQueue() (jobs []*job, isDrained bool) {
	q := &c.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.jobs) > 0 {
		j := q.jobs[0]
		q.encodedSequence = j.firstSequence + uint64(j.encodedCount)
		if j.encodedCount < len(j.commands) {
			break
		}
		q.jobs[0], q.jobs = nil, q.jobs[1:]
		q.byteCount -= j.queuedBytes
		q.writeCost -= j.writeCost
		q.valueBytes -= j.valueBytes
		q.chargeMemory()
		j.release()
		signal(q.shrank)
	}
	q.floors = append(q.floors[:0], c.writer.floors...)
	c.submitHeldWrites()
	if len(q.jobs) == 0 && !c.writer.hasOutput() && len(c.writer.probes.reserved) == 0 {
		q.jobs = nil
		q.isDraining.Store(false)
		return nil, true
	}
	return q.jobs, false
}

func (c *connection) submitHeldWrites() {
	q := &c.queue
	for len(q.heldWrites) > 0 && q.hasPassed(q.heldWrites[0].barrier) {
		w := q.heldWrites[0]
		q.heldWrites[0], q.heldWrites = nil, q.heldWrites[1:]
		c.submitWrite(w)
	}
}

// waitForProgress waits until the next reply of head may be ready. A read ends by itself.
func (c *connection) waitForProgress(head *job) {
	var timeout <-chan time.Time
	next := head.commands[head.encodedCount]
	if next.kind == kindWrite {
		if c.writer.probes.writeProbe(c.socket, head.writes[next.start]) != nil {
			c.cancel()
		}
		deadline := head.deadline
		if len(c.writer.probes.reserved) > 0 {
			deadline = c.writer.probes.reserveDeadline
		}
		timer := time.NewTimer(time.Until(deadline))
		defer timer.Stop()
		timeout = timer.C
	} else {
		c.releaseReserve()
	}
	select {
	case <-c.queue.progressed:
	case <-c.ctx.Done():
	case <-timeout:
		if !time.Now().Before(head.deadline) {
			reason := "no result within " + service.RequestTimeout.String()
			head.writes[next.start].result.CompareAndSwap(nil, &commit.Result{Reason: reason})
		}
	}
}
