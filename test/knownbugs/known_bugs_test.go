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
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/transport/loopback"
)

var runsScripts = flag.Bool("known-bugs", false, "run the scripts, which need the programs that .ci/known-bugs names")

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

// listScripts returns AREA/NAME of each script.
func listScripts(t *testing.T) (names []string) {
	paths, err := filepath.Glob("testdata/*/*/run")
	require.NoError(t, err)
	for _, path := range paths {
		names = append(names, strings.TrimPrefix(filepath.Dir(path), "testdata/"))
	}
	return names
}

func TestReadmeListsEachScript(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	var listed []string
	for _, match := range regexp.MustCompile(`\(test/knownbugs/testdata/([\w-]+/[\w-]+)/run\)`).FindAllStringSubmatch(string(readme), -1) {
		listed = append(listed, match[1])
	}
	slices.Sort(listed)
	require.ElementsMatch(t, listScripts(t), slices.Compact(listed))
}

// worker is the cores and ports of one script at a time.
type worker struct {
	coreList string
	basePort int
}

// newWorker reserves its ports until the process exits.
func newWorker(t *testing.T, index int) worker {
	basePort, err := loopback.FindFreePorts(portsPerScript)
	require.NoError(t, err)
	return worker{fmt.Sprintf("%d-%d", index*coresPerScript, min((index+1)*coresPerScript, runtime.NumCPU())-1), basePort}
}

func newWorkers(t *testing.T) chan worker {
	workers := make(chan worker, max(1, runtime.NumCPU()/coresPerScript))
	for i := range cap(workers) {
		workers <- newWorker(t, i)
	}
	return workers
}

// runScript returns an error if the script itself has failed. Scripts build the clients of the repository's root.
func (w worker) runScript(t *testing.T, executable, script string) (showsBug bool, _ error) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "taskset", "--cpu-list", w.coreList, script)
	command.Dir, command.WaitDelay = "../..", 30*time.Second
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.Env = append(os.Environ(), "FRESHPATH_BINARY="+executable, fmt.Sprint("BASE_PORT=", w.basePort),
		"PYTHONPATH="+filepath.Dir(filepath.Dir(script)), "PYTHONDONTWRITEBYTECODE=1", "no_proxy=127.0.0.1,localhost")
	output, err := command.CombinedOutput()
	t.Logf("%s", output[max(0, len(output)-2000):])
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited && exit.ExitCode() == 1 && !tracebackPattern.Match(output) {
		return true, nil
	}
	return false, err
}

// TestKnownBugsShow fails for a bug that no longer shows, whose script and line in the README must then go.
func TestKnownBugsShow(t *testing.T) {
	if !*runsScripts {
		t.Skip("pass -known-bugs")
	}
	executable, workers := testcluster.BuildExecutable(t), newWorkers(t)
	for _, name := range listScripts(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script, err := filepath.Abs(filepath.Join("testdata", name, "run"))
			require.NoError(t, err)
			content, err := os.ReadFile(script)
			require.NoError(t, err)
			assigned := <-workers
			defer func() { workers <- assigned }()
			for range maxAttemptCount {
				var showsBug bool
				if showsBug, err = assigned.runScript(t, executable, script); showsBug {
					t.Skip("expected failure: the bug shows")
				} else if err == nil && strings.Contains(string(content), raceMarker) {
					t.Skip("expected failure: this run has missed the race")
				} else if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited && exit.ExitCode() == unsupportedExitCode {
					t.Skip("not run: this machine does not support the script")
				}
			}
			require.NoError(t, err, "the script has failed")
			t.Errorf("the bug did not show in %d runs", maxAttemptCount)
		})
	}
}

func TestOldFirstMemberStartsNoEpochAlone(t *testing.T) {
	// One run can miss the race.
	for range maxAttemptCount {
		requireScriptPasses(t, "durability/stopped-old-first-member-starts-epoch")
	}
}

func TestRestartedCacheDistrustsFrozenUpstreams(t *testing.T) {
	requireScriptPasses(t, "history/frozen-upstream-understates-age")
}

func TestTypeScriptKeepsLargeIndexesExact(t *testing.T) {
	requireScriptPasses(t, "postgres/typescript-throws-on-large-index")
}

func TestRestartedCacheDistrustsFrozenBuilder(t *testing.T) {
	requireScriptPasses(t, "history/restarted-cache-trusts-frozen-builder")
}

func TestDistantHolderRefusesNoSequentialClient(t *testing.T) {
	requireScriptPasses(t, "history/sequential-clients-get-overloaded")
}

// requireScriptPasses runs the script of the fixed bug AREA/NAME.
func requireScriptPasses(t *testing.T, name string) {
	if !*runsScripts {
		t.Skip("pass -known-bugs")
	}
	script, err := filepath.Abs(filepath.Join("testdata", name, "regression"))
	require.NoError(t, err)
	showsBug, err := newWorker(t, 0).runScript(t, testcluster.BuildExecutable(t), script)
	require.NoError(t, err)
	require.False(t, showsBug)
}
