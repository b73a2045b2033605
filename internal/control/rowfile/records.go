package rowfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
)

const quoteAdvice = "put such a field in quotes and double the quotes inside it, or pass --quotes literal"

var (
	errRowTooLong     = fmt.Errorf("the row exceeds the limit of %d bytes", maxRowBytes)
	errUnclosedQuote  = errors.New("a field starts with a quote that is not closed; " + quoteAdvice)
	errTextAfterQuote = errors.New("text follows the closing quote of a field; " + quoteAdvice)
)

// lineReader counts the lines that it has returned.
type lineReader struct {
	input     *bufio.Reader
	limiter   *rowLimiter
	lineCount int
}

func newLineReader(input io.Reader) *lineReader {
	limiter := &rowLimiter{input: input}
	return &lineReader{input: bufio.NewReaderSize(limiter, readBufferBytes), limiter: limiter}
}

// readLine returns the next line with its ending, or io.EOF.
func (r *lineReader) readLine() (string, error) {
	r.limiter.byteCount = 0
	text, err := r.input.ReadString('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return "", fmt.Errorf("line %d: %w", r.lineCount+1, err)
	} else if text == "" {
		return "", io.EOF
	}
	r.lineCount++
	return text, nil
}

// skipUnquotedLines drops the buffered lines before the first that has a quote.
func (r *lineReader) skipUnquotedLines() {
	buffered, _ := r.input.Peek(r.input.Buffered()) // Neither call reads, so neither can fail.
	buffered, _, _ = bytes.Cut(buffered, []byte(`"`))
	r.lineCount += bytes.Count(buffered, []byte("\n"))
	_, _ = r.input.Discard(bytes.LastIndexByte(buffered, '\n') + 1)
}

func trimLineEnding(text string) string {
	return strings.TrimSuffix(strings.TrimSuffix(text, "\n"), "\r")
}

// csvDialect splits records. encoding/csv does not fit: it cannot take a leading quote for text, accepts an inch mark
// only together with malformed quoting, and changes the line endings inside a field.
type csvDialect struct {
	separator string
	// isPadded says that spaces surround the separators, and so are not part of a field.
	isPadded bool
	quotes   QuoteRule
}

// csvRecord is one line, or several that a quoted field joins.
type csvRecord struct {
	// line is the number of the first of lines, which keep their endings.
	line          int
	lines, fields []string
	byteCount     int
	// hasBareQuote says that a field without enclosing quotes contains one.
	hasBareQuote bool
	// quoteError leaves fields incomplete.
	quoteError error
}

// readRecord reuses the slices of record. It returns io.EOF after the last one.
func (d csvDialect) readRecord(input *lineReader, record *csvRecord) error {
	text, err := input.readLine()
	if err != nil {
		return err
	}
	record.line = input.lineCount
	// Each of several concatenated files can start with the mark.
	return d.splitRecord(strings.TrimPrefix(text, utf8Mark), input.readLine, record)
}

// splitLine returns the record of a file that has only text.
func (d csvDialect) splitLine(text string) (record csvRecord) {
	_ = d.splitRecord(text, func() (string, error) { return "", io.EOF }, &record) // Only readLine can fail.
	return record
}

func (d csvDialect) splitRecord(text string, readLine func() (string, error), record *csvRecord) (err error) {
	*record = csvRecord{line: record.line, lines: append(record.lines[:0], text), fields: record.fields[:0]}
	record.byteCount = len(text)
	for hasNext := true; hasNext; {
		var field, suffix string
		if text = d.trimPadding(text); d.quotes == QuotesLiteral || !strings.HasPrefix(text, `"`) {
			if field, text, hasNext = strings.Cut(text, d.separator); !hasNext {
				field = trimLineEnding(field)
			}
			record.hasBareQuote = record.hasBareQuote || strings.Contains(field, `"`)
		} else {
			if field, text, err = record.readQuotedField(text[1:], readLine); err != nil {
				return err
			}
			if suffix, text, hasNext = strings.Cut(text, d.separator); d.trimPadding(trimLineEnding(suffix)) != "" {
				record.quoteError = errTextAfterQuote
				return nil
			}
		}
		record.fields = append(record.fields, field)
	}
	return nil
}

func (d csvDialect) trimPadding(text string) string {
	if d.isPadded && d.separator != "\t" {
		return strings.TrimLeftFunc(text, unicode.IsSpace)
	}
	return text
}

// readQuotedField takes the text after the opening quote, and returns that after the closing one as rest.
func (r *csvRecord) readQuotedField(text string, readLine func() (string, error)) (field, rest string, err error) {
	var content strings.Builder
	for r.byteCount <= maxRowBytes {
		before, after, hasQuote := strings.Cut(text, `"`)
		content.WriteString(before)
		if strings.HasPrefix(after, `"`) {
			content.WriteByte('"')
			text = after[1:]
		} else if hasQuote {
			return content.String(), after, nil
		} else if text, err = readLine(); errors.Is(err, io.EOF) {
			r.quoteError = errUnclosedQuote
			return "", "", nil
		} else if err != nil {
			return "", "", err
		} else {
			r.lines = append(r.lines, text)
			r.byteCount += len(text)
		}
	}
	r.quoteError = fmt.Errorf("%w, or %w", errRowTooLong, errUnclosedQuote)
	return "", "", nil
}
