package partition

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

func formatOrder(number int) []byte {
	return fmt.Appendf(nil, `{"sku":"sku%d","quantity":%d,"status":"%s"}`, number, number%7, strings.Repeat("x", number%20))
}

func formatProfile(number int) []byte {
	return fmt.Appendf(nil, `{"first_name": "n%d", "postal_address": {"street_number": %d}, "tags": []}`, number, number)
}

func buildCompressedRows(t testing.TB, rowCount int, formatValue func(int) []byte) (*Rows, *Transfer) {
	transfer := &Transfer{Index: 1, AbsentFrom: 1}
	for number := range rowCount {
		transfer.AddRow(&Row{Suffix: formatKey(number)[len(testPrefix):], Value: formatValue(number), Version: 1})
	}
	allocator := new(Allocator)
	allocator.CompressesValues.Store(true)
	rows, err := transfer.BuildRows(allocator, testPrefix, 1)
	require.NoError(t, err)
	return rows, transfer
}

func TestCompressionOmitsSharedText(t *testing.T) {
	rows, transfer := buildCompressedRows(t, 5000, formatOrder)
	require.Less(t, rows.GetBytes(), transfer.Size.GetBytes()*7/10)
	require.GreaterOrEqual(t, rows.GetExpandedBytes(), transfer.Size.GetBytes())
}

func TestCompactionAdoptsNewTemplate(t *testing.T) {
	const rowCount = 2000
	var current atomic.Pointer[Rows]
	for _, firstRowCount := range []int{0, rowCount} {
		rows, _ := buildCompressedRows(t, firstRowCount, formatOrder)
		current.Store(rows)
		for step := range 3 * rowCount {
			applyChange(t, &current, step%rowCount, freshness.CommitIndex(2+step), formatProfile(step%rowCount))
		}
		expected, _ := buildCompressedRows(t, rowCount, formatProfile)
		require.Equal(t, expected.template, current.Load().template)
		require.NotZero(t, expected.template.textBytes)
	}
}

// The values have the form of the template, another form, a damaged form, or none.
func TestCompressedRowsMatchModel(t *testing.T) {
	const keyCount = 300
	for seed := range uint64(2) {
		random, values := rand.New(rand.NewPCG(seed, 0)), map[string][]byte{}
		var current atomic.Pointer[Rows]
		rows, _ := buildCompressedRows(t, keyCount, formatOrder)
		for number := range keyCount {
			values[string(formatKey(number))] = formatOrder(number)
		}
		if current.Store(rows); seed == 1 {
			rows.BuildOrder()
		}
		for index := freshness.CommitIndex(2); index < 20_000; index++ {
			number, value := random.IntN(keyCount), []func(int) []byte{formatOrder, formatProfile}[index/4000%2](random.IntN(1000))
			switch cut := random.IntN(len(value)); random.IntN(12) {
			case 0:
				value = nil
			case 1:
				value = value[:cut]
			case 2:
				value = bytes.Join([][]byte{value[:cut], value[cut:]}, make([]byte, random.IntN(300)))
			}
			if values[string(formatKey(number))] = value; value == nil {
				delete(values, string(formatKey(number)))
			}
			applyChange(t, &current, number, index, value)
			var entry, peeked entrytable.Entry
			key := formatKey(random.IntN(keyCount))
			require.True(t, getEntry(current.Load(), key, &entry))
			current.Load().Peek(entrytable.ComputeHash(key), key, &peeked)
			if expected, isFound := values[string(key)]; entry.Found != isFound || !bytes.Equal(entry.Value, expected) ||
				peeked.Found != isFound || !bytes.Equal(peeked.Value, expected) {
				t.Fatalf("seed=%d index=%d key=%s value=%q peeked=%q, expected %q", seed, index, key, entry.Value, peeked.Value, expected)
			}
		}
		requireAllValues(t, current.Load(), values)
	}
}

func requireAllValues(t *testing.T, rows *Rows, expected map[string][]byte) {
	actual := map[string][]byte{}
	addRow := func(row *Row) bool {
		if !row.IsDeleted {
			actual[testPrefix+string(row.Suffix)] = append([]byte{}, row.Value...)
		}
		return true
	}
	var snapshot Snapshot
	snapshot.CopyFrom(rows)
	snapshot.IterateRows(addRow)
	require.Equal(t, expected, actual)
	if clear(actual); rows.IsOrdered() {
		rows.ScanRange(nil, &lookup.Range{}, addRow)
		require.Equal(t, expected, actual)
	}
}

func TestConcurrentReadersSeeWholeCompressedValues(t *testing.T) {
	const rowCount = 50
	var current atomic.Pointer[Rows]
	rows, _ := buildCompressedRows(t, rowCount, func(int) []byte { return formatOrder(1) })
	current.Store(rows)
	formatValue := func(index freshness.CommitIndex) []byte {
		return []func(int) []byte{formatOrder, formatProfile}[index/2000%2](int(index))
	}
	var isDone atomic.Bool
	var answerCount atomic.Int64
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for entry := new(entrytable.Entry); !isDone.Load(); {
				if getEntry(current.Load(), formatKey(rand.IntN(rowCount)), entry) && answerCount.Add(1) > 0 &&
					!bytes.Equal(entry.Value, formatValue(entry.ValidFrom)) {
					t.Errorf("version=%d value=%q is torn", entry.ValidFrom, entry.Value)
					return
				}
			}
		})
	}
	for index := freshness.CommitIndex(2); !t.Failed() && (index < 20_000 || answerCount.Load() < 10_000); index++ {
		applyChange(t, &current, int(index%rowCount), index, formatValue(index))
	}
	isDone.Store(true)
	readers.Wait()
}

// The record has the length of the previous value and the bytes of the next, as a reader beside a write can see it.
func TestTornValueStaysBelowPinnedSize(t *testing.T) {
	var current atomic.Pointer[Rows]
	rows, _ := buildCompressedRows(t, 100, formatOrder)
	current.Store(rows)
	value, key := formatOrder(0), formatKey(0)
	applyChange(t, &current, 0, 2, append(value, make([]byte, maxValueBytes-len(value))...))
	rows = current.Load()
	var stored Row
	position, _ := rows.findRecord(entrytable.ComputeHash(key), key[len(testPrefix):], &stored)
	require.True(t, stored.isCompressed)
	stored.Value = stored.Value[:len(stored.Value)+1]
	stored.encodeRecord(rows.bytes[getOffset(rows.slots[position]):][:stored.computeRecordBytes()])
	var entry entrytable.Entry
	require.True(t, getEntry(rows, key, &entry))
	require.Less(t, len(entry.Value), entrytable.MinPinnedBytes)
}

func FuzzTemplateIsLossless(f *testing.F) {
	wide := []byte("{" + strings.Repeat(`"`+strings.Repeat("n", 300)+`":1,`, 80) + "}")
	for _, sample := range [][]byte{formatOrder(1), formatProfile(1), wide, []byte(`["\"",{"a\\":"\`), []byte("[\x00\x00]")} {
		f.Add(sample, sample)
		f.Add(sample, formatOrder(219))
	}
	for gap := absentSegment - 2; gap <= absentSegment+1; gap++ {
		f.Add([]byte(`{"name":"a"}`), []byte(`{"name":"`+strings.Repeat("a", gap)+`"}`))
	}
	f.Fuzz(func(t *testing.T, sample, value []byte) {
		derived, row := deriveTemplate(sample), Row{Value: value}
		derived.compressRow(&row, new([]byte))
		require.LessOrEqual(t, len(value)-len(row.Value), derived.textBytes)
		derived.expandRow(&row, new([]byte))
		require.Equal(t, string(value), string(row.Value))
		// A reader beside a write can take any bytes for a compressed value.
		require.LessOrEqual(t, len(derived.expandValue(value, new([]byte))), len(value)+derived.textBytes)
	})
}
