package node

import (
	"context"
	"log/slog"
	"syscall"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/threads"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// loadSampleInterval also bounds the sleep of the runtime's monitor, which preempts goroutines on a sole thread.
	loadSampleInterval = 100 * time.Millisecond
	// A node has one thread up to this share of a core. A cache's tasks are shorter, and do not wait for a disk.
	maxLightLoad, maxLightCacheLoad = 0.5, 0.8
	// A sample that is later shows a busy process even if the host gives it little processor time.
	maxSampleLateness = 10 * time.Millisecond
)

// TuneScheduler adjusts the process's scheduler threads and timers to its load until ctx ends. It does not block.
func TuneScheduler(ctx context.Context, self topology.Node, logger *slog.Logger) {
	if err := watch.StartKernelTimer(threads.IsBusy); err != nil {
		logger.Debug("timers stay in the Go runtime", "error", err)
	}
	threads.Expand()
	maxLoad := maxLightLoad
	if self.Role == topology.RoleCache {
		maxLoad = maxLightCacheLoad
	}
	go func() {
		for usedTime := readProcessorTime(); ; {
			startedAt, previousTime, delay := time.Now(), usedTime, watch.ComputeTickDelay(self.Name, loadSampleInterval)
			if !watch.Sleep(ctx, delay) {
				return
			}
			elapsed := time.Since(startedAt)
			usedTime = readProcessorTime()
			if elapsed > delay+maxSampleLateness || (usedTime-previousTime).Seconds() > maxLoad*elapsed.Seconds() {
				threads.Expand()
			} else {
				threads.Reduce()
			}
		}
	}()
}

func readProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
