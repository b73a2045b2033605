package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/fault"
)

// Two round trips of 1.2 s are as long as the three of 0.8 s that a dial with TLS takes.
func TestDistantHeadGetsItsStreamAndSettings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		names := []string{"source", "head"}
		c.DelayLinks(names, names, fault.Delay{Duration: 600 * time.Millisecond})
		c.startNodesWithFaults(names...)
		time.Sleep(30 * time.Second)
		status := c.fetchStatus("head")
		require.Equal(t, firstVersions, status.Versions)
		require.True(t, status.IsReady, status.DescribeWait())
	})
}
