package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/backup"
	"github.com/betterfield/freshpath/internal/control/bulk"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/rowfile"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

func TestRunningRestoreFailsAfterTheSourceIsRolledBack(t *testing.T) {
	t.Parallel()
	c := startUninitializedCluster(t, localcluster.Options{})
	placement := c.fetchTopology()
	state := backup.RestoreState{ClusterID: "original", AsOf: 10, FirstIndex: 1000, RunID: "first"}
	storeState := func() error {
		_, err := backup.StoreRestoreState(t.Context(), listSourceMembers(placement), state, time.Minute)
		return err
	}
	c.initializeForRestore(state)
	require.NoError(t, storeState())
	marker := bulk.NewMarker("restore")
	writeRow := startChain(t, c.dialCaches().NewSession(), &marker, func() []byte { return commit.NewRestoreID("first") })
	require.NoError(t, writeRow())
	rollBackSource := c.copySource()
	require.NoError(t, writeRow())
	rollBackSource()

	require.ErrorIs(t, writeRow(), bulk.ErrChainBroken)
	state.IsComplete, state.MarkerKey, state.MarkerVersion = true, marker.GetKey(), freshness.CommitIndex(marker.Version)
	require.ErrorContains(t, storeState(), "has lost commit_index")
	_, exitCode := c.runCommand("set price:client 1")
	require.NotZero(t, exitCode, "a client committed before the restore was complete")

	state.RunID, state.MarkerKey, state.MarkerVersion = "second", "", 0
	for _, state.IsComplete = range []bool{false, true} {
		require.NoError(t, storeState())
	}
}

// initializeForRestore leaves the cluster as a restore does that is interrupted after its first step.
func (c *testCluster) initializeForRestore(state backup.RestoreState) {
	request := node.InitRequest{IsStandalone: true, SystemRows: state.ListSystemRows()}
	require.NoError(c.t, node.InitializeSource(c.t.Context(), c.fetchTopology().Nodes, request))
	c.waitForRestoreFence()
}

func (c *testCluster) waitForRestoreFence() {
	poller.WaitUntil(c.t, "the cache hid the partial restore", func() bool {
		return c.fetchStatus("cache-r1-0").DescribeWait() == config.RestoringReason
	})
}

func TestRestoreRunsAgainAfterTheSourceIsRolledBack(t *testing.T) {
	t.Parallel()
	fileName, expected := backUpShelves(t, 3000)
	run, err := (&restoreCommand{File: fileName}).verifyBackup(t.Context(), nil)
	require.NoError(t, err)
	require.NoError(t, run.input.Close())
	for name, hasRows := range map[string]bool{"before the first row": false, "between rows": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startUninitializedCluster(t, localcluster.Options{})
			if c.initializeForRestore(run.state); hasRows {
				c.killAfterProgress("restore --rate 20 "+fileName, "restored")
			}
			rollBackSource := c.copySource()
			c.requireSuccess("restore --timeout 1m " + fileName)
			rollBackSource()
			c.waitForRestoreFence()
			c.requireSuccess("restore --timeout 1m " + fileName)
			require.Equal(t, expected, c.exportRows(rowfile.FormatCSV, ""))
			c.requireSuccess("set price:a 1")
		})
	}
}
