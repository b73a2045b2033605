package entrytable

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// requireOneRecordPerKey checks that slots and live records correspond one to one, and that a lookup
// reaches each. A second record of a key would reappear once the first is removed.
func requireOneRecordPerKey(t *testing.T, table *Table) {
	t.Helper()
	current, recordCount, slotCount := table.index.Load(), 0, 0
	for _, used := range slices.Concat(table.transient.pages, table.small.pages, table.main.pages) {
		for offset := used.start; offset < used.end; offset += table.getHeader(offset).layout.getRecordBytes() {
			if table.getHeader(offset).layout&flagRemoved != 0 {
				continue
			}
			recordCount++
			key := table.getKey(offset)
			if _, slot := table.findEntry(current, table.computeTag(ComputeHash(key)), key, new(Entry)); slot == 0 || getOffset(slot) != offset {
				t.Fatalf("key=%s has a live record at offset=%d, but its lookup finds slot=%#x", key, offset, slot)
			}
		}
	}
	for i := range current.slots {
		if current.slots[i].Load() != 0 {
			slotCount++
		}
	}
	require.Equal(t, recordCount, slotCount)
	require.EqualValues(t, recordCount, table.GetStatistics().EntryCount)
}

func TestReplacedEntryNeverReturns(t *testing.T) {
	for seed := range uint64(12) {
		table, random, latest := newTable(t, MinBytes<<(seed%2)), rand.New(rand.NewPCG(seed, 1)), map[int]Entry{}
		// A multiplier with 58 trailing zeros leaves 64 distinct tags, so most keys share theirs.
		table.multiplier = (random.Uint64() | 1) << (seed / 2 % 2 * 58)
		maxValueBytes := []int{16, 300, 5000}[seed%3]
		for step := range 12_000 {
			number := random.IntN(1 + random.IntN(8000))
			key := formatKey(number)
			previous, wasFound := Entry{}, false
			if random.IntN(2) == 0 {
				previous, wasFound = getEntry(table, number)
			} else {
				wasFound = table.Peek(ComputeHash(key), key, &previous)
			}
			if expected := latest[number]; wasFound && (previous.ValidFrom != expected.ValidFrom || !bytes.Equal(previous.Value, expected.Value)) {
				t.Fatalf("seed=%d step=%d key=%s has version=%d, expected %d", seed, step, key, previous.ValidFrom, expected.ValidFrom)
			}
			entry := Entry{Value: bytes.Repeat([]byte{byte(step)}, random.IntN(1+random.IntN(maxValueBytes))), ValidFrom: freshness.CommitIndex(step + 1)}
			wasResident, isStored := wasFound, false
			if random.IntN(3) == 0 {
				wasResident, isStored = table.Overwrite(ComputeHash(key), key, &entry)
			} else {
				isStored = putEntry(table, number, entry)
			}
			if wasResident != wasFound || table.Peek(ComputeHash(key), key, &previous) != isStored {
				t.Fatalf("seed=%d step=%d key=%s found=%t resident=%t stored=%t", seed, step, key, wasFound, wasResident, isStored)
			}
			delete(latest, number)
			if isStored {
				latest[number] = entry
			}
			if step%500 == 0 {
				requireOneRecordPerKey(t, table)
			}
		}
		require.Positive(t, table.GetStatistics().EvictionCount, "seed=%d", seed)
	}
}
