package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/replication/escalation"
)

func TestReturningSourceGetsNoExtraLoadUnlessReplicasStillLag(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		holdHealth := func(health escalation.Health) {
			c.source.health.Store(int32(health))
			time.Sleep(2 * time.Second)
		}
		c.requireFresh(0, "order:a", 0)
		c.model.setDown(true)
		c.sourceLog.hasOtherDefinition.Store(true) // This refuses subscriptions.
		holdHealth(escalation.HealthUnreachable)
		c.source.health.Store(int32(escalation.HealthRecovering))
		time.Sleep(2 * monitorInterval)
		c.sourceLog.hasOtherDefinition.Store(false)
		setLag(c.replicas, time.Minute)
		c.model.setDown(false)
		holdHealth(escalation.HealthRecovering)

		require.Contains(t, c.readKey(0, "order:a", 0).Reason, returningCause)
		require.Zero(t, c.sourceLog.subscriptionCount.Load())
		require.Zero(t, c.source.keyCount.Load())

		c.source.hasTokens.Store(false)
		holdHealth(escalation.HealthCurrent)
		c.requireFresh(0, "order:a", 0)
	})
}
