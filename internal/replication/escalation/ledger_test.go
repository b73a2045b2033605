package escalation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

type arrival struct {
	at    time.Duration
	count int
}

// computeBusiestSecond returns the most arrivals in any closed window of one second.
func computeBusiestSecond(arrivals []arrival) int {
	busiest, count, first := 0, 0, 0
	for _, last := range arrivals {
		for count += last.count; last.at-arrivals[first].at > time.Second; first++ {
			count -= arrivals[first].count
		}
		busiest = max(busiest, count)
	}
	return busiest
}

// Holders spend at any time, however long after the grant, which models every delay and pause.
func TestLedgerCapsArrivals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacity := rapid.SampledFrom([]int{0, 1, 2, 10, 1000}).Draw(t, "capacity")
		var trueTime time.Duration
		readClock := func() clock.Time { return clock.Time(float64(trueTime) * (1 + freshness.MaxDrift)).Add(-time.Hour) }
		var l ledger
		var holders []*account
		restart := func() {
			l, holders = ledger{}, []*account{{}, {}, {}}
			l.setCapacity(capacity, readClock())
		}
		restart()
		var arrivals []arrival
		for range 300 {
			index := rapid.IntRange(0, len(holders)-1).Draw(t, "holder")
			holder := holders[index]
			switch operation := rapid.IntRange(0, 40).Draw(t, "operation"); {
			case operation < 12:
				trueTime += time.Duration(rapid.SampledFrom([]int{1, 4, 250, 330, 990, 1000, 1011}).Draw(t, "milliseconds")) * time.Millisecond
			case operation < 22:
				class := rapid.SampledFrom([]string{"a", "b", classPrefetch, classLowPriority}).Draw(t, "class")
				l.setDemand(holder, class, 2, rapid.Uint64Range(0, 100_000).Draw(t, "limit"))
			case operation < 34:
				require.False(t, l.spendTokens(holder, holder.balance+1, readClock()))
				arrivals = append(arrivals, arrival{trueTime, holder.balance})
				require.True(t, l.spendTokens(holder, holder.balance, readClock()))
			case operation < 36:
				require.True(t, l.returnTokens(holder, (holder.balance+1)/2))
			case operation < 38:
				holder.readSize = rapid.IntRange(0, 2000).Draw(t, "readSize")
			case operation < 40:
				l.closeAccount(holder, readClock())
				holders[index] = &account{}
			default:
				restart()
			}
			l.grantTokens(readClock(), func(owner *account, class string, count int) {
				require.Contains(t, holders, owner)
				require.Positive(t, count)
				require.LessOrEqual(t, owner.claims[class].total, owner.claims[class].limit)
			})
			heldCount := 0
			for _, holder := range holders {
				heldCount += holder.balance
			}
			require.Equal(t, heldCount, l.heldCount)
			require.GreaterOrEqual(t, l.getFreeCount(), 0)
		}
		require.LessOrEqual(t, computeBusiestSecond(arrivals), capacity)
		for _, holder := range holders {
			l.closeAccount(holder, readClock())
		}
		trueTime += 1100 * time.Millisecond
		l.grantTokens(readClock(), nil)
		require.Equal(t, capacity, l.getFreeCount(), "no token leaks")
	})
}

func TestLedgerSharesByWeight(t *testing.T) {
	for _, capacity := range []int{1, 10, 10_000} {
		var l ledger
		l.setCapacity(capacity, 0)
		// The light path has three connections, which must not triple its share.
		heavy, light := &account{}, []*account{{}, {}, {}}
		l.setDemand(heavy, "heavy", 3, 1<<40)
		for _, holder := range light {
			l.setDemand(holder, "light", 1, 1<<40)
			l.setDemand(holder, classPrefetch, 1, 1<<40)
		}
		counts := map[*account]int{}
		for now := clock.Time(0); now < clock.Time(time.Minute); now = now.Add(grantInterval) {
			l.grantTokens(now, func(holder *account, class string, count int) {
				require.NotEqual(t, classPrefetch, class)
				counts[holder] += count
			})
			for holder := range counts {
				l.spendTokens(holder, holder.balance, now)
			}
		}
		require.InEpsilon(t, 60*capacity*3/4, counts[heavy], 0.06, "capacity=%d", capacity)
		for _, holder := range light {
			require.InEpsilon(t, 60*capacity/12, counts[holder], 0.06, "capacity=%d", capacity)
		}
	}
}

func TestSharesSumToTotal(t *testing.T) {
	placement := &topology.Map{Nodes: []topology.Node{testenv.NewNode("cache", topology.RoleCache)}}
	for i := range 5 {
		placement.Nodes = append(placement.Nodes, testenv.NewNode(fmt.Sprint("source-", i), topology.RoleSource))
		for _, total := range []int64{0, 1, 2, 10, 50_000} {
			var sum int64
			for _, node := range placement.Nodes {
				sum += members.ComputeShare(total, placement, node.Name)
			}
			require.Equal(t, total, sum)
		}
	}
}

func FuzzDecodeFrames(f *testing.F) {
	f.Add((&demandFrame{sentAt: -5, returnedCount: 3, limits: []tokenCount{{"prices", 9}}}).appendTo(nil))
	f.Add(statusFrame{isEcho: true, age: freshness.UnknownAge}.appendTo(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if demand, err := decodeDemand(payload); err == nil {
			second, err := decodeDemand(demand.appendTo(nil))
			require.NoError(t, err)
			require.Equal(t, demand, second)
			require.GreaterOrEqual(t, demand.returnedCount, 0)
		}
		if status, err := decodeStatus(payload); err == nil {
			require.GreaterOrEqual(t, status.age, time.Duration(0))
		}
		decoder := codec.NewDecoder(payload)
		require.LessOrEqual(t, len(readCounts(&decoder)), maxClassCount)
	})
}
