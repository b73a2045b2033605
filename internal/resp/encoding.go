package resp

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
)

const (
	replyOK = "+OK\r\n"
	// invalidateAll is the push message that empties a client-side cache.
	invalidateAll = ">2\r\n$10\r\ninvalidate\r\n_\r\n"
)

// appendNumber appends a line of marker and value. Lengths are short, so those come first.
func appendNumber(buffer []byte, marker byte, value uint64) []byte {
	switch {
	case value < 10:
		return append(buffer, marker, '0'+byte(value), '\r', '\n')
	case value < 100:
		return append(buffer, marker, '0'+byte(value/10), '0'+byte(value%10), '\r', '\n')
	case value < 1000:
		return append(buffer, marker, '0'+byte(value/100), '0'+byte(value/10%10), '0'+byte(value%10), '\r', '\n')
	default:
		return append(strconv.AppendUint(append(buffer, marker), value, 10), '\r', '\n')
	}
}

func appendBulk[T string | []byte](buffer []byte, value T) []byte {
	return append(append(appendNumber(buffer, '$', uint64(len(value))), value...), '\r', '\n')
}

func appendNull(buffer []byte, isRESP3 bool) []byte {
	if isRESP3 {
		return append(buffer, "_\r\n"...)
	}
	return append(buffer, "$-1\r\n"...)
}

// appendError keeps message on one line, whatever user text it holds.
func appendError(buffer []byte, code, message string) []byte {
	message = strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, message)
	return fmt.Appendf(buffer, "-%s %s\r\n", code, message)
}

// The reply values that have no Go counterpart. A string is a bulk string and []any an array.
type (
	simpleString string
	// keyValues is a map, or in RESP2 an array, of alternating keys and values.
	keyValues []any
)

// appendValue encodes the replies that are not on the hot path.
func appendValue(buffer []byte, value any, isRESP3 bool) []byte {
	var elements []any
	switch value := value.(type) {
	case nil:
		return appendNull(buffer, isRESP3)
	case simpleString:
		return append(append(append(buffer, '+'), value...), '\r', '\n')
	case string:
		return appendBulk(buffer, value)
	case int:
		return fmt.Appendf(buffer, ":%d\r\n", value)
	case []any:
		buffer, elements = appendNumber(buffer, '*', uint64(len(value))), value
	case keyValues:
		if !isRESP3 {
			return appendValue(buffer, []any(value), false)
		}
		buffer, elements = appendNumber(buffer, '%', uint64(len(value)/2)), value
	default:
		panic(fmt.Sprintf("resp: no encoding for type=%T", value))
	}
	for _, element := range elements {
		buffer = appendValue(buffer, element, isRESP3)
	}
	return buffer
}
