package entrytable

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

func newTable(t testing.TB, maxBytes int64) *Table {
	table, err := NewResizable(maxBytes, 64<<20)
	require.NoError(t, err)
	t.Cleanup(table.Close)
	return table
}

func formatKey(number int) []byte { return fmt.Appendf(nil, "price:%018d", number) }

func putEntry(table *Table, number int, entry Entry) bool {
	return table.Put(ComputeHash(formatKey(number)), formatKey(number), &entry)
}

func getEntry(table *Table, number int) (entry Entry, isFound bool) {
	isFound = table.Get(ComputeHash(formatKey(number)), formatKey(number), &entry, slices.Clone)
	return entry, isFound
}

func TestTableMatchesModel(t *testing.T) {
	for seed := range uint64(6) {
		maxBytes, maxValueBytes := int64(MinBytes)<<(seed%3*2), []int{16, 5000}[seed%2]
		table, random, latest := newTable(t, maxBytes), rand.New(rand.NewPCG(seed, 0)), map[int]Entry{}
		limit := maxBytes
		for step := range 40_000 {
			if step > 20_000 && step%2000 == 1000 {
				limit = max(maxBytes>>random.IntN(6), int64(table.GetMinLimit()))
				table.SetLimit(int(limit))
			} else if step > 20_000 && step%6000 == 0 {
				maxBytes = MinBytes << random.IntN(6)
				limit = maxBytes
				table.SetCapacity(int(maxBytes), int(limit))
			}
			number := random.IntN(1 + random.IntN(20_000))
			if actual, isFound := getEntry(table, number); isFound {
				require.Equal(t, latest[number], actual, "seed=%d", seed)
			}
			entry := Entry{
				Value: bytes.Repeat([]byte{byte(step)}, random.IntN(1+random.IntN(maxValueBytes))), ValidFrom: freshness.CommitIndex(step),
				Generation: random.Uint32(), Found: step%3 > 0,
			}
			if step%7 == 1 {
				entry.AsOf, entry.Moment = freshness.CommitIndex(step), freshness.Moment(random.Uint64())
			}
			latest[number] = entry
			isStored := putEntry(table, number, entry)
			if table.Peek(ComputeHash(formatKey(number)), formatKey(number), &entry) != isStored || table.GetStatistics().ResidentBytes > limit {
				t.Fatalf("seed=%d step=%d stored=%t statistics=%+v", seed, step, isStored, table.GetStatistics())
			}
		}
		residentCount := int64(0)
		for number := range latest {
			if _, isFound := getEntry(table, number); isFound {
				residentCount++
			}
		}
		require.Positive(t, residentCount)
		require.Equal(t, residentCount, table.GetStatistics().EntryCount)
	}
}

func TestConcurrentReadersSeeWholeEntries(t *testing.T) {
	const keyCount = 400
	table := newTable(t, 2*MinBytes)
	buildValue := func(number int, version freshness.CommitIndex) []byte {
		return bytes.Repeat([]byte{byte(number), byte(version)}, 200+int(version*7919%300))
	}
	var versions [keyCount]atomic.Uint64
	var isDone atomic.Bool
	var hitCount atomic.Int64
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for !isDone.Load() {
				number := rand.IntN(1 + rand.IntN(1+rand.IntN(keyCount)))
				minVersion := freshness.CommitIndex(versions[number].Load())
				if entry, isFound := getEntry(table, number); isFound {
					hitCount.Add(1)
					if entry.ValidFrom < minVersion || !bytes.Equal(entry.Value, buildValue(number, entry.ValidFrom)) {
						t.Errorf("key=%d version=%d minimum=%d is stale or torn", number, entry.ValidFrom, minVersion)
						return
					}
				}
			}
		})
	}
	for version := freshness.CommitIndex(1); !t.Failed() && (version < 200_000 || hitCount.Load() < 10_000); version++ {
		number := rand.IntN(1 + rand.IntN(1+rand.IntN(keyCount)))
		putEntry(table, number, Entry{Value: buildValue(number, version), ValidFrom: version})
		versions[number].Store(uint64(version))
		if version%5000 == 0 {
			table.SetCapacity(MinBytes<<rand.IntN(6), rand.IntN(2*MinBytes))
		}
	}
	isDone.Store(true)
	readers.Wait()
	require.Positive(t, table.GetStatistics().EvictionCount)
}

func TestScanKeepsFrequentKeys(t *testing.T) {
	const frequentCount = 10_000
	table, entry := newTable(t, 4<<20), Entry{Value: make([]byte, 100)}
	for number := range frequentCount {
		putEntry(table, number, entry)
		getEntry(table, number)
	}
	for number := range 200_000 {
		putEntry(table, frequentCount+number, entry)
	}
	for number := range frequentCount {
		_, isFound := getEntry(table, number)
		require.True(t, isFound, "key=%d", number)
	}
}

func TestLargeRecordsDoNotDisplaceEquallyPopularSmallOnes(t *testing.T) {
	const keyCount, readCount = 20_000, 200_000
	table, random, smallMissCount := newTable(t, 4<<20), rand.New(rand.NewPCG(1, 1)), 0
	values := [][]byte{make([]byte, 50), make([]byte, 4000)}
	for step := range readCount {
		number := random.IntN(keyCount)
		if _, isFound := getEntry(table, number); !isFound {
			putEntry(table, number, Entry{Value: values[number%2]})
			if number%2 == 0 && step >= readCount/2 {
				smallMissCount++
			}
		}
	}
	// The small records need a quarter of the memory. A policy that ignores sizes misses 90% of their reads.
	require.Less(t, float64(smallMissCount)/(readCount/4), 0.25)
}

func TestFrequentLargeRecordStaysAmongSmallOnes(t *testing.T) {
	table, missCount := newTable(t, 4<<20), 0
	for number := 1; number < 100_000; number++ {
		putEntry(table, number, Entry{Value: make([]byte, 100)})
		if _, isFound := getEntry(table, 0); !isFound && number > 50_000 {
			missCount++
			putEntry(table, 0, Entry{Value: make([]byte, 20_000)})
		}
		if number%100 == 0 {
			putEntry(table, -number, Entry{Value: make([]byte, 1000)})
		}
	}
	require.Less(t, missCount, 5)
}

func TestGetDoesNotAllocate(t *testing.T) {
	table, key := newTable(t, MinBytes), formatKey(1)
	putEntry(table, 1, Entry{Value: []byte("value")})
	var entry Entry
	require.Zero(t, testing.AllocsPerRun(100, func() { table.Get(ComputeHash(key), key, &entry, func([]byte) []byte { return nil }) }))
	require.True(t, table.Peek(ComputeHash(key), key, &entry))
}

func TestClosedTableMisses(t *testing.T) {
	table, err := New(MinBytes)
	require.NoError(t, err)
	putEntry(table, 1, Entry{})
	table.Close()
	require.False(t, putEntry(table, 1, Entry{}))
	_, isFound := getEntry(table, 1)
	require.False(t, isFound)
}

func TestLargestRecordKeepsItsLengths(t *testing.T) {
	table := newTable(t, minPageCount*maxPageBytes)
	for _, key := range [][]byte{{}, make([]byte, math.MaxUint16)} {
		expected := Entry{Value: bytes.Repeat([]byte{1}, maxPageBytes-headerBytes-len(key)), Generation: math.MaxUint32, Found: true}
		require.True(t, table.Put(ComputeHash(key), key, &expected))
		var actual Entry
		require.True(t, table.Peek(ComputeHash(key), key, &actual))
		require.Equal(t, expected, actual)
		require.False(t, table.Put(ComputeHash(key), key, &Entry{Value: append(expected.Value, 1)}))
	}
}

func TestCursorSurvivesWrites(t *testing.T) {
	table, cursors := newTable(t, 4<<20), make([]uint64, PrefetchCount)
	for number := range cursors {
		putEntry(table, number, Entry{})
		cursors[number] = ComputeHash(formatKey(number))
	}
	table.Locate(cursors)
	for number := range 5000 {
		putEntry(table, number, Entry{Value: make([]byte, 100), ValidFrom: freshness.CommitIndex(number + 1)})
	}
	for number, cursor := range cursors {
		var entry Entry
		require.True(t, table.GetAt(cursor, formatKey(number), &entry, slices.Clone))
		require.EqualValues(t, number+1, entry.ValidFrom)
	}
}

func TestSetCapacityKeepsEntries(t *testing.T) {
	const keyCount = 1000
	table := newTable(t, 1<<20)
	for number := range keyCount {
		require.True(t, putEntry(table, number, Entry{Value: formatKey(-number), ValidFrom: 1, Found: true}))
	}
	for _, maxBytes := range []int{32 << 20, 256 << 10} {
		table.SetCapacity(maxBytes, maxBytes)
		for number := range keyCount {
			entry, isFound := getEntry(table, number)
			require.True(t, isFound)
			require.Equal(t, formatKey(-number), entry.Value)
		}
		require.Equal(t, maxBytes > 1<<20, putEntry(table, keyCount, Entry{Value: make([]byte, 100<<10)}))
	}
}
