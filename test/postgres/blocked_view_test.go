package postgres

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

func TestViewIsRefusedWhileItsJoinCanMissRows(t *testing.T) {
	t.Parallel()
	server, executable := pgtest.StartServer(t, pgtest.ConnectorSettings...), testcluster.BuildExecutable(t)
	server.Execute(`CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		CREATE TABLE parent (code text PRIMARY KEY, n int); INSERT INTO parent VALUES ('Ann', 1);
		CREATE TABLE child (code text PRIMARY KEY); INSERT INTO child VALUES ('ann')`)
	cfg := prepareDatabase(t, server, `
paths: {all: {tables: [parent, child, computed, built, above, unjoined], budget: 1m}}
postgres: {tables: [{from: parent, key: "parent:{code}"}, {from: child, key: "child:{code}"}]}
views:
  computed: {from: "child:{<code>}", join: {j: "parent:{<code>}"}, key: "computed:{<code>}", select: j.n}
  built: {from: "child:{<code>}", join: {j: "parent:{<row.code>}"}, key: "built:{<code>}", select: j.n}
  above: {from: "built:{<code>}", key: "above:{<code>}"}
  unjoined: {from: "child:{<code>}", key: "unjoined:{<keyText(code)>}", aggregate: {n: count()}}`)
	options := newClusterOptions(t, executable, localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 1}, cfg, pgtest.FormatURL(server))
	cluster := testcluster.Start(t, options)
	client := dialCluster(t, cluster)
	// Each read follows every earlier commit.
	requireViews := func(isBlocked bool) {
		t.Helper()
		session := client.NewSession()
		require.NoError(t, session.RaiseFloor("all", pgtest.Query[uint64](server, "SELECT freshpath.get_floor()")))
		for i, key := range []string{"child:{ann}", "parent:{Ann}", "unjoined:{ann}", "computed:{ann}", "built:{ann}", "above:{ann}"} {
			const firstJoinedIndex = 3
			var err error
			poller.WaitUntil(t, "key="+key+" had an outcome", func() bool {
				_, err = session.Get(t.Context(), key)
				// A refusal ends a few commits after its cause.
				return err == nil || isBlocked && strings.Contains(err.Error(), "nondeterministic collation")
			})
			require.Equal(t, isBlocked && i >= firstJoinedIndex, err != nil, "key=%s err=%v", key, err)
		}
	}
	requireViews(false)
	server.Execute("ALTER TABLE child ALTER code TYPE text COLLATE caseless")
	requireViews(true)
	for _, role := range []string{"cache", "view"} {
		_, err := cluster.InjectFault(t.Context(), localcluster.Action{Kind: localcluster.ActionRestart, Nodes: role})
		require.NoError(t, err)
	}
	requireViews(true)
	cluster.Stop()
	client = dialCluster(t, testcluster.Start(t, options))
	requireViews(true)
	server.Execute(`ALTER TABLE child ALTER code TYPE text COLLATE "default"`)
	requireViews(false)
}
