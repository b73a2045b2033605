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
// second under load, and doubles the memory of a node whose heap is large but cheap to mark.
func TuneGarbageCollector(ctx context.Context, self topology.Node, cacheMemoryBytes int64) {
	role := self.Role
	usableBytes, setsLimit := hostmemory.GetLimit()/16*15, os.Getenv("GOMEMLIMIT") == ""
	if role == topology.RoleView && setsLimit {
		// All of a builder's memory is in the heap, so its garbage then never exhausts the host.
		debug.SetMemoryLimit(usableBytes)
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
		if role != topology.RoleView && setsLimit {
			debug.SetMemoryLimit(computeMemoryLimit(usableBytes, measureMemory()))
		}
		if percent != appliedPercent {
			debug.SetGCPercent(percent)
			appliedPercent = percent
		}
	}
}

// memoryUsage holds the sizes of the process's memory.
type memoryUsage struct {
	// offHeapBytes are resident, and unknown to the runtime: entries, the row cache and the block cache.
	offHeapBytes int64
	// liveBytes are the live objects, and overheadBytes the stacks, fragmentation and metadata of the runtime.
	liveBytes, overheadBytes int64
}

func measureMemory() memoryUsage {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	getBytes := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	runtimeBytes := getBytes(0) - getBytes(1)
	return memoryUsage{
		offHeapBytes: max(0, hostmemory.ReadAnonymousBytes()-runtimeBytes),
		liveBytes:    getBytes(4), overheadBytes: runtimeBytes - getBytes(2) - getBytes(3),
	}
}

// computeMemoryLimit keeps garbage from taking the process past usableBytes. It always allows a quarter of the live
// heap, because continuous collections would free nothing more.
func computeMemoryLimit(usableBytes int64, usage memoryUsage) int64 {
	return max(usableBytes-usage.offHeapBytes, usage.overheadBytes+usage.liveBytes+max(usage.liveBytes/4, 2*minCacheGarbageBytes))
}

// computeGCPercent takes in recentBytes what was allocated during the last gcTuningInterval.
func computeGCPercent(role topology.Role, cacheMemoryBytes, liveBytes, recentBytes uint64) int {
	minPercent, garbageBytes := 25, uint64(minGarbageBytes)
	if role == topology.RoleCache {
		// A cache that only serves hits allocates little, and returns the memory that its fills needed.
		// A small one gets little garbage, so that its resident memory stays near max_memory.
		// The windows of a high write rate have no pointers, so they allow garbage through liveBytes.
		maxAddedBytes := max(cacheMemoryBytes/8, 2*minCacheGarbageBytes)
		addedBytes := max(min(2*recentBytes, maxAddedBytes), min(10*recentBytes, liveBytes/2))
		minPercent, garbageBytes = 10, min(minGarbageBytes, minCacheGarbageBytes+addedBytes)
	}
	return max(minPercent, int(100*garbageBytes/max(liveBytes, runtimeMinHeapBytes)))
}
