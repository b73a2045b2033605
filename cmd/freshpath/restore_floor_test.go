package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/backup"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func TestRestoreRefusesOnlyLostFloors(t *testing.T) {
	t.Parallel()
	fileName, _ := backUpShelves(t, 10)
	file, err := os.Open(fileName)
	require.NoError(t, err)
	defer func() { _ = file.Close() }()
	reader, err := backup.NewReader(file)
	require.NoError(t, err)

	c := startUninitializedCluster(t, localcluster.Options{ConfigFile: writeFile(t, dataConfig)})
	// The flag stands in for a slow clock of the command's machine.
	startedAt := time.Now()
	c.requireSuccess(fmt.Sprintf("restore --timeout 1m --first-index %d %s", startedAt.Add(-time.Hour).UnixMicro(), fileName))
	// waitForOutcome returns the version of the row, and the code of a final refusal.
	waitForOutcome := func(floor freshness.CommitIndex) (freshness.CommitIndex, string) {
		var reply struct {
			Results [1]struct {
				Status      string
				Version     freshness.CommitIndex
				RefusalCode string `json:"refusal_code"`
			}
		}
		poller.WaitUntil(t, "an answer or an invalid floor", func() bool {
			body := strings.NewReader(fmt.Sprintf(`{"keys": ["shelf:0"], "after": %d}`, floor))
			reply.Results[0].RefusalCode = ""
			err := node.CallNode(t.Context(), http.MethodPost, c.GetManifest().SelectNodes(topology.RoleCache, "")[0].HTTPAddress, "/v1/read", body, &reply)
			return err == nil && (reply.Results[0].Status != "refused" || reply.Results[0].RefusalCode == "invalid_floor")
		})
		return reply.Results[0].Version, reply.Results[0].RefusalCode
	}
	version, code := waitForOutcome(reader.Header.AsOf)
	require.Empty(t, code, "the backup's as-of")
	require.Greater(t, int64(version), startedAt.UnixMicro(), "the nodes' clocks raise the first index")
	_, code = waitForOutcome(version)
	require.Empty(t, code, "the version of a restored row")
	_, code = waitForOutcome(reader.Header.AsOf + 1)
	require.Equal(t, "invalid_floor", code)

	secondFileName := filepath.Join(t.TempDir(), "backup")
	c.requireSuccess("backup --timeout 1m " + secondFileName)
	c.Stop()
	c = startUninitializedCluster(t, localcluster.Options{ConfigFile: writeFile(t, dataConfig)})
	c.requireSuccess("restore --timeout 1m " + secondFileName)
	for _, floor := range []freshness.CommitIndex{reader.Header.AsOf, version} {
		_, code = waitForOutcome(floor)
		require.Empty(t, code, "both backups have floor=%d", floor)
	}
	_, code = waitForOutcome(reader.Header.AsOf + 1)
	require.Equal(t, "invalid_floor", code, "a floor that the first restore has lost")

	const prefix = "shelf:{a}:"
	addresses := []string{c.GetManifest().SelectNodes(topology.RoleCache, "")[0].RESPAddress}
	client, err := freshpath.Dial(t.Context(), freshpath.Options{Addresses: addresses, LocalCacheBytes: 1 << 20})
	require.NoError(t, err)
	defer func() { _ = client.Close() }()
	require.NoError(t, client.Replicate(t.Context(), []string{prefix}))
	// The local cache has the first key, and the replica the second.
	for _, key := range []string{"shelf:0", prefix + "0"} {
		poller.WaitUntil(t, "a refusal of the lost floor for key="+key, func() bool {
			_, _ = client.NewSession().Get(t.Context(), key)
			session := client.NewSession()
			require.NoError(t, session.RaiseFloor("stock_levels", uint64(reader.Header.AsOf+1)))
			_, err := session.Get(t.Context(), key)
			require.Error(t, err, "key=%s", key)
			refusal, isRefused := errors.AsType[*freshpath.RefusalError](err)
			return isRefused && refusal.Code == freshpath.RefusalInvalidFloor
		})
	}
}
