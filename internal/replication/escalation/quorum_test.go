package escalation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuorumTellsElectionFromPartition(t *testing.T) {
	runWithAndWithoutGateways(t, func(t *testing.T, gatewayCount int) {
		c := startClusterWithGateways(t, 1000, 2, gatewayCount)
		for _, m := range c.members {
			m.isStalled.Store(true)
		}
		c.PartitionNodes("source-0", "gateway-0", "gateway-3", "cache-0")
		minority, majority := c.clients[0], c.clients[1]
		time.Sleep(75 * time.Millisecond)
		minority.ProbeQuorum()
		majority.ProbeQuorum()
		time.Sleep(375 * time.Millisecond)
		// Members close their links once they are maxSettingsAge old.
		for range 24 {
			require.True(t, minority.LacksQuorum())
			require.False(t, majority.LacksQuorum())
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestCurrentMemberShowsQuorum(t *testing.T) {
	runWithAndWithoutGateways(t, func(t *testing.T, gatewayCount int) {
		c := startClusterWithGateways(t, 1000, 1, gatewayCount)
		c.PartitionNodes("source-1", "source-2")
		c.clients[0].ProbeQuorum()
		time.Sleep(time.Second)
		require.False(t, c.clients[0].LacksQuorum())
	})
}
