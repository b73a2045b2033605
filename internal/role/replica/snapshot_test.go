package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/role/gateway"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func TestSnapshotsBelowGateway(t *testing.T) {
	runCluster(t, append(headsAndShard, testenv.NewNode("gateway", topology.RoleGateway)), func(t *testing.T, c *testCluster) {
		startGateway := func() (stop func()) {
			env := c.newEnvironment("gateway")
			defer time.Sleep(time.Second)
			return testenv.Serve(t, env, gateway.New(env).Run)
		}
		requireGateway := func(r *testReplica) *testReplica {
			t.Helper()
			r.waitUntilFresh(2 * time.Second)
			newPoller(2*time.Second).WaitUntil(t, "the upstream was gateway", func() bool { return r.getUpstreamName() == "gateway" })
			return r
		}
		stopGateway := startGateway()
		head := requireGateway(c.startReplica("head1", nil))
		shard := requireGateway(c.startReplica("shard", nil))

		stopGateway()
		time.Sleep(3 * time.Second)
		require.Zero(t, testenv.RequireMetric(t, c.source, "freshpath_stream_subscribers"), "a failed gateway sends no replica to the source")

		// Without a head, the gateway's log starts above both replicas. Only the source has the changes in between.
		head.stop()
		startGateway()
		requireGateway(shard)
		requireGateway(c.startReplica("head1", head.env.FileSystem))
		require.Equal(t, 1, countSentSnapshots(t, c.source))
		require.Equal(t, 1, countSentSnapshots(t, head.env))
	})
}
