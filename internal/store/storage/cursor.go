package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// cursor merges the tables and the memtables in key order, at one index. It pins both until its
// iterator is closed. Sort changes before the first read.
type cursor struct {
	iterator *pebble.Iterator
	changes  *sortedChanges
}

// openCursor returns the rows with start <= key < end. isSelected can exclude more of those in the memtables.
func (g *generation) openCursor(start, end []byte, isSelected func(change.Change) bool) (cursor, error) {
	state, index := g.acquireState()
	defer state.release()
	iterator, err := state.tables.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return cursor{}, err
	}
	iterator.First()
	return cursor{iterator: iterator, changes: newSortedChanges(state.memtables, index, func(next change.Change) bool {
		return bytes.Compare(next.Key, start) >= 0 && (end == nil || bytes.Compare(next.Key, end) < 0) && isSelected(next)
	})}, nil
}

func selectEveryChange(change.Change) bool { return true }

// peekKey returns the next key, or nil at the end and after an error of the iterator.
func (c cursor) peekKey() (key []byte, isInMemtable bool) {
	key = c.changes.peekKey()
	switch {
	case !c.iterator.Valid() && c.iterator.Error() != nil:
		return nil, false
	case c.iterator.Valid() && (key == nil || bytes.Compare(c.iterator.Key(), key) < 0):
		return c.iterator.Key(), false
	default:
		return key, key != nil
	}
}

// visitRow passes the row at peekKey to visit, unless it is deleted, and moves past it.
func (c cursor) visitRow(isInMemtable bool, visit func(key, value []byte, version freshness.CommitIndex)) error {
	if !isInMemtable {
		value, version, err := decodeCurrentRow(c.iterator)
		if err == nil {
			visit(c.iterator.Key(), value, version)
			c.iterator.Next()
		}
		return err
	}
	newest := c.changes.popChange()
	if newest.Kind == change.KindSet {
		visit(newest.Key, newest.Value, newest.Index)
	}
	if c.iterator.Valid() && bytes.Equal(c.iterator.Key(), newest.Key) {
		c.iterator.Next()
	}
	return nil
}

// visitAllRows passes the rows of a new cursor to visit until it returns false, and closes the cursor.
func (c cursor) visitAllRows(visit func(key, value []byte, version freshness.CommitIndex) bool) (err error) {
	c.changes.sortAllRuns()
	for needsMore := true; needsMore && err == nil; {
		key, isInMemtable := c.peekKey()
		if key == nil {
			break
		}
		err = c.visitRow(isInMemtable, func(key, value []byte, version freshness.CommitIndex) { needsMore = visit(key, value, version) })
	}
	return errors.Join(err, c.iterator.Close())
}

func decodeCurrentRow(iterator *pebble.Iterator) (value []byte, version freshness.CommitIndex, err error) {
	stored, err := iterator.ValueAndErr()
	if err != nil {
		return nil, 0, err
	}
	return decodeRow(stored)
}
