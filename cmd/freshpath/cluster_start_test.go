package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/backup"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func TestClusterStartsWithAViewThatNeedsARepair(t *testing.T) {
	const brandConfig = `
paths: {prices: {tables: [price, brand, brands], budget: 30s}}
views:
  brand: {from: "price:<sku>", key: "brand:<row.brand>", aggregate: {n: count()}}
  brands: {from: "brand:<name>", key: "brands:all", aggregate: {n: count()}}
`
	for name, commandLine := range map[string]string{
		"failed row":   `set price:a {"brand":["a","b"]}`,
		"dropped view": "config apply --timeout 1m " + writeFile(t, brandConfig+"builder: {max_memory: 1MiB}"),
		"no builder":   "topology remove --timeout 1m --force view-r1-0",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := localcluster.Options{Directory: t.TempDir(), Shape: smallShape, ConfigFile: writeFile(t, brandConfig)}
			options.Shape.Views = 1
			cluster := startCluster(t, options)
			var rows strings.Builder
			for i := range 1000 {
				fmt.Fprintf(&rows, `{"key": "price:%d", "value": {"brand": "%d%s"}}`+"\n", i, i, strings.Repeat("b", 3000))
			}
			cluster.requireSuccess("import --format jsonl " + writeFile(t, rows.String()))
			cluster.requireSuccess(commandLine)
			cluster.Stop()

			options.ConfigFile, options.ReadyTimeout = "", time.Minute
			cluster = startCluster(t, options)
			cluster.requireSuccess("get price:1")
			cluster.requireFailure("get brands:all", "refused")
		})
	}
}

func TestClusterStartsAfterARestoreHasOnlyStoppedCommits(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{Directory: t.TempDir(), Shape: smallShape}
	cluster := startCluster(t, options)
	state := backup.RestoreState{ClusterID: "other", AsOf: 1, FirstIndex: 1000, RunID: "interrupted"}
	_, err := backup.StoreRestoreState(t.Context(), cluster.fetchTopology().ListHolders(topology.RoleSource, keyspace.AllSlots), state, time.Minute)
	require.NoError(t, err)
	cluster.Stop()

	options.ReadyTimeout = time.Minute
	startCluster(t, options).requireFailure("set price:a 1", "a restore from a backup has not finished")
}
