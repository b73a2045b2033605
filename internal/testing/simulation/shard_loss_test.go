package simulation

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/crashfs"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// With the source down, only the shard replicas have the rows, the last changes and their age.
func TestShardsReplaceHeadsInSourceOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := drawPlan(rand.New(rand.NewPCG(1, 0)))
		p.shape = localcluster.Shape{Sources: 1, Regions: 1, Shards: 3, Replicas: 1, Caches: 1, Views: 1, Gateways: 1}
		p.promisesText, p.tuningText, p.diskBytes, p.isStandalone = "", "", 1<<40, true
		p.catalog, p.rates = workload.Catalog{StoreCount: 6, ItemCount: 38}, workload.Rates{Reads: 50, Writes: 100}
		var output bytes.Buffer
		err := runPlan(t.Context(), p, 1, &output, func(c *cluster) error {
			assert.False(t, c.placement.HasHead())
			source, gateway, builder := c.listRole(topology.RoleSource)[0], c.listRole(topology.RoleGateway)[0],
				c.listRole(topology.RoleView)[0]
			restartMachine := func(m *machine, isWiped bool) {
				m.process.terminate(false)
				m.waitForExit()
				if isWiped {
					m.replaceDisk(crashfs.New())
				}
				m.start()
			}
			c.driver.RunDuring(t.Context(), func(context.Context) {
				// Under writes the shards are at different indexes.
				restartMachine(builder, true)
				time.Sleep(time.Second)
				assert.NoError(t, c.waitUntilReady())
				source.process.terminate(false)
				source.waitForExit()
				time.Sleep(time.Second)
				restartMachine(gateway, false)
				restartMachine(builder, true)
				time.Sleep(3 * time.Second)
				expected, _ := c.fetchStatus(c.listRole(topology.RoleReplica)[0])
				for _, m := range []*machine{gateway, builder} {
					status, err := c.fetchStatus(m)
					if assert.NoError(t, err) && assert.True(t, status.IsReady, m.node.Name) {
						assert.Equal(t, expected.AppliedIndex, status.AppliedIndex)
						// The wall clocks of the hosts differ, which can only raise an unverified age.
						assert.GreaterOrEqual(t, *status.AgeMilliseconds, int64(4000))
					}
				}
				source.start()
				assert.NoError(t, c.waitUntilReady())
			})
			c.checkAvailability(t.Context())
			return nil
		})
		require.NoError(t, err, output.String())
	})
}
