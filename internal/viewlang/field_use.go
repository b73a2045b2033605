package viewlang

import "slices"

// DependsOnField reports whether the output can change when the rows of table gain a top-level field.
func (d *Definition) DependsOnField(table, field string) bool {
	return slices.ContainsFunc(d.references, func(target reference) bool {
		// A row's version changes too.
		return target.kind != referenceKeyPart && d.getTable(target.index) == table &&
			(target.field == "" || target.field == field)
	})
}
