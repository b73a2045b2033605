package localcluster

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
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
