package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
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

// proxies maps the addresses firstProxy and secondProxy to servers. A change affects only new connections.
type proxies struct {
	targets atomic.Pointer[map[string]*pgtest.Server]
	// isSilent makes a dial of an address without a server wait, instead of fail.
	isSilent atomic.Bool
}

const firstProxy, secondProxy = "127.0.0.2:1", "127.0.0.3:1"

func (p *proxies) setTargets(first, second *pgtest.Server) {
	p.targets.Store(&map[string]*pgtest.Server{firstProxy: first, secondProxy: second})
}

// useProxies gives each connector that starts later the two addresses: as hosts of its URL if areListed, or else through one name.
func (f *fixture) useProxies(areListed bool, first, second *pgtest.Server) *proxies {
	p := &proxies{}
	p.setTargets(first, second)
	if areListed {
		f.url = strings.Replace(f.url, formatLoopbackAddress(f.server), firstProxy+","+secondProxy, 1)
	}
	f.configureConnector = func(c *Connector) {
		for _, host := range c.hosts {
			if !areListed {
				host.LookupFunc = func(context.Context, string) ([]string, error) { return []string{firstProxy, secondProxy}, nil }
			}
			dial := host.DialFunc
			host.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
				target := (*p.targets.Load())[address]
				if target == nil {
					if p.isSilent.Load() {
						<-ctx.Done()
					}
					return nil, errors.New("the proxy is drained")
				}
				conn, err := dial(ctx, network, formatLoopbackAddress(target))
				if err != nil {
					return nil, err
				}
				return proxiedConn{Conn: conn, address: address}, nil
			}
		}
	}
	return p
}

type proxiedConn struct {
	net.Conn
	address string
}

func (c proxiedConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.address))
}

func TestDrainedAddressIsReplacedWithinTheSession(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ areListed, isSilent, hasStandby bool }{
		"refused": {}, "listed hosts": {areListed: true}, "silent": {isSilent: true}, "moved to a standby": {hasStandby: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, plainTable, plainMapping)
			p := f.useProxies(test.areListed, f.server, nil)
			c := f.startConnector("a").waitUntilFresh()
			running := c.streaming.Load()
			var standby *pgtest.Server
			if test.hasStandby {
				standby = f.server.StartStandby("standby")
			}
			p.isSilent.Store(test.isSilent)
			p.setTargets(standby, f.server)
			f.server.Execute("ALTER TABLE prices ALTER cents TYPE bigint USING cents + 1")
			c.requireRows("price:1", "101")

			p.setTargets(f.server, standby)
			require.NoError(t, c.checkConfig(f.cfg, f.cfg, false))

			p.setTargets(standby, f.server)
			result, err := running.writeSystemRow(commit.Write{Key: []byte(systemKeyPrefix + "test"), Value: []byte("1")}, 0)
			require.NoError(t, err)
			require.Equal(t, commit.OutcomeCommitted, result.Outcome)
			require.Same(t, running, c.streaming.Load())
		})
	}
}

func TestRebuiltStandbyEndsTheRefusalOfThePrimary(t *testing.T) {
	t.Parallel()
	for _, restartsConnectors := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts_connectors=", restartsConnectors), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, plainTable, plainMapping)
			promoted := f.server.StartStandby("promoted")
			// No connector can commit on it.
			promoted.ChangeSetting("synchronous_standby_names", "absent")
			p := f.useProxies(false, f.server, promoted)
			connectors := []*runningConnector{f.startConnector("a").waitUntilFresh(), f.startConnector("b").waitUntilFresh()}
			promoted.Promote()
			for _, c := range connectors {
				c.waitForFailure("it is a deposed primary")
			}
			promoted.Crash()
			if restartsConnectors {
				connectors[0].stop()
				connectors[1].stop()
				connectors = []*runningConnector{f.startConnector("a"), f.startConnector("b")}
			}
			p.setTargets(f.server, f.server.StartStandby("rebuilt"))
			f.server.Execute("UPDATE prices SET cents = 101")
			for _, c := range connectors {
				c.requireRows("price:1", "101")
			}
		})
	}
}

func TestOnlyRebuiltStandbyReplacesTheReportsOfItsAddress(t *testing.T) {
	newReport := func(timeline uint64, isPrimary bool, start int64) timelineReport {
		probedAt := time.UnixMicro(start + 5)
		return timelineReport{SystemID: "1", Timeline: timeline, IsPrimary: isPrimary, StartedAt: time.UnixMicro(start), ProbedAt: probedAt, UsedAt: probedAt}
	}
	for name, test := range map[string]struct {
		address   string
		next      []timelineReport
		isRefused bool
	}{
		"rebuilt after two restarts":  {secondProxy, []timelineReport{newReport(2, true, 20), newReport(2, false, 30), newReport(1, false, 40)}, false},
		"restarted in recovery":       {secondProxy, []timelineReport{newReport(2, false, 20)}, true},
		"moved to a running standby":  {secondProxy, []timelineReport{newReport(1, false, 12)}, true},
		"moved to an earlier primary": {secondProxy, []timelineReport{newReport(1, true, 20)}, true},
		"standby at another address":  {firstProxy, []timelineReport{newReport(1, false, 20)}, true},
	} {
		c, peer := &Connector{fence: newFence(1)}, &Connector{fence: newFence(1)}
		(&probe{Connector: c, host: &pgx.ConnConfig{}, address: secondProxy}).recordReport(newReport(2, true, 10))
		forwardServers(t, c.fence, peer.fence)
		for _, report := range test.next {
			(&probe{Connector: c, host: &pgx.ConnConfig{}, address: test.address}).recordReport(report)
		}
		forwardServers(t, peer.fence, c.fence)
		s := &session{Connector: c, catalog: &catalog.Catalog{}, systemID: "1", timeline: 1}
		require.Equal(t, test.isRefused, s.checkTimelineReports() != nil, name)
	}
}

func TestRebuiltSecondPrimaryOfOneTimelineEndsTheRefusal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	f.placement.Nodes = f.placement.Nodes[:1]
	primary, second := f.server.StartStandby("first"), f.server.StartStandby("second")
	second.ChangeSetting("synchronous_standby_names", "absent")
	f.server.Stop()
	primary.Promote()
	p := f.useProxies(false, primary, second)
	c := f.startConnector("a").waitUntilFresh()
	second.Promote()
	c.waitForFailure("its address has moved to another primary")
	second.Crash()
	p.setTargets(primary, primary.StartStandby("rebuilt"))
	c.waitUntilFresh()
}

func TestSessionKeepsItsAddressWhileAnswersRotate(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	standby := f.server.StartStandby("standby")
	// The answer changes after the dial of the control connection, which has a colon in its application name.
	var target atomic.Pointer[pgtest.Server]
	target.Store(f.server)
	f.configureConnector = func(c *Connector) {
		c.hosts[0].LookupFunc = func(context.Context, string) ([]string, error) {
			return []string{formatLoopbackAddress(target.Load())}, nil
		}
		interceptWrites(c, func(_ net.Conn, data []byte) {
			if bytes.Contains(data, []byte(formatSlotName(c.name, "a")+":")) {
				target.Store(standby)
			}
		})
	}
	c := f.startConnector("a").waitUntilFresh()
	f.server.Execute("ALTER TABLE prices ALTER cents TYPE bigint USING cents + 1")
	c.requireRows("price:1", "101")
}

func TestFirstAttemptOutlastsTheAnswerOfTheResolver(t *testing.T) {
	hosts, err := ParseHosts("postgres://db/shop")
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		hosts[0].LookupFunc = func(context.Context, string) ([]string, error) {
			if time.Since(start) == 0 {
				return []string{"dropped", "kept"}, nil
			}
			return []string{"added", "kept"}, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		const attemptDuration = 2500 * time.Millisecond
		var lifetime time.Duration
		runForEachAddress(ctx, hosts[0], time.Second, func() {}, func(ctx context.Context, address string, onAttempt func()) {
			watch.Sleep(ctx, attemptDuration)
			onAttempt()
			if <-ctx.Done(); address == "dropped" {
				lifetime = time.Since(start)
			}
		})
		require.Equal(t, attemptDuration, lifetime)
	})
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
