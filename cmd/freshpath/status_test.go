package main

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func TestMonitoringOnSecuredCluster(t *testing.T) {
	c := startSecuredCluster(t, localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 1})
	monitorToken := c.addCredential(t, "monitor")
	monitorAccess := c.loadAccess(t, monitorToken)

	t.Run("commands", func(t *testing.T) {
		require.Contains(t, c.requireAllowed(t, monitorToken, "status"), "order_status")
		require.Regexp(t, `(?s)cache-r1-0 +cache.*Read: `, c.requireAllowed(t, c.adminToken, "explain price:a"))
		c.requireRefused(t, monitorToken, "explain price:a", "NOPERM")
		c.requireRefused(t, "", "explain price:a", "authentication required")
	})
	t.Run("page", func(t *testing.T) {
		require.Equal(t, http.StatusUnauthorized, sendRequest(t, c.loadAccess(t, ""), c.cache.HTTPAddress, "GET /", "").statusCode)
		poller.WaitUntil(t, "the page had surveyed every node over TLS", func() bool {
			page := sendRequest(t, monitorAccess, c.cache.HTTPAddress, "GET /", "")
			require.Equal(t, http.StatusOK, page.statusCode, page.body)
			return strings.Contains(page.body, "No failure found")
		})
	})
	t.Run("every metric of the rules, the dashboard and the manual exists", func(t *testing.T) {
		// The counter of authentication failures has no series before the first.
		require.Equal(t, http.StatusUnauthorized, sendRequest(t, c.loadAccess(t, monitorToken+"0"), c.cache.HTTPAddress, "GET /", "").statusCode)
		var exposition string
		for _, member := range c.GetManifest().Nodes {
			exposition += sendRequest(t, monitorAccess, member.HTTPAddress, "GET /metrics", "").body
		}
		for _, fileName := range []string{"deploy/monitoring/alerts.yaml", "deploy/monitoring/grafana-dashboard.json", "docs/operate/monitoring.md", "docs/operate/runbook.md"} {
			content, err := os.ReadFile("../../" + fileName)
			require.NoError(t, err)
			names := regexp.MustCompile(`\bfreshpath_\w+`).FindAllString(string(content), -1)
			require.NotEmpty(t, names, fileName)
			for _, name := range slices.DeleteFunc(names, isConnectorMetric) {
				require.True(t, regexp.MustCompile(`(?m)^`+name+`(_bucket)?[ {]`).MatchString(exposition),
					"%s names metric=%s, which no node exports", fileName, name)
			}
		}
	})
}

// isConnectorMetric reports whether only a PostgreSQL source has the metric. test/e2e checks those.
func isConnectorMetric(name string) bool { return strings.HasPrefix(name, "freshpath_postgres_") }

func TestStatusOfLargeFleetIsCompact(t *testing.T) {
	var nodes []*diagnosis.Node
	var statuses []node.Status
	for i := range 835 {
		role, ageMilliseconds := diagnosis.Roles[2+i/3%3], int64(8000)
		if i < 5 {
			role, ageMilliseconds = topology.RoleSource, 20
		}
		nodes = append(nodes, &diagnosis.Node{
			Node:   topology.Node{Name: fmt.Sprintf("%s-%d", role, i), Role: role, Region: fmt.Sprint("r", 1+i%3)},
			Report: diagnosis.Report{IsReady: true, Stream: diagnosis.Stream{AgeMilliseconds: &ageMilliseconds}},
		})
		statuses = append(statuses, node.Status{IsReady: true, State: node.StateActive})
	}
	var output strings.Builder
	nodes[3].IsLeader = true
	configuration := *config.Default()
	configuration.Escalation.MaxBypassBandwidth = 0
	fleet := diagnosis.NewFleet(&configuration, nodes, time.Now())
	require.ErrorContains(t, printFleet(&output, fleet, statuses, false, []string{"r9"}), `--node="r9" matches no node`)
	require.NoError(t, printFleet(&output, fleet, statuses, false, []string{"leader", nodes[800].Name}))
	require.Regexp(t, `^PATH(?s:.*)\nNAME.*\nsource-3 .*\n\w+-800 .*\n\n(?s:.*)Leader: source-3\.`, output.String())
	output.Reset()
	require.NoError(t, printFleet(&output, fleet, statuses, false, nil))
	require.Less(t, strings.Count(output.String(), "\n"), 70)
	require.Regexp(t, `(?s)--all lists 825 more nodes.*835 of 835.*Cause: lagging replicas: [^\n]{1,200} and 271 more\n$`, output.String())
}

// The timeout for a silent node is 2 s, so two in sequence would take at least 4 s.
func TestStatusWaitsOnceForPausedMembers(t *testing.T) {
	c := startCluster(t,
		localcluster.Options{Shape: localcluster.Shape{Sources: 3, Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 1}})
	c.requireSuccess("fault pause source")
	defer c.requireSuccess("fault resume source")
	startedAt := time.Now()
	output := c.requireSuccess("status")
	require.Less(t, time.Since(startedAt), 4*time.Second)
	require.Len(t, regexp.MustCompile(`(?m)^source-.* unresponsive`).FindAllString(output, -1), 3, output)
}
