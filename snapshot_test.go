package freshpath_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// setPositions makes every key hold the index of the last multiple of ten, as if each such transaction wrote
// all keys. A cache answers at its position, if it has one, and a pinned read at its floor unless that exceeds maxIndex.
func (c *fakeCluster) setPositions(positions map[string]freshness.CommitIndex, maxIndex freshness.CommitIndex) {
	c.update(func() {
		c.editAnswer = func(cacheName string, batch *lookup.Batch, item *lookup.Item) {
			asOf := max(positions[cacheName], item.Floor)
			if batch.IsPinned {
				asOf = item.Floor
			}
			item.Version, item.ValidFrom, item.AsOf, item.ValidThrough = asOf/10*10, asOf/10*10, asOf, asOf
			item.Value = fmt.Append(nil, item.Version)
			if asOf == 0 || batch.IsPinned && asOf > maxIndex {
				item.RefuseWithCode(lookup.CodeFloorNotReached, "behind")
			}
		}
	})
}

// readValues returns each key's value and as-of, or its refusal code.
func readValues(t *testing.T, client *freshpath.Client, keys []string, options ...freshpath.ReadOption) (values []string) {
	results, err := client.NewSession().GetMany(t.Context(), keys, options...)
	require.NoError(t, err)
	for _, result := range results {
		if result.Err != nil {
			values = append(values, string(getRefusalCode(result.Err)))
		} else {
			values = append(values, fmt.Sprintf("%s@%d", result.Value, result.AsOf))
		}
	}
	return values
}

// pricesOnTwoCaches are on the caches a and b, in that order.
var pricesOnTwoCaches = []string{"price:{b}:1", "price:{a}:1"}

func TestTableHasOneAsOfAcrossCaches(t *testing.T) {
	for _, test := range []struct {
		positionOfA, maxIndex freshness.CommitIndex
		expected              string
		secondRoundCount      int64
	}{{22, 25, "20@22", 0}, {15, 25, "20@25", 1}, {15, 15, "no_snapshot", 1}} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
			cluster.setPositions(map[string]freshness.CommitIndex{"a": test.positionOfA, "b": 25}, test.maxIndex)
			require.Equal(t, []string{test.expected, test.expected}, readValues(t, client, pricesOnTwoCaches))
			require.Equal(t, test.secondRoundCount, client.GetStatistics().SecondRoundCount)
			require.Equal(t, test.expected == "no_snapshot", client.GetStatistics().NoSnapshotCount == 1)
		})
	}
}

func TestSnapshotDoesNotExtendTheTTLOfALaggingCache(t *testing.T) {
	const lag, oldBudget = 20 * time.Second, time.Minute
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.update(func() {
			cluster.editAnswer = func(cacheName string, _ *lookup.Batch, item *lookup.Item) {
				if cacheName == "a" {
					item.Moment, item.Limits.Budget = item.Moment-freshness.Moment(lag), oldBudget
				}
			}
		})
		results, err := client.NewSession().GetMany(t.Context(), pricesOnTwoCaches)
		require.NoError(t, err)
		require.Less(t, results[0].Age, lag)
		require.InDelta(t, oldBudget-lag, results[0].TTL, float64(time.Second))
	})
}

func TestWithSnapshotJoinsTables(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.setPositions(map[string]freshness.CommitIndex{"a": 15, "b": 25}, 25)
		keys := []string{"price:{b}:1", "stock:{a}:1"}
		require.Equal(t, []string{"10@15", "20@25"}, readValues(t, client, keys))
		require.Equal(t, []string{"20@25", "20@25"}, readValues(t, client, keys, freshpath.WithSnapshot(), freshpath.WithBudget(time.Second)))

		cluster.update(func() { cluster.age = 2 * time.Second })
		require.Equal(t, []string{"budget_exceeded", "20@25"}, readValues(t, client, keys, freshpath.WithBudget(time.Second), freshpath.WithSnapshot()))
	})
}

func TestLocalEntryIsNotMixedWithNewerAnswer(t *testing.T) {
	runWithOptions(t, localCacheOptions, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.setPositions(map[string]freshness.CommitIndex{"a": 15, "b": 15}, 15)
		require.Equal(t, []string{"10@15"}, readValues(t, client, pricesOnTwoCaches[:1]))
		cluster.setPositions(map[string]freshness.CommitIndex{"a": 25, "b": 25}, 25)
		require.Equal(t, []string{"10@15"}, readValues(t, client, pricesOnTwoCaches[:1]))
		for range 3 {
			require.Equal(t, []string{"20@25", "20@25"}, readValues(t, client, pricesOnTwoCaches))
		}
		require.EqualValues(t, 1, client.GetStatistics().SecondRoundCount)
	})
}
