// Package yamlfile reads a YAML document field by field, and reports each mistake with its file,
// line and field.
//
// Errors are sticky: an accessor that fails records the error in the Document and returns a zero
// value, so one pass finds every mistake. Work is bounded whatever aliases the document holds
// (TestAliasExpansionIsBounded).
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/agnivade/levenshtein"
	"go.yaml.in/yaml/v3"
)

const (
	// MaxFileBytes bounds a document.
	MaxFileBytes = 4 << 20
	// maxFieldCount bounds the fields that are visited, counting each use of an alias.
	maxFieldCount = 500_000
	maxMergeDepth = 16
	maxErrorCount = 10
)

// Document is one parsed file and the errors found in it so far.
type Document struct {
	// Root is the top-level value. It is unset in an empty document.
	Root     Field
	fileName string
	// errors holds the results of Field.Fail, and strictErrors those of Field.FailUnlessStored.
	errors, strictErrors []error
	fieldCount           int
	getLines             func() [][]rune
}

// ReadFile returns the content of a file, cut just past MaxFileBytes so that Parse refuses it.
func ReadFile(fileName string) ([]byte, error) {
	file, err := os.Open(fileName)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
}

// Parse checks the syntax of content. fileName is used only in errors.
func Parse(fileName string, content []byte) (*Document, error) {
	if len(content) > MaxFileBytes {
		return nil, fmt.Errorf("%s: the file exceeds the limit of %d bytes", fileName, MaxFileBytes)
	}
	document := &Document{fileName: fileName, getLines: sync.OnceValue(func() [][]rune { return splitLines(content) })}
	document.Root = Field{document: document, line: 1}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	for {
		var node yaml.Node
		if err := decoder.Decode(&node); errors.Is(err, io.EOF) {
			return document, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w%s", fileName, err, describePastedSyntax(content))
		}
		root := Field{document: document, Node: node.Content[0], line: node.Content[0].Line}
		if root.IsSet() && document.Root.IsSet() {
			return nil, fmt.Errorf("%s:%d: a second YAML document starts here, expected one", fileName, node.Line)
		}
		if root.IsSet() {
			document.Root = root
		}
	}
}

// GetError returns the first errors that were recorded, or nil.
func (d *Document) GetError() error { return errors.Join(d.errors...) }

// GetStrictError returns the first errors that a stored document may have, or nil.
func (d *Document) GetStrictError() error { return errors.Join(d.strictErrors...) }

// Field is a value with its location.
type Field struct {
	// Name is the field's key in its mapping. It is empty for a list item.
	Name string
	// Node is the value, with aliases resolved. It is nil for an omitted field.
	Node *yaml.Node

	document *Document
	path     string
	line     int
}

// IsSet reports whether the field is present and not null.
func (f Field) IsSet() bool { return f.Node != nil && f.Node.ShortTag() != "!!null" }

// GetLine returns the line of the field, or that of its mapping if it is omitted.
func (f Field) GetLine() int { return f.line }

// Fail records an error at the field.
func (f Field) Fail(format string, arguments ...any) {
	f.document.errors = f.appendError(f.document.errors, fmt.Errorf(format, arguments...))
}

// FailUnlessStored records an error that refuses a user's file, but not a document that a cluster has stored, which
// must stay readable. The caller must go on, and give the field a meaning.
func (f Field) FailUnlessStored(format string, arguments ...any) {
	f.document.strictErrors = f.appendError(f.document.strictErrors, fmt.Errorf(format, arguments...))
}

func (f Field) appendError(recorded []error, cause error) []error {
	if len(recorded) >= maxErrorCount {
		return recorded
	}
	return append(recorded, f.LocateError(cause))
}

// LocateError returns cause with the file, the line and the name of the field.
func (f Field) LocateError(cause error) error {
	location := fmt.Sprintf("%s:%d", f.document.fileName, f.line)
	if f.path != "" {
		location += ": " + f.path
	}
	return fmt.Errorf("%s: %w", location, cause)
}

// Require records an error unless the field is set, and returns it.
func (f Field) Require() Field {
	if !f.IsSet() {
		f.Fail("a value is required")
	}
	return f
}

// RejectEmpty refuses, unless it is stored, a field that is written with null, an empty text or an empty list. Such a
// field counts as omitted, and omittedMeaning says what that does.
func (f Field) RejectEmpty(omittedMeaning string) {
	if f.Node != nil && f.Node.Kind != yaml.MappingNode &&
		(!f.IsSet() || len(f.Node.Content) == 0 && strings.TrimSpace(f.Node.Value) == "") {
		f.FailUnlessStored("the field is empty; give it a value, or remove it to %s", omittedMeaning)
	}
}

func (f Field) newChild(name, path string, line int, node *yaml.Node) Field {
	if node != nil && node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	return Field{Name: name, Node: node, document: f.document, path: path, line: line}
}

func (f Field) newEntry(name string, line int, node *yaml.Node) Field {
	return f.newChild(name, strings.TrimPrefix(fmt.Sprintf("%s.%.80s", f.path, name), "."), line, node)
}

// checkKind reports whether the field is set, has kind, and fits the document's remaining work limit.
func (f Field) checkKind(kind yaml.Kind, description string) bool {
	if !f.IsSet() {
		return false
	}
	if f.Node.Kind != kind {
		actual := map[yaml.Kind]string{yaml.MappingNode: "a mapping", yaml.SequenceNode: "a list", yaml.ScalarNode: fmt.Sprintf("%.80q", f.Node.Value)}
		f.Fail("expected %s, found %s", description, actual[f.Node.Kind])
		return false
	}
	if f.document.fieldCount += len(f.Node.Content); f.document.fieldCount > maxFieldCount {
		f.Fail("the document expands to more than %d fields", maxFieldCount)
		return false
	}
	return true
}

// ListItems returns the items of a list. A single scalar counts as a list of one.
func (f Field) ListItems() []Field {
	if f.IsSet() && f.Node.Kind == yaml.ScalarNode {
		return []Field{f}
	}
	if !f.checkKind(yaml.SequenceNode, "a list") {
		return nil
	}
	items := make([]Field, len(f.Node.Content))
	for i, node := range f.Node.Content {
		items[i] = f.newChild("", fmt.Sprintf("%s[%d]", f.path, i), node.Line, node)
	}
	return items
}

// ListEntries returns the entries of a mapping in file order, followed by those that `<<` merges in.
func (f Field) ListEntries() []Field { return f.listEntries(0) }

func (f Field) listEntries(mergeDepth int) []Field {
	if !f.checkKind(yaml.MappingNode, "a mapping of `name: value` entries") {
		return nil
	}
	var entries, merged []Field
	lines := map[string]int{}
	for pair := range slices.Chunk(f.Node.Content, 2) {
		key := pair[0]
		entry := f.newEntry(key.Value, key.Line, pair[1])
		switch firstLine, isDuplicate := lines[key.Value]; {
		case key.Kind != yaml.ScalarNode:
			entry.Fail("a key must be a plain name")
		case key.ShortTag() == "!!merge":
			merged = append(merged, f.newChild(f.Name, f.path, key.Line, pair[1]).listMergedEntries(mergeDepth+1)...)
		case isDuplicate:
			entry.Fail("duplicate of line %d", firstLine)
		default:
			lines[key.Value] = key.Line
			entries = append(entries, entry)
		}
	}
	for _, entry := range merged {
		if _, isOverridden := lines[entry.Name]; !isOverridden {
			lines[entry.Name] = entry.line
			entries = append(entries, entry)
		}
	}
	return entries
}

func (f Field) listMergedEntries(mergeDepth int) []Field {
	if mergeDepth > maxMergeDepth {
		f.Fail("merge keys nest more than %d deep", maxMergeDepth)
		return nil
	}
	if f.Node.Kind != yaml.SequenceNode {
		return f.listEntries(mergeDepth)
	}
	var entries []Field
	for _, item := range f.ListItems() {
		entries = append(entries, item.listEntries(mergeDepth)...)
	}
	return entries
}

// GetMapping returns a Field for each of names, unset where it is omitted. Any other key is an error.
func (f Field) GetMapping(names ...string) map[string]Field {
	fields := make(map[string]Field, len(names))
	for _, name := range names {
		fields[name] = f.newEntry(name, f.line, nil)
	}
	for _, entry := range f.ListEntries() {
		if _, isKnown := fields[entry.Name]; isKnown {
			fields[entry.Name] = entry
		} else {
			entry.Fail("unknown field; %s", SuggestName(entry.Name, names))
		}
	}
	return fields
}

// SuggestName returns advice for a name that is none of candidates: the nearest, or the whole list.
func SuggestName(name string, candidates []string) string {
	const maxComparedBytes, maxListedCount = 64, 12
	name = strings.ToLower(name[:min(len(name), maxComparedBytes)])
	nearest, nearestDistance := "", 2+len(name)/4
	for _, candidate := range candidates {
		if distance := levenshtein.ComputeDistance(name, strings.ToLower(candidate)); distance < nearestDistance {
			nearest, nearestDistance = candidate, distance
		}
	}
	if nearest != "" {
		return fmt.Sprintf("did you mean %q?", nearest)
	}
	if len(candidates) > maxListedCount {
		candidates = append(slices.Clone(candidates[:maxListedCount]), "...")
	}
	return "expected one of " + strings.Join(candidates, ", ")
}

// pastedSyntax matches what an editor or a web page leaves in a file, and the parser's message does not name.
var pastedSyntax = regexp.MustCompile("(?m)^ *\t|^```|^[^#\n]*?\u00a0")

func describePastedSyntax(content []byte) string {
	match := pastedSyntax.FindIndex(content)
	if match == nil {
		return ""
	}
	cause := map[byte]string{'\t': "a tab in its indentation", '`': "a Markdown fence", 0xa0: "a no-break space"}[content[match[1]-1]]
	return fmt.Sprintf("; line %d has %s", bytes.Count(content[:match[0]], []byte("\n"))+1, cause)
}
