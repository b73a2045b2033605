package cache

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/store/hostmemory"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func listNumberedKeys(format string, keyCount int) []string {
	keys := make([]string, keyCount)
	for i := range keys {
		keys[i] = fmt.Sprintf(format, i)
	}
	return keys
}

// commitValues gives each key a JSON text of byteCount bytes, and waits until the replicas have it.
func (c *testCluster) commitValues(byteCount int, keys ...string) {
	value := `"` + strings.Repeat("v", byteCount-2) + `"`
	for _, key := range keys {
		c.model.commitWrite(key, value)
	}
	time.Sleep(100 * time.Millisecond)
}

// countOutcomes reads keys with the reply memory of the first cache, and returns their number by refusal code.
func (c *testCluster) countOutcomes(keys ...string) map[string]int {
	batch, counts := buildBatch(0, keys...), map[string]int{}
	batch.Arena.Memory.Budget = &c.caches[0].env.ReplyMemory
	for _, actual := range c.readBatch(0, batch) {
		if actual.State == lookup.StateAnswered {
			counts["answered"]++
		} else {
			counts[actual.Code.String()]++
		}
	}
	batch.Reset()
	synctest.Wait()
	require.Zero(c.T, c.caches[0].env.ReplyMemory.GetUsedBytes())
	return counts
}

func TestWaitingReadIsChargedForItsValues(t *testing.T) {
	const valueBytes = 1 << 20
	for _, table := range []string{"price", "card"} {
		t.Run(table, func(t *testing.T) {
			runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
				c.commitValues(valueBytes, "price:a")
				c.requireFresh(0, "price:a", 0)
				for _, replica := range c.replicas {
					replica.replyDelay.Store(int64(100 * time.Millisecond))
				}
				budget, done := &c.caches[0].env.ReplyMemory, make(chan struct{})
				batch := buildBatch(0, table+":a", table+":uncached")
				batch.Arena.Memory.Budget = budget
				c.caches[0].StartRead(batch, nil, func() { close(done) })
				c.caches[0].SendFills()
				require.Greater(t, budget.GetUsedBytes(), valueBytes/2)

				others := memory.Reservation{Budget: budget}
				others.Resize(2 * memory.MaxReplyBytes)
				refused := buildBatch(0, table+":a", table+":other")
				refused.Arena.Memory.Budget = budget
				require.Equal(t, lookup.CodeOverloaded, c.readBatch(0, refused)[0].Code)
				<-done
				require.True(t, batch.Items[0].Found, "the admitted read was refused: %s", batch.Items[0].Reason)
				synctest.Wait()
				others.Resize(0)
				batch.Reset()
				require.Zero(t, budget.GetUsedBytes())
			})
		})
	}
}

func TestResidentReadLeavesLargeComputationsPending(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		c.commitValues(2<<10, listNumberedKeys("price:%d", 1000)...)
		c.commitValues(1<<20, "price:large")
		for _, keys := range [][]string{listNumberedKeys("card:%d", 1000), {"card:large"}} {
			require.Equal(t, map[string]int{"answered": len(keys)}, c.countOutcomes(keys...))
			batch := buildBatch(0, keys...)
			require.False(t, c.caches[0].ReadResident(batch))
			require.LessOrEqual(t, batch.Arena.GetValueBytes(), maxInlineWorkBytes)
		}
		require.True(t, c.caches[0].ReadResident(buildBatch(0, listNumberedKeys("card:%d", 100)...)))
	})
}

func TestResidentReadLeavesCostlyRowsPending(t *testing.T) {
	runWithCluster(t, withoutBypass+withCostlyCard, 1, func(t *testing.T, c *testCluster) {
		for _, key := range listNumberedKeys("price:%d", 100) {
			c.model.commitWrite(key, `{"count":30}`)
		}
		index := c.model.commitWrite("price:large", `{"count":300}`)
		require.Equal(t, "13545000", string(c.requireFresh(0, "card:large", index).Value))
		for _, keys := range [][]string{listNumberedKeys("card:%d", 100), {"card:large"}} {
			require.Equal(t, map[string]int{"answered": len(keys)}, c.countOutcomes(keys...))
			require.False(t, c.caches[0].ReadResident(buildBatch(0, keys...)))
		}
		require.True(t, c.caches[0].ReadResident(buildBatch(0, "card:1")))
	})
}

func TestComputationEndsAtTheDeadline(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		c.commitValues(1<<20, "price:large")
		occupiedCount := int64(0)
		for c.caches[0].computations.TryAcquire(1) {
			occupiedCount++
		}
		c.requireFresh(0, "card:small", 0)
		actual := c.readKey(0, "card:large", 0)
		require.Equal(t, lookup.CodeDeadlineExceeded, actual.Code)
		require.Equal(t, lookup.MaxDuration, actual.latency)
		c.caches[0].computations.Release(occupiedCount)
		c.requireFresh(0, "card:large", 0)
	})
}

func TestOnlyComputedRowsCountAsValues(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		// A card without a price is absent, whatever the size of its stock.
		const rowCount = keyspace.MaxReadBytes>>20 + 10
		c.commitValues(1<<20, listNumberedKeys("stock:%d", rowCount)...)
		require.Equal(t, map[string]int{"answered": rowCount}, c.countOutcomes(listNumberedKeys("card:%d", rowCount)...))

		c.commitValues(1<<20-100, "price:large")
		keys := make([]string, keyspace.MaxBatchKeys)
		for i := range keys {
			keys[i] = "card:large"
		}
		require.Equal(t, map[string]int{"answered": 48, "too_large": len(keys) - 48}, c.countOutcomes(keys...))
	})
}

func TestInputsOfOneReadMayExceedTheKeyLimit(t *testing.T) {
	runWithCluster(t, withoutBypass, 2, func(t *testing.T, c *testCluster) {
		// The rows of label are computed from inputs of both shards while their builders lag.
		setLag(c.builders, time.Hour)
		c.commitValues(10, "price:1")
		time.Sleep(6 * time.Second)
		require.Equal(t, map[string]int{"answered": keyspace.MaxBatchKeys}, c.countOutcomes(listNumberedKeys("label:{a}%d", keyspace.MaxBatchKeys)...))

		setLag(c.replicas, time.Hour)
		time.Sleep(6 * time.Second)
		require.Equal(t, map[string]int{"answered": keyspace.MaxBatchKeys}, c.countOutcomes(listNumberedKeys("card:{a}%d", keyspace.MaxBatchKeys)...))
	})
}

func TestWindowsOfViewsShareOneLimit(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		// A window is truncated by chunkLength changes at a time, which is within the tolerance.
		const maxBytes = 10 << 20
		// No time passes below, so no stream and no trimming interferes.
		synctest.Wait()
		current := c.caches[0].layout.Load()
		current.store.maxWindowBytes = maxBytes
		applyChanges := func(d *dataset) (windowBytes int) {
			for range 12_000 {
				from := d.rows.GetPosition()
				changes := change.Batch(nil).AppendSet(from+1, fmt.Append(nil, d.view.Name, ":", from), make([]byte, 1000))
				require.NoError(t, d.rows.ApplySegment(change.Segment{From: from, Through: from + 1, Changes: changes}))
			}
			return d.getWindowBytes()
		}
		require.Len(t, current.datasets, 3)
		require.InDelta(t, maxBytes, applyChanges(current.datasets[1]), maxBytes/20)
		require.InDelta(t, maxBytes/2, applyChanges(current.datasets[2]), maxBytes/20)
		require.InDelta(t, maxBytes/2, applyChanges(current.datasets[1]), maxBytes/20)
	})
}

func TestCacheFitsIntoSmallHost(t *testing.T) {
	const hostBytes = 64 << 20
	placement := &topology.Map{Nodes: []topology.Node{testenv.NewNode("cache", topology.RoleCache)}}
	env := testenv.New(t, simnet.New(), placement, "cache", parseConfig(t, ""))
	env.HostBytes = hostBytes
	c, err := newCache(env, &fakeSource{model: &model{}})
	require.NoError(t, err)
	t.Cleanup(c.stopGoroutines)
	current, usedBytes := c.layout.Load(), 0
	value := make([]byte, 1000)
	for _, key := range listNumberedKeys("price:%d", hostBytes/len(value)) {
		hash := entrytable.ComputeHash([]byte(key))
		current.store.Table.Put(hash, []byte(key), &entrytable.Entry{Value: value, Found: true})
		for _, d := range current.datasets {
			from := d.rows.GetPosition()
			require.NoError(t, d.rows.ApplySegment(change.Segment{From: from, Through: from + 1,
				Changes: change.Batch(nil).AppendSet(from+1, []byte(key), value)}))
		}
	}
	for _, d := range current.datasets {
		usedBytes += d.getWindowBytes()
	}
	// The windows leave at least half of the spare memory for requests and replies.
	require.Less(t, usedBytes, (hostBytes-int(current.store.Table.GetStatistics().ResidentBytes))/2)
	require.Equal(t, minReplyBytes, env.ReplyMemory.GetMaxBytes())
	require.Equal(t, minInputBytes, env.InputMemory.GetMaxBytes())
	request := memory.InputReservation{Budget: &env.InputMemory}
	require.True(t, request.TryResize(minInputBytes))
	require.False(t, request.TryResize(minInputBytes+1))
}

func TestShareOfHostBoundsOnlySpareMemory(t *testing.T) {
	t.Setenv(hostmemory.ShareVariable, "1000000")
	placement := &topology.Map{Nodes: []topology.Node{testenv.NewNode("cache", topology.RoleCache)}}
	env, s := testenv.New(t, simnet.New(), placement, "cache", parseConfig(t, "")), &store{hostBytes: 64 << 30}
	require.EqualValues(t, 8<<30, s.divideMemory(env, 8<<30))
	require.EqualValues(t, minSpareBytes, s.spareBytes.Load())
	require.Equal(t, minReplyBytes, env.ReplyMemory.GetMaxBytes())
}

func TestWindowKeepsItsLimitWhileEntriesExceedTheShare(t *testing.T) {
	s := &store{hostBytes: 12 << 30}
	s.shareBytes.Store(minSpareBytes + 64<<20)
	s.spareBytes.Store(minSpareBytes)
	for residentBytes, expected := range map[int64]int64{
		0: minSpareBytes + 64<<20, 4 << 30: minSpareBytes, 12<<30 - 1000: 1000,
	} {
		require.EqualValues(t, expected, s.computeUnusedBytes(residentBytes), "residentBytes=%d", residentBytes)
	}
}
