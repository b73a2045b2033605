// Package scheduling lets tests observe how code shares its processor.
package scheduling

import (
	"runtime"
	"runtime/debug"
	"sync/atomic"
)

// CountYields runs function on one processor, and returns how often another goroutine could run meanwhile.
// The calling test must not be parallel.
func CountYields(function func()) (yieldCount int) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	// A goroutine that waits for the garbage collector would appear to yield.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var isFinished atomic.Bool
	go func() {
		defer isFinished.Store(true)
		function()
	}()
	for ; !isFinished.Load(); yieldCount++ {
		runtime.Gosched()
	}
	return yieldCount
}
