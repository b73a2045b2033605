package viewlang

import (
	"fmt"
	"strings"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

const maxPlaceholderCount = 16

// template is the syntax of a key with <placeholders>. Placeholder i lies between literals i and i+1.
type template struct {
	field        yamlfile.Field
	literals     []string
	placeholders []string
}

func parseTemplate(text string) (*template, error) {
	t := &template{}
	for remaining, isOpen := text, true; isOpen; {
		var literal, placeholder string
		literal, remaining, isOpen = strings.Cut(remaining, "<")
		if strings.Contains(literal, ">") {
			return nil, fmt.Errorf("template %.80q has a > without a <", text)
		}
		t.literals = append(t.literals, literal)
		if !isOpen {
			break
		}
		var isClosed bool
		placeholder, remaining, isClosed = strings.Cut(remaining, ">")
		if placeholder = strings.TrimSpace(placeholder); !isClosed || placeholder == "" || strings.Contains(placeholder, "<") {
			return nil, fmt.Errorf("template %.80q has an empty or unclosed <placeholder>", text)
		}
		t.placeholders = append(t.placeholders, placeholder)
	}
	switch {
	case strings.IndexByte(t.literals[0], ':') <= 0:
		return nil, fmt.Errorf("template %.80q must start with a table name and a colon, such as price:<id>", text)
	case len(t.placeholders) > maxPlaceholderCount || len(text) > keyspace.MaxKeyBytes:
		return nil, fmt.Errorf("template %.80q exceeds the limit of %d placeholders or %d bytes", text, maxPlaceholderCount, keyspace.MaxKeyBytes)
	}
	return t, nil
}

func (t *template) getTable() string {
	table, _, _ := strings.Cut(t.literals[0], ":")
	return table
}

// startsWithHashTag reports whether the first placeholder is the hash tag.
func (t *template) startsWithHashTag() bool {
	return len(t.placeholders) > 0 && strings.IndexByte(t.literals[0], '{') == len(t.literals[0])-1 &&
		strings.HasPrefix(t.literals[1], "}")
}
