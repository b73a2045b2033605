package rowcache

import (
	"github.com/betterfield/freshpath/internal/protocol/change"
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
