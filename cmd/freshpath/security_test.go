package main

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// TestSecuredCluster shares one cluster among its subtests, in order.
func TestSecuredCluster(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, localcluster.Shape{Sources: 3, Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 2})
	shopToken := c.addCredential(t, "shop --read prices,order_status --write order_status")
	monitorToken := c.addCredential(t, "monitor")
	admin := c.dialSession(t, c.adminToken)
	retryUntilSuccess(t, func() error {
		_, err := admin.Commit(t.Context(), freshpath.Set("price:a", []byte("349")), freshpath.Set("stock:a", []byte("7")))
		return err
	})
	t.Run("Redis", func(t *testing.T) { checkRedisAccess(t, c, shopToken) })
	t.Run("RedisCLI", func(t *testing.T) { checkRedisCLI(t, c, shopToken) })
	t.Run("GoClient", func(t *testing.T) { checkGoClientAccess(t, c, shopToken) })
	t.Run("HTTP", func(t *testing.T) { checkHTTPAccess(t, c, shopToken, monitorToken) })
	t.Run("Watches", func(t *testing.T) { checkWatchAccess(t, c) })
	t.Run("Commands", func(t *testing.T) { checkCommandAccess(t, c, shopToken, monitorToken) })
	t.Run("NodeServices", func(t *testing.T) { checkNodeServices(t, c, shopToken) })
	t.Run("Revocation", func(t *testing.T) { checkRevocation(t, c, shopToken) })
	t.Run("Join", func(t *testing.T) { checkJoin(t, c) })
	t.Run("NoSecrets", func(t *testing.T) { checkSecretsAreAbsent(t, c) })
}

func checkRedisAccess(t *testing.T, c *securedCluster, shopToken string) {
	ctx := t.Context()
	for _, options := range []redis.Options{{Password: shopToken, Protocol: 2}, {Username: "shop", Password: shopToken, Protocol: 3}} {
		shop := c.dialRedis(t, options)
		large := strings.Repeat("0123456789", 100_000)
		retryUntilSuccess(t, func() error { return shop.Set(ctx, "order:1", large, 0).Err() })
		retryUntilSuccess(t, func() error {
			values, err := shop.MGet(ctx, "order:1", "price:absent", "order:1").Result()
			require.True(t, err != nil || values[0] == large && values[1] == nil && values[2] == large)
			return err
		})
		for _, command := range []string{
			"GET stock:a", "MGET price:a stock:a", "EXISTS stock:a", "TTL stock:a", "FGET card:a", "FMGET 2 price:a rec:a",
			"FRANGE stock:{a}", "SET price:a 1", "DEL price:a", "MSET order:2 x price:a 1",
			"FCOMMIT IFVERSION stock:a 1 SET order:2 x",
			"SLOWLOG GET", "SLOWLOG RESET", "CONFIG SET slowlog-log-slower-than 0",
		} {
			var arguments []any
			for word := range strings.FieldsSeq(command) {
				arguments = append(arguments, word)
			}
			require.ErrorContains(t, shop.Do(ctx, arguments...).Err(), "NOPERM credential=shop has no", command)
		}
		_, err := shop.TxPipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Set(ctx, "price:a", 1, 0).Err() })
		require.ErrorContains(t, err, "NOPERM credential=shop has no write access to path=prices")
		retryUntilSuccess(t, func() error {
			count, err := shop.Exists(ctx, "order:2").Result()
			require.Zero(t, count)
			return err
		})
	}
	for _, options := range []redis.Options{{}, {Password: "wrong"}, {Username: "admin", Password: shopToken}} {
		require.ErrorContains(t, c.dialRedis(t, options).Get(ctx, "price:a").Err(), "NOAUTH")
	}

	socket, err := tls.Dial("tcp", c.cache.RESPAddress, c.clientConfig)
	require.NoError(t, err)
	replies := exchangeText(t, socket, "INFO\r\nHELLO 3\r\n*2\r\n$3\r\nGET\r\n$7\r\nprice:a\r\nAUTH "+shopToken+"\r\nPING\r\nRESET\r\nPING\r\nQUIT\r\n")
	const refusal = "-NOAUTH authentication required\r\n"
	require.Equal(t, strings.Repeat(refusal, 3)+"+OK\r\n+PONG\r\n+RESET\r\n"+refusal+"+OK\r\n", replies)

	plaintext, err := net.Dial("tcp", c.cache.RESPAddress)
	require.NoError(t, err)
	require.Equal(t, "-NOAUTH this address requires TLS\r\n", exchangeText(t, plaintext, "GET price:a\r\n"))
}

// exchangeText returns what arrives until the server ends the connection.
func exchangeText(t *testing.T, socket net.Conn, input string) string {
	t.Helper()
	defer func() { _ = socket.Close() }()
	require.NoError(t, socket.SetDeadline(time.Now().Add(testcluster.WaitTimeout)))
	_, err := io.WriteString(socket, input)
	require.NoError(t, err)
	output, err := io.ReadAll(socket)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	return string(output)
}

func checkRedisCLI(t *testing.T, c *securedCluster, shopToken string) {
	if help, _ := exec.Command("redis-cli", "--help").CombinedOutput(); !strings.Contains(string(help), "--tls") {
		t.Skip("no redis-cli with TLS is on PATH")
	}
	host, port, _ := net.SplitHostPort(c.cache.RESPAddress)
	poller.WaitUntil(t, "redis-cli read the value", func() bool {
		command := exec.Command("redis-cli", "--tls", "--cacert", c.getSecurityPath(security.AuthorityFileName), "-h", host, "-p", port, "GET", "price:a")
		command.Env = append(os.Environ(), "REDISCLI_AUTH="+shopToken)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output) == "349\n"
	})
}

func checkGoClientAccess(t *testing.T, c *securedCluster, shopToken string) {
	ctx, shop := t.Context(), c.dialSession(t, shopToken)
	retryUntilSuccess(t, func() error {
		price, err := shop.Get(ctx, "price:a")
		if err == nil {
			_, err = shop.Commit(ctx, freshpath.IfVersion("price:a", price.Version), freshpath.Set("order:3", price.Value))
		}
		return err
	})
	_, rangeErr := shop.GetRange(ctx, "stock:{a}")
	require.ErrorIs(t, rangeErr, freshpath.ErrUnauthorized)
	for _, keys := range [][]string{{"stock:a"}, {"card:a"}, {"price:never-read", "stock:never-read"}} {
		results, err := shop.GetMany(ctx, keys)
		require.ErrorIs(t, err, freshpath.ErrUnauthorized)
		require.ErrorContains(t, err, "path=stock_levels")
		require.Nil(t, results)
	}
	_, err := shop.Commit(ctx, freshpath.Set("price:a", nil))
	require.ErrorIs(t, err, freshpath.ErrUnauthorized)

	for _, options := range []freshpath.Options{{}, {TLSConfig: c.clientConfig}, {TLSConfig: c.clientConfig, Token: "wrong"}} {
		options.Addresses = []string{c.cache.RESPAddress}
		_, err := freshpath.Dial(ctx, options)
		require.ErrorIs(t, err, freshpath.ErrUnauthorized)
	}
	_, err = freshpath.Dial(ctx, freshpath.Options{Addresses: []string{c.cache.RESPAddress}, Token: shopToken})
	require.ErrorIs(t, err, freshpath.ErrInvalid)
}

func checkHTTPAccess(t *testing.T, c *securedCluster, shopToken, monitorToken string) {
	source := c.GetManifest().SelectNodes(topology.RoleSource, "")[0]
	for _, expected := range []struct {
		token, address, line, body string
		statusCode                 int
	}{
		{"", c.cache.HTTPAddress, "GET /healthz", "", 200},
		{"", c.cache.HTTPAddress, "GET /metrics", "", 401},
		{"wrong", c.cache.HTTPAddress, "GET /v1/keys/price:a", "", 401},
		{monitorToken, source.HTTPAddress, "GET /metrics", "", 200},
		{monitorToken, source.HTTPAddress, "GET /v1/status", "", 200},
		{monitorToken, c.cache.HTTPAddress, "GET /v1/keys/price:a", "", 403},
		{shopToken, c.cache.HTTPAddress, "GET /v1/keys/card:a", "", 403},
		{shopToken, c.cache.HTTPAddress, "GET /v1/ranges/stock:{a}", "", 403},
		{shopToken, c.cache.HTTPAddress, "PUT /v1/keys/price:a", "1", 403},
		{shopToken, c.cache.HTTPAddress, "DELETE /v1/keys/price:a", "", 403},
		{shopToken, c.cache.HTTPAddress, "POST /v1/read", `{"keys": ["price:a", "stock:a"]}`, 403},
		{shopToken, c.cache.HTTPAddress, "POST /v1/read", `{"keys": ["price:a"]}`, 200},
		{shopToken, c.cache.HTTPAddress, "POST /v1/commit", `{"conditions": [{"key": "stock:a", "version": 1}], "writes": [{"key": "order:4", "value": "x"}]}`, 403},
		{shopToken, source.HTTPAddress, "PUT /v1/source/lost-members/x", "", 403},
		{shopToken, source.HTTPAddress, "GET /debug/pprof/heap", "", 403},
		{c.adminToken, source.HTTPAddress, "GET /debug/pprof/heap", "", 200},
		{shopToken, c.cache.HTTPAddress, "GET /v1/slowlog", "", 403},
		{c.adminToken, c.cache.HTTPAddress, "GET /v1/slowlog", "", 200},
	} {
		reply := sendRequest(t, c.loadAccess(t, expected.token), expected.address, expected.line, expected.body)
		require.Equal(t, expected.statusCode, reply.statusCode, "%s: %.200s", expected.line, reply.body)
		require.True(t, reply.statusCode == http.StatusOK || strings.Contains(reply.body, map[int]string{401: `"code":"NOAUTH"`, 403: `"code":"NOPERM"`}[reply.statusCode]), reply.body)
	}
	shop := security.Access{TLSConfig: c.clientConfig, Token: shopToken}
	poller.WaitUntil(t, "HTTP served the value", func() bool {
		reply := sendRequest(t, shop, c.cache.HTTPAddress, "GET /v1/keys/price:a", "")
		require.Equal(t, "no-store", reply.header.Get("Cache-Control"))
		return reply.body == "349"
	})
	poller.WaitUntil(t, "HTTP saved a value", func() bool {
		return sendRequest(t, shop, c.cache.HTTPAddress, "PUT /v1/keys/order:4", "x").statusCode == http.StatusOK
	})
	require.NotContains(t, sendRequest(t, shop, c.cache.HTTPAddress, "GET /v1/settings", "").body, "token_sha256")
}

func checkCommandAccess(t *testing.T, c *securedCluster, shopToken, monitorToken string) {
	require.Contains(t, c.requireAllowed(t, monitorToken, "status"), "source-")
	c.requireAllowed(t, monitorToken, "topology show")
	c.requireRefused(t, "", "status", "authentication required")
	configFile := writeFile(t, "escalation: {max_rate: 40000}")
	for _, commandLine := range []string{"config apply " + configFile, "credential add other --admin", "cluster restart " + c.cache.Name} {
		c.requireRefused(t, shopToken, commandLine, "NOPERM credential=shop has no admin access")
	}
	c.requireRefused(t, shopToken, "credential list", "no admin access")
	c.requireAllowed(t, c.adminToken, "config apply --timeout 1m "+configFile)
	require.Regexp(t, `shop +false +prices,order_status +order_status`, c.requireAllowed(t, c.adminToken, "credential list"))
	c.requireRefused(t, c.adminToken, "credential add other --read price", `unknown path "price"`)
	c.requireRefused(t, c.adminToken, "credential add shop", "credential shop exists")
	c.requireRefused(t, c.adminToken, "credential revoke admin", "cannot revoke itself")
	_, output, err := c.runWithToken(t, shopToken, c.cache.RESPAddress, "get stock:a")
	require.Error(t, err)
	require.Contains(t, output, "NOPERM credential=shop has no read access")

	// The node identity outranks a token from the environment, which may be the lost one.
	c.requireAllowed(t, "lost", "credential list --identity-dir "+c.GetManifest().IdentityDirectory)

	// --dir supplies the node identity.
	output, exitCode := runProcess(t, "load", "--dir", c.directory, "--duration", "1s", "--keys", "1000", "--stores", "2", "--read-rate", "50", "--write-rate", "20")
	require.Zero(t, exitCode, output)
}

func checkNodeServices(t *testing.T, c *securedCluster, shopToken string) {
	identity, err := security.LoadIdentity(c.GetManifest().IdentityDirectory)
	require.NoError(t, err)
	document, err := node.FetchSettings(security.WithAccess(t.Context(), identity.GetAccess()), c.cache.HTTPAddress)
	require.NoError(t, err)
	source := document.Topology.SelectNodes(func(member *topology.Node) bool { return member.Role == topology.RoleSource })[0]
	otherDirectory := t.TempDir()
	_, err = security.Initialize(otherDirectory, nil)
	require.NoError(t, err)
	other, err := security.LoadIdentity(filepath.Join(otherDirectory, security.IdentityDirectoryName))
	require.NoError(t, err)
	otherAccess := security.Access{TLSConfig: other.GetAccess().TLSConfig.Clone()}
	otherAccess.TLSConfig.RootCAs = c.clientConfig.RootCAs
	otherAccess.TLSConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &otherAccess.TLSConfig.Certificates[0], nil
	}

	dialService := func(access security.Access, service wire.Service) error {
		endpoint := access.NewEndpoint(wire.TCP{})
		endpoint.Self = source
		conn, err := endpoint.Dial(t.Context(), source.NodeAddress, service)
		if err == nil {
			conn.Close()
		}
		return err
	}
	for _, service := range []wire.Service{wire.ServiceRead, wire.ServiceStream, wire.ServiceCommit, wire.ServiceEscalation, wire.ServiceConsensus} {
		require.NoError(t, dialService(identity.GetAccess(), service))
		require.ErrorContains(t, dialService(security.Access{}, service), "requires TLS")
		require.Error(t, dialService(otherAccess, service))
		for _, token := range []string{"", shopToken, c.adminToken} {
			require.ErrorContains(t, dialService(c.loadAccess(t, token), service), "requires a node certificate")
		}
	}
	// A node takes no watermark from a peer of another authority either.
	require.ErrorContains(t, dialService(other.GetAccess(), wire.ServiceStream), "unknown authority")
}

func checkRevocation(t *testing.T, c *securedCluster, shopToken string) {
	shop := c.dialSession(t, shopToken)
	socket, err := tls.Dial("tcp", c.cache.RESPAddress, c.clientConfig)
	require.NoError(t, err)
	_, err = fmt.Fprintf(socket, "AUTH %s\r\n", shopToken)
	require.NoError(t, err)
	line, err := bufio.NewReader(socket).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "+OK\r\n", line)

	// The first token is revoked too, so the restart below shows that stored credentials outrank a node's file.
	firstAdminToken := c.adminToken
	c.adminToken = c.addCredential(t, "operator --admin")
	c.requireAllowed(t, c.adminToken, "credential revoke --timeout 1m shop")
	c.requireAllowed(t, c.adminToken, "credential revoke --timeout 1m admin")
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(testcluster.WaitTimeout)))
	_, err = socket.Read(make([]byte, 1))
	require.True(t, err != nil && !errors.Is(err, os.ErrDeadlineExceeded), "the idle connection stayed open: %v", err)
	poller.WaitUntil(t, "the Go client reported the revocation", func() bool {
		_, err := shop.Get(t.Context(), "price:a")
		require.Error(t, err)
		return errors.Is(err, freshpath.ErrUnauthorized)
	})

	c.requireAllowed(t, c.adminToken, "cluster restart "+c.cache.Name)
	for _, token := range []string{shopToken, firstAdminToken} {
		require.Equal(t, http.StatusUnauthorized, sendRequest(t, c.loadAccess(t, token), c.cache.HTTPAddress, "GET /v1/status", "").statusCode)
	}
}

func checkJoin(t *testing.T, c *securedCluster) {
	startProcess(t, "node", "--seed", "https://"+c.cache.HTTPAddress, "--name", "joined", "--role", "cache", "--region", "r1",
		"--base-port", findFreePort(t, 3), "--data-dir", t.TempDir(), "--identity-dir", c.GetManifest().IdentityDirectory)
	poller.WaitUntil(t, "the node had joined", func() bool {
		for line := range strings.Lines(c.requireAllowed(t, c.adminToken, "status")) {
			if strings.HasPrefix(line, "joined") && strings.Contains(line, " ready") && !strings.Contains(line, "not ready") && !strings.Contains(line, "joining") {
				return true
			}
		}
		return false
	})
}

func checkSecretsAreAbsent(t *testing.T, c *securedCluster) {
	texts := c.outputs
	for _, member := range c.GetManifest().Nodes {
		log, err := os.ReadFile(member.LogFile)
		require.NoError(t, err)
		texts = append(texts, string(log))
		for _, route := range []string{"/v1/status", "/v1/settings", "/metrics"} {
			reply := sendRequest(t, c.loadAccess(t, c.adminToken), member.HTTPAddress, "GET "+route, "")
			require.Equal(t, http.StatusOK, reply.statusCode)
			texts = append(texts, reply.body)
		}
	}
	for _, secret := range append(c.tokens, "PRIVATE KEY") {
		require.NotContains(t, strings.Join(texts, "\n"), secret)
	}
}

// No listener is opened here: each command must fail first.
func TestOldDiskExportsNothingToARevokedToken(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, testcluster.SmallestShape)
	replica := c.GetManifest().SelectNodes(topology.RoleReplica, "")[0]
	leakedToken := c.addCredential(t, "leaked --admin")
	settingsFile := filepath.Join(replica.DataDirectory, "settings.json.gz")
	oldSettings, err := os.ReadFile(settingsFile)
	require.NoError(t, err)
	c.requireAllowed(t, c.adminToken, "credential revoke leaked --timeout 1m")
	c.requireSuccess("fault kill source,replica,view,cache")
	require.NoError(t, os.WriteFile(settingsFile, oldSettings, 0o600))
	c.requireSuccess("fault restart replica")
	retryUntilSuccess(t, func() error {
		_, output, err := c.runWithToken(t, leakedToken, replica.HTTPAddress, "export - --format jsonl --allow-stale")
		require.Error(t, err, output)
		if strings.Contains(output, "may have been revoked") {
			return nil
		}
		return fmt.Errorf("%w: %s", err, output)
	})

	leaked := c.loadAccess(t, leakedToken)
	for _, line := range []string{"GET /debug/pprof/", "PUT /v1/source/lost-members/source-r1-0", "GET /v1/status", "GET /metrics", "GET /"} {
		require.Contains(t, sendRequest(t, leaked, replica.HTTPAddress, line, "").body, "may have been revoked", line)
	}
	_, output, _ := c.runWithToken(t, leakedToken, replica.HTTPAddress, "status")
	require.Contains(t, output, "the node awaits the cluster's settings")
	ctx := security.WithAccess(t.Context(), leaked)
	document, err := node.FetchSettings(ctx, replica.HTTPAddress)
	require.NoError(t, err)
	require.Empty(t, document.Credentials)
	listed, _ := document.Topology.FindNode(replica.Name)
	require.ErrorContains(t, settings.RequestRestart(ctx, wire.TCP{}, listed), "may have been revoked")
}

func TestUnsecuredNodeStaysOnLoopback(t *testing.T) {
	t.Parallel()
	topologyText, exitCode := runProcess(t, "topology", "generate", "--sources", "1", "r1=127.0.0.1")
	require.Zero(t, exitCode, topologyText)
	topologyFile := writeFile(t, topologyText)
	for _, commandLine := range []string{
		"node --seed 127.0.0.1:1 --role cache --region r1 --listen-host 0.0.0.0 --data-dir",
		"node --seed 127.0.0.1:1 --role cache --region r1 --host 192.0.2.1 --data-dir",
		"cluster host --topology " + topologyFile + " --host 127.0.0.1 --listen-host :: --dir",
	} {
		output, exitCode := runProcess(t, append(strings.Fields(commandLine), t.TempDir())...)
		require.Equal(t, exitFailure, exitCode, output)
		require.Contains(t, output, "is not on loopback, so the node needs authentication")
	}
}

func TestUnsecuredClusterRefusesWebPagesAndFaults(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Directory: directory, Shape: localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: 1}})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	manifest := cluster.GetManifest()
	cache, source := manifest.SelectNodes(topology.RoleCache, "")[0], manifest.SelectNodes(topology.RoleSource, "")[0]
	for _, request := range [][]string{
		{cache.HTTPAddress, "POST /v1/commit", "Origin", "http://page.example"},
		{cache.HTTPAddress, "GET /v1/keys/price:a", "Host", "rebound.example:7002"},
		{source.HTTPAddress, "PUT /v1/source/lost-members/x", "Origin", "http://" + source.HTTPAddress},
	} {
		reply := sendRequest(t, security.Access{}, request[0], request[1], `{"writes": [{"key": "price:a", "value": "1"}]}`, request[2:]...)
		require.Equal(t, http.StatusForbidden, reply.statusCode, request)
	}
	for _, input := range []string{"POST / HTTP/1.1\r\nHost: localhost\r\n\r\n", "PUT / HTTP/1.1\r\nHost: rebound.example\r\n\r\n", "\x16\x03\x01\r\n"} {
		socket, err := net.Dial("tcp", cache.RESPAddress)
		require.NoError(t, err)
		require.NotContains(t, exchangeText(t, socket, input+"SET price:a 1\r\nQUIT\r\n"), "+OK")
	}
	client := redis.NewClient(&redis.Options{Addr: cache.RESPAddress})
	defer func() { _ = client.Close() }()
	retryUntilSuccess(t, func() error {
		err := client.Do(t.Context(), "FCOMMIT", "IFVERSION", "price:a", 0, "DEL", "price:a").Err()
		require.False(t, redis.HasErrorPrefix(err, "CONFLICT"), "a refused request was written")
		return err
	})

	require.Empty(t, manifest.FaultAddress)
	c := &testCluster{Cluster: cluster, t: t, directory: directory}
	c.requireFailure("fault kill cache", "--faults")
	c.requireFailure("credential add shop", "runs without security")
}
