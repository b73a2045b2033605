package partition

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

const testPrefix = "price:{s1}"

func formatKey(number int) []byte { return fmt.Appendf(nil, "%s:sku%d", testPrefix, number) }

// buildRows returns rowCount rows of version 1, which have passed through their encoding.
func buildRows(t testing.TB, rowCount int, value []byte) *Rows {
	sent := &Transfer{Index: 1, AbsentFrom: 1}
	for number := range rowCount {
		sent.AddRow(&Row{Suffix: formatKey(number)[len(testPrefix):], Value: value, Version: 1})
	}
	received, err := DecodeTransfer(sent.AppendTo(nil))
	require.NoError(t, err)
	rows, err := received.BuildRows(new(Allocator), testPrefix, 1)
	require.NoError(t, err)
	require.Equal(t, sent.Size.GetBytes(), rows.GetBytes())
	return rows
}

// applyChange deletes the key if value is nil.
func applyChange(t testing.TB, current *atomic.Pointer[Rows], number int, index freshness.CommitIndex, value []byte) {
	key, rows := formatKey(number), current.Load()
	entry := entrytable.Entry{Value: value, ValidFrom: index, Found: value != nil}
	updated, err := rows.ApplyChange(entrytable.ComputeHash(key), key, &entry)
	require.NoError(t, err)
	if current.Store(updated); updated != rows {
		rows.Free()
	}
}

func getEntry(rows *Rows, key []byte, entry *entrytable.Entry) bool {
	hash := entrytable.ComputeHash(key)
	position, _ := rows.LocateRecord(hash)
	return rows.Get(hash, position, key, entry, new([]byte), slices.Clone)
}

func TestRowsMatchModel(t *testing.T) {
	for seed := range uint64(4) {
		random, keyCount := rand.New(rand.NewPCG(seed, 0)), []int{10, 2000}[seed%2]
		var current atomic.Pointer[Rows]
		current.Store(buildRows(t, 0, nil))
		// lastChanges also has the deletes of rows that existed.
		values, lastChanges := map[string][]byte{}, map[string]freshness.CommitIndex{}
		for index := freshness.CommitIndex(2); index < 20_000; index++ {
			number, value := random.IntN(keyCount), bytes.Repeat([]byte{byte(index)}, random.IntN(1+random.IntN(300)))
			key := string(formatKey(number))
			// The share of deletes changes, so that the partition grows and shrinks.
			if random.IntN(10) >= int(index/2000) {
				values[key], lastChanges[key] = value, index
			} else if value = nil; values[key] != nil {
				delete(values, key)
				lastChanges[key] = index
			}
			applyChange(t, &current, number, index, value)
			var entry entrytable.Entry
			key = string(formatKey(random.IntN(keyCount)))
			require.True(t, getEntry(current.Load(), []byte(key), &entry))
			if entry.Found != (values[key] != nil) || !bytes.Equal(entry.Value, values[key]) ||
				entry.ValidFrom > index || entry.ValidFrom < lastChanges[key] ||
				entry.Found && entry.ValidFrom != lastChanges[key] {
				t.Fatalf("seed=%d index=%d key=%s entry=%+v, last change=%d", seed, index, key, entry, lastChanges[key])
			}
		}
		var snapshot Snapshot
		snapshot.CopyFrom(current.Load())
		absentFrom := snapshot.AbsentFrom
		var keys []string
		var size Size
		for row := range snapshot.IterateRows {
			if row.IsDeleted {
				absentFrom = max(absentFrom, row.Version)
				continue
			}
			keys = append(keys, testPrefix+string(row.Suffix))
			size.AddRow(row)
			require.Equal(t, values[keys[len(keys)-1]], row.Value)
		}
		require.Equal(t, slices.Sorted(maps.Keys(values)), slices.Sorted(slices.Values(keys)))
		for key, index := range lastChanges {
			require.True(t, values[key] != nil || index <= absentFrom, key)
		}
		require.Less(t, current.Load().GetBytes(), 2*size.GetBytes()+2*pageBytes)
	}
}

// Each transaction deletes one key and adds another, so the state at every index is known. Most compact the rows.
func TestConcurrentReadersSeeNoFalseAbsence(t *testing.T) {
	const rowCount = 20
	var current atomic.Pointer[Rows]
	current.Store(buildRows(t, rowCount, []byte{}))
	buildValue := func(number int) []byte { return bytes.Repeat([]byte{byte(number)}, number*7919%3000) }
	var position, answerCount atomic.Int64
	position.Store(1)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for !isDone.Load() {
				// At index i, the keys from i-1 up to i-1+rowCount exist.
				index := int(position.Load())
				number := index - 1 + rand.IntN(rowCount+2)
				var entry entrytable.Entry
				key := formatKey(number)
				if !getEntry(current.Load(), key, &entry) {
					continue
				}
				answerCount.Add(1)
				index = max(index, int(entry.ValidFrom))
				if entry.Found != (index-1 <= number && number < index-1+rowCount) ||
					entry.Found && number >= rowCount && !bytes.Equal(entry.Value, buildValue(number)) {
					t.Errorf("key=%d index=%d found=%t is wrong or torn", number, index, entry.Found)
					return
				}
			}
		})
	}
	for index := 2; !t.Failed() && (index < 20_000 || answerCount.Load() < 10_000); index++ {
		applyChange(t, &current, index-2, freshness.CommitIndex(index), nil)
		applyChange(t, &current, index-2+rowCount, freshness.CommitIndex(index), buildValue(index-2+rowCount))
		position.Store(int64(index))
	}
	isDone.Store(true)
	readers.Wait()
}

// A compaction inside a transaction must not date the absence of a key that the transaction has yet to add.
func TestAbsenceIsNotValidInsideTransaction(t *testing.T) {
	var current atomic.Pointer[Rows]
	current.Store(buildRows(t, 100, make([]byte, 1000)))
	first := current.Load()
	for number := range 100 {
		applyChange(t, &current, number, 2, nil)
	}
	require.NotSame(t, first, current.Load())
	var entry entrytable.Entry
	current.Load().Peek(entrytable.ComputeHash(formatKey(100)), formatKey(100), &entry)
	require.Equal(t, entrytable.Entry{ValidFrom: 1, Generation: 1}, entry)
}

func TestRowOverhead(t *testing.T) {
	const rowCount, rowBytes = 10_000, len(":sku1234") + 40
	require.Less(t, buildRows(t, rowCount, make([]byte, 40)).GetBytes(), rowCount*(rowBytes+21)+pageBytes)
}

func TestLargeValueIsRefused(t *testing.T) {
	entry := entrytable.Entry{Value: make([]byte, entrytable.MinPinnedBytes), ValidFrom: 2, Found: true}
	_, err := buildRows(t, 1, nil).ApplyChange(0, formatKey(0), &entry)
	require.ErrorIs(t, err, ErrTooLarge)
	var size Size
	size.AddRow(&Row{Value: entry.Value})
	require.Greater(t, size.GetBytes(), MaxBytes)
}

func TestRequestNeedsPartitionPrefix(t *testing.T) {
	for _, prefix := range []string{"", "price:", "price:{}", "price:{s1", "price:{s1}:", "{s1}", "\x00a:{s1}"} {
		_, err := DecodeRequest(Request{Prefix: prefix}.AppendTo(nil))
		require.ErrorContains(t, err, "hash tag", prefix)
	}
}

func FuzzDecodeTransfer(f *testing.F) {
	seed := &Transfer{Index: 3, AbsentFrom: 2, Lineage: "l", BlockedViews: keyspace.NewViewSet("v")}
	seed.AddRow(&Row{Suffix: []byte(":a"), Value: []byte("1"), Version: 3})
	f.Add(seed.AppendTo(nil))
	var allocator Allocator
	f.Fuzz(func(t *testing.T, payload []byte) {
		if transfer, err := DecodeTransfer(payload); err == nil {
			if rows, err := transfer.BuildRows(&allocator, testPrefix, 1); err == nil {
				require.Equal(t, transfer.Size.GetBytes(), rows.GetBytes())
				rows.Free()
			}
		}
	})
}
