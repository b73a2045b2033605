package admission

import (
	"cmp"
	"container/list"
	"runtime"
	"time"
)

const (
	// maxDeferredBytes bounds the memory of the deferred reads of a process. Further late ones are refused.
	maxDeferredBytes = 64 << 20
	// maxDeferral is how long a lasting excess takes to reach maxLevel.
	maxDeferral = (maxLevel - firstLevel) * excessInterval
	// maxOverloadDeferral replaces it from then on.
	maxOverloadDeferral = 2 * MaxOverloadDelay
)

// DeferredReads are reads that are served or refused together.
type DeferredReads struct {
	ReadCount, ByteCount int
	// AreHedges puts them behind all other deferred reads.
	AreHedges bool
	// Finish serves or refuses them. It must not wait for a client or an upstream.
	Finish func(isAdmitted bool)

	deferredAt time.Time
}

// deferredQueue is guarded by Controller.mutex.
type deferredQueue struct {
	// Both hold *DeferredReads, the oldest first.
	groups, hedges       list.List
	readCount, byteCount int
	// startedAt is when the level last left zero.
	startedAt  time.Time
	isDraining bool
}

func (q *deferredQueue) findOldest() *list.Element { return cmp.Or(q.groups.Front(), q.hedges.Front()) }

// DeferReads takes reads that have had DecisionDefer.
func (c *Controller) DeferReads(reads *DeferredReads) {
	c.deferredCount.Add(uint64(reads.ReadCount))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q := &c.deferred
	reads.deferredAt = time.Now()
	if reads.AreHedges {
		q.hedges.PushBack(reads)
	} else {
		q.groups.PushBack(reads)
	}
	q.readCount, q.byteCount = q.readCount+reads.ReadCount, q.byteCount+reads.ByteCount
	if !q.isDraining {
		q.isDraining = true
		go c.drainDeferredReads()
	}
}

// drainDeferredReads takes turns with the connections. If it uses more than the spare capacity, new reads become
// late and are served first, so old ones get only what is spare.
func (c *Controller) drainDeferredReads() {
	yieldedAt := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for q := &c.deferred; q.readCount > 0; c.mutex.Lock() {
		element := q.findOldest()
		age := time.Since(element.Value.(*DeferredReads).deferredAt)
		isAdmitted := !c.isOverloaded || age < maxOverloadDeferral
		// The oldest go first if the level has not decided in time, so that none starves.
		takesNewest := isAdmitted && c.level > 0 && age < maxDeferral+delayInterval
		if takesNewest {
			element = cmp.Or(q.groups.Back(), q.hedges.Back())
		}
		reads := c.removeReads(element, isAdmitted)
		c.mutex.Unlock()
		reads.Finish(isAdmitted)
		if takesNewest {
			runtime.Gosched()
			yieldedAt = time.Now()
		} else if time.Since(yieldedAt) > TargetDelay {
			// The connections get just the time to empty their sockets, so that the excess is still measured.
			time.Sleep(time.Millisecond)
			yieldedAt = time.Now()
		}
	}
	c.deferred.isDraining = false
}

// scheduleRefusals refuses all deferred reads at the rate of their arrival. One burst would delay the answers, here
// and in the clients.
func (c *Controller) scheduleRefusals() {
	for c.deferred.readCount > 0 {
		reads := c.removeReads(c.deferred.findOldest(), false)
		time.AfterFunc(maxDeferral-time.Since(reads.deferredAt), func() { reads.Finish(false) })
	}
}

func (c *Controller) removeReads(element *list.Element, isAdmitted bool) *DeferredReads {
	q := &c.deferred
	// Remove ignores an element of the other list.
	q.hedges.Remove(element)
	reads := q.groups.Remove(element).(*DeferredReads)
	q.readCount, q.byteCount = q.readCount-reads.ReadCount, q.byteCount-reads.ByteCount
	if !isAdmitted {
		c.refusedCount.Add(uint64(reads.ReadCount))
	} else if !reads.AreHedges {
		c.current.unservedCount -= reads.ReadCount
		c.ranks.servedCount += float64(reads.ReadCount)
	}
	return reads
}
