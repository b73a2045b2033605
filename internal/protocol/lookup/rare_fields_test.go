package lookup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func TestRareFieldsTakeBytesOnlyWhenSet(t *testing.T) {
	encode := func(answer Answer) []byte {
		response := AppendAnswers(nil, []Item{{Answer: answer}}, 0, 0)
		require.NoError(t, DecodeResponse(response, 1, 0, func(_ int, actual Answer) { require.Equal(t, answer, actual) }))
		return response
	}
	usual := Answer{State: StateAnswered, Found: true, Value: []byte("v"), Version: 3, ValidFrom: 3, AsOf: 9, ValidThrough: 9}
	// These are the time held, the flags, the as-of, the end of the interval, the version, and the value with its length.
	require.Len(t, encode(usual), 7)

	rare := usual
	rare.Version, rare.BlockedViews = freshness.MaxCommitIndex-1, keyspace.NewViewSet("ab12", "cd34")
	rare.ValidFrom, rare.AsOf, rare.ValidThrough = freshness.MaxCommitIndex, freshness.MaxCommitIndex, freshness.MaxCommitIndex
	encode(rare)
}
