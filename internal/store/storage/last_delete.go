package storage

import (
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// deleteIndex holds the index of the last delete in each slot. It is updated before the delete can be read.
type deleteIndex [keyspace.SlotCount]atomic.Uint64

// newDeleteIndex assumes a delete in every slot at position, because earlier ones leave no trace.
func newDeleteIndex(position freshness.CommitIndex) *deleteIndex {
	x := new(deleteIndex)
	for slot := range x {
		x[slot].Store(uint64(position))
	}
	return x
}

func (x *deleteIndex) recordDeletes(changes change.Batch) {
	for next := range changes.All() {
		if next.Kind == change.KindDelete {
			x[next.Slot].Store(uint64(next.Index))
		}
	}
}

// GetLastDelete returns an index at or after the last delete of key that a finished read has seen.
func (s *Store) GetLastDelete(key []byte) freshness.CommitIndex {
	g, err := s.acquireGeneration()
	if err != nil {
		return freshness.MaxCommitIndex
	}
	defer g.release()
	return freshness.CommitIndex(g.deletes[keyspace.ComputeSlot(key)].Load())
}
