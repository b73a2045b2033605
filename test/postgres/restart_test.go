package postgres

import (
	"flag"
	"regexp"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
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
	require.Equal(t, version, r.readVersion(cluster, "before"))
	require.Greater(t, r.readVersion(cluster, "between"), version)
	require.Equal(t, offset, pgtest.Query[int64](r.server, offsetSQL), "the connectors must continue from their checkpoints")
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
