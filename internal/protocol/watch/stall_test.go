package watch

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallsAreDiscountedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor StallMonitor
		time.Sleep(time.Second)
		monitor.RecordWakeup(10 * time.Millisecond)
		monitor.RecordWakeup(300 * time.Millisecond)
		monitor.RecordWakeup(200 * time.Millisecond)
		time.Sleep(100 * time.Millisecond)
		monitor.RecordWakeup(MinStall - 1)
		require.Equal(t, 700*time.Millisecond, monitor.DiscountStalls(time.Second))
		require.Equal(t, 100*time.Millisecond, monitor.DiscountStalls(250*time.Millisecond))
		require.Equal(t, 50*time.Millisecond, monitor.DiscountStalls(50*time.Millisecond))
		time.Sleep((idleProbeCount + 1) * MinStall)
		require.Nil(t, monitor.probeDueAt.Load(), "the probe of a punctual process")
	})
}

func TestTimeoutOmitsStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor StallMonitor
		startedAt := time.Now()
		ctx, cancel := monitor.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		time.Sleep(2 * time.Second)
		monitor.RecordWakeup(time.Second)
		<-ctx.Done()
		require.Equal(t, 4*time.Second, time.Since(startedAt))
		require.ErrorIs(t, ExplainCancellation(ctx, ctx.Err()), context.DeadlineExceeded)
	})
}

func TestProbeFindsLongRunQueue(t *testing.T) {
	var monitor StallMonitor
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// Each of these keeps a processor for a time slice of at least 10 ms.
	for range 8 * runtime.GOMAXPROCS(0) {
		go func() {
			for ctx.Err() == nil {
				monitor.StartProbe()
			}
		}()
	}
	isQueueLong := func() bool { return monitor.IsQueueLongerThan(20 * time.Millisecond) }
	require.Eventually(t, isQueueLong, time.Minute, time.Millisecond)
	cancel()
	require.Eventually(t, func() bool { return !isQueueLong() }, time.Minute, time.Millisecond)
}
