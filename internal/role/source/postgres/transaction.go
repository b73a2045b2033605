package postgres

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

const (
	// changeOverheadBytes bounds what the encoding of a change adds to its key and value.
	changeOverheadBytes = 20
	// maxReusedKeyCount keeps one large transaction from making each later reset slow.
	maxReusedKeyCount = 64
	// identityColumnFlag marks a column of the replica identity in a relation message.
	identityColumnFlag = 1
)

// transaction is the net effect of the transaction that is being decoded.
type transaction struct {
	id commitID
	// values holds nil for a deleted key.
	values    map[string][]byte
	byteCount int64
	// heartbeatLSN and moment are set in the session's own heartbeat.
	heartbeatLSN pglogrepl.LSN
	moment       freshness.Moment
}

func (t *transaction) reset(id commitID) {
	values := t.values
	if values == nil || len(values) > maxReusedKeyCount {
		values = map[string][]byte{}
	}
	clear(values)
	*t = transaction{id: id, values: values}
}

// boundTable is a table with the index of each of its columns in the tuples of the stream.
type boundTable struct {
	*catalog.Table
	tupleIndexes []int
	row          []catalog.Field
	key, value   []byte
}

func (d *decoder) bindRelation(message *pglogrepl.RelationMessage) error {
	var bound []boundTable
	for _, table := range d.catalog.Tables {
		if table.OID != message.RelationID {
			continue
		}
		next := boundTable{Table: table, row: make([]catalog.Field, len(table.Columns))}
		for columnIndex, column := range table.Columns {
			index := slices.IndexFunc(message.Columns, func(sent *pglogrepl.RelationMessageColumn) bool {
				return sent.Name == column.Name && sent.DataType == column.TypeOID
			})
			if index < 0 {
				return &invalidation{offset: d.offset, reason: fmt.Sprintf("column %q of table %s was dropped, renamed or given another type", column.Name, table.From)}
			}
			if table.IsKeyColumn(columnIndex) && message.Columns[index].Flags&identityColumnFlag == 0 {
				return &invalidation{offset: d.offset, reason: fmt.Sprintf("the replica identity of table %s omitted key column %q", table.From, column.Name)}
			}
			next.tupleIndexes = append(next.tupleIndexes, index)
		}
		bound = append(bound, next)
	}
	d.relations[message.RelationID] = bound
	return nil
}

// fillRow sets t.row from tuple. oldTuple, which may be nil, supplies the unchanged TOAST values that
// belong to the replica identity. isComplete is false if others remain.
func (t *boundTable) fillRow(tuple, oldTuple *pglogrepl.TupleData) (isComplete bool) {
	isComplete = true
	for i, index := range t.tupleIndexes {
		column := tuple.Columns[index]
		if column.DataType == pglogrepl.TupleDataTypeToast && oldTuple != nil && oldTuple.Columns[index].DataType == pglogrepl.TupleDataTypeText {
			column = oldTuple.Columns[index]
		}
		t.row[i] = catalog.Field{Text: column.Data, IsUnchanged: column.DataType == pglogrepl.TupleDataTypeToast}
		isComplete = isComplete && !t.row[i].IsUnchanged
	}
	return isComplete
}

// changeRow records an insert, an update or a delete. An update has an oldTuple only if the replica
// identity is FULL, or its columns have changed or are TOAST values.
func (d *decoder) changeRow(ctx context.Context, relationID uint32, oldTuple, newTuple *pglogrepl.TupleData) (err error) {
	tables := d.relations[relationID]
	for i := range tables {
		table := &tables[i]
		var oldKey []byte
		if oldTuple != nil {
			table.fillRow(oldTuple, nil)
			if oldKey, err = table.AppendKey(nil, table.row); err != nil {
				return err
			}
		}
		if newTuple != nil {
			if err := d.writeRow(ctx, table, oldKey, table.fillRow(newTuple, oldTuple)); err != nil {
				return err
			}
		}
		if oldKey != nil && (newTuple == nil || !bytes.Equal(oldKey, table.key)) {
			if err := d.recordChange(string(oldKey), nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeRow records table.row, and leaves its key in table.key.
func (d *decoder) writeRow(ctx context.Context, table *boundTable, oldKey []byte, isComplete bool) (err error) {
	if table.key, err = table.AppendKey(table.key[:0], table.row); err != nil {
		return err
	}
	var previous []byte
	if !isComplete {
		if oldKey == nil {
			oldKey = table.key
		}
		if previous, err = d.readPrevious(ctx, oldKey); err != nil {
			return err
		}
	}
	var isPresent bool
	if table.value, isPresent, err = table.AppendValue(table.value[:0], table.key, table.row, previous); err != nil {
		return err
	}
	var value []byte
	if isPresent {
		value = append([]byte{}, table.value...)
	}
	return d.recordChange(string(table.key), value)
}

func (d *decoder) readPrevious(ctx context.Context, key []byte) (value []byte, err error) {
	value, isChanged := d.transaction.values[string(key)]
	if !isChanged {
		if err := d.applyPending(ctx); err != nil {
			return nil, err
		}
		if value, _, err = d.Get(key); err != nil {
			return nil, err
		}
	}
	if value == nil {
		return nil, &invalidation{offset: d.offset, reason: fmt.Sprintf("an update left a TOAST value of key=%.80q unchanged, but the key is absent", key)}
	}
	return value, nil
}

func (d *decoder) truncateTables(ctx context.Context, relationIDs []uint32) error {
	if err := d.applyPending(ctx); err != nil {
		return err
	}
	for _, table := range d.catalog.Tables {
		if !slices.Contains(relationIDs, table.OID) {
			continue
		}
		prefix := table.Name + ":"
		for key, value := range d.transaction.values {
			if strings.HasPrefix(key, prefix) {
				d.transaction.values[key] = nil
				d.transaction.byteCount -= int64(len(value))
			}
		}
		var recordErr error
		err := d.ScanPrefix([]byte(prefix), func(key, _ []byte, _ freshness.CommitIndex) bool {
			recordErr = d.recordChange(string(key), nil)
			return recordErr == nil
		})
		if err != nil {
			return err
		} else if recordErr != nil {
			return recordErr
		}
	}
	return nil
}

func (d *decoder) recordChange(key string, value []byte) error {
	t := &d.transaction
	previous, isChanged := t.values[key]
	if !isChanged {
		t.byteCount += int64(len(key) + changeOverheadBytes)
	}
	t.values[key] = value
	if t.byteCount += int64(len(value) - len(previous)); t.byteCount > d.cfg.MaxTransactionSize {
		return &invalidation{offset: d.offset, reason: fmt.Sprintf("the transaction with xid=%d exceeds max_transaction_size=%d bytes", t.id.xid, d.cfg.MaxTransactionSize)}
	}
	return nil
}
