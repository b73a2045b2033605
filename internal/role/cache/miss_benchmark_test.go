package cache

import (
	"math/rand/v2"
	"testing"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/store/entrytable"
)

// BenchmarkWriterLock measures the work under store.mutex in the proportions of the Betterfield mix: for
// each 48 keys that are leased and filled, the stream applies 32 changes. ns/op is for one key or change.
// The cache holds a quarter of the keys, and the keys are uniform, so most fills evict.
func BenchmarkWriterLock(b *testing.B) {
	const keyCount, fillCount, changeCount, traceLength = 4_000_000, 48, 32, 1 << 22
	s := newFillScript(b)
	var err error
	if s.store.table, err = entrytable.New(keyCount / 4 * 160); err != nil {
		b.Fatal(err)
	}
	var trace []byte
	random, value := rand.New(rand.NewPCG(1, 1)), make([]byte, 100)
	for range traceLength {
		trace = appendBenchmarkKey(trace, random.IntN(keyCount))
	}
	position := 0
	takeKey := func() []byte {
		position = (position + 1) % traceLength
		return trace[position*benchmarkKeyBytes:][:benchmarkKeyBytes]
	}
	queue := &s.queues[fetchFill]
	queue.maxWorkerCount = -1
	batch := &lookup.Batch{Items: make([]lookup.Item, fillCount)}
	tasks, requests, changes := make([]keyTask, fillCount), make([]leaseRequest, fillCount), change.Batch{}
	runRound := func() {
		for i := range batch.Items {
			item := &batch.Items[i]
			item.Key, item.Answer = takeKey(), lookup.Answer{State: lookup.StateAnswered, Found: true, Value: value, Version: 1, AsOf: s.position}
			tasks[i] = keyTask{item: item, hash: entrytable.ComputeHash(item.Key)}
			requests[i] = leaseRequest{task: &tasks[i], dataset: s.dataset}
		}
		s.store.acquireLeases(requests)
		changes = changes[:0]
		for i := range freshness.CommitIndex(changeCount) {
			changes = changes.Append(change.Change{Index: s.position + 1 + i, Key: takeKey(), Value: value})
		}
		_ = s.ApplySegment(change.Segment{From: s.position, Through: s.position + changeCount, Changes: changes})
		s.completeCall(queue, queue.takeCall(), batch)
	}
	for range keyCount / 2 / fillCount {
		runRound()
	}
	b.ResetTimer()
	for done := 0; done < b.N; done += fillCount + changeCount {
		runRound()
	}
}
