package main

import (
	"crypto/rand"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config/security"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestLocalCacheHasNoOldBudgetOnceConfigApplyHasSucceeded(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shape: smallShape, ConfigFile: writeConfig(t, "1h")})
	address := cluster.GetManifest().SelectNodes(topology.RoleCache, "")[0].RESPAddress
	// Each client refreshes its settings at another time.
	var clients []*freshpath.Client
	for range 10 {
		client := testcluster.DialClient(t, freshpath.Options{Addresses: []string{address}, LocalCacheBytes: 1 << 20})
		retryUntilSuccess(t, func() error {
			_, err := client.NewSession().Get(t.Context(), "price:a")
			return err
		})
		clients = append(clients, client)
		time.Sleep(50 * time.Millisecond)
	}
	cluster.requireSuccess("config apply --timeout 1m " + writeConfig(t, "1m"))
	for _, client := range clients {
		retryUntilSuccess(t, func() error {
			result, err := client.NewSession().Get(t.Context(), "price:a")
			require.LessOrEqual(t, result.TTL, time.Minute)
			return err
		})
	}
}

func TestCutOffNodesRefuseARevokedToken(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, smallShape)
	replica := c.GetManifest().SelectNodes(topology.RoleReplica, "")[0]
	leaked := c.loadAccess(t, c.addCredential(t, "leaked --admin"))
	readKey := func() httpReply { return sendRequest(t, leaked, c.cache.HTTPAddress, "GET /v1/keys/rec:a", "") }
	listProfiles := func() httpReply { return sendRequest(t, leaked, replica.HTTPAddress, "GET /debug/pprof/", "") }
	poller.WaitUntil(t, "the cache answered", func() bool { return readKey().statusCode == http.StatusNotFound })
	require.Equal(t, http.StatusOK, listProfiles().statusCode)

	document, err := node.FetchSettings(security.WithAccess(t.Context(), leaked), replica.HTTPAddress)
	require.NoError(t, err)
	listed, _ := document.Topology.FindNode(replica.Name)
	conn, err := leaked.NewEndpoint(wire.TCP{}).DialCaller(t.Context(), listed.NodeAddress, wire.ServiceSettings)
	require.NoError(t, err)
	defer conn.Close()

	c.requireSuccess("fault partition replica,cache")
	// On a busy machine the source can miss the timeout.
	poller.WaitUntil(t, "both nodes were suspended", func() bool {
		_, output, err := c.runWithToken(t, c.adminToken, c.cache.HTTPAddress, "credential revoke leaked --timeout 1s")
		require.Error(t, err, output)
		return strings.Count(output, "serves no client until then") == 2
	})
	poller.WaitUntil(t, "the replica had closed the token's connection", func() bool { return conn.GetCloseCause() != nil })
	require.Contains(t, readKey().body, "settings not confirmed")
	require.Contains(t, listProfiles().body, "may have been revoked")
}

func TestRevocationNamesTheIdentityForANodeThatLacksTheCallersToken(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, smallShape)
	source := c.GetManifest().SelectNodes(topology.RoleSource, "")[0]
	c.requireSuccess("fault partition cache")
	var token string
	poller.WaitUntil(t, "a new admin token was stored", func() bool {
		token, _, _ = c.runWithToken(t, c.adminToken, source.HTTPAddress, "credential add --admin --timeout 1s ops"+strings.ToLower(rand.Text()))
		return token != ""
	})
	poller.WaitUntil(t, "the command named the way to suspend the cache", func() bool {
		_, output, _ := c.runWithToken(t, strings.TrimSpace(token), source.HTTPAddress, "credential revoke admin --timeout 1s")
		return strings.Contains(output, "run the command again with --identity-dir")
	})
	c.requireFailure("credential revoke admin --timeout 5s", "serves no client until then")
}

func TestDeclareLostNamesTheIdentityForMembersWithoutSettings(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, localcluster.Shape{Sources: 3, Regions: 1, Shards: 1, Replicas: 1, Caches: 1})
	addedToken := c.addCredential(t, "second --admin")
	c.requireSuccess("fault kill source")
	c.requireSuccess("fault restart source-r1-0,source-r1-1 --wipe")
	c.requireSuccess("fault restart source-r1-2")
	ctx := security.WithAccess(t.Context(), c.loadAccess(t, c.adminToken))
	for i, member := range c.GetManifest().SelectNodes(topology.RoleSource, "") {
		poller.WaitUntil(t, member.Name+" ran, and waited for a declaration if it was empty", func() bool {
			status, err := node.FetchStatus(ctx, member.HTTPAddress)
			return err == nil && (i == 2 || awaitsAcceptance(status))
		})
	}
	const commandLine = "source declare-lost source-r1-0 --accept-data-loss"
	for _, token := range []string{c.adminToken, addedToken} {
		c.requireRefused(t, token, commandLine, "pass --identity-dir in its place")
	}
	c.requireAllowed(t, "", commandLine+" --identity-dir "+c.getSecurityPath("node"))
	poller.WaitUntil(t, "the source had recovered", func() bool {
		_, exitCode := c.runCommand("set price:a 1")
		return exitCode == 0
	})
}
