package catalog

import (
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/yamlfile"
)

var (
	// stableOutputs are not immutable, but depend only on the session's settings or on labels.
	stableOutputs = []string{"date_out", "timestamp_out", "timestamptz_out", "interval_out", "cash_out", "enum_out"}
	// vectorOutputs are of arrays whose text has another syntax.
	vectorOutputs = []string{"int2vectorout", "oidvectorout"}
)

// resolveColumns completes the RowFormat, and reports whether every column exists.
func (t *tableCheck) resolveColumns() bool {
	for _, name := range t.mapping.KeyColumns {
		t.shape.KeyIndexes = append(t.shape.KeyIndexes, t.addColumn(name))
	}
	for _, name := range listValueColumns(t.mapping, t.root) {
		t.shape.ValueIndexes = append(t.shape.ValueIndexes, t.addColumn(name))
	}
	return !slices.Contains(t.shape.KeyIndexes, -1) && !slices.Contains(t.shape.ValueIndexes, -1)
}

func listValueColumns(mapping *config.PostgresTable, table *member) []string {
	switch {
	case mapping.ValueColumn != "":
		return []string{mapping.ValueColumn}
	case len(mapping.Columns) == 0:
		return table.listColumnNames()
	}
	return mapping.Columns
}

func (m *member) listColumnNames() (names []string) {
	for _, attribute := range m.Attributes {
		names = append(names, attribute.Name)
	}
	return names
}

// addColumn returns the index of the named column in the shape's Columns, or -1.
func (t *tableCheck) addColumn(name string) int {
	if index := slices.IndexFunc(t.shape.Columns, func(column Column) bool { return column.Name == name }); index >= 0 {
		return index
	}
	attribute := t.root.findAttribute(name)
	switch {
	case attribute == nil:
		t.refuseTable("table %s has no column %q; %s", t.root.Name, name, yamlfile.SuggestName(name, t.root.listColumnNames()))
		return -1
	case attribute.Generated == "v":
		t.refuseColumn(name, "is a virtual generated column, which the stream omits")
	case attribute.Generated != "" && t.serverVersion < generatedColumnsVersion:
		t.refuseColumn(name, "is a generated column, which the stream omits before PostgreSQL 18")
	case attribute.Generated != "":
		t.requireGeneratedColumns()
	}
	t.shape.Columns = append(t.shape.Columns, t.classifyColumn(attribute))
	return len(t.shape.Columns) - 1
}

func (t *tableCheck) refuseColumn(name, problem string) {
	t.refuseTable("column %q of table %s %s; list the other columns under `columns`", name, t.root.Name, problem)
}

// classifyColumn accepts a type if its text follows from the row and from enum labels, and its JSON from that text.
func (t *tableCheck) classifyColumn(attribute *attribute) Column {
	column := Column{Name: attribute.Name, TypeOID: NormalizeType(attribute.Types[0].OID)}
	for _, dataType := range attribute.Types {
		var isSupported bool
		isInRange := column.BaseOID != 0
		switch {
		case dataType.Kind == "d":
			continue
		case dataType.Output == "array_out":
			isSupported = isInRange || !column.IsArray && dataType.Delimiter == ","
			column.IsArray = column.IsArray || !isInRange
		case !isInRange && dataType.OID >= firstUserOID && dataType.JSONCast != nil:
			column.BaseOID, isSupported = hstoreOID, *dataType.JSONCast == "hstore_to_json"
		default:
			isSupported = dataType.Kind == "r" || dataType.Kind == "m" || slices.Contains(stableOutputs, dataType.Output) ||
				dataType.IsImmutable && !slices.Contains(vectorOutputs, dataType.Output)
			if !isInRange {
				column.BaseOID, column.IsEnum = NormalizeType(dataType.OID), dataType.Kind == "e"
			}
			if dataType.Kind == "e" {
				t.shape.Labels[dataType.OID], t.shape.HasRangeOverEnum = dataType.Labels, t.shape.HasRangeOverEnum || isInRange
			}
		}
		if !isSupported {
			t.refuseColumn(attribute.Name, "has the unsupported type "+dataType.Name+
				" (a composite or nested array type, one with its own cast to json, or one whose text names other objects)")
		}
	}
	return column
}
