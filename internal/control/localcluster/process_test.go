package localcluster

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/hostmemory"
)

func TestOtherUsersCannotReadLogs(t *testing.T) {
	l, err := newLauncher("true", 1, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer l.close()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "existing.log"), nil, 0o600))
	require.NoError(t, os.Chmod(filepath.Join(directory, "existing.log"), 0o644))
	for _, name := range []string{"existing.log", "new.log"} {
		started, err := l.startProcess(topology.Node{}, nil, filepath.Join(directory, name))
		require.NoError(t, err)
		<-started.exited
		info, err := os.Stat(started.logFile)
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o007, name)
	}
}

func TestBuilderKeepsSeveralThreads(t *testing.T) {
	builder, cache := topology.Node{Role: topology.RoleView}, topology.Node{Role: topology.RoleCache}
	for coreCount, expected := range map[int]int{2: 2, 5: minBuilderThreadCount} {
		l := &launcher{coreCount: coreCount, nodeCount: 6}
		require.Equal(t, expected, l.computeThreadCount(builder))
		require.Equal(t, 1, l.computeThreadCount(cache))
	}
}

func TestNodesOfOneHostShareItsMemory(t *testing.T) {
	builder, cache := topology.Node{Role: topology.RoleView}, topology.Node{Role: topology.RoleCache}
	require.EqualValues(t, 600, divideMemory(1200, []topology.Node{cache, cache})[cache.Role])
	l, err := newLauncher("sh", 5, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer l.close()
	l.memoryShares = divideMemory(1200, []topology.Node{builder, builder, cache, cache, cache})
	for expected, node := range map[string]topology.Node{"300\n": builder, "200\n": cache} {
		started, err := l.startProcess(node, []string{"-c", "echo $" + hostmemory.ShareVariable}, filepath.Join(t.TempDir(), "log"))
		require.NoError(t, err)
		<-started.exited
		output, err := os.ReadFile(started.logFile)
		require.NoError(t, err)
		require.Equal(t, expected, string(output))
	}
}
