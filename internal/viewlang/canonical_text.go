package viewlang

import "github.com/expr-lang/expr/ast"

// hasWriterSpelling reports whether a value of t is a scalar.Value in whichever spelling its JSON has.
func (t *valueType) hasWriterSpelling() bool { return t.kind == kindScalar && t.isDeclared }

// canonicalizeText gives a value that is about to lose its type the text that a SQL column of that type has.
func (c *compiler) canonicalizeText(node ast.Node, operand *program) *program {
	t := operand.valueType
	if !t.hasWriterSpelling() || !c.definition.HasCanonicalText {
		return operand
	}
	c.usesCanonicalText = true
	return operand.convert(node, newStringConverter(func(text string) (any, error) {
		if canonical, err := t.parseText(text); err == nil {
			return canonical, nil
		}
		// A branch of any JSON type can hold other text.
		return text, nil
	}))
}
