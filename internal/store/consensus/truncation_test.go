package consensus

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFollowerThatCannotApplyBoundsItsLog(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		slow := c.listOthers(c.findLeader())[0].process.Load()
		slow.applier.lock <- struct{}{}
		for range 100 {
			c.commit(strings.Repeat("x", 1<<10))
		}
		var logBytes int64
		require.NoError(c.T, slow.callLoop(func() error {
			logBytes = slow.log.CountBytes(0, slow.log.GetLastPosition().Index)
			return nil
		}))
		<-slow.applier.lock
		require.Less(c.T, logBytes, testLimits.maxRetainedBytes/2)
		c.waitForConvergence(c.members...)
	})
}
