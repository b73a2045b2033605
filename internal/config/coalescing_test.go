package config

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyDefaultCoalescingDelayFollowsRate(t *testing.T) {
	var cache Cache
	require.Equal(t, time.Millisecond, cache.GetCoalescingDelay())
	require.Equal(t, 500*time.Microsecond, cache.GetMinCoalescingDelay())
	for _, delay := range []time.Duration{0, 2 * time.Millisecond} {
		cache.CoalescingDelay = &delay
		require.Equal(t, delay, cache.GetCoalescingDelay())
		require.Equal(t, delay, cache.GetMinCoalescingDelay())
	}
}
