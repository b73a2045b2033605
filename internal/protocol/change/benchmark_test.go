package change

import (
	"fmt"
	"testing"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func BenchmarkAppendMatches(b *testing.B) {
	const changeCount = 1000
	var input, output Batch
	for i := range changeCount {
		input = input.AppendSet(freshness.CommitIndex(5_000_000+i), fmt.Appendf(nil, "price:{s%d}:sku%d", i%100, i), make([]byte, 60))
	}
	filter := Filter{Slots: keyspace.AllSlots.GetPart(0, 2)}
	for b.Loop() {
		output = filter.AppendMatches(output[:0], input, 0)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*changeCount), "ns/change")
}
