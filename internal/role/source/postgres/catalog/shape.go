package catalog

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// Shape is everything in the catalog on which the keys and values of one base table depend. Connectors exchange it as JSON.
type Shape struct {
	RowFormat
	// OID is that of the table. ColumnNumbers holds its attnum for each of Columns.
	OID           uint32
	ColumnNumbers []int
	// KeyOperators holds the equality operator of each column of a unique index within the key.
	KeyOperators map[string]string
	// Membership is the OID of the table's row in pg_publication_rel.
	Membership uint32
	// DeletedMemberships changes whenever a partition has had a row of its own there. It is "" once no slot needs any.
	DeletedMemberships string `json:",omitempty"`
	IsPartitioned      bool
	// Leaves are the relations that hold the rows, by OID: the partitions, or the table itself.
	Leaves map[uint32]Leaf
	// Layouts are shared between Leaves. Each corresponds to Columns.
	Layouts [][]LeafColumn
	// Labels holds the version of each label of each enum type.
	Labels map[uint32]map[string]string
	// HasRangeOverEnum says that RowFormat.VisitLabels misses labels.
	HasRangeOverEnum bool
}

// Leaf is a relation that holds rows.
type Leaf struct {
	// Attachment changes when a partition is detached and attached again, and with its own row in the publication.
	Attachment string
	// File is the relfilenode.
	File uint32
	// UniqueOIDs identify the indexes that make the key unique. BuildingOIDs identify those that are built concurrently,
	// during which no other can be dropped.
	UniqueOIDs   []uint32
	BuildingOIDs []uint32 `json:",omitempty"`
	// Layout is an index of Shape.Layouts.
	Layout int
}

// LeafColumn has the attnum of a column, its index in the tuples of the stream, and the xmin of its catalog row.
type LeafColumn struct {
	Number, Position int
	Version          string
}

// Fact is something that the stream shows about the catalog. One that holds neither in the Shape before the
// change nor in a Shape after it reveals DDL that was undone or superseded between two inspections.
type Fact struct {
	oid      uint32
	name     string
	position int
	// typeOID is set for a column that the Shape lacked.
	typeOID uint32
}

const labelPosition = -1

// NewPositionFact states the index of a column in the tuples of a leaf.
func NewPositionFact(leafOID uint32, column string, position int) Fact {
	return Fact{oid: leafOID, name: column, position: position}
}

// NewColumnFact is NewPositionFact for a column that the Shape before the change lacks.
func NewColumnFact(leafOID uint32, column *Column, position int) Fact {
	return Fact{oid: leafOID, name: column.Name, position: position, typeOID: column.TypeOID}
}

func newLabelFact(typeOID uint32, label string) Fact {
	return Fact{oid: typeOID, name: label, position: labelPosition}
}

// DescribeChange returns the cause of a reload for a fact that no longer holds.
func (f Fact) DescribeChange() string {
	if f.position == labelPosition {
		return fmt.Sprintf("enum label %q was renamed", f.name)
	}
	return fmt.Sprintf("rows changed while column %q had another position", f.name)
}

// HasLeaf accepts a nil s.
func (s *Shape) HasLeaf(oid uint32) (isFound bool) {
	if s != nil {
		_, isFound = s.Leaves[oid]
	}
	return isFound
}

// HasFact reports whether fact holds in s, which may be nil.
func (s *Shape) HasFact(fact Fact) bool {
	switch {
	case fact.position == labelPosition:
		return s != nil && s.Labels[fact.oid][fact.name] != ""
	case !s.HasLeaf(fact.oid):
		return false
	}
	index := slices.IndexFunc(s.Columns, func(column Column) bool { return column.Name == fact.name })
	return index >= 0 && s.Layouts[s.Leaves[fact.oid].Layout][index].Position == fact.position &&
		(fact.typeOID == 0 || fact.typeOID == s.Columns[index].TypeOID)
}

// KeepsColumnName reports whether the column of a position fact has had its name at all times from s to next. A
// column of the stream with that name is then the same one, at any position.
func (s *Shape) KeepsColumnName(next *Shape, fact Fact) bool {
	index := slices.IndexFunc(s.Columns, func(column Column) bool { return column.Name == fact.name })
	if fact.position == labelPosition || fact.typeOID != 0 || index < 0 || !s.HasLeaf(fact.oid) ||
		!next.HasLeaf(fact.oid) {
		return false
	}
	before, after := s.Layouts[s.Leaves[fact.oid].Layout][index], next.Layouts[next.Leaves[fact.oid].Layout][index]
	return before.Number == after.Number && before.Version == after.Version
}

// CountAlteredColumns returns the most columns of s whose catalog rows differ in one leaf of next.
func (s *Shape) CountAlteredColumns(next *Shape) (maxCount int) {
	for oid, before := range s.Leaves {
		after, isFound := next.Leaves[oid]
		count := 0
		for i := 0; isFound && i < min(len(s.Columns), len(next.Columns)); i++ {
			if s.Layouts[before.Layout][i].Version != next.Layouts[after.Layout][i].Version {
				count++
			}
		}
		maxCount = max(maxCount, count)
	}
	return maxCount
}

// KeepsUniqueKey reports whether an index has kept the key unique at all times from s to next, in each leaf of both.
func (s *Shape) KeepsUniqueKey(next *Shape) bool {
	for oid, before := range s.Leaves {
		hasLasted := func(index uint32) bool {
			return slices.Contains(before.UniqueOIDs, index) || slices.Contains(before.BuildingOIDs, index)
		}
		if after, isFound := next.Leaves[oid]; isFound && !slices.ContainsFunc(after.UniqueOIDs, hasLasted) {
			return false
		}
	}
	return true
}

// FindReloadCause returns "" if the DDL between s and next cannot have changed a key or a value without a
// change in the stream, provided that the leaves which only next has were empty.
func (s *Shape) FindReloadCause(next *Shape) string {
	switch {
	case s.Membership != next.Membership:
		return fmt.Sprintf("table %s was replaced, or added to the publication again", next.From)
	case next.DeletedMemberships != "" && next.DeletedMemberships != s.DeletedMemberships:
		return fmt.Sprintf("a partition of table %s may have had a row filter in the publication", next.From)
	case !reflect.DeepEqual(s.RowFormat, next.RowFormat):
		return fmt.Sprintf("the mapped columns of table %s or their types have changed", next.From)
	case next.HasRangeOverEnum && !reflect.DeepEqual(s.Labels, next.Labels):
		return fmt.Sprintf("the labels of an enum type in table %s have changed", next.From)
	}
	for oid, labels := range s.Labels {
		for label, version := range labels {
			if next.Labels[oid][label] != version {
				return newLabelFact(oid, label).DescribeChange()
			}
		}
	}
	for _, oid := range slices.Sorted(maps.Keys(s.Leaves)) {
		if cause := s.findLeafCause(next, oid); cause != "" {
			return cause
		}
	}
	return ""
}

func (s *Shape) findLeafCause(next *Shape, oid uint32) string {
	before, after := s.Leaves[oid], next.Leaves[oid]
	switch {
	case !next.HasLeaf(oid) || before.Attachment != after.Attachment:
		return fmt.Sprintf("a partition of table %s was detached, dropped or published anew", s.From)
	case before.File != after.File && s.IsPartitioned:
		// Unlike a published table, a partition of one can be unlogged for a time, which only its file reveals.
		return fmt.Sprintf("a partition of table %s was truncated or rewritten", s.From)
	}
	for i, column := range s.Layouts[before.Layout] {
		// TRUNCATE and VACUUM FULL change only the file, and SET DEFAULT or GRANT only the version.
		if other := next.Layouts[after.Layout][i]; column.Number != other.Number || column.Version != other.Version && before.File != after.File {
			return fmt.Sprintf("column %q of table %s was replaced or rewritten", s.Columns[i].Name, s.From)
		}
	}
	return ""
}
