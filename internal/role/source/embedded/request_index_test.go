package embedded

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Every hash falls into one shard, many collide, and the page numbers wrap around.
func TestRequestIndexMatchesSliceAndStaysSmall(t *testing.T) {
	const livePageCount = 300
	index, random := requestIndex{firstPage: math.MaxUint32 - 1000}, rand.New(rand.NewPCG(1, 1))
	var hashes []uint32
	for range 10_000 {
		hash := 1 + random.Uint32N(700)
		var expected []uint32
		for offset, stored := range hashes {
			if stored == hash {
				expected = append(expected, uint32(offset))
			}
		}
		require.Equal(t, expected, slices.Sorted(index.findPages(hash)))
		index.addPage(hash, uint32(len(hashes)))
		if hashes = append(hashes, hash); len(hashes) > livePageCount {
			hashes = hashes[1:]
			index.firstPage++
		}
		require.LessOrEqual(t, len(index.getShard(hash).slots), 3*livePageCount)
	}
}
