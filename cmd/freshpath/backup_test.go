package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/rowfile"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

var configWithoutShelves = strings.Replace(dataConfig, "stock, shelf", "stock", 1)

func TestBackupHasTheConfigurationOfItsRows(t *testing.T) {
	t.Parallel()
	c, _ := startDataCluster(t, 1, writeFile(t, dataConfig))
	c.requireSuccess("set shelf:a 1")
	require.Len(t, c.exportRows(rowfile.FormatCSV, ""), 1)
	sourceIndex := c.fetchStatus("source-r1-0").AppliedIndex
	poller.WaitUntil(t, "the head had the row", func() bool { return c.fetchStatus("replica-r1-0").AppliedIndex >= sourceIndex })
	// The lag holds back the head's rows, and not its settings.
	c.requireSuccess("fault lag replica 1h")
	c.requireSuccess("config apply --force --timeout 1m " + writeFile(t, configWithoutShelves))
	c.requireSuccess("fault kill source")

	fileName := filepath.Join(t.TempDir(), "backup")
	c.requireSuccess("backup --allow-stale " + fileName)
	file, err := os.Open(fileName)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	var keys []string
	header, err := visitBackup(file, func(row change.Change) error {
		keys = append(keys, string(row.Key))
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, dataConfig, header.ConfigText)
	require.Equal(t, []string{"shelf:a"}, keys)
}

func TestBackupHoldsRowsOfUnlistedTables(t *testing.T) {
	t.Parallel()
	original, _ := startDataCluster(t, 1, writeFile(t, dataConfig))
	original.requireSuccess("set shelf:a 1")
	original.requireSuccess("set price:a 2")
	original.requireSuccess("config apply --force --timeout 1m " + writeFile(t, configWithoutShelves))
	require.Equal(t, map[string]string{"price:a": "2"}, original.exportRows(rowfile.FormatCSV, ""))
	fileName := filepath.Join(t.TempDir(), "backup")
	original.requireSuccess("backup --timeout 1m " + fileName)

	restored := startUninitializedCluster(t, localcluster.Options{})
	restored.requireSuccess("restore --timeout 1m " + fileName)
	restored.requireSuccess("config apply --timeout 1m " + writeFile(t, dataConfig))
	require.Equal(t, map[string]string{"price:a": "2", "shelf:a": "1"}, restored.exportRows(rowfile.FormatCSV, ""))
}

func TestRestoreKeepsAConfigurationThatIsAppliedAfterItsStart(t *testing.T) {
	t.Parallel()
	original, _ := startDataCluster(t, 1, writeFile(t, dataConfig))
	arguments, _ := writeShelves(t, 60)
	original.requireSuccess("import " + arguments)
	fileName := filepath.Join(t.TempDir(), "backup")
	original.requireSuccess("backup --timeout 1m " + fileName)

	restored := startUninitializedCluster(t, localcluster.Options{ConfigFile: writeFile(t, dataConfig)})
	command := restored.startUntilProgress("restore --keep-config --rate 20 --timeout 2m "+fileName, "restored")
	require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
	restored.requireSuccess("config apply --timeout 1m " + writeFile(t, dataConfig+"# later\n"))
	require.NoError(t, command.Process.Signal(syscall.SIGCONT))
	require.NoError(t, command.Wait())
	require.Contains(t, restored.requireSuccess("config show --yaml"), "# later")
}

func TestStaleExportTakesTheRowsOfAWaitingMember(t *testing.T) {
	t.Parallel()
	c, _ := startDataCluster(t, 3, writeFile(t, dataConfig))
	c.requireSuccess("set price:a 1")
	require.Len(t, c.exportRows(rowfile.FormatCSV, ""), 1)
	c.requireSuccess("fault lag replica 1h")
	c.requireSuccess("set price:b 2")
	var lastIndex uint64
	for _, name := range []string{"source-r1-0", "source-r1-1", "source-r1-2"} {
		lastIndex = max(lastIndex, c.fetchStatus(name).AppliedIndex)
	}
	poller.WaitUntil(t, "the member had both rows", func() bool { return c.fetchStatus("source-r1-0").AppliedIndex >= lastIndex })
	c.requireSuccess("fault kill source")
	c.requireSuccess("fault restart source-r1-0")
	poller.WaitUntil(t, "the restarted member had both rows", func() bool { return c.fetchStatus("source-r1-0").AppliedIndex >= lastIndex })
	expected := map[string]string{"price:a": "1", "price:b": "2"}
	require.Equal(t, expected, c.exportRows(rowfile.FormatCSV, "--allow-stale"))
	c.requireFailure("export - --format csv --timeout 0s", "--allow-stale")
}

func TestStaleExportTakesTheRowsOfADrainedHead(t *testing.T) {
	t.Parallel()
	shape := smallShape
	shape.Regions = 2
	c := startCluster(t, localcluster.Options{Shape: shape, ConfigFile: writeConfig(t, "30s")})
	c.requireSuccess("topology drain replica-r2-0 --force --timeout 1m")
	c.requireSuccess("fault lag replica-r1-0 1h")
	c.requireSuccess("set price:a 1")
	lastIndex := c.fetchStatus("source-r1-0").AppliedIndex
	poller.WaitUntil(t, "the drained head had the row", func() bool { return c.fetchStatus("replica-r2-0").AppliedIndex >= lastIndex })
	c.requireSuccess("fault kill source")
	require.Contains(t, c.requireSuccess("export - --format csv --allow-stale"), "price:a,1")
}

func TestStaleExportTakesTheRowsOfAHeadsEarlierStore(t *testing.T) {
	t.Parallel()
	c, _ := startDataCluster(t, 3, writeFile(t, dataConfig))
	c.requireSuccess("set price:a 1")
	c.requireSuccess("fault kill source-r1-0")
	poller.WaitUntil(t, "the majority had committed", func() bool {
		_, exitCode := c.runCommand("set price:b 2")
		return exitCode == 0
	})
	lastIndex := max(c.fetchStatus("source-r1-1").AppliedIndex, c.fetchStatus("source-r1-2").AppliedIndex)
	poller.WaitUntil(t, "the head had both rows", func() bool { return c.fetchStatus("replica-r1-0").AppliedIndex >= lastIndex })
	c.requireSuccess("fault kill source-r1-1,source-r1-2,replica-r1-0")
	// A head leaves this directory at its first start after the upgrade.
	storeDirectory := filepath.Join(c.directory, "replica-r1-0", "slots-0-16383")
	require.NoError(t, os.Rename(storeDirectory, storeDirectory+".earlier-release"))
	c.requireSuccess("fault restart source-r1-0,replica-r1-0")
	poller.WaitUntil(t, "the member answered", func() bool { return c.fetchStatus("source-r1-0").Name != "" })
	poller.WaitUntil(t, "the head had opened its earlier store", func() bool { return c.fetchStatus("replica-r1-0").UnservedIndex >= lastIndex })
	require.Equal(t, map[string]string{"price:a": "1", "price:b": "2"}, c.exportRows(rowfile.FormatCSV, "--allow-stale"))
	c.requireFailure("export - --format csv --timeout 0s", "--allow-stale")
}

func TestStaleExportWaitsForAHeadWhoseStoreIsClosed(t *testing.T) {
	t.Parallel()
	c, _ := startDataCluster(t, 3, writeFile(t, dataConfig))
	c.requireSuccess("set price:a 1")
	require.Len(t, c.exportRows(rowfile.FormatCSV, ""), 1)
	c.requireSuccess("fault full-disk replica-r1-0")
	poller.WaitUntil(t, "the head had closed its store", func() bool {
		c.requireSuccess("set price:a 1")
		return c.fetchStatus("replica-r1-0").AppliedIndex == 0
	})
	require.Len(t, c.exportRows(rowfile.FormatCSV, "--allow-stale"), 1, "a current member has every row")
	c.requireSuccess("fault kill source-r1-1,source-r1-2")
	poller.WaitUntil(t, "the member was no longer current", func() bool {
		age := c.fetchStatus("source-r1-0").AgeMilliseconds
		return age == nil || *age > 1000
	})
	c.requireFailure("export - --format csv --allow-stale --timeout 0s", "replica-r1-0 may have the most recent data")
	c.requireSuccess("fault heal")
	require.Equal(t, map[string]string{"price:a": "1"}, c.exportRows(rowfile.FormatCSV, "--allow-stale --timeout 1m"))
}

func TestStaleSnapshotFailsWhileMembersHoldTwoHistories(t *testing.T) {
	t.Parallel()
	const conflictingStatusCount = 4
	var statusCount, snapshotCount atomic.Int64
	placement := &topology.Map{}
	for name, appliedIndex := range map[string]uint64{"source-0": 1 << 50, "source-1": 74} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/v1/status" {
				snapshotCount.Add(1)
				return
			}
			state := recovery.AwaitsOneHistory
			if statusCount.Add(1) > conflictingStatusCount {
				state = recovery.AwaitsReports
			}
			_, _ = fmt.Fprintf(writer, `{"name": %q, "applied_index": %d, "recovery_state": %q}`, name, appliedIndex, state)
		}))
		t.Cleanup(server.Close)
		placement.Nodes = append(placement.Nodes, topology.Node{Name: name, Role: topology.RoleSource, Slots: keyspace.AllSlots, HTTPAddress: server.Listener.Addr().String()})
	}
	_, err := snapshotFlags{AllowStale: true}.fetchSnapshot(t.Context(), placement, nil)
	require.ErrorContains(t, err, "different histories")
	require.ErrorContains(t, err, "source-1 has applied_index=74")
	require.Zero(t, snapshotCount.Load())

	snapshot, err := snapshotFlags{AllowStale: true, Timeout: time.Minute}.fetchSnapshot(t.Context(), placement, nil)
	require.NoError(t, err)
	require.NoError(t, snapshot.Close())
	require.Greater(t, statusCount.Load(), int64(conflictingStatusCount))
}

func TestStaleBackupPassesAMemberThatCannotVerifyTheToken(t *testing.T) {
	t.Parallel()
	shape := smallShape
	shape.Sources = 3
	c := startSecuredCluster(t, shape)
	c.requireSuccess("fault partition source-r1-0")
	c.requireSuccess("fault restart source-r1-0 --wipe")
	member := c.GetManifest().SelectNodes(topology.RoleSource, "")[0]
	ctx := security.WithAccess(t.Context(), c.loadAccess(t, c.adminToken))
	poller.WaitUntil(t, "the member withheld its status", func() bool {
		_, err := node.FetchStatus(ctx, member.HTTPAddress)
		return node.FindUnverifiedTokenError(err) != nil
	})
	commandLine := "backup --allow-stale " + filepath.Join(t.TempDir(), "backup")
	c.requireAllowed(t, c.adminToken, commandLine)
	c.requireSuccess("fault kill source-r1-1,source-r1-2")
	c.requireAllowed(t, c.adminToken, commandLine)
}
