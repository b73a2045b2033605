package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

func startCaches(t *testing.T, cacheCount int, configuration string) *cluster {
	t.Helper()
	return startCluster(t, t.TempDir(), "--faults", "--config", testcluster.WriteFile(t, "freshpath.yaml", configuration),
		"--sources", "1", "--regions", "1", "--replicas", "1", "--caches", fmt.Sprint(cacheCount))
}

func dialSocket(t *testing.T, address string) net.Conn {
	t.Helper()
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	require.NoError(t, socket.SetDeadline(time.Now().Add(testcluster.WaitTimeout)))
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func sendText(t *testing.T, socket net.Conn, text string) net.Conn {
	t.Helper()
	_, err := io.WriteString(socket, text)
	require.NoError(t, err)
	return socket
}

func readLine(t *testing.T, socket net.Conn) string {
	t.Helper()
	line, err := bufio.NewReader(socket).ReadString('\n')
	require.NoError(t, err)
	return line
}

// go-redis repeats a write that timed out on another cache. The first attempt still waits in the paused one.
func TestWriteInPausedCacheDoesNotOverwriteLaterOne(t *testing.T) {
	const key, respWrite, httpWrite = "price:k", "SET price:k 200\r\n", "PUT /v1/keys/price:k HTTP/1.1\r\nHost: localhost\r\nContent-Length: 3\r\n\r\n200"
	c, ctx := startCaches(t, 2, longBudgets), t.Context()
	paused, other := c.listNodes("cache")[0], c.listNodes("cache")[1]
	// The dialer stands for a load balancer. The timeouts and retries are the defaults.
	var dialCount atomic.Int32
	library := redis.NewClient(&redis.Options{Addr: paused.RESPAddress, Dialer: func(ctx context.Context, network, address string) (net.Conn, error) {
		if dialCount.Add(1) > 1 {
			address = other.RESPAddress
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	defer func() { require.NoError(t, library.Close()) }()
	respSocket, httpSocket := dialSocket(t, paused.RESPAddress), dialSocket(t, paused.HTTPAddress)
	time.Sleep(3 * time.Second)
	require.Equal(t, "+OK\r\n", readLine(t, sendText(t, respSocket, respWrite)), "after an idle period")
	require.Contains(t, readLine(t, sendText(t, httpSocket, httpWrite)), "200 OK", "after an idle period")
	require.NoError(t, library.Set(ctx, key, 100, 0).Err())

	c.injectFault("pause " + paused.Name)
	waiting := []net.Conn{
		sendText(t, respSocket, respWrite), sendText(t, dialSocket(t, paused.RESPAddress), respWrite),
		sendText(t, httpSocket, httpWrite), sendText(t, dialSocket(t, paused.HTTPAddress), httpWrite),
	}
	require.NoError(t, library.Set(ctx, key, 200, 0).Err())
	session := sendText(t, dialSocket(t, other.RESPAddress), "SET price:k 300\r\n")
	require.Equal(t, "+OK\r\n", readLine(t, session))
	c.injectFault("resume " + paused.Name)
	for _, socket := range waiting {
		require.Regexp(t, "^-UNAVAILABLE|^HTTP/1.1 503", readLine(t, socket))
	}
	poller.WaitUntil(t, "the resumed cache committed", func() bool { return readLine(t, sendText(t, respSocket, "SET price:other 1\r\n")) == "+OK\r\n" })
	require.Equal(t, "+OK\r\n", readLine(t, sendText(t, session, "SET price:other 2\r\n")))
	reply, err := io.ReadAll(sendText(t, session, "GET price:k\r\nQUIT\r\n"))
	require.NoError(t, err)
	require.Equal(t, "$3\r\n300\r\n+OK\r\n", string(reply))
}

// Most of the pipeline must wait in the client, where the deadlines of its writes do not run.
func TestLongPipelineOfWritesCommits(t *testing.T) {
	const writeCount = 200_000
	socket := dialSocket(t, startCaches(t, 1, longBudgets).listNodes("cache")[0].RESPAddress)
	go func() {
		writer := bufio.NewWriterSize(socket, 1<<20)
		for i := range writeCount {
			_, _ = fmt.Fprintf(writer, "*3\r\n$3\r\nSET\r\n$18\r\nprice:{s1}:%07d\r\n$4\r\n4.99\r\n", i)
		}
		_, _ = writer.WriteString("QUIT\r\n")
		_ = writer.Flush()
	}()
	replies, err := io.ReadAll(socket)
	require.NoError(t, err)
	require.Equal(t, writeCount+1, strings.Count(string(replies), "+OK\r\n"), "%.300s", strings.ReplaceAll(string(replies), "+OK\r\n", ""))
}
