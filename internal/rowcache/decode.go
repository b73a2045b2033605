package rowcache

import (
	"github.com/betterfield/freshpath/internal/protocol/change"
)

// decodedChanges holds the changes of one segment with their hashes. A sink fills it before it takes
// the Store's lock, and reuses it.
type decodedChanges struct {
	changes []change.Change
	hashes  []uint64
	// offsets are those of the changes in their segment.
	offsets []uint32
}

// maxDecodedCount keeps the scratch memory of a large transaction small.
const maxDecodedCount = 4096

// decodeBatch decodes up to maxDecodedCount changes from offset on, and returns the offset of the others.
func (c *decodedChanges) decodeBatch(batch change.Batch, offset int) (endOffset int) {
	c.changes, c.hashes, c.offsets = c.changes[:0], c.hashes[:0], c.offsets[:0]
	for offset < len(batch) && len(c.changes) < maxDecodedCount {
		c.changes, c.offsets = append(c.changes, change.Change{}), append(c.offsets, uint32(offset))
		next := &c.changes[len(c.changes)-1]
		offset = next.DecodeAt(batch, offset)
		c.hashes = append(c.hashes, change.ComputeKeyHash(next.Key))
	}
	return offset
}
