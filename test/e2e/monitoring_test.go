package e2e

import (
	"context"
	"flag"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

var runsAlertTest = flag.Bool("alerts", false, "run TestFailuresFireAlerts, which takes about 2 minutes")

// monitoringConfig has caches follow replicas, and a low cap, so that lag makes paths stale and a few reads reach the cap.
const monitoringConfig = `
paths:
  prices:       {tables: [price, card], budget: 2s, policy: escalate}
  stock_levels: {tables: [stock], budget: 2s, policy: degrade}
  open_orders:  {tables: [open_orders], budget: 2s, policy: refuse}
  order_status: {tables: [order], budget: 2s, policy: escalate}
builder: {max_memory: 8MiB}
escalation: {max_rate: 30, max_bypass_bandwidth: 0}
`

// failureCase is a fault, with what the commands print and the alerts that fire while it lasts.
type failureCase struct {
	name            string
	faults, repairs []string
	// continuesPrecedingFault says that the preceding case has no repairs.
	continuesPrecedingFault bool
	// sendRequest, if set, is called in a loop on each of 16 sessions.
	sendRequest func(context.Context, *freshpath.Session)
	// expectedOutputs maps a command line to a regular expression.
	expectedOutputs map[string]string
	// absentAlerts must not fire together with expectedAlerts. Both omit the prefix "Freshpath".
	expectedAlerts, absentAlerts []string
}

var failureCases = []failureCase{
	{
		name: "fleet-wide lag", faults: []string{"lag replica 1m"}, repairs: []string{"heal"}, sendRequest: readManyKeys,
		expectedOutputs: map[string]string{
			"status":          `order_status +escalating .*\nprices +refused .*yes: .*no_token.*: lagging replicas, cap reached`,
			"explain stock:a": `(?s)source-.*replica-.*cache-r1-0.*Read: degraded.*Cause: lagging replicas`,
		},
		expectedAlerts: []string{"ReplicasLagging", "CapReached", "PathStale", "ReadsRefused"},
		absentAlerts:   []string{"ViewBuilderStalled", "RegionCutOff", "SourceOutage", "NoLeader", "CacheLagging"},
	},
	{
		name: "stalled view builders", faults: []string{"lag view 1m"}, repairs: []string{"heal"},
		expectedOutputs: map[string]string{
			"status":                `open_orders +refused .*: stalled view builder\n.*\nprices +fresh .*\nstock_levels +fresh`,
			"explain open_orders:a": `(?s)view-r\d-0 +view.*Cause: stalled view builder`,
		},
		expectedAlerts: []string{"ViewBuilderStalled"}, absentAlerts: []string{"ReplicasLagging"},
	},
	{
		name: "delayed views", faults: []string{"delay view cache 8s"}, repairs: []string{"heal"},
		expectedOutputs: map[string]string{
			"status":                `(?s)open_orders +refused .*Cause: unknown cause: open_orders is refused in r1[^;]*; its age is`,
			"explain open_orders:a": `(?s)Read: refused.*Path: refused in r1 since.*Cause: unknown cause`,
		},
		expectedAlerts: []string{"PathStale"}, absentAlerts: []string{"ViewBuilderStalled"},
	},
	{
		name: "delayed commits", faults: []string{"delay cache source,gateway 40s"},
		expectedOutputs: map[string]string{"status": `Cause: failing writes: no leader answers within 2s on cache-r1-0.* since`},
	},
	{
		continuesPrecedingFault: true,

		name: "delayed commits with traffic", repairs: []string{"heal"}, sendRequest: writeKey, expectedAlerts: []string{"WritesFailing"},
		expectedOutputs: map[string]string{"status": `Cause: failing writes: 100% of [\d.]+ commits/s fail`},
	},
	{
		name: "lagging gateway", faults: []string{"lag gateway-r2-0 1m"}, repairs: []string{"heal"},
		expectedOutputs: map[string]string{"status": `(?s)prices +fresh.*Cause: lagging gateways: gateway-r2-0 [^\n]*\n$`},
		expectedAlerts:  []string{"GatewayLagging"}, absentAlerts: []string{"PathStale", "ReplicasLagging"},
	},
	{
		name: "cut-off region", faults: []string{"partition r3"}, repairs: []string{"heal"},
		expectedOutputs: map[string]string{
			"status":                      `prices +refused .*in r3 since .*: cut-off region\n`,
			"explain price:a --region r3": `(?s)Read: refused: freshness budget exceeded.*Cause: cut-off region`,
		},
		expectedAlerts: []string{"RegionCutOff"}, absentAlerts: []string{"ReplicasLagging", "ViewBuilderStalled", "NoLeader"},
	},
	{
		name: "no leader", faults: []string{"delay source source 5s"}, repairs: []string{"heal"},
		expectedOutputs: map[string]string{"status": `prices +refused .*: no leader\n`},
		expectedAlerts:  []string{"NoLeader"}, absentAlerts: []string{"SourceOutage", "ReplicasLagging"},
	},
	{
		name: "source outage", faults: []string{"kill source"}, sendRequest: writeKey,
		expectedOutputs: map[string]string{
			"status":          `prices +refused .*in r1, r2, r3 since .*: source outage\nstock_levels +degraded`,
			"explain price:a": `(?s)Read: refused.*Cause: source outage: 0 of 3`,
		},
		expectedAlerts: []string{"SourceOutage", "NodeDown", "PathStale", "WritesFailing"}, absentAlerts: []string{"NoLeader", "ReplicasLagging", "RegionCutOff"},
	},
	{
		continuesPrecedingFault: true,

		name: "member on an empty disk", faults: []string{"restart source-r1-0 --wipe"}, repairs: []string{"restart source-r2-0,source-r3-0"},
		expectedOutputs: map[string]string{"explain stock:a": `(?s)Read: degraded.*Cause: member waiting to recover: source-r1-0 waits for reports from`},
		expectedAlerts:  []string{"MemberRecovering"},
	},
	{name: "leader killed", faults: []string{"restart leader"}, expectedAlerts: []string{"LeaderChanged", "NodeRestarted"}},
	{
		name: "member cut off", faults: []string{"partition source-r2-0"}, repairs: []string{"heal"}, expectedAlerts: []string{"MemberLagging"},
		expectedOutputs: map[string]string{"status": `Cause: lagging source member: source-r2-0`},
	},
	{
		name: "cache paused", faults: []string{"pause cache-r2-0"}, repairs: []string{"resume cache-r2-0"}, expectedAlerts: []string{"NodeDown"},
		expectedOutputs: map[string]string{"status": `Cause: node down: cache-r2-0`},
	},
	{
		name: "cache cut off", faults: []string{"partition cache-r2-0"}, repairs: []string{"heal"}, expectedAlerts: []string{"CacheLagging"},
		expectedOutputs: map[string]string{"explain price:a --region r2": `Cause: lagging cache: cache-r2-0`},
	},
	{name: "clock step", faults: []string{"clock r2 --offset=-1h"}, repairs: []string{"heal"}, expectedAlerts: []string{"ClockOffset"}, absentAlerts: []string{"PathStale"}},
	{
		name: "full disk", faults: []string{"full-disk replica-r2-0"}, repairs: []string{"heal"}, sendRequest: writeKey, expectedAlerts: []string{"DiskFailure"},
		expectedOutputs: map[string]string{"status": `Cause: lagging replicas: replica-r2-0 .*no space left`},
	},
	{name: "feed past capacity", faults: []string{"delay source source 100ms"}, repairs: []string{"heal"}, sendRequest: writeFeedBatch, expectedAlerts: []string{"WriteBackPressure"}},
}

func readManyKeys(ctx context.Context, session *freshpath.Session) {
	_, _ = session.Get(ctx, fmt.Sprint("price:", time.Now().UnixNano()))
}

func writeKey(ctx context.Context, session *freshpath.Session) {
	_, _ = session.Commit(ctx, freshpath.Set("stock:b", make([]byte, 4096)))
}

func writeFeedBatch(ctx context.Context, session *freshpath.Session) {
	var operations []freshpath.Operation
	for i := range 500 {
		operations = append(operations, freshpath.Set(fmt.Sprint("stock:feed", i), make([]byte, 512)))
	}
	_, _ = session.Commit(ctx, operations...)
}

func startMonitoredCluster(t *testing.T) *cluster {
	c := startCluster(t, t.TempDir(), "--faults", "--gateways", "1", "--replicas", "1", "--caches", "1", "--config", testcluster.WriteFile(t, "config.yaml", monitoringConfig))
	session := c.dialSession()
	_, err := session.Commit(t.Context(), freshpath.Set("price:a", []byte("1")), freshpath.Set("stock:a", []byte("2")))
	require.NoError(t, err)
	waitForValue(t, session, "stock:a", "2")
	return c
}

// runFailureCase calls check while the faults and the load of failure are in force.
func runFailureCase(t *testing.T, c *cluster, failure failureCase, check func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer func() {
		cancel()
		senders.Wait()
		for _, repair := range failure.repairs {
			c.injectFault(repair)
		}
	}()
	for _, fault := range failure.faults {
		c.injectFault(fault)
	}
	for i := 0; i < 16 && failure.sendRequest != nil; i++ {
		session := c.dialSession()
		senders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(poller.Interval) {
				failure.sendRequest(ctx, session)
			}
		})
	}
	check()
}

func waitForOutput(t *testing.T, c *cluster, commandLine, pattern string) {
	t.Helper()
	var output string
	defer func() { t.Logf("freshpath %s\n%s", commandLine, output) }()
	arguments := strings.Fields(commandLine)
	poller.WaitUntil(t, commandLine+" printed "+pattern, func() bool {
		output, _ = c.runCommand(arguments[0], arguments[1:]...)
		return regexp.MustCompile(pattern).MatchString(output)
	})
}

func TestStatusAndExplainNameEachCause(t *testing.T) {
	c := startMonitoredCluster(t)
	// A new client's first attempt only fetches the cache's time, which is no failed write.
	require.NotRegexp(t, `transactions_total\{outcome="un\w+"\} [1-9]`, fetchMetrics(t, c.listNodes("cache")[0]))
	waitForOutput(t, c, "explain card:a", `(?s)source-.*gateway-.*replica-[^\n]*\ncache-r1-0.*Read: fresh.*found=true`)
	waitForOutput(t, c, "explain open_orders:a", `(?s)source-.*replica-.*view-.*cache-r1-0.*Read: fresh`)
	for commandLine, expectedError := range map[string]string{"prize:a": "unknown table", "price:a --region r9": `region="r9" has no cache`} {
		output, exitCode := c.runCommand("explain", strings.Fields(commandLine)...)
		require.Equal(t, 1, exitCode)
		require.Contains(t, output, expectedError)
	}
	const healthyOutput = `15 of 15 nodes are ready[^\n]*\n$`
	for _, failure := range failureCases {
		if failure.expectedOutputs != nil {
			if !failure.continuesPrecedingFault {
				waitForOutput(t, c, "status", healthyOutput)
			}
			runFailureCase(t, c, failure, func() {
				for commandLine, pattern := range failure.expectedOutputs {
					waitForOutput(t, c, commandLine, pattern)
				}
			})
		}
	}
	waitForOutput(t, c, "status", healthyOutput)
	causeViewFailures(t, c, func(_, pattern string) { waitForOutput(t, c, "status", pattern) })
}

// causeViewFailures calls check after each of the failures that data causes.
func causeViewFailures(t *testing.T, c *cluster, check func(alertName, statusPattern string)) {
	session := c.dialSession()
	commitValues(t, session, map[string]string{"order:{s}:u:bad": `{"status":1e999}`})
	check("RowsFailed", `Cause: failed rows: open_orders has 1 on view-r1-0`)
	for i := range 12 {
		commitValues(t, session, map[string]string{fmt.Sprintf("order:{s}:u%d:1", i): fmt.Sprintf(`{"status":"placed","sku":"%0500000d"}`, i)})
	}
	check("ViewOutOfMemory", `open_orders +refused .*: view out of memory\n`)
}

func TestLaggingReplicasImpairNoPathByDefault(t *testing.T) {
	c := startCluster(t, t.TempDir(), "--faults", "--regions", "1", "--sources", "1", "--replicas", "1", "--caches", "1")
	c.injectFault("lag replica 1m")
	waitForOutput(t, c, "status", `(?s)order_status +fresh.*Cause: lagging replicas: replica-r1-0 \(age ([3-9]|\d\d)\.\d+s`)
	waitForOutput(t, c, "explain order:a", `(?s)source-r1-0[^\n]*\ncache-r1-0.*Read: fresh`)
}

func TestFailuresFireAlerts(t *testing.T) {
	if !*runsAlertTest {
		t.Skip("it needs -alerts")
	}
	testcluster.RequireProgram(t, "prometheus")
	c := startMonitoredCluster(t)
	server := startPrometheus(t, c)
	poller.WaitUntil(t, "no alert was pending or firing", func() bool { return server.countSeries(t, "ALERTS") == 0 })
	for _, failure := range failureCases {
		hasStates := func(alertNames []string, isFiring bool) bool {
			for _, name := range alertNames {
				if server.isFiring(t, name) != isFiring {
					return false
				}
			}
			return true
		}
		// A restart is a change between two samples, so Prometheus needs one of each repaired node first.
		poller.WaitUntil(t, "every node was current before "+failure.name, func() bool {
			return failure.continuesPrecedingFault || server.countSeries(t, "freshpath:node_current == 1") == len(c.listNodes(""))
		})
		poller.WaitUntil(t, fmt.Sprintf("alerts=%v were resolved", failure.expectedAlerts), func() bool { return hasStates(failure.expectedAlerts, false) })
		startedAt := time.Now()
		runFailureCase(t, c, failure, func() {
			poller.WaitUntil(t, fmt.Sprintf("%s fired alerts=%v without alerts=%v", failure.name, failure.expectedAlerts, failure.absentAlerts), func() bool {
				return hasStates(failure.expectedAlerts, true) && hasStates(failure.absentAlerts, false)
			})
			t.Logf("%s fired %v after %.1fs", failure.name, failure.expectedAlerts, time.Since(startedAt).Seconds())
		})
	}
	server.checkDashboardQueries(t)
	causeViewFailures(t, c, func(alertName, _ string) {
		poller.WaitUntil(t, alertName+" fired", func() bool { return server.isFiring(t, alertName) })
	})
	require.Zero(t, server.countSeries(t, `ALERTS{alertname="FreshpathSourceOutage"}`))
	require.NotContains(t, fetchURL(t.Context(), "http://"+string(server)+"/api/v1/rules").body, `"health":"err"`)
}
