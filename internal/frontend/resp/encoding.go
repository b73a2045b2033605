package resp

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"unicode"
)

const replyOK = "+OK\r\n"

// maxNumberBytes is the length of a marker, a uint64 and CRLF, plus what writeNumber may overwrite after them.
const maxNumberBytes = 32

// shortLines holds the lines of the numbers below 1,000: an empty marker, the digits and CRLF. The
// top byte is the length.
var shortLines = func() (lines [1000]uint64) {
	for value := range lines {
		var line [8]byte
		line[7] = byte(copy(line[:], fmt.Sprintf("\x00%d\r\n", value)))
		lines[value] = binary.LittleEndian.Uint64(line[:])
	}
	return lines
}()

// spreadDigits returns the eight decimal digits of value, one in each byte, the first in the lowest.
func spreadDigits(value uint64) uint64 {
	halves := value/10_000 | value%10_000<<32
	hundreds := halves * 10_486 >> 20 & 0x0000007f_0000007f
	pairs := hundreds | (halves-100*hundreds)<<16
	tens := pairs * 103 >> 10 & 0x000f000f_000f000f
	return tens | (pairs-10*tens)<<8
}

// writeNumber writes a line of marker and value to space, which has maxNumberBytes, and returns its length.
func writeNumber(space []byte, marker byte, value uint64) int {
	if value < uint64(len(shortLines)) {
		binary.LittleEndian.PutUint64(space, shortLines[value]|uint64(marker))
		return int(shortLines[value] >> 56)
	}
	return writeLongNumber(space, marker, value)
}

func writeLongNumber(space []byte, marker byte, value uint64) (length int) {
	const groupLimit, zeros = 100_000_000, 0x30303030_30303030
	digits, zeroCount := spreadDigits(value%groupLimit), 0
	if value < groupLimit {
		space[0], length, zeroCount = marker, 1, bits.TrailingZeros64(digits)/8
	} else {
		length = writeNumber(space, marker, value/groupLimit) - len("\r\n")
	}
	binary.LittleEndian.PutUint64(space[length:], (digits|zeros)>>(8*zeroCount))
	length += 8 - zeroCount
	return length + copy(space[length:length+2], "\r\n")
}

// selectIndexMarker makes index a simple string if the command has TEXTINDEXES, and a double could round it.
func selectIndexMarker(index uint64, hasTextIndexes bool) byte {
	if hasTextIndexes && index >= 1<<53 {
		return '+'
	}
	return ':'
}

// appendNumber appends a line of marker and value.
func appendNumber(buffer []byte, marker byte, value uint64) []byte {
	buffer = slices.Grow(buffer, maxNumberBytes)
	return buffer[:len(buffer)+writeNumber(buffer[len(buffer):cap(buffer)], marker, value)]
}

func appendBulk(buffer, value []byte) []byte {
	buffer = slices.Grow(buffer, maxNumberBytes+len(value))
	space := buffer[len(buffer):cap(buffer)]
	start := 0
	if len(value) < len(shortLines) {
		binary.LittleEndian.PutUint64(space, shortLines[len(value)]|'$')
		start = int(shortLines[len(value)] >> 56)
	} else {
		start = writeLongNumber(space, '$', uint64(len(value)))
	}
	end := start + len(value)
	copy(space[end:end+2], "\r\n")
	buffer = buffer[:len(buffer)+end+2]
	copy(space[start:end], value)
	return buffer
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
		return appendBulk(buffer, []byte(value))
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
