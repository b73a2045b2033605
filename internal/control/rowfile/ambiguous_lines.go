package rowfile

import (
	"fmt"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// hasLiteralTable reports whether the key template names the table, so that any text makes a valid key.
func (m *mapping) hasLiteralTable() bool { return strings.Contains(m.keyLiterals[0], ":") }

// checkTitles reports each line above the header that can be a row, as in a sorted file.
func (m *mapping) checkTitles(header *csvHeader, visit func(Row) error) error {
	for i, text := range header.titles {
		line := header.titleLines[i]
		if line > m.TitleLineCount && m.isPossibleRow(header, header.splitLine(text)) {
			cause := fmt.Errorf("%.60q is above the header on line %d, and can be a row or a title; "+
				"move the header above a row, or pass --title-lines %d", text, header.line, header.line-1)
			if err := visit(Row{Line: line, Err: cause}); err != nil {
				return err
			}
		} else if m.OnTitle != nil {
			m.OnTitle(line, text)
		}
	}
	return nil
}

// isPossibleRow also accepts a row with a separator too many. A spreadsheet pads a title with empty fields, so a line
// without a value counts only if it names its own table.
func (m *mapping) isPossibleRow(header *csvHeader, record csvRecord) bool {
	if record.quoteError == nil && len(record.fields) < len(header.names) {
		return false
	}
	row := m.buildRow(0, func(name string) (string, bool, error) {
		if i := slices.Index(header.names, name); i >= 0 && i < len(record.fields) {
			return strings.ToValidUTF8(record.fields[i], "?"), true, nil
		}
		return "", true, nil
	})
	return row.Err == nil && keyspace.GetTable(row.Key) != nil && (m.IsValidKey == nil || m.IsValidKey(row.Key)) &&
		(hasText(string(row.Value)) || record.quoteError != nil || !m.hasLiteralTable())
}

// checkLaterHeader fails if fields can be the header of a part that spells a required column differently. Without a
// literal table such a header has an invalid key, which the caller reports.
func (m *mapping) checkLaterHeader(header *csvHeader, fields []string) error {
	if m.HasOneHeader || !m.hasLiteralTable() {
		return nil
	}
	for i, name := range header.names[:min(len(header.names), len(fields))] {
		field := strings.TrimSpace(fields[i])
		isSame := func(other string) bool { return field != "" && strings.EqualFold(field, other) }
		if isSame(name) || slices.ContainsFunc(header.names, isSame) && (name == m.ValueColumn || slices.Contains(m.keyColumns, name)) {
			return fmt.Errorf("field %d, %.40q, is the name of a column, so this line can be a header with other columns "+
				"than that on line %d; import each part by itself, or pass --one-header if it is a row", i+1, field, header.line)
		}
	}
	return nil
}
