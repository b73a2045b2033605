package client

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	// MaxOpenReads bounds the goroutines that wait in one Client. Scanning the stacks of many more takes the
	// processor time that their replies need, so their number would only grow.
	MaxOpenReads = 32768
	// A client at its limit looks like a fixed set of callers, whose queue the caches let stand. So the limit of a
	// lookup.ShedRank is maxOverloadedReads until none of its reads has been refused for overloadDuration.
	maxOverloadedReads = MaxOpenReads / 8
	overloadDuration   = 100 * time.Millisecond
	// Both limits are higher by reservedReads for each rank in use that is shed earlier.
	reservedReads = maxOverloadedReads / 4
	// A process is starved once its goroutines keep waiting maxRunQueueDelay for a processor, and until they have not
	// waited minRunQueueDelay for starvationDuration. It then keeps starvedReadsPerProcessor open, because each further
	// one needs a new stack, whose memory and scans cost more than the read.
	maxRunQueueDelay, minRunQueueDelay = 400 * time.Millisecond, 20 * time.Millisecond
	starvationDuration                 = time.Second
	starvedReadsPerProcessor           = 512
)

// OpenReads limits the concurrent reads of a Client.
type OpenReads struct {
	count atomic.Int64
	// For each rank, these hold the freshness.Moment of the last read above maxOverloadedReads, and of the last refusal.
	requestedAt, refusedAt [lookup.ShedRankCount]atomic.Uint64
	// starvedAt is the last freshness.Moment at which the process was starved.
	starvedAt atomic.Uint64
}

// AdmitRead must be followed by EndRead, whatever it reports.
func (o *OpenReads) AdmitRead(router *Router, keys []string) bool {
	count := o.count.Add(1)
	if count <= maxOverloadedReads {
		return true
	}
	now, rank := router.clock.Now(), router.GetRoutes().findShedRank(keys)
	isRecent := func(moment *atomic.Uint64) bool {
		return freshness.Moment(moment.Load()).ComputeAge(now) < overloadDuration
	}
	o.requestedAt[rank].Store(uint64(freshness.NewMoment(now)))
	limit := int64(MaxOpenReads)
	if isRecent(&o.refusedAt[rank]) {
		limit = maxOverloadedReads
	}
	for other := rank + 1; other < lookup.ShedRankCount; other++ {
		if isRecent(&o.requestedAt[other]) {
			limit += reservedReads
		}
	}
	if count > limit {
		o.refusedAt[rank].Store(uint64(freshness.NewMoment(now)))
	}
	return count <= limit
}

// IsStarved reports whether the read of the caller's AdmitRead is beyond the processor time of this process.
func (o *OpenReads) IsStarved(router *Router) bool {
	count := o.count.Load()
	if count <= starvedReadsPerProcessor || count <= int64(starvedReadsPerProcessor*runtime.GOMAXPROCS(0)) {
		return false
	}
	return o.updateStarvation(router.clock.Now(), router.endpoint.Stalls.IsQueueLongerThan)
}

func (o *OpenReads) updateStarvation(now clock.Time, isQueueLongerThan func(time.Duration) bool) (isStarved bool) {
	limit := maxRunQueueDelay
	wasStarved := freshness.Moment(o.starvedAt.Load()).ComputeAge(now) < starvationDuration
	if wasStarved {
		limit = minRunQueueDelay
	}
	if !isQueueLongerThan(limit) {
		return wasStarved
	}
	o.starvedAt.Store(uint64(freshness.NewMoment(now)))
	return true
}

// EndRead ends the read of an AdmitRead.
func (o *OpenReads) EndRead() { o.count.Add(-1) }

func (t *RouteTable) findShedRank(keys []string) lookup.ShedRank {
	finder := lookup.RankFinder{FindTableRank: func(name []byte) lookup.ShedRank {
		if table := t.FindTable(name); table != nil {
			return table.ShedRank
		}
		return 0
	}}
	for _, key := range keys {
		finder.AddKey(ViewBytes(key))
	}
	return finder.Rank
}
