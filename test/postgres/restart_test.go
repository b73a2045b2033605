package postgres

import (
	"flag"
	"regexp"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/sqlstore"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

var previousExecutable = flag.String("previous", "", "binary of an earlier release, from which TestUpgrade starts")

// restartRun starts clusters one after another on one database.
type restartRun struct {
	t        *testing.T
	server   *pgtest.Server
	database *sqlstore.Database
	options  localcluster.Options
}

func newRestartRun(t *testing.T, executable string) *restartRun {
	r := &restartRun{t: t, server: pgtest.StartServer(t, pgtest.ConnectorSettings...)}
	r.database, _ = createDatabase(t, r.server, 2)
	r.options = newClusterOptions(t, executable, localcluster.Shape{Sources: 2, Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 1}, r.database.Config, pgtest.FormatURL(r.server))
	return r
}

func (r *restartRun) insertPrice(id string) {
	r.server.Execute("INSERT INTO " + r.database.Name + ".price VALUES ('" + id + "', '1', 0)")
}

// readVersion uses the Redis protocol, which every release has.
func (r *restartRun) readVersion(cluster *localcluster.Cluster, id string) int64 {
	client := redis.NewClient(&redis.Options{Addr: cluster.GetManifest().ListRESPAddresses("")[0]})
	defer func() { _ = client.Close() }()
	result, err := client.Do(r.t.Context(), "FGET", "price:"+id, "AFTER", pgtest.Query[int64](r.server, "SELECT "+r.database.Name+".get_floor()")).Slice()
	require.NoError(r.t, err)
	require.Equal(r.t, []any{"fresh", "1"}, result[:2])
	return result[2].(int64)
}

func TestUpgrade(t *testing.T) {
	if *previousExecutable == "" {
		t.Skip("-previous names no binary")
	}
	r := newRestartRun(t, *previousExecutable)
	cluster := testcluster.Start(t, r.options)
	r.insertPrice("before")
	version, offsetSQL := r.readVersion(cluster, "before"), "SELECT index_offset FROM "+r.database.Name+".state"
	offset := pgtest.Query[int64](r.server, offsetSQL)
	cluster.Stop()
	r.insertPrice("between")

	r.options.Executable = testcluster.BuildExecutable(t)
	cluster = testcluster.Start(t, r.options)
	require.Greater(t, r.readVersion(cluster, "before"), version)
	require.Greater(t, r.readVersion(cluster, "between"), version)
	require.Greater(t, pgtest.Query[int64](r.server, offsetSQL), offset, "a snapshot must replace the rows of an earlier release")
}

func TestNewClusterDoesNotAdoptTheSettingsOfAnOldOne(t *testing.T) {
	r := newRestartRun(t, testcluster.BuildExecutable(t))
	testcluster.Start(t, r.options).Stop()
	r.insertPrice("a")

	r.options.Directory, r.options.ConfigFile = t.TempDir(), testcluster.WriteFile(t, "config.yaml", r.database.Config.Text+"escalation: {max_rate: 1000}\n")
	r.options.ReadyTimeout = 15 * time.Second
	_, err := localcluster.Start(t.Context(), r.options)
	require.ErrorContains(t, err, "the database holds the settings of an earlier cluster")
	r.server.Execute(regexp.MustCompile("DELETE [^`]*").FindString(err.Error()))
	r.options.ReadyTimeout = 0
	r.readVersion(testcluster.Start(t, r.options), "a")
}

// A surviving node of the earlier cluster has the same cluster ID, and its settings replace any with a lower version.
func TestSettingsOfNewClusterOutrankThoseOfAnOldOne(t *testing.T) {
	t.Parallel()
	r := newRestartRun(t, testcluster.BuildExecutable(t))
	readVersions := func(cluster *localcluster.Cluster) settings.Versions {
		var versions settings.Versions
		poller.WaitUntil(t, "stored settings", func() bool {
			status, err := node.FetchStatus(t.Context(), cluster.GetManifest().SelectNodes("source", "")[0].HTTPAddress)
			require.NoError(t, err)
			versions = status.Versions
			return versions.Config > 0
		})
		return versions
	}
	earlier := testcluster.Start(t, r.options)
	applyConfig(t, r.options.Executable, earlier, r.database.Config.Text+"escalation: {max_rate: 999}\n")
	earlierVersions := readVersions(earlier)
	earlier.Stop()
	r.server.Execute("DELETE FROM " + r.database.Name + ".system_rows WHERE name = 'settings'")

	r.options.Directory = t.TempDir()
	versions := readVersions(testcluster.Start(t, r.options))
	require.Greater(t, versions.Config, earlierVersions.Config)
	require.Greater(t, versions.Topology, earlierVersions.Topology)
}
