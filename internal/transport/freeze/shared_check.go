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

// checkLog holds the latest check. The kernel dates requests by the wall clock, so a log lasts only
// until that is stepped.
type checkLog struct {
	// wallOffset is the wall clock less the monotonic one.
	wallOffset time.Duration
	// startedAt is in Unix nanoseconds.
	startedAt atomic.Int64
}

// SharedCheck lets requests that arrived together share one check of a socket. Its zero value is ready for use.
type SharedCheck struct{ log atomic.Pointer[checkLog] }

// WaitForEarlierHeartbeats is WaitForHeartbeats as a SharedCheck.
func (d *Detector) WaitForEarlierHeartbeats(arrivedAt int64) {
	d.checks.RunCheck(arrivedAt, d.WaitForHeartbeats)
}

// RunCheck calls check for requests that had reached the host at arrivedAt, in Unix nanoseconds, or zero if that is
// unknown. It omits the call if another request has made it since, and within maxCheckAge.
func (s *SharedCheck) RunCheck(arrivedAt int64, check func()) {
	if arrivedAt == 0 {
		check()
		return
	}
	now := time.Now()
	s.shareCheck(arrivedAt, now.UnixNano(), now.Sub(origin), check)
}

func (s *SharedCheck) shareCheck(arrivedAt, wallTime int64, monotonicTime time.Duration, check func()) {
	log, wallOffset := s.log.Load(), time.Duration(wallTime)-monotonicTime
	if log == nil || (wallOffset-log.wallOffset).Abs() > maxOffsetError {
		log = &checkLog{wallOffset: wallOffset}
		s.log.Store(log)
	}
	startedAt := log.startedAt.Load()
	if time.Duration(startedAt-arrivedAt) <= 2*maxOffsetError || time.Duration(wallTime-startedAt) > maxCheckAge {
		check()
		log.startedAt.Store(wallTime)
	}
}
