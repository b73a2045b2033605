package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
)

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
