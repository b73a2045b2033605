package viewlang

import (
	"bytes"
	"slices"
)

// DependsOnField reports whether the output can change when the rows of table gain a top-level field.
func (d *Definition) DependsOnField(table, field string) bool {
	return slices.ContainsFunc(d.references, func(target reference) bool {
		// A row's version changes too.
		return target.kind != referenceKeyPart && d.getTable(target.index) == table &&
			(target.field == "" || target.field == field)
	})
}

// DependsOnDifference is false if no contribution changes when a row of table is written with next in place of
// previous, because the two have the same text in every field that the view reads.
func (d *Definition) DependsOnDifference(table string, previous, next []byte) bool {
	isEqual := bytes.Equal(previous, next)
	for i := range d.references {
		target := &d.references[i]
		if target.kind != referenceKeyPart && target.field == "" && d.getTable(target.index) == table &&
			(target.kind == referenceVersion || !isEqual) {
			return true
		}
	}
	for index := 0; index <= len(d.Joins) && !isEqual; index++ {
		if d.getTable(index) == table && !haveEqualMembers(previous, next, d.memberNames[index]) {
			return true
		}
	}
	return false
}

// haveEqualMembers is false unless scanMembers accepts both rows.
func haveEqualMembers(first, second []byte, names []string) bool {
	var buffer [16]jsonValue
	values := slices.Grow(buffer[:0], 2*len(names))[:2*len(names)]
	firstValues, secondValues := values[:len(names)], values[len(names):]
	return scanMembers(first, names, firstValues) && scanMembers(second, names, secondValues) &&
		slices.Equal(firstValues, secondValues)
}
