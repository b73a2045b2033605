package main

import (
	"bytes"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

func startRedis(t *testing.T) *redis.Client {
	testcluster.RequireProgram(t, "redis-server")
	socket := filepath.Join(t.TempDir(), "socket")
	server := exec.CommandContext(t.Context(), "redis-server", "--port", "0", "--unixsocket", socket, "--save", "")
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	client := redis.NewClient(&redis.Options{Network: "unix", Addr: socket})
	require.Eventually(t, func() bool { return client.Ping(t.Context()).Err() == nil }, time.Minute, 10*time.Millisecond)
	return client
}

func TestRefusals(t *testing.T) {
	ctx, client := t.Context(), startRedis(t)
	require.NoError(t, client.Set(ctx, "price:a", "1", time.Hour).Err())
	require.NoError(t, client.HSet(ctx, "cart:a", "apples", 1).Err())
	for table, expected := range map[string]string{"price": "--drop-expiry", "cart": `key="cart:a": WRONGTYPE`, "stok": `no key starts with "stok:"`} {
		require.ErrorContains(t, exporter{client: client}.exportTables(ctx, []string{table}, io.Discard), expected)
	}
	var output bytes.Buffer
	require.NoError(t, exporter{client: client, dropsExpiry: true}.exportTables(ctx, []string{"price"}, &output))
	require.JSONEq(t, `{"key_base64": "cHJpY2U6YQ==", "value_base64": "MQ=="}`, output.String())
}

// TestMigration follows docs/build/protocols.md#moving-from-redis.
func TestMigration(t *testing.T) {
	ctx, original := t.Context(), startRedis(t)
	expected := map[string]string{"stock:line\nbreak": "\xff\x00", "stock:empty": ""}
	for i := range 3 * scanCount {
		expected[fmt.Sprint("price:", i)] = fmt.Sprint(i)
	}
	require.NoError(t, original.MSet(ctx, expected).Err())
	require.NoError(t, original.Set(ctx, "login:a", "stays in Redis", time.Hour).Err())
	var rows bytes.Buffer
	require.NoError(t, exporter{client: original}.exportTables(ctx, []string{"price", "stock"}, &rows))

	directory, executable := t.TempDir(), testcluster.BuildExecutable(t)
	cluster := testcluster.Start(t, localcluster.Options{
		Directory: directory, Executable: executable, Shape: testcluster.SmallestShape,
	})
	command := exec.CommandContext(ctx, executable, "import", "-", "--format", "jsonl", "--dir", directory, "--checkpoint-dir", t.TempDir())
	command.Stdin = &rows
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)

	// A connection's write puts its later reads of those paths after the import.
	migrated := redis.NewClient(&redis.Options{Addr: cluster.GetManifest().ListRESPAddresses("")[0]}).Conn()
	require.NoError(t, migrated.MSet(ctx, "price:new", 1, "stock:new", 1).Err())
	var keys []string
	var expectedValues []any
	for key, value := range expected {
		keys, expectedValues = append(keys, key), append(expectedValues, value)
	}
	actualValues, err := migrated.MGet(ctx, keys...).Result()
	require.NoError(t, err)
	require.Equal(t, expectedValues, actualValues)
}
