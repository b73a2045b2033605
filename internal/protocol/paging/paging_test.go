package paging

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

var testTable, testPrefix = Table{ClusterID: "cluster", Definition: "view"}, []byte("order:{u1}:")

func TestCursorContinuesItsRange(t *testing.T) {
	for _, suffix := range [][]byte{nil, []byte("\x00\xff"), bytes.Repeat([]byte("k"), keyspace.MaxKeyBytes)} {
		cursor := testTable.AppendCursor(nil, testPrefix, true, suffix, freshness.MaxCommitIndex)
		require.LessOrEqual(t, len(cursor), MaxCursorLength)
		selected, floor, err := testTable.ResolveQuery(&Query{Limit: 5, Cursor: cursor, IsReverse: true}, testPrefix)
		require.NoError(t, err)
		require.Equal(t, lookup.Range{Limit: 5, Start: string(suffix), HasStart: true, IsReverse: true}, selected)
		require.Equal(t, freshness.MaxCommitIndex, floor)
	}
}

func TestOtherCursorsAreRejected(t *testing.T) {
	cursor := testTable.AppendCursor(nil, testPrefix, false, []byte("42"), 7)
	rejected := [][]byte{
		testTable.AppendCursor(nil, []byte("order:{u2}:"), false, []byte("42"), 7),
		testTable.AppendCursor(nil, testPrefix, true, []byte("42"), 7),
		(&Table{ClusterID: "other", Definition: "view"}).AppendCursor(nil, testPrefix, false, []byte("42"), 7),
		(&Table{ClusterID: "cluster", Definition: "other"}).AppendCursor(nil, testPrefix, false, []byte("42"), 7),
		bytes.Repeat(cursor, 1000), []byte("0"),
	}
	for i := range cursor {
		changed := bytes.Clone(cursor)
		changed[i] ^= 1
		rejected = append(rejected, changed, append(bytes.Clone(cursor[:i]), '!'))
	}
	for _, other := range rejected {
		_, _, err := testTable.ResolveQuery(&Query{Limit: 1, Cursor: other}, testPrefix)
		require.ErrorIs(t, err, ErrInvalidCursor, "cursor=%.80s", other)
	}
}
