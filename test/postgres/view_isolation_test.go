package postgres

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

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

// isolationConfig takes further paths, and further views and sections.
const isolationConfig = mixPaths + `
  products: {tables: [product], budget: 5s, policy: escalate}
  listings: {tables: [listing], budget: 5s, policy: refuse}
  totals:   {tables: [total], budget: 5s, policy: refuse}
  %s
views:
  listing:
    from: "price:{<store>}:<sku>"
    join: {product: "product:<row.product>"}
    members: {row: {optional product: any, optional cents: any}, product: {optional rate: any}}
    where: row.product != null
    key: "listing:{<store>}:<sku>"
    select: {product: row.product, cents: row.cents * product.rate}
  total: {from: "listing:{<store>}:<sku>", key: "total:{<store>}:<row.product>", aggregate: {cents: sum(row.cents)}}
  %s
`

const (
	feedStoreCount = 100
	// unrelatedDivisor is the ratio of the prices of the changed product to those of the other.
	unrelatedDivisor      = 100
	bulkTransactionLength = 2000
)

var baseTablePaths = []string{"order_status", "prices", "stock_levels", "recommendations"}

// isolationRun is the Betterfield mix beside two views in which one product is joined to priceCount prices.
type isolationRun struct {
	t          *testing.T
	executable string
	cluster    *localcluster.Cluster
	driver     *workload.Driver
	client     *freshpath.Client
	// mappings is the section `postgres`, or empty.
	mappings   string
	priceCount int
	// commitRows sets the rows ids of table to value in one transaction, which session then reads.
	commitRows func(session *freshpath.Session, table string, ids []string, value string)
}

// TestViewIsolation requires that a large fan-out, a view that exceeds the memory limit and a dead builder cause no
// refusal of an unaffected key, on either source. With -long the fan-out has 1 million rows.
func TestViewIsolation(t *testing.T) {
	executable := testcluster.BuildExecutable(t)
	for _, sourceName := range []string{"embedded", "postgres"} {
		t.Run(sourceName, func(t *testing.T) {
			r, rates := &isolationRun{t: t, executable: executable, priceCount: 10_000}, workload.Rates{Reads: 400, Writes: 40}
			if *isLong {
				r.priceCount, rates = 1_000_000, workload.Rates{Reads: 2000, Writes: 300}
			}
			shape := localcluster.Shape{Sources: 1, Regions: 1, Shards: 2, Replicas: 1, Views: 1, Caches: 1, Gateways: *gatewayCount}
			var database *sqlstore.Database
			if sourceName == "postgres" {
				database = r.startOnPostgres(shape)
			} else {
				r.startOnEmbeddedSource(shape)
			}
			var checkHistory func()
			r.driver, checkHistory = startWorkload(t, r.cluster, database, workload.NewCatalog(4000, 4), rates)
			r.client = dialCluster(t, r.cluster)
			r.loadProducts()
			summary := r.driver.RunDuring(t.Context(), func(context.Context) {
				for rate := 2; rate <= 4; rate++ {
					r.runBesideViewReads(fmt.Sprint("one product joined to ", r.priceCount, " prices"), func() { r.changeProduct(rate) })
				}
				r.runBesideViewReads("a new view above builder.max_memory", r.exceedMemoryLimit)
				r.writeWithoutBuilder()
			})
			t.Logf("\n%s", summary.FormatTable())
			checkHistory()
		})
	}
}

func (r *isolationRun) formatConfig(paths, suffix string) string {
	return r.mappings + fmt.Sprintf(isolationConfig, paths, suffix)
}

func (r *isolationRun) startOnEmbeddedSource(shape localcluster.Shape) {
	cfg, err := config.Parse("config.yaml", []byte(r.formatConfig("", "")))
	require.NoError(r.t, err)
	r.cluster = startCluster(r.t, r.executable, shape, cfg, "")
	r.commitRows = func(session *freshpath.Session, table string, ids []string, value string) {
		var operations []freshpath.Operation
		for _, id := range ids {
			operations = append(operations, freshpath.Set(table+":"+id, []byte(value)))
		}
		_, err := session.Commit(r.t.Context(), operations...)
		require.NoError(r.t, err)
	}
}

func (r *isolationRun) startOnPostgres(shape localcluster.Shape) *sqlstore.Database {
	server := pgtest.StartServer(r.t, pgtest.ConnectorSettings...)
	database, pool := createDatabase(r.t, server, shape.Sources)
	server.Execute(fmt.Sprintf("CREATE TABLE %[1]s.product (LIKE %[1]s.price INCLUDING ALL)", database.Name))
	r.mappings = database.Config.Text + "    - {from: " + database.Name + ".product, key: 'product:id', value: value}"
	cfg := prepareDatabase(r.t, server, r.formatConfig("", ""))
	r.cluster = startCluster(r.t, r.executable, shape, cfg, pgtest.FormatURL(server))
	r.commitRows = func(session *freshpath.Session, table string, ids []string, value string) {
		_, err := pool.Exec(r.t.Context(), "INSERT INTO "+database.Name+"."+table+" SELECT unnest($1::text[]), $2, 0 ON CONFLICT (id) DO UPDATE SET value = $2", ids, []byte(value))
		require.NoError(r.t, err)
		var floor uint64
		require.NoError(r.t, pool.QueryRow(r.t.Context(), "SELECT "+database.Name+".get_floor()").Scan(&floor))
		require.NoError(r.t, session.RaiseFloor(cfg.FindTable([]byte(table)).Path.Name, floor))
	}
	return database
}

func formatRowID(label string, rowIndex int) string {
	return fmt.Sprintf("{feed%d}:%s%d", rowIndex%feedStoreCount, label, rowIndex)
}

// writeBulkRows returns the time until the last row was read.
func (r *isolationRun) writeBulkRows(session *freshpath.Session, table, label string, rowCount int, value string) time.Duration {
	startedAt, ids := time.Now(), make([]string, rowCount)
	for i := range ids {
		ids[i] = formatRowID(label, i)
	}
	for chunk := range slices.Chunk(ids, bulkTransactionLength) {
		r.commitRows(session, table, chunk, value)
	}
	r.waitForValue(session, table+":"+ids[rowCount-1], value)
	return time.Since(startedAt)
}

// waitForValue requires that the first answer for key is expected.
func (r *isolationRun) waitForValue(session *freshpath.Session, key, expected string) {
	poller.WaitUntil(r.t, key+" was answered", func() bool {
		result, err := session.Get(r.t.Context(), key)
		if err == nil {
			require.Equal(r.t, expected, string(result.Value), "key=%s", key)
		}
		return err == nil
	})
}

func (r *isolationRun) loadProducts() {
	session := r.client.NewSession()
	r.commitRows(session, "product", []string{"changed", "unrelated"}, `{"rate":1}`)
	r.writeBulkRows(session, "price", "unrelated", r.priceCount/unrelatedDivisor, `{"cents":1,"product":"unrelated"}`)
	r.writeBulkRows(session, "price", "changed", r.priceCount, `{"cents":1,"product":"changed"}`)
	r.waitForRate(session, 1)
}

// listViewRows returns the listing of one of the priceCount prices of product, and the total of its store.
func listViewRows(product string, priceCount, priceIndex, rate int) map[string]string {
	return map[string]string{
		"listing:" + formatRowID(product, priceIndex):                        fmt.Sprintf(`{"product":%q,"cents":%d}`, product, rate),
		fmt.Sprintf("total:{feed%d}:%s", priceIndex%feedStoreCount, product): fmt.Sprintf(`{"cents":%d}`, rate*priceCount/feedStoreCount),
	}
}

// waitForRate reads enough stores to reach every shard.
func (r *isolationRun) waitForRate(session *freshpath.Session, rate int) {
	for priceIndex := range 10 {
		for key, expected := range listViewRows("changed", r.priceCount, priceIndex, rate) {
			r.waitForValue(session, key, expected)
		}
	}
}

func (r *isolationRun) changeProduct(rate int) {
	session := r.client.NewSession()
	r.commitRows(session, "product", []string{"changed"}, fmt.Sprintf(`{"rate":%d}`, rate))
	r.waitForRate(session, rate)
}

// runBesideViewReads requires that no read of the mix, or of the other product's rows in the views, is refused during
// run. Most of those listings are not cached, and so are read from the builder.
func (r *isolationRun) runBesideViewReads(name string, run func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var reader sync.WaitGroup
	defer reader.Wait()
	defer cancel()
	var readCount int
	var refusals []error
	var maxAge, maxLatency time.Duration
	reader.Go(func() {
		for unrelatedCount := r.priceCount / unrelatedDivisor; watch.Sleep(ctx, 5*time.Millisecond); {
			for key, expected := range listViewRows("unrelated", unrelatedCount, rand.IntN(unrelatedCount), 1) {
				sentAt := time.Now()
				result, err := r.client.NewSession().Get(r.t.Context(), key)
				readCount, maxAge, maxLatency = readCount+1, max(maxAge, result.Age), max(maxLatency, time.Since(sentAt))
				if err != nil {
					refusals = append(refusals, err)
				} else {
					assert.Equal(r.t, expected, string(result.Value), "key=%s", key)
				}
			}
		}
	})
	window, startedAt := r.driver.OpenWindow(), time.Now()
	run()
	elapsed := time.Since(startedAt)
	time.Sleep(500 * time.Millisecond)
	window.Close()
	cancel()
	reader.Wait()
	observed := window.Summarize()
	r.t.Logf("%s: took %s; refused=%d of %d reads of the mix, and %d of %d of unrelated view keys, with max_age=%s and max_latency=%s", name, workload.FormatDuration(elapsed),
		observed.Reads.RefusedCount, observed.Reads.CountRequests(), len(refusals), readCount, workload.FormatDuration(maxAge), workload.FormatDuration(maxLatency))
	require.Positive(r.t, min(observed.Reads.FreshCount, int64(readCount)))
	assert.Zero(r.t, observed.Reads.RefusedCount, "%s:\n%s", name, observed.FormatTable())
	assert.NoError(r.t, cmp.Or(refusals...), name)
}

func (r *isolationRun) exceedMemoryLimit() {
	// A view needs more than maxFreeBytes to move to disk.
	const outputRowBytes, maxFreeBytes = 2000, 8 << 20
	builder := r.cluster.GetManifest().SelectNodes("view", "")[0]
	sumMetric := func(name string) int {
		sums, err := workload.ScrapeMetrics(r.t.Context(), http.DefaultClient, builder.HTTPAddress, name)
		require.NoError(r.t, err)
		return int(sums[name])
	}
	applyConfig(r.t, r.executable, r.cluster, r.formatConfig("padded: {tables: [padded], budget: 5s, policy: refuse}", fmt.Sprintf(
		`padded: {from: "price:{<store>}:<sku>", key: "padded:<sku>:{<store>}", select: '"%s"'}`+"\nbuilder: {max_memory: %dB}",
		strings.Repeat("x", outputRowBytes),
		sumMetric("freshpath_view_memory_bytes")+min(r.priceCount*outputRowBytes/8, maxFreeBytes))))
	poller.WaitUntil(r.t, "one view was stopped", func() bool { return sumMetric("freshpath_view_out_of_memory") == 1 })
	poller.WaitUntil(r.t, "the refusal named its cause", func() bool {
		_, err := r.client.NewSession().Get(r.t.Context(), "padded:changed0:{feed0}")
		require.Error(r.t, err)
		return strings.Contains(err.Error(), "builder.max_memory")
	})
}

// writeWithoutBuilder times the same bulk write to a table without views before and after the kill of the only builder.
func (r *isolationRun) writeWithoutBuilder() {
	rowCount := r.priceCount / 5
	window := r.driver.OpenWindow()
	withBuilder := r.writeBulkRows(r.client.NewSession(), "rec", "before", rowCount, "[1]")
	_, err := r.cluster.InjectFault(r.t.Context(), localcluster.Action{Kind: localcluster.ActionKill, Nodes: "view"})
	require.NoError(r.t, err)
	// The streams of the views must be past the tightest budget.
	time.Sleep(2 * time.Second)
	withoutBuilder := r.writeBulkRows(r.client.NewSession(), "rec", "after", rowCount, "[1]")
	window.Close()
	observed := window.Summarize()
	var refusedCount, requestCount int64
	for _, path := range baseTablePaths {
		series := observed.FindSeries(path)
		refusedCount, requestCount = refusedCount+series.RefusedCount, requestCount+series.CountRequests()
	}
	r.t.Logf("a bulk write of %d rows: took %s with the builder, and %s without; refused=%d of %d reads of base tables", rowCount,
		workload.FormatDuration(withBuilder), workload.FormatDuration(withoutBuilder), refusedCount, requestCount)
	require.Positive(r.t, requestCount)
	assert.Zero(r.t, refusedCount, observed.FormatTable())
}
