package e2e

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

const connectorConfig = `
paths:
  prices: {tables: [price], budget: 2s}
  orders: {tables: [order], budget: 2s}
postgres:
  tables: [{from: prices, key: "price:id"}, {from: orders, key: "order:id"}]
`

func TestConnectorFailuresAreNamedAndFireAlerts(t *testing.T) {
	testcluster.RequireProgram(t, "prometheus")
	database := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	database.Execute("CREATE TABLE prices (id integer PRIMARY KEY, note text); CREATE TABLE orders (id integer PRIMARY KEY)")
	configuration, err := config.Parse("config.yaml", []byte(connectorConfig))
	require.NoError(t, err)
	findings, err := postgres.Check(t.Context(), pgtest.FormatURL(database), configuration, 1)
	require.NoError(t, err)
	database.RunScript(catalog.FormatScript(findings))
	t.Setenv(postgres.URLVariable, pgtest.FormatURL(database))
	c := startCluster(t, t.TempDir(), "--regions", "1", "--sources", "1", "--replicas", "1", "--caches", "1", "--config", testcluster.WriteFile(t, "config.yaml", connectorConfig))
	server := startPrometheus(t, c)
	waitForOutput(t, c, "status", `4 of 4 nodes are ready[^\n]*\n$`)
	poller.WaitUntil(t, "no alert was pending or firing", func() bool { return server.countSeries(t, "ALERTS or freshpath:node_current == 0") == 0 })
	for _, name := range regexp.MustCompile(`freshpath_postgres_\w+`).FindAllString(readFile(t, monitoringDirectory+"alerts.yaml"), -1) {
		poller.WaitUntil(t, name+" had data", func() bool { return server.countSeries(t, name) > 0 })
	}
	check := func(alertName, statusPattern string) {
		waitForOutput(t, c, "status", statusPattern)
		poller.WaitUntil(t, alertName+" fired", func() bool { return server.isFiring(t, alertName) })
	}
	database.Execute("INSERT INTO prices VALUES (1, repeat('a', 7000000))")
	check("RowsFailed", `(?s)prices +fresh.*Cause: failed rows: price has 1 on source-r1-0`)
	database.Execute("DROP TABLE prices")
	check("TableBlocked", `(?s)orders +fresh[^\n]*\nprices +refused.*Cause: table blocked: price on source-r1-0: table prices does not exist\n$`)
	database.Stop()
	check("ConnectorNotStreaming", `orders +refused .*: source outage`)
}
