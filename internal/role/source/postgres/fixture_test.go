package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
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
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	priceTable   = "CREATE TABLE prices (store_id text, sku text, cents integer, PRIMARY KEY (store_id, sku)); INSERT INTO prices VALUES ('s1', 'a', 100)"
	priceMapping = `tables: [{from: prices, key: "price:{store_id}:sku", columns: [cents]}]`
)

// fixture is a database with up to two connectors in this process.
type fixture struct {
	t         *testing.T
	server    *pgtest.Server
	url       string
	cfg       *config.Config
	network   *simnet.Network
	placement *topology.Map
	disks     map[string]vfs.FS
	// volatileDisks holds the volatile file system for the next start of a connector. Without one its host has rebooted.
	volatileDisks map[string]vfs.FS
}

type runningConnector struct {
	*Connector
	f    *fixture
	stop func()
	// isCutOff makes new connections to the database fail. The peers still reach the connector.
	isCutOff atomic.Bool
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

func parseConfig(t *testing.T, section string) *config.Config {
	cfg, err := config.Parse("test.yaml", []byte("paths: {prices: {tables: [price], budget: 5s}}\npostgres: {"+section+"}"))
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
	findings, err := Check(f.t.Context(), f.url, f.cfg.Postgres, len(f.placement.Nodes))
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

func (f *fixture) startConnector(name string) *runningConnector {
	env := testenv.New(f.t, f.network, f.placement, name, f.cfg)
	env.Endpoint = &wire.Endpoint{Network: env.Endpoint.Network, Self: env.Self}
	env.Server = wire.NewServer(env.Endpoint)
	if f.disks[name] == nil {
		f.disks[name] = env.FileSystem
	}
	env.FileSystem = f.disks[name]
	env.VolatileFileSystem = cmp.Or(f.volatileDisks[name], env.VolatileFileSystem)
	env.Clock = &offsetClock{Clock: env.Clock}
	connector, err := Open(env, f.cfg.Postgres, f.url)
	require.NoError(f.t, err)
	c := &runningConnector{Connector: connector, f: f}
	for _, host := range connector.hosts {
		dial := host.DialFunc
		host.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			if c.isCutOff.Load() {
				return nil, errors.New("the connector is cut off")
			}
			return dial(ctx, network, address)
		}
	}
	c.stop = testenv.Serve(f.t, env, connector.Run)
	return c
}

func (c *runningConnector) waitUntil(description string, isDone func() bool) {
	c.f.t.Helper()
	for deadline := time.Now().Add(pgtest.WaitTimeout); !isDone(); time.Sleep(5 * time.Millisecond) {
		require.False(c.f.t, time.Now().After(deadline), "timeout waiting for %s: details=%v", description, c.GetDetails())
	}
}

// waitUntilFresh waits for a watermark that covers every write acknowledged so far.
func (c *runningConnector) waitUntilFresh() *runningConnector {
	c.f.t.Helper()
	now := freshness.NewMoment(c.env.Clock.Now())
	c.waitUntil("a watermark", func() bool { return c.GetTracker().Load().Newest.Moment > now && c.GetWaitingFor() == "" })
	return c
}

func (c *runningConnector) waitForFailure(expected string) {
	c.f.t.Helper()
	c.waitUntil(expected, func() bool { return strings.Contains(fmt.Sprint(c.GetDetails()["waiting_for"]), expected) })
}

// listRows returns the prices that the Store holds now, with their versions.
func (c *runningConnector) listRows() (values map[string]string, versions map[string]freshness.CommitIndex) {
	values, versions = map[string]string{}, map[string]freshness.CommitIndex{}
	require.NoError(c.f.t, c.ScanPrefix([]byte("price:"), func(key, value []byte, version freshness.CommitIndex) bool {
		values[string(key)], versions[string(key)] = string(value), version
		return true
	}))
	return values, versions
}

// requireRows compares the rows at the next watermark with pairs of keys and values.
func (c *runningConnector) requireRows(pairs ...string) {
	c.f.t.Helper()
	expected := map[string]string{}
	for i := 0; i < len(pairs); i += 2 {
		expected[pairs[i]] = pairs[i+1]
	}
	actual, _ := c.waitUntilFresh().listRows()
	require.Equal(c.f.t, expected, actual)
}

// resumeFrom returns the error of a subscriber at position.
func (c *runningConnector) resumeFrom(position freshness.CommitIndex) error {
	return c.ReadChanges(position, func(change.Segment) bool { return false })
}

func (c *runningConnector) countLoads(origin string) int {
	return int(testutil.ToFloat64(c.metrics.loadCount.WithLabelValues(origin)))
}
