package storage

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// readState is a fixed set of tables with the memtables that follow them.
type readState struct {
	// memtables are newest first. Only the first can still grow.
	memtables []*memtable
	// tables hides later flushes, whose rows can be above the index of a read in progress.
	tables         *pebble.Snapshot
	referenceCount atomic.Int64
}

// publishState makes Pebble's current tables and memtables the state of later reads. The memtables must
// hold every change that the tables lack, and the tables no later change.
func (g *generation) publishState(memtables ...*memtable) {
	state := &readState{memtables: memtables, tables: g.db.NewSnapshot()}
	state.referenceCount.Store(1)
	if previous := g.state.Swap(state); previous != nil {
		previous.release()
	}
}

// acquireState returns the current state, which the caller must release, and an index at which it can be read.
func (g *generation) acquireState() (*readState, freshness.CommitIndex) {
	for {
		state := g.state.Load()
		if count := state.referenceCount.Load(); count > 0 && state.referenceCount.CompareAndSwap(count, count+1) {
			return state, state.memtables[0].getPosition()
		}
	}
}

func (s *readState) release() {
	if s.referenceCount.Add(-1) == 0 {
		_ = s.tables.Close() // It returns no error.
	}
}

// appendValue appends the value of key at index to output. An absent key has version zero.
func (s *readState) appendValue(output, key []byte, index freshness.CommitIndex) (_ []byte, version freshness.CommitIndex, err error) {
	if value, version, isFound := s.findRecentValue(key, index); isFound {
		return append(output, value...), version, nil
	}
	return appendStoredValue(s.tables, output, key)
}

// findRecentValue returns the state of key at index, if a memtable has it.
func (s *readState) findRecentValue(key []byte, index freshness.CommitIndex) (value []byte, version freshness.CommitIndex, isFound bool) {
	for _, m := range s.memtables {
		if found, isFound := m.findChange(key, index); isFound && found.Kind == change.KindDelete {
			return nil, 0, true
		} else if isFound {
			return found.Value, found.Index, true
		}
	}
	return nil, 0, false
}

func appendStoredValue(tables pebble.Reader, output, key []byte) (_ []byte, version freshness.CommitIndex, err error) {
	stored, closer, err := tables.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return output, 0, nil
	} else if err != nil {
		return output, 0, err
	}
	value, version, err := decodeRow(stored)
	output = append(output, value...)
	return output, version, errors.Join(err, closer.Close())
}
