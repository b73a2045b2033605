package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
)

func TestStartMovesATableOnlyWithForce(t *testing.T) {
	t.Parallel()
	const original, moved = "paths: {prices: {tables: [price], budget: 30s}, staff: {tables: [salary, shift], budget: 30s}}\n",
		"paths: {prices: {tables: [price, salary], budget: 30s}, staff: {tables: [shift], budget: 30s}}\n"
	cluster := startCluster(t, localcluster.Options{Shape: smallShape, ConfigFile: writeFile(t, original)})
	cluster.Stop()
	options := cluster.options
	options.ConfigFile = writeFile(t, moved)
	requireStartError(t, options, "--force")
	options.IsForced = true
	require.Equal(t, moved, startCluster(t, options).requireSuccess("config show --yaml"))
}

func TestRefusedConfigurationBlocksNoLaterStart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shape: smallShape, ConfigFile: writeConfig(t, "30s")})
	cluster.requireSuccess("set price:a 1")
	cluster.Stop()
	options := cluster.options
	options.ConfigFile = writeFile(t, "paths: {prices: {tables: [price], budget: 5s}}\n"+
		"postgres: {tables: [{from: shop.prices, key: 'price:<sku>', columns: [cents]}]}\n")
	requireStartError(t, options, "no postgres section")
	options.ConfigFile = ""
	startCluster(t, options).waitForValue("price:a", "1")
}

func requireStartError(t *testing.T, options localcluster.Options, expectedText string) {
	t.Helper()
	started, err := localcluster.Start(t.Context(), options)
	if err == nil {
		started.Stop()
	}
	require.ErrorContains(t, err, expectedText)
}

func TestClusterStartsWithAViewThatNeedsARepair(t *testing.T) {
	const brandConfig = `
paths: {prices: {tables: [price, brand, brands], budget: 30s}}
views:
  brand: {from: "price:<sku>", key: "brand:<row.brand>", aggregate: {n: count()}, members: {row: {optional brand: any}}}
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
