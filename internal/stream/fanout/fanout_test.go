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
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
)

func newQueue(budget *Budget, tables ...string) *Queue {
	return &Queue{Budget: budget, Signals: make(chan struct{}, 1), Tables: tables}
}

func newBudget(maxBytes int64) *Budget {
	budget := &Budget{}
	budget.MaxBytes.Store(maxBytes)
	return budget
}

func takeEvents(queue *Queue, position freshness.CommitIndex) Delivery {
	taken := queue.TakeEvents(position)
	queue.Budget.UsedBytes.Add(-int64(taken.ByteCount))
	return taken
}

func publishValue(t *testing.T, feed *Feed, key, value string) {
	from := feed.GetPosition()
	changes := change.Batch(nil).AppendSet(from+1, []byte(key), []byte(value))
	require.NoError(t, feed.ApplySegment(change.Segment{From: from, Through: from + 1, Changes: changes}))
	require.Equal(t, from+1, feed.WaitForDispatch(from+1))
}

// Two feeds advance independently, and the subscriber is slow enough for merges.
func TestQueueMatchesModel(t *testing.T) {
	random, budget := rand.New(rand.NewPCG(1, 2)), newBudget(1<<30)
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
					feed.WaitForDispatch(from + 1)
				}
			}
		}
		position = min(feeds[0].GetPosition(), feeds[1].GetPosition())
		taken := takeEvents(queue, position)
		require.False(t, taken.IsBroken)
		for _, event := range taken.Events {
			actual[string(event.Key)] = event.Index
		}
		require.Equal(t, states[taken.Through], actual, "position=%d through=%d", position, taken.Through)
		if taken.Through == position {
			checkedCount++
		}
	}
	require.Greater(t, checkedCount, 20)
	require.Positive(t, budget.MergeCount.Load())
	require.Zero(t, budget.UsedBytes.Load())
}

func TestSlowQueueIsMergedAndThenBroken(t *testing.T) {
	for _, maxBytes := range []int64{1 << 20, 1 << 30} {
		budget, feed, value := newBudget(maxBytes), NewFeed(nil, nil), strings.Repeat("v", 10_000)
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
			require.Len(t, takeEvents(fast, feed.GetPosition()).Events, 1)
			require.LessOrEqual(t, budget.UsedBytes.Load(), min(maxBytes, maxQueueBytes))
		}
		require.True(t, slow.TakeEvents(0).IsBroken)
		require.Zero(t, budget.UsedBytes.Load())
		feed.Unsubscribe(slow, selectors)
		require.Empty(t, feed.prefixLengths)
	}
}

func TestQueueFollowsLaggingFeed(t *testing.T) {
	const lagCount = 2000
	// The events within the lag take twice maxQueueBytes.
	value := strings.Repeat("v", 2*maxQueueBytes/lagCount)
	fast, slow, queue := NewFeed(nil, nil), NewFeed(nil, nil), newQueue(newBudget(1<<30))
	fast.Subscribe(queue, []Selector{{Key: []byte("t:"), IsPrefix: true}})
	slow.Subscribe(queue, nil)
	for i := range 5 * lagCount {
		if publishValue(t, fast, fmt.Sprint("t:", i%10), value); i < lagCount {
			continue
		}
		publishValue(t, slow, "u:1", "")
		taken := takeEvents(queue, slow.GetPosition())
		require.False(t, taken.IsBroken)
		require.LessOrEqual(t, slow.GetPosition()-taken.Through, freshness.CommitIndex(2*lagCount/keptStateCount))
	}
}

func TestStreamDoesNotWaitForSubscribers(t *testing.T) {
	feed, queue := NewFeed(nil, nil), newQueue(newBudget(1<<30))
	feed.Subscribe(queue, []Selector{{Key: []byte("t:1")}})
	queue.mutex.Lock()
	const segmentCount, valueBytes = 100, maxBacklogBytes / 10
	for index := freshness.CommitIndex(1); index <= segmentCount; index++ {
		changes := change.Batch(nil).AppendSet(index, []byte("t:1"), make([]byte, valueBytes))
		require.NoError(t, feed.ApplySegment(change.Segment{From: index - 1, Through: index, Changes: changes}))
	}
	feed.backlogMutex.Lock()
	require.True(t, feed.backlog == nil || feed.backlog.byteCount < maxBacklogBytes+2*valueBytes)
	feed.backlogMutex.Unlock()
	queue.mutex.Unlock()
	require.EqualValues(t, segmentCount, feed.WaitForDispatch(segmentCount))
	require.True(t, queue.IsBroken())
}

func publishStatus(t *testing.T, feed *Feed, table string, status tablestatus.Status) {
	publishValue(t, feed, string(keyspace.AppendTableStatusKey(nil, table)), string(status.Encode()))
}

func TestGapAndStatusBreakQueues(t *testing.T) {
	budget, feed := newBudget(1<<20), NewFeed(nil, nil)
	own, other, view := newQueue(budget, "t"), newQueue(budget, "u"), newQueue(budget, "u")
	view.Views = []string{"v"}
	for _, queue := range []*Queue{own, other, view} {
		feed.Subscribe(queue, nil)
	}
	publishStatus(t, feed, "t", tablestatus.Status{BlockedViews: keyspace.NewViewSet("w")})
	require.True(t, own.TakeEvents(1).IsBroken)
	require.False(t, view.TakeEvents(1).IsBroken)
	publishStatus(t, feed, "t", tablestatus.Status{BlockedViews: keyspace.NewViewSet("v")})
	require.True(t, view.TakeEvents(2).IsBroken)
	require.False(t, other.TakeEvents(2).IsBroken)
	reset, err := feed.BeginReset(9)
	require.NoError(t, err)
	require.NoError(t, reset.Commit())
	require.True(t, other.TakeEvents(feed.WaitForDispatch(9)).IsBroken)
	require.Len(t, other.Signals, 1)
}

func TestRepeatedStagingStatusBreaksNoQueue(t *testing.T) {
	budget, feed, staging := newBudget(1<<20), NewFeed(nil, nil), tablestatus.Status{IsStaging: true}
	breaksQueue := func(status tablestatus.Status) bool {
		queue := newQueue(budget, "t")
		feed.Subscribe(queue, nil)
		defer feed.Unsubscribe(queue, nil)
		publishStatus(t, feed, "t", status)
		return queue.IsBroken()
	}
	require.True(t, breaksQueue(staging))
	publishValue(t, feed, "t:1", "")
	require.False(t, breaksQueue(staging))
	publishStatus(t, feed, "t", tablestatus.Status{SwitchIndex: 4})
	require.True(t, breaksQueue(staging))
}
