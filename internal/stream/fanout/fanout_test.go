package fanout

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func newQueue(budget *Budget, tables ...string) *Queue {
	return &Queue{Budget: budget, Signals: make(chan struct{}, 1), Tables: tables}
}

func publishValue(t *testing.T, feed *Feed, key, value string) {
	from := feed.GetPosition()
	changes := change.Batch(nil).AppendSet(from+1, []byte(key), []byte(value))
	require.NoError(t, feed.ApplySegment(change.Segment{From: from, Through: from + 1, Changes: changes}))
}

// Two feeds advance independently, and the subscriber is slow enough for merges.
func TestQueueMatchesModel(t *testing.T) {
	random, budget := rand.New(rand.NewPCG(1, 2)), &Budget{MaxBytes: 1 << 30}
	feeds, queue := [2]*Feed{NewFeed(nil, nil), NewFeed(nil, nil)}, newQueue(budget)
	feeds[0].Subscribe(queue, []Selector{{Key: []byte("t0:1"), IsPrefix: true}})
	feeds[1].Subscribe(queue, []Selector{{Key: []byte("t1:1")}, {Key: []byte("t1:12"), Tag: 1}})
	// logs and states are indexed by commit index.
	logs, states := [2][]change.Batch{{nil}, {nil}}, []map[string]freshness.CommitIndex{{}}
	for index := freshness.CommitIndex(1); index <= 20_000; index++ {
		state := maps.Clone(states[index-1])
		for i := range logs {
			key := fmt.Sprintf("t%d:%d", i, random.IntN(20))
			logs[i] = append(logs[i], change.Batch(nil).AppendSet(index, []byte(key), make([]byte, 2000)))
			if strings.HasPrefix(key, "t0:1") || key == "t1:1" || key == "t1:12" {
				state[key] = index
			}
		}
		states = append(states, state)
	}
	actual, checkedCount := map[string]freshness.CommitIndex{}, 0
	for position := freshness.CommitIndex(0); position < 20_000; {
		for i, feed := range feeds {
			for range random.IntN(1 << random.IntN(10)) {
				if from := feed.GetPosition(); from < 20_000 {
					require.NoError(
						t,
						feed.ApplySegment(change.Segment{From: from, Through: from + 1, Changes: logs[i][from+1]}),
					)
				}
			}
		}
		position = min(feeds[0].GetPosition(), feeds[1].GetPosition())
		taken := queue.TakeEvents(position)
		require.False(t, taken.IsBroken)
		for _, event := range taken.Events {
			actual[string(event.Key)] = event.Index
		}
		if position >= taken.MergedThrough {
			require.Equal(t, states[position], actual, "position=%d", position)
			checkedCount++
		}
	}
	require.Greater(t, checkedCount, 20)
	require.Positive(t, budget.MergeCount.Load())
	require.Zero(t, budget.UsedBytes.Load())
}

func TestSlowQueueIsMergedAndThenBroken(t *testing.T) {
	for _, maxBytes := range []int64{1 << 20, 1 << 30} {
		budget, feed, value := &Budget{MaxBytes: maxBytes}, NewFeed(nil, nil), strings.Repeat("v", 10_000)
		slow, fast, selectors := newQueue(budget), newQueue(budget), []Selector{{Key: []byte("t:"), IsPrefix: true}}
		feed.Subscribe(slow, selectors)
		feed.Subscribe(fast, []Selector{{Key: []byte("u:1")}})
		for range 2000 {
			publishValue(t, feed, "t:hot", value)
		}
		require.False(t, slow.TakeEvents(0).IsBroken)
		for i := range 2000 {
			publishValue(t, feed, fmt.Sprint("t:", i), value)
			publishValue(t, feed, "u:1", "small")
			require.Len(t, fast.TakeEvents(feed.GetPosition()).Events, 1)
			require.LessOrEqual(t, budget.UsedBytes.Load(), min(maxBytes, maxQueueBytes))
		}
		require.True(t, slow.TakeEvents(0).IsBroken)
		require.Zero(t, budget.UsedBytes.Load())
		feed.Unsubscribe(slow, selectors)
		require.Empty(t, feed.prefixLengths)
	}
}

func TestGapAndStatusBreakQueues(t *testing.T) {
	budget, feed := &Budget{MaxBytes: 1 << 20}, NewFeed(nil, nil)
	own, other, view := newQueue(budget, "t"), newQueue(budget, "u"), newQueue(budget)
	for _, queue := range []*Queue{own, other, view} {
		feed.Subscribe(queue, nil)
	}
	publishValue(t, feed, string(keyspace.AppendTableStatusKey(nil, "t")), "")
	require.True(t, own.TakeEvents(1).IsBroken && view.TakeEvents(1).IsBroken)
	require.False(t, other.TakeEvents(1).IsBroken)
	reset, err := feed.BeginReset(9)
	require.NoError(t, err)
	require.NoError(t, reset.Commit())
	require.True(t, other.TakeEvents(9).IsBroken)
	require.Len(t, other.Signals, 1)
}
