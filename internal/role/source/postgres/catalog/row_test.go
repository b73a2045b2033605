package catalog

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

func TestUnchangedFieldThatThePreviousValueLacksIsIncomplete(t *testing.T) {
	format := RowFormat{Columns: []Column{{Name: "terms"}}, ValueIndexes: []int{0}}
	require.Equal(t, IncompleteValue, format.EncodeValue([]byte("t:1"), []Field{{IsUnchanged: true}}, []byte(`{"id":1}`)))
}

func TestEachPrefixOfALongKeyFindsItsStandIn(t *testing.T) {
	format := RowFormat{
		Columns: make([]Column, 3), KeyLiterals: []string{"file:{", "}:", ":", ""}, KeyIndexes: []int{0, 1, 2},
	}
	maxLength, keptLength := keyformat.ComputeStandInLengths(format.KeyLiterals)
	lengths := rapid.SampledFrom([]int{1, keptLength, keptLength + 1, maxLength, maxLength + 1, 5000})
	rapid.Check(t, func(t *rapid.T) {
		var row []Field
		trueKey := []byte(format.KeyLiterals[0])
		for i, literal := range format.KeyLiterals[1:] {
			pattern := rapid.SampledFrom([]string{"a", "a:b}", "%"}).Draw(t, "pattern")
			row = append(row, Field{Text: []byte(strings.Repeat(pattern, 5000)[:lengths.Draw(t, "length")])})
			trueKey = keyformat.FindMappingFormat(format.KeyLiterals, i).EncodeSuffix(append(trueKey, row[i].Text...), len(trueKey))
			trueKey = append(trueKey, literal...)
		}
		stored, err := format.AppendKey(nil, row)
		require.NoError(t, err)
		// The first bytes that the stored key lacks are the likeliest to be missed.
		commonLength := max(0, bytes.IndexByte(stored, keyformat.StandInSeparator))
		for _, length := range []int{commonLength, commonLength + 1, commonLength + 2, rapid.IntRange(0, 4096).Draw(t, "end")} {
			if prefix := trueKey[:min(length, len(trueKey))]; !bytes.HasPrefix(stored, prefix) {
				standIn := keyformat.FindStandInPrefix(format.KeyLiterals, prefix)
				require.True(t, standIn != nil && bytes.HasPrefix(stored, standIn), "prefix_length=%d", len(prefix))
			}
		}
	})
}
