package migration

import (
	"cmp"
	"slices"
	"strings"

	"github.com/expr-lang/expr/ast"
	"github.com/expr-lang/expr/file"
	"github.com/expr-lang/expr/parser/lexer"
	"go.yaml.in/yaml/v3"

	"github.com/betterfield/freshpath/internal/viewlang"
)

// editor collects edits of expressions, and keeps the rest of their text as its author wrote it.
type editor struct{ edits []edit }

// edit replaces the bytes from start to end of a scalar.
type edit struct {
	scalar     *yaml.Node
	start, end int
	text       string
	// node tells two edits apart from one that is repeated.
	node ast.Node
}

// replaceRange takes offsets in the characters of the source of e.
func (d *editor) replaceRange(e *viewlang.TypedExpression, node ast.Node, from, to int, text string) {
	findOffset := func(index int) int { return e.Offset + len(string([]rune(e.Source)[:index])) }
	if added := (edit{e.Field.Node, findOffset(from), findOffset(to), text, node}); !slices.Contains(d.edits, added) {
		d.edits = append(d.edits, added)
	}
}

var literalEscaper = strings.NewReplacer(`\`, `\\`, `'`, `\'`, "\n", `\n`, "\r", `\r`, "<", `\x3c`, ">", `\x3e`)

func (d *editor) replaceLiteral(e *viewlang.TypedExpression, literal *ast.StringNode, value string) {
	if value != literal.Value {
		d.replaceRange(e, literal, literal.Location().From, literal.Location().To, "'"+literalEscaper.Replace(value)+"'")
	}
}

func (d *editor) wrapInCall(e *viewlang.TypedExpression, node ast.Node, functions ...string) {
	from, to := findExtent(e.Source, node)
	d.replaceRange(e, node, from, from, strings.Join(functions, "(")+"(")
	d.replaceRange(e, node, to, to, strings.Repeat(")", len(functions)))
}

// applyEdits returns their number.
func (d *editor) applyEdits() int {
	edits := d.edits
	slices.SortStableFunc(edits, func(a, b edit) int { return cmp.Or(b.start-a.start, b.end-a.end) })
	for _, e := range edits {
		e.scalar.Value, e.scalar.Tag = e.scalar.Value[:e.start]+e.text+e.scalar.Value[e.end:], "!!str"
	}
	d.edits = nil
	return len(edits)
}

// findExtent returns the characters of source that node spans. The location of a node is only that of one token.
func findExtent(source string, node ast.Node) (from, to int) {
	from = len(source)
	visitNodes(node, func(descendant ast.Node) {
		if location := descendant.Location(); location.To > 0 {
			from, to = min(from, location.From), max(to, location.To)
		}
	})
	tokens, _ := lexer.Lex(file.NewSource(source)) // The source has been parsed.
	var openings []int
	first, last := from, to
	for _, token := range tokens {
		if token.Is(lexer.Bracket, "(", "[", "{") {
			openings = append(openings, token.From)
		} else if token.Kind == lexer.Bracket {
			opening := openings[len(openings)-1]
			openings = openings[:len(openings)-1]
			// The partner of each bracket between the tokens belongs to the node too.
			if first <= opening && opening < last || first <= token.From && token.From < last {
				from, to = min(from, opening), max(to, token.To)
			}
		}
	}
	return from, to
}

// visitNodes visits root after its descendants.
func visitNodes(root ast.Node, visit func(ast.Node)) {
	ast.Find(root, func(node ast.Node) bool {
		visit(node)
		return false
	})
}

// listOperands returns the nodes from whose values that of node is computed.
func listOperands(node ast.Node) []ast.Node {
	switch n := node.(type) {
	case *ast.UnaryNode:
		return []ast.Node{n.Node}
	case *ast.ChainNode:
		return []ast.Node{n.Node}
	case *ast.PredicateNode:
		return []ast.Node{n.Node}
	case *ast.BinaryNode:
		return []ast.Node{n.Left, n.Right}
	case *ast.MemberNode:
		return []ast.Node{n.Node, n.Property}
	case *ast.PairNode:
		return []ast.Node{n.Value, n.Key}
	case *ast.SliceNode:
		return slices.DeleteFunc([]ast.Node{n.Node, n.From, n.To}, func(operand ast.Node) bool { return operand == nil })
	case *ast.ConditionalNode:
		return []ast.Node{n.Cond, n.Exp1, n.Exp2}
	case *ast.ArrayNode:
		return n.Nodes
	case *ast.MapNode:
		return n.Pairs
	case *ast.BuiltinNode:
		return n.Arguments
	case *ast.CallNode:
		return n.Arguments
	}
	return nil
}
