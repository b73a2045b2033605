package source_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// countingNetwork counts the writes to the connections that a node dials.
type countingNetwork struct {
	wire.Network
	writeCount *atomic.Int64
}

type countingSocket struct {
	net.Conn
	writeCount *atomic.Int64
}

func (n countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.Network.Dial(ctx, address)
	return countingSocket{socket, n.writeCount}, err
}

func (s countingSocket) Write(data []byte) (int, error) {
	s.writeCount.Add(1)
	return s.Conn.Write(data)
}

func TestNextEntryCarriesTheCommitIndex(t *testing.T) {
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 41 * time.Millisecond, 70 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, roundTrip, roundTrip, roundTrip)
			leader := c.members[c.waitForLeader()]
			countWrites := func(eachMillisecond func()) int64 {
				before := leader.writeCount.Load()
				for range 1000 {
					eachMillisecond()
					time.Sleep(time.Millisecond)
				}
				return leader.writeCount.Load() - before
			}
			submitWrite := func() {
				c.caches[0].NewSequence().Submit(new(newSet("price:a", "1")), func(result commit.Result) {
					assert.Equal(t, commit.OutcomeCommitted, result.Outcome)
				})
			}
			time.Sleep(3 * time.Second)
			idleCount := countWrites(func() {})
			countWrites(submitWrite)
			// There are 60 to 75 entries a second, and two followers. A message for each commit would double the count.
			require.Less(t, countWrites(submitWrite)-idleCount, int64(190), "round_trip=%v", roundTrip)

			time.Sleep(time.Second)
			// No entry follows the last one.
			last := commitRequest(c.caches[0], newSet("price:a", "2"))
			time.Sleep(roundTrip/2 + time.Millisecond)
			for name, running := range c.members {
				require.GreaterOrEqual(t, running.GetEmbeddedDatabase().GetPosition(), last.Index, name)
			}
		})
	}
}

func TestReadIndexesReplaceHeartbeatsAndCarryHistoryQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 10 * time.Second
		c := startCluster(t, 30*time.Millisecond, 60*time.Millisecond, 80*time.Millisecond)
		leader := c.members[c.waitForLeader()]
		time.Sleep(3 * time.Second)
		countBefore := leader.writeCount.Load()
		time.Sleep(duration)
		// Each follower gets one heartbeat and one read index in each 100 ms.
		require.Less(t, float64(leader.writeCount.Load()-countBefore)/duration.Seconds(), 45.0)
	})
}
