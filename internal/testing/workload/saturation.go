package workload

import (
	"context"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// The generator is saturated while it has used more than maxCPUShare of its processors in the last cpuSamplePeriod.
	cpuSamplePeriod = 100 * time.Millisecond
	maxCPUShare     = 0.9
	// It also lacks processor time beyond these two, as when other processes have its processors.
	maxDispatchDelay = 5 * time.Millisecond
	maxRunnableCount = 256
	// Beyond maxRunQueueDelay a stream keeps only maxStartingCount requests in flight. The workers that it wakes
	// precede the readers of replies in the run queue, and would starve them.
	maxRunQueueDelay = 50 * time.Millisecond
)

// ReadCPUTime returns the processor time that this process has used.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (d *Driver) watchSaturation(ctx context.Context) {
	defer d.isSaturated.Store(false)
	for d.options.ReadCPUTime != nil && ctx.Err() == nil {
		start, startCPUTime := time.Now(), d.options.ReadCPUTime()
		d.options.Stalls.StartProbe()
		watch.Sleep(ctx, cpuSamplePeriod)
		coreCount := float64(d.options.ReadCPUTime()-startCPUTime) / float64(time.Since(start))
		d.isSaturated.Store(coreCount > maxCPUShare*float64(runtime.GOMAXPROCS(0)))
	}
}

// hasProcessorTime is for the dispatcher of next.
func (d *Driver) hasProcessorTime(next arrival) bool {
	if d.isSaturated.Load() || d.recorder.Now()-next.scheduledAt > maxDispatchDelay {
		return false
	}
	// A timer puts the dispatcher at the head of a run queue, so it can be on time while others wait.
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(runnable)
	return runnable[0].Value.Uint64() <= maxRunnableCount
}
