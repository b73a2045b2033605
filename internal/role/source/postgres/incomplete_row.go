package postgres

import (
	"bytes"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/store/storage"
)

// incompleteRow is what the stream has shown of a row whose value is catalog.IncompleteValue. With it, a patch
// completes the row although further updates have followed the patch's read.
type incompleteRow struct {
	// known holds the fields that updates have sent. No other field has changed after the commit at sinceIndex.
	sinceIndex freshness.CommitIndex
	known      []byte
}

func (r *incompleteRow) encode() []byte {
	return append(codec.AppendUint(nil, r.sinceIndex), r.known...)
}

// readIncompleteRow returns nil unless value, the stored one of key, is incomplete.
func readIncompleteRow(store *storage.Store, key, value []byte) (*incompleteRow, error) {
	if !bytes.Equal(value, catalog.IncompleteValue) {
		return nil, nil
	}
	encoded, _, err := store.Get(formatPrivateKey(incompleteKeyPrefix, key))
	if err != nil {
		return nil, err
	}
	decoder := codec.NewDecoder(encoded)
	return &incompleteRow{sinceIndex: freshness.CommitIndex(decoder.ReadUint()), known: decoder.ReadRemaining()}, decoder.Finish()
}

// resolvePartialRow returns the value of key after the update row, which commits at index, and sets row.incomplete.
func (l *changeLog) resolvePartialRow(store *storage.Store, index freshness.CommitIndex, key []byte, row *partialRow) ([]byte, error) {
	previous, source, err := l.readSource(store, row)
	if err != nil {
		return nil, err
	}
	format := l.formats[row.formatIndex]
	if previous != nil && !isRowFailure(previous) {
		if value := format.EncodeValue(key, row.fields, previous); !bytes.Equal(value, catalog.IncompleteValue) {
			return value, nil
		}
	}
	if len(format.Columns) > len(l.table.Shape.Columns) {
		// A repair would omit the new column.
		l.problem = "an update omitted a TOAST value of table " + format.From + " as a column was added"
	}
	next := incompleteRow{sinceIndex: index}
	if source != nil {
		if next.known = source.known; bytes.Equal(key, row.sourceKey) {
			next.sinceIndex = source.sinceIndex
		}
	}
	var value []byte
	value, next.known = format.EncodeIncomplete(key, row.fields, next.known)
	if bytes.Equal(value, catalog.IncompleteValue) {
		row.incomplete, l.byteCount = &next, l.byteCount+len(next.known)
	}
	return value, nil
}

// readSource returns the value before an update, or nil if that is unknown.
func (l *changeLog) readSource(store *storage.Store, row *partialRow) (value []byte, incomplete *incompleteRow, err error) {
	if row.sourceNumber != 0 {
		return l.getContent(l.entries[row.sourceNumber-1].value), l.getIncompleteRow(row.sourceNumber), nil
	}
	if l.table.isEarlier {
		stored, err := readStoredRow(store, row.sourceKey)
		return l.table.describeRows().ResolveRow(stored).Value, nil, err
	}
	value, version, err := readNextValue(store, row.sourceKey)
	if err != nil || l.table.isLoading() && version <= l.table.getLoadIndex() {
		return nil, nil, err
	}
	incomplete, err = readIncompleteRow(store, row.sourceKey, value)
	// A rewrite of the table's file can turn the default of an added column into a TOAST value.
	added := tablestatus.Status{AddedFields: l.table.start.AddedFields}
	return added.ResolveRow(tablestatus.Row{Value: value, Version: version}).Value, incomplete, err
}

// getIncompleteRow returns nil unless the resolved value of the entry with number is incomplete.
func (l *changeLog) getIncompleteRow(number int32) *incompleteRow {
	if partial := l.partialRows[number]; partial != nil {
		return partial.incomplete
	}
	return nil
}

// completeRow returns the value of a key that has been updated since a patch read it, if the omitted fields have not.
func (d *decoder) completeRow(table *tableState, read *change.Change) (value []byte, isComplete bool, err error) {
	if isRowFailure(read.Value) || read.Value == nil || read.Index == 0 {
		return nil, false, nil
	}
	stored, _, err := readNextValue(d.Store, read.Key)
	if err != nil {
		return nil, false, err
	}
	incomplete, err := readIncompleteRow(d.Store, read.Key, stored)
	if err != nil || incomplete == nil || incomplete.sinceIndex > read.Index {
		return nil, false, err
	}
	return table.Shape.MergeFields(read.Key, read.Value, incomplete.known), true, nil
}
