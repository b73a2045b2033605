package views

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// inputOrderMarker stands, in the SQL of a case, for the IDs of facts in the order of the keys of the view's input.
const inputOrderMarker = "INPUT_ORDER"

const orderedKind = "order"

// viewCase is the view v, with the views below it and the equivalent query.
type viewCase struct {
	kind   string
	tables []string
	views  map[string]string
	// sql selects the key and the JSON value of each row. The key of a group is null, because only its row is compared.
	sql                  string
	isUntyped, isStacked bool
}

// viewGenerator draws one viewCase.
type viewGenerator struct {
	expressionGenerator
	viewCase
	lookups []*mappedTable
	// from is the pattern of the next view, and filterSQL selects the facts that its input has.
	from, filterSQL string
	namesLanguage   bool
}

func findColumnType(name string) *columnType {
	return columnTypes[slices.IndexFunc(columnTypes, func(column *columnType) bool { return column.name == name })]
}

func generateCase(random *rand.Rand, facts, lookups []*mappedTable, kinds []string) *viewCase {
	g := &viewGenerator{lookups: lookups, filterSQL: "true"}
	g.random, g.views = random, map[string]string{}
	isUntyped := g.hasChance(25) && !slices.Contains(kinds, orderedKind)
	g.viewCase.isUntyped, g.expressionGenerator.isUntyped = isUntyped, isUntyped
	g.readFacts(selectRandom(random, facts))
	if !isUntyped {
		// `collate` orders all the text of a view, so its columns must have one collation.
		g.namesLanguage = g.hasChance(20)
		g.names = slices.DeleteFunc(g.names, func(name operand) bool {
			family := name.column.family
			return !g.namesLanguage && family == "collated" || g.namesLanguage && (family == "text" || family == "padded")
		})
	}
	if g.isStacked = g.hasChance(25); g.isStacked {
		g.addLowerProjection()
	}
	addByKind := map[string]func(){
		"condition": g.addCondition, "value": g.addValue, "join": g.addJoin, "group": g.addGroup, "sort": g.addSort,
		"join to a group": g.addJoinToGroup, orderedKind: g.addOrder,
	}
	g.kind = selectRandom(random, kinds)
	addByKind[g.kind]()
	return &g.viewCase
}

func (g *viewGenerator) readFacts(table *mappedTable) {
	g.tables = []string{table.name}
	g.from = table.name + ":" + strings.NewReplacer("<A>", "<a>", "<B>", "<b>").Replace(table.layout)
	g.names = []operand{
		{text: "row.details.cents", sql: "(details->'cents')::numeric", column: findColumnType("scaled")},
		{text: "row.details.label", sql: "(details->>'label')::code", column: findColumnType("text"), isNullable: true},
	}
	for _, column := range columnTypes {
		for _, prefix := range []string{"required_", "nullable_"} {
			name := prefix + column.name
			field := operand{
				text:       "row." + name,
				sql:        name,
				column:     column,
				isNullable: prefix == "nullable_",
				isInexact:  column.name == "float",
			}
			g.names = append(g.names, field)
			if i := slices.Index(table.keyTypes, column); i >= 0 && !field.isNullable {
				field.text, field.hasKeyPart, field.separator = "ab"[i:i+1], true, table.findSeparator("<"+"AB"[i:i+1]+">")
				g.names = append(g.names, field)
			}
		}
	}
}

// addView declares the members and the collation that fields need, unless the migration must do that.
func (g *viewGenerator) addView(name, format string, arguments ...any) {
	fields := fmt.Sprintf("from: %q, ", g.from) + fmt.Sprintf(format, arguments...)
	if !g.viewCase.isUntyped && strings.Contains(fields, "row.details") {
		fields += ", members: {row: {details: {cents: number, optional label: text}}}"
	}
	if g.namesLanguage {
		fields += ", collate: en"
	}
	g.views[name] = fields
}

// addLowerProjection makes the next view read a view that has one expression in its key, and two as its fields.
func (g *viewGenerator) addLowerProjection() {
	part := g.generateValue(g.selectFamily(), 1)
	for g.viewCase.isUntyped && strings.Contains(part.text, "details.cents") {
		// A key part that is rendered from a member of any type is text, unlike the number in the SQL.
		part = g.generateValue(g.selectFamily(), 1)
	}
	first, second := g.generateValue(part.column.family, 1), g.generateValue(g.selectFamily(), 1)
	layout := "lower:" + selectRandom(g.random, []string{"<id>:<part>", "{<id>}:<part>", "<part>:<id>", "<part>-<id>"})
	if g.viewCase.isUntyped {
		// A migrated pattern ends <part> at its first separator, unlike the SQL, so no value may contain that.
		layout = strings.NewReplacer("<part>:", "<part>~", "<part>-", "<part>~~").Replace(layout)
	}
	key := strings.NewReplacer("<id>", "<row.id>", "<part>", "<"+part.text+">").Replace(layout)
	g.addView("lower", "key: %q, select: {id: row.id, first: %q, second: %q}", key, first.text, second.text)
	g.from, g.filterSQL = layout, part.sql+" IS NOT NULL"
	part.text, part.isNullable, part.hasKeyPart, first.text, second.text = "part", false, true, "row.first", "row.second"
	g.names = []operand{part, first, second}
}

func (g *viewGenerator) selectForEachFact(valueSQL, conditionSQL string) {
	g.sql = fmt.Sprintf(
		"SELECT 'v:' || id, jsonb_build_object('result', %s) FROM facts WHERE %s AND %s",
		valueSQL,
		g.filterSQL,
		conditionSQL,
	)
}

func (g *viewGenerator) addCondition() {
	condition := g.generateCondition(2)
	g.addView("v", `where: %q, key: "v:<id>", select: {result: row.id}`, condition.text)
	g.selectForEachFact("id", condition.sql)
}

// addValue omits the values that are output in another spelling than that of to_jsonb: a key part keeps its text, and
// so does a literal beside a type without a parser, or beside char(n).
func (g *viewGenerator) addValue() {
	g.names = slices.DeleteFunc(g.names, func(name operand) bool {
		return name.hasKeyPart ||
			slices.Contains([]string{"padded", "money", "interval", "inet", "bytea"}, name.column.family)
	})
	g.names = append(g.names, operand{text: "row.id", sql: "id", column: findColumnType("integer")})
	value := g.generateValue(g.selectFamily(), 2)
	g.addView("v", `key: "v:<id>", select: {result: %q}`, value.text)
	g.selectForEachFact(value.sql, "true")
}

func (g *viewGenerator) addJoin() {
	value := g.generateValue(g.selectFamily(), 2)
	lookup := selectRandom(g.random, slices.DeleteFunc(slices.Clone(g.lookups), func(lookup *mappedTable) bool {
		return lookup.keyTypes[0].family != value.column.family
	}))
	g.tables = append(g.tables, lookup.name)
	key := lookup.name + ":" + strings.NewReplacer("<kind>", "1", "<value>", "<"+value.text+">").Replace(lookup.layout)
	g.addView("v", `join: {joined: %q}, key: "v:<id>", select: {result: joined.weight}`, key)
	g.selectForEachFact(fmt.Sprintf("(SELECT weight FROM %s WHERE value = %s)", lookup.name, value.sql), "true")
}

func (g *viewGenerator) addGroup() {
	first, second := g.generateValue(g.selectFamily(), 1), operand{text: "row.id % 2", sql: "id % 2"}
	if g.hasChance(30) {
		second = g.generateValue(g.selectFamily(), 1)
	}
	key := fmt.Sprintf(selectRandom(g.random, []string{"v:<%s>:<%s>", "v:{<%s>}:<%s>"}), first.text, second.text)
	g.addView("v", `key: %q, aggregate: {count: count(), members: "sum(2 ** row.id)", last: max(row.id)}`, key)
	g.sql = fmt.Sprintf(
		`SELECT NULL, jsonb_build_object('count', count(*), 'members', sum(1 << id), 'last', max(id)) FROM facts
		WHERE %s AND %s IS NOT NULL AND %s IS NOT NULL GROUP BY %[2]s, %[3]s`,
		g.filterSQL,
		first.sql,
		second.sql,
	)
}

func (g *viewGenerator) addSort() {
	rank, order := g.generateValue(g.selectFamily(), 2), selectRandom(g.random, []string{"asc", "desc"})
	g.addView(
		"v",
		`where: %q, key: "v:all", top: {limit: 9, by: %q, order: %s}, select: row.id`,
		rank.text+" != nil",
		rank.text,
		order,
	)
	g.sql = fmt.Sprintf(`SELECT 'v:all', to_jsonb(ids) FROM (SELECT ARRAY(SELECT id FROM facts WHERE %s AND %s IS NOT NULL
		ORDER BY %[2]s %s, array_position(%s, id) LIMIT 9) AS ids) WHERE ids <> '{}'`,
		g.filterSQL, rank.sql, order, inputOrderMarker)
}

// addOrder sorts a few groups by up to three fields, which can be null.
func (g *viewGenerator) addOrder() {
	group := operand{text: "row.id % 2", sql: "id % 2"}
	if g.hasChance(30) {
		group = g.generateValue(g.selectFamily(), 1)
	}
	if g.hasChance(90) {
		unordered := []string{"enum", "citext", "bytea", "interval", "money", "inet"}
		ordered := slices.DeleteFunc(slices.Clone(g.names), func(name operand) bool {
			return slices.Contains(unordered, name.column.family)
		})
		if len(ordered) > 0 {
			g.names = ordered
		}
	}
	var fields, sqlFields []string
	for range 1 + g.random.IntN(3) {
		rank, order := g.generateValue(g.selectFamily(), 1+g.random.IntN(2)), selectRandom(g.random, []string{"asc", "desc"})
		fields, sqlFields = append(fields, fmt.Sprintf("{by: %q, order: %s}", rank.text, order)),
			append(sqlFields, rank.sql+" "+order)
	}
	key := fmt.Sprintf(selectRandom(g.random, []string{"v:<%s>", "v:{<%s>}", "v:{1}:<%s>"}), group.text)
	g.addView("v", `key: %q, order_by: [%s], select: row.id`, key, strings.Join(fields, ", "))
	g.sql = fmt.Sprintf(`SELECT NULL, jsonb_agg(id ORDER BY %s, array_position(%s, id)) FROM facts
		WHERE %s AND %s IS NOT NULL GROUP BY %[4]s`, strings.Join(sqlFields, ", "), inputOrderMarker, g.filterSQL, group.sql)
}

// addJoinToGroup selects, for each row, the size of a group and whether the row has the group's extreme value.
func (g *viewGenerator) addJoinToGroup() {
	grouped, ranked := g.generateValue(g.selectFamily(), 1), g.generateValue(g.selectFamily(), 1)
	joined := g.generateValue(grouped.column.family, 1)
	layout := selectRandom(g.random, []string{"groups:<%s>", "groups:{<%s>}"})
	extremum := selectRandom(g.random, [][2]string{{"min", "ASC"}, {"max", "DESC"}})
	g.addView(
		"groups",
		"key: %q, aggregate: {size: count(), extreme: %q}",
		fmt.Sprintf(layout, grouped.text),
		extremum[0]+"("+ranked.text+")",
	)
	g.addView("v", `join: {joined: %q}, key: "v:<id>", select: {result: %q}`,
		fmt.Sprintf(layout, joined.text), "[joined.size ?? 0, joined.extreme == "+ranked.text+"]")
	members := fmt.Sprintf(
		"FROM (SELECT %s AS grouped, %s AS ranked FROM facts WHERE %s) WHERE grouped = %s",
		grouped.sql,
		ranked.sql,
		g.filterSQL,
		joined.sql,
	)
	g.selectForEachFact(
		fmt.Sprintf(
			"jsonb_build_array((SELECT count(*) %s), (SELECT ranked %[1]s ORDER BY 1 %s NULLS LAST LIMIT 1) IS NOT DISTINCT FROM %s)",
			members,
			extremum[1],
			ranked.sql,
		),
		"true",
	)
}
