package rowfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// QuoteRule says what a quote at the start of a CSV field means. Any other quote in an unquoted field is text.
type QuoteRule string

// The rules. The zero value reads as QuotesEnclose.
const (
	// QuotesEnclose is RFC 4180: the field lasts until the closing quote.
	QuotesEnclose QuoteRule = "enclose"
	// QuotesLiteral takes it for text, so each line is a row.
	QuotesLiteral QuoteRule = "literal"
)

// DetectQuotes returns options.Quotes if that is set, and otherwise the rule with which the whole of input was written.
// It fails if both rules fit and give other rows.
func DetectQuotes(input io.Reader, options Options) (QuoteRule, error) {
	if options.Quotes != "" || options.Format != FormatCSV {
		return options.Quotes, nil
	}
	m, lines, err := openFile(input, options)
	if err != nil {
		return "", err
	}
	header, err := m.findHeader(lines)
	if err != nil {
		return "", err
	}
	evidence := quoteEvidence{mapping: m, header: header}
	for record := new(csvRecord); ; {
		if err := header.readRecord(lines, record); errors.Is(err, io.EOF) {
			return evidence.selectRule()
		} else if err != nil {
			return "", err
		}
		if evidence.addRecord(record); evidence.truncatedField == nil && !strings.Contains(record.lines[0], `"`) {
			lines.skipUnquotedLines()
		}
	}
}

// quoteEvidence is what the records of a file, read with QuotesEnclose, show about its writer.
type quoteEvidence struct {
	mapping *mapping
	header  csvHeader
	// hasStrayQuote says that the file violates RFC 4180, and hasInvalidRecord that QuotesEnclose cannot read it.
	hasStrayQuote, hasInvalidRecord bool
	// needsQuoting says that a record has the header's fields only with QuotesEnclose, and hasMultilineField that such a
	// record has several lines.
	needsQuoting, hasMultilineField bool
	// These describe the first record of several lines, and the first key or value between quotes.
	joinedLines, enclosedField error
	// truncatedField describes a key or value of the last line that has only an opening quote.
	truncatedField error
}

func (e *quoteEvidence) addRecord(record *csvRecord) {
	if !strings.Contains(record.lines[0], `"`) {
		if hasText(record.lines[0]) {
			e.truncatedField = nil
		}
		return
	}
	if e.header.isTitle(record) {
		return
	}
	literal := e.header.csvDialect
	literal.quotes = QuotesLiteral
	lineCount, rowCount, hasDoubledQuote := 0, 0, false
	for i, text := range record.lines {
		if !hasText(text) {
			continue
		}
		lineCount, hasDoubledQuote, e.truncatedField = lineCount+1, hasDoubledQuote || strings.Contains(text, `""`), nil
		if fields := literal.splitLine(text).fields; e.header.fitsFields(fields) {
			rowCount++
			e.addLiteralRow(record.line+i, fields)
		}
	}
	// A few damaged lines between two stray quotes do not make the other lines a field.
	hasRowsAsLines := rowCount == lineCount || 2*rowCount > lineCount && !hasDoubledQuote
	isMultiline, isRow := len(record.lines) > 1, record.quoteError == nil && e.header.fitsFields(record.fields)
	e.hasInvalidRecord = e.hasInvalidRecord || record.quoteError != nil || isMultiline && hasRowsAsLines && !isRow
	e.hasStrayQuote = e.hasStrayQuote || e.hasInvalidRecord || record.hasBareQuote
	if isRow && !hasRowsAsLines {
		e.needsQuoting, e.hasMultilineField = true, e.hasMultilineField || isMultiline
	}
	if isRow && isMultiline && e.joinedLines == nil {
		e.joinedLines = fmt.Errorf("line %d: a field starts with a quote, and the next one ends a field on line %d, "+
			"so these lines can be one row or several", record.line, record.line+len(record.lines)-1)
	}
}

func (e *quoteEvidence) addLiteralRow(line int, fields []string) {
	for i, name := range e.header.names {
		field := strings.TrimSpace(fields[i])
		rest, isOpened := strings.CutPrefix(field, `"`)
		switch {
		case !isOpened || name != e.mapping.ValueColumn && !slices.Contains(e.mapping.keyColumns, name):
		case !strings.Contains(strings.ReplaceAll(rest, `""`, ""), `"`):
			e.truncatedField = fmt.Errorf("line %d: the quote of %#.40q is text, or the file is truncated", line, field)
		case strings.HasSuffix(rest, `"`) && e.enclosedField == nil:
			e.enclosedField = fmt.Errorf("line %d: the quotes of %#.40q can enclose it or be text, as others in the file are",
				line, field)
		}
	}
}

func (e *quoteEvidence) selectRule() (QuoteRule, error) {
	isDeclared := e.header.isQuoted || slices.Equal(e.header.names, exportColumns)
	rule, ambiguity := QuotesEnclose, e.joinedLines
	switch {
	case e.hasStrayQuote && !e.needsQuoting && !isDeclared:
		rule, ambiguity = QuotesLiteral, cmp.Or(e.enclosedField, e.truncatedField)
		if !e.hasInvalidRecord {
			ambiguity = cmp.Or(e.joinedLines, ambiguity)
		}
	case !e.hasStrayQuote && (e.hasMultilineField || isDeclared):
		ambiguity = nil
	}
	if ambiguity != nil {
		return "", fmt.Errorf("%w; pass --quotes literal if quotes are text, or --quotes enclose", ambiguity)
	}
	return rule, nil
}
