package viewlang

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
)

// maxTypeStepCount bounds the visits of nested types, whose number can multiply with each stacked view.
const maxTypeStepCount = 10_000

// checker type-checks one Definition.
type checker struct {
	definition *Definition
	// rows holds the type of the `from` row, and then that of each join.
	rows         []*valueType
	placeholders []boundPlaceholder
	mistakes     []Mistake
	// syntaxErrors do not depend on types.
	syntaxErrors []Mistake
	// usedTypes holds those of all nodes and input key parts.
	usedTypes     []*valueType
	keyLiterals   [][]string
	typeStepCount int
	// usesRevisedSemantics says that the view uses `string`, a checked content, or an equality of objects or of JSON
	// with a scalar. It changes TypeText, so that an upgrade rebuilds only the views whose rows can differ.
	usesRevisedSemantics bool
	// canonicalTextCount counts the conversions of Definition.HasCanonicalText. Any of them changes TypeText too.
	canonicalTextCount int
	// comparesBinaryValues is set by compileComparedOperands, and ordersNewSymbols by checkOrder. Both change TypeText.
	comparesBinaryValues, ordersNewSymbols bool
	// joinsWrittenKeys is set while a join of keys that have the spelling of their writers is compiled.
	joinsWrittenKeys bool
}

func (c *checker) takeTypeStep() bool {
	c.typeStepCount++
	return c.typeStepCount <= maxTypeStepCount
}

// Compile type-checks the view against the schemas of its input tables, and returns the schema of its output. The uses
// of a table without a schema are not checked, and the view must then not be evaluated. A view with mistakes refuses
// every row. Compile must precede any evaluation.
func (d *Definition) Compile(inputs map[string]*Schema) (*Schema, []Mistake) {
	if d.from == nil {
		// Parse has reported an error.
		return uncheckedSchema, nil
	}
	c := &checker{definition: d}
	output := c.checkDefinition(inputs)
	if d.TypeText = c.formatTypeText(); len(c.mistakes) > 0 {
		d.Refuse(fmt.Errorf("its definition needs an edit: %w", c.mistakes[0].Err))
		return uncheckedSchema, c.mistakes
	}
	return output, nil
}

func (c *checker) formatTypeText() string {
	text := fmt.Appendf(nil, "%q", c.keyLiterals)
	// Only beside char(n) does varchar differ from text.
	hasPadding := slices.ContainsFunc(c.usedTypes, func(t *valueType) bool { return t.paddedLength > 0 })
	for _, t := range c.usedTypes {
		text = t.appendFingerprint(fmt.Append(text, hasPadding && t.sqlName == varcharName))
		c.usesRevisedSemantics = c.usesRevisedSemantics || t.hasCheckedContent
	}
	if c.usesRevisedSemantics {
		text = append(text, "revision 1"...)
	}
	if c.canonicalTextCount > 0 {
		text = append(text, "canonical text"...)
	}
	if c.ordersNewSymbols {
		text = append(text, "new symbols"...)
	}
	if c.comparesBinaryValues {
		text = append(text, "binary floats"...)
	}
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// Refuse makes every row of the view fail with cause. It must follow Compile, and precede any evaluation.
func (d *Definition) Refuse(cause error) {
	d.refusal, d.isConcatenation, d.TypeText = cause, false, "refused: "+cause.Error()
}

func (c *checker) checkDefinition(inputs map[string]*Schema) *Schema {
	d := c.definition
	d.references, d.optionalMembers, d.refusal, d.readBoundaries, d.copiedBoundaries = nil, nil, nil, 0, 0
	clear(d.memberNames[:])
	d.ColumnOrders, d.RealComparisons, d.ReadsLongKeyParts = nil, nil, false
	output := &Schema{partType: textType}
	for i, name := range d.rowNames {
		input := cmp.Or(inputs[d.getTable(i)], uncheckedSchema)
		if i == 0 {
			c.bindPattern(input)
			output.hasCanonicalKey, d.ReadsLongKeyParts = input.hasCanonicalKey, d.from.dividesParts()
		} else {
			c.checkJoin(&d.Joins[i-1], input)
		}
		output.hasCanonicalRow = output.hasCanonicalRow || input.hasCanonicalRow
		row := input.row.cloneWithPath([]string{name})
		if declared, isDeclared := d.declarations[name]; isDeclared {
			row = c.applyDeclaration(row, declared).cloneWithPath(row.path)
		}
		if c.rows = append(c.rows, row); input.partType == uncheckedType {
			output.partType = uncheckedType
		}
		if input.key != nil {
			c.usedTypes, c.keyLiterals = append(c.usedTypes, input.key.parts...), append(c.keyLiterals, input.key.literals)
		}
	}
	if d.where != nil {
		c.compileExpression(d.where, typeBoolean|typeNull)
	}
	if d.Kind == KindAggregate {
		output.row = c.checkAggregates()
	} else {
		output.row = c.checkSelection()
	}
	previousCount := c.canonicalTextCount
	if c.checkOutputKey(); output.partType != uncheckedType {
		output.key = d.key.layout
	}
	output.hasCanonicalKey = output.hasCanonicalKey || c.canonicalTextCount > previousCount ||
		output.hasCanonicalRow && !d.key.usesOnlyKeyParts()
	output.hasCanonicalRow = output.hasCanonicalRow || output.hasCanonicalKey || c.canonicalTextCount > 0
	d.isConcatenation, d.ComputedMembers = d.canConcatenate(), d.NewMemberPresence()
	return output
}

func (c *checker) checkAggregates() *valueType {
	fields := map[string]*valueType{}
	for _, aggregate := range c.definition.Aggregates {
		fields[aggregate.name] = numberType
		switch aggregate.Function {
		case FunctionCount:
		case FunctionSum:
			c.compileExpression(aggregate.argument, typeNumber|typeNull)
			c.recordFloatArithmetic(aggregate.argument, aggregate.argument.valueType)
		case FunctionMin, FunctionMax:
			c.checkRank(aggregate.argument, c.definition.collation)
			fields[aggregate.name] = aggregate.argument.valueType.getCopiedType()
		}
	}
	return newObjectType(fields)
}

func (c *checker) checkRank(rank *expression, order *collation) {
	c.compileExpression(rank, typeAny)
	c.reportResult(rank, c.checkOrder(rank.valueType, order))
	c.recordColumnOrder(rank, order, rank.tree)
}

func (c *checker) checkSelection() *valueType {
	d, fields := c.definition, map[string]*valueType{}
	for _, column := range d.columns {
		c.compileExpression(column.value, typeAny)
		fields[column.name] = column.value.valueType.getCopiedType()
		if column.value.program == nil && column.value.variables[0].valueType.isWholeText {
			// A whole row is copied as JSON if it is valid JSON.
			fields[column.name] = &valueType{kind: kindCopyOnly}
		}
	}
	row := newObjectType(fields)
	if len(d.columns) == 1 && d.columns[0].prefix == "" {
		row = fields[""]
	}
	for _, field := range d.sortFields {
		c.checkRank(field.value, field.collation)
	}
	if d.Kind == KindTop {
		return newArrayType(row)
	}
	return row
}
