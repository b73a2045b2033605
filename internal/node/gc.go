package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/betterfield/freshpath/internal/topology"
	"github.com/betterfield/freshpath/internal/watch"
)

const (
	minGarbageBytes = 64 << 20
	// runtimeMinHeapBytes is the smallest heap to which the runtime applies the GC percentage.
	runtimeMinHeapBytes = 4 << 20
	gcTuningInterval    = 250 * time.Millisecond
)

// TuneGarbageCollector adjusts the process's GC percentage to its live heap until ctx ends. It does
// nothing if GOGC is set.
//
// Go's default lets garbage grow as large as the live heap. That collects a small heap many times a
// second under load, and doubles the memory of a cache or a view builder, whose heap is large but cheap to mark.
func TuneGarbageCollector(ctx context.Context, role topology.Role) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for appliedPercent := 0; watch.Sleep(ctx, gcTuningInterval); {
		metrics.Read(samples)
		if percent := computeGCPercent(role, samples[0].Value.Uint64()); percent != appliedPercent {
			debug.SetGCPercent(percent)
			appliedPercent = percent
		}
	}
}

func computeGCPercent(role topology.Role, liveBytes uint64) int {
	minPercent := 100
	if role == topology.RoleCache {
		minPercent = 10
	} else if role == topology.RoleView {
		minPercent = 25
	}
	return max(minPercent, int(100*minGarbageBytes/max(liveBytes, runtimeMinHeapBytes)))
}
