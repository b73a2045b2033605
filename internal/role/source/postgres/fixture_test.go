package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	priceTable       = "CREATE TABLE prices (store_id text, sku text, cents integer, PRIMARY KEY (store_id, sku)); INSERT INTO prices VALUES ('s1', 'a', 100)"
	priceMapping     = `tables: [{from: prices, key: "price:{store_id}:sku", columns: [cents]}]`
	plainTable       = "CREATE TABLE prices (id integer PRIMARY KEY, cents integer); INSERT INTO prices VALUES (1, 100)"
	partitionedTable = `CREATE TABLE prices (id integer PRIMARY KEY, cents integer) PARTITION BY LIST (id);
		CREATE TABLE one PARTITION OF prices FOR VALUES IN (1); INSERT INTO prices VALUES (1, 100)`
	plainMapping = `tables: [{from: prices, key: "price:id", value: cents}]`
	// orderTable is the table that a test leaves unaffected.
	orderTable   = "; CREATE TABLE orders (id integer PRIMARY KEY, step integer); INSERT INTO orders VALUES (1, -1)"
	orderMapping = `{from: orders, key: "order:id", value: step}`
)

// fixture is a database with up to two connectors in this process.
type fixture struct {
	t         *testing.T
	server    *pgtest.Server
	url       string
	cfg       *config.Config
	settings  textSettings
	network   *simnet.Network
	placement *topology.Map
	disks     map[string]vfs.FS
	// volatileDisks holds the volatile file system for the next start of a connector. Without one its host has rebooted.
	volatileDisks map[string]vfs.FS
	// configureConnector, unless it is nil, is called before each connector runs.
	configureConnector func(*Connector)
	// clusterVersion is that of the next start of a connector. Zero selects the newest.
	clusterVersion version.Cluster
}

type runningConnector struct {
	*Connector
	f    *fixture
	stop func()
	// isCutOff makes new connections to the database fail. The peers still reach the connector.
	isCutOff atomic.Bool
	// refusedAddresses holds the addresses of those connections as keys.
	refusedAddresses sync.Map
	// redirectedPort, unless it is zero, receives the new connections to the database.
	redirectedPort atomic.Int64
}

// offsetClock jumps forward when offset grows, as the clock of a paused process does.
type offsetClock struct {
	clock.Clock
	offset atomic.Int64
}

func (c *offsetClock) Now() clock.Time { return c.Clock.Now().Add(time.Duration(c.offset.Load())) }

func (c *offsetClock) ReadWallTime() time.Time {
	return c.Clock.ReadWallTime().Add(time.Duration(c.offset.Load()))
}

type interceptingConn struct {
	net.Conn
	onWrite func(conn net.Conn, data []byte)
}

func (c interceptingConn) Write(data []byte) (int, error) {
	c.onWrite(c.Conn, data)
	return c.Conn.Write(data)
}

// interceptWrites calls onWrite before each write of c to its first host.
func interceptWrites(c *Connector, onWrite func(conn net.Conn, data []byte)) {
	dial := c.hosts[0].DialFunc
	c.hosts[0].DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return interceptingConn{Conn: conn, onWrite: onWrite}, nil
	}
}

// textSettings takes the row of the settings for the text of a configuration.
type textSettings struct {
	// newer replaces every other configuration. ownershipErr is the result of CheckOwnership.
	newer        *config.Config
	ownershipErr error
}

func (textSettings) ParseRow(row []byte) (*config.Config, error) { return config.Parse("row", row) }
func (s textSettings) CheckOwnership([]byte) error               { return s.ownershipErr }

func (s textSettings) MergeRow(row []byte) ([]byte, error) {
	if s.newer == nil || s.newer.Text == string(row) {
		return nil, nil
	}
	return []byte(s.newer.Text), nil
}

// applyConfig stores cfg as the cluster's settings.
func (f *fixture) applyConfig(cfg *config.Config) {
	f.server.Execute("INSERT INTO freshpath.system_rows VALUES ('settings', $text$" + cfg.Text + "$text$) ON CONFLICT (name) DO UPDATE SET value = excluded.value")
}

func parseConfig(t *testing.T, section string) *config.Config {
	var tables []string
	for _, match := range regexp.MustCompile(`key: "(\w+):`).FindAllStringSubmatch(section, -1) {
		tables = append(tables, match[1])
	}
	cfg, err := config.Parse("test.yaml", []byte("paths: {prices: {tables: ["+strings.Join(tables, ", ")+"], budget: 5s}}\npostgres: {"+section+"}"))
	require.NoError(t, err)
	return cfg
}

// newFixture runs schema and then the SQL that Check prints. Without servers it starts one.
func newFixture(t *testing.T, schema, section string, servers ...*pgtest.Server) *fixture {
	if len(servers) == 0 {
		servers = append(servers, pgtest.StartServer(t, pgtest.ConnectorSettings...))
	}
	f := &fixture{
		t: t, server: servers[0], url: pgtest.FormatURL(servers...), cfg: parseConfig(t, section), network: simnet.New(),
		disks: map[string]vfs.FS{}, volatileDisks: map[string]vfs.FS{},
		placement: &topology.Map{Nodes: []topology.Node{testenv.NewNode("a", topology.RoleSource), testenv.NewNode("b", topology.RoleSource)}},
	}
	f.server.Execute(schema)
	f.completeSetup()
	return f
}

func (f *fixture) completeSetup() {
	findings, err := Check(f.t.Context(), f.url, f.cfg, len(f.placement.Nodes))
	require.NoError(f.t, err)
	f.server.RunScript(catalog.FormatScript(findings))
}

// connect returns a connection to the database that has run sql, and closes when the test ends.
func (f *fixture) connect(sql string) *pgx.Conn {
	conn, err := pgx.Connect(f.t.Context(), f.url)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.PgConn().Conn().Close() })
	_, err = conn.Exec(f.t.Context(), sql)
	require.NoError(f.t, err)
	return conn
}

func (f *fixture) execute(conn *pgx.Conn, sql string) {
	f.t.Helper()
	_, err := conn.Exec(f.t.Context(), sql)
	require.NoError(f.t, err)
}

// waitUntilBlocking returns once another backend waits for a lock of conn.
func (f *fixture) waitUntilBlocking(conn *pgx.Conn) {
	f.t.Helper()
	f.server.WaitUntil(fmt.Sprintf("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE %d = ANY (pg_blocking_pids(pid)))", conn.PgConn().PID()))
}

func (f *fixture) startConnector(name string) *runningConnector {
	env := testenv.New(f.t, f.network.NewHost(name), f.placement, name, f.cfg)
	env.Endpoint = &wire.Endpoint{Network: env.Endpoint.Network, Self: env.Self}
	require.NoError(f.t, env.Endpoint.ClusterVersion.Activate("the test",
		cmp.Or(f.clusterVersion, version.Supported.Max)))
	env.Server = wire.NewServer(env.Endpoint)
	if f.disks[name] == nil {
		f.disks[name] = env.FileSystem
	}
	env.FileSystem = f.disks[name]
	env.VolatileFileSystem = cmp.Or(f.volatileDisks[name], env.VolatileFileSystem)
	env.Clock = &offsetClock{Clock: env.Clock}
	connector, err := Open(env, f.settings, f.url)
	require.NoError(f.t, err)
	c := &runningConnector{Connector: connector, f: f}
	for _, host := range connector.hosts {
		dial := host.DialFunc
		host.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			if c.isCutOff.Load() {
				c.refusedAddresses.Store(address, nil)
				return nil, errors.New("the connector is cut off")
			}
			if port := c.redirectedPort.Load(); port != 0 {
				address = fmt.Sprint("127.0.0.1:", port)
			}
			return dial(ctx, network, address)
		}
	}
	if f.configureConnector != nil {
		f.configureConnector(connector)
	}
	c.stop = testenv.Serve(f.t, env, connector.Run)
	return c
}

func (c *runningConnector) waitUntil(description string, isDone func() bool) {
	c.f.t.Helper()
	describeState := func() string { return fmt.Sprint("details=", c.GetDetails()) }
	testenv.Poller{Timeout: pgtest.WaitTimeout, Interval: 5 * time.Millisecond, DescribeState: describeState}.WaitUntil(c.f.t, description, isDone)
}

// waitUntilFresh waits for a watermark that covers every write acknowledged so far.
func (c *runningConnector) waitUntilFresh() *runningConnector {
	c.f.t.Helper()
	now := freshness.NewMoment(c.env.Clock.Now())
	c.waitUntil("a watermark", func() bool { return c.GetTracker().Load().Newest.Moment > now && c.GetWaitingFor() == "" })
	return c
}

func (c *runningConnector) checkConfig(previous, next *config.Config, isForced bool) error {
	_, err := c.CheckConfig(previous, next, isForced)
	return err
}

func (c *runningConnector) waitForFailure(expected string) {
	c.f.t.Helper()
	c.waitUntil(expected, func() bool { return strings.Contains(fmt.Sprint(c.GetDetails()["waiting_for"]), expected) })
}

// readRows returns the prices that the Store holds now, with their versions, and the cause for which they are not
// current.
func (c *runningConnector) readRows() (values map[string]string, versions map[string]freshness.CommitIndex, refusal string) {
	values, versions = map[string]string{}, map[string]freshness.CommitIndex{}
	status := tablestatus.Status{Cause: "no status"}
	// The status rows precede the prices.
	require.NoError(c.f.t, c.ScanRange(nil, nil, func(key, value []byte, version freshness.CommitIndex) bool {
		if table, _ := keyspace.CutTableStatusKey(key); string(table) == "price" {
			status = tablestatus.Decode(value)
		}
		row := status.ResolveRow(tablestatus.Row{Value: value, IsFound: true, Version: version})
		if row.IsFound && bytes.HasPrefix(key, []byte("price:")) {
			values[string(key)], versions[string(key)] = string(row.Value), row.Version
		}
		return true
	}))
	return values, versions, status.Cause
}

// listRows returns the first prices that are not refused.
func (c *runningConnector) listRows() (values map[string]string, versions map[string]freshness.CommitIndex) {
	c.f.t.Helper()
	c.waitUntil("the end of the refusal", func() bool {
		var refusal string
		values, versions, refusal = c.readRows()
		return refusal == ""
	})
	return values, versions
}

// requireRows compares the first rows that are served after the next watermark with pairs of keys and values.
func (c *runningConnector) requireRows(pairs ...string) {
	c.f.t.Helper()
	expected := map[string]string{}
	for i := 0; i < len(pairs); i += 2 {
		expected[pairs[i]] = pairs[i+1]
	}
	actual, _ := c.waitUntilFresh().listRows()
	require.Equal(c.f.t, expected, actual)
}

// requireRowsOfQuery is requireRows for the keys and values that sql selects. It reports only the first difference.
func (c *runningConnector) requireRowsOfQuery(sql string) {
	c.f.t.Helper()
	expected := pgtest.Query[map[string]string](c.f.server, "SELECT coalesce(json_object_agg(key, value), '{}') FROM ("+sql+") AS rows (key, value)")
	actual, _ := c.waitUntilFresh().listRows()
	for key, value := range expected {
		require.Equal(c.f.t, value, actual[key], "key=%s", key)
	}
	require.Equal(c.f.t, len(expected), len(actual))
}

// requireRefusal requires that the prices are refused at the next watermark.
func (c *runningConnector) requireRefusal(expected string) {
	c.f.t.Helper()
	_, _, refusal := c.waitUntilFresh().readRows()
	require.Contains(c.f.t, refusal, expected)
}

// requireNoRefusal requires that the stream continues from position, without a refusal of table.
func (c *runningConnector) requireNoRefusal(table string, position freshness.CommitIndex) {
	c.f.t.Helper()
	c.waitUntilFresh().visitChanges(position, func(next change.Change) {
		if name, _ := keyspace.CutTableStatusKey(next.Key); string(name) == table {
			require.Empty(c.f.t, tablestatus.Decode(next.Value).Cause)
		}
	})
}

func (c *runningConnector) visitChanges(position freshness.CommitIndex, visit func(change.Change)) {
	var changes change.Batch
	require.NoError(c.f.t, c.ReadChanges(position, func(segment change.Segment) bool {
		changes = (&change.Filter{Slots: keyspace.AllSlots}).AppendMatches(changes, segment.Changes, position)
		return true
	}))
	for next := range changes.All() {
		visit(next)
	}
}

// resumeFrom returns the error of a subscriber at position.
func (c *runningConnector) resumeFrom(position freshness.CommitIndex) error {
	return c.ReadChanges(position, func(change.Segment) bool { return false })
}

func (c *runningConnector) countLoads(origin string) int {
	return int(testutil.ToFloat64(c.metrics.loadCount.WithLabelValues(origin)))
}
