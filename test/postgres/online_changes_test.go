package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

// Every row of stock has the same units, and the balances of a store add up to zero. The skus from 1,000 on are in
// partitions that the test removes.
const onlineSchema = `CREATE TYPE unit AS ENUM ('kg');
	CREATE TABLE stock (store integer, sku integer, units integer, unit unit DEFAULT 'kg',
		balance integer DEFAULT 0, PRIMARY KEY (store, sku)) PARTITION BY RANGE (sku);
	CREATE TABLE kept PARTITION OF stock FOR VALUES FROM (0) TO (1000);
	CREATE TABLE small0 PARTITION OF stock FOR VALUES FROM (1000) TO (1010);
	CREATE TABLE small1 PARTITION OF stock FOR VALUES FROM (1010) TO (1020);
	CREATE TABLE large0 PARTITION OF stock FOR VALUES FROM (1020) TO (1220);
	CREATE TABLE large1 PARTITION OF stock FOR VALUES FROM (1220) TO (1420);
	INSERT INTO stock SELECT store, sku, 1 FROM generate_series(1, 4) AS store, generate_series(900, 1419) AS sku;
	CREATE TABLE stores (id integer PRIMARY KEY, name text); INSERT INTO stores SELECT generate_series(1, 4), 'store'`

const onlineConfig = `
paths:
  stock: {tables: [stock, total, copy, card], budget: 1s, policy: degrade, max_stale: 1h}
  stores: {tables: [store], budget: 5s}
postgres:
  max_transaction_size: 32KiB
  tables: [{from: stock, key: "stock:{store}:sku"}, {from: stores, key: "store:{id}"}]
views:
  total: {from: "stock:{<store>}:<sku>", key: "total:<store>",
    aggregate: {units: sum(row.units), count: count(), balance: sum(row.balance)}}
  copy: {from: "stock:{<store>}:<sku>", key: "copy:<sku>:<store>", top: {limit: 1}}
  card: {from: "stock:{<store>}:<sku>", join: {shop: "store:{<store>}"}, key: "card:{<store>}:<sku>",
    select: {stock: row, name: shop.name}}`

// onlineRowsSQL selects every key of onlineConfig that ever exists, with its value or NULL.
const onlineRowsSQL = `SELECT json_object_agg(key, value) FROM (
	SELECT keys.* FROM generate_series(1, 4) AS a, unnest(6 || array(SELECT generate_series(900, 1419))) AS b,
		LATERAL (SELECT (SELECT to_jsonb(stock) - '{OMITTED}'::text[] FROM stock
			WHERE (store, sku) = (a, b)) AS fields) AS selected,
		LATERAL (VALUES (format('stock:{%s}:%s', a, b), fields),
			(format('copy:%s:%s', b, a), nullif(jsonb_build_array(fields), '[null]')),
			(format('card:{%s}:%s', a, b),
				CASE WHEN fields IS NOT NULL THEN jsonb_build_object('stock', fields, 'name', 'store') END)) AS keys
	UNION ALL SELECT 'total:' || store, jsonb_build_object('units', sum(units), 'count', count(*), 'balance', 0)
	FROM stock GROUP BY store) AS rows (key, value)`

type onlineRun struct {
	watched *atomic.Pointer[freshpath.State]
	t       *testing.T
	server  *pgtest.Server
	cluster *localcluster.Cluster
	client  *freshpath.Client
	// omittedColumns are those of stock that the mapping lacks, as the elements of a SQL array.
	omittedColumns string
	// writeMutex pauses writeTransfers. acknowledgedAt holds the time of each of its balances.
	writeMutex     sync.Mutex
	acknowledgedAt sync.Map
}

func startOnlineRun(t *testing.T, sourceCount int) *onlineRun {
	r := &onlineRun{t: t, server: pgtest.StartServer(t, pgtest.ConnectorSettings...)}
	r.server.Execute(onlineSchema)
	shape := localcluster.Shape{Sources: sourceCount, Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 1}
	r.cluster = startCluster(t, testcluster.BuildExecutable(t), shape, prepareDatabase(t, r.server, onlineConfig),
		pgtest.FormatURL(r.server))
	r.client = dialCluster(t, r.cluster)
	r.watched = startWatch(t, r.client, "stock:{3}:")
	r.requireRowsOfSQL()
	requireReplicaRejectsMalformedKeys(t, dialCluster(t, r.cluster))
	return r
}

func (r *onlineRun) newFlooredSession() *freshpath.Session {
	session := r.client.NewSession()
	require.NoError(r.t, session.RaiseFloor("stock", pgtest.Query[uint64](r.server, "SELECT freshpath.get_floor()")))
	return session
}

// requireRowsOfSQL compares the first answer of each key at a new floor with SQL.
func (r *onlineRun) requireRowsOfSQL() {
	r.t.Helper()
	poller.WaitUntil(r.t, "the table was current", func() bool {
		_, err := r.newFlooredSession().Get(r.t.Context(), "total:1")
		return err == nil
	})
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	session, sql := r.newFlooredSession(), strings.Replace(onlineRowsSQL, "OMITTED", r.omittedColumns, 1)
	expected := pgtest.Query[map[string]json.RawMessage](r.server, sql)
	// readSnapshots keeps the first of these partitions in memory.
	requirePages(r.t, session, "stock:{1}:", expected)
	requirePages(r.t, session, "stock:{3}:", expected)
	requireValues(r.t, session, expected)
	requireWatchedRows(r.t, r.watched, "stock:{3}:", session.GetFloor("stock"), expected)
}

// requireValues compares the first answer of each key with expected, in which null means absent.
func requireValues(t *testing.T, session *freshpath.Session, expected map[string]json.RawMessage) {
	t.Helper()
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(expected)), 1000) {
		poller.WaitUntil(t, "the keys from "+keys[0]+" were answered", func() bool {
			results, err := session.GetMany(t.Context(), keys)
			require.NoError(t, err)
			for i, result := range results {
				if result.Found {
					require.JSONEq(t, string(expected[keys[i]]), string(result.Value), "key=%s", keys[i])
				} else if result.Err == nil {
					require.Equal(t, "null", string(expected[keys[i]]), "key=%s", keys[i])
				}
			}
			return !slices.ContainsFunc(results, func(result freshpath.Result) bool { return result.Err != nil })
		})
	}
}

func (r *onlineRun) injectFault(kind localcluster.ActionKind, nodes string) {
	_, err := r.cluster.InjectFault(r.t.Context(), localcluster.Action{Kind: kind, Nodes: nodes})
	require.NoError(r.t, err)
}

func (r *onlineRun) restartNodes(nodes string) {
	r.injectFault(localcluster.ActionKill, nodes)
	r.injectFault(localcluster.ActionRestart, nodes)
}

// writeTransfers moves one more unit of balance between two rows in each transaction, until ctx ends.
func (r *onlineRun) writeTransfers(ctx context.Context) {
	conn, err := pgx.Connect(r.t.Context(), pgtest.FormatURL(r.server))
	if !assert.NoError(r.t, err) {
		return
	}
	defer func() { _ = conn.Close(r.t.Context()) }()
	const sql = "UPDATE stock SET balance = $1 * (1 - 2 * (sku - 900)) WHERE store = 1 AND sku IN (900, 901)"
	for balance := 1; watch.Sleep(ctx, 5*time.Millisecond); balance++ {
		r.writeMutex.Lock()
		_, err := conn.Exec(r.t.Context(), sql, balance)
		r.acknowledgedAt.Store(balance, time.Now())
		if r.writeMutex.Unlock(); !assert.NoError(r.t, err) {
			return
		}
	}
}

// readSnapshots requires that no read is refused, sees a part of a transaction or understates its age, until ctx ends.
func (r *onlineRun) readSnapshots(ctx context.Context) {
	for i := 0; watch.Sleep(ctx, 2*time.Millisecond); i++ {
		keys := []string{"stock:{1}:900", "stock:{1}:901", fmt.Sprint("stock:{2}:", 900+i%100), "total:1",
			"card:{3}:950"}
		results, err := r.client.NewSession().GetMany(r.t.Context(), keys)
		rows := make([]struct{ Units, Count, Balance int }, len(keys))
		for i := 0; i < len(results) && err == nil; i++ {
			if err = results[i].Err; err == nil {
				err = json.Unmarshal(results[i].Value, &rows[i])
			}
		}
		page, pageErr := r.client.NewSession().GetRange(r.t.Context(), "stock:{1}:9", freshpath.WithLimit(2))
		var paged [2]struct{ Balance int }
		for i := 0; i < len(paged) && pageErr == nil; i++ {
			pageErr = json.Unmarshal(page.Rows[i].Value, &paged[i])
		}
		if !assert.NoError(r.t, errors.Join(err, pageErr)) {
			return
		}
		first, total := rows[0], rows[3]
		differences := []int{
			first.Units - rows[1].Units, first.Units - rows[2].Units, first.Balance + rows[1].Balance,
			total.Units % total.Count, total.Balance, paged[0].Balance + paged[1].Balance,
		}
		missedAt, isMissed := r.acknowledgedAt.Load(first.Balance + 1)
		if !assert.Equal(r.t, make([]int, len(differences)), differences) ||
			isMissed && !assert.GreaterOrEqual(r.t, results[0].Age, results[0].MeasuredAt.Sub(missedAt.(time.Time))) {
			return
		}
	}
}

// Each event occurs twice, the second time with the kill of a connector.
func TestOnlineChangesRefuseNoRead(t *testing.T) {
	t.Parallel()
	r := startOnlineRun(t, 2)
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	clients.Go(func() { r.readSnapshots(ctx) })
	clients.Go(func() { r.writeTransfers(ctx) })
	connectors := r.cluster.GetManifest().SelectNodes("source", "")
	for i, format := range []string{
		"LOCK stock IN EXCLUSIVE MODE; UPDATE stock SET units = units + 1 + %d",
		"ALTER TABLE stock ADD added%[1]d integer DEFAULT 7; UPDATE stock SET added%[1]d = NULL WHERE sku = 902",
		"DROP TABLE small%d",
		"DROP TABLE large%d",
		"ALTER TABLE stock ALTER units TYPE integer USING units * 2 + %d",
	} {
		for round := range 2 {
			t.Logf(format, round)
			r.server.Execute(fmt.Sprintf(format, round))
			if round == 1 {
				connector := connectors[i%len(connectors)]
				r.restartNodes(connector.Name)
				waitUntilReady(t, connector.HTTPAddress)
			}
			r.requireRowsOfSQL()
		}
	}
}

// The stored rows are the same before and after, but the restarted cache and the builder have them with the column.
func TestDroppedColumnLeavesCachesAndViews(t *testing.T) {
	t.Parallel()
	r := startOnlineRun(t, 1)
	r.server.Execute("ALTER TABLE stock ADD note text DEFAULT 'a'")
	r.restartNodes("cache")
	r.requireRowsOfSQL()
	r.server.Execute("ALTER TABLE stock DROP note")
	r.requireRowsOfSQL()
}

func TestOutdatedTableAgesWithItsViews(t *testing.T) {
	t.Parallel()
	r := startOnlineRun(t, 1)
	// The open transaction delays the load.
	writer, err := pgx.Connect(t.Context(), pgtest.FormatURL(r.server))
	require.NoError(t, err)
	defer func() { _ = writer.Close(t.Context()) }()
	_, err = writer.Exec(t.Context(), "BEGIN; UPDATE stock SET units = 5 WHERE sku = 999")
	require.NoError(t, err)
	// No connector can have noticed the DDL before these changes.
	r.server.Execute(`ALTER TYPE unit RENAME VALUE 'kg' TO 'g'; UPDATE stock SET units = 8 WHERE sku IN (900, 902);
		DELETE FROM stock WHERE sku = 903; INSERT INTO stock VALUES (1, 6, 1)`)
	renamedAt, floored := time.Now(), r.newFlooredSession()
	r.server.Execute("UPDATE stock SET units = 9 WHERE sku = 900; DELETE FROM stock WHERE sku = 901")
	const row = `{"store":1,"sku":%d,"units":1,"unit":"kg","balance":0}`
	expected := map[string]string{
		"stock:{1}:900": fmt.Sprintf(row, 900), "stock:{1}:901": fmt.Sprintf(row, 901), "stock:{1}:5": "",
		"total:1":       `{"units":520,"count":520,"balance":0}`,
		"stock:{1}:902": fmt.Sprintf(row, 902), "stock:{1}:903": fmt.Sprintf(row, 903), "stock:{1}:6": "",
		"copy:900:1": fmt.Sprintf("["+row+"]", 900), "copy:5:1": "",
		"card:{1}:900": fmt.Sprintf(`{"stock":`+row+`,"name":"store"}`, 900),
	}
	requireOutdatedRows := func() {
		for key, value := range expected {
			poller.WaitUntil(t, "key="+key+" was degraded", func() bool {
				minAge := time.Since(renamedAt)
				result, err := r.client.NewSession().Get(t.Context(), key)
				if err == nil {
					require.Equal(t, value, string(result.Value), "key=%s", key)
					require.Greater(t, result.Age, minAge)
					require.Less(t, result.AsOf, floored.GetFloor("stock"))
				}
				return result.Degraded
			})
			_, err := floored.Get(t.Context(), key)
			require.ErrorContains(t, err, "it is being loaded", "key=%s", key)
		}
		// The rows that were changed, deleted and inserted since are all in this page.
		rows := map[string]json.RawMessage{}
		for sku := 900; sku < 1420; sku++ {
			rows[fmt.Sprint("stock:{1}:", sku)] = fmt.Appendf(nil, row, sku)
		}
		requirePages(t, r.client.NewSession(), "stock:{1}:", rows)
		_, err := floored.GetRange(t.Context(), "stock:{1}:")
		require.ErrorContains(t, err, "it is being loaded")
	}
	requireOutdatedRows()
	result, err := r.client.NewSession().Get(t.Context(), "store:{1}")
	require.NoError(t, err)
	require.Less(t, result.Age, time.Since(renamedAt))

	// The builder loses the staged rows that it has held back.
	r.restartNodes("view")
	requireOutdatedRows()
	// The cache loses the status and the age, which only the replica still has.
	r.restartNodes("cache")
	maps.DeleteFunc(expected, func(key, _ string) bool { return !strings.HasPrefix(key, "stock:") })
	requireOutdatedRows()
	// The cache has stored none of those answers, so they are escalated now.
	r.injectFault(localcluster.ActionKill, "replica")
	requireOutdatedRows()
	r.injectFault(localcluster.ActionRestart, "replica")
	_, err = writer.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	r.requireRowsOfSQL()

	// This time the builder applies what it has held back.
	r.server.Execute("ALTER TYPE unit RENAME VALUE 'g' TO 'lb'; UPDATE stock SET units = 7 WHERE sku = 900; " +
		"DELETE FROM stock WHERE sku = 904")
	r.requireRowsOfSQL()
}
