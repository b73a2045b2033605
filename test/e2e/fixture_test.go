package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/testing/executable"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

var poller = testenv.Poller{Timeout: testcluster.WaitTimeout, Interval: 20 * time.Millisecond}

var (
	buildDirectory string
	buildBinary    = sync.OnceValues(func() (string, error) { return executable.Build(context.Background(), buildDirectory) })
)

func TestMain(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "freshpath-e2e-"); err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(buildDirectory) }()
	m.Run()
}

func getBinary(t *testing.T) string {
	t.Helper()
	binary, err := buildBinary()
	require.NoError(t, err)
	return binary
}

// manifestNode is an element of cluster.json.
type manifestNode struct {
	Name        string `json:"name"`
	Role        string `json:"role"`
	Region      string `json:"region"`
	PID         int    `json:"pid"`
	RESPAddress string `json:"resp_address"`
	HTTPAddress string `json:"http_address"`
}

// cluster is a running `freshpath cluster up`.
type cluster struct {
	t          *testing.T
	directory  string
	supervisor *exec.Cmd
	exited     chan error
	output     bytes.Buffer
}

func startCluster(t *testing.T, directory string, flags ...string) *cluster {
	t.Helper()
	c := &cluster{t: t, directory: directory, exited: make(chan error, 1)}
	arguments := append([]string{"cluster", "up", "--dir", directory, "--base-port", "0"}, flags...)
	c.supervisor = exec.CommandContext(context.Background(), getBinary(t), arguments...)
	c.supervisor.Stdout, c.supervisor.Stderr = &c.output, &c.output
	require.NoError(t, c.supervisor.Start())
	go func() { c.exited <- c.supervisor.Wait(); close(c.exited) }()
	t.Cleanup(c.stop)
	poller.WaitUntil(t, "cluster.json was written", func() bool {
		if len(c.exited) > 0 {
			t.Fatalf("cluster up exited: %s", &c.output)
		}
		_, err := os.Stat(filepath.Join(directory, "cluster.json"))
		return err == nil
	})
	return c
}

func (c *cluster) stop() {
	_ = c.supervisor.Process.Signal(syscall.SIGTERM)
	err := <-c.exited
	require.NoError(c.t, err, "%s", &c.output)
}

// listNodes returns the nodes of role, or all nodes if role is empty.
func (c *cluster) listNodes(role string) (nodes []manifestNode) {
	c.t.Helper()
	content, err := os.ReadFile(filepath.Join(c.directory, "cluster.json"))
	require.NoError(c.t, err)
	var manifest struct{ Nodes []manifestNode }
	require.NoError(c.t, json.Unmarshal(content, &manifest))
	for _, node := range manifest.Nodes {
		if role == "" || node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// runCommand runs a subcommand of freshpath against the cluster.
func (c *cluster) runCommand(subcommand string, arguments ...string) (output string, exitCode int) {
	c.t.Helper()
	return testcluster.RunProgram(c.t, getBinary(c.t), append([]string{subcommand, "--dir", c.directory}, arguments...)...)
}

func (c *cluster) injectFault(action string) {
	c.t.Helper()
	output, exitCode := c.runCommand("fault", strings.Fields(action)...)
	require.Zero(c.t, exitCode, output)
}

func (c *cluster) dialSession() *freshpath.Session {
	c.t.Helper()
	return testcluster.DialClient(c.t, freshpath.Options{
		Addresses: []string{c.listNodes("cache")[0].RESPAddress}, CommitTimeout: 30 * time.Second,
	}).NewSession()
}

// nodeStatus is the document of /v1/status.
type nodeStatus struct {
	Name            string `json:"name"`
	AppliedIndex    uint64 `json:"applied_index"`
	AgeMilliseconds *int64 `json:"age_ms"`
	IsLeader        bool   `json:"is_leader"`
}

// fetchStatus returns the zero value if the node does not answer within a second.
func fetchStatus(ctx context.Context, node manifestNode) (status nodeStatus) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.HTTPAddress+"/v1/status", nil)
	if response, err := http.DefaultClient.Do(request); err == nil {
		_ = json.NewDecoder(response.Body).Decode(&status)
		_ = response.Body.Close()
	}
	return status
}

// waitForValue waits until key is answered fresh, and requires the value expected.
func waitForValue(t *testing.T, session *freshpath.Session, key, expected string) {
	t.Helper()
	poller.WaitUntil(t, key+" was fresh", func() bool {
		result, err := session.Get(t.Context(), key)
		if err == nil {
			require.Equal(t, expected, string(result.Value))
		}
		return err == nil && !result.Degraded
	})
}
