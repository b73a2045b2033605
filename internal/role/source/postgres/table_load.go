package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/store/sorter"
	"github.com/betterfield/freshpath/internal/store/storage"
)

func (c *Connector) newSorter() *sorter.Sorter {
	return sorter.New(c.env.FileSystem, c.env.DataDirectory)
}

// loadTable emits the rows of a backlog if this connector knows them, and otherwise those that differ from the
// database.
func (l *loader) loadTable(ctx context.Context) error {
	sorted := l.newSorter()
	defer sorted.DiscardRows()
	patches := l.newPatchWriter(patchDeltas)
	if l.table.Mapping == "" {
		patches.kind = patchRows
	}
	isKnown, err := l.sortBacklog(ctx, sorted, patches)
	if isKnown && err == nil {
		err = l.ReadInBulk(func(readRow storage.RowReader) error { return emitRows(ctx, sorted, readRow, patches) })
		if err == nil {
			err = l.deleteLeafEntries(ctx, patches)
		}
	} else if err == nil {
		sorted.DiscardRows()
		if err = l.sortTable(ctx, sorted); err == nil {
			err = l.emitDifferences(ctx, sorted, patches)
		}
	}
	if err == nil {
		err = patches.flushRows(ctx)
	}
	if err != nil || l.table.Shape == nil {
		return err
	}
	// A row that cannot be read refuses only its key.
	if err := l.repairRows(ctx); !isStatementError(err) {
		return err
	}
	return nil
}

// sortBacklog reports whether it has added every change of the table's backlog to sorted.
func (l *loader) sortBacklog(ctx context.Context, sorted *sorter.Sorter, patches *patchWriter) (isKnown bool, err error) {
	writer := sorted.NewWriter()
	addRow := func(key, value []byte) error { return cmp.Or(writer.AddRow(key, value), patches.sendIfDue(ctx)) }
	if log := l.table.takeBacklogLog(); log != nil {
		defer log.closeSpool()
		err = log.visitEntries(addRow)
	} else if removedOIDs := l.table.start.Backlog.Leaves; removedOIDs != nil {
		err = visitRemovedKeys(l.Store, l.table, removedOIDs, func(key []byte) error {
			if keyspace.IsPrivate(key) {
				return nil
			}
			return addRow(key, nil)
		})
	} else if l.table.start.Backlog.AddedLeaves != nil {
		err = l.sortTable(ctx, sorted)
	} else {
		return false, nil
	}
	if errors.Is(err, errKeyInDefaultLeaf) {
		return false, nil
	}
	return true, cmp.Or(err, writer.FlushRows())
}

// deleteLeafEntries must follow the deletes of the rows of a backlog's leaves, which another attempt finds by them.
func (l *loader) deleteLeafEntries(ctx context.Context, patches *patchWriter) (err error) {
	for _, oid := range l.table.start.Backlog.Leaves {
		prefix := string(appendLeafKey(nil, l.table.name, oid, nil))
		err = scanRows(l.Store, prefix, func(key, _ []byte) error { return patches.addRow(ctx, key, nil, nil) })
		if err != nil {
			break
		}
	}
	return err
}

// sortTable reads only the AddedLeaves of a backlog that has any.
func (l *loader) sortTable(ctx context.Context, sorted *sorter.Sorter) error {
	if l.table.Shape == nil {
		return nil
	}
	if l.table.record.isLoading() || l.table.start.Backlog.AwaitsWriters {
		if err := l.waitForWriters(ctx); err != nil {
			return err
		}
	}
	l.metrics.scanCount.WithLabelValues(l.table.name).Inc()
	return l.runReader(ctx, func(reader *tableReader) error {
		sink := &tableSink{Sorter: sorted, name: l.table.name, hasLeafIndex: l.table.HasLeafIndex}
		sink.leafOIDs = l.table.start.Backlog.AddedLeaves
		return reader.readInChunks(ctx, sink, l.runHelper)
	})
}

func emitRows(ctx context.Context, sorted *sorter.Sorter, readRow storage.RowReader, patches *patchWriter) error {
	for {
		key, value, err := sorted.PopRow()
		if err != nil {
			return ignoreEOF(err)
		}
		stored, _, err := readRow(key)
		if err == nil {
			err = patches.addRow(ctx, key, stored, value)
		}
		if err != nil {
			return err
		}
	}
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// emitDifferences merges the rows of sorted with those of the Store.
func (l *loader) emitDifferences(ctx context.Context, sorted *sorter.Sorter, patches *patchWriter) error {
	key, value, sortErr := sorted.PopRow()
	addedFields := tablestatus.Status{AddedFields: l.table.start.AddedFields}
	// A nil end is above every key.
	insertBefore := func(end []byte) (err error) {
		for err == nil && sortErr == nil && (end == nil || bytes.Compare(key, end) < 0) {
			err = patches.addRow(ctx, key, nil, value)
			key, value, sortErr = sorted.PopRow()
		}
		return cmp.Or(err, ignoreEOF(sortErr))
	}
	compareRow := func(storedKey, storedValue []byte) error {
		if err := insertBefore(storedKey); err != nil {
			return err
		}
		var expected []byte
		if sortErr == nil && bytes.Equal(key, storedKey) {
			expected = value
			key, value, sortErr = sorted.PopRow()
		}
		actual, isFound := storedValue, true
		if l.table.start.IsStaging && tablestatus.IsStaged(storedValue) {
			actual = selectNextValue(storedValue)
			isFound = actual != nil
		}
		// Caches and views keep rows with their added fields, which the end of the load removes only from the status.
		if isFound != (expected != nil) || !bytes.Equal(actual, expected) ||
			!bytes.Equal(addedFields.ResolveRow(tablestatus.Row{Value: actual}).Value, actual) {
			return patches.addRow(ctx, storedKey, storedValue, expected)
		}
		return cmp.Or(patches.sendIfDue(ctx), ctx.Err())
	}
	for _, prefix := range []string{formatLeafIndexPrefix(l.table.name), l.table.name + ":"} {
		if err := scanRows(l.Store, prefix, compareRow); err != nil {
			return err
		}
	}
	return insertBefore(nil)
}

// cleanUpRows replaces the staged rows of a table after their switch by plain ones.
func (l *loader) cleanUpRows(ctx context.Context) error {
	patches := l.newPatchWriter(patchCleanup)
	err := scanRows(l.Store, l.table.name+":", func(key, value []byte) error {
		if !tablestatus.IsStaged(value) {
			return cmp.Or(patches.sendIfDue(ctx), ctx.Err())
		}
		return patches.addRow(ctx, key, value, nil)
	})
	if err == nil {
		err = patches.flushRows(ctx)
	}
	if err != nil {
		return err
	}
	return l.commitPatch(ctx, patchCleanupEnd, nil)
}

// tableSink adds the rows of one table, and their entries in the leaf index, to a sorter.
type tableSink struct {
	*sorter.Sorter
	name         string
	hasLeafIndex bool
	// indexesFailures adds the rows of failureKeyPrefix, which a patch would write by itself.
	indexesFailures bool
	// leafOIDs, unless it is nil, holds the only leaves whose rows are added, in ascending order.
	leafOIDs []uint32
}

// rowVisitor takes a nil value for an absent key.
type rowVisitor func(leafOID uint32, key, value []byte) error

// newVisitor returns a function for one goroutine, and the writer that must be flushed after its last call.
func (s *tableSink) newVisitor() (rowVisitor, *sorter.Writer) {
	writer := s.NewWriter()
	var leafKey []byte
	return func(leafOID uint32, key, value []byte) (err error) {
		if _, isListed := slices.BinarySearch(s.leafOIDs, leafOID); !isListed && s.leafOIDs != nil {
			return nil
		}
		if s.hasLeafIndex {
			leafKey = appendLeafKey(leafKey[:0], s.name, leafOID, key)
			err = writer.AddRow(leafKey, []byte{})
		}
		if s.indexesFailures && isRowFailure(value) {
			err = cmp.Or(err, writer.AddRow(formatPrivateKey(failureKeyPrefix, key), key))
		}
		if err != nil || value == nil {
			return err
		}
		return writer.AddRow(key, value)
	}, writer
}
