package postgres

import (
	"context"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

const (
	restoreBudget = 2 * time.Second
	restoreConfig = `
paths:
  orders: {tables: [order, state_count], budget: 2s}
postgres:
  tables:
    - {from: orders, key: "order:id", columns: [state]}
views:
  state_count: {from: "order:<id>", key: "state_count:<row.state>", aggregate: {count: count()}}
`
	// restoreRowsSQL selects every key that any history has, with "" for an absent one.
	restoreRowsSQL = `SELECT json_object_agg(key, coalesce(value, '')) FROM (
		SELECT 'order:' || id, '{"state":"' || state || '"}' FROM generate_series(1, 50) AS id LEFT JOIN orders USING (id) UNION ALL
		SELECT 'state_count:' || state, '{"count":' || nullif(count(id), 0) || '}' FROM unnest('{old,lost,restored}'::text[]) AS state LEFT JOIN orders USING (state) GROUP BY state
	) AS rows (key, value)`
)

// restoreRun reads through each cache of a cluster.
type restoreRun struct {
	t      *testing.T
	caches []*redis.Client
}

// readKey returns "" for an absent key.
func (r *restoreRun) readKey(cache *redis.Client, key string, options ...any) (value string, isAnswered bool) {
	result, err := cache.Do(r.t.Context(), append([]any{"FGET", key}, options...)...).Slice()
	if !assert.NoError(r.t, err) || result[0] == "refused" {
		return "", false
	}
	value, _ = result[1].(string)
	return value, true
}

// requireRows compares the first answer at a new floor with SQL, for every key on every cache.
func (r *restoreRun) requireRows(server *pgtest.Server) (rows map[string]string) {
	rows = pgtest.Query[map[string]string](server, restoreRowsSQL)
	server.WaitUntil("SELECT freshpath.get_floor() > 0")
	floor := pgtest.Query[int64](server, "SELECT freshpath.get_floor()")
	for _, cache := range r.caches {
		for key, expected := range rows {
			poller.WaitUntil(r.t, fmt.Sprintf("an answer for key=%s from %s", key, cache), func() bool {
				actual, isAnswered := r.readKey(cache, key, "AFTER", floor)
				require.True(r.t, !isAnswered || actual == expected, "key=%s cache=%s: actual=%q, expected %q", key, cache, actual, expected)
				return isAnswered
			})
		}
	}
	return rows
}

// startReaders reads without a floor until stop. Every answer must equal expected.
func (r *restoreRun) startReaders(expected map[string]string) (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var readers sync.WaitGroup
	for _, cache := range r.caches {
		for keys := range slices.Chunk(slices.Collect(maps.Keys(expected)), 4) {
			readers.Go(func() {
				for i := 0; watch.Sleep(ctx, 10*time.Millisecond); i++ {
					key := keys[i%len(keys)]
					if actual, isAnswered := r.readKey(cache, key); isAnswered {
						assert.Equal(r.t, expected[key], actual, "key=%s cache=%s", key, cache)
					}
				}
			})
		}
	}
	return func() {
		cancel()
		readers.Wait()
	}
}

// requireStatementInManual ignores the layout and the quotes of identifiers.
func requireStatementInManual(t *testing.T, statement string) {
	manual, err := os.ReadFile("../../docs/build/postgresql.md")
	require.NoError(t, err)
	require.True(t, strings.Contains(strings.Join(strings.Fields(string(manual)), " "), strings.ReplaceAll(statement, `"`, "")+";"), "the manual lacks %s", statement)
}

// The backup replaces the promoted standby. No node is emptied.
func TestBackupFromBeforeTheFailoverIsServedOnceAccepted(t *testing.T) {
	t.Parallel()
	for _, hasAbsentConnector := range []bool{false, true} {
		t.Run(fmt.Sprint("hasAbsentConnector=", hasAbsentConnector), func(t *testing.T) {
			t.Parallel()
			runRestoreAfterFailover(t, hasAbsentConnector)
		})
	}
}

// With hasAbsentConnector, one connector is down from before the failover until after the restore.
func runRestoreAfterFailover(t *testing.T, hasAbsentConnector bool) {
	executable, first := testcluster.BuildExecutable(t), pgtest.StartServer(t, pgtest.ConnectorSettings...)
	first.Execute("CREATE TABLE orders (id integer PRIMARY KEY, state text)", "INSERT INTO orders SELECT generate_series(1, 40), 'old'")
	cfg := prepareDatabase(t, first, restoreConfig)
	second := first.StartStandby("second")
	options := newClusterOptions(t, executable, localcluster.Shape{Sources: 3, Regions: 2, Shards: 1, Replicas: 1, Views: 1, Caches: 1}, cfg, pgtest.FormatURL(first, second))
	options.AllowsFaults = true
	cluster := testcluster.Start(t, options)
	manifest, r := cluster.GetManifest(), &restoreRun{t: t}
	for _, address := range manifest.ListRESPAddresses("") {
		cache := redis.NewClient(&redis.Options{Addr: address, ReadTimeout: pgtest.WaitTimeout, PoolSize: 32})
		t.Cleanup(func() { _ = cache.Close() })
		r.caches = append(r.caches, cache)
	}
	require.Len(t, r.caches, 2)
	r.requireRows(first)
	restoreBackup := first.TakeBaseBackup()

	followers := manifest.SelectNodes("source", "")
	absentName := followers[0].Name
	if hasAbsentConnector {
		_, err := cluster.InjectFault(t.Context(), localcluster.Action{Kind: localcluster.ActionKill, Nodes: absentName})
		require.NoError(t, err)
		followers = followers[1:]
	}
	first.Stop()
	second.Promote()
	second.Execute("UPDATE orders SET state = 'lost' WHERE id <= 10", "DELETE FROM orders WHERE id BETWEEN 11 AND 20", "INSERT INTO orders SELECT generate_series(41, 50), 'lost'")
	r.requireRows(second)
	lostFloor := pgtest.Query[int64](second, "SELECT freshpath.get_floor()")
	for _, connector := range followers {
		poller.WaitUntil(t, connector.Name+" had followed the failover", func() bool {
			status, err := node.FetchStatus(t.Context(), connector.HTTPAddress)
			return err == nil && status.IsReady && int64(status.AppliedIndex) >= lostFloor
		})
	}
	second.Stop()
	stoppedAt := time.Now()
	restoreBackup(second)
	second.Execute("UPDATE orders SET state = 'restored' WHERE id IN (1, 11, 21)", "INSERT INTO orders VALUES (41, 'restored')")
	if hasAbsentConnector {
		_, err := cluster.InjectFault(t.Context(), localcluster.Action{Kind: localcluster.ActionRestart, Nodes: absentName})
		require.NoError(t, err)
	}

	// Until then, the budget allows the values from before the restore.
	time.Sleep(restoreBudget - time.Since(stoppedAt))
	defer r.startReaders(pgtest.Query[map[string]string](second, restoreRowsSQL))()
	readStatus := func() string {
		output, exitCode := testcluster.RunProgram(t, executable, "status", "--dir", options.Directory)
		require.Zero(t, exitCode, output)
		return output
	}
	var match []string
	poller.WaitUntil(t, "the status to name the recovery", func() bool {
		match = regexp.MustCompile("it is a deposed primary.*?run on it `(.*?)`").FindStringSubmatch(readStatus())
		return match != nil
	})
	for _, cache := range r.caches {
		_, isAnswered := r.readKey(cache, "order:30")
		require.False(t, isAnswered, "the server has not been accepted")
	}
	requireStatementInManual(t, match[1])
	second.RunScript(match[1])

	acceptedAt := time.Now()
	rows := r.requireRows(second)
	require.Less(t, time.Since(acceptedAt), 25*time.Second)
	require.Greater(t, pgtest.Query[int64](second, "SELECT freshpath.get_floor()"), lostFloor)
	require.Equal(t, `{"count":4}`, rows["state_count:restored"])
	poller.WaitUntil(t, "a status without a problem", func() bool { return !strings.Contains(readStatus(), "Cause:") })
	for _, connector := range manifest.SelectNodes("source", "") {
		waitUntilReady(t, connector.HTTPAddress)
	}
	r.requireRows(second)
}
