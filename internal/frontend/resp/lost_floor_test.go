package resp

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

const testEpochStart = 1 << 40

// epochCache answers as of testEpochStart once hasEpoch is set.
type epochCache struct {
	lookup.Reader
	hasEpoch atomic.Bool
}

func (c *epochCache) ReadResident(batch *lookup.Batch) bool {
	if !c.hasEpoch.Load() {
		return c.Reader.ReadResident(batch)
	}
	for i := range batch.Items {
		batch.Items[i].Floor = 0
	}
	isComplete := c.Reader.ReadResident(batch)
	for i := range batch.Items {
		batch.Items[i].AsOf, batch.Items[i].ValidThrough = testEpochStart, testEpochStart
	}
	return isComplete
}

func (*epochCache) ComputeEpochLimit(cfg *config.Config) freshness.CommitIndex {
	if len(cfg.Restore.EpochGaps) == 0 {
		return testEpochStart
	}
	return testEpochStart + freshness.MinEpochJump
}

func TestRaisedFloorIsJudgedByTheGapOfItsEpoch(t *testing.T) {
	for _, raisingCommand := range []string{"SET price:other 1", "GET stock:absent"} {
		synctest.Test(t, func(t *testing.T) {
			reader := &epochCache{}
			f := newFixture(t, simnet.New(), 1, func(server *Server) { reader.Reader, server.service.Reader = server.service.Reader, reader })
			kept, lost := f.dialClient(), f.dialClient()
			keptIndex := f.cache.SetRows("price:a", "1")
			require.Equal(t, "1", kept.runCommand("GET price:a"))
			f.cache.SetRows("price:b", "2")
			require.Equal(t, "2", lost.runCommand("GET price:b"))

			reader.hasEpoch.Store(true)
			f.cache.SetBehavior(fakecache.Behavior{ForcedResult: &commit.Result{Outcome: commit.OutcomeCommitted, Index: testEpochStart}})
			for _, c := range []*client{kept, lost} {
				require.NotContains(t, c.runCommand(raisingCommand), "-")
				for _, command := range []string{"GET price:a", "MGET price:a stock:absent"} {
					require.Contains(t, c.runCommand(command), "-STALE unavailable", "command=%s", command)
				}
				require.Contains(t, c.runCommands("MULTI", "GET price:a", "EXEC")[2], "-STALE unavailable")
			}

			listed := *f.env.Config.Load()
			listed.Restore.EpochGaps = config.IndexGaps{{After: keptIndex, Before: testEpochStart}}
			f.env.Config.Store(&listed)
			require.Contains(t, kept.runCommand("FDESCRIBE"), fmt.Sprintf(`"epoch_gaps":[["%d","%d"]],"epoch_limit":"%d"`,
				keptIndex, testEpochStart, testEpochStart+freshness.MinEpochJump))
			require.Equal(t, "1", kept.runCommand("GET price:a"))
			require.Contains(t, lost.runCommand("GET price:a"), "-STALE invalid_floor")
		})
	}
}
