package cache

import (
	"iter"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/store/entrytable"
)

// decodedChanges holds the changes of one segment with their hashes. A sink fills it before it takes
// store.mutex, and reuses it.
type decodedChanges struct {
	changes []change.Change
	hashes  []uint64
}

func (c *decodedChanges) decodeBatch(batch change.Batch) {
	c.changes, c.hashes = slices.AppendSeq(c.changes[:0], batch.All()), c.hashes[:0]
	for i := range c.changes {
		c.hashes = append(c.hashes, change.ComputeKeyHash(c.changes[i].Key))
	}
}

// iteratePrefetched yields each hash and change, and overlaps the cache misses of their entries in table.
func (c *decodedChanges) iteratePrefetched(table *entrytable.Table) iter.Seq2[uint64, *change.Change] {
	return func(yield func(uint64, *change.Change) bool) {
		for i, hash := range c.hashes {
			if i%entrytable.PrefetchCount == 0 {
				table.Prefetch(c.hashes[i:])
			}
			if !yield(hash, &c.changes[i]) {
				return
			}
		}
	}
}
