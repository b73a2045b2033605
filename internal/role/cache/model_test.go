package cache

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

var seedCount = flag.Int("seeds", 8, "number of seeds of each test against the model")

func TestAnswersMatchModelUnderFaults(t *testing.T) {
	bypassSettings := []string{withoutBypass, "", "", ""}
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runWithCluster(t, bypassSettings[seed%4]+"cache: {max_memory: 64KiB}\n", 2, func(t *testing.T, c *testCluster) {
				run := &faultRun{testCluster: c, deadline: time.Now().Add(15 * time.Second)}
				var workers sync.WaitGroup
				for i, work := range []func(*rand.Rand){run.injectFaults, run.writeKeys, run.readKeys, run.readKeys, run.readKeys, run.readKeys} {
					workers.Go(func() { work(rand.New(rand.NewPCG(seed, uint64(i)))) })
				}
				workers.Wait()
				require.Greater(t, run.freshCount.Load(), int64(500))
			})
		})
	}
}

// Each transaction spans the shards, and the reads have every option and a floor for each path.
func TestSnapshotsMatchModelAcrossShards(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				slots := keyspace.AllSlots
				c := startCluster(t, []string{withoutBypass, ""}[seed%2]+"cache: {max_memory: 64KiB}\n", slots.GetPart(0, 3), slots.GetPart(1, 3), slots.GetPart(2, 3))
				run := &faultRun{testCluster: c, deadline: time.Now().Add(10 * time.Second)}
				var workers sync.WaitGroup
				for i, work := range []func(*rand.Rand){run.injectFaults, run.writeTransactions, run.readSnapshots, run.readSnapshots, run.readSnapshots, run.readSnapshots} {
					workers.Go(func() { work(rand.New(rand.NewPCG(seed, uint64(i)))) })
				}
				workers.Wait()
				require.Greater(t, run.freshCount.Load(), int64(200))
			})
		})
	}
}

type faultRun struct {
	*testCluster
	deadline              time.Time
	lastIndex, freshCount atomic.Int64
	// hasHashTags puts the keys of each table into two partitions, and leaves a third of them without a tag.
	hasHashTags bool
}

func (r *faultRun) drawKey(random *rand.Rand, tables ...string) string {
	table, id := tables[random.IntN(len(tables))], random.IntN(1+random.IntN(60))
	if r.hasHashTags && id%3 > 0 {
		return fmt.Sprintf("%s:{%d}%d", table, id%3, id)
	}
	return fmt.Sprint(table, ":", id)
}

func (r *faultRun) injectFaults(random *rand.Rand) {
	upstreams := slices.Concat(r.replicas, r.builders)
	lags := []time.Duration{0, 0, 30 * time.Millisecond, time.Second, 8 * time.Second}
	for ; time.Now().Before(r.deadline); time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond) {
		target := upstreams[random.IntN(len(upstreams))]
		switch random.IntN(7) {
		case 0:
			target.lag.Store(int64(lags[random.IntN(len(lags))]))
		case 1, 2:
			setLag(r.replicas, lags[random.IntN(len(lags))])
		case 3:
			target.replyDelay.Store(int64(time.Duration(random.IntN(60)) * time.Millisecond))
		case 4:
			isSkipped := random.IntN(3) == 0
			for _, u := range append(upstreams, r.sourceLog) {
				u.skipsLog.Store(isSkipped && random.IntN(4) > 0)
			}
		case 5:
			r.source.hasTokens.Store(random.IntN(3) > 0)
		case 6:
			r.sourceLog.lag.Store(int64(lags[random.IntN(len(lags)-1)]))
		}
	}
}

func (r *faultRun) writeKeys(random *rand.Rand) {
	for i := 0; time.Now().Before(r.deadline); i++ {
		value := fmt.Sprint(i, strings.Repeat("v", random.IntN(900)))
		if random.IntN(5) == 0 {
			value = ""
		}
		r.lastIndex.Store(int64(r.model.commitWrite(r.drawKey(random, "order", "price", "stock", "strict"), value)))
		time.Sleep(time.Duration(random.IntN(6000)) * time.Microsecond)
	}
}

func (r *faultRun) readKeys(random *rand.Rand) {
	var sessionFloor freshness.CommitIndex
	for ; time.Now().Before(r.deadline); time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond) {
		batch := &lookup.Batch{RequestHeader: lookup.RequestHeader{
			Reserve: time.Duration(random.IntN(2)) * 250 * time.Millisecond, Scope: lookup.Scope(random.IntN(3)),
		}}
		floor := []freshness.CommitIndex{0, 0, 0, 0, 0, sessionFloor, sessionFloor, freshness.CommitIndex(r.lastIndex.Load())}[random.IntN(8)]
		for range 1 + random.IntN(8) {
			batch.AddKey([]byte(r.drawKey(random, "order", "price", "stock", "strict", "card", "label", "copy")), floor)
		}
		for _, actual := range r.readBatch(random.IntN(len(r.caches)), batch) {
			sessionFloor = max(sessionFloor, actual.AsOf)
			if actual.status == freshness.StatusFresh {
				r.freshCount.Add(1)
			}
		}
	}
}

func (r *faultRun) writeTransactions(random *rand.Rand) {
	for i := 0; time.Now().Before(r.deadline); i++ {
		var writes []string
		for _, id := range random.Perm(30)[:6] {
			key, value := fmt.Sprint([]string{"order:", "price:", "stock:", "strict:"}[random.IntN(4)], id), ""
			if random.IntN(5) > 0 {
				value = fmt.Sprint(i, strings.Repeat("v", random.IntN(2000)))
			}
			writes = append(writes, key, value)
		}
		r.lastIndex.Store(int64(r.model.commitWrite(writes...)))
		time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
	}
}

func (r *faultRun) readSnapshots(random *rand.Rand) {
	floors := map[*config.Path]freshness.CommitIndex{}
	getPath := func(key []byte) *config.Path { return r.model.config.FindTable(keyspace.GetTable(key)).Path }
	drawDuration := func() time.Duration { return time.Duration([]int{0, 0, 0, 20, 300}[random.IntN(5)]) * time.Millisecond }
	for ; time.Now().Before(r.deadline); time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond) {
		batch := &lookup.Batch{RequestHeader: lookup.RequestHeader{
			Scope: lookup.Scope(random.IntN(3)), Budget: drawDuration(), Timeout: drawDuration(),
			RequiresFresh: random.IntN(4) == 0,
		}}
		for range 1 + random.IntN(16) {
			key := []byte(r.drawKey(random, "order", "price", "stock", "strict", "card", "label", "copy"))
			if random.IntN(100) == 0 {
				floors[getPath(key)] = freshness.CommitIndex(r.lastIndex.Load())
			}
			batch.AddKey(key, floors[getPath(key)])
		}
		for i, actual := range r.readBatch(random.IntN(len(r.caches)), batch) {
			assert.NotEqual(r.T, lookup.CodeInvalidFloor, actual.Code, actual.Reason)
			assert.LessOrEqual(r.T, actual.latency, lookup.MaxDuration+reviewInterval)
			path := getPath(batch.Items[i].Key)
			floors[path] = max(floors[path], actual.AsOf)
			if actual.status == freshness.StatusFresh {
				r.freshCount.Add(1)
			}
		}
		if random.IntN(4) == 0 {
			clear(floors)
		}
	}
}
