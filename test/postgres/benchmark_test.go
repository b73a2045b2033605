package postgres

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

var (
	duration           = flag.Duration("duration", 10*time.Second, "measured time of each run of BenchmarkSources")
	roundCount         = flag.Int("rounds", 3, "runs of each source, which alternate")
	rowRate            = flag.Int("row-rate", 30_000, "changed rows per second")
	rowsPerTransaction = flag.Int("rows-per-transaction", 10, "rows that each transaction changes")
	readRate           = flag.Float64("read-rate", 20_000, "read requests per second, of 10 keys on average")
	hasStandbys        = flag.Bool("standbys", true, "give the primary two synchronous standbys")
	extraSettings      = flag.String("settings", "", "further server settings, as name=value,name=value")

	pgbenchRate = regexp.MustCompile(`tps = ([0-9.]+)`)
)

const (
	warmUp = 2 * time.Second
	// cacheWarmUp lowers the miss ratio from 10% to 3%, so that the rounds are comparable.
	cacheWarmUp   = 10 * time.Second
	probeInterval = 10 * time.Millisecond
)

// source is a cluster with a loaded catalog, and the writers of its kind of source.
type source struct {
	name    string
	cluster *localcluster.Cluster
	driver  *workload.Driver
	client  *freshpath.Client
	// receiver is nil on the embedded source.
	receiver *receiver
	// writePrice commits one price, and raises the floor of session unless that is nil.
	writePrice func(session *freshpath.Session, id string, value []byte) error
	// changeRows offers rowRate until the duration has passed, and returns the achieved rate.
	changeRows func(time.Duration) float64
}

// BenchmarkSources offers the same reads and the same price changes to both sources. Run it with -benchtime 1x.
func BenchmarkSources(b *testing.B) {
	defer workload.RelaxGarbageCollector()()
	executable, catalog := testcluster.BuildExecutable(b), workload.NewCatalog(200_000, 20)
	sources := []*source{startPostgresSource(b, executable, catalog), startEmbeddedSource(b, executable, catalog)}
	var readers sync.WaitGroup
	for _, s := range sources {
		readers.Go(func() { s.driver.RunDuring(b.Context(), func(context.Context) { time.Sleep(cacheWarmUp) }) })
	}
	readers.Wait()
	for range *roundCount {
		for i, s := range sources {
			b.Run(s.name, func(b *testing.B) { s.measure(b, sources[1-i]) })
		}
	}
}

// BenchmarkConnector tells the database's limit from the connectors'. It alternates pgbench with the whole
// read path, and pgbench with the connectors killed. Run it with -benchtime 1x.
func BenchmarkConnector(b *testing.B) {
	defer workload.RelaxGarbageCollector()()
	s := startPostgresSource(b, testcluster.BuildExecutable(b), workload.NewCatalog(200_000, 20))
	for range *roundCount {
		b.Run("streaming", func(b *testing.B) { s.measure(b) })
		b.Run("killed", s.measureCatchUp)
	}
}

// measureCatchUp reports the writers' rate without source nodes, and the rate at which that backlog
// reaches a cache, counted from their restart.
func (s *source) measureCatchUp(b *testing.B) {
	injectFault := func(kind localcluster.ActionKind) {
		_, err := s.cluster.InjectFault(b.Context(), localcluster.Action{Kind: kind, Nodes: "source"})
		require.NoError(b, err)
	}
	injectFault(localcluster.ActionKill)
	achievedRate := s.changeRows(warmUp + *duration)
	restartedAt := time.Now()
	injectFault(localcluster.ActionRestart)
	s.measureProbe(b, false)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(achievedRate, "rows/s")
	b.ReportMetric(achievedRate*(warmUp+*duration).Seconds()/time.Since(restartedAt).Seconds(), "catch-up-rows/s")
	for _, connector := range s.cluster.GetManifest().SelectNodes("source", "") {
		waitUntilReady(b, connector.HTTPAddress)
	}
}

var benchmarkShape = localcluster.Shape{Sources: 3, Regions: 1, Shards: 1, Replicas: 2, Views: 1, Caches: 2}

func (s *source) connect(b *testing.B, cluster *localcluster.Cluster, options workload.Options, wrapStore func(workload.Store) workload.Store) {
	disconnect, err := workload.NewLocalTarget(cluster.GetManifest()).Connect(b.Context(), &options, 0)
	require.NoError(b, err)
	b.Cleanup(disconnect)
	s.cluster = cluster
	options.Store, options.Rates = wrapStore(options.Store), workload.Rates{Reads: *readRate}
	s.driver, err = workload.New(options)
	require.NoError(b, err)
	require.NoError(b, s.driver.LoadCatalog(b.Context()))
	s.client = dialCluster(b, cluster)
}

func startPostgresSource(b *testing.B, executable string, catalog workload.Catalog) *source {
	settings := append([]string{"fsync = on", "shared_buffers = 1GB", "max_wal_size = 8GB", "max_connections = 300"}, strings.Split(*extraSettings, ",")...)
	var servers []*pgtest.Server
	if *hasStandbys {
		servers = pgtest.StartReplicatedServers(b, settings...)
	} else {
		servers = append(servers, pgtest.StartServer(b, append(settings, pgtest.ConnectorSettings...)...))
	}
	url := pgtest.FormatURL(servers[0])
	database, pool := createDatabase(b, servers[0], benchmarkShape.Sources)
	s := &source{name: "postgres"}
	s.connect(b, startCluster(b, executable, benchmarkShape, database.Config, url), workload.Options{Config: database.Config, Catalog: catalog},
		func(clients workload.Store) workload.Store { return database.WrapStore(clients, time.Minute) })
	servers[0].Execute("VACUUM ANALYZE")
	s.receiver = startReceiver(b, servers[0], database.Name)
	s.writePrice = func(session *freshpath.Session, id string, value []byte) error {
		var floor uint64
		_, err := pool.Exec(b.Context(), "INSERT INTO "+database.Name+".price VALUES ($1, $2, 0) ON CONFLICT (id) DO UPDATE SET value = $2", id, value)
		if err == nil && session != nil {
			err = pool.QueryRow(b.Context(), "SELECT "+database.Name+".get_floor()").Scan(&floor)
			err = errors.Join(err, session.RaiseFloor("prices", floor))
		}
		return err
	}
	// pgbench takes a colon for the start of a variable, even in a string.
	script := fmt.Sprintf(`\set store random(0, %d)
		\set item random(0, %d)
		UPDATE %s.price SET value = convert_to(format('{"cents"%%s%%s}', chr(58), random(49, 2048)), 'UTF8')
		WHERE id = ANY (ARRAY(SELECT format('{s%%s}%%ssku%%s', :store::integer, chr(58), i) FROM generate_series(:item::integer, :item::integer + %d) AS i));`,
		catalog.StoreCount-1, catalog.ItemCount-*rowsPerTransaction, database.Name, *rowsPerTransaction-1)
	s.changeRows = func(duration time.Duration) float64 {
		command := exec.Command("pgbench", "--no-vacuum", "--protocol=prepared", "--client=160", "--jobs=4", "--file=-",
			fmt.Sprintf("--rate=%d", *rowRate / *rowsPerTransaction), fmt.Sprintf("--time=%.0f", duration.Seconds()), url+"&options=-cplan_cache_mode%3Dforce_generic_plan")
		command.Stdin = strings.NewReader(script)
		output, err := command.CombinedOutput()
		if !assert.NoError(b, err, "%s", output) {
			return 0
		}
		transactionRate, _ := strconv.ParseFloat(string(pgbenchRate.FindSubmatch(output)[1]), 64)
		return transactionRate * float64(*rowsPerTransaction)
	}
	return s
}

func startEmbeddedSource(b *testing.B, executable string, catalog workload.Catalog) *source {
	s := &source{name: "embedded"}
	s.connect(b, startCluster(b, executable, benchmarkShape, config.Default(), ""), workload.Options{Config: config.Default(), Catalog: catalog},
		func(clients workload.Store) workload.Store { return clients })
	s.writePrice = func(session *freshpath.Session, id string, value []byte) error {
		if session == nil {
			session = s.client.NewSession()
		}
		_, err := session.Commit(b.Context(), freshpath.Set("price:"+id, value))
		return err
	}
	s.changeRows = func(duration time.Duration) float64 {
		var rowCount atomic.Int64
		startedAt := time.Now()
		runAtInterval(duration, time.Second*time.Duration(*rowsPerTransaction)/time.Duration(*rowRate), func(int) {
			store, first := rand.IntN(catalog.StoreCount), rand.IntN(catalog.ItemCount-*rowsPerTransaction+1)
			var operations []freshpath.Operation
			for i := range *rowsPerTransaction {
				operations = append(operations, freshpath.Set(fmt.Sprintf("price:{s%d}:sku%d", store, first+i), fmt.Appendf(nil, `{"cents":%d}`, 49+rand.IntN(2000))))
			}
			if _, err := s.client.NewSession().Commit(b.Context(), operations...); err == nil {
				rowCount.Add(int64(*rowsPerTransaction))
			}
		})
		return float64(rowCount.Load()) / time.Since(startedAt).Seconds()
	}
	return s
}

// runAtInterval starts each call on schedule, whether or not earlier ones have returned.
func runAtInterval(duration, interval time.Duration, run func(callIndex int)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for i, startedAt := 0, time.Now(); time.Duration(i)*interval < duration; i++ {
		time.Sleep(time.Until(startedAt.Add(time.Duration(i) * interval)))
		calls.Go(func() { run(i) })
	}
}

// measureProbe returns, by name, a commit's latency, and the time from its acknowledgement until a read returns its row, whose
// absence is cached. Without a floor it polls each millisecond. With one, the first answer must hold the row.
func (s *source) measureProbe(b *testing.B, hasFloor bool) map[string]time.Duration {
	id, reader := newProbeID(), s.client.NewSession()
	_, _ = reader.Get(b.Context(), "price:"+id)
	writer := reader
	if !hasFloor {
		writer = nil
	}
	sentAt := time.Now()
	err := s.writePrice(writer, id, []byte(`{"cents":1}`))
	acknowledgedAt := time.Now()
	for ; assert.NoError(b, err) && time.Since(acknowledgedAt) < pgtest.WaitTimeout; time.Sleep(time.Millisecond) {
		result, err := reader.Get(b.Context(), "price:"+id)
		if result.Found {
			break
		}
		assert.False(b, hasFloor && err == nil, "a session missed its own write of id=%s", id)
	}
	name := "visible"
	if hasFloor {
		name = "own-write"
	}
	latencies := map[string]time.Duration{"commit": acknowledgedAt.Sub(sentAt), name: time.Since(acknowledgedAt)}
	if s.receiver != nil {
		latencies["pg_recvlogical"] = s.receiver.measureDelay(id, acknowledgedAt)
	}
	return latencies
}

// measure keeps the writers of others running too, so that both sources' reads share the machine with the same load.
func (s *source) measure(b *testing.B, others ...*source) {
	var achievedRate float64
	var reads workload.Series
	var mutex sync.Mutex
	latencies := map[string][]time.Duration{}
	s.driver.RunDuring(b.Context(), func(context.Context) {
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() { achievedRate = s.changeRows(warmUp + *duration) })
		for _, other := range others {
			writer.Go(func() { other.changeRows(warmUp + *duration) })
		}
		time.Sleep(warmUp)
		before, window := s.sampleSources(b), s.driver.OpenWindow()
		runAtInterval(*duration, probeInterval, func(i int) {
			measured := s.measureProbe(b, i%2 == 1)
			mutex.Lock()
			defer mutex.Unlock()
			for name, latency := range measured {
				latencies[name] = append(latencies[name], latency)
			}
		})
		window.Close()
		reads = window.Summarize().Reads
		s.sampleSources(b).reportSince(b, before)
	})
	reportMilliseconds := func(name string, latency time.Duration) { b.ReportMetric(latency.Seconds()*1000, name+"-ms") }
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(achievedRate, "rows/s")
	b.ReportMetric(100*reads.ComputeShare(reads.FreshCount), "fresh-%")
	reportMilliseconds("read-p50", reads.P50)
	reportMilliseconds("read-p99", reads.P99)
	for name, unsorted := range latencies {
		sorted := slices.Sorted(slices.Values(unsorted))
		reportMilliseconds(name+"-p50", sorted[len(sorted)/2])
		reportMilliseconds(name+"-p99", sorted[len(sorted)*99/100])
	}
}
