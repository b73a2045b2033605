package postgres

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func findCollidingKeys() [][]byte {
	keys := map[uint32][]byte{}
	for i := 0; ; i++ {
		key := fmt.Appendf(nil, "price:%d", i)
		if other := keys[computeKeyHash(key)]; other != nil {
			return [][]byte{other, key}
		}
		keys[computeKeyHash(key)] = key
	}
}

func TestChangeLogMatchesModelDespiteHashCollision(t *testing.T) {
	keys, values := append(findCollidingKeys(), []byte("price:a")), [][]byte{nil, {}, []byte("1"), []byte("22")}
	random, log := rand.New(rand.NewPCG(1, 0)), newChangeLog(nil)
	var writes [][2][]byte
	for range 2000 {
		if random.IntN(5) == 0 {
			writes = writes[:random.IntN(len(writes)+1)]
			log.removeEntries(len(writes))
		} else {
			key, value := keys[random.IntN(len(keys))], values[random.IntN(len(values))]
			log.appendEntry(len(writes), key, value, nil)
			writes = append(writes, [2][]byte{key, value})
		}
		expected, actual, expectedBytes := map[string][][]byte{}, map[string][][]byte{}, 0
		for _, write := range writes {
			expected[string(write[0])] = [][]byte{write[1]}
			expectedBytes += entryOverheadBytes + len(write[0]) + len(write[1])
		}
		for _, entry := range log.entries {
			if key := string(log.getContent(entry.key)); !entry.isSuperseded {
				actual[key] = append(actual[key], log.getContent(entry.value))
			}
		}
		require.Equal(t, expected, actual)
		require.Equal(t, expectedBytes, log.byteCount)
	}
}
