package demo

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

// observedOutput collects the demo's text, and the process IDs of its cluster after each fault.
type observedOutput struct {
	strings.Builder
	temporaryDirectory string
	processIDs         []int
	// failAt makes the write of a text that contains it fail.
	failAt      string
	postgresURL string
}

func (o *observedOutput) WriteString(text string) (int, error) {
	if strings.Contains(text, "Loading") || strings.Contains(text, "restarted") {
		directories, _ := filepath.Glob(filepath.Join(o.temporaryDirectory, "*"))
		for _, directory := range directories {
			manifest, _ := localcluster.ReadManifest(directory)
			for _, node := range manifest.Nodes {
				o.processIDs = append(o.processIDs, node.PID)
			}
		}
	}
	if o.failAt != "" && strings.Contains(text, o.failAt) {
		return 0, io.ErrClosedPipe
	}
	return o.Builder.WriteString(text)
}

// runDemo also requires that the demo leaves no file and no process.
func runDemo(ctx context.Context, t *testing.T, outage time.Duration, output *observedOutput) error {
	if testing.Short() {
		t.Skip("it builds the binary and starts a cluster")
	}
	executable := testcluster.BuildExecutable(t)
	output.temporaryDirectory = t.TempDir()
	t.Setenv("TMPDIR", output.temporaryDirectory)

	runErr := Run(ctx, Options{Outage: outage, Output: output, Executable: executable, PostgresURL: output.postgresURL})

	entries, err := os.ReadDir(output.temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
	require.GreaterOrEqual(t, len(output.processIDs), shape.CountNodes(), "error=%v", runErr)
	for _, processID := range output.processIDs {
		require.ErrorIs(t, syscall.Kill(processID, 0), syscall.ESRCH, "pid=%d", processID)
	}
	return runErr
}

func TestDemoPassesAndLeavesNothing(t *testing.T) {
	var output observedOutput
	require.NoError(t, runDemo(t.Context(), t, 4*time.Second, &output), output.String())
	require.Regexp(t, `(?s)Live status page: http://127.0.0.1:\d+/.*killed every source node.*s \| +- +- 100 +- \|.*restarted the source nodes.*verdict: PASS`, output.String())
	require.NotContains(t, output.String(), "\x1b")
}

func TestInterruptedDemoLeavesNothing(t *testing.T) {
	output := observedOutput{failAt: "  1s |"}
	require.ErrorIs(t, runDemo(t.Context(), t, time.Minute, &output), io.ErrClosedPipe)
	require.NotContains(t, output.String(), "verdict")
}
