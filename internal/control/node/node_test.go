package node

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/settings"
)

func TestClusterRunsInBubble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.writePrice(c.dialSession("cache"))
		require.True(t, c.fetchStatus("source").IsLeader())
		require.NotEmpty(t, c.fetchStatus("source").ClusterID)
		require.Equal(t, c.fetchStatus("source").ClusterID, c.fetchStatus("cache").ClusterID)
	})
}

func TestHTTPAnswersWithoutSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.startNodes("head", "cache")
		time.Sleep(time.Second)
		for _, name := range []string{"head", "cache"} {
			for path, expected := range map[string]int{
				"/healthz": http.StatusOK, "/metrics": http.StatusOK, "/v1/settings": http.StatusOK,
				"/readyz": http.StatusServiceUnavailable, "/debug/pprof/": http.StatusNotFound, "/metrics?counter=unknown": http.StatusNotFound,
			} {
				statusCode, _ := c.fetchPage(name, path)
				require.Equal(t, expected, statusCode, "node=%s path=%s", name, path)
			}
			_, body := c.fetchPage(name, "/v1/status")
			require.Contains(t, body, `"age_ms":null`)
		}
	})
}

func TestDataDirectoryBelongsToOneNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		require.ErrorContains(t, Run(t.Context(), c.newOptions("head")), "is another process using it?")

		c.stopNodes("head", "cache")
		options := c.newOptions("cache")
		options.FileSystem = c.disks["head"]
		require.ErrorContains(t, Run(t.Context(), options), "belongs to node head with role replica, not to node cache")

		require.NoError(t, c.disks["cache"].Remove("/data/"+identityFileName))
		require.ErrorContains(t, Run(t.Context(), c.newOptions("cache")), "is not empty")

		// The source's empty disk starts a cluster with another ID, which the head must not follow.
		c.stopNodes("source")
		delete(c.disks, "source")
		c.startNodes("source", "head")
		c.waitForVersions(firstVersions, "source")
		time.Sleep(5 * time.Second)
		require.False(t, c.fetchStatus("head").IsReady)
	})
}

func TestRunNamesWhatIsWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		require.ErrorContains(t, Run(t.Context(), c.newOptions("cahce")), `did you mean "cache"?`)

		options := c.newOptions("cache")
		options.RequiresLoopback = true
		require.ErrorContains(t, Run(t.Context(), options), "address cache:2 is not on loopback")
	})
}

func TestRestartRequestEndsRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		head, _ := c.Placement.FindNode("head")
		require.ErrorContains(t, settings.RequestRestart(t.Context(), c.Network, head), "not offered")

		c.stopNodes("head")
		options, ended := c.newOptions("head"), make(chan error)
		options.AllowsRestart = true
		go func() { ended <- Run(t.Context(), options) }()
		c.waitForVersions(firstVersions, "head")
		require.NoError(t, settings.RequestRestart(t.Context(), c.Network, head))
		require.ErrorIs(t, <-ended, ErrRestartRequested)
	})
}
