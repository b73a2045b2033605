package postgres

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/environment"
)

func TestSorterKeepsTheLastRowOfEachKey(t *testing.T) {
	t.Parallel()
	sorted := &sorter{env: &environment.Environment{FileSystem: vfs.NewMem()}, runBytes: 3 * runRecordBytes}
	defer sorted.discard()
	random, writer, expected := rand.New(rand.NewPCG(1, 0)), sorted.newWriter(), map[string][]byte{}
	for i := range 50_000 {
		key := fmt.Sprint("price:", random.IntN(20_000))
		expected[key] = [][]byte{nil, {}, fmt.Append(nil, i)}[random.IntN(3)]
		require.NoError(t, writer.addRow([]byte(key), expected[key]))
	}
	require.NoError(t, writer.flushRows())
	require.Greater(t, len(sorted.runs), 2)
	for _, expectedKey := range slices.Sorted(maps.Keys(expected)) {
		key, value, err := sorted.popRow()
		require.NoError(t, err)
		require.Equal(t, [][]byte{[]byte(expectedKey), expected[expectedKey]}, [][]byte{key, value})
	}
	_, _, err := sorted.popRow()
	require.ErrorIs(t, err, io.EOF)
}
