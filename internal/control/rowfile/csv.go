package rowfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

const (
	separators = ",;\t|"
	// maxTitleLines is how many lines may precede the header.
	maxTitleLines = 100
)

var quotedText = regexp.MustCompile(`"[^"]*"`)

// csvHeader is the first line that names every required column.
type csvHeader struct {
	csvDialect
	line int
	// titles are the lines above it that are not blank, and titleLines their numbers.
	titles     []string
	titleLines []int
	// isQuoted says that quotes enclose a name.
	isQuoted bool
	// names omits the empty fields at the end of the line, which fieldCount includes.
	names      []string
	fieldCount int
	// rowFieldCount is that of the first valid row, which may omit those empty fields.
	rowFieldCount int
}

func (h *csvHeader) fitsFields(fields []string) bool {
	return len(fields) >= len(h.names) && len(fields) <= h.fieldCount
}

func (h *csvHeader) isTitle(record *csvRecord) bool {
	return len(record.lines) == 1 && slices.Contains(h.titles, trimLineEnding(record.lines[0]))
}

// parseNames returns nil unless fields name every required column.
func (m *mapping) parseNames(fields []string) (names []string) {
	lacksColumn := func(required column) bool {
		return !slices.ContainsFunc(fields, func(field string) bool {
			field = strings.TrimSpace(field)
			return strings.EqualFold(field, required.name) || strings.EqualFold(field, required.encodedName)
		})
	}
	if slices.ContainsFunc(m.columns, lacksColumn) {
		return nil
	}
	for len(fields) > 0 && !hasText(fields[len(fields)-1]) {
		fields = fields[:len(fields)-1]
	}
	for _, field := range fields {
		names = append(names, normalizeName(field))
	}
	return names
}

// parseHeader returns no names unless text is a header with separator.
func (m *mapping) parseHeader(text, separator string) csvHeader {
	dialect := csvDialect{separator: separator, isPadded: true, quotes: m.Quotes}
	record := dialect.splitLine(text)
	if record.quoteError != nil {
		return csvHeader{}
	}
	dialect.isPadded = strings.Contains(quotedText.ReplaceAllString(text, "x"), separator+" ")
	return csvHeader{
		csvDialect: dialect, names: m.parseNames(record.fields), fieldCount: len(record.fields),
		isQuoted: strings.Contains(text, `"`) && !record.hasBareQuote,
	}
}

func (m *mapping) findHeader(lines *lineReader) (csvHeader, error) {
	var titles []string
	var titleLines []int
	for line := 1; line <= maxTitleLines+1; line++ {
		text, err := lines.readLine()
		if err != nil && !errors.Is(err, io.EOF) {
			return csvHeader{}, err
		}
		if text = strings.TrimRight(strings.TrimPrefix(text, utf8Mark), "\r\n"); strings.Contains(text, "\r") {
			return csvHeader{}, fmt.Errorf("line %d has a carriage return without a line feed; save the file with LF or CRLF line ends", line)
		}
		for _, separator := range separators {
			if header := m.parseHeader(text, string(separator)); header.names != nil {
				header.line, header.titles, header.titleLines = line, titles, titleLines
				return header, nil
			}
		}
		if hasText(text) {
			titles, titleLines = append(titles, text), append(titleLines, line)
		}
	}
	return csvHeader{}, fmt.Errorf("no header names the columns %q of the key and %q of the value; the file starts with %.80q; --key and --value select other columns",
		m.keyColumns, m.ValueColumn, cmp.Or(titles...))
}

// readCSV skips the header and the titles wherever they are repeated, as in concatenated files.
func (m *mapping) readCSV(lines *lineReader, visit func(Row) error) error {
	header, err := m.findHeader(lines)
	if err != nil {
		return err
	} else if err := m.checkTitles(&header, visit); err != nil {
		return err
	}
	// rowLine is that of the previous row if it is valid, and titleCount counts the titles since. With fewer than the
	// first part has, that row can be another title, or end with one because its part lacks the last line ending.
	rowLine, titleCount := 0, 0
	for record := new(csvRecord); ; {
		if err := header.readRecord(lines, record); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		row := Row{Line: record.line}
		switch names := m.parseNames(record.fields); {
		case header.isTitle(record):
			if slices.Index(header.titles[titleCount:], trimLineEnding(record.lines[0])) == 0 {
				titleCount++
			}
			continue
		case record.quoteError == nil && !slices.ContainsFunc(record.fields, hasText):
			continue
		case record.quoteError != nil:
			row.Err = record.quoteError
		case names == nil:
			if row.Err = m.checkLaterHeader(&header, record.fields); row.Err == nil {
				row = m.buildCSVRow(record.line, &header, record.fields)
			}
		case !slices.Equal(names, header.names):
			row.Err = fmt.Errorf("this header has other columns than that on line %d; import each part by itself", header.line)
		case rowLine != 0 && titleCount < len(header.titles):
			row.Err = fmt.Errorf("line %d above this repeated header can be a title or a row; delete the header, "+
				"and any title on that line", rowLine)
		default:
			rowLine = 0
			continue
		}
		if rowLine, titleCount = 0, 0; row.Err == nil {
			rowLine = row.Line
		}
		if err := visit(row); err != nil {
			return err
		}
	}
}

func isPadded(field string) bool { return strings.TrimSpace(field) != field }

func hasText(field string) bool { return strings.TrimSpace(field) != "" }

func (m *mapping) buildCSVRow(line int, header *csvHeader, fields []string) Row {
	if len(fields) < len(header.names) {
		return Row{Line: line, Err: fmt.Errorf("the row has %d of the %d fields of the header, so column %q is missing or an earlier one is; keep the separator of an empty field",
			len(fields), len(header.names), header.names[len(fields)])}
	}
	// Text outside the named columns is the rest of a field whose separator was not quoted.
	for i := len(header.names); i < len(fields); i++ {
		if hasText(fields[i]) {
			return Row{Line: line, Err: fmt.Errorf("field %d, %.40q, has no column in the header; put a field that contains %q in quotes", i+1, fields[i], header.separator)}
		}
	}
	// Such a separator also adds a field if the last column is empty, which a column of the key never is.
	if len(fields) <= header.fieldCount && header.rowFieldCount == 0 {
		header.rowFieldCount = len(fields)
	}
	endsWithKey := slices.Contains(m.keyColumns, header.names[len(header.names)-1])
	if expectedCount := cmp.Or(header.rowFieldCount, header.fieldCount); len(fields) > header.fieldCount || len(fields) != expectedCount && !endsWithKey {
		return Row{Line: line, Err: fmt.Errorf("the row has %d fields, expected %d; put a field that contains %q in quotes, and end every line as the header", len(fields), expectedCount, header.separator)}
	}
	return m.buildRow(line, func(name string) (string, bool, error) {
		switch i := slices.Index(header.names, name); {
		case i < 0 || i >= len(fields):
			return "", false, nil
		case slices.Contains(header.names[i+1:], name):
			return "", false, fmt.Errorf("the header on line %d has column %q twice", header.line, name)
		case name != m.ValueColumn || m.Spaces == SpacesKeep || !isPadded(fields[i]):
			return fields[i], true, nil
		case header.isPadded || m.Spaces == SpacesTrim:
			return strings.TrimSpace(fields[i]), true, nil
		default:
			return "", false, fmt.Errorf("value %.40q starts or ends with white space; pass --spaces trim or --spaces keep", fields[i])
		}
	})
}
