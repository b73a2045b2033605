package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

func TestShortageRefusesWithoutAskingForTokens(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		setLag(c.replicas, time.Minute)
		time.Sleep(10 * time.Second)
		c.source.hasTokens.Store(false)
		for i := range 100 {
			require.Contains(t, c.readKey(0, fmt.Sprint("order:", i), 0).Reason, lookup.NoTokenReason)
		}
		require.EqualValues(t, 1, c.source.callCount.Load())

		c.source.hasTokens.Store(true)
		c.requireFresh(0, "price:a", 0)
		time.Sleep(shortageDuration)
		c.requireFresh(0, "order:0", 0)
	})
}

func TestReadWithoutTokenDoesNotWaitForSharedEscalation(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		setLag(c.replicas, time.Minute)
		time.Sleep(10 * time.Second)
		c.source.extraDelay.Store(int64(300 * time.Millisecond))
		first := make(chan outcome)
		go func() { first <- c.readKey(0, "order:hot", 0) }()
		time.Sleep(10 * time.Millisecond)
		c.source.hasTokens.Store(false)
		batch := &lookup.Batch{}
		batch.AddKey([]byte("order:hot"), 0)
		batch.AddKey([]byte("order:cold"), 0)
		for _, actual := range c.readBatch(0, batch) {
			require.Contains(t, actual.Reason, lookup.NoTokenReason)
			require.Zero(t, actual.latency)
		}

		// A read that needs no token of its own still shares the answer.
		time.Sleep(shortageDuration)
		c.requireFresh(0, "order:hot", 0)
		require.Equal(t, lookup.StateAnswered, (<-first).State)
	})
}
