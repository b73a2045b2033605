package main

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/backup"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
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

// The cache is paused during each command, so no notice reaches it, and only the end of its budget stops the token.
func TestRevocationIsPendingUntilACutOffCacheIsFenced(t *testing.T) {
	t.Parallel()
	c := newSecuredCluster(t, startCluster(t, localcluster.Options{
		Shape: smallShape, IsSecure: true, ConfigFile: writeConfig(t, "20s"),
	}))
	source := c.GetManifest().SelectNodes(topology.RoleSource, "")[0]
	leaked := c.loadAccess(t, c.addCredential(t, "leaked --admin"))
	callCache := func(line string) httpReply { return sendRequest(t, leaked, c.cache.HTTPAddress, line, "") }
	revokeCredential := func(timeout string) (output string, err error) {
		c.requireSuccess("fault pause cache")
		defer c.requireSuccess("fault resume cache")
		_, output, err = c.runWithToken(t, c.adminToken, source.HTTPAddress, "credential revoke leaked --timeout "+timeout)
		return output, err
	}
	const readLine = "GET /v1/keys/price:a"
	poller.WaitUntil(t, "the cache answered", func() bool { return callCache(readLine).statusCode == http.StatusNotFound })
	c.requireSuccess("fault partition cache")

	var pending []string
	// On a busy machine the source can miss the timeout.
	poller.WaitUntil(t, "the revocation was pending", func() bool {
		output, err := revokeCredential("1s")
		require.Error(t, err, output)
		pending = regexp.MustCompile(`(?s)pending for up to (\d+s);.*` + c.cache.Name).FindStringSubmatch(output)
		return pending != nil
	})
	pendingDuration, err := time.ParseDuration(pending[1])
	require.NoError(t, err)
	fencedAt, readAt := time.Now().Add(pendingDuration), time.Now()
	result, err := c.dialSession(t, c.tokens[1]).Get(t.Context(), "price:a")
	require.NoError(t, err, "a notice has reached the cache, so the fence is not tested")
	require.Less(t, readAt.Add(result.TTL), fencedAt, "the old budget outlasts the reported time")

	output, err := revokeCredential("1m")
	require.NoError(t, err, output)
	require.Regexp(t, "(?s)the old limits have passed.*"+c.cache.Name, output)
	for _, line := range []string{readLine, "PUT /v1/keys/price:a"} {
		reply := callCache(line)
		require.Equal(t, http.StatusServiceUnavailable, reply.statusCode, "%s: %s", line, reply.body)
	}
	c.requireSuccess("fault heal")
	hasReset := false
	poller.WaitUntil(t, "the cache refused the token", func() bool {
		reply, err := trySendRequest(t, leaked, c.cache.HTTPAddress, readLine, "")
		// The arrival of the revocation resets the token's connections. The next request must be refused for it.
		if errors.Is(err, syscall.ECONNRESET) && !hasReset {
			hasReset = true
			return false
		}
		require.NoError(t, err)
		require.False(t, hasReset && reply.statusCode != http.StatusUnauthorized, reply.body)
		require.Contains(t, []int{http.StatusServiceUnavailable, http.StatusUnauthorized}, reply.statusCode, reply.body)
		return reply.statusCode == http.StatusUnauthorized
	})
}

func TestRevocationSuspendsANodeThatLacksTheCallersToken(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, smallShape)
	source := c.GetManifest().SelectNodes(topology.RoleSource, "")[0]
	readKey := func() httpReply {
		return sendRequest(t, c.loadAccess(t, c.adminToken), c.cache.HTTPAddress, "GET /v1/keys/rec:a", "")
	}
	poller.WaitUntil(t, "the cache answered", func() bool { return readKey().statusCode == http.StatusNotFound })
	c.requireSuccess("fault partition cache")
	var token string
	poller.WaitUntil(t, "a new admin token was stored", func() bool {
		token, _, _ = c.runWithToken(t, c.adminToken, source.HTTPAddress, "credential add --admin --timeout 1s ops"+strings.ToLower(rand.Text()))
		return token != ""
	})
	token = strings.TrimSpace(token)
	// A change that restricts nothing suspends nothing.
	poller.WaitUntil(t, "the cache had the notice of a new credential", func() bool {
		_, output, _ := c.runWithToken(t, token, source.HTTPAddress, "credential add --timeout 1s shop"+strings.ToLower(rand.Text()))
		return strings.Contains(output, c.cache.Name+": it has yet to learn of this token\n")
	})
	require.Equal(t, http.StatusNotFound, readKey().statusCode)
	poller.WaitUntil(t, "the cache was suspended", func() bool {
		_, output, err := c.runWithToken(t, token, source.HTTPAddress, "credential revoke admin --timeout 1s")
		require.Error(t, err, output)
		return strings.Contains(output, c.cache.Name+": it has yet to learn of this token, and serves no client until then")
	})
	require.Contains(t, readKey().body, "settings not confirmed")
}

func TestRevocationWithoutTheSource(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, localcluster.Shape{Sources: 3, Regions: 1, Shards: 1, Replicas: 1, Caches: 2})
	caches := c.GetManifest().SelectNodes(topology.RoleCache, "")
	leaked, admin := c.loadAccess(t, c.addCredential(t, "leaked --admin")), c.loadAccess(t, c.adminToken)
	getStatusCode := func(access security.Access, address string) int {
		_, err := node.FetchSettings(security.WithAccess(t.Context(), access), address)
		if reply, hasReplied := errors.AsType[*node.HTTPError](err); hasReplied {
			return reply.StatusCode
		} else if err != nil {
			return 0
		}
		return http.StatusOK
	}
	waitForRefusal := func(address string) {
		t.Helper()
		poller.WaitUntil(t, address+" accepted only the other token", func() bool {
			return getStatusCode(admin, address) == http.StatusOK && getStatusCode(leaked, address) == http.StatusUnauthorized
		})
	}
	c.requireSuccess("fault kill source," + caches[1].Name)

	c.requireRefused(t, c.adminToken, "credential revoke leaked --timeout 100ms", "run the command again with --identity-dir")
	document, err := node.FetchSettings(security.WithAccess(t.Context(), admin), c.cache.HTTPAddress)
	require.NoError(t, err)
	listed, _ := document.Topology.FindNode(c.cache.Name)
	err = settings.SendRevocations(security.WithAccess(t.Context(), leaked), wire.TCP{}, listed, &settings.Revocations{NewHashes: []string{document.Credentials[0].TokenHash}})
	require.ErrorContains(t, err, "needs the node identity")
	require.Equal(t, http.StatusOK, getStatusCode(leaked, c.cache.HTTPAddress))

	poller.WaitUntil(t, "both running nodes had the revocation", func() bool {
		output, exitCode := c.runCommand("credential revoke leaked --timeout 100ms")
		require.Equal(t, exitFailure, exitCode, output)
		return strings.Contains(output, "2 of 6 nodes have saved the revocation") && strings.Contains(output, caches[1].Name+": down")
	})
	require.Equal(t, http.StatusUnauthorized, getStatusCode(leaked, c.cache.HTTPAddress))

	// A node that is alone finds the revocation on an old disk too, and passes it on.
	c.requireSuccess("fault kill replica,cache")
	require.NoError(t, os.Remove(filepath.Join(c.cache.DataDirectory, "pending-revocations.json")))
	c.requireSuccess("fault restart " + c.cache.Name)
	waitForRefusal(c.cache.HTTPAddress)
	c.requireSuccess("fault restart " + caches[1].Name)
	waitForRefusal(caches[1].HTTPAddress)

	c.requireSuccess("fault restart source,replica")
	for _, member := range c.GetManifest().Nodes {
		waitForRefusal(member.HTTPAddress)
	}
	poller.WaitUntil(t, "the source had stored the revocation", func() bool {
		output, exitCode := c.runCommand("credential list")
		return exitCode == 0 && !strings.Contains(output, "leaked")
	})
	c.requireSuccess("credential revoke leaked --timeout 1m")
	require.Equal(t, http.StatusOK, getStatusCode(c.loadAccess(t, c.addCredential(t, "leaked")), c.cache.HTTPAddress))
}

func TestTokenThatWasRevokedWithoutTheSourceAddsNoCredentialAtItsReturn(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, testcluster.SmallestShape)
	leaked := security.WithAccess(t.Context(), c.loadAccess(t, c.addCredential(t, "leaked --admin")))
	document, err := node.FetchSettings(leaked, c.cache.HTTPAddress)
	require.NoError(t, err)
	c.requireSuccess("fault kill source,replica,view")
	poller.WaitUntil(t, "the cache had the revocation", func() bool {
		output, _ := c.runCommand("credential revoke leaked --timeout 100ms")
		return strings.Contains(output, "1 of 4 nodes have saved the revocation")
	})
	added := security.Credential{Name: "added", IsAdmin: true}
	added.GenerateToken()
	c.requireSuccess("fault restart source")
	ctx, cancel := context.WithTimeout(leaked, testcluster.WaitTimeout)
	defer cancel()
	_, err = settings.SubmitChange(ctx, wire.TCP{}, document.Topology, settings.Change{AddCredential: &added})
	require.ErrorContains(t, err, "invalid credential")
}

func TestTokenThatWasRevokedWithoutTheSourceAddsNoCredentialAfterAPartition(t *testing.T) {
	t.Parallel()
	requireRefusalAfterPartition(t, func(ctx context.Context, placement *topology.Map) error {
		added := security.Credential{Name: "added", IsAdmin: true}
		added.GenerateToken()
		_, err := settings.SubmitChange(ctx, wire.TCP{}, placement, settings.Change{AddCredential: &added})
		return err
	})
}

func TestTokenThatWasRevokedWithoutTheSourceBeginsNoRestoreAfterAPartition(t *testing.T) {
	t.Parallel()
	requireRefusalAfterPartition(t, func(ctx context.Context, placement *topology.Map) error {
		members := placement.SelectNodes(func(member *topology.Node) bool { return member.Role == topology.RoleSource })
		_, err := backup.StoreRestoreState(ctx, members, backup.RestoreState{ClusterID: "other", AsOf: 1, FirstIndex: 1000, RunID: "run"}, testcluster.WaitTimeout)
		return err
	})
}

func TestLeaderThatReachesNoOtherNodeAcceptsOnlyTheIdentity(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, testcluster.SmallestShape)
	identity, err := security.LoadIdentity(c.GetManifest().IdentityDirectory)
	require.NoError(t, err)
	asNode := security.WithAccess(t.Context(), identity.GetAccess())
	document, err := node.FetchSettings(asNode, c.cache.HTTPAddress)
	require.NoError(t, err)
	submitChange := func(access security.Access) error {
		ctx, cancel := context.WithTimeout(security.WithAccess(t.Context(), access), testcluster.WaitTimeout)
		defer cancel()
		_, err := settings.SubmitChange(ctx, wire.TCP{}, document.Topology, settings.Change{ConfigText: new(document.ConfigText + "\n")})
		return err
	}
	c.requireSuccess("fault kill cache,replica,view")
	require.ErrorContains(t, submitChange(c.loadAccess(t, c.adminToken)), "may have been revoked")
	require.NoError(t, submitChange(identity.GetAccess()))
}

// requireRefusalAfterPartition calls submitRequest with admin tokens that the cache has revoked while the source was cut off.
func requireRefusalAfterPartition(t *testing.T, submitRequest func(context.Context, *topology.Map) error) {
	t.Helper()
	c := startSecuredCluster(t, testcluster.SmallestShape)
	identity, err := security.LoadIdentity(c.GetManifest().IdentityDirectory)
	require.NoError(t, err)
	asNode := security.WithAccess(t.Context(), identity.GetAccess())
	// The cache can reach the source before the token does, so one token would not always test the collection.
	accessByName := map[string]security.Access{}
	for _, name := range []string{"first", "second", "third", "fourth", "fifth"} {
		accessByName[name] = c.loadAccess(t, c.addCredential(t, name+" --admin"))
	}
	document, err := node.FetchSettings(asNode, c.cache.HTTPAddress)
	require.NoError(t, err)
	require.Len(t, document.Credentials, 1+len(accessByName))
	cache, _ := document.Topology.FindNode(c.cache.Name)
	c.requireSuccess("fault kill replica,view")
	for _, leaked := range document.Credentials[1:] {
		c.requireSuccess("fault partition source")
		require.NoError(t, settings.SendRevocations(asNode, wire.TCP{}, cache, &settings.Revocations{NewHashes: []string{leaked.TokenHash}}))
		c.requireSuccess("fault heal")
		ctx, cancel := context.WithTimeout(security.WithAccess(t.Context(), accessByName[leaked.Name]), testcluster.WaitTimeout)
		err = submitRequest(ctx, document.Topology)
		cancel()
		require.ErrorContains(t, err, "invalid credential")
	}
}

func TestMemberWithAnEmptyDiskHidesNoCredential(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, localcluster.Shape{Sources: 3, Regions: 1, Shards: 1, Replicas: 1, Caches: 1})
	c.addCredential(t, "leaked")
	c.requireSuccess("fault kill source")
	c.requireSuccess("fault restart source-r1-0 --wipe")
	poller.WaitUntil(t, "status with a token showed that the member waits", func() bool {
		_, output, _ := c.runWithToken(t, c.adminToken, c.cache.HTTPAddress, "status --json")
		return regexp.MustCompile(`"waiting_for": *"[^"]*may have been revoked`).MatchString(output)
	})
	require.Contains(t, c.requireSuccess("credential list"), "leaked")
	c.requireFailure("credential revoke leaked --timeout 100ms", "nodes have saved the revocation")
}

func TestDeclareLostNamesTheIdentityForMembersWithoutSettings(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, localcluster.Shape{Sources: 3, Regions: 1, Shards: 1, Replicas: 1, Caches: 1})
	addedToken := c.addCredential(t, "second --admin")
	c.requireSuccess("fault kill source")
	c.requireSuccess("fault restart source-r1-0,source-r1-1 --wipe")
	c.requireSuccess("fault restart source-r1-2")
	identity, err := security.LoadIdentity(c.GetManifest().IdentityDirectory)
	require.NoError(t, err)
	ctx := security.WithAccess(t.Context(), identity.GetAccess())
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
