package keyspace

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComputeSlotMatchesRedisCluster(t *testing.T) {
	require.EqualValues(t, 0x31C3, ComputeSlot([]byte("123456789")))
	require.EqualValues(t, 12182, ComputeSlot([]byte("foo")))
	for key, hashed := range map[string]string{"price:{s12}:a": "s12", "a{b}{c}": "b", "a{{b}}": "{b"} {
		require.Equal(t, ComputeSlot([]byte(hashed)), ComputeSlot([]byte(key)), key)
	}
	require.NotEqual(t, ComputeSlot([]byte("b")), ComputeSlot([]byte("a{}{b}")), "an empty tag hashes the whole key")
}

func TestGetPartCoversRangeWithoutOverlap(t *testing.T) {
	for partCount := 1; partCount <= 600; partCount += 7 {
		var next Slot
		for i := range partCount {
			part := AllSlots.GetPart(i, partCount)
			require.Equal(t, next, part.Start)
			next = part.End
		}
		require.EqualValues(t, SlotCount, next)
	}
}

func TestGetTable(t *testing.T) {
	require.Equal(t, "price", string(GetTable([]byte("price:a:b"))))
	require.Nil(t, GetTable([]byte("price")))
}

func TestTablePrefixAgreesWithGetTable(t *testing.T) {
	names := []string{"a", "price", "prices", "price_7", "price_78", "price_789", "price_78x"}
	for _, name := range names {
		prefix := NewTablePrefix(name + ":")
		for _, other := range names {
			for _, rest := range []string{"", ":", ":1", ":12345678", "_:12345678", ":" + strings.Repeat("k", MaxKeyBytes)} {
				key := []byte(other + rest)
				require.Equal(t, string(GetTable(key)) == name && len(key) <= MaxKeyBytes, prefix.HasKey(key), "table=%s key=%.20s", name, key)
			}
		}
	}
}
