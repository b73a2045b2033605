package postgres

import (
	"bytes"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/sqlstore"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// mixPaths begins a section `paths` with those of the Betterfield mix.
const mixPaths = `
paths:
  order_status:    {tables: [order], budget: 2s, policy: escalate}
  prices:          {tables: [price, card], budget: 5s, policy: escalate}
  stock_levels:    {tables: [stock], budget: 30s, policy: degrade, max_stale: 1h}
  recommendations: {tables: [rec], budget: 10m, policy: degrade, max_stale: 24h}
  open_orders:     {tables: [open_orders], budget: 2s, policy: refuse}
  aisle_stock:     {tables: [aisle_stock], budget: 30s, policy: degrade, max_stale: 1h}
  best_sellers:    {tables: [sku_sales, best_sellers], budget: 10m, policy: degrade, max_stale: 24h}`

// prepareDatabase parses text, and runs the SQL that `freshpath postgres check` prints for it.
func prepareDatabase(t *testing.T, server *pgtest.Server, text string) *config.Config {
	cfg, err := config.Parse("config.yaml", []byte(text))
	require.NoError(t, err)
	findings, err := postgres.Check(t.Context(), pgtest.FormatURL(server), cfg, 3)
	require.NoError(t, err)
	server.RunScript(catalog.FormatScript(findings))
	return cfg
}

func applyConfig(t *testing.T, executable string, cluster *localcluster.Cluster, text string, flags ...string) {
	address := cluster.GetManifest().SelectNodes("source", "")[0].HTTPAddress
	arguments := []string{"config", "apply", testcluster.WriteFile(t, "config.yaml", text), "--address", address}
	output, exitCode := testcluster.RunProgram(t, executable, append(arguments, flags...)...)
	require.Zero(t, exitCode, output)
}

var poller = testenv.Poller{Timeout: pgtest.WaitTimeout, Interval: 5 * time.Millisecond}

// createDatabase creates the tables of the Betterfield mix, and removes them when the test ends.
func createDatabase(t testing.TB, server *pgtest.Server, connectorCount int) (*sqlstore.Database, *pgxpool.Pool) {
	database, err := sqlstore.Create(t.Context(), pgtest.FormatURL(server), connectorCount)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Remove()) })
	pool, err := pgxpool.New(t.Context(), pgtest.FormatURL(server))
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return database, pool
}

func waitUntilReady(t testing.TB, httpAddress string) {
	poller.WaitUntil(t, "the node at address="+httpAddress+" was ready", func() bool {
		status, err := node.FetchStatus(t.Context(), httpAddress)
		return err == nil && status.IsReady
	})
}

// startCluster uses the embedded source if url is empty.
func startCluster(t testing.TB, executable string, shape localcluster.Shape, cfg *config.Config, url string) *localcluster.Cluster {
	return testcluster.Start(t, newClusterOptions(t, executable, shape, cfg, url))
}

func newClusterOptions(t testing.TB, executable string, shape localcluster.Shape, cfg *config.Config, url string) localcluster.Options {
	return localcluster.Options{
		Directory: t.TempDir(), Shape: shape, ConfigFile: testcluster.WriteFile(t, "config.yaml", cfg.Text), AllowsFaults: true, Executable: executable,
		NodeEnvironment: []string{postgres.URLVariable + "=" + url},
	}
}

func dialCluster(t testing.TB, cluster *localcluster.Cluster) *freshpath.Client {
	return testcluster.DialClient(t, freshpath.Options{Addresses: cluster.GetManifest().ListRESPAddresses("")})
}

// startWorkload loads the catalog of the Betterfield mix, with SQL unless database is nil. checkHistory ends the run, and requires that the checker accepts it.
func startWorkload(t *testing.T, cluster *localcluster.Cluster, database *sqlstore.Database, catalog workload.Catalog, rates workload.Rates,
	configure ...func(*workload.Options),
) (_ *workload.Driver, checkHistory func()) {
	var recorded bytes.Buffer
	options := workload.Options{Config: config.Default(), Catalog: catalog, Rates: rates, Seed: 1, SessionCount: 200, History: &recorded}
	disconnect, err := workload.NewLocalTarget(cluster.GetManifest()).Connect(t.Context(), &options, commitTimeout)
	require.NoError(t, err)
	t.Cleanup(disconnect)
	if database != nil {
		options.Store = database.WrapStore(options.Store, commitTimeout)
	}
	for _, apply := range configure {
		apply(&options)
	}
	driver, err := workload.New(options)
	require.NoError(t, err)
	require.NoError(t, driver.LoadCatalog(t.Context()))
	return driver, func() {
		require.NoError(t, driver.ReadBack(t.Context()))
		require.NoError(t, driver.Close())
		report, err := history.Check(t.Context(), history.Options{ReturnDelay: history.DefaultReturnDelay}, bytes.NewReader(recorded.Bytes()))
		require.NoError(t, err)
		t.Logf("\n%s", report)
		require.NoError(t, report.Err())
	}
}
