package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnsentLimitFollowsTheReader(t *testing.T) {
	limit, now := unsentLimit{byteCount: minUnsentBytes}, time.Time{}
	recordWrites := func(byteCount int, interval time.Duration) int {
		limit.writtenBytes, now = limit.writtenBytes+byteCount, now.Add(interval)
		limit.updateLimit(now)
		return limit.byteCount
	}
	require.Equal(t, minUnsentBytes, recordWrites(1<<20, time.Millisecond), "a burst that only filled the buffers")
	require.Equal(t, 1<<20, recordWrites(9<<20, 999*time.Millisecond))
	require.Equal(t, maxUnsentBytes, recordWrites(1<<30, time.Second))
	require.Equal(t, minUnsentBytes, recordWrites(1<<20, time.Second), "a reader that has slowed down")
}
