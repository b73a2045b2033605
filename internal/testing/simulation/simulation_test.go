package simulation

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

var (
	seedsFlag = flag.String("seeds", "", "run this seed or range, such as 1-300, on the patched runtime")
	logsFlag  = flag.String("logs", "", "keep the log of each failed seed, and the test binary, in this directory")
	childFlag = flag.Uint64("child-seed", 0, "run this seed in this process")
)

const (
	// defaultSeedCount seeds run without -seeds, on the standard runtime.
	defaultSeedCount = 4
	// A range of minCoverageSeedCount seeds must load, copy and drop complete partitions.
	minCoverageSeedCount = 40
	// These end a run that no longer advances, with the stacks of its goroutines. The real time is
	// generous, because a busy machine can starve a run.
	maxSeedCPUSeconds = 40
	seedTimeout       = 8 * time.Minute
	failureMarker     = "FAILURE: "
)

// TestChild is the process that runSeed starts.
func TestChild(t *testing.T) {
	if *childFlag == 0 {
		t.Skip("TestSeeds runs this test in child processes")
	}
	runAndExit(t, *childFlag, func(ctx context.Context) error { return Run(ctx, *childFlag, os.Stdout) })
}

// runAndExit calls run on virtual time and ends the process with its verdict.
func runAndExit(t *testing.T, seed uint64, run func(context.Context) error) {
	cryptotest.SetGlobalRandom(t, seed)
	synctest.Test(t, func(t *testing.T) {
		if err := run(t.Context()); err != nil {
			fmt.Println(failureMarker + strings.ReplaceAll(err.Error(), "\n", "\n"+failureMarker))
			os.Exit(1)
		}
		// A bubble cannot end while a goroutine remains, and a failed pebble.Open leaves one.
		os.Exit(0)
	})
}

func buildChildCommand(ctx context.Context, binary string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOTRACEBACK=all", "GOMEMLIMIT=2GiB")
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	return command
}

// runSeed gives a seed its own process, so that a panic or a hang ends only that seed.
func runSeed(ctx context.Context, binary string, seed uint64, environment ...string) (output string, cpuTime time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	command := buildChildCommand(ctx, binary, "-test.run=^TestChild$", fmt.Sprint("-child-seed=", seed))
	command.Env = append(command.Env, environment...)
	var combined strings.Builder
	command.Stdout, command.Stderr = &combined, &combined
	if err := command.Start(); err != nil {
		return "", 0, err
	}
	go func() {
		for watch.Sleep(ctx, time.Second) {
			if readCPUSeconds(command.Process.Pid) > maxSeedCPUSeconds {
				cancel()
			}
		}
	}()
	err = command.Wait()
	return combined.String(), command.ProcessState.UserTime() + command.ProcessState.SystemTime(), err
}

// readCPUSeconds returns zero where there is no /proc.
func readCPUSeconds(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := process.Stat()
	return stat.CPUTime()
}

// summarizeFailure returns the lines of a child's output that say why it failed.
func summarizeFailure(output string) string {
	var summary strings.Builder
	for line := range strings.Lines(output) {
		if strings.HasPrefix(line, failureMarker) || strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") || strings.HasPrefix(line, "SIGQUIT") {
			summary.WriteString(line)
		}
	}
	return summary.String()
}

func parseSeeds(t *testing.T, text string) (first, last uint64) {
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 64)
	last, lastErr := strconv.ParseUint(lastText, 10, 64)
	if firstErr != nil || lastErr != nil || first == 0 || last < first {
		t.Fatalf("-seeds=%q: expected a positive seed, or a range such as 1-300", text)
	}
	return first, last
}

func TestSeeds(t *testing.T) {
	binary, first, last := os.Args[0], uint64(1), uint64(defaultSeedCount)
	if *seedsFlag != "" {
		first, last = parseSeeds(t, *seedsFlag)
		binary = buildPatchedBinary(t)
		output, err := buildChildCommand(t.Context(), binary, "-test.run=^TestStoreReadsDuringStalls$").CombinedOutput()
		assert.NoError(t, err, "%s", output)
	}
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	var failedCount, totalCPUTime, loadedCount, copiedCount, droppedCount atomic.Int64
	for seed := first; seed <= last; seed++ {
		runs.Go(func() error {
			output, cpuTime, err := runSeed(t.Context(), binary, seed)
			totalCPUTime.Add(int64(cpuTime))
			for line := range strings.Lines(output) {
				var loaded, copied, dropped int64
				if _, err := fmt.Sscanf(line, partitionCountsFormat, &loaded, &copied, &dropped); err == nil {
					loadedCount.Add(loaded)
					copiedCount.Add(copied)
					droppedCount.Add(dropped)
				}
			}
			if first == last || err != nil && *seedsFlag == "" {
				t.Log(output)
			}
			if err == nil {
				return nil
			}
			failedCount.Add(1)
			t.Errorf("seed=%d: %v\n%sreplay: go test ./internal/testing/simulation -run TestSeeds -v -seeds %d", seed, err, summarizeFailure(output), seed)
			if *logsFlag == "" {
				return nil
			}
			return os.WriteFile(filepath.Join(*logsFlag, fmt.Sprint(seed, ".log")), []byte(output), 0o600)
		})
	}
	require.NoError(t, runs.Wait())
	seedCount := last - first + 1
	t.Logf(partitionCountsFormat, loadedCount.Load(), copiedCount.Load(), droppedCount.Load())
	if seedCount >= minCoverageSeedCount {
		assert.Positive(t, min(loadedCount.Load(), copiedCount.Load(), droppedCount.Load()))
	}
	t.Logf("seeds=%d failed=%d cpu_per_seed=%v", seedCount, failedCount.Load(), (time.Duration(totalCPUTime.Load()) / time.Duration(seedCount)).Round(time.Millisecond))
}
