package cache

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
)

func TestAdoptionOfAPostgresConfigurationStartsAGenerationWithStatuses(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		cache := c.caches[0]
		previous, adopted := cache.layout.Load().getBaseDataset(), *cache.env.Config.Load()
		adopted.Postgres = new(config.Postgres)
		cache.env.Config.Store(&adopted)
		synctest.Wait()
		require.NotSame(t, previous, cache.layout.Load().getBaseDataset())
	})
}
