package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

func TestAnswerIsNotValidBeforeItsEpoch(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		version := c.model.commitWrite("price:a", "1")
		epochStart := c.model.commitWrite("price:b", "1")
		time.Sleep(settleDelay)
		lineage, d := freshness.Lineage{{Index: epochStart, ID: 1}}, c.caches[0].layout.Load().getBaseDataset()
		for _, replica := range c.replicas {
			replica.tracker.SetLineage(lineage)
		}
		fill := buildBatch(0, "price:a")
		lookup.Read(t.Context(), c.replicas[0], fill)
		assert.Equal(t, epochStart, fill.Items[0].ValidFrom, "the replica")

		d.rows.Tracker.SetLineage(lineage)
		d.rows.StartGeneration(epochStart)
		actual := c.requireFresh(0, "price:a", 0)
		assert.Equal(t, [2]freshness.CommitIndex{version, epochStart}, [2]freshness.CommitIndex{actual.Version, actual.ValidFrom}, "the cache")
	})
}
