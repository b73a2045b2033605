package hotkeys

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/rowcache"
)

func TestFullListKeepsPopularKeys(t *testing.T) {
	const keyCount = 20
	list, key := &List{}, bytes.Repeat([]byte("k"), 1<<20)
	for _, tier := range []int{2, 1, 0, 2} {
		for range keyCount {
			list.AddKey(tier, key)
		}
	}
	require.LessOrEqual(t, list.countKeyBytes(), MaxKeyBytes)
	require.Len(t, slices.Collect(list.IterateKeys(0)), keyCount)
}

func FuzzDecodeList(f *testing.F) {
	list := &List{Partitions: []rowcache.PartitionInfo{{Prefix: "price:{s1}", ByteCount: 4096, Score: 0.5}}}
	list.AddKey(1, []byte("order:1"))
	decoded, err := DecodeList(list.Encode())
	require.NoError(f, err)
	require.Equal(f, list.Partitions, decoded.Partitions)
	require.Equal(f, [][]byte{[]byte("order:1")}, slices.Collect(decoded.IterateKeys(1)))
	f.Add(list.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := DecodeList(encoded); err == nil {
			require.LessOrEqual(t, decoded.SelectSlots(keyspace.AllSlots.GetPart(0, 2)).countKeyBytes(), 2*MaxKeyBytes)
		}
	})
}
