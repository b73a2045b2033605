package viewlang

// Column describes one SQL column.
type Column struct {
	Name string
	// Type is the result of format_type for the column's type without domains and with its modifier, such as
	// "numeric(4,2)", "character(3)" or "timestamp with time zone[]". It is "enum" or "enum[]" for every enum, and
	// an extension's type has no schema, as in "citext".
	Type string
	// Collation is the name of the column's collation, or empty if that orders by bytes.
	Collation string
	// Locale is that of Collation, such as "en" or "en_US.UTF-8", or empty if the collation has rules of its own.
	Locale string
	// IsNondeterministic says that the collation can call different bytes equal.
	IsNondeterministic bool
}

// Table describes the mapping of a SQL table.
type Table struct {
	// From is equal for two mappings of one SQL table.
	From string
	// Key column i lies between KeyLiterals i and i+1.
	KeyLiterals []string
	KeyColumns  []Column
	// ValueColumns are the fields of a row or, if IsSingleValue, the one column that is the whole row.
	ValueColumns  []Column
	IsSingleValue bool
	// EnumLabels holds the labels of each enum column, by its name. No evaluation depends on them, so they are not
	// stored. Without them, every literal is accepted as a label.
	EnumLabels map[string][]string `json:"-"`
}
