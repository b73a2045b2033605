package freshness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// receiveEcho returns the age of a watermark issued at true time issuedAt, in a frame that echoes a
// probe of 1 ms transit. Upstream's clock omits frozenFor, which lies between issuedAt and now.
func receiveEcho(link *Link, now, issuedAt, frozenFor time.Duration) time.Duration {
	echo := Echo{ProbeSentAt: clock.Time(now - 10*time.Millisecond), Held: 9 * time.Millisecond, Age: now - issuedAt, Elapsed: now - frozenFor}
	if issuedAt <= time.Second {
		echo.Age -= frozenFor
	}
	return link.ConvertEcho(echo, clock.Time(now)).ComputeAge(clock.Time(now))
}

func TestLinkAddsTimeThatUpstreamClockLost(t *testing.T) {
	var link Link
	for now := 20 * time.Millisecond; now <= time.Second; now += 20 * time.Millisecond {
		require.Less(t, receiveEcho(&link, now, now, 0), 5*time.Millisecond)
	}
	const frozenFor = 10 * time.Second
	now := time.Second + frozenFor + 20*time.Millisecond
	require.GreaterOrEqual(t, receiveEcho(&link, now, time.Second, frozenFor), now-time.Second)
	now += 40 * time.Millisecond
	require.GreaterOrEqual(t, receiveEcho(&link, now, time.Second, frozenFor), now-time.Second)
	require.Less(t, receiveEcho(&link, now, now, frozenFor), 5*time.Millisecond, "a watermark issued after the freeze")
}
