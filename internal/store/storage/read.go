package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// ScanPrefix is ScanRange over the keys that start with prefix.
func (s *Store) ScanPrefix(prefix []byte, visit func(key, value []byte, version freshness.CommitIndex) bool) error {
	return s.ScanRange(prefix, computePrefixEnd(prefix), visit)
}

// ScanRange passes the rows with start <= key < end to visit, in ascending order and at one index,
// until it returns false. A nil end is unbounded. key and value are valid during the call.
// Each call reads all changes that are not flushed yet, so it does not suit frequent use.
func (s *Store) ScanRange(start, end []byte, visit func(key, value []byte, version freshness.CommitIndex) bool) error {
	g, err := s.acquireGeneration()
	if err != nil {
		return err
	}
	defer g.release()
	if bytes.Compare(start, firstKey) < 0 {
		start = firstKey
	}
	if end != nil && bytes.Compare(start, end) >= 0 {
		return nil
	}
	rows, err := g.openCursor(start, end, selectEveryChange)
	if err != nil {
		return s.failure.record(err)
	}
	return s.failure.record(rows.visitAllRows(visit))
}

// computePrefixEnd returns the lowest key above all that start with prefix, or nil if there is none.
func computePrefixEnd(prefix []byte) []byte {
	for i, b := range slices.Backward(prefix) {
		if b < 0xff {
			return append(slices.Clone(prefix[:i]), b+1)
		}
	}
	return nil
}

// ReadChanges implements stream.Feed. A damaged record truncates the log for readers at or before it.
func (s *Store) ReadChanges(after freshness.CommitIndex, visit func(change.Segment) bool) error {
	g, err := s.acquireGeneration()
	if err != nil {
		return err
	}
	defer g.release()
	needsMore := true
	visitAndAdvance := func(segment change.Segment) bool {
		after, needsMore = segment.Through, visit(segment)
		return needsMore
	}
	for needsMore {
		if err := g.tail.ReadChanges(after, visitAndAdvance); !errors.Is(err, change.ErrTruncated) {
			return err
		}
		if err := g.log.readFile(after, visitAndAdvance); errors.Is(err, errInvalidRecord) {
			s.options.Logger.Warn("the change log is damaged; subscribers behind the damage need another upstream or a snapshot", "error", err)
			return fmt.Errorf("%w: %w", change.ErrTruncated, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
