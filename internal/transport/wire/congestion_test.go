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
