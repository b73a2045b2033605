package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/betterfield/freshpath/internal/config"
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

func TestEpochJudgesTheFloorThatTheCallerSent(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		commitValue := func(value string) freshness.CommitIndex { return c.model.commitWrite("price:a", value) }
		setRestore := func(restore config.Restore) {
			next := parseConfig(t, "")
			next.Restore = restore
			c.caches[0].env.Config.Store(next)
			time.Sleep(settleDelay)
		}
		keptIndex, lostIndex, epochStart := commitValue("kept"), commitValue("lost"), commitValue("new")

		setRestore(config.Restore{Floor: keptIndex})
		lineage := freshness.Lineage{{Index: epochStart, ID: freshness.InitialLineageID}}
		c.setLineage(lineage)
		c.caches[0].layout.Load().getBaseDataset().rows.Tracker.SetLineage(lineage)
		assert.Equal(t, lookup.StateAnswered, c.readKey(0, "price:a", 0).State, "floor=0 before the settings list the epoch")
		assert.Equal(t, lookup.StateRefused, c.readKey(0, "price:a", lostIndex).State, "a floor before the unlisted epoch")

		setRestore(config.Restore{Floor: commitValue("restored again"), EpochGaps: config.IndexGaps{{After: keptIndex, Before: epochStart}}})
		assert.Equal(t, lookup.StateAnswered, c.readKey(0, "price:a", keptIndex).State, "a kept floor below Restore.Floor")
		assert.Equal(t, lookup.CodeInvalidFloor, c.readKey(0, "price:a", lostIndex).Code, "a lost floor below Restore.Floor")
	})
}

func TestLostEpochInvalidatesOnlyTheCallersFloor(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		keptIndex, lostEpochStart := c.model.commitWrite("price:a", "kept"), c.model.commitWrite("price:a", "lost")
		next := parseConfig(t, "")
		next.Restore.EpochGaps = config.IndexGaps{{After: keptIndex, Before: 1 << 40}}
		c.caches[0].env.Config.Store(next)
		time.Sleep(settleDelay)
		lineage := freshness.Lineage{{Index: lostEpochStart, ID: freshness.InitialLineageID}}
		c.setLineage(lineage)
		c.getBaseDataset(0).rows.Tracker.SetLineage(lineage)

		assert.Equal(t, lookup.CodeUnavailable, c.readKey(0, "price:b", 0).Code, "floor=0")
		assert.Equal(t, lookup.CodeUnavailable, c.readKey(0, "price:c", keptIndex).Code, "a kept floor")
		assert.Equal(t, lookup.CodeInvalidFloor, c.readKey(0, "price:d", lostEpochStart).Code, "a lost floor")
	})
}

func TestEpochLimitPrecedesAnUnlistedEpoch(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		keptIndex, epochStart := c.model.commitWrite("price:a", "kept"), c.model.commitWrite("price:a", "new")
		time.Sleep(settleDelay)
		c.getBaseDataset(0).rows.Tracker.SetLineage(freshness.Lineage{{Index: epochStart, ID: freshness.InitialLineageID}})
		described := parseConfig(t, "")
		assert.Equal(t, epochStart, c.caches[0].ComputeEpochLimit(described))
		described.Restore.EpochGaps = config.IndexGaps{{After: keptIndex, Before: epochStart}}
		assert.Equal(t, epochStart+freshness.MinEpochJump, c.caches[0].ComputeEpochLimit(described))
	})
}

func TestEpochLimitFollowsAListedEpochAheadOfTheStream(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		described := parseConfig(t, "")
		described.Restore.EpochGaps = config.IndexGaps{{After: c.model.commitWrite("price:a", "kept"), Before: 1 << 40}}
		assert.EqualValues(t, 1<<40+freshness.MinEpochJump, c.caches[0].ComputeEpochLimit(described))
	})
}

func TestEpochOfAViewRefusesEarlierFloors(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		lostIndex, epochStart := c.model.commitWrite("price:a", "lost"), c.model.commitWrite("price:a", "new")
		time.Sleep(settleDelay)
		c.requireFresh(0, "copy:a", lostIndex)
		for _, d := range c.caches[0].layout.Load().datasets[1:] {
			d.rows.Tracker.SetLineage(freshness.Lineage{{Index: epochStart, ID: freshness.InitialLineageID}})
		}
		assert.Equal(t, lookup.StateRefused, c.readKey(0, "copy:a", lostIndex).State)
	})
}

func TestCacheBeforeAnEpochGetsNoFillFromIt(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		earlierIndex, epochStart := c.model.commitWrite("price:a", "1"), c.model.commitWrite("price:b", "1")
		time.Sleep(settleDelay)
		c.setLineage(freshness.Lineage{{Index: epochStart, ID: freshness.InitialLineageID}})
		for position, expected := range map[freshness.CommitIndex]lookup.State{earlierIndex: lookup.StateRefused, epochStart: lookup.StateAnswered} {
			fill := buildBatch(0, "price:a")
			fill.Lineage = freshness.Lineage{{ID: freshness.InitialLineageID}}.EncodeRange(position, position)
			lookup.Read(t.Context(), c.replicas[0], fill)
			assert.Equal(t, expected, fill.Items[0].State, "position=%d", position)
		}
	})
}
