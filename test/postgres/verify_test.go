package postgres

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/verify"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

// sumCounters adds the series called name, or those of them with a label that has labelValue.
func sumCounters(t *testing.T, registry *prometheus.Registry, name, labelValue string) (sum float64) {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, series := range family.GetMetric() {
			isSelected := labelValue == ""
			for _, label := range series.GetLabel() {
				isSelected = isSelected || label.GetValue() == labelValue
			}
			if isSelected && family.GetName() == name {
				sum += series.GetCounter().GetValue()
			}
		}
	}
	return sum
}

func TestVerifyAcceptsMigrationsAndFindsARowThatSQLLacks(t *testing.T) {
	server, executable := pgtest.StartServer(t, pgtest.ConnectorSettings...), testcluster.BuildExecutable(t)
	server.Execute("CREATE TABLE price (store int, sku text, cents int, PRIMARY KEY (store, sku))",
		"INSERT INTO price SELECT i % 3, 'sku' || i, i FROM generate_series(1, 8) i",
		"CREATE TABLE canary (id text PRIMARY KEY, sequence bigint)")
	cfg := prepareDatabase(t, server, `
paths: {prices: {tables: [price, total, canary], budget: 1m}}
views:
  total: {from: "price:{<store>}:<sku>", key: "total:{<store>}", aggregate: {cents: sum(row.cents)}}
postgres:
  tables:
    - {from: price, key: "price:{store}:sku"}
    - {from: canary, key: "canary:id", value: sequence}`)
	url := pgtest.FormatURL(server)
	shape := localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 1}
	cluster := startCluster(t, executable, shape, cfg, url)
	document, err := node.FetchSettings(t.Context(), cluster.GetManifest().Nodes[0].HTTPAddress)
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	registry, reports := prometheus.NewRegistry(), make(chan verify.Report, 1)
	var lastViolation atomic.Pointer[verify.Violation]
	go func() {
		report, err := verify.Run(ctx, verify.Options{
			Document: document, Rate: 5000, MaxMemory: 64 << 20, CanaryTable: "canary", PostgresURL: url,
			Metrics: registry, OnViolation: func(violation verify.Violation) { lastViolation.Store(&violation) },
		})
		if err != nil {
			report.LastSourceFailure = err.Error()
		}
		reports <- report
	}()
	for _, statement := range []string{
		"DELETE FROM price WHERE cents = 1", "ALTER TABLE price ADD unit text DEFAULT 'each'",
		"ALTER TABLE price ALTER cents TYPE bigint",
	} {
		server.Execute(statement)
		expectedCount := sumCounters(t, registry, "freshpath_verify_sql_rows_total", "") + 7
		poller.WaitUntil(t, "rows were compared with SQL after "+statement, func() bool {
			server.Execute("UPDATE price SET cents = cents + 1 WHERE sku = 'sku2'")
			return sumCounters(t, registry, "freshpath_verify_sql_rows_total", "") >= expectedCount
		})
	}
	require.Zero(t, sumCounters(t, registry, "freshpath_verify_violations_total", ""), "%+v", lastViolation.Load())

	// This removes a row without a change in the replication stream.
	server.Execute("CREATE EXTENSION pg_surgery",
		"SELECT heap_force_kill('price', ARRAY(SELECT ctid FROM price WHERE sku = 'sku3'))")
	poller.WaitUntil(t, "a violation was found", func() bool { return lastViolation.Load() != nil })
	cancel()
	report := <-reports
	for _, violation := range report.Violations {
		require.Equal(t, []any{verify.KindSQL, "price:{0}:sku3"}, []any{violation.Kind, violation.Key})
	}
	require.Positive(t, report.CanaryCount, report.LastSourceFailure)
	require.Zero(t, pgtest.Query[int](server, "SELECT count(*) FROM canary"))
	for _, table := range report.Tables {
		require.Positive(t, table.CheckedCount, table.Table)
	}
}
