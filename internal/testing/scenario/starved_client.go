package scenario

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	starvedClientCount, starvedReadRate = 20, 5000
	// The process runs for a part of each starvationPeriod, in starvationDuration from calmDuration on.
	starvationPeriod   = 300 * time.Millisecond
	starvationDuration = 15 * time.Second
	// recoveryDuration covers the arrivals that the generator has held back.
	recoveryDuration = 3 * time.Second
)

// runStarvedClient gives a second process of clients a third of the processor time that it needs. The scenario's own
// clients read from the same caches.
func runStarvedClient(r *run) {
	r.warmUp()
	_, calmCPU := r.runClientProcess(calmDuration, func(*os.Process) {})
	runTime := time.Duration(float64(starvationPeriod) * min(1, calmCPU.Seconds()/calmDuration.Seconds()) / 3)
	r.reportValue("starved process: share of a core", runTime.Seconds()/starvationPeriod.Seconds(), formatShare)
	var starved *phase
	var addedFileCount int
	recoveredAt := calmDuration + starvationDuration + recoveryDuration
	intervals, _ := r.runClientProcess(recoveredAt+calmDuration, func(process *os.Process) {
		r.sleep(calmDuration)
		calmFileCount := r.countOpenFiles(process)
		defer func() { addedFileCount = r.countOpenFiles(process) - calmFileCount }()
		starved = r.measure(func() {
			for range starvationDuration / starvationPeriod {
				r.require(process.Signal(syscall.SIGSTOP))
				r.sleep(starvationPeriod - runTime)
				r.require(process.Signal(syscall.SIGCONT))
				r.sleep(runTime)
			}
		})
	})
	if r.ctx.Err() != nil {
		return
	}
	var freshCount, laterRefusedCount int64
	for _, interval := range intervals {
		if start := interval.End - interval.Duration; start >= recoveredAt {
			laterRefusedCount += interval.Reads.RefusedCount
		} else if start >= calmDuration && interval.End <= calmDuration+starvationDuration {
			freshCount += interval.Reads.FreshCount
		}
	}
	goodput := float64(freshCount) / starvationDuration.Seconds()
	r.expectAtLeast("starved process: goodput / offered", goodput/starvedReadRate, 0.25, formatShare)
	r.expectAtMost("starved process: refusals from 3 s after", float64(laterRefusedCount), 0, formatCount)
	r.expectAtMost("starved process: new connections for each client",
		float64(addedFileCount)/starvedClientCount, 1, formatNumber)
	r.expectTargetFreshShare("other clients", starved.Interval)
	r.expectAtMost("keys read in other regions", r.computeRemoteShare(starved), 0.01, formatShare)
}

// countOpenFiles requires Linux.
func (r *run) countOpenFiles(process *os.Process) int {
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", process.Pid))
	r.require(err)
	return len(entries)
}

// runClientProcess offers reads from a process with one processor, and calls script when they start.
func (r *run) runClientProcess(
	duration time.Duration, script func(*os.Process),
) (intervals []*workload.Interval, cpuTime time.Duration) {
	timeline, startAt := r.getPath("starved.jsonl"), time.Now().Add(3*time.Second).Truncate(time.Second)
	command := exec.CommandContext(r.ctx, r.options.Executable, "load", "--dir", r.getPath(clusterDirectoryName),
		"--region", regions[0], "--region-delay", "--client-count", fmt.Sprint(starvedClientCount),
		"--read-rate", fmt.Sprint(starvedReadRate), "--write-rate", "0", "--no-catalog", "--no-check",
		"--start-at", startAt.Format(time.RFC3339), "--duration", duration.String(), "--timeline", timeline)
	command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
	if err := command.Start(); err != nil {
		r.fail(err)
		return nil, 0
	}
	r.sleep(time.Until(startAt))
	script(command.Process)
	r.require(command.Wait())
	intervals, err := workload.ReadTimelineFile(timeline)
	r.require(err)
	return intervals, command.ProcessState.UserTime() + command.ProcessState.SystemTime()
}
