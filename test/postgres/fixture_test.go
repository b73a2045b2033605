package postgres

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/store/volatile"
	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/sqlstore"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

func buildBinary(t testing.TB) string {
	executable := filepath.Join(t.TempDir(), "freshpath")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", executable, "github.com/betterfield/freshpath/cmd/freshpath").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}

func writeConfig(t testing.TB, text string) string {
	file := filepath.Join(t.TempDir(), "config.yaml")
	require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
	return file
}

func waitUntilReady(t testing.TB, httpAddress string) {
	require.Eventually(t, func() bool {
		status, err := node.FetchStatus(t.Context(), httpAddress)
		return err == nil && status.IsReady
	}, pgtest.WaitTimeout, 20*time.Millisecond, "the node at address=%s is not ready", httpAddress)
}

// startCluster uses the embedded source if url is empty.
func startCluster(t testing.TB, executable string, shape localcluster.Shape, cfg *config.Config, url string) *localcluster.Cluster {
	return startClusterWithOptions(t, newClusterOptions(t, executable, shape, cfg, url))
}

func newClusterOptions(t testing.TB, executable string, shape localcluster.Shape, cfg *config.Config, url string) localcluster.Options {
	return localcluster.Options{
		Directory: t.TempDir(), Shape: shape, ConfigFile: writeConfig(t, cfg.Text), AllowsFaults: true, Executable: executable,
		NodeEnvironment: []string{postgres.URLVariable + "=" + url},
	}
}

func startClusterWithOptions(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	cluster, err := localcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Stop()
		store, storeErr := volatile.OpenStore()
		for _, node := range cluster.GetManifest().Nodes {
			if content, _ := os.ReadFile(node.LogFile); t.Failed() && node.Role == "source" {
				t.Logf("the log of %s:\n%s", node.Name, content)
			}
			if storeErr == nil {
				require.NoError(t, store.Remove(node.DataDirectory))
			}
		}
	})
	return cluster
}

func dialCluster(t testing.TB, cluster *localcluster.Cluster) *freshpath.Client {
	client, err := freshpath.Dial(t.Context(), freshpath.Options{Addresses: cluster.GetManifest().ListRESPAddresses("")})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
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
