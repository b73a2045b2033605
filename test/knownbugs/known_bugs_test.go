package knownbugs

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/transport/loopback"
)

var (
	runsScripts      = flag.Bool("known-bugs", false, "run the scripts, which need the programs that .ci/known-bugs names")
	testedExecutable = flag.String("executable", "",
		"the absolute path of the freshpath that the scripts test; the default is a build of this tree")
)

const (
	coresPerScript = 4
	portsPerScript = 250
	scriptTimeout  = 5 * time.Minute
	// A script measures a running cluster, so on a busy machine one run can miss its bug.
	maxAttemptCount = 3
	// raceMarker is a line in the script of a bug that does not show in every run.
	raceMarker = "\n# This is a race: "
	// unsupportedExitCode is that of a script which needs a privilege or a device that this machine lacks.
	unsupportedExitCode = 77
)

// tracebackPattern matches an uncaught exception, for which Python also exits with 1.
var tracebackPattern = regexp.MustCompile(`(?m)^  File ".*(\n.*){0,3}\s*\z`)

var scriptLinkPattern = regexp.MustCompile(`\(\.\./test/knownbugs/testdata/([\w-]+/[\w-]+)/run\)`)

// listScripts returns AREA/NAME of each script named fileName.
func listScripts(t *testing.T, fileName string) (names []string) {
	paths, err := filepath.Glob("testdata/*/*/" + fileName)
	require.NoError(t, err)
	for _, path := range paths {
		names = append(names, strings.TrimPrefix(filepath.Dir(path), "testdata/"))
	}
	return names
}

func TestKnownIssuesListEachScript(t *testing.T) {
	page, err := os.ReadFile("../../docs/known-issues.md")
	require.NoError(t, err)
	var listed []string
	for _, match := range scriptLinkPattern.FindAllStringSubmatch(string(page), -1) {
		listed = append(listed, match[1])
	}
	slices.Sort(listed)
	require.ElementsMatch(t, listScripts(t, "run"), slices.Compact(listed))
}

// worker is the cores and ports of one script at a time.
type worker struct {
	coreList string
	basePort int
}

// getWorkers divides the cores that this process may use. It reserves the ports until the process exits.
var getWorkers = sync.OnceValues(func() (chan worker, error) {
	coreList, err := exec.Command("python3", "-c", "import os; print(*sorted(os.sched_getaffinity(0)))").Output()
	if err != nil {
		return nil, err
	}
	cores := strings.Fields(string(coreList))
	workers := make(chan worker, max(1, len(cores)/coresPerScript))
	for i := range cap(workers) {
		basePort, err := loopback.FindFreePorts(portsPerScript)
		if err != nil {
			return nil, err
		}
		workers <- worker{strings.Join(cores[i*coresPerScript:min((i+1)*coresPerScript, len(cores))], ","), basePort}
	}
	return workers, nil
})

// runScript returns an error if the script itself has failed. Scripts build the clients of the repository's root.
func (w worker) runScript(t *testing.T, executable, script string) (showsBug bool, _ error) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "taskset", "--cpu-list", w.coreList, script)
	command.Dir, command.WaitDelay = "../..", 30*time.Second
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.Env = append(os.Environ(), "FRESHPATH_BINARY="+executable, fmt.Sprint("BASE_PORT=", w.basePort),
		"PYTHONPATH=test/knownbugs/testdata", "PYTHONDONTWRITEBYTECODE=1", "no_proxy=127.0.0.1,localhost")
	output, err := command.CombinedOutput()
	t.Logf("%s", output[max(0, len(output)-2000):])
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited && exit.ExitCode() == 1 && !tracebackPattern.Match(output) {
		return true, nil
	}
	return false, err
}

// runEachScript calls check in a parallel subtest for each script named fileName.
func runEachScript(
	t *testing.T, fileName string, check func(t *testing.T, isRace bool, runScript func() (showsBug bool, _ error)),
) {
	if !*runsScripts {
		t.Skip("pass -known-bugs")
	}
	t.Parallel()
	workers, err := getWorkers()
	require.NoError(t, err)
	executable := *testedExecutable
	if executable == "" {
		executable = testcluster.BuildExecutable(t)
	}
	for _, name := range listScripts(t, fileName) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script, err := filepath.Abs(filepath.Join("testdata", name, fileName))
			require.NoError(t, err)
			content, err := os.ReadFile(script)
			require.NoError(t, err)
			assigned := <-workers
			defer func() { workers <- assigned }()
			check(t, strings.Contains(string(content), raceMarker), func() (bool, error) {
				showsBug, err := assigned.runScript(t, executable, script)
				if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited && exit.ExitCode() == unsupportedExitCode {
					t.Skip("not run: this machine does not support the script")
				}
				return showsBug, err
			})
		})
	}
}

// TestKnownBugsShow fails for a bug that no longer shows, whose script and row in the known issues must then go.
func TestKnownBugsShow(t *testing.T) {
	runEachScript(t, "run", func(t *testing.T, isRace bool, runScript func() (bool, error)) {
		var err error
		for range maxAttemptCount {
			var showsBug bool
			if showsBug, err = runScript(); showsBug {
				return
			} else if err == nil && isRace {
				t.Skip("inconclusive: this run has missed the race")
			}
		}
		require.NoError(t, err, "the script has failed")
		t.Errorf("the bug did not show in %d runs", maxAttemptCount)
	})
}

// TestFixedBugsDoNotShow runs each script named regression, and repeats one that can miss its race.
func TestFixedBugsDoNotShow(t *testing.T) {
	runEachScript(t, "regression", func(t *testing.T, isRace bool, runScript func() (bool, error)) {
		for range maxAttemptCount {
			showsBug, err := runScript()
			require.NoError(t, err, "the script has failed")
			require.False(t, showsBug, "the bug shows")
			if !isRace {
				return
			}
		}
	})
}
