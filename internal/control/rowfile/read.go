// Package rowfile reads and writes keys and values as CSV and JSON Lines.
//
// Invariant: reading what an Encoder wrote gives the same bytes (FuzzRoundTrip).
package rowfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Format is a file format.
type Format string

// The formats.
const (
	FormatCSV       Format = "csv"
	FormatJSONLines Format = "jsonl"
)

const (
	// maxRowBytes holds the largest value when JSON escapes each of its bytes.
	maxRowBytes = 32 << 20
	// base64Suffix names the column that replaces another for bytes that the format cannot hold.
	base64Suffix    = "_base64"
	utf8Mark        = "\ufeff"
	readBufferBytes = 64 << 10
)

// columnReference matches $name or ${name} in a key template.
var columnReference = regexp.MustCompile(`\$(?:([\pL\pM\pN_]+)|\{([^{}]+)\})`)

// Options say how to read a file.
type Options struct {
	Format Format
	// Encoding is a WHATWG name, or empty for UTF-8. A byte order mark outranks it.
	Encoding string
	// KeyTemplate is a key in which $name or ${name} stands for a column.
	KeyTemplate string
	ValueColumn string
	// Spaces applies to a CSV value that starts or ends with white space.
	Spaces SpaceRule
	// Quotes applies to CSV. DetectQuotes finds it.
	Quotes QuoteRule
	// HasOneHeader says that a later CSV line with the name of a column is a row, unless it has every required name.
	HasOneHeader bool
	// TitleLineCount lines at the start of a CSV file are titles, even if they can be rows.
	TitleLineCount int
	// IsValidKey tells a CSV title from a row above the header. Nil accepts every key that has a table.
	IsValidKey func(key []byte) bool
	// OnTitle, if set, receives each line above the CSV header that is skipped, and is not blank.
	OnTitle func(line int, text string)
}

// SpaceRule says what white space around a value means. With the zero value it is an error, unless the
// header has spaces after its separators too.
type SpaceRule string

// The rules.
const (
	SpacesKeep SpaceRule = "keep"
	SpacesTrim SpaceRule = "trim"
)

// Row is one row of a file. If Err is set, only Line is.
type Row struct {
	// Line is where the row starts, from 1.
	Line       int
	Key, Value []byte
	Err        error
}

// ReadRows calls visit for each row that is neither blank, a title nor a header. Its bytes are valid during the call.
// It returns the first error of visit, or one that makes the rest of the file unreadable.
func ReadRows(input io.Reader, options Options, visit func(Row) error) error {
	m, lines, err := openFile(input, options)
	if err != nil {
		return err
	}
	if options.Format == FormatCSV {
		return m.readCSV(lines, visit)
	}
	return m.readJSONLines(lines, visit)
}

func openFile(input io.Reader, options Options) (*mapping, *lineReader, error) {
	m := &mapping{Options: options}
	text, err := m.decodeInput(input)
	if err != nil {
		return nil, nil, err
	}
	m.keyLiterals = columnReference.Split(options.KeyTemplate, -1)
	if slices.ContainsFunc(m.keyLiterals, func(literal string) bool { return strings.Contains(literal, "$") }) {
		return nil, nil, fmt.Errorf("key template %q has a $ that names no column, expected $name or ${name}", options.KeyTemplate)
	}
	for _, match := range columnReference.FindAllStringSubmatch(options.KeyTemplate, -1) {
		name := match[1] + match[2]
		m.keyColumns, m.columns = append(m.keyColumns, normalizeName(name)), append(m.columns, newColumn(name))
	}
	m.ValueColumn, m.columns = normalizeName(m.ValueColumn), append(m.columns, newColumn(m.ValueColumn))
	if len(m.keyColumns) == 0 {
		return nil, nil, fmt.Errorf("key template %q names no column, expected $name or ${name} in it", options.KeyTemplate)
	}
	return m, newLineReader(text), nil
}

// decodeInput returns input in UTF-8. It leaves invalid UTF-8 for decodeColumn to report, where that encoding's decoder would replace it.
func (m *mapping) decodeInput(input io.Reader) (io.Reader, error) {
	encoding, err := htmlindex.Get(cmp.Or(m.Encoding, "utf-8"))
	if err != nil {
		return nil, fmt.Errorf("encoding=%q is unknown, expected a name such as windows-1252", m.Encoding)
	}
	var decoder transform.Transformer = encoding.NewDecoder()
	if encoding == unicode.UTF8 {
		decoder = transform.Nop
	}
	buffered := bufio.NewReader(input)
	start, err := buffered.Peek(len(utf8Mark))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	hasUTF16Mark := bytes.HasPrefix(start, []byte("\xff\xfe")) || bytes.HasPrefix(start, []byte("\xfe\xff"))
	m.isTranscoded = hasUTF16Mark || encoding != unicode.UTF8 && string(start) != utf8Mark
	return transform.NewReader(buffered, unicode.BOMOverride(decoder)), nil
}

func normalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// mapping turns the columns of a record into a Row.
type mapping struct {
	Options
	keyColumns []string
	// columns are those of the key, and then that of the value. keyLiterals are the text around the former.
	columns     []column
	keyLiterals []string
	// rowBytes and members are scratch memory.
	rowBytes []byte
	members  []jsonMember
	// isTranscoded says that the file is not in UTF-8, so U+FFFD stands for bytes that its decoder has rejected.
	isTranscoded bool
}

// column has the normalized names under which a part of a row can appear.
type column struct{ name, encodedName string }

func newColumn(name string) column {
	return column{name: normalizeName(name), encodedName: normalizeName(name) + base64Suffix}
}

// record returns the text of the column with a normalized name.
type record func(name string) (text string, isFound bool, err error)

func (m *mapping) buildRow(line int, getColumn record) Row {
	m.rowBytes = append(m.rowBytes[:0], m.keyLiterals[0]...)
	for i, name := range m.keyColumns {
		text, err := m.decodeColumn(getColumn, m.columns[i], true)
		if err == nil && text == "" {
			err = fmt.Errorf("column %q of the key is empty", name)
		}
		if err != nil {
			return Row{Line: line, Err: err}
		}
		m.rowBytes = append(append(m.rowBytes, text...), m.keyLiterals[i+1]...)
	}
	value, err := m.decodeColumn(getColumn, m.columns[len(m.keyColumns)], false)
	if err != nil {
		return Row{Line: line, Err: err}
	}
	keyLength := len(m.rowBytes)
	m.rowBytes = append(m.rowBytes, value...)
	return Row{Line: line, Key: m.rowBytes[:keyLength:keyLength], Value: m.rowBytes[keyLength:]}
}

var errInvalidUTF8 = errors.New("the text is not UTF-8; pass --encoding, such as windows-1252")

func (m *mapping) decodeColumn(getColumn record, selected column, trimsSpace bool) (string, error) {
	name := selected.name
	text, hasText, textErr := getColumn(name)
	encoded, hasEncoded, encodedErr := getColumn(selected.encodedName)
	switch {
	case textErr != nil || encodedErr != nil:
		return "", errors.Join(textErr, encodedErr)
	case !hasText && !hasEncoded:
		return "", fmt.Errorf("column %q is missing", name)
	case text != "" && encoded != "":
		return "", fmt.Errorf("columns %q and %q are both set, expected one", name, name+base64Suffix)
	case encoded != "":
		decoded, err := base64.StdEncoding.DecodeString(strings.TrimSpace(encoded))
		if err != nil {
			return "", fmt.Errorf("column %q: %w", name+base64Suffix, err)
		}
		return string(decoded), nil
	case !utf8.ValidString(text):
		return "", errInvalidUTF8
	case m.isTranscoded && strings.ContainsRune(text, utf8.RuneError):
		return "", fmt.Errorf("column %q has U+FFFD or bytes that are invalid in the file's encoding; correct --encoding, or save the file as UTF-8", name)
	case trimsSpace:
		return strings.TrimSpace(text), nil
	}
	return text, nil
}

// rowLimiter fails once a line has taken maxRowBytes.
type rowLimiter struct {
	input     io.Reader
	byteCount int
}

func (l *rowLimiter) Read(buffer []byte) (int, error) {
	if l.byteCount > maxRowBytes {
		return 0, errRowTooLong
	}
	count, err := l.input.Read(buffer)
	l.byteCount += count
	return count, err
}
