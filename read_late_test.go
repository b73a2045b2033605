package freshpath_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

func TestLateReplyGetsTheCurrentBudget(t *testing.T) {
	tighter, err := config.Parse("tighter.yaml", []byte("paths:\n  recommendations: {tables: [rec], budget: 1s, policy: refuse}\n"))
	require.NoError(t, err)
	for _, isTightened := range []bool{false, true} {
		runWithOptions(t, freshpath.Options{ReadTimeout: time.Minute, HedgeDelay: time.Minute}, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
			cluster.update(func() {
				// Only the answer is slow, because its value is the key.
				cluster.stockDelay = 6 * time.Second
				cluster.editAnswer = func(string, *lookup.Batch, *lookup.Item) {
					for i := 0; isTightened && i < len(cluster.environments); i++ {
						cluster.environments[i].Config.Store(tighter)
						publishSettings(cluster.environments[i], 2)
					}
				}
			})
			_, err := client.NewSession().Get(t.Context(), "rec:stock:1")
			if isTightened {
				require.ErrorIs(t, err, freshpath.ErrStale)
			} else {
				require.NoError(t, err)
			}
		})
	}
}
