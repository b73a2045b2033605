package viewlang

import (
	"encoding/binary"
	"math/bits"
)

// The functions of this file validate a row and find its members in one pass, where the library takes one for the
// validation and one for each member (journal/view-speed.md). They can decline valid JSON, which the library then
// takes. Each returns the offset after what it has accepted, or declined.
// FuzzScanAgreesWithLibrary compares the two.

const (
	// declined is past the end of any text, so the next bounds check rejects it too.
	declined     = 1 << 30
	maxScanDepth = 32

	lowBits, highBits = 0x0101010101010101, 0x8080808080808080
)

// scanMembers reports whether row is a valid object. It then has set values to its members with names, or to null.
func scanMembers(row []byte, names []string, values []jsonValue) bool {
	clear(values)
	return len(row) > 0 && len(row) < declined && row[0] == '{' && scanObject(row, 1, 0, names, values) == len(row)
}

func skipSpace(text []byte, i int) int {
	for i < len(text) && text[i] <= ' ' && (text[i] == ' ' || text[i] == '\n' || text[i] == '\t' || text[i] == '\r') {
		i++
	}
	return i
}

// scanObject starts after the opening brace. It declines a name with an escape unless names is empty.
func scanObject(text []byte, i, depth int, names []string, values []jsonValue) int {
	if i = skipSpace(text, i); i < len(text) && text[i] == '}' {
		return i + 1
	}
	for i < len(text) && text[i] == '"' {
		// Most names are found without a call.
		nameStart, nameEnd := i+1, i+1+countPlainBytes(text, i+1)
		if nameEnd >= len(text) || text[nameEnd] != '"' {
			nameEnd = findSpecialByte(text, nameEnd)
		}
		if i = nameEnd + 1; nameEnd >= len(text) || text[nameEnd] != '"' {
			if i = scanString(text, nameEnd); len(names) > 0 {
				return declined
			}
		}
		if i = skipSpace(text, i); i >= len(text) || text[i] != ':' {
			return declined
		}
		start := skipSpace(text, i+1)
		end, kind := scanValue(text, start, depth)
		if i = skipSpace(text, end); i >= len(text) {
			return declined
		}
		for index, name := range names {
			if name == string(text[nameStart:nameEnd]) {
				values[index].text, values[index].kind = aliasString(text[start:end]), kind
				break
			}
		}
		if text[i] == '}' {
			return i + 1
		} else if text[i] != ',' {
			return declined
		}
		i = skipSpace(text, i+1)
	}
	return declined
}

// scanValue needs no further call for a short string or an integer.
func scanValue(text []byte, i, depth int) (end int, kind jsonKind) {
	if i >= len(text) || depth > maxScanDepth {
		return declined, jsonNull
	}
	switch text[i] {
	case '"':
		if end = i + 1 + countPlainBytes(text, i+1); end < len(text) && text[end] == '"' {
			return end + 1, jsonString
		}
		return scanString(text, end), jsonString
	case '1', '2', '3', '4', '5', '6', '7', '8', '9':
		if end = scanDigits(text, i); end < len(text) && (text[end] == ',' || text[end] == '}') {
			return end, jsonNumber
		}
		return scanNumber(text, i), jsonNumber
	case '{':
		return scanObject(text, i+1, depth+1, nil, nil), jsonContainer
	case '[':
		return scanArray(text, i+1, depth+1), jsonContainer
	case 't':
		return scanKeyword(text, i, "true"), jsonTrue
	case 'f':
		return scanKeyword(text, i, "false"), jsonFalse
	case 'n':
		return scanKeyword(text, i, "null"), jsonNull
	default:
		return scanNumber(text, i), jsonNumber
	}
}

// scanArray starts after the opening bracket.
func scanArray(text []byte, i, depth int) int {
	if i = skipSpace(text, i); i < len(text) && text[i] == ']' {
		return i + 1
	}
	for {
		i, _ = scanValue(text, i, depth)
		if i = skipSpace(text, i); i < len(text) && text[i] == ']' {
			return i + 1
		} else if i >= len(text) || text[i] != ',' {
			return declined
		}
		i = skipSpace(text, i+1)
	}
}

func scanKeyword(text []byte, i int, keyword string) int {
	if end := i + len(keyword); end <= len(text) && string(text[i:end]) == keyword {
		return end
	}
	return declined
}

func scanNumber(text []byte, i int) int {
	if text[i] == '-' {
		i++
	}
	if i < len(text) && text[i] == '0' {
		i++
	} else {
		i = scanDigits(text, i)
	}
	if i < len(text) && text[i] == '.' {
		i = scanDigits(text, i+1)
	}
	if i < len(text) && text[i]|0x20 == 'e' {
		if i++; i < len(text) && (text[i] == '+' || text[i] == '-') {
			i++
		}
		i = scanDigits(text, i)
	}
	return i
}

func scanDigits(text []byte, start int) int {
	i := start
	for i < len(text) && text[i]-'0' <= 9 {
		i++
	}
	if i == start {
		return declined
	}
	return i
}

// scanString starts within the string, and outside any escape.
func scanString(text []byte, i int) int {
	for {
		if i = findSpecialByte(text, i); i < len(text) && text[i] == '"' {
			return i + 1
		} else if i+1 >= len(text) || text[i] != '\\' {
			return declined
		}
		switch text[i+1] {
		case '"', '\\', '/', 'b', 'f', 'n', 'r', 't':
			i += len(`\n`)
		case 'u':
			if i += len(`\u0000`); i > len(text) || !areHexDigits(text[i-len("0000"):i]) {
				return declined
			}
		default:
			return declined
		}
	}
}

func areHexDigits(text []byte) bool {
	for _, character := range text {
		if character-'0' > 9 && (character|0x20)-'a' > 'f'-'a' {
			return false
		}
	}
	return true
}

// countPlainBytes returns how many of the 8 bytes from i on precede a special one, or 0 if text ends within them.
func countPlainBytes(text []byte, i int) int {
	if i+8 > len(text) {
		return 0
	}
	// A subtraction borrows only from a byte above one that matches.
	word := binary.LittleEndian.Uint64(text[i:])
	matches := (word - ' '*lowBits) | ((word ^ '"'*lowBits) - lowBits) | ((word ^ '\\'*lowBits) - lowBits)
	return bits.TrailingZeros64(matches&highBits&^word) >> 3
}

// findSpecialByte returns the offset of the first quote, backslash or control character from i on, or len(text).
func findSpecialByte(text []byte, i int) int {
	for ; i+8 <= len(text); i += 8 {
		if count := countPlainBytes(text, i); count < 8 {
			return i + count
		}
	}
	for i < len(text) && text[i] >= ' ' && text[i] != '"' && text[i] != '\\' {
		i++
	}
	return i
}
