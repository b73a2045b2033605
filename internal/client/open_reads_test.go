package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

func TestStarvationLastsWhileTheRunQueueStands(t *testing.T) {
	var reads OpenReads
	now := clock.Time(time.Hour)
	isStarved := func(elapsed, queueDelay time.Duration) bool {
		now = now.Add(elapsed)
		return reads.updateStarvation(now, func(limit time.Duration) bool { return queueDelay > limit })
	}
	require.False(t, isStarved(0, 300*time.Millisecond))
	require.True(t, isStarved(0, 500*time.Millisecond))
	for range 5 {
		require.True(t, isStarved(400*time.Millisecond, 0))
		require.True(t, isStarved(400*time.Millisecond, 50*time.Millisecond))
	}
	require.False(t, isStarved(starvationDuration, 0))
	require.False(t, isStarved(0, 50*time.Millisecond))
}
