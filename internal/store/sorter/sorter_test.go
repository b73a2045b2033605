package sorter

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSorterKeepsTheLastRowOfEachKey(t *testing.T) {
	t.Parallel()
	sorted := &Sorter{fileSystem: vfs.NewMem(), runBytes: 3 * runRecordBytes}
	defer sorted.DiscardRows()
	random, writer, expected := rand.New(rand.NewPCG(1, 0)), sorted.NewWriter(), map[string][]byte{}
	for i := range 50_000 {
		// Keys end at every offset of a digit, and some differ only in their trailing zero bytes.
		key := fmt.Sprint("price:{s1}:"[:random.IntN(12)], random.IntN(500), "\x00\x00\xff"[:random.IntN(4)])
		expected[key] = [][]byte{nil, {}, fmt.Append(nil, i)}[random.IntN(3)]
		require.NoError(t, writer.AddRow([]byte(key), expected[key]))
	}
	require.NoError(t, writer.FlushRows())
	require.Greater(t, len(sorted.runs), 2)
	for _, expectedKey := range slices.Sorted(maps.Keys(expected)) {
		key, value, err := sorted.PopRow()
		require.NoError(t, err)
		require.Equal(t, [][]byte{[]byte(expectedKey), expected[expectedKey]}, [][]byte{key, value})
	}
	_, _, err := sorted.PopRow()
	require.ErrorIs(t, err, io.EOF)
}

func TestWriterReportsAFailedRun(t *testing.T) {
	t.Parallel()
	for _, rowCount := range []int{1, 2, 3} {
		sorted := &Sorter{fileSystem: vfs.NewMem(), directory: "absent", runBytes: runRecordBytes}
		writer := sorted.NewWriter()
		for range rowCount {
			_ = writer.AddRow([]byte("price:a"), make([]byte, runRecordBytes))
		}
		require.ErrorIs(t, writer.FlushRows(), fs.ErrNotExist)
		sorted.DiscardRows()
	}
}
