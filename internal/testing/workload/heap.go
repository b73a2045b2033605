package workload

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	gcPercent = 400
	// touchedBytesPerRequest is for each request per second, up to maxTouchedBytes. It is over twice the
	// memory of the requests that can be in flight. Less than minTouchedBytes would not be.
	touchedBytesPerRequest = 32 << 10
	minTouchedBytes        = 1 << 30
	maxTouchedBytes        = 8 << 30
	// minGCPercent applies once the live heap exceeds the touched memory.
	minGCPercent     = 100
	gcTuningInterval = 200 * time.Millisecond
	// runtimeMinHeapBytes is the smallest heap to which the runtime applies the GC percentage.
	runtimeMinHeapBytes = 4 << 20
)

// RelaxGarbageCollector tunes this process for generating load, unless GOGC is set. The live heap is
// small and every answer is garbage, so the default collects several times a second.
func RelaxGarbageCollector() (restore func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	previous := debug.SetGCPercent(gcPercent)
	return func() { debug.SetGCPercent(previous) }
}

// PrepareHeap is RelaxGarbageCollector for high rates, at which a burst of requests would fault in new
// pages. It touches the pages before the load starts, and collects only when they are used up.
func PrepareHeap(rates Rates) (restore func()) {
	touchedBytes := uint64(min(maxTouchedBytes, (rates.Reads+rates.Writes)*touchedBytesPerRequest))
	if touchedBytes < minTouchedBytes || os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return RelaxGarbageCollector()
	}
	return reserveGarbage(touchedBytes)
}

// reserveGarbage lets at least garbageBytes be allocated between two collections. It sets no memory limit, because
// later connections and requests would fill that, and collections would then never end (journal/starved-client.md).
func reserveGarbage(garbageBytes uint64) (restore func()) {
	runtime.GC()
	previousPercent := debug.SetGCPercent(-1)
	appliedPercent := computeGCPercent(garbageBytes)
	touched := make([]byte, garbageBytes)
	for i := 0; i < len(touched); i += os.Getpagesize() {
		touched[i] = 1
	}
	runtime.GC()
	debug.SetGCPercent(appliedPercent)
	ctx, cancel := context.WithCancel(context.Background())
	var tuner sync.WaitGroup
	tuner.Go(func() {
		for watch.Sleep(ctx, gcTuningInterval) {
			if percent := computeGCPercent(garbageBytes); percent != appliedPercent {
				debug.SetGCPercent(percent)
				appliedPercent = percent
			}
		}
	})
	return func() {
		cancel()
		tuner.Wait()
		debug.SetGCPercent(previousPercent)
	}
}

func computeGCPercent(garbageBytes uint64) int {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	markedBytes := max(samples[0].Value.Uint64()+samples[1].Value.Uint64(), runtimeMinHeapBytes)
	return max(minGCPercent, int(100*garbageBytes/markedBytes))
}
