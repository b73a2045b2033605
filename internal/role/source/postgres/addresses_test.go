package postgres

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

func formatLoopbackAddress(server *pgtest.Server) string {
	return fmt.Sprint("127.0.0.1:", server.Port)
}

// resolveHostTo gives the URL's host these addresses in each connector that starts later.
func (f *fixture) resolveHostTo(addresses ...string) {
	f.configureConnector = func(c *Connector) {
		c.hosts[0].LookupFunc = func(context.Context, string) ([]string, error) { return addresses, nil }
	}
}

func TestPromotionBehindSecondAddressStopsTheDeposedPrimary(t *testing.T) {
	t.Parallel()
	deposed := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	promoted := deposed.StartStandby("standby")
	f := newFixture(t, plainTable, plainMapping, deposed)
	f.placement.Nodes = f.placement.Nodes[:1]
	f.resolveHostTo(formatLoopbackAddress(deposed), formatLoopbackAddress(promoted))
	c := f.startConnector("a").waitUntilFresh()
	promoted.WaitUntil("SELECT is_loaded FROM freshpath.state")
	promoted.Promote()
	promoted.Execute("UPDATE prices SET cents = 101")
	c.waitForFailure("it is a deposed primary")
	deposed.Crash()
	c.requireRows("price:1", "101")

	// The name still has the address of the session.
	running := c.streaming.Load()
	deposed.Start()
	deposed.WaitUntil("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name LIKE '% probe' AND backend_start < now() - '300ms'::interval)")
	require.Same(t, running, c.waitUntilFresh().streaming.Load())
}

func TestPrimaryBehindStandbysAddressIsFollowed(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	f := newFixture(t, plainTable, plainMapping, primary)
	f.resolveHostTo(formatLoopbackAddress(primary.StartStandby("standby")), formatLoopbackAddress(primary))
	c := f.startConnector("a").waitUntilFresh()
	f.server.Execute("ALTER TABLE prices ALTER cents TYPE bigint USING cents + 1")
	c.requireRows("price:1", "101")
}

// Nothing listens on the first address.
func TestAddressesOfOneServerShareOneProbe(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	f := newFixture(t, plainTable, plainMapping, server)
	f.placement.Nodes = f.placement.Nodes[:1]
	f.resolveHostTo(fmt.Sprint("127.0.0.2:", server.Port), "127.0.0.1", formatLoopbackAddress(server))
	c := f.startConnector("a").waitUntilFresh()
	server.Crash()
	server.Start()
	c.waitUntilFresh()
	server.WaitUntil("SELECT count(*) = 1 AND min(backend_start) < now() - '300ms'::interval FROM pg_stat_activity WHERE application_name LIKE '% probe'")
	require.Equal(t, 1, c.countLoads("database"))
}

func TestCheckReadsEachAddress(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	f := newFixture(t, plainTable, plainMapping, primary)
	hosts, err := ParseHosts(f.url)
	require.NoError(t, err)
	addresses := []string{formatLoopbackAddress(primary.StartStandby("standby")), formatLoopbackAddress(primary), "127.0.0.2"}
	hosts[0].LookupFunc = func(context.Context, string) ([]string, error) { return addresses, nil }
	_, servers, err := checkHost(t.Context(), hosts[0], f.cfg, 1)
	require.ErrorContains(t, err, "(at 127.0.0.2)")
	require.Len(t, servers, 2)
	require.NotEqual(t, servers[0].IsStandby, servers[1].IsStandby)
}

func TestReportsOfRestartedServersAreBounded(t *testing.T) {
	f := newFence(1)
	for i := range 2 * maxOneOfSeveralCount {
		f.recordServer(fmt.Sprint(i), timelineReport{IsOneOfSeveral: true, StartedAt: time.UnixMicro(int64(i)), UsedAt: time.UnixMicro(int64(i))}, false)
	}
	require.Len(t, f.servers, maxOneOfSeveralCount)
	require.Contains(t, f.servers, fmt.Sprint(maxOneOfSeveralCount))
}
