package workload

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// minBulkWorkerCount is each generator's least concurrency in LoadCatalog and ReadBack.
const minBulkWorkerCount = 2

// Share selects one generator's part of a run. The zero value is the whole run.
type Share struct {
	// Index is below GeneratorCount.
	Index, GeneratorCount int
	// GroupCount splits the stores into groups. Generator i reads and writes group i modulo GroupCount.
	GroupCount int
	// GroupsBySlot gives a group the stores of adjacent slots, as if a load balancer routed shoppers by
	// store. Each generator then uses few caches, so its requests share packets. It is off because not
	// every application is routed so. Turn it on where packets are the limit (journal/fleet-scale.md).
	GroupsBySlot bool
}

// SharesStores reports whether the generator at index uses the same stores.
func (s Share) SharesStores(index int) bool { return index%s.GroupCount == s.Index%s.GroupCount }

func (s Share) validate(catalog Catalog, hotStoreShare float64) error {
	switch {
	case s == Share{}:
		return nil
	case s.Index < 0 || s.Index >= s.GeneratorCount:
		return fmt.Errorf("invalid generator_index=%d: expected 0 to %d", s.Index, s.GeneratorCount-1)
	case s.GroupCount < 1 || s.GeneratorCount%s.GroupCount != 0:
		return fmt.Errorf("invalid store_groups=%d: expected a divisor of the %d generators", s.GroupCount, s.GeneratorCount)
	case catalog.StoreCount < s.GeneratorCount:
		return fmt.Errorf("invalid stores=%d: expected at least one for each of the %d generators", catalog.StoreCount, s.GeneratorCount)
	case hotStoreShare*float64(s.GroupCount) > 1:
		return fmt.Errorf("invalid hot_store_share=%v: one of store_groups=%d has less than that share of the requests", hotStoreShare, s.GroupCount)
	}
	return nil
}

// countBulkWorkers bounds the rows that all generators together have in flight, since one source commits them.
func (s Share) countBulkWorkers() int {
	return max(minBulkWorkerCount, min(bulkWorkerCount, 2*bulkWorkerCount/max(1, s.GeneratorCount)))
}

// applyShare reduces o to one generator's stores, rates and seed, and returns the stores that it loads.
func (o *Options) applyShare() (ownCatalog Catalog) {
	s := o.Share
	if s == (Share{}) {
		return o.Catalog
	}
	count := float64(s.GeneratorCount)
	o.Rates = Rates{Reads: o.Rates.Reads / count, Writes: o.Rates.Writes / count, FeedRows: o.Rates.FeedRows / count}
	o.Steps = slices.Clone(o.Steps)
	for i := range o.Steps {
		o.Steps[i].rate /= count
	}
	o.Seed = o.Seed*uint64(s.GeneratorCount) + uint64(s.Index)
	stores := o.Catalog.listStores()
	if s.GroupsBySlot {
		computeSlot := func(store int) keyspace.Slot { return keyspace.ComputeSlot(row{store: store}.appendKey(nil)) }
		slices.SortStableFunc(stores, func(a, b int) int { return cmp.Compare(computeSlot(a), computeSlot(b)) })
	}
	hotStore := o.Catalog.FirstStore
	o.Catalog = o.Catalog.selectPart(stores, s.Index%s.GroupCount, s.GroupCount)
	o.HotStoreShare *= float64(s.GroupCount)
	if o.Catalog.FirstStore != hotStore {
		o.HotStoreShare = 0
	}
	return o.Catalog.selectPart(o.Catalog.selectedStores, s.Index/s.GroupCount, s.GeneratorCount/s.GroupCount)
}

// selectPart returns c with one of partCount equal parts of stores.
func (c Catalog) selectPart(stores []int, partIndex, partCount int) Catalog {
	c.selectedStores = slices.Sorted(slices.Values(stores[len(stores)*partIndex/partCount : len(stores)*(partIndex+1)/partCount]))
	c.FirstStore, c.StoreCount = c.selectedStores[0], len(c.selectedStores)
	return c
}
