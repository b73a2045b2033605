package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundTripIsNoCongestion(t *testing.T) {
	caller := &Caller{Conn: &Conn{}, origin: time.Now()}
	caller.unansweredCount = 4 * minCongestedCalls
	caller.latency.store(Latency{RoundTrip: 1100 * time.Millisecond, P20: 1150 * time.Millisecond})
	require.False(t, caller.IsCongested())
	caller.latency.store(Latency{RoundTrip: 200 * time.Millisecond, P20: 1300 * time.Millisecond})
	require.True(t, caller.IsCongested())
	caller.latency.store(Latency{RoundTrip: 200 * time.Millisecond, P20: 205 * time.Millisecond})
	require.False(t, caller.IsCongested(), "the queue has drained")
}

func TestCongestionDoesNotDependOnTheSizeOfAGroupOfReplies(t *testing.T) {
	for replyCount := 200; replyCount < 220; replyCount++ {
		caller := &Caller{Conn: &Conn{}, origin: time.Now()}
		caller.unansweredCount = 4 * minCongestedCalls
		latency := Latency{RoundTrip: time.Millisecond}
		receiveReplies := func(sample time.Duration) {
			for range replyCount {
				latency.addSample(sample)
				caller.congestion.recordP20(latency.P20)
			}
			caller.latency.store(latency)
		}
		receiveReplies(congestedLatency * 9 / 10)
		require.False(t, caller.IsCongested(), "reply_count=%d", replyCount)
		receiveReplies(congestedLatency * 11 / 10)
		receiveReplies(congestedLatency / 2)
		require.False(t, caller.IsCongested(), "reply_count=%d: the queue is draining", replyCount)
		receiveReplies(congestedLatency * 11 / 10)
		require.True(t, caller.IsCongested(), "reply_count=%d", replyCount)
	}
}

func TestCongestionLimitFollowsTheLatency(t *testing.T) {
	const targetLatency, initialLimit = congestedLatency / congestionDivisor, 4.0 * minCongestedCalls
	for latency, expectedChange := range map[time.Duration]float64{
		targetLatency / 2: 50, targetLatency: 0, 3 * targetLatency: -100,
	} {
		caller := &Caller{Conn: &Conn{}, origin: time.Now()}
		caller.congestion = congestion{maxOpenCalls: initialLimit, endsAt: time.Hour}
		caller.latency.store(Latency{RoundTrip: time.Millisecond, P20: time.Millisecond + latency})
		for range 100 * congestionDivisor {
			require.False(t, caller.IsCongested())
		}
		require.InDelta(t, initialLimit+expectedChange, caller.congestion.maxOpenCalls, 1, "latency=%v", latency)
	}
}
