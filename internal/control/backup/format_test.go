package backup

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
)

var expectedRows = []string{"price:a=1", "price:b=2"}

// encodeFile returns a file with a frame for each of expectedRows, and the offsets at which they start and end.
func encodeFile(t testing.TB) (content []byte, offsets []int) {
	var file bytes.Buffer
	writer, err := NewWriter(&file, Header{ClusterID: "original", AsOf: 9})
	require.NoError(t, err)
	for _, row := range expectedRows {
		key, value, _ := bytes.Cut([]byte(row), []byte("="))
		offsets = append(offsets, file.Len())
		require.NoError(t, writer.WriteRows(nil))
		require.NoError(t, writer.WriteRows(change.Batch{}.AppendSet(3, key, value)))
	}
	offsets = append(offsets, file.Len())
	require.NoError(t, writer.Finish())
	return file.Bytes(), offsets
}

func decodeFile(content []byte) (rows []string, err error) {
	reader, err := NewReader(bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	err = reader.VisitRows(func(row change.Change) error {
		rows = append(rows, string(row.Key)+"="+string(row.Value))
		return nil
	})
	return rows, err
}

func TestReaderRejectsEveryDamage(t *testing.T) {
	content, offsets := encodeFile(t)
	rows, err := decodeFile(content)
	require.NoError(t, err)
	require.Equal(t, expectedRows, rows)

	header, first, second, end := content[:offsets[0]], content[offsets[0]:offsets[1]], content[offsets[1]:offsets[2]], content[offsets[2]:]
	damagedFiles := [][]byte{slices.Concat(header, second, first, end), slices.Concat(header, first, end), slices.Concat(content, content)}
	for i := range content {
		flipped := slices.Clone(content)
		flipped[i] ^= 0x80
		damagedFiles = append(damagedFiles, content[:i], flipped)
	}
	for _, damaged := range damagedFiles {
		rows, err := decodeFile(damaged)
		require.Error(t, err, "%q", damaged)
		require.True(t, slices.Equal(expectedRows[:len(rows)], rows), "%q", damaged)
	}
	content[len(magic)]++
	_, err = decodeFile(content)
	require.ErrorContains(t, err, "format version=2, expected 1")
}

func FuzzReader(f *testing.F) {
	content, _ := encodeFile(f)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := decodeFile(content); err == nil {
			_, err = decodeFile(content[:len(content)-1])
			require.Error(t, err)
		}
	})
}
