package workload

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	gcPercent = 400
	// ballastBytesPerRequest is for each request per second, up to maxBallastBytes.
	ballastBytesPerRequest = 4 << 10
	maxBallastBytes        = 1 << 30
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
// pages. A ballast spaces the collections, and the pages between them are touched before the load starts.
func PrepareHeap(rates Rates) (restore func()) {
	restorePercent := RelaxGarbageCollector()
	ballast := make([]byte, int(min(maxBallastBytes, (rates.Reads+rates.Writes)*ballastBytesPerRequest)))
	runtime.GC()
	touched := make([]byte, len(ballast)*gcPercent/100)
	for i := 0; i < len(touched); i += os.Getpagesize() {
		touched[i] = 1
	}
	runtime.GC()
	return func() {
		runtime.KeepAlive(ballast)
		restorePercent()
	}
}
