//go:build !patchedruntime

package simulation

import "time"

// hasPatchedRuntime is false: the Go runtime schedules at random and cannot hold a group of goroutines,
// so a seed does not replay exactly and a paused process's timers still fire.
const hasPatchedRuntime = false

func seedRuntime(uint64) {}

func joinProcess(int) {}

func setProcessPaused(int, bool) {}

func setMaxStall(int, time.Duration) {}

func waitWhilePaused() {}

func countProcessEvents(int) (wakeupCount, unlockCount int64) { return 0, 0 }
