package stream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// An upstream whose clock was frozen repeats a watermark with too low an age.
func TestMergedUpdatesNeverMakeWatermarkYounger(t *testing.T) {
	queue := NewFollower(Host{}, FollowerOptions{}).queue
	watermarks := []freshness.Watermark{{Index: 1, Moment: freshness.NewMoment(10), ID: 1},
		{Index: 1, Moment: freshness.NewMoment(20), ID: 2}, {Index: 1, Moment: freshness.NewMoment(30), ID: 2}}
	for _, watermark := range watermarks {
		queue.push(event{kind: kindUpdate, segment: change.Segment{From: 1, Through: 1}, watermark: watermark}, 0)
	}
	merged, _ := queue.pop(t.Context())
	require.Equal(t, watermarks[1], merged.watermark)
}
