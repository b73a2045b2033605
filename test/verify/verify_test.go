package verify

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/verify"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/transport/loopback"
)

func reserveAddress(t *testing.T) string {
	port, err := loopback.FindFreePorts(1)
	require.NoError(t, err)
	return loopback.FormatAddress(port)
}

// waitForMetric returns once the metrics at address match each of patterns.
func waitForMetric(t *testing.T, address string, patterns ...string) {
	for _, pattern := range patterns {
		expected := regexp.MustCompile(pattern)
		poller.WaitUntil(t, "the metrics matched "+pattern, func() bool {
			response, err := http.Get("http://" + address + "/metrics")
			if err != nil {
				return false
			}
			defer func() { _ = response.Body.Close() }()
			text, _ := io.ReadAll(response.Body)
			return expected.Match(text)
		})
	}
}

// verifyUntil interrupts `verify` once its metrics match each of patterns, and requires that it has found no violation.
func (f *fixture) verifyUntil(patterns []string, during func(metricsAddress string), flags ...string) verify.Report {
	address := reserveAddress(f.t)
	command, waitForReport := f.startVerify(append(flags, "--duration", "0", "--metrics-address", address)...)
	if waitForMetric(f.t, address, patterns...); during != nil {
		during(address)
	}
	require.NoError(f.t, command.Process.Signal(os.Interrupt))
	report, exitCode := waitForReport()
	require.Empty(f.t, report.Violations)
	require.Zero(f.t, exitCode)
	return report
}

func (f *fixture) runCommand(arguments ...string) (output string, exitCode int) {
	return testcluster.RunProgram(f.t, f.executable, append(arguments, "--dir", f.directory)...)
}

// exportRows includes their versions.
func (f *fixture) exportRows() string {
	output, exitCode := f.runCommand("export", "-", "--format", "jsonl")
	require.Zero(f.t, exitCode, output)
	return output[:strings.Index(output, "exported")]
}

func formatCheckedPattern(cache, path, count string) string {
	return fmt.Sprintf(`rows_total\{cache="%s",outcome="checked",path="%s"\} %s`, cache, path, count)
}

func TestVerifyAcceptsAHealthyClusterAndWritesNothing(t *testing.T) {
	shape := localcluster.Shape{Sources: 1, Regions: 1, Shards: 2, Replicas: 1, Views: 1, Caches: 1}
	f := startFixture(t, localcluster.Options{Shape: shape, Executable: testcluster.BuildExecutable(t)}, "")
	var patterns []string
	for _, cache := range f.GetManifest().SelectNodes("cache", "") {
		patterns = append(patterns,
			formatCheckedPattern(cache.Name, "prices", `\d{4}`), formatCheckedPattern(cache.Name, "lists", `\d{4}`))
	}
	rows := f.exportRows()
	report := f.verifyUntil(patterns, nil, "--rate", "20000")
	require.Equal(t, rows, f.exportRows())
	require.Len(t, report.Caches, 2)

	t.Run("the canary is removed", func(t *testing.T) {
		report := f.verifyUntil([]string{`proven_age_seconds_count\{path="lists"\}`, `canary_writes_total [1-9]`}, nil,
			"--canary-table", "canary")
		require.Positive(t, report.CanaryCount)
		require.Equal(t, rows, f.exportRows())
	})
	t.Run("invalid flags name the cause", func(t *testing.T) {
		for flag, expected := range map[string]string{
			"--canary-table=total": "must name a base table", "--canary-table=price": "is the input of a view",
			"--rate=0": "at least 1", "--max-memory=many": "at least 1MiB", "--duration=-1s": "negative",
			"--duration=1ns": "no answer was checked",
		} {
			output, exitCode := f.runCommand("verify", flag)
			require.NotZero(t, exitCode, flag)
			require.Contains(t, output, expected)
		}
	})
	t.Run("a small memory limit samples fewer slots, across a changed view", func(t *testing.T) {
		f.startWrites()
		f.verifyUntil([]string{`sampled_slots\{table="price"\} (2048|256|512|1024|4096)\n`}, func(address string) {
			changed := strings.NewReplacer("sum(", "max(", "lists: ", "renamed: ").Replace(configText)
			fileName := testcluster.WriteFile(t, "changed.yaml", changed)
			output, exitCode := f.runCommand("config", "apply", fileName, "--force")
			require.Zero(t, exitCode, output)
			waitForMetric(t, address, formatCheckedPattern(`[^"]+`, "renamed", `\d{3}`))
		}, "--max-memory", "1MiB", "--rate", "20000")
	})
}
