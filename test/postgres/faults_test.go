package postgres

import (
	"context"
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/sqlstore"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

var isLong = flag.Bool("long", false, "run TestFaults with 20 s outages, three regions, more load, and both kinds of failover, TestMigrations with 1.5 million rows, and TestViewIsolation with 1 million")

const (
	// tightestPath has a budget of 2 s.
	tightestPath  = "order_status"
	commitTimeout = 2 * time.Second
)

// faultRun is the Betterfield mix, with SQL writes, on a primary with two synchronous standbys.
type faultRun struct {
	t        *testing.T
	servers  []*pgtest.Server
	database *sqlstore.Database
	cluster  *localcluster.Cluster
	driver   *workload.Driver
	outage   time.Duration
}

func TestFaults(t *testing.T) {
	t.Run("the deposed primary stays up", func(t *testing.T) { runFaults(t, false) })
	if *isLong {
		t.Run("the primary crashes", func(t *testing.T) { runFaults(t, true) })
	}
}

func runFaults(t *testing.T, crashesPrimary bool) {
	shape, rates := localcluster.Shape{Sources: 2, Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 1}, workload.Rates{Reads: 300, Writes: 60}
	r := &faultRun{t: t, servers: pgtest.StartReplicatedServers(t), outage: 3 * time.Second}
	if *isLong {
		shape.Sources, shape.Regions, rates, r.outage = 3, 3, workload.Rates{Reads: 2000, Writes: 300, FeedRows: 500}, 20*time.Second
	}
	r.database, _ = createDatabase(t, r.servers[0], shape.Sources)
	r.cluster = startCluster(t, testcluster.BuildExecutable(t), shape, r.database.Config, pgtest.FormatURL(r.servers...))
	var checkHistory func()
	r.driver, checkHistory = startWorkload(t, r.cluster, r.database, workload.NewCatalog(4000, 4), rates)
	summary := r.driver.RunDuring(t.Context(), func(context.Context) {
		r.waitForRecovery("the start")
		r.killConnectors()
		r.lagReplicas()
		r.stopDatabase()
		r.cutOffPrimary()
		r.failOver(crashesPrimary)
	})

	t.Logf("\n%s", summary.FormatTable())
	checkHistory()
}

func (r *faultRun) observe(duration time.Duration) *workload.Interval {
	window := r.driver.OpenWindow()
	time.Sleep(duration)
	window.Close()
	return window.Summarize()
}

// waitForRecovery waits for an interval in which writes commit and every read is fresh.
func (r *faultRun) waitForRecovery(event string) {
	const interval = 250 * time.Millisecond
	for startedAt := time.Now(); ; {
		observed := r.observe(interval)
		if reads := observed.Reads; observed.Writes.FreshCount > 0 && reads.FreshCount > 0 && reads.FreshCount == reads.CountRequests() && reads.MaxAge < time.Second {
			r.t.Logf("writes commit and every read is fresh %v after %s", (time.Since(startedAt) - interval).Round(10*time.Millisecond), event)
			return
		}
		require.Less(r.t, time.Since(startedAt), pgtest.WaitTimeout, "no recovery after %s:\n%s", event, observed.FormatTable())
	}
}

// requireRefusals lets the outage pass, and requires that the tightest path has stopped answering.
func (r *faultRun) requireRefusals() {
	time.Sleep(r.outage - 500*time.Millisecond)
	series := r.observe(500 * time.Millisecond).FindSeries(tightestPath)
	require.Zero(r.t, series.FreshCount)
}

func (r *faultRun) injectFault(action localcluster.Action) {
	_, err := r.cluster.InjectFault(r.t.Context(), action)
	require.NoError(r.t, err)
}

// killConnectors kills the connector that the first region prefers, and later the next one, so that the
// copy which the first has made since is served.
func (r *faultRun) killConnectors() {
	sources := r.cluster.GetManifest().SelectNodes("source", "")
	for i, source := range sources[:2] {
		r.injectFault(localcluster.Action{Kind: localcluster.ActionKill, Nodes: source.Name})
		observed := r.observe(max(r.outage/4, 1500*time.Millisecond))
		r.t.Logf("without %s: fresh=%d of %d reads, max_age=%v", source.Name, observed.Reads.FreshCount, observed.Reads.CountRequests(), observed.Reads.MaxAge)
		r.waitForRecovery("the kill of " + source.Name)
		r.injectFault(localcluster.Action{Kind: localcluster.ActionRestart, Nodes: source.Name, Wipe: i == 0})
		waitUntilReady(r.t, source.HTTPAddress)
	}
}

// lagReplicas requires that the connectors' bypass streams keep the tightest path fresh past its budget.
func (r *faultRun) lagReplicas() {
	r.injectFault(localcluster.Action{Kind: localcluster.ActionLag, Nodes: "replica", Duration: 2 * r.outage})
	time.Sleep(r.outage)
	series := r.observe(500 * time.Millisecond).FindSeries(tightestPath)
	r.t.Logf("with lagging replicas: fresh=%d of %d reads of %s", series.FreshCount, series.CountRequests(), tightestPath)
	require.Positive(r.t, series.FreshCount)
	r.injectFault(localcluster.Action{Kind: localcluster.ActionLag, Nodes: "replica"})
	r.waitForRecovery("the end of the replicas' lag")
}

func (r *faultRun) stopDatabase() {
	r.servers[0].Crash()
	r.requireRefusals()
	r.servers[0].Start()
	r.waitForRecovery("the restart of the database")
}

func (r *faultRun) cutOffPrimary() {
	r.servers[1].Disconnect()
	r.servers[2].Disconnect()
	r.requireRefusals()
	r.servers[1].Follow(r.servers[0])
	r.servers[2].Follow(r.servers[0])
	r.waitForRecovery("the return of the standbys")
}

// failOver leaves the deposed primary reachable unless it crashes. The writers' last transactions
// commit only there, and the checker rejects any read of them.
func (r *faultRun) failOver(crashesPrimary bool) {
	r.servers[0].WaitForSlots(r.servers[1])
	r.servers[0].WaitForSlots(r.servers[2])
	if crashesPrimary {
		r.servers[0].Crash()
	}
	primary := pgtest.FailOver(r.servers[1], r.servers[2])
	require.NoError(r.t, r.database.Redirect(r.t.Context(), pgtest.FormatURL(primary)))
	r.waitForRecovery("the failover")
	time.Sleep(r.outage / 4)
}
