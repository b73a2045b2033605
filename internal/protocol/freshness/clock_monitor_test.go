package freshness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

type manualClock struct {
	clock.Clock
	now clock.Time
}

func (c *manualClock) Now() clock.Time { return c.now }

func TestClockMonitorChangesNoAgeOfARunningClock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDelay := func(label string) time.Duration {
			return drawDuration(t, label) >> rapid.IntRange(0, 36).Draw(t, "shift")
		}
		local, localClock := drawClock(t), &manualClock{}
		caches, monitor := []driftingClock{drawClock(t), drawClock(t)}, ClockMonitor{Clock: localClock}
		var now time.Duration
		for range 30 {
			// Requests overlap, and the replies of two processes alternate.
			now += drawDelay("interval")
			measuredAt := now - drawDelay("replyTransit")
			receivedAt := measuredAt - drawDelay("held")
			sentAt := local.readAt(receivedAt - drawDelay("requestTransit"))
			cacheIndex := rapid.IntRange(0, 9).Draw(t, "cache") / 9
			reading := ClockReading{uint64(cacheIndex + 1), caches[cacheIndex].readAt(measuredAt)}
			localClock.now = local.readAt(now)
			correction := monitor.ObserveReading(reading, sentAt, max(0, reading.Time.Sub(caches[cacheIndex].readAt(receivedAt))))
			require.Equal(t, time.Hour, correction.CorrectAge(time.Hour))
		}
	})
}

func TestClockMonitorAddsFreezesToEarlierAges(t *testing.T) {
	// Each duration is in seconds. The first reply of each case has the reading 100, at the local time 0.
	type reply struct{ sentAt, receivedAt, reading, age, expectedAge int }
	var repeatedFreezes []reply
	for count := range 2 * maxFreezeCount {
		repeatedFreezes = append(repeatedFreezes, reply{3 * (count + 1), 3 * (count + 1), 100, 0, 3 * (count + 1)})
	}
	laterFreezes := []reply{{60, 60, 100, 0, 60}, {3660, 3660, 3700, 0, 0}}
	for count := 1; count <= 2*maxFreezeCount; count++ {
		laterFreezes = append(laterFreezes, reply{3660 + 2*count, 3660 + 2*count, 3700 + count, 20, 20 + count})
	}
	for name, replies := range map[string][]reply{
		"freeze":                 {{7, 7, 101, 1, 7}, {8, 8, 102, 2, 8}, {9, 9, 103, 1, 1}},
		"restore of memory":      {{7, 7, 90, 1, 18}, {9, 9, 92, 1, 1}},
		"open requests":          {{1, 7, 101, 1, 1}, {1, 7, 101, 1, 1}, {8, 8, 102, 2, 8}},
		"freeze before that age": {{7, 7, 101, 1, 7}, {17, 17, 105, 2, 8}, {17, 17, 105, 5, 17}},
		"repeated freezes":       repeatedFreezes,
		"after an old freeze":    laterFreezes,
	} {
		t.Run(name, func(t *testing.T) {
			localClock := &manualClock{}
			monitor := ClockMonitor{Clock: localClock}
			monitor.ObserveReading(ClockReading{1, clock.Time(100 * time.Second)}, 0, 0)
			for i, reply := range replies {
				localClock.now = clock.Time(time.Duration(reply.receivedAt) * time.Second)
				correction := monitor.ObserveReading(ClockReading{1, clock.Time(time.Duration(reply.reading) * time.Second)}, clock.Time(time.Duration(reply.sentAt)*time.Second), 0)
				age := correction.CorrectAge(time.Duration(reply.age) * time.Second)
				require.Equal(t, time.Duration(reply.expectedAge)*time.Second, age.Truncate(time.Second), "reply_index=%d", i)
				require.Equal(t, UnknownAge, correction.CorrectAge(UnknownAge))
			}
		})
	}
}
