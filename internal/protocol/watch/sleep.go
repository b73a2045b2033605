package watch

import (
	"context"
	"time"
)

// Sleep waits for duration and reports true, or reports false as soon as ctx ends.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 {
		// Concurrent selects on expired timers crash the race detector inside a synctest bubble.
		return ctx.Err() == nil
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
