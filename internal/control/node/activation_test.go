package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/discovery"
)

func TestCacheIsNewToClientsAfterItsActivation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.Placement.AddNode(testenv.NewNode("second", topology.RoleCache))
		c.startNodes("source", "head", "cache", "second")
		c.waitForVersions(firstVersions, "source", "head", "cache", "second")
		c.waitForVersions(c.applyChange(settings.Change{Drain: []string{"second"}}), "second")
		c.waitForVersions(c.applyChange(settings.Change{Activate: []string{"second"}}), "second")
		require.False(t, c.fetchStatus("cache").IsNewToClients)
		time.Sleep(discovery.IdleRefreshInterval)
		require.True(t, c.fetchStatus("second").IsNewToClients)
		time.Sleep(discovery.PropagationDelay - discovery.IdleRefreshInterval)
		require.False(t, c.fetchStatus("second").IsNewToClients)
	})
}
