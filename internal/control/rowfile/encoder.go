package rowfile

import (
	"bytes"
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"io"
	"strconv"
	"unicode/utf8"
)

var exportColumns = []string{"key", "value", "version", "key" + base64Suffix, "value" + base64Suffix}

// Encoder writes rows that ReadRows reads with the columns key and value.
type Encoder struct {
	csv  *csv.Writer
	json *json.Encoder
}

// NewEncoder returns an Encoder that makes small writes to output.
func NewEncoder(output io.Writer, format Format) (*Encoder, error) {
	if format == FormatCSV {
		e := &Encoder{csv: csv.NewWriter(output)}
		return e, e.csv.Write(exportColumns)
	}
	e := &Encoder{json: json.NewEncoder(output)}
	e.json.SetEscapeHTML(false)
	return e, nil
}

type jsonRow struct {
	Key         string  `json:"key,omitempty"`
	KeyBase64   string  `json:"key_base64,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 string  `json:"value_base64,omitempty"`
	Version     uint64  `json:"version"`
}

// WriteRow writes key and value as text where that is exact, and otherwise in base64.
func (e *Encoder) WriteRow(key, value []byte, version uint64) error {
	keyText, keyBase64 := encodeColumn(key, e.isText(key) && !isPadded(string(key)))
	valueText, valueBase64 := encodeColumn(value, e.isText(value))
	if e.csv != nil {
		return e.csv.Write([]string{keyText, valueText, strconv.FormatUint(version, 10), keyBase64, valueBase64})
	}
	row := jsonRow{Key: keyText, KeyBase64: keyBase64, ValueBase64: valueBase64, Version: version}
	if valueBase64 == "" {
		row.Value = &valueText
	}
	return e.json.Encode(&row)
}

// Flush must follow the last row.
func (e *Encoder) Flush() error {
	if e.csv == nil {
		return nil
	}
	e.csv.Flush()
	return e.csv.Error()
}

// isText excludes from CSV a carriage return and surrounding spaces, which readers drop, and what a
// spreadsheet runs as a formula.
func (e *Encoder) isText(content []byte) bool {
	if e.csv != nil && len(content) > 0 {
		if bytes.IndexByte(content, '\r') >= 0 || isPadded(string(content)) || bytes.ContainsAny(content[:1], "=+-@") && !json.Valid(content) {
			return false
		}
	}
	return utf8.Valid(content)
}

func encodeColumn(content []byte, isText bool) (text, encoded string) {
	if isText {
		return string(content), ""
	}
	return "", base64.StdEncoding.EncodeToString(content)
}
