package catalog

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Shape is everything in the catalog on which the keys and values of one base table depend. Connectors exchange it as JSON.
type Shape struct {
	RowFormat
	// Membership is the OID of the table's row in pg_publication_rel.
	Membership    uint32
	IsPartitioned bool
	// Leaves are the relations that hold the rows, by OID: the partitions, or the table itself.
	Leaves map[uint32]Leaf
	// Labels holds the version of each label of each enum type.
	Labels map[uint32]map[string]string
	// HasRangeOverEnum says that RowFormat.VisitLabels misses labels.
	HasRangeOverEnum bool
}

// Leaf is a relation that holds rows.
type Leaf struct {
	// Attachment changes when a partition is detached and attached again.
	Attachment string
	// File is the relfilenode, and UniqueOID identifies what makes the key unique.
	File, UniqueOID uint32
	// HasWideIdentity says that the replica identity has other columns than the key's. Otherwise each change in the
	// stream proves that the key was unique then.
	HasWideIdentity bool
	// Columns corresponds to RowFormat.Columns.
	Columns []LeafColumn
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
}

const (
	labelPosition        = -1
	wideIdentityPosition = -2
)

// NewPositionFact states the index of a column in the tuples of a leaf.
func NewPositionFact(leafOID uint32, column string, position int) Fact {
	return Fact{oid: leafOID, name: column, position: position}
}

// NewWideIdentityFact states Leaf.HasWideIdentity.
func NewWideIdentityFact(leafOID uint32) Fact {
	return Fact{oid: leafOID, position: wideIdentityPosition}
}

func newLabelFact(typeOID uint32, label string) Fact {
	return Fact{oid: typeOID, name: label, position: labelPosition}
}

// DescribeChange returns the cause of a reload for a fact that no longer holds.
func (f Fact) DescribeChange() string {
	switch f.position {
	case labelPosition:
		return fmt.Sprintf("enum label %q was renamed", f.name)
	case wideIdentityPosition:
		return "rows changed under another replica identity"
	}
	return fmt.Sprintf("rows changed while column %q had another position", f.name)
}

// ListFacts returns the set of facts that hold in s.
func (s *Shape) ListFacts() map[Fact]bool {
	facts := map[Fact]bool{}
	for oid, leaf := range s.Leaves {
		facts[NewWideIdentityFact(oid)] = leaf.HasWideIdentity
		for i, column := range leaf.Columns {
			facts[NewPositionFact(oid, s.Columns[i].Name, column.Position)] = true
		}
	}
	for oid, labels := range s.Labels {
		for label := range labels {
			facts[newLabelFact(oid, label)] = true
		}
	}
	return facts
}

// FindReloadCause returns "" if the DDL between s and next cannot have changed a key or a value without a
// change in the stream, provided that the leaves which only next has were empty.
func (s *Shape) FindReloadCause(next *Shape) string {
	switch {
	case s.Membership != next.Membership:
		return fmt.Sprintf("table %s was replaced, or added to the publication again", next.From)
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
		if cause := s.findLeafCause(s.Leaves[oid], next.Leaves[oid]); cause != "" {
			return cause
		}
	}
	return ""
}

func (s *Shape) findLeafCause(before, after Leaf) string {
	switch {
	case after.Columns == nil || before.Attachment != after.Attachment:
		return fmt.Sprintf("a partition of table %s was detached or dropped", s.From)
	case before.UniqueOID != after.UniqueOID && (before.HasWideIdentity || after.HasWideIdentity):
		return fmt.Sprintf("the unique index on the key of table %s was replaced", s.From)
	case before.File != after.File && s.IsPartitioned:
		// Unlike a published table, a partition of one can be unlogged for a time, which only its file reveals.
		return fmt.Sprintf("a partition of table %s was truncated or rewritten", s.From)
	}
	for i, column := range before.Columns {
		// TRUNCATE and VACUUM FULL change only the file, and SET DEFAULT or GRANT only the version.
		if column.Number != after.Columns[i].Number || column.Version != after.Columns[i].Version && before.File != after.File {
			return fmt.Sprintf("column %q of table %s was replaced or rewritten", s.Columns[i].Name, s.From)
		}
	}
	return ""
}

// FormatQuery returns the query that selects every row.
func (s *Shape) FormatQuery() string {
	var names []string
	for _, column := range s.Columns {
		names = append(names, QuoteName(column.Name))
	}
	if s.IsPartitioned {
		return "SELECT " + strings.Join(names, ", ") + " FROM " + s.From
	}
	return "SELECT " + strings.Join(names, ", ") + " FROM ONLY " + s.From
}
