package history

import (
	"context"
	"slices"
	"sync"
)

// valueID identifies a value of a key.
type valueID struct {
	keyHash  uint64
	checksum uint32
}

// resolveUnknownWrites gives a commit index to each write with an unknown outcome one of whose
// values was read. It costs an extra pass over the reads, and only if there is such a write.
func (c *checker) resolveUnknownWrites(ctx context.Context, transactions []*transaction) error {
	candidates := map[valueID][]*transaction{}
	for _, t := range transactions {
		for _, m := range t.mutations {
			if t.outcome == OutcomeUnknown && !m.isDelete {
				id := valueID{hashKey(m.key), m.checksum}
				candidates[id] = append(candidates[id], t)
			}
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	var mutex sync.Mutex
	usedIndexes := map[uint64]bool{}
	resolve := func(a *answer, writes []*transaction) {
		if _, isAcknowledged := slices.BinarySearch(c.order.indexes, a.version); isAcknowledged {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, t := range writes {
			if t.index == 0 && !usedIndexes[a.version] && a.version > c.order.findAcknowledgedBefore(t.start) {
				t.index, usedIndexes[a.version] = a.version, true
			}
		}
	}
	return c.forEachLane(ctx, func(f *file, laneIndex int) error {
		return f.scanLane(ctx, laneIndex, func(record *sessionRecord) {
			for i := range record.answers {
				if a := &record.answers[i]; a.isFound && record.scope != ScopeValues {
					if writes := candidates[valueID{a.keyHash, a.checksum}]; writes != nil {
						resolve(a, writes)
					}
				}
			}
		})
	})
}

// isApplied reports whether t is known to have committed.
func (t *transaction) isApplied() bool { return t.outcome == OutcomeCommitted || t.index != 0 }

// isUnresolved reports whether t may have committed, at an index that nothing reveals.
func (t *transaction) isUnresolved() bool { return t.outcome == OutcomeUnknown && t.index == 0 }
