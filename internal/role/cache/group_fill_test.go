package cache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

func TestFillMissingAnswersPlainMissesAndLeavesTheRest(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.model.commitWrite("price:a", "1")
		time.Sleep(time.Second)
		synctest.Wait()
		for _, builder := range c.builders {
			builder.replyDelay.Store(int64(2 * maxGroupFillDuration))
		}
		var batch lookup.Batch
		batch.AddKey([]byte("card:a"), 0)
		batch.AddKey([]byte("price:a"), 0)
		batch.AddKey([]byte("stock:absent"), 0)
		batch.AddKey([]byte("order:ahead"), c.model.commitWrite("order:ahead", "2"))
		cache, startedAt := c.caches[0], time.Now()
		require.False(t, cache.ReadResident(&batch))
		hasProgressed := false
		cache.FillMissing(t.Context(), &batch, func() {
			require.True(t, batch.Items[0].IsFilling && !batch.Items[3].IsFilling)
			hasProgressed = hasProgressed || time.Since(startedAt) == 0 && batch.Items[1].State == lookup.StateAnswered
		})
		require.True(t, hasProgressed, "the slow view must not delay the base tables")
		require.False(t, batch.Items[0].IsFilling)
		require.Equal(t, maxGroupFillDuration, time.Since(startedAt))
		for i, expected := range []lookup.State{lookup.StatePending, lookup.StateAnswered, lookup.StateAnswered, lookup.StatePending} {
			require.Equal(t, expected, batch.Items[i].State, "key=%s", batch.Items[i].Key)
		}
		cache.ReadPending(t.Context(), &batch)
		for i := range batch.Items {
			require.Equal(t, lookup.StateAnswered, batch.Items[i].State)
			require.NoError(t, c.model.checkAnswer(&batch.Items[i]))
		}
	})
}
