package node

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

const testConfigText = "paths: {prices: {tables: [price], budget: 5s, policy: refuse}}\ncache: {max_memory: 1MiB}\n"

// testCluster runs nodes on the virtual time of a testing/synctest bubble.
type testCluster struct {
	*testenv.Cluster
	disks map[string]vfs.FS
	stops map[string]func()
	// isUnattended applies to later starts. Otherwise the operator confirms every wait for `source init` or
	// `source resume`, also by mistake.
	isUnattended bool
}

// newTestCluster plans a source, a head and a cache, and starts none.
func newTestCluster(t *testing.T) *testCluster {
	cluster := testenv.NewCluster(t, testenv.NewNode("source", topology.RoleSource), testenv.NewHead("head"), testenv.NewNode("cache", topology.RoleCache))
	return &testCluster{Cluster: cluster, disks: map[string]vfs.FS{}, stops: map[string]func(){}}
}

func (c *testCluster) newOptions(name string) Options {
	configuration, err := config.Parse("test.yaml", []byte(testConfigText))
	require.NoError(c.T, err)
	c.disks[name] = cmp.Or[vfs.FS](c.disks[name], vfs.NewMem())
	return Options{
		Name: name, Topology: c.Placement, Config: configuration, DataDirectory: "/data", VolatileDirectory: "/volatile",
		Clock: clock.NewRuntime(), Network: c.Network, FileSystem: c.disks[name], VolatileFileSystem: c.disks[name],
		Logger: slog.New(slog.NewTextHandler(c.T.Output(), nil)),
	}
}

func (c *testCluster) startNodes(names ...string) {
	for _, name := range names {
		c.startNode(name, c.newOptions(name))
	}
}

func (c *testCluster) startNode(name string, options Options) {
	c.startNodeWithRestarts(name, options, func(error) bool { return false })
}

func (c *testCluster) startNodeWithRestarts(name string, options Options, needsRestart func(error) bool) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	self, _ := c.Placement.FindNode(name)
	isAttended := !c.isUnattended && self.Role == topology.RoleSource
	runNode := func() error {
		var operator sync.WaitGroup
		ctx, cancel := context.WithCancel(ctx)
		defer operator.Wait()
		defer cancel()
		if isAttended {
			operator.Go(func() { c.confirmUntilReady(ctx, name) })
		}
		return Run(ctx, options)
	}
	go func() {
		err := runNode()
		for needsRestart(err) {
			err = runNode()
		}
		ended <- err
		close(ended)
	}()
	c.stops[name] = func() {
		cancel()
		require.NoError(c.T, <-ended, name)
	}
	c.T.Cleanup(c.stops[name])
}

// confirmUntilReady repeats both calls, which a member refuses unless it waits for one.
func (c *testCluster) confirmUntilReady(ctx context.Context, name string) {
	for watch.Sleep(ctx, 100*time.Millisecond) && c.callRoute(ctx, http.MethodGet, name, "/readyz") != http.StatusOK {
		c.callRoute(ctx, http.MethodPost, name, InitRoute)
		c.callRoute(ctx, http.MethodPost, name, ResumeRoute)
	}
}

// callRoute returns the status code, or zero if the node does not answer.
func (c *testCluster) callRoute(ctx context.Context, method, name, path string) int {
	request, _ := http.NewRequestWithContext(ctx, method, "http://"+name+":2"+path, strings.NewReader("{}"))
	response, err := (&http.Transport{DialContext: c.dialAddress, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0
	}
	_ = response.Body.Close()
	return response.StatusCode
}

func (c *testCluster) stopNodes(names ...string) {
	for _, name := range names {
		c.stops[name]()
	}
}

func (c *testCluster) dialAddress(ctx context.Context, _, address string) (net.Conn, error) {
	return c.Network.Dial(ctx, address)
}

// fetchPage returns the status code zero if the node does not answer.
func (c *testCluster) fetchPage(name, path string) (statusCode int, body string) {
	request, err := http.NewRequestWithContext(c.T.Context(), http.MethodGet, "http://"+name+":2"+path, nil)
	require.NoError(c.T, err)
	response, err := (&http.Transport{DialContext: c.dialAddress, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, ""
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.T, err)
	return response.StatusCode, string(content)
}

func (c *testCluster) fetchStatus(name string) (status Status) {
	if statusCode, body := c.fetchPage(name, "/v1/status"); statusCode != 0 {
		require.NoError(c.T, json.Unmarshal([]byte(body), &status))
	}
	return status
}

// waitForVersions waits until each of names is ready and serves with expected.
func (c *testCluster) waitForVersions(expected settings.Versions, names ...string) {
	c.T.Helper()
	deadline := time.Now().Add(20 * time.Second)
	for _, name := range names {
		for status := c.fetchStatus(name); !status.IsReady || status.Versions != expected; status = c.fetchStatus(name) {
			require.True(c.T, time.Now().Before(deadline), "node=%s has status=%+v, expected versions=%+v", name, status, expected)
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func (c *testCluster) submitChange(change settings.Change) (*settings.Document, error) {
	ctx, cancel := context.WithTimeout(c.T.Context(), 5*time.Second)
	defer cancel()
	return settings.SubmitChange(ctx, c.Network, c.Placement, change)
}

func (c *testCluster) applyChange(change settings.Change) settings.Versions {
	c.T.Helper()
	document, err := c.submitChange(change)
	require.NoError(c.T, err)
	return document.GetVersions()
}

func (c *testCluster) dialSession(cacheName string) *freshpath.Session {
	client, err := freshpath.Dial(clock.WithClock(c.T.Context(), clock.NewRuntime()), freshpath.Options{
		Addresses:   []string{cacheName + ":3"},
		DialContext: func(ctx context.Context, address string) (net.Conn, error) { return c.Network.Dial(ctx, address) },
	})
	require.NoError(c.T, err)
	c.T.Cleanup(func() { _ = client.Close() })
	return client.NewSession()
}

// newVersions returns those of a cluster that has started with this binary.
func newVersions(configVersion, topologyVersion uint64) settings.Versions {
	return settings.Versions{Config: configVersion, Topology: topologyVersion, Cluster: version.Supported.Max}
}

var firstVersions = newVersions(1, 1)

func startTestCluster(t *testing.T) *testCluster {
	c := newTestCluster(t)
	c.startNodes("source", "head", "cache")
	c.waitForVersions(firstVersions, "source", "head", "cache")
	return c
}

func (c *testCluster) writePrice(session *freshpath.Session) {
	c.T.Helper()
	_, err := session.Commit(c.T.Context(), freshpath.Set("price:a", []byte("1")))
	require.NoError(c.T, err)
	result, err := session.Get(c.T.Context(), "price:a")
	require.NoError(c.T, err)
	require.Equal(c.T, "1", string(result.Value))
}
