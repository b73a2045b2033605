package scenario

import (
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/betterfield/freshpath/internal/testing/workload"
)

// The times that an operator of a fleet waits.
const (
	maxFleetStartDuration   = time.Minute
	maxStatusDuration       = 5 * time.Second
	maxConfigApplyDuration  = 15 * time.Second
	maxFleetRestartDuration = 15 * time.Minute
)

// runFleetOperations times an operator's commands under load.
func runFleetOperations(r *run) {
	r.warmUp()
	r.expectFreshDuring("calm", calmDuration, func() {})
	r.timeCommand("status", maxStatusDuration, "status")
	changedFile := r.getPath("changed-" + configFileName)
	r.require(os.WriteFile(changedFile, []byte(r.config.Text+"storage: {cache_memory: 96MiB}\n"), 0o644))
	r.timeCommand("config apply", maxConfigApplyDuration, "config", "apply", changedFile)
	r.timeCommand("rolling restart", maxFleetRestartDuration, "cluster", "restart")
}

// timeCommand runs the executable with arguments on the cluster, and requires that no read is refused meanwhile.
func (r *run) timeCommand(label string, maxDuration time.Duration, arguments ...string) {
	r.printEvent("%s", label)
	interval := r.expectFreshDuring(label, time.Second, func() {
		arguments = append(arguments, "--dir", r.getPath(clusterDirectoryName))
		startedAt := time.Now()
		output, err := exec.CommandContext(r.ctx, r.options.Executable, arguments...).CombinedOutput()
		if err != nil {
			r.fail(fmt.Errorf("%s: %w\n%s", label, err, output))
		}
		r.expectWithin(label+": duration", time.Since(startedAt), maxDuration)
	})
	refusedCount := interval.Reads.RefusedCount + interval.FindSeries(workload.SeriesOwnRead).RefusedCount
	r.expectAtMost(label+": refused reads", float64(refusedCount), 0, formatCount)
}
