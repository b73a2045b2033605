package lookup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func TestRareFieldsTakeBytesOnlyWhenSet(t *testing.T) {
	encode := func(answer Answer) []byte {
		response := AppendAnswers(nil, []Item{{Answer: answer}}, 0, ResponseHeader{})
		require.NoError(t, DecodeResponse(response, 1, 0, func(_ int, actual Answer) { require.Equal(t, answer, actual) }))
		return response
	}
	usual := Answer{State: StateAnswered, Found: true, Value: []byte("v"), Version: 3, ValidFrom: 3, AsOf: 9, ValidThrough: 9}
	// These are the time held, the end of the optional fields, the flags, the as-of, the end of the interval,
	// the version, and the value with its length.
	require.Len(t, encode(usual), 8)

	rare := usual
	rare.Version, rare.BlockedViews = freshness.MaxCommitIndex-1, keyspace.NewViewSet("ab12", "cd34")
	rare.ValidFrom, rare.AsOf, rare.ValidThrough = freshness.MaxCommitIndex, freshness.MaxCommitIndex, freshness.MaxCommitIndex
	encode(rare)
}

func TestAdditionsOfALaterReleaseAreSkipped(t *testing.T) {
	unknownField := codec.AppendUintField(nil, 99, 1234)

	// The flags follow three durations and the scope, which take one byte each here.
	const flagsOffset, unknownFlag = 4, 64
	header := RequestHeader{IsPinned: true, Definition: "ab12", Lineage: "\x01", InputsOf: "card"}
	request := AppendUniformRequest(nil, header, []string{"a:1"}, 3, 0)
	request[flagsOffset] |= unknownFlag
	var batch Batch
	require.NoError(t, batch.DecodeRequest(slices.Insert(request, flagsOffset+1, unknownField...)))
	require.Equal(t, Batch{RequestHeader: header, Items: []Item{{Key: []byte("a:1"), Floor: 3}}}, batch)

	response := slices.Insert(AppendRefusal(nil, 1, CodeCount, "a new cause", NodeState{}), 1, unknownField...)
	var actual Answer
	require.NoError(t, DecodeResponse(response, 1, 0, func(_ int, answer Answer) { actual = answer }))
	require.Equal(t, Answer{State: StateRefused, Code: CodeUnavailable, Reason: "a new cause"}, actual)
}
