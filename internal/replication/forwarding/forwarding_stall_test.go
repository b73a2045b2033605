package forwarding

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/commit"
)

// The fake database serves 1,000 rows/s in FIFO order and charges a resend as much as a first attempt.
// There are no client retries.
func TestMeasureAcknowledgementsAfterStall(t *testing.T) {
	for _, offeredRate := range []int{300, 500, 700} {
		for _, stall := range []time.Duration{1500 * time.Millisecond, 4 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				database := &fakeDatabase{latency: 60 * time.Millisecond, timePerRow: time.Millisecond}
				forwarders, _ := startForwarders(t, database, 10, nil)
				database.mutex.Lock()
				database.busyUntil = time.Now().Add(stall)
				database.mutex.Unlock()
				var committedCounts [8]atomic.Int64
				for i := range offeredRate * 40 {
					period := i / (offeredRate * 5)
					forwarders[i%10].NewSequence().Submit(newRequest(1, 1), func(result commit.Result) {
						if result.Outcome == commit.OutcomeCommitted {
							committedCounts[period].Add(1)
						}
					})
					time.Sleep(time.Second / time.Duration(offeredRate))
				}
				time.Sleep(3 * time.Second)
				var percents []int64
				for i := range committedCounts {
					percents = append(percents, committedCounts[i].Load()*100/int64(offeredRate*5))
				}
				t.Logf("utilization=%d%% stall=%v acknowledged_percent_per_5s=%v", offeredRate/10, stall, percents)
			})
		}
	}
}
