package workload

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func TestSharesPartitionTheRun(t *testing.T) {
	whole := Options{Catalog: Catalog{FirstStore: 5, StoreCount: 100}, Rates: Rates{Reads: 1200}, Steps: []RateStep{{name: "read-rate", rate: 2400}}, HotStoreShare: 0.2}
	for _, groupsBySlot := range []bool{false, true} {
		var loadedStores []int
		var groups [][]int
		var hotShareSum float64
		seeds := map[uint64]bool{}
		for index := range 12 {
			part := whole
			part.Share = Share{Index: index, GeneratorCount: 12, GroupCount: 4, GroupsBySlot: groupsBySlot}
			own := part.applyShare()
			require.Subset(t, part.Catalog.listStores(), own.listStores())
			require.Equal(t, []float64{100, 200}, []float64{part.Rates.Reads, part.Steps[0].rate})
			for otherIndex, stores := range groups {
				require.Equal(t, part.Share.SharesStores(otherIndex), slices.Contains(stores, part.Catalog.FirstStore))
			}
			loadedStores, groups = append(loadedStores, own.listStores()...), append(groups, part.Catalog.listStores())
			hotShareSum, seeds[part.Seed] = hotShareSum+part.HotStoreShare, true
		}
		require.ElementsMatch(t, whole.Catalog.listStores(), loadedStores)
		require.InDelta(t, 0.2, hotShareSum/12, 1e-9)
		require.Len(t, seeds, 12)
		require.Equal(t, !groupsBySlot, slices.ContainsFunc(groups[0], func(store int) bool {
			return keyspace.ComputeSlot(row{store: store}.appendKey(nil)) > keyspace.SlotCount/2
		}))
	}
}

func TestInvalidSharesAreRefused(t *testing.T) {
	for text, share := range map[string]Share{
		"generator_index=2":   {Index: 2, GeneratorCount: 2, GroupCount: 1},
		"store_groups=3":      {GeneratorCount: 2, GroupCount: 3},
		"stores=2":            {GeneratorCount: 3, GroupCount: 1},
		"hot_store_share=0.6": {GeneratorCount: 2, GroupCount: 2},
	} {
		options := newTestOptions(t, newMemoryStore())
		options.Share, options.HotStoreShare = share, 0.6
		_, err := New(options)
		require.ErrorContains(t, err, text)
	}
}

func TestSumOfSecondsEqualsTheTotal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		store.readLatency = 20 * time.Millisecond
		var sum IntervalSum
		options := newTestOptions(t, store)
		options.KeepsHistograms, options.OnInterval = true, sum.Add
		total := newDriver(t, options).Run(t.Context(), 3*time.Second)
		require.Equal(t, store.readLatency, total.Reads.P99)
		require.Equal(t, total, sum.Summarize(total.End, total.Duration))
	})
}
