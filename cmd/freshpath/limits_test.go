package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

// frontEnd reads keys, or writes value to each of them in one transaction.
type frontEnd struct {
	read  func(keys []string) error
	write func(keys []string, value string) error
}

func listFrontEnds(t *testing.T, cache localcluster.ManifestNode) map[string]frontEnd {
	ctx := t.Context()
	redisClient := redis.NewClient(&redis.Options{Addr: cache.RESPAddress, MaxRetries: -1, ReadTimeout: testcluster.WaitTimeout, WriteTimeout: testcluster.WaitTimeout})
	t.Cleanup(func() { _ = redisClient.Close() })
	client, err := freshpath.Dial(ctx, freshpath.Options{Addresses: []string{cache.RESPAddress}})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	postJSON := func(route string, document any) error {
		body, err := json.Marshal(document)
		require.NoError(t, err)
		if reply := sendRequest(t, security.Access{}, cache.HTTPAddress, "POST "+route, string(body)); reply.statusCode != http.StatusOK {
			return fmt.Errorf("%d: %.200s", reply.statusCode, reply.body)
		} else if _, refusal, isRefused := strings.Cut(reply.body, `"refusal_code"`); isRefused {
			return fmt.Errorf("a key is refused: %.200s", refusal)
		}
		return nil
	}
	return map[string]frontEnd{
		"Redis": {func(keys []string) error { return redisClient.MGet(ctx, keys...).Err() }, func(keys []string, value string) error {
			var arguments []string
			for _, key := range keys {
				arguments = append(arguments, key, value)
			}
			return redisClient.MSet(ctx, arguments).Err()
		}},
		"Go": {func(keys []string) error {
			_, err := client.NewSession().GetMany(ctx, keys)
			return err
		}, func(keys []string, value string) error {
			var operations []freshpath.Operation
			for _, key := range keys {
				operations = append(operations, freshpath.Set(key, []byte(value)))
			}
			_, err := client.NewSession().Commit(ctx, operations...)
			return err
		}},
		"HTTP": {func(keys []string) error { return postJSON("/v1/read", map[string]any{"keys": keys}) }, func(keys []string, value string) error {
			var writes []map[string]string
			for _, key := range keys {
				writes = append(writes, map[string]string{"key": key, "value": value})
			}
			return postJSON("/v1/commit", map[string]any{"writes": writes})
		}},
	}
}

func TestEveryFrontEndHasTheSameLimits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Shape: localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: 1}})
	listNumberedKeys := func(prefix string, count int) (keys []string) {
		for i := range count {
			keys = append(keys, fmt.Sprint(prefix, i))
		}
		return keys
	}
	listKeys := func(count int) []string { return listNumberedKeys("rec:", count) }
	longestKey, largestValue := "rec:"+strings.Repeat("k", keyspace.MaxKeyBytes-len("rec:")), strings.Repeat("v", keyspace.MaxValueBytes)
	for name, frontEnd := range listFrontEnds(t, c.GetManifest().SelectNodes(topology.RoleCache, "")[0]) {
		requireRefusal := func(err error, limit int) {
			t.Helper()
			require.ErrorContains(t, err, fmt.Sprint("exceeds the limit of ", limit), name)
		}
		requireRefusal(frontEnd.read([]string{longestKey + "k"}), keyspace.MaxKeyBytes)
		requireRefusal(frontEnd.read(listKeys(keyspace.MaxBatchKeys+1)), keyspace.MaxBatchKeys)
		requireRefusal(frontEnd.write([]string{"rec:0", longestKey + "k"}, "refused"), keyspace.MaxKeyBytes)
		requireRefusal(frontEnd.write(listKeys(1), largestValue+"v"), keyspace.MaxValueBytes)
		requireRefusal(frontEnd.write(listKeys(keyspace.MaxBatchKeys+1), "refused"), keyspace.MaxBatchKeys)
		requireRefusal(frontEnd.write(listKeys(keyspace.MaxTransactionBytes/keyspace.MaxValueBytes), largestValue), keyspace.MaxTransactionBytes)
		retryUntilSuccess(t, func() error { return frontEnd.write([]string{longestKey}, largestValue) })
		retryUntilSuccess(t, func() error { return frontEnd.read(append(listKeys(keyspace.MaxBatchKeys-1), longestKey)) })
		retryUntilSuccess(t, func() error { return frontEnd.write(listNumberedKeys("price:", keyspace.MaxBatchKeys), "v") })
		// Each of these keys has 7 bytes.
		retryUntilSuccess(t, func() error { return frontEnd.write(listNumberedKeys("order:", 4), largestValue[7:]) })
		retryUntilSuccess(t, func() error {
			return frontEnd.read(slices.Repeat([]string{longestKey}, keyspace.MaxReadBytes/keyspace.MaxValueBytes))
		})
	}
	reply := sendRequest(t, security.Access{}, c.GetManifest().Nodes[0].HTTPAddress, "GET /healthz", "", "Cookie", strings.Repeat("c", 72<<10))
	require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, reply.statusCode)
	// The condition shows that no refused transaction has written its first key.
	poller.WaitUntil(t, "the condition was decided", func() bool {
		output, exitCode := c.runCommand("delete rec:0 --if-version 0")
		require.NotEqual(t, exitConflict, exitCode, output)
		return exitCode == 0
	})
}
