package cache

import (
	"slices"

	"github.com/betterfield/freshpath/internal/store/entrytable"
)

// PrefetchKeys starts to load the entries of keys into the processor's cache, so that separate small
// reads overlap their memory accesses as one batch does.
func (c *Cache) PrefetchKeys(keys [][]byte) {
	var hashes [entrytable.PrefetchCount]uint64
	for group := range slices.Chunk(keys, len(hashes)) {
		for i, key := range group {
			hashes[i] = entrytable.ComputeHash(key)
		}
		c.layout.Load().store.table.Locate(hashes[:len(group)])
	}
}
