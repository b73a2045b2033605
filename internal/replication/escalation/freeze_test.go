package escalation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func TestFrozenMemberGivesNoAgeUntilItsNextWatermark(t *testing.T) {
	runWithAndWithoutGateways(t, func(t *testing.T, gatewayCount int) {
		c := startClusterWithGateways(t, 1000, 1, gatewayCount)
		for _, m := range c.members {
			m.isStalled.Store(true)
			testenv.ReportFreeze(m.env)
		}
		require.Equal(t, freshness.UnknownMoment, readKeys(c.clients[0], "price", 1).last.Moment)
		for _, m := range c.members {
			m.isStalled.Store(false)
		}
		time.Sleep(time.Second)
		require.NotEqual(t, freshness.UnknownMoment, readKeys(c.clients[0], "price", 1).last.Moment)
	})
}

func TestCallFromBeforeAFreezeGivesNoAge(t *testing.T) {
	runWithAndWithoutGateways(t, func(t *testing.T, gatewayCount int) {
		c := startClusterWithGateways(t, 1000, 1, gatewayCount)
		load := c.startLoad(c.clients[0], "price", 1, 20*time.Millisecond)
		time.Sleep(time.Second)
		load.stop()
		c.delayReplies(100 * time.Millisecond)
		frozen := c.clients[0].env
		if gatewayCount > 0 {
			frozen = c.proxies[0].client.env
		}
		go func() {
			watch.Sleep(t.Context(), 90*time.Millisecond)
			testenv.ReportFreeze(frozen)
		}()
		outcome := readKeys(c.clients[0], "price", 1)
		require.Equal(t, 1, outcome.answeredCount)
		require.Equal(t, freshness.UnknownMoment, outcome.last.Moment)
	})
}

// The members hear no heartbeat, and their clocks lose 400 ms of the 800 ms since their last watermark.
func TestAgeIncludesAFreezeThatTheMemberHasNotNoticed(t *testing.T) {
	runWithAndWithoutGateways(t, func(t *testing.T, gatewayCount int) {
		c := startClusterWithGateways(t, 1000, 1, gatewayCount)
		for _, m := range c.members {
			m.isStalled.Store(true)
		}
		c.SkewClocks([]string{"source-0", "source-1", "source-2"}, fault.ClockSkew{DriftPPM: -500_000})
		stalledAt := time.Now()
		time.Sleep(800 * time.Millisecond)
		outcome := readKeys(c.clients[0], "price", 1)
		require.Equal(t, 1, outcome.answeredCount)
		age := outcome.last.Moment.ComputeAge(c.clients[0].env.Clock.Now())
		require.InDelta(t, time.Since(stalledAt)+50*time.Millisecond, age, float64(50*time.Millisecond))
	})
}
