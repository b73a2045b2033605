package viewlang

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"strings"

	"github.com/expr-lang/expr/ast"
	"github.com/expr-lang/expr/parser"
	"go.yaml.in/yaml/v3"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
)

// MaxJoinCount bounds Definition.Joins.
const MaxJoinCount = 8

const (
	maxColumnCount    = 100
	maxTopLimit       = 10_000
	maxSortFieldCount = 16
	fromRowName       = "row"
	versionSuffix     = "_version"
	tagAdvice         = "YAML reads a leading ! as a tag; quote the expression or write `not`"
)

var aggregateCall = regexp.MustCompile(`(?is)^(count|sum|min|max)\s*\((.*)\)$`)

var plainName = regexp.MustCompile(`^\w+$`)

// definitionParser builds one Definition, and reports each mistake at its field.
type definitionParser struct {
	definition *Definition
	scope      map[string]reference
	canonical  strings.Builder
}

// Parse reads the view called field.Name, which then needs Compile. It reports errors that do not depend on types
// with Field.Fail, and the result must not be used if there is one.
func Parse(field yamlfile.Field) *Definition {
	definition := &Definition{Name: field.Name, declarations: map[string]declaration{}}
	p := &definitionParser{definition: definition, scope: map[string]reference{}}
	fields := field.Require().GetMapping("from", "join", "where", "key", "select", "aggregate", "top",
		"order_by", "members", "collate", "split")
	if !field.IsSet() || !p.parseFrom(fields["from"]) {
		return p.definition
	}
	fields["where"].RejectEmpty("keep every row")
	fields["select"].RejectEmpty("select the whole row")
	for _, name := range []string{"aggregate", "top", "order_by"} {
		fields[name].RejectEmpty("give each row its own key")
	}
	if split := fields["split"]; split.IsSet() {
		if definition.from.splitsAtFirst = true; p.readText(split) != "first" {
			split.Fail("expected first")
		}
	}
	for _, join := range listEntries(fields["join"], MaxJoinCount) {
		p.parseJoin(join)
	}
	members := fields["members"].GetMapping(p.definition.rowNames...)
	for _, name := range p.definition.rowNames {
		if members[name].Node != nil {
			p.definition.declarations[name] = p.parseDeclaration(members[name], name, nil)
		}
	}
	p.definition.collation = p.parseCollation(fields["collate"])
	if fields["where"].IsSet() {
		p.definition.where = p.parseExpression(fields["where"])
	}
	switch {
	case fields["order_by"].IsSet() && (fields["aggregate"].IsSet() || fields["top"].IsSet()):
		fields["order_by"].Fail("cannot be combined with aggregate or top; declare a second view over this one")
	case fields["order_by"].IsSet():
		p.parseSelect(fields["select"])
		p.parseOrderBy(fields["order_by"])
	case !fields["aggregate"].IsSet():
		p.parseSelect(fields["select"])
		p.parseTop(fields["top"])
	case fields["select"].IsSet() || fields["top"].IsSet():
		fields["aggregate"].Fail("cannot be combined with select or top; declare a second view over this one")
	default:
		p.parseAggregates(fields["aggregate"])
	}
	p.parseKey(fields["key"])
	p.definition.CanonicalText = p.canonical.String()
	names := &checker{definition: p.definition}
	names.checkDefinition(nil)
	for _, mistake := range names.syntaxErrors {
		mistake.Field.Fail("%w", mistake.Err)
	}
	return p.definition
}

func (p *definitionParser) parseCollation(field yamlfile.Field) *collation {
	if !field.IsSet() {
		return nil
	}
	order, err := parseCollation(p.readText(field))
	if err != nil {
		field.Fail("%w", err)
	}
	return order
}

func listEntries(field yamlfile.Field, maxCount int) []yamlfile.Field {
	entries := field.ListEntries()
	if len(entries) > maxCount {
		field.Fail("%d entries exceed the limit of %d", len(entries), maxCount)
		return nil
	}
	return entries
}

// readText returns the required text of field and adds it to the canonical text.
func (p *definitionParser) readText(field yamlfile.Field) string {
	if field.IsSet() && field.Node.Kind == yaml.ScalarNode && strings.HasPrefix(field.Node.Tag, "!") && !strings.HasPrefix(field.Node.Tag, "!!") {
		field.Fail(tagAdvice)
	}
	text := field.Require().ParseString()
	fmt.Fprintf(&p.canonical, "%q=%q;", field.Name, text)
	return text
}

func (p *definitionParser) declareName(field yamlfile.Field, name string, target reference) {
	tree, err := parser.Parse(name)
	if _, isDeclared := p.scope[name]; isDeclared {
		field.Fail("name %q is declared twice; %s and NAME%s are reserved", name, fromRowName, versionSuffix)
	} else if err != nil || !isIdentifier(tree.Node, name) {
		field.Fail("%.80q is not a valid name: expected letters, digits and underscores, and no keyword", name)
	}
	p.scope[name] = target
}

func isIdentifier(node ast.Node, name string) bool {
	identifier, ok := node.(*ast.IdentifierNode)
	return ok && identifier.Value == name && !strings.HasPrefix(name, "$")
}

func (p *definitionParser) declareRow(field yamlfile.Field, name string) {
	p.declareName(field, name, reference{kind: referenceRow, index: len(p.definition.rowNames)})
	p.declareName(field, name+versionSuffix, reference{kind: referenceVersion, index: len(p.definition.rowNames)})
	p.definition.rowNames = append(p.definition.rowNames, name)
}

// readTemplate returns nil after an error.
func (p *definitionParser) readTemplate(field yamlfile.Field) *template {
	parsed, err := parseTemplate(p.readText(field))
	if err == nil {
		parsed.field = field
	} else if field.IsSet() {
		field.Fail("%w", err)
	}
	return parsed
}

func (p *definitionParser) parseFrom(field yamlfile.Field) (isValid bool) {
	from := p.readTemplate(field)
	if from == nil {
		return false
	}
	p.definition.from, p.definition.FromTable = &keyPattern{template: from}, from.getTable()
	p.declareRow(field, fromRowName)
	for i, name := range from.placeholders {
		if i > 0 && from.literals[i] == "" {
			field.Fail("<%s> and <%s> need a separator between them", from.placeholders[i-1], name)
		}
		p.declareName(field, name, reference{kind: referenceKeyPart, index: i})
	}
	return true
}

// parseKeyTemplate returns nil after an error.
func (p *definitionParser) parseKeyTemplate(field yamlfile.Field) *keyTemplate {
	key := &keyTemplate{template: p.readTemplate(field)}
	if key.template == nil {
		return nil
	}
	for _, placeholder := range key.placeholders {
		key.expressions = append(key.expressions, p.newExpression(field, placeholder))
	}
	return key
}

func (p *definitionParser) parseJoin(field yamlfile.Field) {
	p.canonical.WriteString("join;")
	if key := p.parseKeyTemplate(field); key != nil {
		p.definition.Joins = append(p.definition.Joins, Join{Table: key.getTable(), key: key})
		p.declareRow(field, field.Name)
	}
}

func (p *definitionParser) parseKey(field yamlfile.Field) {
	d := p.definition
	if d.key = p.parseKeyTemplate(field); d.key == nil {
		// The other expressions are still checked.
		d.key = &keyTemplate{template: &template{literals: []string{""}}}
	} else if d.key.getTable() != d.Name {
		field.Fail("the key must start with the view's name and a colon: expected %s:, found %.80s:", d.Name, d.key.getTable())
	}
}

func (p *definitionParser) parseExpression(field yamlfile.Field) *expression {
	source := p.readText(field)
	if !field.IsSet() || field.Node.Kind != yaml.ScalarNode {
		return &expression{tree: &ast.NilNode{}}
	}
	if field.HasNonSpecificTag() {
		field.FailUnlessStored(tagAdvice)
		// Before a quoted or a block scalar, the ! can be meant as the tag.
		if field.Node.Style == 0 {
			source = "! " + source
			p.canonical.WriteString("negated;")
		}
	}
	return p.newExpression(field, source)
}

func (p *definitionParser) newExpression(field yamlfile.Field, source string) *expression {
	tree, err := parseSource(source)
	if err != nil {
		field.Fail("%w", err)
		tree = &ast.NilNode{}
	}
	return &expression{field: field, source: source, tree: tree, scope: maps.Clone(p.scope)}
}

// listColumns returns the entries of a mapping that must not be empty.
func listColumns(field yamlfile.Field) []yamlfile.Field {
	if field.Node.Kind == yaml.MappingNode && len(field.Node.Content) == 0 {
		field.Fail("expected at least one field")
	}
	return listEntries(field, maxColumnCount)
}

func formatPrefix(columnIndex int, name string) string {
	separator := byte(',')
	if columnIndex == 0 {
		separator = '{'
	}
	return string(append(appendJSONString([]byte{separator}, name), ':'))
}

func (p *definitionParser) parseSelect(field yamlfile.Field) {
	d := p.definition
	switch {
	case !field.IsSet():
		d.columns = []column{{value: p.newExpression(field, fromRowName)}}
	case field.Node.Kind == yaml.ScalarNode:
		d.columns = []column{{value: p.parseExpression(field)}}
	default:
		p.canonical.WriteString("columns;")
		for i, entry := range listColumns(field) {
			next := column{name: entry.Name, prefix: formatPrefix(i, entry.Name), value: p.parseExpression(entry)}
			d.columns = append(d.columns, next)
		}
	}
}

func (p *definitionParser) parseTop(field yamlfile.Field) {
	d := p.definition
	if !field.IsSet() {
		d.Limit = 1
		return
	}
	fields := field.GetMapping("limit", "by", "order", "collate")
	d.Kind, d.Limit = KindTop, fields["limit"].Require().ParseInt(1, 1, maxTopLimit)
	isDescending := parseDescending(fields["order"], "descending")
	fmt.Fprintf(&p.canonical, "top %d %t;", d.Limit, isDescending)
	if fields["by"].IsSet() {
		p.addSortField(fields, isDescending)
		return
	}
	for _, name := range []string{"order", "collate"} {
		if fields[name].IsSet() {
			fields[name].Fail("needs `by`; without it, rows are in ascending order of their input keys")
		}
	}
}

func parseDescending(field yamlfile.Field, fallback string) bool {
	return strings.HasPrefix(yamlfile.ParseChoice(field, fallback, "descending", "ascending", "desc", "asc"), "desc")
}

func (p *definitionParser) addSortField(fields map[string]yamlfile.Field, isDescending bool) {
	d, added := p.definition, sortField{value: p.parseExpression(fields["by"]), isDescending: isDescending}
	added.collation = cmp.Or(p.parseCollation(fields["collate"]), d.collation)
	d.sortFields = append(d.sortFields, added)
}

func (p *definitionParser) parseOrderBy(field yamlfile.Field) {
	p.definition.Kind = KindOrdered
	items := field.ListItems()
	if field.Node.Kind == yaml.SequenceNode && (len(items) == 0 || len(items) > maxSortFieldCount) {
		field.Fail("expected 1 to %d sort fields, such as [{by: row.cents}], found %d", maxSortFieldCount, len(items))
		return
	}
	for _, item := range items {
		fields := item.GetMapping("by", "order", "collate")
		isDescending := parseDescending(fields["order"], "ascending")
		fmt.Fprintf(&p.canonical, "order_by %t;", isDescending)
		p.addSortField(fields, isDescending)
	}
}

func (p *definitionParser) parseAggregates(field yamlfile.Field) {
	p.definition.Kind = KindAggregate
	p.canonical.WriteString("aggregate;")
	for i, entry := range listColumns(field) {
		text := p.readText(entry)
		call := aggregateCall.FindStringSubmatch(text)
		if call == nil {
			entry.Fail("expected count(), sum(EXPRESSION), min(EXPRESSION) or max(EXPRESSION), found %.80q", text)
			continue
		}
		aggregate := Aggregate{name: entry.Name, Prefix: formatPrefix(i, entry.Name)}
		aggregate.Function = Function(strings.ToLower(call[1]))
		argument := strings.TrimSpace(call[2])
		if aggregate.Function != FunctionCount {
			aggregate.argument = p.newExpression(entry, argument)
		} else if argument != "" && argument != "*" {
			entry.Fail("count() takes no argument; use where, or sum(CONDITION ? 1 : 0)")
		}
		p.definition.Aggregates = append(p.definition.Aggregates, aggregate)
	}
}
