package storage

import (
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// requireRanges compares ordered scans of one partition with state.
func requireRanges(t require.TestingT, store *Store, state map[string]testRow) {
	for variant := range 4 {
		selected := lookup.Range{IsReverse: variant%2 == 1, HasStart: variant >= 2, Start: "2"}
		bounds := selected.ComputeBounds([]byte("price:{s1}:"))
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(state)), func(key string) bool {
			return !bounds.Contains([]byte(key))
		})
		if selected.IsReverse {
			slices.Reverse(expected)
		}
		index, err := store.ScanOrdered(bounds, nil, func(key, value []byte, version freshness.CommitIndex) bool {
			require.NotEmpty(t, expected, "key=%s", key)
			require.Equal(t, expected[0], string(key))
			require.Equal(t, state[string(key)], testRow{value: string(value), version: version})
			expected = expected[1:]
			return true
		})
		require.NoError(t, err)
		require.Equal(t, store.GetPosition(), index)
		require.Empty(t, expected)
	}
}
