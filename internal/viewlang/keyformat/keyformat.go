// Package keyformat describes how keys hold values. PostgreSQL mappings and views share it, so that a view's join
// finds the key that a mapping or another view has rendered.
package keyformat

import (
	"bytes"
	"fmt"
	"net/url"
	"strings"
)

// Format says how one part of a key holds a value. Any Format but Plain is the first byte of a separator. That byte
// and "%" are percent-encoded in the part.
type Format byte

// Plain is a value without escapes.
const Plain Format = 0

// FindMappingFormat returns the Format of the column between literals index and index+1 of a mapping.
func FindMappingFormat(literals []string, index int) Format {
	if index+2 < len(literals) {
		return Format(literals[index+1][0])
	}
	return Plain
}

// EncodeSuffix encodes the value in buffer[start:].
func (f Format) EncodeSuffix(buffer []byte, start int) []byte {
	if f == Plain || bytes.IndexByte(buffer[start:], '%') < 0 && bytes.IndexByte(buffer[start:], byte(f)) < 0 {
		return buffer
	}
	value := string(buffer[start:])
	buffer = buffer[:start]
	for i := range len(value) {
		if value[i] == '%' || value[i] == byte(f) {
			buffer = fmt.Appendf(buffer, "%%%02X", value[i])
		} else {
			buffer = append(buffer, value[i])
		}
	}
	return buffer
}

// DecodePart returns the value in part, or part itself if it is no result of EncodeSuffix.
func (f Format) DecodePart(part string) string {
	if f != Plain && strings.Contains(part, "%") {
		if value, err := url.PathUnescape(part); err == nil {
			return value
		}
	}
	return part
}

// DecodeEscapes replaces the two escapes of f in text. Unlike DecodePart, it takes any other "%" as that character.
func (f Format) DecodeEscapes(text string) string {
	if f == Plain || !strings.Contains(text, "%") {
		return text
	}
	pieces, escape := strings.Split(text, "%25"), fmt.Sprintf("%%%02X", byte(f))
	for i, piece := range pieces {
		pieces[i] = strings.ReplaceAll(piece, escape, string([]byte{byte(f)}))
	}
	return strings.Join(pieces, "%")
}

// IsEncoded reports whether text is a result of EncodeSuffix.
func (f Format) IsEncoded(text string) bool {
	return string(f.EncodeSuffix([]byte(f.DecodeEscapes(text)), 0)) == text
}
