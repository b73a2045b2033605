package postgres

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/store/volatile"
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
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{
		Directory: t.TempDir(), Shape: shape, ConfigFile: writeConfig(t, cfg.Text), AllowsFaults: true, Executable: executable,
		NodeEnvironment: []string{postgres.URLVariable + "=" + url},
	})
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
