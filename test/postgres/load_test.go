package postgres

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

func TestLoadCommandOnlyReads(t *testing.T) {
	server, executable := pgtest.StartServer(t, pgtest.ConnectorSettings...), testcluster.BuildExecutable(t)
	database, _ := createDatabase(t, server, 1)
	shape := localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: 1, Views: 1}
	manifest := startCluster(t, executable, shape, database.Config, pgtest.FormatURL(server)).GetManifest()
	runLoad := func(flags string) (output string, exitCode int) {
		return testcluster.RunProgram(t, executable, strings.Fields("load --duration 200ms --keys 1000 --stores 2 "+
			"--read-rate 50 --write-rate 0 --address "+manifest.ListRESPAddresses("")[0]+" "+flags)...)
	}
	sourceFlag := " --source-address " + manifest.SelectNodes("source", "")[0].HTTPAddress
	for _, flags := range []string{"--no-catalog", "--no-check", "--no-catalog --no-check --write-rate 1"} {
		output, exitCode := runLoad(flags + sourceFlag)
		require.NotZero(t, exitCode, output)
		require.Contains(t, output, "pass --no-catalog --no-check --write-rate 0")
	}
	output, exitCode := runLoad("--no-catalog --no-check --history " + filepath.Join(t.TempDir(), "history") + sourceFlag)
	require.Zero(t, exitCode, output)
	require.Contains(t, output, "read:all")

	// Without the cluster's configuration, the command learns of the source from the refusal of its first commit.
	output, exitCode = runLoad("")
	require.NotZero(t, exitCode, output)
	require.Contains(t, output, "SQL")
	require.NotContains(t, output, "still failing after")
}
