package workload

import (
	"runtime"
	"runtime/metrics"
	"testing"
)

// The connections and requests of a run can outgrow the memory that was touched before it.
func TestLiveHeapBeyondTouchedMemoryLeavesSpaceForGarbage(t *testing.T) {
	const garbageBytes = 4 << 20
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	defer reserveGarbage(garbageBytes)()
	live := make([]byte, statistics.Sys+4*garbageBytes)
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	if goalBytes, liveBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(); goalBytes < 2*liveBytes {
		t.Errorf("heap goal=%d bytes, expected at least twice the live heap=%d bytes", goalBytes, liveBytes)
	}
	runtime.KeepAlive(live)
}
