package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func FuzzDecode(f *testing.F) {
	request := Request{Dataset: "card", Filter: change.Filter{Slots: keyspace.AllSlots, Tables: []string{"price"}}, From: 7, Budget: time.Second}
	f.Add(request.appendTo(nil, -5))
	frame := update{segment: change.Segment{From: 1, Through: 2, Changes: change.Batch(nil).AppendDelete(2, []byte("a:b"))}, echo: freshness.Echo{ProbeSentAt: -5, Age: freshness.UnknownAge}}
	f.Add(frame.appendTo(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if expected, sentAt, err := decodeRequest(payload); err == nil {
			require.False(t, expected.Filter.IncludesPrivate)
			actual, actualSentAt, err := decodeRequest(expected.appendTo(nil, sentAt))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			require.Equal(t, sentAt, actualSentAt)
		}
		if expected, err := decodeUpdate(payload); err == nil {
			actual, err := decodeUpdate(expected.appendTo(nil))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

// Earlier versions send and expect these reductions.
func TestProbeKeepsTheReleasedEncodingOfItsPace(t *testing.T) {
	for pace, expectedReduction := range map[freshness.Pace]uint64{
		freshness.PaceIdle: 2, freshness.PaceRead: 1, freshness.PaceWatch: 1, freshness.PaceTight: 0,
	} {
		encoded := (&probe{pace: pace}).appendTo(nil)
		decoded, err := decodeProbe(encoded)
		require.NoError(t, err)
		require.Equal(t, pace, decoded.pace)
		// Each of the three numbers before the fields takes one byte.
		decoder := codec.NewDecoder(encoded[3:])
		require.Equal(t, expectedReduction, decoder.ReadFields().GetUint(tagPaceReduction))
	}
}
