//go:build patchedruntime

package simulation

import (
	"runtime"
	"time"
)

// hasPatchedRuntime is true: this build has the overlay of overlay_test.go, which adds these functions
// to package runtime.
const hasPatchedRuntime = true

// seedRuntime determines every random choice in the bubble, those of the scheduler included.
func seedRuntime(seed uint64) { runtime.SeedSimulation(seed) }

// joinProcess makes the calling goroutine, and those that it starts, part of a process.
func joinProcess(processID int) { runtime.JoinSimulatedProcess(processID) }

// setProcessPaused holds each goroutine of a process when it next blocks, or releases them all.
func setProcessPaused(processID int, isPaused bool) {
	runtime.PauseSimulatedProcess(processID, isPaused)
}

// setMaxStall lets each goroutine of a process sleep for up to maxStall after it releases a lock.
func setMaxStall(processID int, maxStall time.Duration) {
	runtime.StallSimulatedProcess(processID, int64(maxStall))
}

// waitWhilePaused blocks the calling goroutine once, so that a pause of its process holds it.
func waitWhilePaused() { time.Sleep(time.Nanosecond) }

// countProcessEvents returns how often the goroutines of a process have been scheduled and have released a lock.
func countProcessEvents(processID int) (wakeupCount, unlockCount int64) {
	return runtime.CountSimulatedEvents(processID)
}
