package e2e

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesEndWithSupervisor(t *testing.T) {
	c := startCluster(t, t.TempDir(), "--sources", "1", "--regions", "1", "--replicas", "1", "--caches", "1")
	require.NoError(t, c.supervisor.Process.Kill())
	require.Error(t, <-c.exited)
	// An orphan keeps its pid until it is reaped, so the test observes its listener.
	for _, node := range c.listNodes("") {
		poller.WaitUntil(t, node.Name+" closed its listener", func() bool {
			socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", node.HTTPAddress)
			if err == nil {
				_ = socket.Close()
			}
			return err != nil
		})
	}
}
