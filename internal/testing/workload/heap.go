package workload

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	gcPercent = 400
	// touchedBytesPerRequest is for each request per second, up to maxTouchedBytes. It is over twice the
	// memory of the requests that can be in flight. Less than minTouchedBytes would not be.
	touchedBytesPerRequest = 32 << 10
	minTouchedBytes        = 1 << 30
	maxTouchedBytes        = 8 << 30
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
	touchedBytes := int64(min(maxTouchedBytes, (rates.Reads+rates.Writes)*touchedBytesPerRequest))
	if touchedBytes < minTouchedBytes || os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return RelaxGarbageCollector()
	}
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	previousPercent, previousLimit := debug.SetGCPercent(-1), debug.SetMemoryLimit(int64(statistics.Sys)+touchedBytes)
	touched := make([]byte, touchedBytes)
	for i := 0; i < len(touched); i += os.Getpagesize() {
		touched[i] = 1
	}
	runtime.GC()
	return func() {
		debug.SetMemoryLimit(previousLimit)
		debug.SetGCPercent(previousPercent)
	}
}
