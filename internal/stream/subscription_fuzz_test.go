package stream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// FuzzDecodeEvent checks that no frame moves a subscriber backwards, over a gap, or to malformed rows.
func FuzzDecodeEvent(f *testing.F) {
	const position, resetIndex = 5, 9
	rows := change.Batch(nil).AppendSet(6, []byte("a:b"), []byte("value"))
	f.Add(uint8(kindUpdate), false, (&update{segment: change.Segment{From: position, Through: 6, Changes: rows}}).appendTo(nil))
	f.Add(uint8(kindPart), false, (&update{segment: change.Segment{From: position, Through: position, Changes: rows[:3]}}).appendTo(nil))
	for _, kind := range []wire.Kind{kindResetBegin, kindResetRows, kindResetEnd} {
		f.Add(uint8(kind), kind != kindResetBegin, (&update{segment: change.Segment{From: position, Through: resetIndex, Changes: rows}}).appendTo(nil))
	}
	f.Fuzz(func(t *testing.T, kind uint8, isResetting bool, payload []byte) {
		follower := NewFollower(Host{}, FollowerOptions{Tracker: freshness.NewTracker(position)})
		s := &subscription{Follower: follower, clock: &upstreamClock{}, nextFrom: position}
		if isResetting {
			s.resetIndex = resetIndex
		}
		decoded, err := s.decodeEvent(wire.Kind(kind), payload, 0)
		if err != nil {
			return
		}
		require.NoError(t, decoded.segment.Changes.Validate())
		if decoded.kind != kindUpdate {
			require.Equal(t, isResetting, decoded.kind != kindResetBegin)
		}
		switch decoded.kind {
		case kindUpdate:
			require.EqualValues(t, position, decoded.segment.From)
			require.GreaterOrEqual(t, decoded.segment.Through, decoded.segment.From)
		case kindResetBegin:
			require.Greater(t, decoded.resetIndex, freshness.CommitIndex(position))
		}
	})
}
