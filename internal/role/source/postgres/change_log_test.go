package postgres

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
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

func TestSpooledChangeLogEqualsResidentOne(t *testing.T) {
	t.Parallel()
	spooledCount := 0
	for seed := range uint64(40) {
		random, env := rand.New(rand.NewPCG(seed, 0)), &environment.Environment{FileSystem: vfs.NewMem()}
		values := [][]byte{nil, {}, []byte("1"), make([]byte, spoolChunkBytes/3)}
		resident, spooled := newChangeLog(nil), newChangeLog(nil)
		spooled.createSpool = func() *changeSpool { return createChangeSpool(env) }
		for step, sequence := 0, 0; step < 200; step++ {
			key, sourceKey, value := fmt.Append(nil, random.IntN(9)), fmt.Append(nil, random.IntN(9)), values[random.IntN(len(values))]
			kind := random.IntN(20)
			if kind == 0 {
				sequence = max(0, sequence-random.IntN(30))
			} else if kind == 1 && seed%4 == 0 && spooled.spool != nil {
				spooled.spool.hasFailed = true
			}
			for _, log := range []*changeLog{resident, spooled} {
				switch {
				case kind == 0:
					log.removeEntries(sequence)
				case kind < 5:
					log.appendEntry(sequence, key, nil, log.newPartialRow(sourceKey, []catalog.Field{{Text: value}, {IsUnchanged: true}}))
				default:
					log.appendEntry(sequence, key, value, nil)
				}
			}
			sequence += random.IntN(2)
		}
		if spooled.spool != nil {
			spooledCount++
			require.LessOrEqual(t, spooled.byteCount+spooled.spool.last.byteCount, resident.byteCount)
		}
		require.NoError(t, spooled.loadSpool())
		require.Equal(t, resident.byteCount, spooled.byteCount)
		require.True(t, slices.Equal(resident.entries, spooled.entries) && bytes.Equal(resident.content, spooled.content), "seed=%d", seed)
		require.True(t, reflect.DeepEqual(resident.partialRows, spooled.partialRows), "seed=%d", seed)
	}
	require.Greater(t, spooledCount, 20)
}

func TestOpenTransactionsShareOneLimitOfMemory(t *testing.T) {
	env := &environment.Environment{FileSystem: vfs.NewMem()}
	d := &decoder{gate: &gate{session: &session{Connector: &Connector{env: env}}}, running: map[uint32]*transaction{}}
	appendMebibytes := func(xid uint32, count int) *changeLog {
		d.current = d.getRunning(xid)
		log := d.current.getLog(&tableState{record: &record{}}, d.createSpoolIfFull)
		for range count {
			log.appendEntry(d.current.countMessage(xid), []byte("key"), make([]byte, 1<<20), nil)
		}
		return log
	}
	first := appendMebibytes(1, 4)
	require.Nil(t, first.spool)
	first.byteCount = maxResidentBytes
	second := appendMebibytes(2, 4)
	require.Less(t, second.byteCount, 2<<20)

	// A log past its own limit is too large without being read, and keeps its entries for a load.
	second.spool.last.byteCount = maxLogBytes
	appendMebibytes(2, 1)
	require.NoError(t, second.loadSpool())
	_, err := second.resolveEntries(nil, 1, maxLogBytes)
	require.ErrorIs(t, err, errTransactionTooLarge)
	require.True(t, second.isReplayable())
	entryCount := 0
	require.NoError(t, second.takeEntries().visitEntries(func(_, _ []byte) error { entryCount++; return nil }))
	require.Equal(t, 5, entryCount)
}
