package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func TestEveryProtocolReachesHistogramsAndSlowLog(t *testing.T) {
	c := startCluster(t, t.TempDir(),
		strings.Fields("--sources 1 --regions 1 --shards 1 --replicas 1 --caches 1 --views 1")...)
	ctx, cache, session := t.Context(), c.listNodes("cache")[0], c.dialSession()
	redisClient, url := redis.NewClient(&redis.Options{Addr: cache.RESPAddress}), "http://"+cache.HTTPAddress
	defer func() { _ = redisClient.Close() }()
	require.NoError(t, redisClient.ConfigSet(ctx, "slowlog-log-slower-than", "0").Err())
	// The log has each readiness probe of the start that has exceeded the default threshold.
	require.NoError(t, redisClient.Do(ctx, "SLOWLOG", "RESET").Err())
	// A refusal is logged too, so the outcomes do not matter.
	_, _ = session.Get(ctx, "price:go")
	_, _ = session.GetRange(ctx, "price:{go}")
	redisClient.Get(ctx, "price:redis")
	fetchURL(ctx, url+"/v1/keys/price:http")

	poller.WaitUntil(t, "the slow log had each read", func() bool {
		entries, err := redisClient.SlowLogGet(ctx, -1).Result()
		require.NoError(t, err)
		commands := map[string]string{}
		for _, entry := range entries {
			require.Contains(t, entry.ClientAddr, "127.0.0.1:")
			require.Positive(t, entry.Duration)
			commands[entry.Args[1]] = entry.Args[0]
		}
		return fmt.Sprint(commands) == "map[price:go:READ price:http:GET /v1/keys/ price:redis:GET price:{go}:RANGE]"
	})
	var document struct{ Reads []struct{ Paths []string } }
	require.NoError(t, json.Unmarshal([]byte(fetchURL(ctx, url+"/v1/slowlog").body), &document))
	require.Equal(t, []string{"prices"}, document.Reads[0].Paths)
	require.Regexp(t, `freshpath_read_latency_seconds_count\{path="prices"\} ([4-9]|\d\d)`,
		fetchURL(ctx, url+"/metrics").body)
	poller.WaitUntil(t, "an age was recorded", func() bool {
		redisClient.Get(ctx, "price:redis")
		return !strings.Contains(fetchURL(ctx, url+"/metrics").body, `freshpath_served_age_seconds_count{path="prices"} 0`)
	})
}
