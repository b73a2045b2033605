package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/betterfield/freshpath/internal/change"
	"github.com/betterfield/freshpath/internal/freshness"
)

// ScanPrefix is ScanRange over the keys that start with prefix.
func (s *Store) ScanPrefix(prefix []byte, visit func(key, value []byte, version freshness.CommitIndex) bool) error {
	return s.ScanRange(prefix, computePrefixEnd(prefix), visit)
}

// ScanRange passes the rows with start <= key < end to visit, in ascending order and at one index,
// until it returns false. A nil end is unbounded. key and value are valid during the call.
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
	iterator, err := g.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return s.failure.record(err)
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		var value []byte
		var version freshness.CommitIndex
		if value, version, err = decodeCurrentRow(iterator); err != nil || !visit(iterator.Key(), value, version) {
			break
		}
	}
	return s.failure.record(errors.Join(err, iterator.Close()))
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

// openIterator returns an unpositioned iterator, and the index of the state that it sees.
func (g *generation) openIterator() (*pebble.Iterator, freshness.CommitIndex, error) {
	position := g.getPosition()
	iterator, err := g.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, 0, err
	}
	// Pebble holds every change through position, but does not learn of segments without changes.
	_, storedPosition, err := seekRow(iterator, positionKey)
	if err != nil {
		return nil, 0, errors.Join(err, iterator.Close())
	}
	return iterator, max(position, storedPosition), nil
}

// readFlushedPosition returns the index of the state in Pebble's durable tables.
func (g *generation) readFlushedPosition() (freshness.CommitIndex, error) {
	iterator, err := g.db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err != nil {
		return 0, err
	}
	_, position, err := seekRow(iterator, positionKey)
	return position, errors.Join(err, iterator.Close())
}

func decodeCurrentRow(iterator *pebble.Iterator) (value []byte, version freshness.CommitIndex, err error) {
	stored, err := iterator.ValueAndErr()
	if err != nil {
		return nil, 0, err
	}
	return decodeRow(stored)
}
