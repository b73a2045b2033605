package client

import (
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	// MaxOpenReads bounds the goroutines that wait in one Client. Scanning the stacks of many more takes the
	// processor time that their replies need, so their number would only grow.
	MaxOpenReads = 32768
	// A client at its limit looks like a fixed set of callers, whose queue the caches let stand. So the limit is
	// maxOverloadedReads until no read has been refused for overloadDuration.
	maxOverloadedReads = MaxOpenReads / 8
	overloadDuration   = 100 * time.Millisecond
)

// OpenReads limits the concurrent reads of a Client.
type OpenReads struct {
	count atomic.Int64
	// refusedAt is the freshness.Moment of the last refusal.
	refusedAt atomic.Uint64
}

// AdmitRead must be followed by EndRead, whatever it reports.
func (o *OpenReads) AdmitRead(clientClock clock.Clock) bool {
	count := o.count.Add(1)
	if count <= maxOverloadedReads {
		return true
	}
	now := clientClock.Now()
	if count <= MaxOpenReads && freshness.Moment(o.refusedAt.Load()).ComputeAge(now) >= overloadDuration {
		return true
	}
	o.refusedAt.Store(uint64(freshness.NewMoment(now)))
	return false
}

// EndRead ends the read of an AdmitRead.
func (o *OpenReads) EndRead() { o.count.Add(-1) }
