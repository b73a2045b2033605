package viewlang

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/expr-lang/expr/ast"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
)

var errNeedsCollation = errors.New("so name its order: add `collate: bytes`, or a language as in `collate: en`")

// Mistake is a type error in a definition. Its last fields describe a repair, if there is a mechanical one.
type Mistake struct {
	Field yamlfile.Field
	Err   error
	// Source is the expression within Field, or empty.
	Source string
	// Member is the path of a JSON value that needs a declaration: the name of its row, and then those of members,
	// with "*" for an element.
	Member []string
	// NeedsCollation says that `collate` is missing.
	NeedsCollation bool
	// Operand is a node of Source that is text once Function, which is string or keyText, is applied to it.
	Operand  ast.Node
	Function string
}

func (e *expression) newMistake(node ast.Node, err error) Mistake {
	return Mistake{
		Field: e.field, Source: e.source, NeedsCollation: errors.Is(err, errNeedsCollation),
		Err: fmt.Errorf("expression %.80q, column %d: %w", e.source, node.Location().From+1, err),
	}
}

// addRepair sets the repair that the type of operand allows, unless m has one.
func (m *Mistake) addRepair(operand ast.Node, t *valueType) {
	switch {
	case m.NeedsCollation || m.Member != nil || m.Operand != nil:
	case t.canBeDeclaredAsJSON() && t.path != nil && (t.kind == kindText || t.kind == kindCopyOnly):
		m.Member = t.path
		m.Err = fmt.Errorf("%w; if %s holds JSON, add %s to the view", m.Err, formatPath(t.path), formatDeclaration(t.path))
	case t.span != nil:
		m.Operand, m.Function = operand, keyTextFunction
	case t.getJSONTypes() == typeString && t.kind > kindText:
		m.Operand, m.Function = operand, "string"
	}
}

func (t *valueType) describeCopyOnly() error {
	if t.span == nil {
		return errors.New("the value can be text or JSON, or has too many possible types, so it can only be copied")
	}
	return fmt.Errorf("the placeholder holds %q and not one column, so it can only be copied; "+
		"give the pattern all the text of its table's keys, or apply keyText()", strings.Join(t.span.literals, "<…>"))
}

func (c *checker) addMistake(mistake Mistake) {
	if !slices.ContainsFunc(c.mistakes, func(other Mistake) bool {
		return mistake.Member != nil && slices.Equal(other.Member, mistake.Member) ||
			other.Field.Node == mistake.Field.Node && other.Err.Error() == mistake.Err.Error()
	}) {
		c.mistakes = append(c.mistakes, mistake)
	}
}

// reportResult reports err, unless it is nil, about the result of e.
func (c *checker) reportResult(e *expression, err error) {
	if err != nil {
		mistake := e.newMistake(e.tree, err)
		// Unlike string(), keyText() leaves null as it is.
		if mistake.addRepair(e.tree, e.valueType); mistake.Operand != nil {
			mistake.Function = keyTextFunction
		}
		c.addMistake(mistake)
	}
}

// reportOperands reports err, unless it is nil, about the compiled operands of node.
func (c *compiler) reportOperands(node ast.Node, err error, operands ...ast.Node) {
	if err != nil {
		mistake := c.expression.newMistake(node, err)
		for _, operand := range operands {
			mistake.addRepair(operand, c.compileNode(operand).valueType)
		}
		c.addMistake(mistake)
	}
}
