package migration

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/expr-lang/expr/ast"
	"go.yaml.in/yaml/v3"
	"golang.org/x/text/language"

	"github.com/betterfield/freshpath/internal/viewlang"
	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
	"github.com/betterfield/freshpath/internal/viewlang/scalar"
)

var (
	equalityOperators = []string{"==", "!=", "in"}
	orderingOperators = []string{"<", "<=", ">", ">=", "min", "max"}
	// moneyText matches an amount as the default locale spells it.
	moneyText = regexp.MustCompile(`^(\$0\.00|-?\$0\.(0[1-9]|[1-9]\d)|-?\$[1-9]\d{0,2}(,\d{3})*\.\d\d)$`)
	// firstInstants holds, for each type, the text that completes a prefix to the lowest value that has it.
	firstInstants = map[scalar.Type]string{
		scalar.Date: "0000-01-01", scalar.Time: "00:00:00",
		scalar.Timestamp: "0000-01-01T00:00:00", scalar.TimestampTZ: "0000-01-01T00:00:00+00:00",
	}
)

// repairMistakes declares members first, because the other mistakes can follow from their types.
func (m *migrator) repairMistakes() {
	changeCount := m.changeCount
	for _, mistake := range m.Mistakes {
		if mistake.Member != nil {
			m.declareMember(mistake.Member)
		}
	}
	if m.changeCount > changeCount {
		return
	}
	expressions := m.Definition.ListExpressions()
	for _, e := range expressions {
		visitNodes(e.Tree, func(node ast.Node) { m.repairMoneyEquality(e, node) })
		for _, mistake := range m.Mistakes {
			if _, isInExpression := e.DescribeNode(mistake.Operand); isInExpression {
				m.repairOperand(e, mistake)
			}
		}
	}
	if slices.ContainsFunc(m.Mistakes, func(mistake viewlang.Mistake) bool { return mistake.NeedsCollation }) {
		m.nameCollations(expressions)
	}
}

// declareMember declares path as optional and of any type, which is how every member was read.
func (m *migrator) declareMember(path []string) {
	node := m.addEntry(m.view.Node, "members", "")
	for i, name := range path {
		if i > 0 && name != "*" {
			name = "optional " + name
		}
		node = m.addEntry(node, name, "any")
	}
}

// nameCollations names the order of `top`, and that of all other text that the view orders, if the texts have one
// language. Otherwise no `collate` gives the order of SQL.
func (m *migrator) nameCollations(expressions []*viewlang.TypedExpression) {
	top, languages := findEntry(m.view.Node, "top"), map[*yaml.Node][]string{}
	for _, e := range expressions {
		addLanguages := func(owner *yaml.Node, ordered ...ast.Node) {
			for _, node := range ordered {
				if t, _ := e.DescribeNode(node); t.Collation != "" {
					languages[owner] = append(languages[owner], m.findLanguage(t.Collation))
					return
				}
			}
			if !slices.ContainsFunc(ordered, func(node ast.Node) bool { return !canBeText(e, node) }) {
				languages[owner] = append(languages[owner], "")
			}
		}
		if top != nil && e.Field.Node == findEntry(top, "by") {
			addLanguages(top, e.Tree)
		} else if m.isInSection(e, "aggregate") && !strings.HasPrefix(strings.ToLower(e.Field.Node.Value), "sum") {
			addLanguages(m.view.Node, e.Tree)
		}
		visitNodes(e.Tree, func(node ast.Node) {
			if slices.Contains(orderingOperators, getOperator(node)) {
				addLanguages(m.view.Node, listOperands(node)...)
			}
		})
	}
	for owner, names := range languages {
		if len(slices.Compact(names)) == 1 && names[0] != "" {
			m.addEntry(owner, "collate", names[0])
		}
	}
}

func canBeText(e *viewlang.TypedExpression, node ast.Node) bool {
	t, _ := e.DescribeNode(node)
	return t.HoldsStrings && t.Scalar == 0 && !t.IsQuoted
}

// findLanguage returns the language tag of the named collation, or "".
func (m *migrator) findLanguage(collation string) string {
	for _, name := range slices.Sorted(maps.Keys(m.tables)) {
		for _, column := range slices.Concat(m.tables[name].KeyColumns, m.tables[name].ValueColumns) {
			if column.Collation != collation {
				continue
			}
			// A locale of the C library ends with its encoding.
			locale, _, _ := strings.Cut(column.Locale, ".")
			if tag, err := language.Parse(locale); err == nil && viewlang.CheckCollation(tag.String()) == nil {
				return tag.String()
			}
		}
	}
	return ""
}

// repairOperand makes the operand of mistake text, where an operation on its text was right.
func (m *migrator) repairOperand(e *viewlang.TypedExpression, mistake viewlang.Mistake) {
	operandType, _ := e.DescribeNode(mistake.Operand)
	parent := ast.Find(e.Tree, func(node ast.Node) bool { return slices.Contains(listOperands(node), mistake.Operand) })
	operator := getOperator(parent)
	others := slices.DeleteFunc(
		slices.Clone(listOperands(parent)),
		func(node ast.Node) bool { return node == mistake.Operand },
	)
	if len(others) != 1 {
		// The placeholder of a join that spans key parts is text that is already a part of a key.
		if operandType.IsSpan || parent == nil && !e.IsJoinedValue && m.isInSection(e, "join") {
			m.editor.wrapInCall(e, mistake.Operand, mistake.Function)
		}
		return
	}
	otherType, _ := e.DescribeNode(others[0])
	isTextual := operandType.IsSpan || operator == "+" && otherType.HoldsStrings
	if slices.Contains(orderingOperators, operator) {
		m.completePrefix(e, parent, operandType)
	} else if literals := listLiterals(others[0]); literals != nil {
		isTextual = isTextual ||
			!slices.ContainsFunc(literals, func(text string) bool { return !isOnlySpelling(operandType, text) })
	} else {
		// A key part was a string, and so was a date or a uuid. A JSON number never equalled its text.
		isString := operandType.IsQuoted && !otherType.IsAnyJSON || operandType.Scalar != 0
		isTextual = isTextual || isString && otherType.IsVariable && otherType.HoldsStrings && otherType.Scalar == 0
	}
	if isTextual {
		m.editor.wrapInCall(e, mistake.Operand, mistake.Function)
	}
}

// reportUnmatchableLiterals adds a mistake for each equality of a placeholder with literals that it never has, such as
// `store == '7'` for {7}. keyText() or `split: first` has made it compile, but its result is the same for every row.
func (m *migrator) reportUnmatchableLiterals() {
	for _, e := range m.Definition.ListExpressions() {
		visitNodes(e.Tree, func(node ast.Node) {
			if !slices.Contains(equalityOperators, getOperator(node)) {
				return
			}
			operands := listOperands(node)
			for i, operand := range operands {
				if getOperator(operand) == keyTextFunction {
					operand = listOperands(operand)[0]
				}
				name, isName := operand.(*ast.IdentifierNode)
				literals := listLiterals(operands[1-i])
				if isName && literals != nil && !slices.ContainsFunc(literals, func(text string) bool {
					return text == "" || m.Definition.CanBindText(e, name, text)
				}) {
					m.Mistakes = append(m.Mistakes, viewlang.Mistake{Field: e.Field, Err: fmt.Errorf(
						"placeholder <%s> is %.80q in no key; give the pattern all the text of its table's keys, "+
							"without `split: first`", name.Value, literals[0])})
				}
			}
		})
	}
}

func (m *migrator) isInSection(e *viewlang.TypedExpression, name string) bool {
	section := findEntry(m.view.Node, name)
	return section != nil && slices.Contains(section.Content, e.Field.Node)
}

// listLiterals returns nil unless node is a string literal, or an array of those.
func listLiterals(node ast.Node) (texts []string) {
	elements := []ast.Node{node}
	if array, isArray := node.(*ast.ArrayNode); isArray {
		elements = array.Nodes
	}
	for _, element := range elements {
		literal, isLiteral := element.(*ast.StringNode)
		if !isLiteral {
			return nil
		}
		texts = append(texts, literal.Value)
	}
	return texts
}

// isOnlySpelling reports whether text equals exactly the values of t that have that text.
func isOnlySpelling(t viewlang.NodeType, text string) bool {
	return t.SQLName == "citext" && strings.ToLower(text) == strings.ToUpper(text)
}

// repairMoneyEquality compares the text of money with literals that have its only spelling, also as defaults.
func (m *migrator) repairMoneyEquality(e *viewlang.TypedExpression, node ast.Node) {
	if !slices.Contains(equalityOperators, getOperator(node)) {
		return
	}
	var columns []ast.Node
	hasLiteral := false
	for pending := slices.Clone(listOperands(node)); len(pending) > 0; pending = pending[1:] {
		operandType, _ := e.DescribeNode(pending[0])
		switch literals := listLiterals(pending[0]); {
		case operandType.IsVariable && operandType.SQLName == "money" && operandType.Escape == keyformat.Plain:
			columns = append(columns, pending[0])
		case literals != nil && !slices.ContainsFunc(literals, func(text string) bool { return !moneyText.MatchString(text) }):
			hasLiteral = true
		case getOperator(pending[0]) == "??":
			pending = append(pending, listOperands(pending[0])...)
		default:
			return
		}
	}
	for i := 0; i < len(columns) && hasLiteral; i++ {
		m.editor.wrapInCall(e, columns[i], keyTextFunction)
	}
}

// completePrefix repairs `day >= '2027-03'` and `day < '2028'`, whose literal stands for the first instant that has it.
func (m *migrator) completePrefix(e *viewlang.TypedExpression, parent ast.Node, operandType viewlang.NodeType) {
	literalIndex, isBound := map[string]int{">=": 1, "<": 1, "<=": 0, ">": 0}[getOperator(parent)]
	literal, isLiteral := listOperands(parent)[literalIndex].(*ast.StringNode)
	first := firstInstants[operandType.Scalar]
	if !isBound || !isLiteral || len(literal.Value) >= len(first) {
		return
	}
	completed := literal.Value + first[len(literal.Value):]
	if _, isValid := operandType.Scalar.Parse(completed); isValid {
		m.editor.replaceLiteral(e, literal, completed)
	}
}
