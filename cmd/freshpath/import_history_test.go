package main

import (
	"encoding/base64"
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/rowfile"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

func (c *testCluster) waitForCommit() {
	poller.WaitUntil(c.t, "a write committed", func() bool {
		_, exitCode := c.runCommand("set price:probe 1")
		return exitCode == 0
	})
}

func TestResumedImportFailsAfterAcceptedLoss(t *testing.T) {
	t.Parallel()
	c, _ := startDataCluster(t, 1, writeFile(t, dataConfig))
	dataDirectory, copyDirectory := filepath.Join(c.directory, "source-r1-0"), t.TempDir()
	c.requireSuccess("fault kill source")
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(dataDirectory)))
	c.requireSuccess("fault restart source")
	c.waitForCommit()
	arguments, expected := writeShelves(t, 5000)
	c.killAfterProgress("import --rate 20 "+arguments, "imported")

	c.requireSuccess("fault kill source")
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(copyDirectory)))
	c.requireSuccess("fault restart source")
	poller.WaitUntil(t, "the member accepted the declaration", func() bool {
		_, exitCode := c.runCommand("source declare-lost source-r1-0 --accept-data-loss")
		return exitCode == 0
	})
	c.waitForCommit()

	// The first refusal must not change the checkpoint.
	for range 2 {
		c.requireFailure("import --resume "+arguments, "repeat the import without --resume")
	}
	c.requireSuccess("import " + arguments)
	require.Equal(t, expected, c.exportRows(rowfile.FormatCSV, "--table shelf"))
}

func TestResumedImportComparesLineageOrRowVersions(t *testing.T) {
	t.Parallel()
	c, client := startDataCluster(t, 1, writeFile(t, dataConfig))
	index, err := client.NewSession().Commit(t.Context(), freshpath.Set("shelf:0", []byte("0")), freshpath.Set("shelf:1", []byte("1")))
	require.NoError(t, err)
	input, err := openInput(t.Context(), writeFile(t, "key,value\nshelf:0,0\nshelf:1,0\nshelf:1,1\nshelf:2,2\n"))
	require.NoError(t, err)
	defer func() { _ = input.Close() }()
	c.requireSuccess("fault restart source")
	c.waitForCommit()

	// The server repeats the member's status, so that a slow member cannot change the result.
	members, status := listSourceMembers(c.fetchTopology()), c.fetchStatus("source-r1-0")
	status.AppliedIndex = math.MaxUint64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(response).Encode(status) }))
	defer server.Close()
	members[0].HTTPAddress = server.Listener.Addr().String()
	plan := importPlan{
		options: rowfile.Options{Format: rowfile.FormatCSV, KeyTemplate: "$key", ValueColumn: "value"}, tables: map[string]bool{"shelf": true}, sourceMembers: members,
	}
	verifyCheckpoint := func(lastIndex, lineageID uint64) error {
		history := importHistory{FirstIndex: index, LastIndex: lastIndex, LastRowCount: 3, LineageID: lineageID}
		return plan.verifyCheckpoint(t.Context(), client.NewSession(), input, importCheckpoint{RowCount: 3, History: history})
	}
	deleteRow := func(key string) {
		_, err := client.NewSession().Commit(t.Context(), freshpath.Delete(key))
		require.NoError(t, err)
	}
	lineageID := fetchSourceHistory(t.Context(), members, index).findLineageID(index)
	require.NotZero(t, lineageID)

	deleteRow("shelf:0")
	require.NoError(t, verifyCheckpoint(index, lineageID+1), "one row has its version")
	deleteRow("shelf:1")
	require.NoError(t, verifyCheckpoint(index, lineageID), "the lineage is equal")
	require.ErrorIs(t, verifyCheckpoint(index, lineageID+1), errImportedRowsLost)
	require.ErrorContains(t, verifyCheckpoint(index+1<<30, lineageID), "has returned from commit_index")
}

func TestRunningImportFailsOnContradictingLineage(t *testing.T) {
	t.Parallel()
	c, client := startDataCluster(t, 1, writeFile(t, dataConfig))
	input, err := openInput(t.Context(), writeFile(t, "key,value\nshelf:0,0\n"))
	require.NoError(t, err)
	defer func() { _ = input.Close() }()

	// Each status has another history from commit index 1 on, as after a start of every node on an old copy.
	members := listSourceMembers(c.fetchTopology())
	var lineageID atomic.Uint64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		lineage := freshness.Lineage{{Index: 1, ID: lineageID.Add(1)}}
		details := map[string]any{"recent_lineage": base64.StdEncoding.EncodeToString(lineage.AppendTo(nil))}
		_ = json.NewEncoder(response).Encode(node.Status{Name: members[0].Name, AppliedIndex: math.MaxUint64, Details: details})
	}))
	defer server.Close()
	members[0].HTTPAddress = server.Listener.Addr().String()
	plan := importPlan{
		options:  rowfile.Options{Format: rowfile.FormatCSV, KeyTemplate: "$key", ValueColumn: "value"},
		rowCount: 1, tables: map[string]bool{"shelf": true}, sourceMembers: members,
	}
	command := importCommand{CheckpointDir: t.TempDir()}
	require.ErrorIs(t, command.writeRows(t.Context(), client, input, &plan), errImportedRowsLost)
}
