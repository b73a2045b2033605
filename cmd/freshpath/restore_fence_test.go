package main

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const shelfCountConfig = `
paths:
  stock_levels: {tables: [shelf, shelf_count], budget: 1m, policy: escalate}
views:
  shelf_count: {from: "shelf:<id>", key: "shelf_count:all", aggregate: {row_count: count()}}
`

// The test reads as a cache does that has yet to learn of a rollback into the restore.
func TestUpstreamsRefuseTheRowsOfAnUnfinishedRestore(t *testing.T) {
	t.Parallel()
	original, _ := startDataCluster(t, 1, writeFile(t, shelfCountConfig))
	arguments, _ := writeShelves(t, 3000)
	original.requireSuccess("import " + arguments)
	fileName := filepath.Join(t.TempDir(), "backup")
	original.requireSuccess("backup --timeout 1m " + fileName)

	c := startUninitializedCluster(t, localcluster.Options{})
	configuration, err := config.Parse("freshpath.yaml", []byte(shelfCountConfig))
	require.NoError(t, err)
	pool := routing.NewPool(&wire.Endpoint{Network: wire.TCP{}}, wire.ServiceRead, clock.NewRuntime())
	defer pool.Close()
	placement := c.fetchTopology()
	waitForAnswer := func(nodeName, key, expectedValue, expectedReason string) {
		upstream, isFound := placement.FindNode(nodeName)
		require.True(t, isFound, nodeName)
		poller.WaitUntil(t, nodeName+" answered value="+expectedValue+" reason="+expectedReason, func() bool {
			batch := &lookup.Batch{RequestHeader: lookup.RequestHeader{
				Definition: configuration.FindTable([]byte("shelf_count")).View.Fingerprint,
			}}
			batch.AddKey([]byte(key), 0)
			pool.Read(t.Context(), batch, []int{0}, &routing.ReadOptions{Peers: []*routing.Peer{pool.GetPeer(upstream.NodeAddress)}, Timeout: time.Second, MaxReplies: 1})
			return string(batch.Items[0].Value) == expectedValue && batch.Items[0].Reason == expectedReason
		})
	}

	c.killAfterProgress("restore --rate 20 "+fileName, "restored")
	// The restarted builder has the fence from its saved state or from a snapshot.
	for _, commandLine := range []string{"fault heal", "fault restart replica-r1-0,view-r1-0"} {
		c.requireSuccess(commandLine)
		waitForAnswer("replica-r1-0", "shelf:999", "", config.RestoringReason)
		waitForAnswer("view-r1-0", "shelf_count:all", "", config.RestoringReason)
	}
	c.requireSuccess("restore --timeout 1m " + fileName)
	waitForAnswer("replica-r1-0", "shelf:999", "6993", "")
	waitForAnswer("view-r1-0", "shelf_count:all", `{"row_count":3000}`, "")
}
