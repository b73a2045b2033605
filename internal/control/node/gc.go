package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/hostmemory"
)

const (
	minGarbageBytes      = 64 << 20
	minCacheGarbageBytes = 8 << 20
	// runtimeMinHeapBytes is the smallest heap to which the runtime applies the GC percentage.
	runtimeMinHeapBytes = 4 << 20
	gcTuningInterval    = 200 * time.Millisecond
)

// TuneGarbageCollector adjusts the process's GC percentage to its live heap until ctx ends. It keeps
// a percentage from GOGC.
//
// Go's default lets garbage grow as large as the live heap. That collects a small heap many times a
// second under load, and doubles the memory of a cache, a view builder or a gateway, whose heap is large but cheap to mark.
func TuneGarbageCollector(ctx context.Context, self topology.Node, cacheMemoryBytes int64) {
	role := self.Role
	if hostBytes := hostmemory.GetLimit(); role == topology.RoleView && os.Getenv("GOMEMLIMIT") == "" {
		// All of a builder's memory is in the heap, so its garbage then never exhausts the host.
		debug.SetMemoryLimit(hostBytes - hostBytes/16)
	}
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/scan/total:bytes"}}
	var allocatedBytes uint64
	appliedPercent := 0
	for ; watch.WaitForTick(ctx, self.Name, gcTuningInterval); allocatedBytes = samples[1].Value.Uint64() {
		metrics.Read(samples)
		liveBytes := samples[0].Value.Uint64()
		percent := computeGCPercent(role, uint64(cacheMemoryBytes), liveBytes, samples[1].Value.Uint64()-allocatedBytes)
		if role == topology.RoleCache {
			// Waiting reads are costly to mark, so frequent collections would prolong the overload that queued them.
			percent = max(percent, int(min(100, 100*samples[2].Value.Uint64()/max(liveBytes, runtimeMinHeapBytes))))
		}
		if percent != appliedPercent {
			debug.SetGCPercent(percent)
			appliedPercent = percent
		}
	}
}

// computeGCPercent takes in recentBytes what was allocated during the last gcTuningInterval.
func computeGCPercent(role topology.Role, cacheMemoryBytes, liveBytes, recentBytes uint64) int {
	minPercent, garbageBytes := 100, uint64(minGarbageBytes)
	switch role {
	case topology.RoleCache:
		// A cache that only serves hits allocates little, and returns the memory that its fills needed.
		// A small one gets little garbage, so that its resident memory stays near max_memory.
		minPercent, garbageBytes = 10, min(minGarbageBytes, minCacheGarbageBytes+min(2*recentBytes, max(cacheMemoryBytes/8, 2*minCacheGarbageBytes)))
	case topology.RoleView, topology.RoleGateway:
		minPercent = 25
	}
	return max(minPercent, int(100*garbageBytes/max(liveBytes, runtimeMinHeapBytes)))
}
