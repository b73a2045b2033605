package workload

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	gcPercent = 400
	// touchedBytesPerRequest is for each request per second, within these limits.
	touchedBytesPerRequest = 16 << 10
	minTouchedBytes        = 32 << 20
	maxTouchedBytes        = 4 << 30
	// With a ballast of twice the touched memory, garbage takes two thirds of that memory. The percentage
	// is low, so that a live heap which grows in an outage does not multiply the garbage.
	ballastGCPercent = 33
)

// RelaxGarbageCollector tunes this process for generating load, unless GOGC is set. The live heap is
// small and every answer is garbage, so the default collects several times a second.
func RelaxGarbageCollector() (restore func()) { return setDefaultGCPercent(gcPercent) }

func setDefaultGCPercent(percent int) (restore func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	previous := debug.SetGCPercent(percent)
	return func() { debug.SetGCPercent(previous) }
}

// PrepareHeap is RelaxGarbageCollector for high rates, at which a burst of requests would fault in new
// pages. A ballast, which is never touched, spaces the collections, and the pages between them are
// touched before the load starts.
func PrepareHeap(rates Rates) (restore func()) {
	restorePercent := setDefaultGCPercent(ballastGCPercent)
	touchedBytes := int(min(maxTouchedBytes, max(minTouchedBytes, (rates.Reads+rates.Writes)*touchedBytesPerRequest)))
	ballast := make([]byte, 2*touchedBytes)
	runtime.GC()
	touched := make([]byte, touchedBytes)
	for i := 0; i < len(touched); i += os.Getpagesize() {
		touched[i] = 1
	}
	runtime.GC()
	return func() {
		runtime.KeepAlive(ballast)
		restorePercent()
	}
}
