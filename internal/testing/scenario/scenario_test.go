package scenario

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

// runSmall runs a scenario at a load that fits two cores, and requires that it passes and leaves no file.
func runSmall(t *testing.T, options Options) (output string) {
	if testing.Short() {
		t.Skip("it builds the binary and starts a cluster")
	}
	options.Executable = testcluster.BuildExecutable(t)
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	var text strings.Builder
	options.Scale, options.Output = 0.002, &text

	require.NoError(t, Run(t.Context(), options), "%s", &text)

	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
	return text.String()
}

func TestRandomFaultsKeepPromises(t *testing.T) {
	for _, name := range []string{"random", "random-no-gateways"} {
		t.Run(name, func(t *testing.T) {
			output := runSmall(t, Options{Name: name, Seed: 1, Duration: 12 * time.Second})
			require.Contains(t, output, "-- restart")
			require.Contains(t, output, "verdict: PASS")
		})
	}
}

func TestValkeyServesOldButRealValues(t *testing.T) {
	executable, err := exec.LookPath("valkey-server")
	if err != nil {
		t.Skip("valkey-server is not in PATH")
	}
	output := runSmall(t, Options{Name: "calm", Duration: time.Second, ValkeyExecutable: executable})
	require.Regexp(t, `behind their session +[1-9]`, output)
	require.Regexp(t, `never were the source's state +0 `, output)
	require.Regexp(t, `degraded or refused +0\.000%`, output)
}

func TestFiguresAreComparedWithTargets(t *testing.T) {
	r := &run{}
	r.expectAtLeast("high", 0.9991, minFreshShare, formatShare)
	r.expectAtLeast("low", 0.9989, minFreshShare, formatShare)
	r.expectWithin("slow", 51*time.Millisecond, 50*time.Millisecond)
	r.expectRatio("no baseline", 0, 0, 1.5)
	r.reportValue("plain", 3, formatCount)
	require.Equal(t, `figure measured target verdict
high 99.910% >= 99.900% met
low 99.890% >= 99.900% MISSED
slow 51ms <= 50ms MISSED
no baseline / calm (0ms / 0ms) NaN <= 1.50 MISSED
plain 3 
1 of 4 targets met
`, regexp.MustCompile(" +").ReplaceAllString(formatFigures(r.figures), " "))
}

func TestOnlyAnErrorExitOnAFaultyDiskIsExpected(t *testing.T) {
	reportExit := func(name, status string) error {
		exits := exitLog{printEvent: t.Logf, mayFail: map[string]bool{"faulty": true}}
		_, err := exits.Write([]byte(`level=WARN msg="node exited" node=` + name + ` status="` + status + `" log_file=f` + "\n"))
		require.NoError(t, err)
		return exits.getError()
	}
	require.NoError(t, reportExit("faulty", "exit status 1"))
	require.ErrorContains(t, reportExit("faulty", "exit status 2"), "unexpected exit of faulty")
	require.ErrorContains(t, reportExit("healthy", "exit status 1"), "unexpected exit of healthy")
}

func TestInvalidOptionsNameTheCause(t *testing.T) {
	occupied := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(occupied, "file"), nil, 0o600))
	for expected, options := range map[string]Options{
		`"leader-kill"`:          {Name: "leader-kil", Scale: 1},
		"--scale=0":              {Name: "calm"},
		"--duration=-1s":         {Name: "calm", Scale: 1, Duration: -time.Second},
		"reads=-1":               {Name: "calm", Scale: 1, ReadRate: -1},
		"--profile needs --dir":  {Name: "calm", Scale: 1, TakesProfiles: true},
		"--max-rate=-1":          {Name: "calm", Scale: 1, MaxRate: -1},
		"needs a fleet scenario": {Name: "calm", Scale: 1, FleetShardCount: 4},
		"needs --valkey":         {Name: "calm", Scale: 1, FaketimeLibrary: "library"},
		"is not empty":           {Name: "calm", Scale: 1, Directory: occupied},
	} {
		require.ErrorContains(t, Run(t.Context(), options), expected)
	}
}
