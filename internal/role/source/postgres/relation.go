package postgres

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pglogrepl"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// identityColumnFlag marks a column of the replica identity in a relation message.
const identityColumnFlag = 1

// relation is the layout in which the stream sends the rows of one leaf.
type relation struct {
	*pglogrepl.RelationMessage
	// number is the position of the message among those of the stream.
	number int
	// bindings and possibleParents are valid while tablesVersion is that of the decoder.
	bindings        []*binding
	possibleParents []*tableState
	tablesVersion   int
	// isOfOtherTable is a result of catalog.OtherPublishedTableSQL. An ATTACH PARTITION causes a new message.
	isOfOtherTable bool
}

// binding reads the rows of one base table from the tuples of a relation.
type binding struct {
	table *tableState
	// startIndex is that of the first change that counts. A connector that received an earlier one while its
	// transaction ran did not have the record yet, so all leave it to the load.
	startIndex freshness.CommitIndex
	// endIndex is that of the record which has removed the leaf, or freshness.MaxCommitIndex.
	endIndex freshness.CommitIndex
	// format is that of the table's shape, and then of each column that was added to the relation since.
	format       *catalog.RowFormat
	tupleIndexes []int
	// lateColumns are those of format whose type the stream does not describe.
	lateColumns []lateColumn
	// problem says why the tuples do not fit the shape, and newFacts are what they show beyond it.
	problem  string
	newFacts []catalog.Fact
	// hasWideIdentity says that the replica identity has other columns than the key's. Otherwise each change proves
	// that the key was unique then.
	hasWideIdentity bool
	row             []catalog.Field
	key, oldKey     []byte
	leafKey         []byte
}

// lateColumn is a column that only a record can convert, unless it is NULL. A connector that received a change before
// startIndex while its transaction ran did not have that record yet, so all leave the change to a load.
type lateColumn struct {
	columnIndex int
	startIndex  freshness.CommitIndex
}

func (d *decoder) listBindings(r *relation) []*binding {
	if r.tablesVersion == d.tablesVersion {
		return r.bindings
	}
	r.bindings, r.tablesVersion = nil, d.tablesVersion
	tables := append(slices.Collect(maps.Values(d.tableStates)), d.systemTable)
	r.possibleParents = r.listPossibleParents(tables, d.encoding)
	for _, table := range d.tableStates {
		if earlier := table.newEarlierState(); earlier != nil {
			tables = append(tables, earlier)
		}
	}
	for _, table := range tables {
		if table.Shape.HasLeaf(r.RelationID) {
			r.bindings = append(r.bindings, r.bindTable(table, d.encoding))
		} else if endIndex := table.start.RemovedLeaves[r.RelationID]; endIndex != 0 {
			r.bindings = append(r.bindings, &binding{table: table, startIndex: r.findStartIndex(table),
				endIndex: endIndex})
		}
	}
	return r.bindings
}

func (r *relation) findStartIndex(table *tableState) freshness.CommitIndex {
	return max(table.start.Load, table.start.Leaves[r.RelationID])
}

func (r *relation) bindTable(table *tableState, encoding textEncoding) *binding {
	shape := table.Shape
	b := &binding{table: table, startIndex: r.findStartIndex(table), endIndex: freshness.MaxCommitIndex,
		format: &shape.RowFormat}
	var keyPositions []int
	for columnIndex, column := range shape.Columns {
		position := slices.IndexFunc(r.Columns, func(sent *pglogrepl.RelationMessageColumn) bool {
			return string(encoding.decodeText([]byte(sent.Name))) == column.Name && catalog.NormalizeType(sent.DataType) == column.TypeOID
		})
		if position < 0 {
			b.problem = fmt.Sprintf("column %q of table %s was dropped, renamed or given another type", column.Name, shape.From)
			return b
		}
		if slices.Contains(shape.KeyIndexes, columnIndex) {
			keyPositions = append(keyPositions, position)
		}
		b.tupleIndexes, b.newFacts = append(b.tupleIndexes, position), append(b.newFacts, catalog.NewPositionFact(r.RelationID, column.Name, position))
	}
	if table.TakesNewColumns {
		r.bindNewColumns(b, encoding)
	}
	b.row = make([]catalog.Field, len(b.format.Columns))
	for position, sent := range r.Columns {
		if isKey, isIdentity := slices.Contains(keyPositions, position), sent.Flags&identityColumnFlag != 0; isKey && !isIdentity {
			b.problem = fmt.Sprintf("the replica identity of table %s omitted a key column", shape.From)
		} else if isIdentity && !isKey || r.ReplicaIdentity == 'f' {
			b.hasWideIdentity = true
		}
	}
	b.newFacts = slices.DeleteFunc(b.newFacts, shape.HasFact)
	return b
}

// bindNewColumns makes the rows between an ADD COLUMN and its record have that column, as later ones do.
func (r *relation) bindNewColumns(b *binding, encoding textEncoding) {
	for position, sent := range r.Columns {
		column, isComplete := catalog.NewStreamedColumn(string(encoding.decodeText([]byte(sent.Name))), sent.DataType)
		late := lateColumn{columnIndex: slices.Index(b.tupleIndexes, position),
			startIndex: b.table.start.Columns[column.Name]}
		if late.columnIndex < 0 {
			late = lateColumn{columnIndex: len(b.tupleIndexes), startIndex: freshness.MaxCommitIndex}
			b.format, b.tupleIndexes = b.format.AddColumn(column), append(b.tupleIndexes, position)
			b.newFacts = append(b.newFacts, catalog.NewColumnFact(r.RelationID, &column, position))
		}
		if !isComplete && late.startIndex != 0 {
			b.lateColumns = append(b.lateColumns, late)
		}
	}
}

// readTuple sets b.row and b.key. oldTuple, which may be empty, supplies the unchanged TOAST values that
// belong to the replica identity. isComplete is false if others remain.
func (b *binding) readTuple(tuple, oldTuple []catalog.Field, encoding textEncoding) (isComplete bool, err error) {
	isComplete, encoding = true, encoding.selectRules(b.table.record)
	for i, index := range b.tupleIndexes {
		field := tuple[index]
		if field.IsUnchanged && len(oldTuple) > 0 && oldTuple[index].Text != nil {
			field = oldTuple[index]
		}
		b.row[i] = encoding.decodeField(field.Text)
		b.row[i].IsUnchanged = field.IsUnchanged
		isComplete = isComplete && !b.row[i].IsUnchanged
	}
	b.key, err = b.table.Shape.AppendKey(b.key[:0], b.row)
	return isComplete, err
}

// logChange adds an insert, an update or a delete to log. An update has an oldTuple only if the replica
// identity is FULL, or its columns have changed or are TOAST values.
func (b *binding) logChange(
	log *changeLog, index freshness.CommitIndex, sequence int, message *rowMessage, encoding textEncoding,
) error {
	oldTuple, newTuple := message.oldTuple, message.newTuple
	if b.problem != "" {
		return errors.New(b.problem)
	}
	log.hasWideIdentity = log.hasWideIdentity || b.hasWideIdentity
	for _, fact := range b.newFacts {
		log.noteFact(fact)
	}
	b.oldKey = b.oldKey[:0]
	if len(oldTuple) > 0 {
		if _, err := b.readTuple(oldTuple, nil, encoding); err != nil {
			return err
		}
		b.oldKey = append(b.oldKey, b.key...)
	}
	if len(newTuple) > 0 {
		isComplete, err := b.readTuple(newTuple, oldTuple, encoding)
		if err != nil {
			return err
		}
		for _, late := range b.lateColumns {
			if field := b.row[late.columnIndex]; index < late.startIndex && (field.Text != nil || field.IsUnchanged) {
				return fmt.Errorf("column %q of table %s has no built-in type, and was written as it was added",
					b.format.Columns[late.columnIndex].Name, b.format.From)
			}
		}
		b.format.VisitLabels(b.row, log.noteFact)
		if isComplete {
			log.appendEntry(sequence, b.key, b.format.EncodeValue(b.key, b.row, nil), nil)
		} else {
			log.appendEntry(sequence, b.key, nil, b.newPartialRow(log))
		}
	}
	keepsKey := len(newTuple) > 0 && bytes.Equal(b.oldKey, b.key)
	if len(oldTuple) > 0 && !keepsKey {
		log.appendEntry(sequence, b.oldKey, nil, nil)
		b.logLeafKey(log, sequence, message.relationID, b.oldKey, nil)
	}
	if message.isInsert || len(oldTuple) > 0 && len(newTuple) > 0 && !keepsKey {
		b.logLeafKey(log, sequence, message.relationID, b.key, []byte{})
	}
	return nil
}

func (b *binding) newPartialRow(log *changeLog) *partialRow {
	sourceKey := b.oldKey
	if len(sourceKey) == 0 {
		sourceKey = b.key
	}
	partial := log.newPartialRow(sourceKey, b.row)
	partial.formatIndex = log.addFormat(b.format)
	return partial
}

func (b *binding) logLeafKey(log *changeLog, sequence int, leafOID uint32, key, value []byte) {
	if b.table.HasLeafIndex {
		b.leafKey = appendLeafKey(b.leafKey[:0], b.table.name, leafOID, key)
		log.appendEntry(sequence, b.leafKey, value, nil)
	}
}
