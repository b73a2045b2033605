package e2e

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

const stockReadsPattern = `freshpath_resp_keys_total\{path="stock_levels",status="fresh"\} [1-9].*`

// stockClient sets key, or else gets it, through a cluster client with default options.
type stockClient func(key string, isWrite bool) error

// dialStockClients returns the libraries that are installed.
func dialStockClients(t *testing.T, address string, readsReplicas bool) map[string]stockClient {
	ctx := t.Context()
	goRedis := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{address}, ReadOnly: readsReplicas})
	t.Cleanup(func() { _ = goRedis.Close() })
	option := rueidis.ClientOption{InitAddress: []string{address}}
	if readsReplicas {
		option.SendToReplicas = func(command rueidis.Completed) bool { return command.IsReadOnly() }
		option.ReadNodeSelector = rueidis.PreferReplicaNodeSelector()
	}
	rueidisClient, err := rueidis.NewClient(option)
	require.NoError(t, err)
	t.Cleanup(rueidisClient.Close)
	clients := map[string]stockClient{
		"go-redis": func(key string, isWrite bool) error {
			if isWrite {
				return goRedis.Set(ctx, key, "1", 0).Err()
			}
			return goRedis.Exists(ctx, key).Err()
		},
		"rueidis": func(key string, isWrite bool) error {
			if isWrite {
				return rueidisClient.Do(ctx, rueidisClient.B().Set().Key(key).Value("1").Build()).Error()
			}
			return rueidisClient.Do(ctx, rueidisClient.B().Exists().Key(key).Build()).Error()
		},
	}
	for _, library := range []struct {
		name, script string
		probe        []string
	}{
		{"redis-py", "stock_client.py", []string{"python3", "-c", "import redis"}},
		{"redis-py of the system", "stock_client.py", []string{"/usr/bin/python3", "-c", "import redis"}},
		{"node-redis", "stock_client.mjs", []string{"node", "../../clients/typescript/node_modules/@redis/client"}},
	} {
		isInstalled := false
		t.Run(library.name, func(t *testing.T) {
			requireInstalled(t, library.name, library.probe...)
			isInstalled = true
		})
		if isInstalled {
			clients[library.name] = startScriptClient(t, library.probe[0], "testdata/"+library.script, address, fmt.Sprint(readsReplicas))
		}
	}
	return clients
}

func startScriptClient(t *testing.T, program string, arguments ...string) stockClient {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stderr = t.Output()
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, errors.Join(err, command.Start()))
	t.Cleanup(func() { _ = command.Wait() })
	lines := bufio.NewScanner(output)
	return func(key string, isWrite bool) error {
		_, _ = fmt.Fprintf(input, map[bool]string{false: "GET %s\n", true: "SET %s 1\n"}[isWrite], key)
		if !lines.Scan() || lines.Text() != "ok" {
			return fmt.Errorf("%s printed %q", program, lines.Text())
		}
		return nil
	}
}

// clientTraffic counts the loops of one client over keys of every cache.
type clientTraffic struct {
	loopCount                   int64
	errorCount, cleanRoundCount atomic.Int64
}

func startStockTraffic(t *testing.T, address string) (waitForCleanRounds func() (errorCounts map[string]int64)) {
	var loops sync.WaitGroup
	traffic := map[string]*clientTraffic{}
	for name, runCommand := range dialStockClients(t, address, false) {
		counts := &clientTraffic{loopCount: max(1, map[string]int64{"go-redis": 8, "rueidis": 8}[name])}
		traffic[name] = counts
		// redis-py gets no hint, and repeats a command after its connection has closed.
		table := map[bool]string{false: "stock:", true: "order:"}[strings.HasPrefix(name, "redis-py")]
		runLoop := func() {
			for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
				earlierCount := counts.errorCount.Load()
				for i := range 40 {
					if err := runCommand(fmt.Sprint(table, i/2), i%2 == 0); err != nil && t.Context().Err() == nil && counts.errorCount.Add(1) == 1 {
						t.Logf("first error of %s: %v", name, err)
					}
				}
				if counts.errorCount.Load() == earlierCount {
					counts.cleanRoundCount.Add(1)
				}
			}
		}
		for range counts.loopCount {
			loops.Go(runLoop)
		}
	}
	t.Cleanup(loops.Wait)
	return func() map[string]int64 {
		startedAt, errorCounts := time.Now(), map[string]int64{}
		for _, counts := range traffic {
			counts.cleanRoundCount.Store(0)
		}
		poller.WaitUntil(t, "every client used every slot range without an error", func() bool {
			for name, counts := range traffic {
				if _, isDone := errorCounts[name]; !isDone && counts.cleanRoundCount.Load() > counts.loopCount {
					errorCounts[name] = counts.errorCount.Load()
					t.Logf("%s: a clean round after %v, error_count=%d", name, time.Since(startedAt).Round(time.Millisecond), errorCounts[name])
				}
			}
			return len(errorCounts) == len(traffic)
		})
		return errorCounts
	}
}

func isAdvertised(ctx context.Context, asked, cache manifestNode) bool {
	client := redis.NewClient(&redis.Options{Addr: asked.RESPAddress})
	defer func() { _ = client.Close() }()
	slots, err := client.ClusterSlots(ctx).Result() //nolint:staticcheck // Most libraries send this command.
	return err != nil || strings.Contains(fmt.Sprint(slots), cache.RESPAddress)
}

func TestStockClientsLeaveKilledCache(t *testing.T) {
	c := startCaches(t, 3, longBudgets)
	caches := c.listNodes("cache")
	waitForCleanRounds := startStockTraffic(t, caches[0].RESPAddress)
	waitForCleanRounds()
	c.injectFault("kill " + caches[1].Name)
	killedAt := time.Now()
	waitForCleanRounds()
	require.Less(t, time.Since(killedAt), 45*time.Second, "go-redis recovered only by its reload interval of 60 s")
}

func TestDeadCacheIsOmittedWithoutSource(t *testing.T) {
	c := startCaches(t, 3, shortBudgets)
	caches := c.listNodes("cache")
	// A first report says that its cache is stale, for which it would be omitted too.
	time.Sleep(time.Second)
	c.injectFault("kill source")
	c.injectFault("pause " + caches[1].Name)
	pausedAt := time.Now()
	poller.WaitUntil(t, "the paused cache was omitted", func() bool {
		return !isAdvertised(t.Context(), caches[0], caches[1]) && !isAdvertised(t.Context(), caches[2], caches[1])
	})
	t.Logf("omitted after %v", time.Since(pausedAt))
	c.injectFault("resume " + caches[1].Name)
	poller.WaitUntil(t, "the resumed cache was advertised", func() bool { return isAdvertised(t.Context(), caches[0], caches[1]) })
}

func TestStockClientsLoseNoRequestInPlannedRemoval(t *testing.T) {
	c := startCaches(t, 3, longBudgets)
	caches := c.listNodes("cache")
	waitForCleanRounds := startStockTraffic(t, caches[0].RESPAddress)
	waitForCleanRounds()
	output, exitCode := testcluster.RunProgram(t, getBinary(t), "topology", "remove", "--dir", c.directory, caches[1].Name)
	require.Zero(t, exitCode, output)
	waitForCleanRounds()
	earlierReads := findMetrics(t, caches[1], stockReadsPattern)
	waitForCleanRounds()
	require.Equal(t, earlierReads, findMetrics(t, caches[1], stockReadsPattern), "a client that got a hint still uses the removed cache")
	c.injectFault("kill " + caches[1].Name)
	for name, errorCount := range waitForCleanRounds() {
		assert.Zero(t, errorCount, name)
	}
}

// go-redis follows no hint in a pipeline, and leaves by its timer, which is shortened here from 60 s.
func TestStockClientsWithPipelinesLoseNoRequestInPlannedRemoval(t *testing.T) {
	c := startCaches(t, 3, longBudgets)
	caches := c.listNodes("cache")
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{caches[0].RESPAddress}, ClusterStateReloadInterval: 6 * time.Second})
	t.Cleanup(func() { _ = client.Close() })
	var pipelineCount atomic.Int64
	var sending sync.WaitGroup
	t.Cleanup(sending.Wait)
	sending.Go(func() {
		for ctx := t.Context(); ctx.Err() == nil; pipelineCount.Add(1) {
			pipeline := client.Pipeline()
			for i := range 20 {
				pipeline.Set(ctx, fmt.Sprint("stock:", i), "1", 0)
			}
			if _, err := pipeline.Exec(ctx); ctx.Err() == nil {
				assert.NoError(t, err)
			}
		}
	})
	waitForPipelines := func() {
		endCount := pipelineCount.Load() + 5
		poller.WaitUntil(t, "five pipelines ended", func() bool { return pipelineCount.Load() >= endCount })
	}
	waitForPipelines()
	output, exitCode := testcluster.RunProgram(t, getBinary(t), "topology", "remove", "--dir", c.directory, caches[1].Name)
	require.Zero(t, exitCode, output)
	require.Contains(t, output, "safe to stop")
	c.injectFault("kill " + caches[1].Name)
	waitForPipelines()
}

func TestStaleCacheIsOmitted(t *testing.T) {
	c := startCaches(t, 3, shortBudgets)
	caches := c.listNodes("cache")
	c.injectFault("delay source,replica " + caches[1].Name + " 1m")
	delayedAt := time.Now()
	poller.WaitUntil(t, "the stale cache was omitted", func() bool {
		return !slices.ContainsFunc(caches, func(asked manifestNode) bool { return isAdvertised(t.Context(), asked, caches[1]) })
	})
	t.Logf("omitted after %v, of which 2 s are the budget", time.Since(delayedAt))
	require.True(t, isAdvertised(t.Context(), caches[1], caches[0]) && isAdvertised(t.Context(), caches[1], caches[2]))
}

func TestStockClientsSpreadHotStoreOverReplicas(t *testing.T) {
	caches := startCaches(t, 3, longBudgets).listNodes("cache")
	readCounters := func() (lines []string) {
		for _, cache := range caches {
			lines = append(lines, fmt.Sprint(findMetrics(t, cache, stockReadsPattern)))
		}
		return lines
	}
	for name, runCommand := range dialStockClients(t, caches[0].RESPAddress, true) {
		earlier, servingCount := readCounters(), 0
		for range 60 {
			require.NoError(t, runCommand("stock:{s12}:a", false), name)
		}
		for i, line := range readCounters() {
			if line != earlier[i] {
				servingCount++
			}
		}
		assert.Greater(t, servingCount, 1, name)
	}
}

func findMetrics(t *testing.T, node manifestNode, pattern string) []string {
	metrics, err := io.ReadAll(sendText(t, dialSocket(t, node.HTTPAddress), "GET /metrics HTTP/1.0\r\n\r\n"))
	require.NoError(t, err)
	return regexp.MustCompile(pattern).FindAllString(string(metrics), -1)
}
