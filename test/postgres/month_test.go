package postgres

import (
	"context"
	_ "embed"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

var (
	monthRowCount     = flag.Int("month-rows", 0, "run TestMonth on a storefront with about this many rows")
	killsConnectors   = flag.Bool("month-kills", false, "kill and restart a connector during each event of TestMonth")
	comparesEachEvent = flag.Bool("month-compare-each", false, "compare every key with SQL after each event of TestMonth")
	monthEventPattern = flag.String("month-events", "", "run only the events of TestMonth that match this pattern")
	monthCommitSize   = flag.String("month-transaction-size", "64MiB", "max_transaction_size of TestMonth")

	//go:embed testdata/month/schema.sql
	shopSchema string
	//go:embed testdata/month/config.yaml
	shopConfig string
	//go:embed testdata/month/expected.sql
	shopExpectedSQL string

	monthPoller = testenv.Poller{Timeout: 15 * time.Minute, Interval: 50 * time.Millisecond}
)

// monthRun is a storefront beside the Betterfield mix, on a primary with two synchronous standbys.
type monthRun struct {
	migrationRun
	servers                  []*pgtest.Server
	shopPool                 *pgxpool.Pool
	storeCount               int
	executable, passwordFile string
	configText, expectedSQL  string
	// totals holds the requests of all events, by series.
	totals map[string]*workload.Series
}

type monthEvent struct {
	name string
	run  func()
	// The event lasts until the value of key contains text, if it has a key.
	key, text string
	// endsPrimary omits the comparison with pg_recvlogical, which follows the first primary.
	endsPrimary bool
}

// TestMonth reports the fresh share of each path during the events of an ordinary month. It fails on a wrong answer,
// and on an event from which a table or view does not recover, but not on a refusal.
func TestMonth(t *testing.T) {
	if *monthRowCount == 0 {
		t.Skip("-month-rows is not set")
	}
	r := startMonthRun(t)
	var checkHistory func()
	r.driver, checkHistory = startWorkload(t, r.cluster, r.database, workload.NewCatalog(4000, 4),
		workload.Rates{Reads: 300, Writes: 60})
	r.receiver = startReceiver(t, r.server, r.database.Name)
	r.driver.RunDuring(t.Context(), func(context.Context) {
		for eventIndex, event := range r.listEvents() {
			if !regexp.MustCompile(*monthEventPattern).MatchString(event.name) {
				continue
			}
			r.runMonthEvent(eventIndex, event)
			if *comparesEachEvent {
				r.requireShopOfSQL()
			}
		}
	})
	t.Logf("all events:%s", formatFreshShares(r.totals))
	checkHistory()
	r.requireShopOfSQL()
}

func startMonthRun(t *testing.T) *monthRun {
	r := &monthRun{
		storeCount: max(1, *monthRowCount/shopRowsPerStore), executable: testcluster.BuildExecutable(t),
		passwordFile: filepath.Join(t.TempDir(), "pgpass"), expectedSQL: shopExpectedSQL,
		servers: pgtest.StartReplicatedServers(t, "shared_buffers = 512MB", "max_connections = 200", "timezone = UTC"),
		totals:  map[string]*workload.Series{},
	}
	shape := localcluster.Shape{Sources: 2, Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 1}
	r.t, r.server = t, r.servers[0]
	r.server.RunScript(fmt.Sprintf("\\set store_count %d\n%s", r.storeCount, shopSchema))
	r.database, r.pool = createDatabase(t, r.server, shape.Sources)
	r.server.Execute("CREATE ROLE connector LOGIN SUPERUSER")
	r.setPassword("first")
	const rules = "host all,replication postgres 127.0.0.1/32 trust\nhost all connector 127.0.0.1/32 scram-sha-256\n"
	for _, server := range r.servers {
		require.NoError(t, os.WriteFile(pgtest.Query[string](server, "SHOW hba_file"), []byte(rules), 0o600))
		server.Execute("SELECT pg_reload_conf()")
	}
	url := pgtest.FormatURL(r.servers...)
	var err error
	r.shopPool, err = pgxpool.New(t.Context(), url+"&target_session_attrs=primary&search_path=shop&pool_max_conns=16")
	require.NoError(t, err)
	t.Cleanup(r.shopPool.Close)

	r.configText = r.database.Config.Text + strings.Replace(shopConfig, "{MIX_PATHS}", mixPaths, 1)
	require.Contains(t, r.configText, "postgres:\n")
	r.configText = strings.Replace(r.configText, "postgres:\n",
		"postgres:\n  max_transaction_size: "+*monthCommitSize+"\n", 1)
	options := newClusterOptions(t, r.executable, shape, prepareDatabase(t, r.server, r.configText),
		strings.Replace(url, "postgres@", "connector@", 1)+"&passfile="+r.passwordFile)
	options.ReadyTimeout = monthPoller.Timeout
	startedAt := time.Now()
	r.cluster = testcluster.Start(t, options)
	r.client = dialCluster(t, r.cluster)
	r.waitUntilShopIsCurrent()
	t.Logf("store_count=%d: served after %s", r.storeCount, workload.FormatDuration(time.Since(startedAt)))
	return r
}

func (r *monthRun) listEvents() []monthEvent {
	newSQLEvent := func(name, sql string) monthEvent {
		return monthEvent{name: name, run: func() { r.server.RunScript("SET search_path = shop;" + sql) }}
	}
	return []monthEvent{
		{name: "no event", run: func() {}},
		newSQLEvent("repricing", "UPDATE store_prices SET cents = cents + 1, updated_at = now()"),
		newSQLEvent("added columns", "ALTER TABLE orders ADD note text; ALTER TABLE products ADD age integer DEFAULT 0"),
		newSQLEvent("an index, a default and an enum label", `CREATE INDEX CONCURRENTLY ON store_prices (product_id);
			ALTER TABLE inventory ALTER quantity SET DEFAULT 0; ALTER TYPE order_status ADD VALUE 'refunded'`),
		newSQLEvent("a rewrite of the stock", "ALTER TABLE inventory ALTER quantity TYPE bigint"),
		newSQLEvent("new partitions", `
			CREATE TABLE new_orders PARTITION OF orders FOR VALUES FROM (100000000) TO (MAXVALUE);
			CREATE TABLE new_items PARTITION OF order_items FOR VALUES FROM (100000000) TO (MAXVALUE);
			SELECT setval('orders_id_seq', 100000000)`),
		newSQLEvent("dropped partitions", "DROP TABLE old_items; DROP TABLE old_orders"),
		{name: "a mapping change", key: "shop_price:{1}:1", text: `"store_id"`, run: func() {
			r.changeConfig("columns: [product_id,", "columns: [store_id, product_id,", " - 'store_id'", "")
		}},
		{name: "a view change", key: "aisle_in_stock:{1}:40", text: `"brand"`, run: func() {
			r.changeConfig("name: product.name,", "name: product.name, brand: product.brand,",
				"'name', name,", "'name', name, 'brand', brand,")
		}},
		{name: "a standby's restart", run: func() {
			r.servers[1].Stop()
			r.servers[1].Start()
			r.server.WaitUntil("SELECT count(*) = 2 FROM pg_stat_replication WHERE sync_state = 'quorum'")
		}},
		// The failover ends the connections that were opened with the first password.
		{name: "a rotated password", run: func() { r.setPassword("second") }},
		{name: "a failover", run: r.failOver, endsPrimary: true},
	}
}

func (r *monthRun) setPassword(password string) {
	r.server.Execute("ALTER ROLE connector PASSWORD '" + password + "'")
	require.NoError(r.t, os.WriteFile(r.passwordFile, []byte("*:*:*:connector:"+password), 0o600))
}

// changeConfig replaces a text in the configuration, and the corresponding one in the SQL of the expected values.
func (r *monthRun) changeConfig(oldConfig, newConfig, oldSQL, newSQL string) {
	r.configText = strings.Replace(r.configText, oldConfig, newConfig, 1)
	r.expectedSQL = strings.Replace(r.expectedSQL, oldSQL, newSQL, 1)
	applyConfig(r.t, r.executable, r.cluster, r.configText, "--timeout", monthPoller.Timeout.String())
}

func (r *monthRun) failOver() {
	r.server.WaitForSlots(r.servers[1])
	r.server.WaitForSlots(r.servers[2])
	r.server.Crash()
	r.server = pgtest.FailOver(r.servers[1], r.servers[2])
	require.NoError(r.t, r.database.Redirect(r.t.Context(), pgtest.FormatURL(r.server)))
}

// runMonthEvent measures from 1 s before an event until 2 s after every table and view has it.
func (r *monthRun) runMonthEvent(eventIndex int, event monthEvent) {
	window, stopTraffic := r.driver.OpenWindow(), r.startShopTraffic()
	defer stopTraffic()
	stopProbes := func() (orderDelay, receiverDelay time.Duration) { return 0, 0 }
	if !event.endsPrimary {
		stopProbes = r.startOrderProbes()
	}
	defer stopProbes()
	time.Sleep(time.Second)
	startedAt := time.Now()
	event.run()
	endedAt := time.Now()
	connectors := r.cluster.GetManifest().SelectNodes("source", "")
	connector := connectors[eventIndex%len(connectors)]
	if *killsConnectors {
		(&onlineRun{t: r.t, cluster: r.cluster}).restartNodes(connector.Name)
	}
	monthPoller.WaitUntil(r.t, "key="+event.key+" contained text="+event.text, func() bool {
		if event.key == "" {
			return true
		}
		result, _ := r.client.NewSession().Get(r.t.Context(), event.key)
		return strings.Contains(string(result.Value), event.text)
	})
	r.waitUntilShopIsCurrent()
	report := fmt.Sprintf("%s: took %s, and was served %s later", event.name,
		workload.FormatDuration(endedAt.Sub(startedAt)), workload.FormatDuration(time.Since(endedAt)))
	waitUntilReady(r.t, connector.HTTPAddress)
	time.Sleep(2 * time.Second)
	window.Close()
	seriesByName, mix := stopTraffic(), window.Summarize()
	if orderDelay, receiverDelay := stopProbes(); !event.endsPrimary {
		report += fmt.Sprintf("; orders of the mix visible within %s, and in pg_recvlogical within %s",
			workload.FormatDuration(orderDelay), workload.FormatDuration(receiverDelay))
	}
	for _, series := range mix.Series {
		if series.CountRequests() > 0 && (!strings.Contains(series.Name, ":") || series.Name == workload.SeriesOwnRead) {
			seriesByName["mix/"+series.Name] = &series
		}
	}
	for name, series := range seriesByName {
		if r.totals[name] == nil {
			r.totals[name] = &workload.Series{}
		}
		r.totals[name].FreshCount += series.FreshCount
		r.totals[name].DegradedCount += series.DegradedCount
		r.totals[name].RefusedCount += series.RefusedCount
	}
	r.t.Log(report + formatFreshShares(seriesByName))
}

func formatFreshShares(seriesByName map[string]*workload.Series) (text string) {
	for _, name := range slices.Sorted(maps.Keys(seriesByName)) {
		series := seriesByName[name]
		text += fmt.Sprintf("\n%-22s %7.3f%% of %6d degraded=%d refused=%d %s", name,
			100*series.ComputeShare(series.FreshCount), series.CountRequests(), series.DegradedCount,
			series.RefusedCount, series.Refusal)
	}
	return text
}

// newShopSession returns a session that reads every SQL commit so far.
func (r *monthRun) newShopSession() *freshpath.Session {
	session := r.client.NewSession()
	var floor uint64
	monthPoller.WaitUntil(r.t, "a connector confirmed a floor", func() bool {
		return r.shopPool.QueryRow(r.t.Context(), "SELECT "+r.database.Name+".get_floor()").Scan(&floor) == nil
	})
	for path := range r.drawShopRequests() {
		require.NoError(r.t, session.RaiseFloor(path, floor))
	}
	return session
}

func (r *monthRun) waitUntilShopIsCurrent() {
	session := r.newShopSession()
	for path, keys := range r.drawShopRequests() {
		monthPoller.WaitUntil(r.t, "path="+path+" was fresh at the floor", func() bool {
			isDegraded, err := r.readShopKeys(session, path, keys)
			return !isDegraded && err == nil
		})
	}
}

// requireShopOfSQL compares every key of the storefront with SQL, in batches of bounded size. Its writers have stopped.
func (r *monthRun) requireShopOfSQL() {
	const maxBatchKeyCount, maxBatchBytes = 1000, 1 << 20
	session, expected := r.newShopSession(), map[string]json.RawMessage{}
	var keyCount, batchBytes int
	for sql := range strings.SplitSeq(strings.TrimSuffix(r.expectedSQL, ";\n"), ";\n") {
		rows, _ := r.shopPool.Query(r.t.Context(),
			"SELECT key, coalesce(value, 'null')::text FROM ("+sql+") AS expected (key, value)")
		var key, value string
		tag, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error {
			expected[key], batchBytes = json.RawMessage(value), batchBytes+len(value)
			if len(expected) == maxBatchKeyCount || batchBytes >= maxBatchBytes {
				requireValues(r.t, session, expected)
				clear(expected)
				batchBytes = 0
			}
			return nil
		})
		require.NoError(r.t, err, sql)
		require.Positive(r.t, tag.RowsAffected(), sql)
		keyCount += int(tag.RowsAffected())
	}
	requireValues(r.t, session, expected)
	r.t.Logf("key_count=%d equal SQL", keyCount)
}
