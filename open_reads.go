package freshpath

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	// maxOpenReads bounds the goroutines that wait in one Client. Scanning the stacks of many more takes the
	// processor time that their replies need, so their number would only grow.
	maxOpenReads = 32768
	// A client at its limit looks like a fixed set of callers, whose queue the caches let stand. So the limit is
	// maxOverloadedReads until no read has been refused for overloadDuration.
	maxOverloadedReads = maxOpenReads / 8
	overloadDuration   = 100 * time.Millisecond
)

var errOpenReads = &RefusalError{Code: RefusalOverloaded, Reason: fmt.Sprintf("this client has reached its limit of %d open reads", maxOpenReads)}

// openReads limits the concurrent reads of a Client.
type openReads struct {
	count atomic.Int64
	// refusedAt is the freshness.Moment of the last refusal.
	refusedAt atomic.Uint64
}

// admitRead must be followed by endRead, whatever it reports.
func (o *openReads) admitRead(clientClock clock.Clock) bool {
	count := o.count.Add(1)
	if count <= maxOverloadedReads {
		return true
	}
	now := clientClock.Now()
	if count <= maxOpenReads && freshness.Moment(o.refusedAt.Load()).ComputeAge(now) >= overloadDuration {
		return true
	}
	o.refusedAt.Store(uint64(freshness.NewMoment(now)))
	return false
}

func (o *openReads) endRead() { o.count.Add(-1) }
