package e2e

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

const shortBudgets = `
paths:
  order_status:    {tables: [order], budget: 2s, policy: escalate}
  stock_levels:    {tables: [stock], budget: 3s, policy: degrade, max_stale: 1h}
  recommendations: {tables: [rec], budget: 10m, policy: degrade, max_stale: 24h}
`

func startFaultCluster(t *testing.T, directory string) *cluster {
	t.Helper()
	return startCluster(t, directory, "--faults", "--config", testcluster.WriteFile(t, "freshpath.yaml", shortBudgets),
		"--regions", "1", "--replicas", "1", "--caches", "1")
}

func commitRows(t *testing.T, session *freshpath.Session, value string) {
	t.Helper()
	_, err := session.Commit(t.Context(), freshpath.Set("order:1", []byte(value)), freshpath.Set("stock:1", []byte(value)), freshpath.Set("rec:1", []byte(value)))
	require.NoError(t, err)
}

func TestSourceOutageAppliesEachPolicyAndLosesNothing(t *testing.T) {
	directory := t.TempDir()
	c := startFaultCluster(t, directory)
	session := c.dialSession()
	commitRows(t, session, "a")
	waitForValue(t, session, "rec:1", "a")

	c.injectFault("kill source")
	killedAt := time.Now()
	time.Sleep(2 * time.Second)
	_, err := session.Get(t.Context(), "order:1")
	require.ErrorIs(t, err, freshpath.ErrStale)
	time.Sleep(time.Second)
	poller.WaitUntil(t, "stock was answered", func() bool {
		outageDuration := time.Since(killedAt)
		stock, err := session.Get(t.Context(), "stock:1")
		if errors.Is(err, freshpath.ErrStale) {
			return false
		}
		require.NoError(t, err)
		require.True(t, stock.Degraded)
		require.Equal(t, "a", string(stock.Value))
		require.GreaterOrEqual(t, stock.Age, outageDuration)
		return true
	})
	waitForValue(t, session, "rec:1", "a")

	c.injectFault("restart source")
	waitForValue(t, session, "order:1", "a")
	commitRows(t, session, "b")
	nodes := c.listNodes("")
	c.stop()
	for _, node := range nodes {
		require.ErrorIs(t, syscall.Kill(node.PID, 0), syscall.ESRCH, node.Name)
	}

	restarted := startFaultCluster(t, directory).dialSession()
	poller.WaitUntil(t, "the restarted cluster served the last write", func() bool {
		result, err := restarted.Get(t.Context(), "order:1")
		return err == nil && string(result.Value) == "b"
	})
}

func TestFaultActionsTakeEffectAndEnd(t *testing.T) {
	c := startFaultCluster(t, t.TempDir())
	session := c.dialSession()
	replica := c.listNodes("replica")[0]
	getReplicaAge := func() time.Duration {
		if age := fetchStatus(t.Context(), replica).AgeMilliseconds; age != nil {
			return time.Duration(*age) * time.Millisecond
		}
		return -1
	}
	waitForReplica := func() {
		poller.WaitUntil(t, "the replica was current", func() bool { age := getReplicaAge(); return age >= 0 && age < 500*time.Millisecond })
	}
	for _, fault := range [][2]string{
		{"lag replica 2s", "lag replica 0"},
		{"delay source replica 2s --jitter 10ms", "heal"},
		{"partition replica", "partition replica --end"},
		{"pause source", "resume source"},
	} {
		waitForReplica()
		c.injectFault(fault[0])
		poller.WaitUntil(t, fault[0]+" aged the replica", func() bool { return getReplicaAge() > time.Second })
		c.injectFault(fault[1])
	}
	waitForReplica()

	c.injectFault("clock replica --offset=-1h --drift-ppm=1000")
	c.injectFault("clock cache --offset=1h --drift-ppm=-1000")
	commitRows(t, session, "a")
	waitForValue(t, session, "order:1", "a")

	c.injectFault("kill leader")
	c.injectFault("restart replica,cache --wipe")
	require.NotEqual(t, replica.PID, c.listNodes("replica")[0].PID)
	waitForValue(t, session, "order:1", "a")
	commitRows(t, session, "b")
	waitForValue(t, session, "order:1", "b")
}

func TestConfigurationErrorNamesFileLineAndField(t *testing.T) {
	file := testcluster.WriteFile(t, "bad.yaml", "paths:\n  prices: {tables: [price], budget: soon, policy: escalate}\n")
	output, exitCode := testcluster.RunProgram(t, getBinary(t), "cluster", "up", "--dir", t.TempDir(), "--config", file)
	require.Equal(t, 1, exitCode)
	require.Regexp(t, `bad\.yaml:2.*paths\.prices\.budget`, output)
}
