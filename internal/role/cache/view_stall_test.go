package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFloorAheadOfStalledBuilderIsMetFromInputs(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "card:a", 0)
		setLag(c.builders, time.Hour)
		index := c.model.commitWrite("price:a", "1")
		actual := c.requireFresh(0, "card:a", index)
		require.Equal(t, index, actual.Version)
		require.Less(t, actual.latency, 2*briefWait.maxSilence+tickInterval)
	})
}
