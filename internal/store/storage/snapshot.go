package storage

import (
	"cmp"
	"io"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
)

// maxScannedRowCount bounds the time of one snapshot read, so that a selective filter does not look
// like a silent upstream.
const maxScannedRowCount = 1 << 17

// snapshot is a change.Snapshot.
type snapshot struct {
	cursor
	generation *generation
	filter     change.Filter
	index      freshness.CommitIndex
	// lock guards cursor and closeCause. It is a channel because its holder waits for the disk.
	lock       chan struct{}
	closeCause error
}

// OpenSnapshot implements stream.Feed. A read of the snapshot can return no rows before io.EOF. It
// fails with ErrClosed once a reset has replaced the content, or the Store is closed, and with
// scratch.ErrQuotaExceeded once the disk has no space for the obsolete tables that it keeps.
func (s *Store) OpenSnapshot(filter change.Filter) (change.Snapshot, error) {
	if filter.ResolvesRows {
		return tablestatus.OpenResolvedSnapshot(s, filter)
	}
	g, err := s.acquireGeneration()
	if err != nil {
		return nil, err
	}
	defer g.release()
	rows, err := g.openCursor(firstKey, nil, func(next change.Change) bool { return filter.Matches(&next) })
	if err != nil {
		return nil, s.failure.record(err)
	}
	opened := &snapshot{cursor: rows, generation: g, filter: filter, index: rows.changes.index, lock: make(chan struct{}, 1)}
	g.snapshots.addSnapshot(opened)
	return opened, nil
}

func (s *snapshot) GetIndex() freshness.CommitIndex { return s.index }

func (s *snapshot) ReadRows(maxBytes int) (change.Batch, error) {
	g := s.generation
	if !g.acquire() {
		return nil, cmp.Or(g.failure.getCause(), ErrClosed)
	}
	defer g.release()
	s.lock <- struct{}{}
	defer func() { <-s.lock }()
	if s.closeCause != nil {
		return nil, s.closeCause
	}
	if s.changes.sortNextRun() {
		return nil, nil
	}
	rows, err := s.scanRows(max(maxBytes, 1))
	if err := g.failure.record(cmp.Or(err, s.iterator.Error())); err != nil {
		return nil, err
	}
	if key, _ := s.peekKey(); len(rows) == 0 && key == nil {
		return nil, io.EOF
	}
	return rows, nil
}

func (s *snapshot) scanRows(maxBytes int) (rows change.Batch, err error) {
	for scannedCount := 0; err == nil && len(rows) < maxBytes && scannedCount < maxScannedRowCount; scannedCount++ {
		key, isInMemtable := s.peekKey()
		if key == nil {
			break
		}
		slot := keyspace.ComputeSlot(key)
		if !isInMemtable && !s.filter.Matches(&change.Change{Key: key, Slot: slot}) {
			s.skipRow(key)
			continue
		}
		err = s.visitRow(isInMemtable, func(key, value []byte, version freshness.CommitIndex) {
			rows = rows.Append(change.Change{Index: version, Slot: slot, Key: key, Value: value})
		})
	}
	return rows, err
}

// skipRow moves the iterator past key, and past its neighbors too if the filter excludes them all.
func (s *snapshot) skipRow(key []byte) {
	_, isStatus := keyspace.CutTableStatusKey(key)
	switch table := keyspace.GetTable(key); {
	case keyspace.IsPrivate(key):
		s.iterator.SeekGE(computePrefixEnd(key[:1]))
	case table != nil && !isStatus && len(s.filter.Tables) > 0 && !slices.Contains(s.filter.Tables, string(table)):
		s.iterator.SeekGE(computePrefixEnd(key[:len(table)+1]))
	default:
		s.iterator.Next()
	}
}

func (s *snapshot) Close() error {
	if !s.generation.acquire() {
		return nil
	}
	defer s.generation.release()
	return s.closeCursor(ErrClosed)
}

// closeCursor releases the tables and the memtables. Later reads return the first cause.
func (s *snapshot) closeCursor(cause error) error {
	s.lock <- struct{}{}
	defer func() { <-s.lock }()
	if s.closeCause != nil {
		return nil
	}
	iterator := s.iterator
	s.cursor, s.closeCause = cursor{}, cause
	s.generation.snapshots.removeSnapshot(s)
	return iterator.Close()
}
