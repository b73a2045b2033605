package admission

import (
	"cmp"
	"container/list"
	"math/bits"
	"runtime"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	// maxDeferredBytes bounds the memory of the deferred reads of a process. Further late ones are refused.
	maxDeferredBytes = 64 << 20
	// maxDeferral is how long a lasting excess takes to reach maxLevel.
	maxDeferral = (maxLevel - firstLevel) * excessInterval
	// maxOverloadDeferral replaces it from then on.
	maxOverloadDeferral = 2 * MaxOverloadDelay
	// refusalInterval is that between two batches of refuseBacklog.
	refusalInterval = 20 * time.Millisecond
)

// DeferredReads are reads that are served or refused together.
type DeferredReads struct {
	ReadCount, ByteCount int
	Rank                 lookup.ShedRank
	// AreHedges puts them behind all other deferred reads.
	AreHedges bool
	// Finish serves or refuses them. It must not wait for a client or an upstream.
	Finish func(isAdmitted bool)
	// Flush follows Finish, and sends the replies that are queued on their connection.
	Flush func()

	deferredAt time.Time
}

// deferredQueue is guarded by Controller.mutex.
type deferredQueue struct {
	// groups holds the *DeferredReads of each rank, and then the hedges, the oldest first. usedLists has a bit for each
	// that is not empty.
	groups               [lookup.ShedRankCount + 1]list.List
	usedLists            uint
	readCount, byteCount int
	// startedAt is when the level last left zero.
	startedAt time.Time
	// Until the node is overloaded, the ranks below firstRank are served in order up to maxLowestRankDelay.
	firstRank lookup.ShedRank
	// pausedUntil leaves the processor to the connections while those ranks wait over maxProtectedDelay.
	pausedUntil time.Time
	isDraining  bool
}

func (r *DeferredReads) getListIndex() int {
	if r.AreHedges {
		return lookup.ShedRankCount
	}
	return int(r.Rank)
}

func (q *deferredQueue) hasRankBelow(rank lookup.ShedRank) bool { return q.usedLists&(1<<rank-1) != 0 }

func measureDeferral(element *list.Element) time.Duration {
	return time.Since(element.Value.(*DeferredReads).deferredAt)
}

// findOldest returns a hedge only if no other read is deferred.
func (q *deferredQueue) findOldest() (oldest *list.Element) {
	for used := q.usedLists &^ (1 << lookup.ShedRankCount); used != 0; used &= used - 1 {
		front := q.groups[bits.TrailingZeros(used)].Front()
		if oldest == nil || measureDeferral(front) > measureDeferral(oldest) {
			oldest = front
		}
	}
	return cmp.Or(oldest, q.groups[lookup.ShedRankCount].Front())
}

// DeferReads takes reads that have had DecisionDefer.
func (c *Controller) DeferReads(reads *DeferredReads) {
	c.deferredCount.Add(uint64(reads.ReadCount))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q := &c.deferred
	reads.deferredAt = time.Now()
	q.groups[reads.getListIndex()].PushBack(reads)
	q.usedLists |= 1 << reads.getListIndex()
	q.readCount, q.byteCount = q.readCount+reads.ReadCount, q.byteCount+reads.ByteCount
	if !q.isDraining {
		q.isDraining = true
		go c.drainDeferredReads()
	}
}

// drainDeferredReads takes turns with the connections. If it uses more than the spare capacity, new reads become
// late and are served first, so old ones get only what is spare. The lowest rank goes first.
func (c *Controller) drainDeferredReads() {
	yieldedAt, turnDuration := time.Now(), time.Duration(0)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for q := &c.deferred; q.readCount > 0; c.mutex.Lock() {
		element := q.findOldest()
		age := measureDeferral(element)
		isProtected := element.Value.(*DeferredReads).getListIndex() < int(c.ranks.marginalRank)
		isAdmitted := !c.isOverloaded || isProtected || age < maxOverloadDeferral
		// The oldest go first if the level has not decided in time, so that none starves.
		takesNewest := isAdmitted && c.level > 0 && age < maxDeferral+delayInterval
		if pause := time.Until(q.pausedUntil); takesNewest && pause > 0 && !c.isOverloaded {
			c.mutex.Unlock()
			time.Sleep(pause)
			continue
		} else if takesNewest {
			element = q.groups[bits.TrailingZeros(q.usedLists)].Back()
		}
		reads := c.removeReads(element, isAdmitted)
		c.mutex.Unlock()
		reads.Finish(isAdmitted)
		reads.Flush()
		if now := time.Now(); takesNewest && now.Sub(yieldedAt) >= turnDuration {
			// The connections run many reads in one turn, so an equal share is one of time.
			runtime.Gosched()
			yieldedAt = time.Now()
			turnDuration = min(yieldedAt.Sub(now), maxSpareDelay)
		} else if now.Sub(yieldedAt) > TargetDelay {
			// The connections get just the time to empty their sockets, so that the excess is still measured.
			time.Sleep(time.Millisecond)
			yieldedAt = time.Now()
		}
	}
	c.deferred.isDraining = false
}

// scheduleRefusals makes the lowest rank whose reads have starved the marginal one. It refuses the deferred
// reads from that rank on.
func (c *Controller) scheduleRefusals() {
	q, marginalRank := &c.deferred, c.ranks.findRankBelow(lookup.ShedRankCount)
	for rank := marginalRank; rank > 0; rank-- {
		if oldest := q.groups[rank-1].Front(); oldest != nil && measureDeferral(oldest) >= excessInterval {
			marginalRank = rank - 1
		}
	}
	c.ranks.setMarginalRank(marginalRank)
	var backlog []*DeferredReads
	for i := int(marginalRank); i < len(q.groups); i++ {
		for q.groups[i].Len() > 0 {
			reads := c.removeReads(q.groups[i].Front(), false)
			if reads.AreHedges {
				// It goes first, because its caller would wait for it after the refusal of the earlier attempt.
				reads.deferredAt = time.Time{}
			}
			backlog = append(backlog, reads)
		}
	}
	go refuseBacklog(backlog)
}

// refuseBacklog refuses the reads at the rate of their arrival. One burst would delay the answers, here and in the
// clients. The refusals of each refusalInterval share one write for each connection, which is most of their cost.
func refuseBacklog(backlog []*DeferredReads) {
	slices.SortFunc(backlog, func(a, b *DeferredReads) int { return a.deferredAt.Compare(b.deferredAt) })
	for nextBatchAt := time.Now(); len(backlog) > 0; time.Sleep(time.Until(nextBatchAt)) {
		endAt, count := backlog[0].deferredAt.Add(refusalInterval), 0
		for ; count < len(backlog) && backlog[count].deferredAt.Before(endAt); count++ {
			backlog[count].Finish(false)
		}
		for _, reads := range backlog[:count] {
			reads.Flush()
		}
		backlog, nextBatchAt = backlog[count:], nextBatchAt.Add(refusalInterval)
	}
}

func (c *Controller) removeReads(element *list.Element, isAdmitted bool) *DeferredReads {
	q := &c.deferred
	reads := element.Value.(*DeferredReads)
	group := &q.groups[reads.getListIndex()]
	if group.Remove(element); group.Len() == 0 {
		q.usedLists &^= 1 << reads.getListIndex()
	}
	q.readCount, q.byteCount = q.readCount-reads.ReadCount, q.byteCount-reads.ByteCount
	if !isAdmitted {
		c.refusedCount.Add(uint64(reads.ReadCount))
		if reads.getListIndex() <= int(c.ranks.marginalRank) {
			c.ranks.current.marginalRefusalCount += int32(reads.ReadCount)
		}
	} else if !reads.AreHedges {
		c.current.unservedCount -= reads.ReadCount
	}
	return reads
}
