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
  notes: {tables: [note, note_count], budget: 2s, policy: refuse}
views:
  note: {from: "order:<id>", key: "note:<id>", select: row.note}
  note_count: {from: "order:<id>", key: "note_count:<row.note>", aggregate: {n: count()}}
postgres:
  tables: [{from: prices, key: "price:id"}, {from: orders, key: "order:id"}]
`

func TestConnectorFailuresAreNamedAndFireAlerts(t *testing.T) {
	testcluster.RequireProgram(t, "prometheus")
	database := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	database.Execute("CREATE TABLE prices (id integer PRIMARY KEY, note text); CREATE TABLE orders (id integer PRIMARY KEY, note text)", "INSERT INTO orders VALUES (1, 'a')")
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
	session, notes := c.dialSession(), map[string]string{"note:1": `"a"`, "note_count:a": `{"n":1}`}
	renameColumn := func(clause string) {
		database.Execute("ALTER TABLE orders RENAME " + clause)
		require.NoError(t, session.RaiseFloor("orders", pgtest.Query[uint64](database, "SELECT freshpath.get_floor()")))
	}
	waitForValues(t, session, notes)
	renameColumn("note TO remark")
	waitForValue(t, session, "order:1", `{"id":1,"remark":"a"}`)
	waitForOutput(t, c, "status", `(?s)notes +refused.*orders +fresh.*table blocked: note on source-r1-0: the definition of view note needs an edit.*row has no field "note"`)
	for key := range notes {
		// The stream of a view can still be within the reload, which is another cause.
		poller.WaitUntil(t, key+" was refused for its column", func() bool {
			_, err := session.Get(t.Context(), key)
			require.Error(t, err, "key=%s", key)
			return regexp.MustCompile(`row has no field "note"`).MatchString(err.Error())
		})
	}
	renameColumn("remark TO note")
	waitForValues(t, session, notes)

	database.Execute("INSERT INTO prices VALUES (1, repeat('a', 7000000))")
	check("RowsFailed", `(?s)prices +fresh.*Cause: failed rows: price has 1 on source-r1-0`)
	database.Execute("DROP TABLE prices")
	check("TableBlocked", `(?s)orders +fresh[^\n]*\nprices +refused.*Cause: table blocked: price on source-r1-0: table prices does not exist\n$`)
	database.Stop()
	check("ConnectorNotStreaming", `orders +refused .*: source outage`)
}
