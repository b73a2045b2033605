package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/backup"
	"github.com/betterfield/freshpath/internal/control/bulk"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func TestRunningRestoreFailsAfterTheSourceIsRolledBack(t *testing.T) {
	t.Parallel()
	c, _ := startDataCluster(t, 1, writeFile(t, dataConfig))
	placement := c.fetchTopology()
	state := backup.RestoreState{ClusterID: "original", AsOf: 10, FirstIndex: 1000, RunID: "first"}
	_, err := backup.StoreRestoreState(t.Context(), listSourceMembers(placement), state, time.Minute)
	require.NoError(t, err)
	client, err := dialCaches(t.Context(), placement)
	require.NoError(t, err)
	defer func() { _ = client.Close() }()
	writer := bulk.NewWriter(client.NewSession(), bulk.Options{RestoreRunID: state.RunID, OnCommit: func(int) error { return nil }})
	writeRow := func(key string) error {
		return errors.Join(writer.AddRow(t.Context(), []byte(key), []byte("1")), writer.Flush(t.Context()))
	}
	waitForSource := func() {
		poller.WaitUntil(t, "the member was ready", func() bool { return c.fetchStatus("source-r1-0").IsReady })
	}

	require.NoError(t, writeRow("price:kept"))
	dataDirectory, copyDirectory := filepath.Join(c.directory, "source-r1-0"), t.TempDir()
	c.requireSuccess("fault kill source")
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(dataDirectory)))
	c.requireSuccess("fault restart source")
	waitForSource()
	require.NoError(t, writeRow("price:"+strings.Repeat("k", keyspace.MaxKeyBytes-len("price:"))))

	c.requireSuccess("fault kill source")
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(copyDirectory)))
	c.requireSuccess("fault restart source")
	poller.WaitUntil(t, "the member accepted the declaration", func() bool {
		_, exitCode := c.runCommand("source declare-lost source-r1-0 --accept-data-loss")
		return exitCode == 0
	})
	waitForSource()

	require.ErrorContains(t, writeRow("price:later"), "has lost commit_index")
	state.IsComplete, state.LastKey, state.LastIndex = true, []byte(writer.LastKey), freshness.CommitIndex(writer.LastIndex)
	_, err = backup.StoreRestoreState(t.Context(), listSourceMembers(placement), state, time.Minute)
	require.ErrorContains(t, err, "has lost commit_index")
	_, exitCode := c.runCommand("set price:client 1")
	require.NotZero(t, exitCode, "a client committed before the restore was complete")

	state.RunID, state.LastKey, state.LastIndex = "second", nil, 0
	for _, state.IsComplete = range []bool{false, true} {
		_, err = backup.StoreRestoreState(t.Context(), listSourceMembers(placement), state, time.Minute)
		require.NoError(t, err)
	}
}
