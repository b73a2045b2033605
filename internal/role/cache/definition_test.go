package cache

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// applyEditedConfig gives one cache the test configuration with one replacement.
func (c *testCluster) applyEditedConfig(cacheIndex int, previous, next string) {
	configuration, err := config.Parse("test.yaml", []byte(strings.Replace(testPaths+testViews, previous, next, 1)))
	require.NoError(c.T, err)
	c.caches[cacheIndex].env.Config.Store(configuration)
	synctest.Wait()
}

// runWithTwoShards gives the hash tag {a} to the second cache.
func runWithTwoShards(t *testing.T, test func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, startCluster(t, "", keyspace.AllSlots.GetPart(0, 2), keyspace.AllSlots.GetPart(1, 2)))
	})
}

func TestForwardedAnswerHasTheTightestLimits(t *testing.T) {
	for cacheIndex := range 2 {
		runWithTwoShards(t, func(t *testing.T, c *testCluster) {
			c.applyEditedConfig(cacheIndex, "budget: 3s, policy: degrade, max_stale: 30s", "budget: 1s, policy: refuse")
			require.Equal(t, freshness.Limits{Budget: time.Second}, c.requireFresh(0, "stock:{a}", 0).Limits)
		})
	}
}

func TestForwardedReadIsRefusedUnderAnotherDefinition(t *testing.T) {
	for cacheIndex := range 2 {
		runWithTwoShards(t, func(t *testing.T, c *testCluster) {
			c.requireFresh(0, "card:{a}", 0)
			c.applyEditedConfig(cacheIndex, "stock: stock}", "secret: stock}")
			require.Equal(t, lookup.CodeOtherDefinition, c.readKey(0, "card:{a}", 0).Code)
			c.requireFresh(0, "price:{a}", 0)
		})
	}
}

func TestPendingReadKeepsTheDefinitionOfItsFirstLookup(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "card:resident", 0)
		batch := &lookup.Batch{}
		for _, key := range []string{"card:resident", "card:miss", "order:miss"} {
			batch.AddKey([]byte(key), 0)
		}
		require.False(t, c.caches[0].ReadResident(batch))
		c.applyEditedConfig(0, "stock: stock}", "secret: stock}")
		c.caches[0].ReadPending(t.Context(), batch)
		require.Equal(t, lookup.CodeOtherDefinition, batch.Items[0].Code)
		require.Equal(t, lookup.CodeOtherDefinition, batch.Items[1].Code)
		require.Equal(t, lookup.StateAnswered, batch.Items[2].State)
	})
}

func TestReadThatWaitsForAFloorLearnsOfAnotherDefinition(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "copy:a", 0)
		setLag(c.builders, time.Second)
		floor := c.model.commitWrite("order:a", "1")
		codes := make(chan lookup.Code, 1)
		go func() { codes <- c.readKey(0, "copy:a", floor).Code }()
		synctest.Wait()
		c.applyEditedConfig(0, "select: {value: row}", "select: {renamed: row}")
		require.Equal(t, lookup.CodeOtherDefinition, <-codes)
	})
}
