package freeze

import (
	"sync/atomic"
	"time"
)

const (
	// maxCheckAge bounds the requests from before a freeze that are answered after it without another check.
	maxCheckAge = 200 * time.Microsecond
	// maxOffsetError is the largest step of the wall clock that passes as an error of its reading.
	maxOffsetError = time.Microsecond
)

var origin = time.Now()

// checkLog holds the latest check of the heartbeats. The kernel dates requests by the wall clock, so a log lasts only
// until that is stepped.
type checkLog struct {
	// wallOffset is the wall clock less the monotonic one.
	wallOffset time.Duration
	// startedAt is in Unix nanoseconds.
	startedAt atomic.Int64
}

// WaitForEarlierHeartbeats is WaitForHeartbeats for requests that had reached the host at arrivedAt, in Unix
// nanoseconds, or zero if that is unknown. It omits the system call if another request has made it since.
func (d *Detector) WaitForEarlierHeartbeats(arrivedAt int64) {
	if arrivedAt == 0 {
		d.WaitForHeartbeats()
		return
	}
	now := time.Now()
	d.shareCheck(arrivedAt, now.UnixNano(), now.Sub(origin), d.WaitForHeartbeats)
}

func (d *Detector) shareCheck(arrivedAt, wallTime int64, monotonicTime time.Duration, check func()) {
	log, wallOffset := d.checks.Load(), time.Duration(wallTime)-monotonicTime
	if log == nil || (wallOffset-log.wallOffset).Abs() > maxOffsetError {
		log = &checkLog{wallOffset: wallOffset}
		d.checks.Store(log)
	}
	startedAt := log.startedAt.Load()
	if time.Duration(startedAt-arrivedAt) <= 2*maxOffsetError || time.Duration(wallTime-startedAt) > maxCheckAge {
		check()
		log.startedAt.Store(wallTime)
	}
}
