package postgres

import (
	"context"
	"fmt"
	"net"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

// acceptServer runs the statement that the refusal with cause names.
func (c *runningConnector) acceptServer(server *pgtest.Server, cause string) {
	c.f.t.Helper()
	pattern := regexp.MustCompile(cause + ".*?`(.*?)`")
	var match []string
	c.waitUntil(cause, func() bool {
		match = pattern.FindStringSubmatch(fmt.Sprint(c.GetDetails()["waiting_for"]))
		return match != nil
	})
	server.Execute(match[1])
}

// The old primary keeps its majority, and the new one commits without any.
func TestPromotionStopsTheDeposedPrimary(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartReplicatedServers(t)
	f := newFixture(t, priceTable, priceMapping, servers...)
	a := f.startConnector("a").waitUntilFresh()
	// b learns of the promotion only from a.
	f.url = pgtest.FormatURL(servers[0])
	b := f.startConnector("b").waitUntilFresh()
	servers[1].WaitUntil("SELECT is_loaded FROM freshpath.state")
	servers[1].Promote()
	servers[1].Execute("SET synchronous_commit = local", "UPDATE prices SET cents = 101")
	a.waitForFailure("it is a deposed primary: its timeline=1 is below timeline=2 of server")
	b.waitForFailure("timeline=2 of server")
	refusedAt := freshness.NewMoment(a.env.Clock.Now())

	// That the new primary is unreachable does not show that it has stopped.
	servers[1].Stop()
	a.waitForFailure("connection refused")
	require.Less(t, a.GetTracker().Load().Newest.Moment, refusedAt)

	servers[0].Stop()
	servers[1].Start()
	servers[1].ChangeSetting("synchronous_standby_names", "")
	a.requireRows("price:{s1}:a", `{"cents":101}`)
}

// No connector follows the promoted server, because it has no quorum and its predecessor runs.
func TestRestartKeepsRefusingTheDeposedPrimary(t *testing.T) {
	t.Parallel()
	deposed := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	promoted := deposed.StartStandby("standby")
	f := newFixture(t, priceTable, priceMapping, deposed, promoted)
	f.placement.Nodes = f.placement.Nodes[:1]
	c := f.startConnector("a").waitUntilFresh()
	promoted.WaitUntil("SELECT is_loaded FROM freshpath.state")
	promoted.Promote()
	c.waitForFailure("it is a deposed primary")
	f.disks["a"] = f.disks["a"].(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	c.stop()
	promoted.Crash()
	c = f.startConnector("a")
	c.waitUntil("a refusal or a watermark", func() bool { return c.GetWaitingFor() == "" || strings.Contains(c.GetWaitingFor(), "deposed primary") })
	require.Equal(t, freshness.UnknownMoment, c.GetTracker().Load().Newest.Moment)

	c.acceptServer(deposed, "it is a deposed primary")
	c.requireRows("price:{s1}:a", `{"cents":100}`)
	c.stop()
	f.startConnector("a").requireRows("price:{s1}:a", `{"cents":100}`)
}

func TestAddressThatReturnsToDeposedPrimaryKeepsTheLaterTimeline(t *testing.T) {
	s := &session{Connector: &Connector{fence: newFence(1)}, catalog: &catalog.Catalog{}, systemID: "1", timeline: 1}
	s.fence.recordServer("db", timelineReport{SystemID: "1", Timeline: 2, IsPrimary: true}, false)
	s.fence.recordServer("db", timelineReport{SystemID: "1", Timeline: 1, IsPrimary: true}, false)
	require.ErrorContains(t, s.checkTimelineReports(), "below timeline=2")
}

func TestLaterAnswerOfAnAddressKeepsThePromotion(t *testing.T) {
	acceptedAt := time.Now()
	for name, test := range map[string]struct {
		next      timelineReport
		hostCount int
		isRefused bool
	}{
		"a restart in recovery":            {timelineReport{SystemID: "1", Timeline: 2, UsedAt: acceptedAt.Add(-time.Hour)}, 2, true},
		"another system":                   {timelineReport{SystemID: "2", Timeline: 1}, 2, true},
		"a sole address reaches a standby": {timelineReport{SystemID: "1", Timeline: 1}, 1, true},
		"the host is a standby again":      {timelineReport{SystemID: "1", Timeline: 1}, 2, false},
	} {
		s := &session{Connector: &Connector{fence: newFence(test.hostCount)}, catalog: &catalog.Catalog{}, systemID: "1", timeline: 1, acceptedAt: acceptedAt}
		s.fence.recordServer("db", timelineReport{SystemID: "1", Timeline: 2, IsPrimary: true, UsedAt: acceptedAt.Add(time.Hour)}, false)
		s.fence.recordServer("db", test.next, false)
		require.Equal(t, test.isRefused, s.checkTimelineReports() != nil, name)
	}
}

func TestRestoredReportsAreOrderedByTheirAnswers(t *testing.T) {
	now := time.Now()
	newReport := func(probedAt, answeredAt time.Duration, isRestored bool) timelineReport {
		return timelineReport{StartedAt: now.Add(probedAt), ProbedAt: now.Add(probedAt), answeredAt: now.Add(answeredAt), ReplacesPrevious: isRestored}
	}
	for name, reports := range map[string][2]timelineReport{
		"both restored":              {newReport(1, 9, true), newReport(2, 8, true)},
		"older report restored":      {newReport(1, 9, true), newReport(2, 2, false)},
		"newer report restored":      {newReport(1, 1, false), newReport(2, 9, true)},
		"clock step after a restart": {newReport(2, 8, true), newReport(1, 9, false)},
	} {
		require.True(t, reports[1].isNewerThan(reports[0]), name)
		require.False(t, reports[0].isNewerThan(reports[1]), name)
	}
}

func TestClearedQuorumNeedsAcceptance(t *testing.T) {
	t.Parallel()
	f, standby := newFixtureWithStandby(t, priceTable)
	f.placement.Nodes = f.placement.Nodes[:1]
	c := f.startConnector("a").waitUntilFresh()
	for range 2 {
		f.server.ChangeSetting("synchronous_standby_names", "")
		c.acceptServer(f.server, "synchronous_standby_names has been cleared")
		c.waitUntilFresh()
		f.server.ChangeSetting("synchronous_standby_names", standby.Name)
		c.waitUntil("a session with the quorum", func() bool { return c.GetDetails()["synchronous_standby_names"] == standby.Name })
		c.waitUntilFresh()
	}
	require.Equal(t, 1, c.countLoads("database"))
}

func TestAcceptedDeposedPrimaryResetsTheStreamOfEveryConnector(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	standby := primary.StartStandby("standby")
	f := newFixture(t, priceTable, priceMapping, primary, standby)
	a, b := f.startConnector("a").waitUntilFresh(), f.startConnector("b").waitUntilFresh()
	primary.Stop()
	standby.Promote()
	standby.Execute("UPDATE prices SET cents = 666")
	a.requireRows("price:{s1}:a", `{"cents":666}`)
	b.requireRows("price:{s1}:a", `{"cents":666}`)
	standby.Crash()
	primary.Start()
	b.waitForFailure("it is a deposed primary")
	published := max(a.GetPosition(), b.GetPosition())
	a.acceptServer(primary, "it is a deposed primary")
	requireReset(a, published, `{"cents":100}`)
	requireReset(b, published, `{"cents":100}`)
}

func TestUnrelatedWarningDoesNotStopHeartbeats(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable+formatMessageHook("RAISE WARNING 'database must be vacuumed'"), priceMapping)
	f.startConnector("a").requireRows("price:{s1}:a", `{"cents":100}`)
}

// Nothing shows whether the promoted server is a copy or the successor, until one of the two stops.
func TestPromotedStandbyWithoutQuorumWaitsForThePrimaryToStop(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	standby := primary.StartStandby("standby")
	f := newFixture(t, priceTable, priceMapping, primary, standby)
	c := f.startConnector("a").waitUntilFresh()
	standby.WaitUntil("SELECT is_loaded FROM freshpath.state")
	standby.Promote()
	standby.Execute("UPDATE prices SET cents = 101")
	c.waitForFailure("is still a primary")
	primary.Stop()
	c.requireRows("price:{s1}:a", `{"cents":101}`)

	primary.Start()
	c.waitUntil("a probe of the old primary", func() bool {
		c.fence.mutex.Lock()
		defer c.fence.mutex.Unlock()
		return c.fence.servers[FormatAddress(c.hosts[0])].StartedAt.Equal(pgtest.Query[time.Time](primary, "SELECT pg_postmaster_start_time()"))
	})
	c.waitUntilFresh()
}

func TestTwoPrimariesOfOneTimelineAreRefused(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	second, third := primary.StartStandby("second"), primary.StartStandby("third")
	f := newFixture(t, priceTable, priceMapping, primary, second, third)
	primary.Stop()
	second.Promote()
	c := f.startConnector("a").waitUntilFresh()
	third.Promote()
	c.waitForFailure("has been another primary with timeline=2")
}

// Clearing the setting releases the commit with which the connector has tested the promoted server.
func TestQuorumThatNoConnectorUsedNeedsNoAcceptance(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	f := newFixture(t, priceTable, priceMapping, primary)
	primary.ChangeSetting("synchronous_standby_names", "absent")
	c := f.startConnector("a")
	primary.WaitUntil("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')")
	primary.ChangeSetting("synchronous_standby_names", "")
	c.requireRows("price:{s1}:a", `{"cents":100}`)
	require.Equal(t, 1, c.countLoads("database"))
}

func TestOnlyNearbyStandbysLimitTheMoment(t *testing.T) {
	f, now := newFence(3), freshness.Moment(time.Hour)
	f.standbyMoments.Store(0, now-freshness.Moment(200*time.Millisecond))
	require.Equal(t, now, f.limitMoment(now))
	f.standbyMoments.Store(1, now-freshness.Moment(20*time.Millisecond))
	require.Equal(t, now-freshness.Moment(20*time.Millisecond), f.limitMoment(now))
}

// countProbesBeforeRedial runs a second probe of the connector's first host.
func (c *runningConnector) countProbesBeforeRedial() int64 {
	ctx, cancel := context.WithTimeout(c.f.t.Context(), pgtest.WaitTimeout)
	defer cancel()
	var probeCount atomic.Int64
	host := c.hosts[0].Copy()
	host.DialFunc = func(dialCtx context.Context, network, address string) (net.Conn, error) {
		if probeCount.Load() > 0 {
			cancel()
		}
		return c.hosts[0].DialFunc(dialCtx, network, address)
	}
	second := &Connector{Store: c.Store, env: c.env, hosts: c.hosts, fence: newFence(1), streaming: c.streaming}
	(&probe{Connector: second, host: host, owners: &sync.Map{}, onAttempt: func() { probeCount.Add(1) }}).run(ctx)
	return probeCount.Load()
}

// The old primary stays up, and keeps the connections that it has.
func TestMovedAddressStopsTheDeposedPrimary(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	standby := primary.StartStandby("standby")
	c := newFixture(t, priceTable, priceMapping, primary).startConnector("a").waitUntilFresh()
	// Only a new connection notices a move. A slow machine lowers this count, and a later dial raises it.
	require.LessOrEqual(t, c.countProbesBeforeRedial(), int64(2*time.Second/probeInterval))

	standby.WaitUntil("SELECT is_loaded FROM freshpath.state")
	standby.Promote()
	standby.Execute("UPDATE prices SET cents = 101")
	deposed := c.streaming.Load()
	c.redirectedPort.Store(int64(standby.Port))
	c.waitUntilSessionEnds(deposed).requireRows("price:{s1}:a", `{"cents":101}`)
}

func TestSoleAddressOfStandbyIsDialedAgain(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	standby := primary.StartStandby("standby")
	c := newFixture(t, priceTable, priceMapping, primary).startConnector("a").waitUntilFresh()
	for _, server := range []*pgtest.Server{standby, primary} {
		c.redirectedPort.Store(int64(server.Port))
		c.waitUntil("a probe of "+server.Name, func() bool {
			c.fence.mutex.Lock()
			defer c.fence.mutex.Unlock()
			return c.fence.servers[FormatAddress(c.hosts[0])].IsPrimary == (server == primary)
		})
	}
}

func TestProbeKeepsItsConnectionUntilTheNextOneAnswers(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	standby := primary.StartStandby("standby")
	c := newFixture(t, priceTable, priceMapping, primary, standby).startConnector("a").waitUntilFresh()
	standby.WaitUntil("SELECT count(*) = 1 FROM pg_stat_activity WHERE application_name LIKE '% probe'")
	c.isCutOff.Store(true)
	c.waitUntil("a failed dial of the standby", func() bool {
		_, isRefused := c.refusedAddresses.Load(FormatAddress(c.hosts[1]))
		return isRefused
	})
	session := c.streaming.Load()
	standby.Promote()
	c.waitUntilSessionEnds(session)
}

func TestForwardedReportsAreOrderedDespiteClockStep(t *testing.T) {
	now := time.Now()
	stepped := now.Add(-time.Hour)
	for name, reports := range map[string][2]timelineReport{
		"restart":   {{IsPrimary: true, StartedAt: now, ProbedAt: now}, {IsPrimary: true, StartedAt: stepped, ProbedAt: stepped}},
		"promotion": {{StartedAt: now, ProbedAt: now}, {IsPrimary: true, StartedAt: now, ProbedAt: stepped}},
	} {
		t.Run(name, func(t *testing.T) {
			outdated, current := newFence(1), newFence(1)
			outdated.recordServer("db", reports[0], false)
			time.Sleep(time.Millisecond)
			current.recordServer("db", reports[1], false)
			// A slow call can leave the order undecided, so the exchange repeats.
			require.Eventually(t, func() bool {
				forwardServers(t, outdated, current)
				forwardServers(t, current, outdated)
				return outdated.servers["db"].ProbedAt.Equal(stepped)
			}, 5*time.Second, time.Millisecond)
			require.True(t, current.servers["db"].ProbedAt.Equal(stepped))
		})
	}
}

func forwardServers(t *testing.T, source, destination *fence) {
	t.Helper()
	requestedAt := time.Now()
	encoded, err := source.encodeServers()
	assert.NoError(t, err)
	assert.NoError(t, destination.mergeServers(encoded, requestedAt))
}
