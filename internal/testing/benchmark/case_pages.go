package benchmark

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

func init() {
	registerCase("pages", "First pages of aisles per server CPU second, against Valkey and PostgreSQL.", &pagesCase{})
}

// aisleConfiguration orders the rows of each aisle by their price, which is not the order of their keys.
const aisleConfiguration = `
paths: {prices: {tables: [price, aisle], budget: 5s, policy: escalate}}
views:
  aisle:
    members: {row: {cents: number}}
    from: price:{<store>}:<aisle>:<sku>
    key: aisle:{<store>}:<aisle>
    order_by: [{by: row.cents}]
`

const aislesPerStore = 10

type pagesCase struct {
	Aisles      int      `default:"100" help:"Aisles, ten to a store."`
	AisleRows   int      `default:"1500" help:"Rows of each aisle."`
	ValueBytes  int      `default:"100" help:"Size of each value."`
	PageRows    []int    `default:"24" help:"Rows of a page."`
	Connections int      `default:"64" help:"Connections, each with one page in flight."`
	Interfaces  []string `default:"frange,go,http" enum:"frange,go,http" help:"Interfaces of freshpath."`
}

// pageFunction reads the first rowCount rows of an aisle, and passes their values to visit.
type pageFunction func(aisle uint32, rowCount int, visit func(value []byte)) error

// pageContender is an interface with its server. connect returns a function that works until ctx ends.
type pageContender struct {
	name    string
	server  *server
	connect func(ctx context.Context) (pageFunction, error)
}

func appendAisle(buffer []byte, table string, aisle uint32) []byte {
	buffer = strconv.AppendUint(append(append(buffer, table...), ":{s"...), uint64(aisle/aislesPerStore), 10)
	return strconv.AppendUint(append(buffer, "}:a"...), uint64(aisle), 10)
}

// formatRow returns the row with rank, which is also its price.
func (c *pagesCase) formatRow(aisle uint32, rank int) (key string, value []byte) {
	key = fmt.Sprintf("%s:sku%d", appendAisle(nil, "price", aisle), rank*scatterPrime%c.AisleRows)
	value = fmt.Appendf(nil, `{"aisle":%d,"cents":%d,"name":"`, aisle, rank)
	return key, append(append(value, padding[:max(0, c.ValueBytes-len(value)-len(`"}`))]...), `"}`...)
}

// Run implements Case.
func (c *pagesCase) Run(ctx context.Context, h *Harness) error {
	contenders, err := c.startContenders(ctx, h)
	if err != nil {
		return err
	}
	aisles, expected := newTrace("zipf", c.Aisles), make([][]string, c.Aisles)
	for aisle := range expected {
		for rank := range c.AisleRows {
			_, value := c.formatRow(uint32(aisle), rank)
			expected[aisle] = append(expected[aisle], string(value))
		}
	}
	h.printHeader(fmt.Sprintf("Pages, median (range): %d aisles of %d rows of %d B", c.Aisles, c.AisleRows, c.ValueBytes),
		"rows", "interface", "per server CPU second", "ratio to Valkey", "ratio to PostgreSQL", "client µs")
	for _, rowCount := range c.PageRows {
		clientTimes := make([]series, len(contenders))
		results, err := h.runAlternately(len(contenders), func(i int) (float64, error) {
			result, err := c.measurePages(ctx, h, contenders[i], aisles, expected, min(rowCount, c.AisleRows))
			clientTimes[i] = append(clientTimes[i], 1e6*result.generatorCores/result.perSecond)
			return result.perCPUSecond, err
		})
		if err != nil {
			return err
		}
		for i, measured := range contenders {
			h.printRow(strconv.Itoa(rowCount), measured.name, results[i].format(1, 0),
				results[i].divideBy(results[0]).format(1, 2),
				results[i].divideBy(results[1]).format(1, 1), clientTimes[i].format(1, 1))
		}
	}
	return nil
}

func (c *pagesCase) measurePages(
	ctx context.Context, h *Harness, measured pageContender, aisles trace, expected [][]string, rowCount int,
) (throughput, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	readers, ctx := errgroup.WithContext(ctx)
	var pageCount atomic.Int64
	var isStopped atomic.Bool
	for range c.Connections {
		readPage, err := measured.connect(ctx)
		if err != nil {
			return throughput{}, err
		}
		readers.Go(func() error {
			var remaining []string
			var wrongCount int
			visit := func(value []byte) {
				if len(remaining) == 0 || string(value) != remaining[0] {
					wrongCount++
				}
				remaining = remaining[min(1, len(remaining)):]
			}
			for ; !isStopped.Load(); pageCount.Add(1) {
				aisle := aisles.drawKeys(1)[0]
				remaining = expected[aisle][:rowCount]
				if err := readPage(aisle, rowCount, visit); err != nil || wrongCount+len(remaining) > 0 {
					return cmp.Or(err, fmt.Errorf("aisle=%d: wrong_count=%d missing_count=%d", aisle, wrongCount, len(remaining)))
				}
			}
			return nil
		})
	}
	// A cache loads its partitions meanwhile.
	watch.Sleep(ctx, time.Second)
	result, err := h.measureThroughput(ctx, measured.server, fmt.Sprint(measured.name, "-", rowCount), pageCount.Load)
	isStopped.Store(true)
	if err = cmp.Or(readers.Wait(), err); err != nil {
		err = fmt.Errorf("%s: %w", measured.name, err)
	}
	return result, err
}

// startContenders returns Valkey first, and then PostgreSQL. All servers run on one core.
func (c *pagesCase) startContenders(ctx context.Context, h *Harness) ([]pageContender, error) {
	plan, err := h.planCores(1)
	if err != nil {
		return nil, err
	}
	valkey, err := h.startPeer(ctx, "valkey", plan.server)
	if err != nil {
		return nil, err
	}
	postgres, err := h.startPostgres(ctx, plan.server)
	if err != nil {
		return nil, err
	}
	shape := localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 1}
	cluster, err := h.startCluster(ctx, shape, aisleConfiguration, plan)
	if err != nil {
		return nil, err
	}
	node := cluster.GetManifest().SelectNodes(topology.RoleCache, "")[0]
	cache := &server{name: nameFreshpath, pid: node.PID, address: node.RESPAddress, httpAddress: node.HTTPAddress}
	client, err := freshpath.Dial(ctx, freshpath.Options{Addresses: []string{cache.address}})
	if err != nil {
		return nil, err
	}
	h.addCleanup(func() { _ = client.Close() })
	contenders := []pageContender{
		{"ZRANGE+MGET", valkey, newSocketContender(valkey, valkey.address, (*connection).readSortedSet)},
		{"SELECT", postgres, postgres.connectPageQuery},
	}
	for _, name := range c.Interfaces {
		contenders = append(contenders, map[string]pageContender{
			"frange": {"FRANGE", cache, newSocketContender(cache, cache.address, (*connection).readFRange)},
			"http":   {"HTTP", cache, newSocketContender(cache, cache.httpAddress, (*connection).readHTTPPage)},
			"go":     {"GetRange", cache, newClientContender(client)},
		}[name])
	}
	return contenders, cmp.Or(c.loadFreshpath(ctx, client), c.loadValkey(ctx, valkey), c.loadPostgres(ctx, postgres))
}

func (c *pagesCase) loadFreshpath(ctx context.Context, client *freshpath.Client) error {
	session := client.NewSession()
	for aisle := range uint32(c.Aisles) {
		var operations []freshpath.Operation
		for rank := range c.AisleRows {
			operations = append(operations, freshpath.Set(c.formatRow(aisle, rank)))
		}
		if _, err := session.Commit(ctx, operations...); err != nil {
			return err
		}
	}
	// The session's floor makes a read fail until the view has every row.
	for deadline := time.Now().Add(time.Minute); ; watch.Sleep(ctx, 100*time.Millisecond) {
		if _, err := session.GetRange(ctx, "aisle:{s0}:a0"); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (c *pagesCase) loadValkey(ctx context.Context, valkey *server) error {
	loader, err := valkey.dialConnection(ctx, valkey.address, maxReadBufferBytes)
	for aisle := uint32(0); aisle < uint32(c.Aisles) && err == nil; aisle++ {
		set, add := []string{"MSET"}, []string{"ZADD", string(appendAisle(nil, "aisle", aisle))}
		for rank := range c.AisleRows {
			key, value := c.formatRow(aisle, rank)
			set, add = append(set, key, string(value)), append(add, strconv.Itoa(rank), key)
		}
		_, writeErr := loader.Write(appendCommand(appendCommand(nil, set...), add...))
		err = cmp.Or(writeErr, loader.expectLine("+OK"), loader.expectLine(fmt.Sprint(":", c.AisleRows)))
	}
	return err
}

// loadPostgres builds a covering index, so that the query reads no heap page.
func (c *pagesCase) loadPostgres(ctx context.Context, postgres *server) error {
	conn, err := pgx.Connect(ctx, postgres.address)
	if err != nil {
		return err
	}
	execute := func(sql string) error {
		_, err := conn.Exec(ctx, sql)
		return err
	}
	createErr := execute("CREATE TABLE price (key text PRIMARY KEY, aisle integer, cents integer, value bytea)")
	_, copyErr := conn.CopyFrom(ctx, pgx.Identifier{"price"}, []string{"key", "aisle", "cents", "value"},
		pgx.CopyFromSlice(c.Aisles*c.AisleRows, func(i int) ([]any, error) {
			key, value := c.formatRow(uint32(i/c.AisleRows), i%c.AisleRows)
			return []any{key, i / c.AisleRows, i % c.AisleRows, value}, nil
		}))
	return cmp.Or(createErr, copyErr, execute("CREATE INDEX ON price (aisle, cents, key) INCLUDE (value)"),
		execute("VACUUM ANALYZE"), conn.Close(ctx))
}
