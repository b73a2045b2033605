package yamlfile

import (
	"go.yaml.in/yaml/v3"
)

// Copy returns f with nodes that the caller may edit, down to mappingDepth levels of mappings, in which aliases and
// merge keys are resolved. The copy has the locations of f, and its errors are not those of f's Document.
func (f Field) Copy(mappingDepth int) Field {
	f.document = &Document{fileName: f.document.fileName, getLines: f.document.getLines}
	f.Node = f.copyNode(mappingDepth)
	return f
}

func (f Field) copyNode(mappingDepth int) *yaml.Node {
	source := f.Node
	node := &yaml.Node{
		Kind: source.Kind, Style: source.Style, Tag: source.Tag, Value: source.Value, Content: source.Content,
		Line: source.Line, Column: source.Column,
	}
	if node.Kind == yaml.MappingNode && mappingDepth > 0 {
		node.Content = nil
		for _, entry := range f.ListEntries() {
			key := &yaml.Node{Kind: yaml.ScalarNode, Value: entry.Name, Line: entry.line}
			node.Content = append(node.Content, key, entry.copyNode(mappingDepth-1))
		}
	}
	return node
}

// GetDocumentError returns the first errors that were recorded at any field of f's Document, or nil.
func (f Field) GetDocumentError() error { return f.document.GetError() }
