package source

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func TestBandwidthPrefersTightPaths(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tightBudget, looseBudget = 2 * time.Second, 5 * time.Second
		env := testenv.New(t, simnet.New(), &topology.Map{Nodes: []topology.Node{testenv.NewNode("source", topology.RoleSource)}}, "source", config.Default())
		limiter, share := newBypassLimiter(env), config.Default().Escalation.MaxBypassBandwidth
		var streams sync.WaitGroup
		startStream := func(budget, duration time.Duration) *atomic.Int64 {
			throttle, release := limiter.OpenThrottle(budget)
			var byteCount atomic.Int64
			streams.Go(func() {
				defer release()
				ctx, cancel := context.WithTimeout(t.Context(), duration)
				defer cancel()
				for _, err := throttle(ctx, 16<<10); err == nil; _, err = throttle(ctx, 16<<10) {
					byteCount.Add(16 << 10)
				}
			})
			return &byteCount
		}
		require.NoError(t, limiter.CheckCapacity(tightBudget, false))
		tight := startStream(tightBudget, time.Second)
		synctest.Wait()
		loose := startStream(looseBudget, 2*time.Second)
		time.Sleep(time.Second)
		require.LessOrEqual(t, int64(testutil.ToFloat64(limiter.sentBytes)), share)
		require.Greater(t, tight.Load(), share*9/10)
		require.Zero(t, loose.Load())
		streams.Wait()
		require.Greater(t, loose.Load(), share*9/10)

		require.ErrorContains(t, limiter.CheckCapacity(looseBudget, false), "would need", "a stream does not return into the same shortage")
		require.NoError(t, limiter.CheckCapacity(looseBudget, true), "an idle member admits a subscriber that is past its budget")
		time.Sleep(idleTimeConstant)
		require.NoError(t, limiter.CheckCapacity(looseBudget, false))

		throttle, _ := limiter.OpenThrottle(tightBudget)
		disabled := *config.Default()
		disabled.Escalation.MaxBypassBandwidth = 0
		env.Config.Store(&disabled)
		require.ErrorIs(t, limiter.CheckCapacity(tightBudget, false), errBypassOff)
		_, err := throttle(t.Context(), 1)
		require.ErrorIs(t, err, errBypassOff)
	})
}

func TestLargeFrameUsesUnspentBandwidthOfItsSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		env := testenv.New(t, simnet.New(), &topology.Map{Nodes: []topology.Node{testenv.NewNode("source", topology.RoleSource)}}, "source", config.Default())
		limiter, share := newBypassLimiter(env), int(config.Default().Escalation.MaxBypassBandwidth)
		throttle, _ := limiter.OpenThrottle(2 * time.Second)
		startedAt := time.Now()
		hasWaited, err := throttle(t.Context(), share*6/10)
		require.NoError(t, err)
		require.False(t, hasWaited)
		require.Zero(t, time.Since(startedAt))
		for sentBytes := share * 6 / 10; time.Since(startedAt) <= time.Second; sentBytes += 16 << 10 {
			require.LessOrEqual(t, sentBytes, share)
			_, err := throttle(t.Context(), 16<<10)
			require.NoError(t, err)
		}
	})
}
