package viewlang

import (
	"slices"
	"strconv"

	"github.com/expr-lang/expr/ast"
)

type referenceKind uint8

const (
	referenceKeyPart referenceKind = iota
	referenceRow
	referenceVersion
)

var referenceTypes = [...]typeSet{referenceKeyPart: typeString, referenceRow: typeAny, referenceVersion: typeNumber}

// reference is a key part, a row's version, or a row or one of its nested fields.
type reference struct {
	kind referenceKind
	// index is that of the row: 0 for `from`, then the joins. For a key part it is that of the placeholder in a scope,
	// and that in Evaluator.parts in a variable.
	index int
	// path holds the member names and array indexes of the field. It is empty for the whole row.
	path []string
	// field is the first element of path, unless that is an array index.
	field string
}

func (r reference) equals(other reference) bool {
	return r.kind == other.kind && r.index == other.index && r.field == other.field && slices.Equal(r.path, other.path)
}

// variable is a reference of one expression. Each chain of constant member accesses becomes one, so that evaluation
// extracts single fields and never decodes a whole row.
type variable struct {
	reference
	valueType *valueType
	// checks holds that of the row, and then that of each element of path.
	checks []memberCheck
	// fieldIndex is that of reference in Definition.references.
	fieldIndex int
	// memberIndex is that of field in Definition.memberNames, if field is set.
	memberIndex int
	// plainKinds has a bit for each jsonKind with which that member is the value, and passes checks.
	plainKinds uint8
}

// findVariable returns nil unless node is a reference.
func (c *compiler) findVariable(node ast.Node) *variable {
	switch n := node.(type) {
	case *ast.IdentifierNode:
		if target, isFound := c.expression.scope[n.Value]; isFound {
			return c.bindName(target)
		}
	case *ast.ChainNode:
		return c.findVariable(n.Node)
	case *ast.MemberNode:
		target, name := c.findVariable(n.Node), getMemberName(n)
		if target == nil || target.kind != referenceRow || name == anyMember || isCharacterAccess(target.valueType, name) {
			return nil
		}
		if _, isNamed := n.Property.(*ast.StringNode); isNamed && len(target.path) == 0 {
			target.field = name
		}
		found := c.findMemberType(n, target.valueType, name)
		target.path, target.checks = append(target.path, name), append(target.checks, newMemberCheck(found))
		target.valueType = found.valueType
		return target
	}
	return nil
}

func (c *checker) bindName(target reference) *variable {
	switch target.kind {
	case referenceKeyPart:
		bound := c.placeholders[target.index]
		c.definition.readBoundaries |= bound.outerBoundaries
		c.definition.copiedBoundaries |= bound.outerBoundaries | bound.innerBoundaries
		c.definition.ReadsLongKeyParts = c.definition.ReadsLongKeyParts || bound.valueType.canBeCut()
		return newKeyPartVariable(bound.partIndex, bound.valueType)
	case referenceRow:
		row := c.rows[target.index]
		return &variable{reference: target, valueType: row, checks: []memberCheck{newMemberCheck(member{valueType: row})}}
	default:
		return &variable{reference: target, valueType: numberType}
	}
}

func newKeyPartVariable(partIndex int, t *valueType) *variable {
	return &variable{reference: reference{kind: referenceKeyPart, index: partIndex}, valueType: t}
}

// getMemberName returns anyMember unless the property is a literal.
func getMemberName(n *ast.MemberNode) string {
	switch property := n.Property.(type) {
	case *ast.StringNode:
		return property.Value
	case *ast.IntegerNode:
		return strconv.Itoa(property.Value)
	default:
		return anyMember
	}
}

func (c *compiler) compileVariable(target *variable) *program {
	e := c.expression
	index := slices.IndexFunc(e.variables, func(v *variable) bool { return v.equals(target.reference) })
	if index < 0 {
		index, e.variables = len(e.variables), append(e.variables, target)
		if target.fieldIndex = c.definition.addReference(target.reference); target.field != "" {
			target.plainKinds = target.findPlainKinds()
			names := &c.definition.memberNames[target.index]
			if target.memberIndex = slices.Index(*names, target.field); target.memberIndex < 0 {
				target.memberIndex, *names = len(*names), append(*names, target.field)
			}
		}
	}
	return &program{
		valueType: target.valueType, types: referenceTypes[target.kind], variable: e.variables[index],
		run: func(m *machine) (any, error) { return m.loadVariable(index) }, runPlain: newPlainVariable(e.variables[index]),
	}
}

// addReference returns the index of target in d.references.
func (d *Definition) addReference(target reference) int {
	if index := slices.IndexFunc(d.references, target.equals); index >= 0 {
		return index
	}
	if target.kind == referenceVersion && !slices.Contains(d.VersionedTables, d.getTable(target.index)) {
		d.VersionedTables = append(d.VersionedTables, d.getTable(target.index))
	}
	d.references = append(d.references, target)
	return len(d.references) - 1
}

// findPlainKinds returns v.plainKinds.
func (v *variable) findPlainKinds() (kinds uint8) {
	if len(v.path) != 1 || v.valueType.isWholeText || v.checks[0].rejected&typeObject != 0 ||
		v.checks[1].declared.hasCheckedContent {
		return 0
	}
	for _, kind := range []jsonKind{jsonFalse, jsonTrue, jsonNumber, jsonString} {
		if v.checks[1].checkValue(jsonValue{kind: kind}) == nil {
			kinds |= 1 << kind
		}
	}
	return kinds
}

// extractValue returns the variable's field of a row, which is valid JSON, and checks its declarations. members is nil,
// or the result of scanMembers for a variable with a field.
func (v *variable) extractValue(row string, members []jsonValue) (value jsonValue, err error) {
	if value = (jsonValue{text: row, kind: jsonContainer}); members == nil {
		value = parseValue(row)
	}
	if v.checks[0].rejected != 0 {
		err = v.checks[0].checkValue(value)
	}
	// The members of an optional object are null if it is, but a row that is null lacks its required ones.
	for i := 0; i < len(v.path) && err == nil; i++ {
		isPresent := i == 0 || !value.isNull()
		if i == 0 && members != nil {
			value = members[v.memberIndex]
		} else {
			value, err = value.extractMember(v.path[i])
		}
		if err == nil && isPresent && v.checks[1+i].rejected != 0 {
			err = v.checks[1+i].checkValue(value)
		}
	}
	if check := &v.checks[len(v.path)]; err == nil && check.declared.hasCheckedContent {
		err = check.checkContent(value)
	}
	return value, err
}
