package runtime

import "unsafe"

const (
	// unlockYieldPeriod is the mean number of unlocks between two goroutine switches that an unlock forces.
	unlockYieldPeriod = 64
	// The stalls of one call site take at most 1/stallSharePeriod of the time, after a burst of
	// stallBurstCount. So a rare site stalls at every call, and a frequent one does not stop the process.
	stallSharePeriod = 100
	stallBurstCount  = 10
)

var simulation struct {
	randomState uint64
	switchCount uint64
	isPaused    [1 << 12]bool
	held        [1 << 12]gQueue
	// maxStalls holds nanoseconds by process, and nextStallTimes virtual times by the hash of a call site.
	maxStalls      [1 << 12]int64
	nextStallTimes [1 << 16]int64

	wakeupCounts, unlockCounts [1 << 12]int64
}

func SeedSimulation(seed uint64) { simulation.randomState, simulation.switchCount = seed, 0 }

// drawSimulatedRandom is SplitMix64.
//
//go:nosplit
func drawSimulatedRandom() uint64 {
	simulation.randomState += 0x9e3779b97f4a7c15
	z := simulation.randomState
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func JoinSimulatedProcess(id int) { getg().simulatedProcess = id }

func PauseSimulatedProcess(id int, isPaused bool) {
	simulation.isPaused[id] = isPaused
	for !isPaused && !simulation.held[id].empty() {
		goready(simulation.held[id].pop(), 0)
	}
}

func holdIfPaused(gp *g) bool {
	if gp.bubble == nil || !simulation.isPaused[gp.simulatedProcess] || !gp.waitreason.isIdleInSynctest() {
		return false
	}
	simulation.held[gp.simulatedProcess].pushBack(gp)
	return true
}

func CountSimulatedEvents(id int) (wakeupCount, unlockCount int64) {
	return simulation.wakeupCounts[id], simulation.unlockCounts[id]
}

func StallSimulatedProcess(id int, maxStall int64) { simulation.maxStalls[id] = maxStall }

// PreemptSimulated follows every unlock. It yields, or stalls the goroutine while virtual time advances.
//
//go:noinline
func PreemptSimulated() {
	gp := getg()
	if gp.bubble == nil || gp.m.locks != 0 {
		return
	}
	simulation.unlockCounts[gp.simulatedProcess]++
	if maxStall := simulation.maxStalls[gp.simulatedProcess]; maxStall > 0 {
		var callers [3]uintptr
		fpTracebackPCs(unsafe.Pointer(getfp()), callers[:])
		site := (uint64(callers[0])*31 + uint64(callers[1])*961 + uint64(callers[2])) * 0x9e3779b97f4a7c15 >> 48
		if next, now := &simulation.nextStallTimes[site], gp.bubble.now; *next <= now {
			stall := 1 + int64(drawSimulatedRandom()%uint64(maxStall))
			*next = max(*next, now-stallBurstCount*stallSharePeriod*maxStall/2) + stall*stallSharePeriod
			timeSleep(stall)
			return
		}
	}
	if drawSimulatedRandom()%unlockYieldPeriod == 0 {
		Gosched()
	}
}
