package rowfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/protocol/jsontext"
)

// jsonMember has a normalized name.
type jsonMember struct {
	name  string
	value gjson.Result
}

func (m *mapping) readJSONLines(lines *lineReader, visit func(Row) error) error {
	for {
		text, err := lines.readLine()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if text = strings.TrimSpace(strings.TrimPrefix(text, utf8Mark)); text != "" {
			if err := visit(m.buildJSONRow(lines.lineCount, text)); err != nil {
				return err
			}
		}
	}
}

func (m *mapping) buildJSONRow(line int, text string) Row {
	switch {
	case !utf8.ValidString(text):
		return Row{Line: line, Err: errInvalidUTF8}
	case text[0] != '{':
		return Row{Line: line, Err: fmt.Errorf("it starts with %.20q, expected one JSON object a line; `jq -c '.[]'` converts an array", text)}
	case !json.Valid([]byte(text)):
		return Row{Line: line, Err: fmt.Errorf("expected one whole JSON object a line: %w", json.Unmarshal([]byte(text), new(any)))}
	}
	m.members = m.members[:0]
	for name, value := range gjson.Parse(text).ForEach {
		m.members = append(m.members, jsonMember{name: normalizeName(name.Str), value: value})
	}
	return m.buildRow(line, func(name string) (column string, isFound bool, err error) {
		for i := range m.members {
			switch field := &m.members[i].value; {
			case m.members[i].name != name || field.Type == gjson.Null:
			case isFound:
				return "", false, fmt.Errorf("field %q appears twice", name)
			case field.Type == gjson.String:
				if err := jsontext.CheckEscapes([]byte(field.Raw)); err != nil {
					return "", false, fmt.Errorf("field %q: %w; %s holds arbitrary bytes", name, err, name+base64Suffix)
				}
				column, isFound = field.Str, true
			default:
				column, isFound = field.Raw, true
			}
		}
		return column, isFound, nil
	})
}
