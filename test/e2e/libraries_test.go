package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

// requiresClientsVariable turns a skipped library into a failure. .ci/clients sets it.
const requiresClientsVariable = "FRESHPATH_REQUIRE_CLIENTS"

// requireInstalled skips the test unless the command succeeds.
func requireInstalled(t *testing.T, description string, command ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err != nil {
		require.Empty(t, os.Getenv(requiresClientsVariable), "%s is not installed: %v: %s", description, err, output)
		t.Skipf("%s is not installed; .ci/clients installs it", description)
	}
}

func startLibraryCluster(t *testing.T, flags ...string) *cluster {
	return startCluster(t, t.TempDir(), append(flags, "--config", testcluster.WriteFile(t, "freshpath.yaml", longBudgets),
		"--sources", "1", "--regions", "1", "--shards", "2", "--replicas", "1", "--caches", "1", "--faults")...)
}

// runPackageTests lags the replicas, so that only a session's floor makes a read see the last write.
func runPackageTests(t *testing.T, c *cluster, options freshpath.Options, variables ...string) {
	options.Addresses = []string{c.listNodes("cache")[0].RESPAddress}
	client, err := freshpath.Dial(t.Context(), options)
	require.NoError(t, err)
	session := client.NewSession()
	require.NoError(t, session.RaiseFloor("prices", 1_799_000_000_000_001))
	variables = append(variables, "PYTHONPATH=src", "PYTHONDONTWRITEBYTECODE=1", "FRESHPATH_TEST_ADDRESS="+options.Addresses[0], "FRESHPATH_TEST_SESSION="+session.EncodeToken())
	var urls []string
	for _, cache := range c.listNodes("cache") {
		urls = append(urls, map[bool]string{false: "http://", true: "https://"}[options.TLSConfig != nil]+cache.HTTPAddress)
	}
	variables = append(variables, "FRESHPATH_TEST_URLS="+strings.Join(urls, ","))
	response := httptest.NewRecorder()
	client.WrapHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		require.NoError(t, freshpath.GetSession(request.Context()).RaiseFloor("prices", 300))
	}), freshpath.CookieOptions{Secrets: []string{"secret"}}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	cookie, _, _ := strings.Cut(response.Header().Get("Set-Cookie"), ";")
	variables = append(variables, "FRESHPATH_TEST_COOKIE="+cookie)
	require.NoError(t, client.Close())
	c.injectFault("lag replica 30ms")
	runSuite := func(t *testing.T, directory, expectedSummary string, arguments ...string) {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir, command.Env = filepath.Join("../../clients", directory), append(os.Environ(), variables...)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Regexp(t, expectedSummary, string(output))
	}
	t.Run("python", func(t *testing.T) {
		requireInstalled(t, "redis-py 7 and opentelemetry-sdk", "python3", "-c",
			"import opentelemetry.sdk, redis; assert redis.VERSION >= (7, 4)")
		runSuite(t, "python", `Ran [1-9]\d* tests`, "python3", "-m", "unittest", "discover", "tests")
	})
	t.Run("typescript", func(t *testing.T) {
		requireInstalled(t, "the node_modules of clients/typescript", "npm", "ls", "--prefix", "../../clients/typescript")
		runSuite(t, "typescript", `pass [1-9]`, "npm", "test")
	})
}

func TestClientLibraries(t *testing.T) {
	c := startLibraryCluster(t)
	address := c.listNodes("cache")[0].RESPAddress
	t.Run("rueidis", func(t *testing.T) { checkRueidis(t, address) })
	t.Run("go-redis with a client-side cache", func(t *testing.T) { checkCachingGoRedis(t, address) })
	t.Run("redis-benchmark", func(t *testing.T) { checkRedisBenchmark(t, c, address) })
	runPackageTests(t, c, freshpath.Options{})
}

func TestClientLibrariesOnSecuredCluster(t *testing.T) {
	if os.Getenv(requiresClientsVariable) == "" {
		t.Skip(".ci/clients runs this test")
	}
	c := startLibraryCluster(t, "--secure")
	token, err := exec.CommandContext(t.Context(), getBinary(t), "credential", "add", "shop", "--read", "*", "--write", "prices,stock_levels", "--dir", c.directory).Output()
	require.NoError(t, err)
	authorityFile := filepath.Join(c.directory, "security", "ca.crt")
	authority, err := os.ReadFile(authorityFile)
	require.NoError(t, err)
	options := freshpath.Options{TLSConfig: &tls.Config{RootCAs: x509.NewCertPool()}, Token: strings.TrimSpace(string(token))}
	require.True(t, options.TLSConfig.RootCAs.AppendCertsFromPEM(authority))
	runPackageTests(t, c, options, "FRESHPATH_CA_FILE="+authorityFile, "FRESHPATH_TOKEN="+options.Token)
}

func checkRueidis(t *testing.T, address string) {
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{address}})
	require.NoError(t, err)
	defer client.Close()
	ctx := t.Context()
	for i := range 20 {
		key, expected := fmt.Sprint("price:rueidis", i%4), fmt.Sprint(i)
		require.NoError(t, client.Do(ctx, client.B().Set().Key(key).Value(expected).Build()).Error())
		actual, err := client.DoCache(ctx, client.B().Get().Key(key).Cache(), time.Hour).ToString()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.ErrorContains(t, client.Do(ctx, client.B().Incr().Key("price:rueidis").Build()).Error(), "INCR")
}

func checkCachingGoRedis(t *testing.T, address string) {
	client := redis.NewClient(&redis.Options{Addr: address, PoolSize: 1, ClientSideCacheConfig: &redis.ClientSideCacheConfig{}})
	defer func() { _ = client.Close() }()
	for i := range 20 {
		key, expected := fmt.Sprint("price:go-redis", i%4), fmt.Sprint(i)
		require.NoError(t, client.Set(t.Context(), key, expected, 0).Err())
		actual, err := client.Get(t.Context(), key).Result()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func checkRedisBenchmark(t *testing.T, c *cluster, address string) {
	requireInstalled(t, "redis-benchmark", "redis-benchmark", "--version")
	host, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	runBenchmark := func(arguments string) (string, int) {
		return testcluster.RunProgram(t, "redis-benchmark", append([]string{"-h", host, "-p", port, "-q", "-n", "200"}, strings.Fields(arguments)...)...)
	}
	for _, arguments := range []string{"-t ping", "SET price:benchmark 5", "-r 100 GET price:__rand_int__", "--cluster -P 4 -r 100 FGET price:{tag}:__rand_int__"} {
		output, exitCode := runBenchmark(arguments)
		require.Zero(t, exitCode, output)
		require.Contains(t, output, "requests per second")
		require.NotContains(t, output, "WARNING")
	}
	poller.WaitUntil(t, "the benchmark's write was read", func() bool {
		output, _ := c.runCommand("get", "--raw", "price:benchmark")
		return output == "5"
	})
	// The built-in tests use the table "key", and data types that do not exist here.
	for arguments, expectedText := range map[string]string{"-t set": `unknown table "key"`, "-t lpush": "LPUSH"} {
		output, exitCode := runBenchmark(arguments)
		require.NotZero(t, exitCode, output)
		require.Contains(t, output, expectedText)
	}
}
