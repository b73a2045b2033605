package e2e

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

// longBudgets keep a slow machine from refusing reads in tests that are not about time.
const longBudgets = `
paths:
  order_status: {tables: [order], budget: 1m, policy: escalate}
  prices:       {tables: [price, card], budget: 1m, policy: escalate}
  stock_levels: {tables: [stock], budget: 1m, policy: degrade, max_stale: 1h}
`

func TestStockClientsReadAndWrite(t *testing.T) {
	c := startCluster(t, t.TempDir(), "--config", testcluster.WriteFile(t, "freshpath.yaml", longBudgets),
		"--sources", "1", "--regions", "1", "--shards", "2", "--replicas", "1", "--caches", "1")
	cache := c.listNodes("cache")[0]

	t.Run("go-redis standalone", func(t *testing.T) {
		checkGoRedis(t, redis.NewClient(&redis.Options{Addr: cache.RESPAddress}), "standalone")
	})
	t.Run("go-redis cluster", func(t *testing.T) {
		checkGoRedis(t, redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{cache.RESPAddress}}), "cluster")
	})
	for _, flags := range [][]string{{"-2"}, {"-3"}, {"-c"}} {
		t.Run("redis-cli "+flags[0], func(t *testing.T) { checkRedisCLI(t, cache, flags) })
	}
	t.Run("curl", func(t *testing.T) { checkCurl(t, cache) })
	t.Run("command line", func(t *testing.T) { checkCommandLine(t, c) })
}

func checkGoRedis(t *testing.T, client redis.UniversalClient, prefix string) {
	defer func() { _ = client.Close() }()
	ctx := t.Context()
	// The keys have no hash tag, so they fall on both shards.
	for i := range 20 {
		key, value := fmt.Sprintf("price:%s%d", prefix, i), fmt.Sprint(i)
		require.NoError(t, client.Set(ctx, key, value, 0).Err())
		require.Equal(t, value, client.Get(ctx, key).Val())
		require.NoError(t, client.Del(ctx, key).Err())
		require.ErrorIs(t, client.Get(ctx, key).Err(), redis.Nil)
	}
	index, err := client.Do(ctx, "FCOMMIT", "SET", "price:"+prefix, "199", "SET", "stock:"+prefix, "7").Int64()
	require.NoError(t, err)
	card, err := client.Do(ctx, "FGET", "card:"+prefix, "AFTER", index).Slice()
	require.NoError(t, err)
	require.Equal(t, "fresh", card[0])
	require.JSONEq(t, fmt.Sprintf(`{"price":199,"price_version":%d,"stock":7,"stock_version":%d}`, index, index), fmt.Sprint(card[1]))
	require.ErrorContains(t, client.Do(ctx, "FCOMMIT", "IFVERSION", "price:"+prefix, index+1, "SET", "order:"+prefix, "x").Err(), "CONFLICT")
}

func checkRedisCLI(t *testing.T, cache manifestNode, flags []string) {
	testcluster.RequireProgram(t, "redis-cli")
	host, port, err := net.SplitHostPort(cache.RESPAddress)
	require.NoError(t, err)
	runRedisCLI := func(arguments ...string) []string {
		output, exitCode := testcluster.RunProgram(t, "redis-cli", append(append([]string{"-h", host, "-p", port}, flags...), arguments...)...)
		require.Zero(t, exitCode, output)
		return strings.Fields(output)
	}
	key := "price:cli" + flags[0]
	require.Equal(t, []string{"OK"}, runRedisCLI("SET", key, "1"))
	index := runRedisCLI("FCOMMIT", "SET", key, "2")[0]
	require.Equal(t, []string{"fresh", "2", index}, runRedisCLI("FGET", key, "AFTER", index)[:3])
	poller.WaitUntil(t, "GET returned the new value", func() bool { return strings.Join(runRedisCLI("GET", key), "") == "2" })
}

func checkCurl(t *testing.T, cache manifestNode) {
	testcluster.RequireProgram(t, "curl")
	url := "http://" + cache.HTTPAddress + "/v1/keys/price:curl"
	runCurl := func(arguments ...string) string {
		output, exitCode := testcluster.RunProgram(t, "curl", append([]string{"-si", "--noproxy", "*", url}, arguments...)...)
		require.Zero(t, exitCode, output)
		return output
	}
	require.Regexp(t, `^HTTP/1.1 20\d`, runCurl("-X", "PUT", "-d", "349"))
	poller.WaitUntil(t, "GET returned the value", func() bool { return strings.HasSuffix(runCurl(), "\r\n\r\n349") })
	require.Regexp(t, `(?s)Age: \d+\r\n.*Cache-Control: .*s-maxage=\d+`, runCurl())
	require.Regexp(t, `^HTTP/1.1 20\d`, runCurl("-X", "DELETE"))
	poller.WaitUntil(t, "GET returned 404", func() bool { return strings.HasPrefix(runCurl(), "HTTP/1.1 404") })
}

func checkCommandLine(t *testing.T, c *cluster) {
	requireExit := func(expectedCode int, expectedOutput, subcommand string, arguments ...string) {
		t.Helper()
		output, exitCode := c.runCommand(subcommand, arguments...)
		require.Equal(t, expectedCode, exitCode, output)
		require.Contains(t, output, expectedOutput)
	}
	requireExit(3, "absent", "get", "price:command")
	requireExit(0, "committed at index", "set", "price:command", "5")
	poller.WaitUntil(t, "get returned the value", func() bool {
		output, _ := c.runCommand("get", "--raw", "price:command")
		return output == "5"
	})
	requireExit(5, "price:command", "set", "--if-version", "0", "price:command", "6")
	requireExit(1, "unknown table", "get", "prize:command")
	requireExit(1, "view", "set", "card:command", "1")
	requireExit(0, c.listNodes("view")[0].Name, "status")
	requireExit(1, "--faults", "fault", "kill", "cache")
}
