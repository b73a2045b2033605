package change

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func buildBatch() Batch {
	return Batch(nil).AppendSet(2, []byte("price:{a}:1"), []byte("v")).AppendDelete(3, []byte("stock:{b}:1")).AppendSet(3, []byte("\x00state"), nil)
}

func listKeys(batch Batch) (keys []string) {
	for change := range batch.All() {
		keys = append(keys, string(change.Key))
	}
	return keys
}

func TestFilterSelectsChanges(t *testing.T) {
	slot := keyspace.ComputeSlot([]byte("b"))
	for _, test := range []struct {
		filter   Filter
		after    freshness.CommitIndex
		expected []string
	}{
		{Filter{Slots: keyspace.AllSlots}, 0, []string{"price:{a}:1", "stock:{b}:1"}},
		{Filter{Slots: keyspace.AllSlots}, 2, []string{"stock:{b}:1"}},
		{Filter{Slots: keyspace.AllSlots, Tables: []string{"price"}}, 0, []string{"price:{a}:1"}},
		{Filter{Slots: keyspace.SlotRange{Start: slot, End: slot + 1}}, 0, []string{"stock:{b}:1"}},
		{Filter{Slots: keyspace.AllSlots, Partition: Partition{Tables: []string{"price"}}}, 0, []string{"stock:{b}:1"}},
		{Filter{Slots: keyspace.AllSlots, Partition: Partition{Tables: []string{"stock"}, Slots: keyspace.AllSlots}}, 2, []string{"stock:{b}:1"}},
		{Filter{IncludesPrivate: true}, 0, []string{"\x00state"}},
	} {
		require.Equal(t, test.expected, listKeys(test.filter.AppendMatches(nil, buildBatch(), test.after)), "%+v", test.filter)
	}
}

func TestSegmentRejectsChangesOutsideItsRange(t *testing.T) {
	require.NoError(t, Segment{From: 1, Through: 3, Changes: buildBatch()}.Validate())
	require.ErrorIs(t, Segment{From: 2, Through: 3, Changes: buildBatch()}.Validate(), codec.ErrMalformed)
	require.ErrorIs(t, Segment{From: 1, Through: 2, Changes: buildBatch()}.Validate(), codec.ErrMalformed)
	require.ErrorIs(t, Segment{From: 1, Through: 3, Changes: buildBatch().AppendDelete(2, []byte("a:b"))}.Validate(), codec.ErrMalformed)
}

func TestTailReturnsEveryChangeOrReportsTruncation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		position := freshness.CommitIndex(1)
		tail := NewTail(position, rapid.IntRange(1, 2000).Draw(t, "maxBytes"))
		var changedIndexes []freshness.CommitIndex
		for range rapid.IntRange(0, 30).Draw(t, "segmentCount") {
			segment := Segment{From: position, Through: position + freshness.CommitIndex(rapid.IntRange(1, 3).Draw(t, "width"))}
			if rapid.Bool().Draw(t, "hasChange") {
				segment.Changes = segment.Changes.AppendDelete(segment.Through, []byte("a:b"))
				changedIndexes = append(changedIndexes, segment.Through)
			}
			tail.Append(segment)
			position = segment.Through
		}
		after := freshness.CommitIndex(rapid.IntRange(1, int(position)).Draw(t, "after"))
		reached, actual := after, []freshness.CommitIndex{}
		err := tail.ReadChanges(after, func(segment Segment) bool {
			require.True(t, segment.From <= reached && reached < segment.Through)
			for change := range segment.Changes.All() {
				actual = append(actual, change.Index)
			}
			reached = segment.Through
			return true
		})
		if oldest, _ := tail.GetBounds(); after < oldest {
			require.ErrorIs(t, err, ErrTruncated)
			return
		}
		require.NoError(t, err)
		require.Equal(t, position, reached)
		require.ElementsMatch(t, slices.DeleteFunc(changedIndexes, func(index freshness.CommitIndex) bool { return index <= after }), actual)
	})
}

func FuzzBatch(f *testing.F) {
	f.Add([]byte(buildBatch()))
	f.Fuzz(func(t *testing.T, input []byte) {
		var reencoded Batch
		for change := range Batch(input).All() {
			require.LessOrEqual(t, change.Kind, KindDelete)
			reencoded = reencoded.Append(change)
		}
		require.NoError(t, reencoded.Validate())
		require.Equal(t, slices.Collect(Batch(input).All()), slices.Collect(reencoded.All()))
	})
}

func TestFilterAllocatesOnlyForLargeOutput(t *testing.T) {
	var input, expected Batch
	for value := make([]byte, 100); len(expected) < 3*largeOutputBytes; {
		input, expected = input.AppendSet(1, []byte("price:a"), value).AppendSet(1, []byte("rec:a"), value), expected.AppendSet(1, []byte("price:a"), value)
	}
	require.Equal(t, expected, (&Filter{Slots: keyspace.AllSlots, Tables: []string{"price"}}).AppendMatches(nil, input, 0))
	require.Zero(t, cap((&Filter{Slots: keyspace.AllSlots, Tables: []string{"order"}}).AppendMatches(nil, input, 0)))
}
