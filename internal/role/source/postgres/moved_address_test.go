package postgres

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

// restoreDump returns a new server with the fixture's database, and the price 101.
func (f *fixture) restoreDump() *pgtest.Server {
	dump, err := exec.Command("pg_dump", f.url).Output()
	require.NoError(f.t, err)
	server := pgtest.StartServer(f.t, pgtest.ConnectorSettings...)
	server.RunScript(string(dump))
	server.Execute("UPDATE prices SET cents = 101")
	return server
}

func (c *runningConnector) waitUntilSessionEnds(ended *session) *runningConnector {
	c.f.t.Helper()
	c.waitUntil("the end of the session", func() bool { return c.streaming.Load() != ended })
	return c
}

// The old server keeps running, and b still resolves the address to it.
func TestAddressMovesToRestoredDump(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	a, b := f.startConnector("a").waitUntilFresh(), f.startConnector("b").waitUntilFresh()
	restored, oldSession := f.restoreDump(), a.streaming.Load()
	a.redirectedPort.Store(int64(restored.Port))
	a.waitUntilSessionEnds(oldSession).requireRows("price:1", "101")
	b.waitForFailure("its address has moved to another primary")
	b.redirectedPort.Store(int64(restored.Port))
	b.requireRows("price:1", "101")

	a.redirectedPort.Store(0)
	b.redirectedPort.Store(0)
	b.waitForFailure("its address has moved to another primary")
	a.acceptServer(f.server, "its address has moved to another primary")
	a.requireRows("price:1", "100")
	b.requireRows("price:1", "100")
}

func TestConnectorWithNewURLStopsThoseOnTheOldServer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	a, b := f.startConnector("a").waitUntilFresh(), f.startConnector("b").waitUntilFresh()
	f.url = pgtest.FormatURL(f.restoreDump())
	a.stop()
	f.startConnector("a").requireRows("price:1", "101")
	b.waitForFailure("connector a has moved to another server")
	b.stop()
	f.startConnector("b").requireRows("price:1", "101")
}

// The restored server lacks the snapshot that the connectors have published.
func TestOlderDumpIsServedWithoutAcceptance(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	restored := f.restoreDump()
	connectors := []*runningConnector{f.startConnector("a").waitUntilFresh(), f.startConnector("b").waitUntilFresh()}
	f.server.Crash()
	for _, c := range connectors {
		c.redirectedPort.Store(int64(restored.Port))
	}
	for _, c := range connectors {
		c.requireRows("price:1", "101")
	}
}

// The server with the later timeline keeps running, and keeps the connections that it has.
func TestAddressMovesToEarlierTimeline(t *testing.T) {
	t.Parallel()
	for _, addressCount := range []int{1, 2} {
		t.Run(fmt.Sprint("address_count=", addressCount), func(t *testing.T) {
			t.Parallel()
			earlier := pgtest.StartServer(t, pgtest.ConnectorSettings...)
			f := newFixture(t, plainTable, plainMapping, earlier)
			f.placement.Nodes = f.placement.Nodes[:1]
			later := earlier.StartStandby("standby")
			later.Promote()
			var target atomic.Pointer[pgtest.Server]
			target.Store(later)
			f.configureConnector = func(c *Connector) {
				c.hosts[0].LookupFunc = func(context.Context, string) ([]string, error) {
					return []string{formatLoopbackAddress(target.Load()), "127.0.0.2"}[:addressCount], nil
				}
			}
			c := f.startConnector("a").waitUntilFresh()
			target.Store(earlier)
			c.waitForFailure("it is a deposed primary")
			target.Store(later)
			c.waitUntilFresh()

			target.Store(earlier)
			earlier.Execute("UPDATE prices SET cents = 101")
			c.waitForFailure("it is a deposed primary")
			later.Crash()
			c.acceptServer(earlier, "it is a deposed primary")
			c.requireRows("price:1", "101")
		})
	}
}

// The URL and the resolver's answer stay the same, and the server with the later timeline keeps its connections.
func TestTwoAddressesMoveToEarlierTimeline(t *testing.T) {
	t.Parallel()
	for _, areListed := range []bool{false, true} {
		for _, firstTarget := range []string{"primary", "standby", "none"} {
			t.Run(fmt.Sprintf("are_listed=%v,first_target=%s", areListed, firstTarget), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, plainTable, plainMapping)
				f.placement.Nodes = f.placement.Nodes[:1]
				earlier, later := f.server, f.server.StartStandby("later")
				later.Promote()
				p := f.useProxies(areListed, later, nil)
				c := f.startConnector("a").waitUntilFresh()
				switch firstTarget {
				case "primary":
					p.setTargets(earlier, earlier)
				case "standby":
					p.setTargets(earlier.StartStandby("standby"), earlier)
				case "none":
					p.isSilent.Store(true)
					p.setTargets(nil, earlier)
				}
				c.waitForFailure("it is a deposed primary")
				p.setTargets(later, later)
				c.waitUntilFresh()
			})
		}
	}
}

func TestListedHostIsDialedEverySecond(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	f.useProxies(true, f.server, nil)
	require.LessOrEqual(t, f.startConnector("a").waitUntilFresh().countProbesBeforeRedial(), int64(2*time.Second/probeInterval))
}

// Every dial waits until its timeout, while the session's own connections continue.
func TestWatermarksWaitForTheSearchAfterAnotherPrimary(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	p := f.useProxies(true, f.server, nil)
	c := f.startConnector("a").waitUntilFresh()
	p.isSilent.Store(true)
	p.setTargets(nil, nil)
	otherPrimaries := make(chan string, 1)
	otherPrimaries <- secondProxy
	require.ErrorIs(t, c.streaming.Load().detectAbandonment(t.Context(), otherPrimaries), errNoAddress)
	require.Greater(t, c.GetTracker().Load().Newest.Moment.ComputeAge(c.env.Clock.Now()), queryTimeout/2)
}

// The second send of each pair returns only after the search for the first has ended.
func TestOtherPrimaryEndsNoSessionWhoseServerMayBeReachable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	var isResolverDown atomic.Bool
	f.configureConnector = func(c *Connector) {
		c.hosts[0].LookupFunc = func(context.Context, string) ([]string, error) {
			if isResolverDown.Load() {
				return nil, &net.DNSError{IsTimeout: true}
			}
			return []string{firstProxy, formatLoopbackAddress(f.server)}, nil
		}
	}
	running := f.startConnector("a").waitUntilFresh().streaming.Load()
	otherPrimaries, ended := make(chan string), make(chan error, 1)
	go func() { ended <- running.detectAbandonment(t.Context(), otherPrimaries) }()
	for _, isDown := range []bool{false, false, true, true} {
		isResolverDown.Store(isDown)
		select {
		case otherPrimaries <- secondProxy:
		case err := <-ended:
			require.NoError(t, err)
		}
	}
}

func TestOnlyLaterDialOfUnorderedPrimaryReplacesServer(t *testing.T) {
	old := timelineReport{IsPrimary: true, SystemID: "1", Timeline: 2, StartedAt: time.UnixMicro(1)}
	for name, test := range map[string]struct {
		next       timelineReport
		dialedAt   time.Time
		isReplaced bool
	}{
		"a restored backup beside a quorum": {timelineReport{IsPrimary: true, SystemID: "1", Timeline: 2}, time.Now().Add(time.Hour), true},
		"an overlapping dial":               {timelineReport{IsPrimary: true, SystemID: "2"}, time.Now().Add(-time.Hour), false},
		"a deposed primary":                 {timelineReport{IsPrimary: true, SystemID: "1", Timeline: 1}, time.Now().Add(time.Hour), false},
		"a standby":                         {timelineReport{SystemID: "1", Timeline: 2}, time.Now().Add(time.Hour), false},
	} {
		s := &session{Connector: &Connector{fence: newFence(1)}, catalog: &catalog.Catalog{HasQuorum: true}, systemID: "1", timeline: 2, serverStart: 1}
		s.fence.recordDial("db", old, time.Now())
		s.fence.recordDial("db", test.next, test.dialedAt)
		require.Equal(t, test.isReplaced, s.checkTimelineReports() != nil, name)
	}
}
