package postgres

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/sqlstore"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

var (
	gatewayCount = flag.Int("gateways", 0, "gateways of TestMigrations and TestViewIsolation")
	isBulkOnly   = flag.Bool("bulk-only", false, "run only the two large transactions of TestMigrations")
)

// migrationSchema takes the schema, and the number of products. A product's cents are its id times a factor.
const migrationSchema = `CREATE TYPE unit AS ENUM ('each'); CREATE TABLE stores (id integer PRIMARY KEY, name text); CREATE TABLE flags (id integer PRIMARY KEY);
	CREATE TABLE products (id integer PRIMARY KEY, cents integer, unit unit DEFAULT 'each', note text, unmapped text); CREATE TABLE audit (id bigint, note text);
	INSERT INTO stores SELECT generate_series(1, 50), 'store'; INSERT INTO flags VALUES (1); INSERT INTO products SELECT i, i FROM generate_series(1, %[2]d) AS i;
	INSERT INTO %[1]s.price SELECT format('{feed%%s}:sku%%s', i %% 100, i), '{"cents":1}', 0 FROM generate_series(1, %[2]d) AS i`

// migrationConfig follows the mappings of sqlstore. It takes further mappings, and further tables of the path catalog.
const migrationConfig = `    - {from: stores, key: "store:id"}
    - {from: products, key: "product:id", columns: [id, cents, unit, note]}
%s` + mixPaths + `
  price_totals:    {tables: [price_total], budget: 5s, policy: refuse}
  catalog:         {tables: [store, store_name, product, unit_total%s], budget: 5s, policy: escalate}
views:
  store_name:  {from: "store:<id>", key: "store_name:<id>", select: row.name}
  unit_total:  {from: "product:<id>", key: "unit_total:<row.unit>", aggregate: {cents: sum(row.cents)}}
  price_total: {from: "price:{<store>}:<sku>", key: "price_total:{<store>}", members: {row: {optional cents: any}}, aggregate: {cents: sum(row.cents)}}
`

// migrationRun is the Betterfield mix, with SQL writes, beside tables that are migrated.
type migrationRun struct {
	t        *testing.T
	server   *pgtest.Server
	database *sqlstore.Database
	pool     *pgxpool.Pool
	cluster  *localcluster.Cluster
	driver   *workload.Driver
	client   *freshpath.Client
	receiver *receiver
	rowCount int
	// connectorCount is the number of WAL senders that a sample must find. Each must have begun before startedAt, the start of the first event.
	connectorCount int
	startedAt      time.Time
	// writesOnlyUnmappedRows says that the current event gives the connectors no work, and only delays PostgreSQL's WAL senders.
	writesOnlyUnmappedRows bool

	refusalMutex sync.Mutex
	refusals     []timedRefusal
}

func (r *migrationRun) recordRefusal(read workload.RefusedRead) {
	refusal := timedRefusal{RefusedRead: read, endedAt: time.Now()}
	r.refusalMutex.Lock()
	defer r.refusalMutex.Unlock()
	r.refusals = append(r.refusals, refusal)
}

// countForcedRefusals returns the number of refusals before closedAt that the lag of senders explains.
func (r *migrationRun) countForcedRefusals(senders *senderTraces, closedAt time.Time) (forcedCount int64) {
	r.refusalMutex.Lock()
	refusals := r.refusals
	r.refusalMutex.Unlock()
	for _, refusal := range refusals {
		if refusal.endedAt.Before(closedAt) && senders.isForced(refusal) {
			forcedCount++
		}
	}
	return forcedCount
}

// TestMigrations requires that no request of the mix is refused during each event, unless PostgreSQL itself is too late to send
// any commit, because it decodes an unmapped table. With -long it has 1.5 million rows.
func TestMigrations(t *testing.T) {
	shape, rates := localcluster.Shape{Sources: 2, Regions: 1, Shards: 2, Replicas: 1, Views: 1, Caches: 1, Gateways: *gatewayCount}, workload.Rates{Reads: 200, Writes: 40}
	r, settings := &migrationRun{t: t, rowCount: 4000}, pgtest.ConnectorSettings
	if *isLong {
		shape.Sources, rates, r.rowCount = 3, workload.Rates{Reads: 2000, Writes: 300}, 500_000
		settings = append(settings, "fsync = on", "shared_buffers = 1GB", "max_wal_size = 8GB")
	}
	executable := testcluster.BuildExecutable(t)
	r.connectorCount = shape.Sources
	r.createDatabase(settings, shape.Sources)
	cfg := r.prepareConfig("", "")
	r.cluster = startCluster(t, executable, shape, cfg, pgtest.FormatURL(r.server))
	var checkHistory func()
	r.driver, checkHistory = startWorkload(t, r.cluster, r.database, workload.NewCatalog(r.rowCount, 4), rates,
		func(options *workload.Options) { options.OnRefusal = r.recordRefusal })
	r.client, r.receiver = dialCluster(t, r.cluster), startReceiver(t, r.server, r.database.Name)
	r.startedAt = time.Now()
	summary := r.driver.RunDuring(t.Context(), func(context.Context) { r.runEvents(executable) })
	t.Logf("\n%s", summary.FormatTable())
	checkHistory()
}

func (r *migrationRun) createDatabase(settings []string, connectorCount int) {
	r.server = pgtest.StartServer(r.t, settings...)
	r.server.Execute("CREATE DATABASE shop TEMPLATE template0 ENCODING sql_ascii")
	r.server.Database = "shop"
	r.database, r.pool = createDatabase(r.t, r.server, connectorCount)
	r.server.Execute(fmt.Sprintf(migrationSchema, r.database.Name, r.rowCount))
}

func (r *migrationRun) prepareConfig(mappings, tables string) *config.Config {
	return prepareDatabase(r.t, r.server, r.database.Config.Text+fmt.Sprintf(migrationConfig, mappings, tables))
}

func (r *migrationRun) runEvents(executable string) {
	formatProduct := func(id, factor int) string {
		return fmt.Sprintf(`{"id":%d,"cents":%d,"unit":"each","note":null}`, id, id*factor)
	}
	listProducts := func(factor int) map[string]string {
		return map[string]string{
			"product:1": formatProduct(1, factor), "product:999": formatProduct(999, factor), "product:0": "",
			"unit_total:each": fmt.Sprintf(`{"cents":%d}`, factor*r.rowCount*(r.rowCount+1)/2),
		}
	}
	runSQL := func(name, sql string, mayRefuse bool, expected map[string]string) {
		r.runEvent(name, func() { r.server.Execute(sql) }, mayRefuse, expected)
	}
	runLargeTransactions := func() {
		r.writesOnlyUnmappedRows = true
		runSQL(fmt.Sprint(10*r.rowCount, " rows inserted into an unmapped table"), fmt.Sprintf("INSERT INTO audit SELECT generate_series(1, %d), 'note'", 10*r.rowCount), false, listProducts(1))
		r.writesOnlyUnmappedRows = false
		runSQL(fmt.Sprint("one UPDATE of ", r.rowCount, " prices"), "UPDATE "+r.database.Name+`.price SET value = '{"cents":2}' WHERE id LIKE '{feed%'`, true,
			map[string]string{"price:{feed1}:sku1": `{"cents":2}`, "price_total:{feed1}": fmt.Sprintf(`{"cents":%d}`, r.rowCount/50)})
	}
	if *isBulkOnly {
		runLargeTransactions()
		return
	}
	runSQL("no event", "SELECT", false, listProducts(1))
	runSQL("ADD COLUMN on a 50-row table", "ALTER TABLE stores ADD city integer", true, map[string]string{"store:1": `{"id":1,"name":"store","city":null}`})
	writer, err := r.pool.Begin(r.t.Context())
	require.NoError(r.t, err)
	defer func() { _ = writer.Rollback(r.t.Context()) }()
	_, err = writer.Exec(r.t.Context(), "INSERT INTO "+r.database.Name+".order VALUES ('open', '{}', 0)")
	require.NoError(r.t, err)
	runSQL("the same beside an open write transaction", "ALTER TABLE stores ADD zone integer", true, map[string]string{"store:1": `{"id":1,"name":"store","city":null,"zone":null}`})
	require.NoError(r.t, writer.Rollback(r.t.Context()))
	runSQL("RENAME of a column that a view reads", "ALTER TABLE stores RENAME name TO title", true, map[string]string{"store:1": `{"id":1,"title":"store","city":null,"zone":null}`})
	_, err = r.newSession().Get(r.t.Context(), "store_name:1")
	assert.Regexp(r.t, `does not fit the types|row has no field "name"`, err)

	runSQL("ADD VALUE, SET STATISTICS, SET DEFAULT and a column GRANT",
		"ALTER TYPE unit ADD VALUE 'kg'; ALTER TABLE products ALTER cents SET STATISTICS 500, ALTER cents SET DEFAULT 0; GRANT SELECT (cents) ON products TO PUBLIC", false, listProducts(1))
	r.runEvent("mapping a new table", func() {
		applyConfig(r.t, executable, r.cluster, r.prepareConfig(`    - {from: flags, key: "flag:id"}`, ", flag").Text)
	}, true, map[string]string{"flag:1": `{"id":1}`})
	r.runEvent("a row over the size limit, soon repaired", func() {
		r.server.Execute("UPDATE products SET note = repeat('x', 5000000) WHERE id = 1")
		results, err := r.newSession().GetMany(r.t.Context(), []string{"product:1", "product:2"})
		require.NoError(r.t, errors.Join(err, results[1].Err))
		require.ErrorContains(r.t, results[0].Err, "above the limit")
		r.server.Execute("UPDATE products SET note = NULL WHERE id = 1")
	}, false, listProducts(1))
	runSQL("a byte that is not UTF-8, in an unmapped column", `UPDATE products SET unmapped = E'\xe9' WHERE id = 1`, false, listProducts(1))
	runLargeTransactions()
	runSQL(fmt.Sprint("a rewrite of ", r.rowCount, " products"), "ALTER TABLE products ALTER cents TYPE bigint USING 3 * cents", true, listProducts(3))
}

// newSession returns a session that reads every SQL commit so far.
func (r *migrationRun) newSession() *freshpath.Session {
	session, floor := r.client.NewSession(), pgtest.Query[uint64](r.server, "SELECT "+r.database.Name+".get_floor()")
	require.NoError(r.t, errors.Join(session.RaiseFloor("catalog", floor), session.RaiseFloor("prices", floor)))
	return session
}

// runEvent requires that each key of expected has that value after run, or is refused for a time if mayRefuse.
func (r *migrationRun) runEvent(name string, run func(), mayRefuse bool, expected map[string]string) {
	window, stopProbes := r.driver.OpenWindow(), r.startOrderProbes()
	defer stopProbes()
	stopTrace := r.startSenderTrace()
	defer stopTrace()
	run()
	endedAt, keys, session := time.Now(), slices.Collect(maps.Keys(expected)), r.newSession()
	// refusal is the first that no lag explains, or else the last.
	var refusal error
	var refusedAt time.Time
	for isRefused := true; isRefused; time.Sleep(2 * time.Millisecond) {
		results, err := session.GetMany(r.t.Context(), keys)
		require.NoError(r.t, err)
		isRefused = false
		for i, result := range results {
			isRefused = isRefused || result.Err != nil
			if result.Err == nil {
				require.Equal(r.t, expected[keys[i]], string(result.Value), "%s: key=%s", name, keys[i])
			} else {
				require.Less(r.t, time.Since(endedAt), pgtest.WaitTimeout, "%s: %v", name, result.Err)
				if refusedAt = time.Now(); refusal == nil || isLagRefusal(refusal) {
					refusal = result.Err
				}
			}
		}
	}
	servedAfter := time.Since(endedAt)
	if *isLong {
		time.Sleep(2 * time.Second)
	}
	time.Sleep(200 * time.Millisecond)
	closedAt := time.Now()
	window.Close()
	orderDelay, receiverDelay := stopProbes()
	observed, senders := window.Summarize(), stopTrace()
	r.t.Logf("%s: refused=%d of %d reads; orders visible within %s, and in pg_recvlogical within %s; the affected keys served after %s", name, observed.Reads.RefusedCount,
		observed.Reads.CountRequests(), workload.FormatDuration(orderDelay), workload.FormatDuration(receiverDelay), workload.FormatDuration(servedAfter))
	r.t.Logf("%s: the connectors' WAL senders lagged by at most%s", name, senders.describeSlots())
	isForced := r.writesOnlyUnmappedRows && isLagRefusal(refusal) && senders.isUnsent(endedAt, refusedAt.Add(-deliveryReserve))
	assert.True(r.t, mayRefuse || refusal == nil || isForced, "%s: %v", name, refusal)
	require.Positive(r.t, observed.Reads.FreshCount)
	ownReads := observed.FindSeries(workload.SeriesOwnRead)
	refusedCount := observed.Reads.RefusedCount + ownReads.RefusedCount
	if r.writesOnlyUnmappedRows {
		refusedCount -= r.countForcedRefusals(senders, closedAt)
	}
	assert.Zero(r.t, refusedCount, "%s:\n%s", name, observed.FormatTable())
}

// startOrderProbes inserts an order every 50 ms. stop returns the longest time from such a commit until a read without
// a floor had it, and until pg_recvlogical had it. Once reads are refused, the first lasts until they no longer are.
func (r *migrationRun) startOrderProbes() (stop func() (orderDelay, receiverDelay time.Duration)) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var probes sync.WaitGroup
	var mutex sync.Mutex
	var orderDelay, receiverDelay time.Duration
	runProbe := func() {
		id := newProbeID()
		_, err := r.pool.Exec(r.t.Context(), "INSERT INTO "+r.database.Name+".order VALUES ($1, '{}', 0)", id)
		acknowledgedAt := time.Now()
		for ; assert.NoError(r.t, err) && assert.Less(r.t, time.Since(acknowledgedAt), pgtest.WaitTimeout); time.Sleep(5 * time.Millisecond) {
			if result, _ := r.client.NewSession().Get(r.t.Context(), "order:"+id); result.Found {
				break
			}
		}
		visibleAfter, receivedAfter := time.Since(acknowledgedAt), r.receiver.measureDelay(id, acknowledgedAt)
		mutex.Lock()
		defer mutex.Unlock()
		orderDelay, receiverDelay = max(orderDelay, visibleAfter), max(receiverDelay, receivedAfter)
	}
	probes.Go(func() {
		for watch.Sleep(ctx, 50*time.Millisecond) {
			probes.Go(runProbe)
		}
	})
	return func() (time.Duration, time.Duration) {
		cancel()
		probes.Wait()
		return orderDelay, receiverDelay
	}
}
