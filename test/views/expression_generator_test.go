package views

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// operand is one expression in both languages.
type operand struct {
	text, sql  string
	column     *columnType
	isNullable bool
	// hasKeyPart says that a key part can be the result, which then keeps the text that it has in the key.
	hasKeyPart bool
	// separator is the byte that is escaped in a bare key part, or "".
	separator string
	// isInexact says that SQL would compute with floating-point numbers.
	isInexact bool
}

// combine returns an operand of the type of left. The formats take left and then right.
func combine(textFormat, sqlFormat string, left, right operand) operand {
	return operand{
		text: fmt.Sprintf(textFormat, left.text, right.text), sql: fmt.Sprintf(sqlFormat, left.sql, right.sql),
		column: left.column, isNullable: left.isNullable || right.isNullable,
		hasKeyPart: left.hasKeyPart || right.hasKeyPart, isInexact: left.isInexact || right.isInexact,
	}
}

// expressionGenerator draws expressions over the names of one view.
type expressionGenerator struct {
	random *rand.Rand
	names  []operand
	// isUntyped selects the language of cd0fa5f, in which a literal beside nothing but a key part has its escapes.
	isUntyped bool
	// escapedSeparator is set while names holds only a key part with that separator.
	escapedSeparator string
}

func (g *expressionGenerator) hasChance(percent int) bool { return g.random.IntN(100) < percent }

// selectFamily prefers the families of key parts.
func (g *expressionGenerator) selectFamily() string { return g.selectName("").column.family }

// selectName returns a name of family, or of any if that is "".
func (g *expressionGenerator) selectName(family string) operand {
	names := slices.DeleteFunc(
		slices.Clone(g.names),
		func(name operand) bool { return family != "" && name.column.family != family },
	)
	parts := slices.DeleteFunc(slices.Clone(names), func(name operand) bool { return !name.hasKeyPart })
	if len(parts) > 0 && g.hasChance(55) {
		return selectRandom(g.random, parts)
	}
	return selectRandom(g.random, names)
}

func (g *expressionGenerator) generateLiteral(column *columnType) operand {
	for {
		value := selectRandom(g.random, column.values)
		literal := operand{text: strconv.Quote(value), sql: quoteSQL(value), column: column}
		switch {
		case column.family == "number" && strings.ContainsAny(value, "NI"):
			continue
		case column.family == "number" || column.family == "boolean":
			literal.text, literal.sql = value, "("+value+")"
			if value[0] == '-' {
				literal.text = literal.sql
			}
		case g.escapedSeparator != "":
			escaper := strings.NewReplacer("%", "%25", g.escapedSeparator, fmt.Sprintf("%%%02X", g.escapedSeparator))
			literal.text = strconv.Quote(escaper.Replace(value))
		case g.isUntyped && strings.Contains(value, "%3"):
			continue
		}
		return literal
	}
}

// generateOther returns a literal or a name that can be combined with left.
func (g *expressionGenerator) generateOther(left operand) operand {
	if g.hasChance(55) {
		return g.generateLiteral(left.column)
	}
	return g.selectName(left.column.family)
}

// addDefault leaves a few operands nullable, whose null must then fail the row.
func (g *expressionGenerator) addDefault(value operand) operand {
	if value.isNullable && g.hasChance(97) {
		value = combine("(%s ?? %s)", "coalesce(%s, %s)", value, g.generateLiteral(value.column))
		value.isNullable = false
	}
	return value
}

func (g *expressionGenerator) generateValue(family string, depth int) operand {
	if depth == 0 || g.hasChance(40) {
		return g.selectName(family)
	}
	left := g.generateValue(family, depth-1)
	right := g.generateOther(left)
	switch g.random.IntN(5) {
	case 0:
		value := combine("(%s ?? %s)", "coalesce(%s, %s)", left, right)
		value.isNullable = left.isNullable && right.isNullable
		return value
	case 1:
		return combine("(row.id %% 2 == 0 ? %s : %s)", "CASE WHEN id %% 2 = 0 THEN %s ELSE %s END", left, right)
	case 2:
		formats := selectRandom(g.random, [][2]string{{"max(%s, %s)", "greatest(%s, %s)"}, {"min(%s, %s)", "least(%s, %s)"}})
		return combine(formats[0], formats[1], g.addDefault(left), g.addDefault(right))
	}
	return g.generateComputation(left, right)
}

// generateComputation returns a new value from left and right, or left itself if their family has no operator.
func (g *expressionGenerator) generateComputation(left, right operand) operand {
	var formats [][2]string
	switch family := left.column.family; {
	case family == "number" && !left.isInexact && !right.isInexact:
		formats = [][2]string{
			{"(%s + %s)", "(%s::numeric + %s)"},
			{"(%s * %s)", "(%s::numeric * %s)"},
			{"abs(%s - %s)", "abs(%s::numeric - %s)"},
		}
		if g.isUntyped && left.hasKeyPart && right.hasKeyPart {
			// cd0fa5f concatenates two key parts.
			formats = formats[1:]
		}
	case family == "text" && g.isUntyped:
		// A concatenation of cd0fa5f keeps the escapes of a key part, which SQL does not have.
		formats = [][2]string{{"trim(%s)%.0s", "btrim(%s)%.0s"}}
	case family == "text":
		formats = [][2]string{
			{
				"lower(%s)%.0s",
				"lower(%s)%.0s",
			},
			{"upper(%s)%.0s", "upper(%s)%.0s"},
			{"(%s + %s)", "(%s || %s)"},
			{"%s[0:2]%.0s", "left(%s, 2)%.0s"},
		}
	default:
		return left
	}
	format := selectRandom(g.random, formats)
	return combine(format[0], format[1], g.addDefault(left), g.addDefault(right))
}

func (g *expressionGenerator) generateCondition(depth int) operand {
	if depth == 0 || g.hasChance(75) {
		return g.generateComparison()
	}
	formats := selectRandom(
		g.random,
		[][2]string{{"(%s && %s)", "(%s AND %s)"}, {"(%s || %s)", "(%s OR %s)"}, {"(%s && not (%s))", "(%s AND NOT %s)"}},
	)
	return combine(formats[0], formats[1], g.generateCondition(depth-1), g.generateCondition(depth-1))
}

func (g *expressionGenerator) generateComparison() operand {
	if name := g.selectName(""); g.isUntyped && name.separator != "" && g.hasChance(50) {
		g = &expressionGenerator{random: g.random, names: []operand{name}, isUntyped: true, escapedSeparator: name.separator}
	}
	family := g.selectFamily()
	left := g.generateValue(family, 2)
	right := g.generateOther(left)
	if g.hasChance(20) {
		right = g.generateValue(family, 1)
	}
	switch choice := g.random.IntN(10); {
	case choice < 3:
		operator := selectRandom(g.random, []string{"<", "<=", ">", ">="})
		return combine("%s "+operator+" %s", "(%s "+operator+" %s)", g.addDefault(left), g.addDefault(right))
	case choice < 4:
		list := combine("%s, %s", "%s, %s", g.generateLiteral(left.column), g.generateLiteral(left.column))
		return combine("%s in [%s]", "coalesce(%s IN (%s), false)", left, list)
	case choice < 7 && family == "text":
		formats := selectRandom(g.random, [][2]string{
			{
				"%s startsWith %s",
				"coalesce(starts_with(%s, %s), false)",
			},
			{"%s contains %s", "coalesce(strpos(%s, %s) > 0, false)"},
			{"%s endsWith %s", "coalesce(starts_with(reverse(%s), reverse(%s)), false)"},
		})
		return combine(formats[0], formats[1], left, g.addDefault(right))
	case choice < 8:
		return combine("%s == %s", "(%s IS NOT DISTINCT FROM %s)", left, right)
	}
	return combine("%s != %s", "(%s IS DISTINCT FROM %s)", left, right)
}
