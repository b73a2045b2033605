package change

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// BenchmarkScan passes over 10,000 changes of three tables and 4,000 hash tags.
func BenchmarkScan(b *testing.B) {
	const changeCount = 10_000
	var batch Batch
	for i := range freshness.CommitIndex(changeCount) {
		key := fmt.Appendf(nil, "%s:{s%d}:sku%d", []string{"price", "stock", "order"}[rand.IntN(3)], rand.IntN(4000), i)
		batch = batch.AppendSet(5_000_000+i, key, make([]byte, 40+rand.IntN(60)))
	}
	b.Run("validate", func(b *testing.B) {
		for b.Loop() {
			_ = batch.Validate()
		}
	})
	tables, slots := []string{"order"}, keyspace.SlotRange{End: keyspace.SlotCount / 10}
	for name, filter := range map[string]Filter{
		"all": {Slots: keyspace.AllSlots}, "shard": {Slots: slots}, "table": {Slots: keyspace.AllSlots, Tables: tables},
		"partition": {Slots: keyspace.AllSlots, Tables: tables, Partition: Partition{Tables: tables, Slots: slots}},
	} {
		b.Run("filter="+name, func(b *testing.B) {
			for output := Batch(nil); b.Loop(); {
				output = filter.AppendMatches(output[:0], batch, 0)
			}
		})
	}
}
