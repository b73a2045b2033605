package catalog

import (
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

// firstCatalogOID is the lowest OID that can differ between builds of PostgreSQL. No domain has a lower one.
const firstCatalogOID = 10000

// MissingValueSQL selects the array of the value that a column has in the rows from before its ADD COLUMN, or NULL. It
// selects no row if the catalog has changed since the inspection. It takes the OIDs and the files of the leaves, and
// the name and a LeafColumn.Version of the column.
const MissingValueSQL = `SELECT min(attmissingval::text) FROM unnest($1::oid[], $2::oid[]) AS leaves (id, file)
	JOIN pg_class c ON c.oid = id AND relfilenode = file
	JOIN pg_attribute a ON attrelid = id AND attname = $3 AND a.xmin::text = $4
	HAVING count(*) = cardinality($1::oid[]) AND count(DISTINCT coalesce(attmissingval::text, '')) <= 1`

// PublishedLeavesSQL selects whether the publication $2 has one of the former leaves $1, or a schema that may have had one.
const PublishedLeavesSQL = `SELECT EXISTS (SELECT FROM pg_publication p WHERE pubname = $2 AND (puballtables
	OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid)
	OR EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid IN (
		SELECT unnest($1::oid[]) UNION SELECT relid::oid FROM unnest($1::oid[]) AS id, pg_partition_ancestors(id)))))`

// HasMembership reports whether l has its own row in the publication.
func (l Leaf) HasMembership() bool { return !strings.HasSuffix(l.Attachment, " 0") }

// TableDetails is what an inspection shows of a table beside its Shape.
type TableDetails struct {
	// AttributeCount includes the dropped columns.
	AttributeCount int
	NameVersions   NameVersions
	// DefaultLeaves are the leaves that can take over the keys of a removed one.
	DefaultLeaves []uint32
	// ParentOIDs are the table and those of its descendants that are partitioned.
	ParentOIDs []uint32
	// Suspension is empty, or says why the stream may omit changes at present. If it has, a later Shape shows that.
	Suspension string
}

// NameVersions reveals a rename that was undone.
type NameVersions struct {
	// Table covers the table's schema and its row type, which little other DDL changes, and pathVersionSQL.
	Table string
	// OtherColumns covers the columns that are not mapped, and the dropped ones.
	OtherColumns uint64
}

// RemoveLeaves returns s without the leaves that next lacks, and their OIDs in ascending order.
func (s *Shape) RemoveLeaves(next *Shape) (remaining *Shape, removedOIDs []uint32) {
	remaining = new(*s)
	remaining.Leaves = maps.Clone(s.Leaves)
	for _, oid := range slices.Sorted(maps.Keys(s.Leaves)) {
		if !next.HasLeaf(oid) {
			delete(remaining.Leaves, oid)
			removedOIDs = append(removedOIDs, oid)
		}
	}
	return remaining, removedOIDs
}

// RemoveLastColumns returns s as it was before the ADD COLUMN of its last count columns.
func (s *Shape) RemoveLastColumns(count int) *Shape {
	earlier := new(*s)
	earlier.Columns, earlier.ValueIndexes = s.Columns[:len(s.Columns)-count], s.ValueIndexes[:len(s.ValueIndexes)-count]
	return earlier
}

// AddColumn returns f with column as the last field of its values.
func (f *RowFormat) AddColumn(column Column) *RowFormat {
	extended := new(*f)
	extended.Columns = append(slices.Clip(f.Columns), column)
	extended.ValueIndexes = append(slices.Clip(f.ValueIndexes), len(f.Columns))
	return extended
}

// NewStreamedColumn returns a column from its description in the stream. Unless isComplete, that suffices only for
// NULL.
func NewStreamedColumn(name string, typeOID uint32) (column Column, isComplete bool) {
	column = Column{Name: name, TypeOID: NormalizeType(typeOID), BaseOID: NormalizeType(typeOID)}
	types := typeMaps.Get().(*pgtype.Map)
	defer typeMaps.Put(types)
	known, isKnown := types.TypeForOID(typeOID)
	if !isKnown || typeOID >= firstCatalogOID {
		return column, false
	}
	if array, isArray := known.Codec.(*pgtype.ArrayCodec); isArray {
		column.BaseOID, column.IsArray = NormalizeType(array.ElementType.OID), true
	}
	return column, true
}

// FormatMissingMember returns the JSON member of column for a result of MissingValueSQL.
func FormatMissingMember(column *Column, missingValues []byte) (string, error) {
	var text []byte
	if missingValues != nil {
		array, err := parseArray(missingValues)
		if err != nil {
			return "", err
		} else if len(array.Elements) != 1 {
			// The type has another delimiter, so the commas of its only element have needed no quotes.
			text = missingValues[1 : len(missingValues)-1]
		} else if array.Elements[0].Valid {
			text = append([]byte{}, array.Elements[0].String...)
		}
	}
	member, err := appendField(append(appendString(nil, []byte(column.Name)), ':'), column, text)
	return string(member), err
}
