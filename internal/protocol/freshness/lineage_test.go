package freshness

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindConflict(t *testing.T) {
	common, extended, branch, nextEpoch := Lineage{{0, 1}}, Lineage{{0, 1}, {10, 2}}, Lineage{{0, 1}, {10, 3}}, Lineage{{1000, 1}}
	for name, test := range map[string]struct {
		own, upstream              Lineage
		position, upstreamPosition CommitIndex
		expected                   *LineagePoint
	}{
		"unknown here":               {nil, extended, 20, 30, nil},
		"unknown upstream":           {extended, nil, 20, 30, nil},
		"behind an election":         {common, extended, 9, 30, nil},
		"ahead of an election":       {extended, common, 20, 9, nil},
		"behind an epoch":            {extended, nextEpoch, 20, 1000, nil},
		"passed by a branch":         {extended, branch, 20, 30, &LineagePoint{20, 2}},
		"ahead of a branch":          {extended, branch, 20, 0, &LineagePoint{10, 2}},
		"in a term that was cut off": {common, extended, 10, 30, &LineagePoint{10, 1}},
		"in a term that is missing":  {extended, common, 5, 10, &LineagePoint{10, 2}},
		"ahead of an epoch":          {nextEpoch, extended, 1005, 30, &LineagePoint{1000, 1}},
	} {
		point, hasConflict := test.own.FindConflict(test.position, test.upstream, test.upstreamPosition)
		require.Equal(t, test.expected != nil, hasConflict, name)
		if hasConflict {
			require.Equal(t, *test.expected, point, name)
		}
	}
}

func TestDecodeLineage(t *testing.T) {
	for _, expected := range []Lineage{nil, {{0, 1}, {MaxCommitIndex, 1 << 63}}} {
		decoded, err := DecodeLineage(expected.AppendTo(nil))
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	}
	for _, malformed := range [][]byte{{1}, Lineage{{5, 1}, {5, 2}}.AppendTo(nil)} {
		_, err := DecodeLineage(malformed)
		require.Error(t, err)
	}
}

func TestDivergesFrom(t *testing.T) {
	cache := Lineage{{0, 1}, {10, 2}, {20, 3}}
	window := cache.EncodeRange(15, 30)
	require.False(t, cache[:1].DivergesFrom(9, window), "below the window")
	require.False(t, cache[:2].DivergesFrom(19, window), "behind an election")
	require.False(t, append(cache, LineagePoint{31, 4}).DivergesFrom(40, window), "ahead of an election")
	require.False(t, Lineage{{1000, 1}}.DivergesFrom(1000, window), "ahead of an epoch")
	require.False(t, Lineage(nil).DivergesFrom(25, window), "unknown")
	require.True(t, cache[:2].DivergesFrom(20, window), "in a term that was cut off")
	require.True(t, append(cache, LineagePoint{25, 4}).DivergesFrom(40, window), "on a branch")
}
