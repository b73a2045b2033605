// Package migration translates a view that was written for cd0fa5f or an earlier release, which had no types, into
// today's language. The result depends only on the definition and on its inputs' schemas, so every node gets the same.
//
// It first rewrites what depended on the escapes of key parts (escapes.go), and then repairs each mistake that has one
// safe repair. A mistake stays if the earlier release refused the view for it, or could give other rows than SQL.
// TestRandomViewsEqualSQL in test/views compares migrated views with PostgreSQL.
package migration

import (
	"errors"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
	"github.com/betterfield/freshpath/internal/viewlang"
)

const (
	// mappingDepth is that of the deepest field of an earlier release, such as select.NAME.
	mappingDepth = 2
	// maxRoundCount bounds the compilations of one view. One repair can reveal another mistake.
	maxRoundCount = 16
)

// Result is a compiled view.
type Result struct {
	Definition *viewlang.Definition
	Schema     *viewlang.Schema
	// Mistakes need a manual edit.
	Mistakes []viewlang.Mistake
	// YAML is the migrated entry of `views`, or empty if nothing has changed.
	YAML string
}

// migrator holds an editable copy of one view, and the result of its last compilation.
type migrator struct {
	Result
	view   yamlfile.Field
	inputs map[string]*viewlang.Schema
	tables map[string]viewlang.Table
	editor editor
	// changeCount counts the edits of view.
	changeCount int
}

// HasTypedFields reports whether the view in field has a field that no earlier release accepted.
func HasTypedFields(field yamlfile.Field) bool {
	view := field.Copy(mappingDepth).Node
	top := findEntry(view, "top")
	return findEntry(view, "members") != nil || findEntry(view, "collate") != nil || findEntry(view, "split") != nil ||
		findEntry(view, "order_by") != nil || top != nil && findEntry(top, "collate") != nil
}

// MigrateView compiles the view in field, for which viewlang.Parse has reported no error. tables holds the mapped SQL
// tables.
func MigrateView(field yamlfile.Field, inputs map[string]*viewlang.Schema, tables map[string]viewlang.Table) Result {
	m := &migrator{view: field.Copy(mappingDepth), inputs: inputs, tables: tables}
	m.quoteNegations(m.view)
	m.compileView()
	for _, e := range m.Definition.ListExpressions() {
		if err := rewriteEscapes(&m.editor, e); err != nil {
			return Result{Definition: m.Definition, Mistakes: []viewlang.Mistake{{Field: e.Field, Err: err}}}
		}
	}
	for round, compiledCount := 0, m.changeCount; round < maxRoundCount; round++ {
		if m.changeCount += m.editor.applyEdits(); m.changeCount == compiledCount && round > 0 {
			break
		}
		m.compileView()
		if m.view.GetDocumentError() != nil {
			err := errors.New(
				"its migration exceeds a limit of expressions or of declarations; `freshpath config check` prints it",
			)
			m.Mistakes = []viewlang.Mistake{{Field: field, Err: err}}
			break
		}
		compiledCount = m.changeCount
		m.repairMistakes()
		if m.Definition.DependsOnSplit() {
			// Without types, a placeholder ended at its first separator, also within a value.
			m.addEntry(m.view.Node, "split", "first")
		}
	}
	// On the embedded source, the earlier release served such a view.
	if len(tables) > 0 && len(m.Mistakes) == 0 {
		m.reportUnmatchableLiterals()
	}
	if m.changeCount > 0 {
		m.YAML = formatView(m.view)
	}
	return m.Result
}

// compileView keeps the previous result if the view cannot be parsed.
func (m *migrator) compileView() {
	if definition := viewlang.Parse(m.view); m.view.GetDocumentError() == nil || m.Definition == nil {
		m.Definition = definition
		m.Schema, m.Mistakes = definition.Compile(m.inputs)
	}
}

// quoteNegations keeps the leading ! of an expression, which YAML reads as a tag.
func (m *migrator) quoteNegations(field yamlfile.Field) {
	switch node := field.Node; {
	case node.Kind == yaml.MappingNode:
		for _, entry := range field.ListEntries() {
			m.quoteNegations(entry)
		}
	case field.IsSet() && node.Style == 0 && field.HasNonSpecificTag():
		node.Value, node.Style = "! "+node.Value, yaml.DoubleQuotedStyle
		m.changeCount++
	}
}

func formatView(view yamlfile.Field) string {
	var text strings.Builder
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	view.Node.Style = 0
	_ = encoder.Encode(map[string]*yaml.Node{view.Name: view.Node}) // Parsed nodes always encode.
	return text.String()
}

// findEntry returns the value of name in mapping, or nil.
func findEntry(mapping *yaml.Node, name string) *yaml.Node {
	for i := 0; i < len(mapping.Content); i += 2 {
		if mapping.Content[i].Value == name {
			return mapping.Content[i+1]
		}
	}
	return nil
}

// addEntry returns the value of name in node, which it first makes a mapping. A new entry has the scalar value.
func (m *migrator) addEntry(node *yaml.Node, name, value string) *yaml.Node {
	line := m.view.GetLine()
	if node.Kind != yaml.MappingNode {
		*node = yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle, Line: line}
	}
	if findEntry(node, name) == nil {
		node.Content = append(
			node.Content,
			&yaml.Node{
				Kind:  yaml.ScalarNode,
				Value: name,
				Line:  line,
			},
			&yaml.Node{Kind: yaml.ScalarNode, Value: value, Line: line},
		)
		m.changeCount++
	}
	return findEntry(node, name)
}
