// Package threads runs a lightly loaded process on one scheduler thread.
//
// With an idle thread, the Go runtime wakes it for each goroutine that becomes runnable, although the work is over
// before it has started. That doubles the context switches (journal/wakeups.md). runtime.GOMAXPROCS(0) is therefore
// no measure of the machine; use Expand.
package threads

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	minBusyDuration = time.Second
	// maxLightDuration is how long one task may occupy a sole thread.
	maxLightDuration = 2 * time.Millisecond
)

// governor is the state of the process, whose thread count is global.
var governor struct {
	isLight atomic.Bool

	mutex sync.Mutex
	// expandedCount is the thread count to restore, or zero while it is not reduced.
	expandedCount int
	busyAt        time.Time
}

// IsBusy is true in a process that never calls Reduce.
func IsBusy() bool { return !governor.isLight.Load() }

// Expand restores all threads, and returns their number. It precedes work that is parallel, or takes milliseconds.
func Expand() int {
	governor.mutex.Lock()
	defer governor.mutex.Unlock()
	governor.busyAt = time.Now()
	if governor.isLight.Store(false); governor.expandedCount > 0 {
		runtime.GOMAXPROCS(governor.expandedCount)
		governor.expandedCount = 0
	}
	return runtime.GOMAXPROCS(0)
}

// ExpandIfSlow follows a task that is usually short, and of which more can follow. A wait for the disk occupies a
// thread too, but is no processor time.
func ExpandIfSlow(startedAt time.Time) {
	if time.Since(startedAt) > maxLightDuration {
		Expand()
	}
}

// Reduce leaves one thread, unless Expand has been called within minBusyDuration.
func Reduce() {
	governor.mutex.Lock()
	defer governor.mutex.Unlock()
	if IsBusy() && time.Since(governor.busyAt) >= minBusyDuration {
		if governor.isLight.Store(true); runtime.GOMAXPROCS(0) > 1 {
			governor.expandedCount = runtime.GOMAXPROCS(1)
		}
	}
}
