package postgres

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/sqlstore"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

func waitUntilReady(t testing.TB, httpAddress string) {
	require.Eventually(t, func() bool {
		status, err := node.FetchStatus(t.Context(), httpAddress)
		return err == nil && status.IsReady
	}, pgtest.WaitTimeout, 20*time.Millisecond, "the node at address=%s is not ready", httpAddress)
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

// startWorkload loads the catalog of the Betterfield mix with SQL. checkHistory ends the run, and requires that the checker accepts it.
func startWorkload(t *testing.T, cluster *localcluster.Cluster, database *sqlstore.Database, catalog workload.Catalog, rates workload.Rates) (_ *workload.Driver, checkHistory func()) {
	var recorded bytes.Buffer
	options := workload.Options{Config: database.Config, Catalog: catalog, Rates: rates, Seed: 1, SessionCount: 200, History: &recorded}
	disconnect, err := workload.NewLocalTarget(cluster.GetManifest()).Connect(t.Context(), &options, commitTimeout)
	require.NoError(t, err)
	t.Cleanup(disconnect)
	options.Store = database.WrapStore(options.Store, commitTimeout)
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
