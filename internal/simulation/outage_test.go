package simulation

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/clock"
	"github.com/betterfield/freshpath/internal/localcluster"
	"github.com/betterfield/freshpath/internal/topology"
)

func TestCommitIsUnavailableWithoutSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := drawPlan(rand.New(rand.NewPCG(1, 0)))
		p.shape = localcluster.Shape{Sources: 3, Regions: 1, Shards: 1, Replicas: 1, Caches: 3, Views: 1}
		c, err := startCluster(p, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		defer c.stop()
		require.NoError(t, c.waitUntilReady())
		options := freshpath.Options{Addresses: []string{c.listRole(topology.RoleCache)[0].node.RESPAddress}, DialContext: c.network.Dial}
		client, err := freshpath.Dial(clock.WithClock(context.Background(), clock.NewRuntime()), options)
		require.NoError(t, err)
		defer func() { require.NoError(t, client.Close()) }()
		for _, m := range c.listRole(topology.RoleSource) {
			m.process.terminate(false)
		}
		time.Sleep(time.Second)
		for range 2 {
			_, err = client.NewSession().Commit(t.Context(), freshpath.Set("order:1", []byte("placed")))
			require.ErrorIs(t, err, freshpath.ErrUnavailable)
		}
	})
}
