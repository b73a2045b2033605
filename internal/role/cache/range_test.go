package cache

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/replication/serving"
)

// listKeys returns the keys within bounds that the model has ever had, in their order.
func (m *model) listKeys(bounds keyspace.Bounds) (keys [][]byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key := range m.rows {
		if key >= string(bounds.Lower) && key < string(bounds.Upper) {
			keys = append(keys, []byte(key))
		}
	}
	slices.SortFunc(keys, (&lookup.Range{IsReverse: bounds.IsReverse}).CompareKeys)
	return keys
}

func (m *model) computePage(prefix []byte, selected *lookup.Range, index freshness.CommitIndex) lookup.Page {
	var page lookup.PageBuilder
	page.Reset(selected)
	for _, key := range m.listKeys(selected.ComputeBounds(prefix)) {
		if row := m.readRow(key, index); row.index != 0 && !page.AddRow(key[len(prefix):], []byte(row.value), row.index) {
			break
		}
	}
	return page.GetPage()
}

func (u *fakeUpstream) ScanOrdered(
	bounds keyspace.Bounds, otherKeys [][]byte, visit func(key, value []byte, version freshness.CommitIndex) bool,
) (freshness.CommitIndex, error) {
	index, needsMore := u.tracker.Load().Position, true
	keys := slices.Concat(otherKeys, u.model.listKeys(bounds))
	return u.readRowsAt(index, keys, func(i int, value []byte, version freshness.CommitIndex) {
		needsMore = needsMore && visit(keys[i], value, version)
	}), nil
}

// readPage is the fakeSource's end of a range read.
func (s *fakeSource) readPage(ctx context.Context, batch *lookup.Batch) {
	watermark := s.model.issueWatermark(0)
	member := &fakeUpstream{model: s.model, tracker: freshness.NewTracker(1)}
	member.tracker.Advance(watermark.Index, watermark)
	reader := serving.Reader{
		Clock: s.model.clock, FindDataset: func([]byte) (serving.Dataset, error) { return member, nil },
	}
	s.keyCount.Add(int64(batch.Range.Limit))
	reader.ReadPending(ctx, batch)
}

type pageOutcome struct {
	outcome
	suffixes []string
	hasMore  bool
}

// readPage checks an answered page against the model, at both ends of its interval. It is safe on any goroutine.
func (c *testCluster) readPage(
	cacheIndex int, prefix string, selected lookup.Range, floor freshness.CommitIndex,
) (actual pageOutcome) {
	batch := &lookup.Batch{RequestHeader: lookup.RequestHeader{Range: selected}}
	batch.AddKey([]byte(prefix), floor)
	lookup.Read(c.T.Context(), c.caches[cacheIndex], batch)
	item, page := &batch.Items[0], lookup.Page(batch.Items[0].Value)
	actual.Answer, actual.hasMore = item.Answer, page.HasMore()
	actual.status, _ = item.Classify(c.model.clock.Now(), 0)
	if assert.NotEqual(c.T, lookup.StatePending, item.State); item.State != lookup.StateAnswered {
		return actual
	}
	for row := range page.IterateRows {
		actual.suffixes = append(actual.suffixes, string(row.Suffix))
	}
	for _, index := range []freshness.CommitIndex{item.ValidFrom, item.AsOf, item.ValidThrough} {
		assert.Equal(c.T, string(c.model.computePage(item.Key, &selected, index)), string(page),
			"prefix=%s range=%+v index=%d as_of=%d", prefix, selected, index, item.AsOf)
	}
	// The model checks the interval, the floor and the age of an absent key.
	stamp := *item
	stamp.Key, stamp.Value, stamp.Found, stamp.Version = []byte("order:none"), nil, false, 0
	assert.NoError(c.T, c.model.checkAnswer(&stamp))
	return actual
}

func (c *testCluster) requireFreshPage(prefix string, selected lookup.Range, floor freshness.CommitIndex) pageOutcome {
	c.T.Helper()
	actual := c.readPage(0, prefix, selected, floor)
	require.Equal(c.T, freshness.StatusFresh, actual.status, actual.Reason)
	return actual
}

// writeRange commits the keys from start up to end. An empty value deletes them.
func (c *testCluster) writeRange(prefix string, start, end int, value string) freshness.CommitIndex {
	var writes []string
	for id := start; id < end; id++ {
		writes = append(writes, fmt.Sprintf("%s%05d", prefix, id), value)
	}
	return c.model.commitWrite(writes...)
}

func TestHotPagesNeedNoFill(t *testing.T) {
	for _, prefix := range []string{"order:{u1}:", "copy:{u1}:"} {
		runWithCluster(t, withOrderedCopy, 1, func(t *testing.T, c *testCluster) {
			countFills := func() int64 {
				return c.countReplicaReads() + c.builders[0].readKeyCount.Load() + c.builders[1].readKeyCount.Load()
			}
			index := c.writeRange("order:{u1}:", 0, 2000, "1")
			for range 100 {
				c.requireFreshPage(prefix, lookup.Range{Limit: 24}, index)
				time.Sleep(planInterval / 10)
			}
			fillCount := countFills()
			index = c.writeRange("order:{u1}:", 1990, 1999, "")
			actual := c.requireFreshPage(prefix, lookup.Range{Limit: 2, IsReverse: true}, index)
			require.Equal(t, []string{"01999", "01989"}, actual.suffixes)
			require.Equal(t, fillCount, countFills())
		})
	}
}

func TestPartitionOfKeysGetsAnOrderWithoutTransfer(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.completePartitions()
		c.requireFreshPage("price:{s1}:", lookup.Range{Limit: 5}, 0)
		time.Sleep(2 * planInterval)
		readCount := c.countReplicaReads()
		require.Equal(t, []string{"", "0", "1"}, c.requireFreshPage("price:{s1}:1", lookup.Range{Limit: 3}, 0).suffixes)
		require.Equal(t, readCount, c.countReplicaReads())
		require.EqualValues(t, 2, c.caches[0].layout.Load().store.GetStatistics().PartitionCount)
	})
}

func TestPageIsPatchedWhileEveryReplicaLags(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.writeRange("strict:{u1}:", 0, 3000, "1")
		time.Sleep(time.Second)
		setLag(c.replicas, time.Minute)
		c.writeRange("strict:{u1}:", 1, 2990, "")
		index := c.writeRange("strict:{u1}:", 2998, 3002, "2")
		time.Sleep(10 * time.Second)
		first := c.requireFreshPage("strict:{u1}:", lookup.Range{Limit: 3}, index)
		require.Equal(t, []string{"00000", "02990", "02991"}, first.suffixes)
		last := c.requireFreshPage("strict:{u1}:", lookup.Range{Limit: 1, Start: "02990", HasStart: true, IsReverse: true}, 0)
		require.False(t, last.hasMore)
		require.Less(t, c.countReplicaReads(), int64(30))
		require.Zero(t, c.source.keyCount.Load())
	})
}

func TestPageOfLargeRowsEndsAtItsByteLimit(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		index := c.writeRange("order:{u1}:", 0, 5, strings.Repeat("v", 1500<<10))
		actual := c.requireFreshPage("order:{u1}:", lookup.Range{Limit: 100}, index)
		require.Len(t, actual.suffixes, 3)
		require.True(t, actual.hasMore)
	})
}

func TestPolicyAppliesToPages(t *testing.T) {
	runWithCluster(t, withoutBypass+withOrderedCopy, 1, func(t *testing.T, c *testCluster) {
		c.model.commitWrite("order:{u1}:1", "1", "stock:{u1}:1", "1", "strict:{u1}:1", "1")
		time.Sleep(time.Second)
		setLag(slices.Concat(c.replicas, c.builders, []*fakeUpstream{c.sourceLog}), time.Minute)
		time.Sleep(6 * time.Second)
		c.model.commitWrite("order:{u1}:2", "2")
		selected := lookup.Range{Limit: 10}
		require.Len(t, c.requireFreshPage("order:{u1}:", selected, 0).suffixes, 2)
		require.EqualValues(t, selected.Limit, c.source.keyCount.Load())
		require.Equal(t, freshness.StatusDegraded, c.readPage(0, "stock:{u1}:", selected, 0).status)
		for _, prefix := range []string{"strict:{u1}:", "copy:{u1}:"} {
			require.Equal(t, lookup.CodeBudgetExceeded, c.readPage(0, prefix, selected, 0).Code, prefix)
		}
	})
}

func TestInvalidRangeNamesItsCause(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		for prefix, expected := range map[string]string{
			"order:": "hash tag", "order:{u1": "hash tag", "card:{s1}:": "order_by", "none:{a}": "table",
		} {
			actual := c.readPage(0, prefix, lookup.Range{Limit: 1}, 0)
			require.Equal(t, lookup.StateInvalid, actual.State, prefix)
			require.Contains(t, actual.Reason, expected)
		}
		require.Contains(t, c.readPage(0, "order:{u1}", lookup.Range{Limit: lookup.MaxPageRows + 1}, 0).Reason, "limit=1001")
	})
}

func TestPagesMatchModelUnderFaults(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				maxMemory := []string{"64KiB", "4MiB"}[seed/2%2]
				settings := []string{withoutBypass, ""}[seed%2] + "cache: {max_memory: " + maxMemory + "}\n"
				c := startCluster(t, settings+withOrderedCopy, keyspace.AllSlots.GetPart(0, 2), keyspace.AllSlots.GetPart(1, 2))
				run := &faultRun{testCluster: c, deadline: time.Now().Add(10 * time.Second)}
				var workers sync.WaitGroup
				for i, work := range []func(*rand.Rand){run.injectFaults, run.moveRows, run.readPages, run.readPages} {
					workers.Go(func() { work(rand.New(rand.NewPCG(seed, uint64(i)))) })
				}
				workers.Wait()
				require.Greater(t, run.freshCount.Load(), int64(100))
			})
		})
	}
}

func drawPrefix(random *rand.Rand, tables ...string) string {
	return fmt.Sprintf("%s:{%d}", tables[random.IntN(len(tables))], random.IntN(1+random.IntN(4)))
}

// moveRows inserts and deletes several rows of a partition in each transaction.
func (r *faultRun) moveRows(random *rand.Rand) {
	for i := 0; time.Now().Before(r.deadline); i++ {
		var writes []string
		prefix, deleteShare := drawPrefix(random, "order", "stock", "strict"), random.IntN(4)
		for _, id := range random.Perm(40)[:1+random.IntN(12)] {
			value := ""
			if random.IntN(3) >= deleteShare {
				value = fmt.Sprint(i, strings.Repeat("v", random.IntN(100)))
			}
			writes = append(writes, fmt.Sprint(prefix, id), value)
		}
		r.lastIndex.Store(int64(r.model.commitWrite(writes...)))
		time.Sleep(time.Duration(random.IntN(15)) * time.Millisecond)
	}
}

func (r *faultRun) readPages(random *rand.Rand) {
	for ; time.Now().Before(r.deadline); time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond) {
		prefix := drawPrefix(random, "order", "stock", "strict", "copy") + []string{"", "", "1"}[random.IntN(3)]
		selected := lookup.Range{Limit: 1 + random.IntN(12), IsReverse: random.IntN(2) == 0}
		if selected.HasStart = random.IntN(2) == 0; selected.HasStart {
			selected.Start = fmt.Sprint(random.IntN(40))[random.IntN(2):]
		}
		floor := freshness.CommitIndex(r.lastIndex.Load()) * freshness.CommitIndex(random.IntN(8)/7)
		if r.readPage(random.IntN(len(r.caches)), prefix, selected, floor).status == freshness.StatusFresh {
			r.freshCount.Add(1)
		}
	}
}

func TestPagesAfterLargeDeleteFetchItsRowsOnce(t *testing.T) {
	for _, isReverse := range []bool{false, true} {
		runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
			// The deleted values exceed keyspace.MaxReadBytes.
			const prefix, rowCount = "strict:{u1}:", 1000
			c.writeRange(prefix, 0, rowCount, strings.Repeat("v", 64<<10))
			time.Sleep(time.Second)
			setLag(c.replicas, time.Minute)
			c.writeRange(prefix, 5, 500, "")
			c.writeRange(prefix, 501, rowCount-5, "")
			c.writeRange(prefix, 0, 4, "")
			index := c.writeRange(prefix, rowCount-4, rowCount, "")
			time.Sleep(10 * time.Second)
			selected := lookup.Range{Limit: 3, IsReverse: isReverse}
			require.ElementsMatch(t, []string{"00004", "00500", "00995"}, c.requireFreshPage(prefix, selected, index).suffixes)
			for _, value := range []string{"2", "", "3"} {
				c.writeRange(prefix, 500, 501, value)
				index = c.writeRange(prefix, 700, 701, value)
				readCount := c.countReplicaReads()
				c.requireFreshPage(prefix, selected, index)
				require.LessOrEqual(t, c.countReplicaReads()-readCount, int64(4))
			}
			require.Zero(t, c.source.keyCount.Load())
		})
	}
}

func TestPageDoesNotCopyRowsAddedToSharedPart(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		const prefix, rowCount, valueBytes = "strict:{u1}:", 1000, 32 << 10
		selected := lookup.Range{Limit: 2}
		c.writeRange(prefix, 0, rowCount, "1")
		time.Sleep(time.Second)
		setLag(c.replicas, time.Minute)
		require.Empty(t, c.requireFreshPage(prefix, selected, c.writeRange(prefix, 0, rowCount, "")).suffixes)
		index := c.writeRange(prefix, 100, rowCount, strings.Repeat("v", valueBytes))
		time.Sleep(10 * time.Second)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.Equal(t, []string{"00100", "00101"}, c.requireFreshPage(prefix, selected, index).suffixes)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(rowCount*valueBytes/4))
		require.Len(t, c.requireFreshPage(prefix, lookup.Range{Limit: 50}, index).suffixes, 50)
	})
}
