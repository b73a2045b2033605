package rowcache

import (
	"iter"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

// decodedChanges holds the changes of one segment with their hashes. A sink fills it before it takes
// the Store's lock, and reuses it.
type decodedChanges struct {
	changes []change.Change
	hashes  []uint64
}

// maxDecodedCount keeps the scratch memory of a large transaction small.
const maxDecodedCount = 4096

// decodeBatch decodes up to maxDecodedCount changes, and returns the others.
func (c *decodedChanges) decodeBatch(batch change.Batch) (remaining change.Batch) {
	c.changes, c.hashes = c.changes[:0], c.hashes[:0]
	for len(batch) > 0 && len(c.changes) < maxDecodedCount {
		var next change.Change
		next, batch = batch.CutFirst()
		c.changes, c.hashes = append(c.changes, next), append(c.hashes, change.ComputeKeyHash(next.Key))
	}
	return batch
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
