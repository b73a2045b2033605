package viewlang

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
	"github.com/betterfield/freshpath/internal/viewlang/scalar"
)

const (
	byteaName   = "bytea"
	citextName  = "citext"
	varcharName = "character varying"
)

// typeModifier matches (length) or (precision,scale).
var typeModifier = regexp.MustCompile(`\((\d+)(?:,(-?\d+))?\)`)

// sqlTypes holds each type that is not opaque, by its name without a modifier.
var sqlTypes = map[string]*valueType{
	"smallint": numberType, "integer": numberType, "bigint": numberType,
	"numeric": numberType, "real": numberType, "double precision": numberType,
	"text": textType, varcharName: textType, "character": textType, "name": textType, `"char"`: textType,
	"json": jsonType, "jsonb": jsonType, "hstore": jsonType,

	"boolean":                     booleanType,
	"enum":                        {kind: kindEnum},
	citextName:                    {kind: kindInexactText},
	"uuid":                        newScalarType(scalar.UUID),
	"date":                        newScalarType(scalar.Date),
	"time without time zone":      newScalarType(scalar.Time),
	"time with time zone":         newScalarType(scalar.TimeTZ),
	"timestamp without time zone": newScalarType(scalar.Timestamp),
	"timestamp with time zone":    newScalarType(scalar.TimestampTZ),
}

var opaqueTypesWithOneSpelling = []string{
	"bit", "bit varying", byteaName, "cidr", "inet", "ltree", "macaddr", "macaddr8", "money", "oid", "pg_lsn",
	"daterange", "int4range", "int8range", "tsrange", "tstzrange",
	"datemultirange", "int4multirange", "int8multirange", "tsmultirange", "tstzmultirange",
}

// Schema describes the keys and the rows of a base table or a view.
type Schema struct {
	// key is nil if the keys are arbitrary text, of which a pattern binds parts of partType.
	key      *keyLayout
	partType *valueType
	row      *valueType
	// hasCanonicalKey and hasCanonicalRow say that a key or a row can hold a result of canonicalizeText.
	hasCanonicalKey, hasCanonicalRow bool
}

var uncheckedSchema = &Schema{partType: uncheckedType, row: uncheckedType}

// NewEmbeddedSchema returns the schema of a table of the embedded source.
func NewEmbeddedSchema() *Schema { return &Schema{partType: textType, row: jsonType} }

// NewTableSchema returns the schema of a mapped SQL table. No literal between two key columns may be empty.
func NewTableSchema(table Table) *Schema {
	var parts []*valueType
	for i, column := range table.KeyColumns {
		part := table.buildTextType(column)
		part.partName, part.keyColumn = column.Name, strconv.Quote(table.From)+column.Name
		if escape := keyformat.FindMappingFormat(table.KeyLiterals, i); part.canContain(byte(escape)) {
			part.escape = escape
		}
		parts = append(parts, part)
	}
	schema := &Schema{key: newKeyLayout(table.KeyLiterals, parts), partType: textType}
	if table.IsSingleValue {
		schema.row = table.buildRowType(table.ValueColumns[0])
		return schema
	}
	fields := map[string]*valueType{}
	for _, column := range table.ValueColumns {
		fields[column.Name], _ = table.buildFieldType(column)
	}
	schema.row = newObjectType(fields)
	return schema
}

// buildFieldType returns the type of the column's JSON, and the encoding.scale of its text.
func (table Table) buildFieldType(c Column) (_ *valueType, scale int) {
	name, isArray := strings.CutSuffix(typeModifier.ReplaceAllString(c.Type, ""), "[]")
	t := &valueType{kind: kindOpaque}
	if known := sqlTypes[name]; known != nil {
		t = known.clone()
	}
	t.sqlName, t.collation, t.enumLabels = name, c.Collation, table.EnumLabels[c.Name]
	if c.IsNondeterministic && t.kind == kindText {
		t.kind = kindInexactText
	}
	// typeModifier admits only integers, and an omitted scale is zero.
	switch modifier := typeModifier.FindStringSubmatch(c.Type); {
	case name == "character" && modifier != nil:
		t.paddedLength, _ = strconv.Atoi(modifier[1])
	case name == "numeric" && modifier != nil:
		scale, _ = strconv.Atoi(modifier[2])
		scale = max(scale, 0)
	case name == "numeric" || name == "real" || name == "double precision":
		scale = variableScale
	}
	if t.isSQLElement = isArray; isArray {
		return newArrayType(t), scale
	}
	return t, scale
}

// buildTextType returns the type of PostgreSQL's text of the column.
func (table Table) buildTextType(c Column) *valueType {
	t, scale := table.buildFieldType(c)
	if t.isContainer() {
		return &valueType{kind: kindOpaque, sqlName: c.Type}
	}
	t.scale, t.isQuoted = scale, t.kind == kindNumber || t.kind == kindBoolean
	t.isColumnText = t.scalar == scalar.Boolean || t.scalar == scalar.Timestamp || t.scalar == scalar.TimestampTZ
	return t
}

// buildRowType returns the type of the column as a whole row, which is PostgreSQL's text for all but arrays and bytea.
func (table Table) buildRowType(c Column) *valueType {
	field, _ := table.buildFieldType(c)
	if field.kind == kindNumber || field.isContainer() && c.Type != "hstore" {
		return field
	}
	t := table.buildTextType(c)
	if t.isWholeText = t.scalar == 0; c.Type == byteaName {
		t.kind = kindText
	}
	return t
}
