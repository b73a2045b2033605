package viewlang

import (
	"bytes"
	"slices"
	"sync"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// MaxRowBytes bounds an output value. It admits the card of any two 1 MiB inputs, even fully escaped.
const MaxRowBytes = keyspace.MaxTransactionBytes

// Kind says how the contributions to one output key become its row.
type Kind uint8

// The kinds.
const (
	// KindProjection outputs the value of its contributions, and fails if they differ.
	KindProjection Kind = iota
	// KindAggregate outputs an object of Definition.Aggregates.
	KindAggregate
	// KindTop outputs an array of the first Definition.Limit contributions by rank, then by input key.
	KindTop
	// KindOrdered outputs each contribution as a row of its own, at a key from keyspace.AppendOrderedKey.
	KindOrdered
)

// Function is an aggregate function.
type Function string

// The aggregate functions. All but FunctionCount skip null arguments.
const (
	FunctionCount Function = "count"
	FunctionSum   Function = "sum"
	FunctionMin   Function = "min"
	FunctionMax   Function = "max"
)

// Aggregate is one field of a KindAggregate row.
type Aggregate struct {
	// Prefix is the JSON text that precedes the field's value, such as `{"units":`.
	Prefix   string
	Function Function
	name     string
	argument *expression
}

// Join looks up one row for each row of the `from` table.
type Join struct {
	Table string
	// Mapping is set if the joined key and the `from` key determine each other.
	Mapping *KeyMapping
	key     *keyTemplate
}

// KeyMapping is a bijection between `from` keys and other keys that differ only in their prefix.
type KeyMapping struct{ fromPrefix, prefix []byte }

// AppendFromKey appends the `from` key that corresponds to key. ok is false if there is none.
func (m *KeyMapping) AppendFromKey(buffer, key []byte) (result []byte, ok bool) {
	suffix, ok := bytes.CutPrefix(key, m.prefix)
	return append(append(buffer, m.fromPrefix...), suffix...), ok
}

// AppendMappedKey appends the key that corresponds to fromKey, which must have the `from` prefix.
func (m *KeyMapping) AppendMappedKey(buffer, fromKey []byte) []byte {
	return append(append(buffer, m.prefix...), fromKey[len(m.fromPrefix):]...)
}

// Definition is a compiled view. It is immutable and safe for concurrent use.
type Definition struct {
	Name      string
	Kind      Kind
	FromTable string
	Joins     []Join
	// OutputMapping is set for a KindProjection whose output key and `from` key determine each other.
	// Such a row can be computed on demand.
	OutputMapping *KeyMapping
	Aggregates    []Aggregate
	Limit         int
	// VersionedTables lists the inputs whose version an expression reads.
	VersionedTables []string
	// CanonicalText is equal for two definitions that differ only in YAML layout.
	CanonicalText string
	// TypeText changes with each type on which the rows depend.
	TypeText string
	// CanBaseRowsFail says that a value of a base table can be from lookup.EncodeRowFailure, as on a
	// PostgreSQL source. On the embedded source the same bytes are ordinary data.
	CanBaseRowsFail bool
	// ReadsLongKeyParts is set by Compile if a part of the `from` key that a stand-in can cut has any other use than in
	// OutputMapping. RejectsCutKeyParts makes such a use fail.
	ReadsLongKeyParts, RejectsCutKeyParts bool
	// ColumnTables lists the inputs whose rows have a field for each mapped SQL column, even a null one. A row fails if
	// it reads any other field of these, because null would be a wrong answer after DROP COLUMN or RENAME COLUMN.
	ColumnTables []string
	// HasCanonicalText says that a declared scalar has one text in text operations, and not that of its writer. It
	// must be set before Compile.
	HasCanonicalText bool
	// ColumnOrders is set by Compile.
	ColumnOrders []ColumnOrder
	// RealComparisons is set by Compile. It describes each comparison of a SQL real that can have another result in SQL,
	// and each such computation with a float.
	RealComparisons []error
	// ReadsViews says that an input is a view.
	ReadsViews bool
	// ComputedMembers records the inputs of AppendRow.
	ComputedMembers *MemberPresence

	// rowNames holds the name of the `from` row, and then that of each join.
	rowNames        []string
	declarations    map[string]declaration
	optionalMembers []optionalMember
	// references are those of all expressions, without duplicates.
	references []reference
	// memberNames holds, for each row, the fields of its references.
	memberNames [1 + MaxJoinCount][]string
	// refusal is the argument of Refuse.
	refusal error
	// The rows depend on readBoundaries of the `from` key, and pass copiedBoundaries on to the views above.
	readBoundaries, copiedBoundaries BoundarySet
	// collation is nil unless the definition names an order of text.
	collation *collation
	// isConcatenation says that a row consists of whole inputs and their versions, and has no filter.
	isConcatenation bool
	from            *keyPattern
	key             *keyTemplate
	where           *expression
	// sortFields are those of `order_by`, or the `by` of `top`.
	sortFields []sortField
	// columns holds one element without a prefix if the projection is a single expression.
	columns    []column
	evaluators sync.Pool
}

type sortField struct {
	value        *expression
	collation    *collation
	isDescending bool
}

type column struct {
	name, prefix string
	value        *expression
}

// Input is one input row. Version is zero if the row is absent.
type Input struct {
	Value   []byte
	Version freshness.CommitIndex
}

// IsOrdered reports whether the view has `order_by`, so that it is read by group and not by key.
func (d *Definition) IsOrdered() bool { return d.Kind == KindOrdered }

// HasAmbiguousKeys reports whether different values of the placeholders can give one output key.
func (d *Definition) HasAmbiguousKeys() bool { return d.key.layout.isAmbiguous }

// HasKnownInputKeys reports whether an output key determines the keys of all the row's inputs.
func (d *Definition) HasKnownInputKeys() bool {
	for _, join := range d.Joins {
		if !join.key.usesOnlyKeyParts() {
			return false
		}
	}
	return d.OutputMapping != nil
}

// PreservesHashTag reports whether a row of the input table that has a hash tag can affect only output
// rows with that tag.
func (d *Definition) PreservesHashTag(table string) bool {
	return d.key.hasHashTagOf(d.from) &&
		!slices.ContainsFunc(d.Joins, func(join Join) bool { return join.Table == table && !join.key.hasHashTagOf(d.from) })
}

// getTable returns the table of the `from` row for rowIndex 0, and then those of the joins.
func (d *Definition) getTable(rowIndex int) string {
	if rowIndex == 0 {
		return d.FromTable
	}
	return d.Joins[rowIndex-1].Table
}

// ListFields returns the top-level fields that expressions read by name from rows of table, in ascending order.
func (d *Definition) ListFields(table string) (fields []string) {
	for _, target := range d.references {
		if target.field != "" && d.getTable(target.index) == table {
			fields = append(fields, target.field)
		}
	}
	slices.Sort(fields)
	return slices.Compact(fields)
}

// AcquireEvaluator returns an Evaluator for the caller's exclusive use.
func (d *Definition) AcquireEvaluator() *Evaluator {
	if evaluator, ok := d.evaluators.Get().(*Evaluator); ok {
		// The rows of its previous user may have been overwritten since.
		evaluator.generation++
		return evaluator
	}
	return newEvaluator(d)
}

// ReleaseEvaluator lets a later AcquireEvaluator reuse evaluator.
func (d *Definition) ReleaseEvaluator(evaluator *Evaluator) { d.evaluators.Put(evaluator) }
