package resp

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// The limits of one command. They leave space above those of keyspace, which are reported without
// closing the connection.
const (
	maxArgumentCount = 16 * keyspace.MaxBatchKeys
	maxCommandBytes  = 2 * keyspace.MaxTransactionBytes
	maxInlineBytes   = 64 << 10
	maxLengthDigits  = 10
)

const (
	// crlf is in little-endian order.
	crlf                = '\r' | '\n'<<8
	keySizedHeaderBytes = len("$24\r\n")
)

// The results of parseLength that are not an offset.
const (
	lengthIncomplete = 0
	lengthMalformed  = -1
)

// parser splits the input of one connection into commands.
type parser struct {
	// An incomplete array is checked up to resumeOffset, where remainingCount arguments follow, so
	// that fragmented input takes linear time.
	resumeOffset, remainingCount int
}

// parseCommand appends the arguments of the first command in input, which is not empty, and returns
// the command's length. The length is zero if input ends first; the next call must then start with
// the same bytes. The arguments alias input. An empty command has none.
func (p *parser) parseCommand(input []byte, arguments [][]byte) ([][]byte, int, error) {
	if input[0] != '*' {
		return p.parseInline(input, arguments)
	}
	offset, remainingCount := p.resumeOffset, p.remainingCount
	isResumed := offset != 0
	if !isResumed {
		if remainingCount, offset = parseLength(input, 1); offset <= 0 || remainingCount > maxArgumentCount {
			return arguments, 0, describeLengthError(offset, "argument count", remainingCount, maxArgumentCount)
		}
	}
	for ; remainingCount > 0 && offset < len(input); remainingCount-- {
		if !isResumed && len(input)-offset >= 8 && input[offset+3] == '\r' {
			keyCount := len(arguments)
			arguments, offset = appendKeySized(input, offset, remainingCount, arguments)
			if remainingCount -= len(arguments) - keyCount; remainingCount == 0 || offset == len(input) {
				break
			}
		}
		if input[offset] != '$' {
			return arguments, 0, fmt.Errorf("expected '$', got %q", input[offset])
		}
		length, start := parseLength(input, offset+1)
		if start == lengthIncomplete {
			break
		}
		end := start + length
		if start == lengthMalformed || end > maxCommandBytes {
			return arguments, 0, describeLengthError(start, "command length", end, maxCommandBytes)
		}
		if end+2 > len(input) {
			break
		}
		if input[end] != '\r' || input[end+1] != '\n' {
			return arguments, 0, fmt.Errorf("expected CRLF after an argument of length=%d", length)
		}
		if !isResumed {
			arguments = append(arguments, input[start:end:end])
		}
		offset = end + 2
	}
	if remainingCount > 0 {
		p.resumeOffset, p.remainingCount = offset, remainingCount
		return arguments[:0], 0, nil
	}
	if isResumed {
		*p = parser{}
		return p.parseCommand(input, arguments)
	}
	return arguments, offset, nil
}

// findKeySizedEnd returns the offset of the CRLF that ends the argument whose first bytes are word, if
// its length has two digits, as that of most keys does. For any other argument it returns a huge offset.
func findKeySizedEnd(word uint64) int {
	digits := int(word>>8)&0xffff ^ 0x3030
	// Adding 0x76 sets the top bit of a byte above 9.
	if word&0xffff0000ff != '$'|crlf<<24 || (digits|(digits+0x7676))&0x8080 != 0 {
		return maxCommandBytes * 2
	}
	return keySizedHeaderBytes + digits&0xff*10 + digits>>8
}

// appendKeySized appends up to maxCount complete arguments from offset on whose length has two digits,
// and returns the offset after them.
func appendKeySized(input []byte, offset, maxCount int, arguments [][]byte) ([][]byte, int) {
	for ; maxCount > 0 && offset+8 <= len(input); maxCount-- {
		end := offset + findKeySizedEnd(binary.LittleEndian.Uint64(input[offset:offset+8]))
		if end+2 > len(input) || binary.LittleEndian.Uint16(input[end:end+2]) != crlf {
			break
		}
		arguments, offset = append(arguments, input[offset+keySizedHeaderBytes:end:end]), end+2
	}
	return arguments, offset
}

// parseGets appends the keys of the GET commands at the start of input, up to maxBatchedKeys, and
// returns the length of those commands. It leaves an unusual or incomplete one to parseCommand.
func (p *parser) parseGets(input []byte, keys [][]byte) (_ [][]byte, length int) {
	const header, keyOffset, lowerCase = "*2\r\n$3\r\n", len("*2\r\n$3\r\nget\r\n"), 0x202020
	for p.resumeOffset == 0 && len(keys) < maxBatchedKeys && length+keyOffset+8 <= len(input) {
		command := (*[keyOffset + 8]byte)(input[length:])
		name := binary.LittleEndian.Uint64(command[len(header):]) & (1<<40 - 1)
		end := length + keyOffset + findKeySizedEnd(binary.LittleEndian.Uint64(command[keyOffset:]))
		if string(command[:len(header)]) != header || name|lowerCase != 'g'|'e'<<8|'t'<<16|crlf<<24 ||
			end+2 > len(input) || binary.LittleEndian.Uint16(input[end:end+2]) != crlf {
			break
		}
		keys, length = append(keys, input[length+keyOffset+keySizedHeaderBytes:end:end]), end+2
	}
	return keys, length
}

// parseLength reads decimal digits and CRLF at offset, and returns the offset that follows them.
func parseLength(input []byte, offset int) (length, nextOffset int) {
	start := offset
	for ; offset < len(input) && input[offset]-'0' <= 9; offset++ {
		length = length*10 + int(input[offset]-'0')
	}
	switch digitCount := offset - start; {
	case digitCount > maxLengthDigits:
		return 0, lengthMalformed
	case offset+1 >= len(input):
		return 0, lengthIncomplete
	case digitCount == 0 || input[offset] != '\r' || input[offset+1] != '\n':
		return 0, lengthMalformed
	}
	return length, offset + 2
}

func describeLengthError(nextOffset int, name string, value, limit int) error {
	switch nextOffset {
	case lengthIncomplete:
		return nil
	case lengthMalformed:
		return fmt.Errorf("invalid length: expected 1 to %d digits and CRLF", maxLengthDigits)
	default:
		return fmt.Errorf("%s=%d exceeds the limit of %d", name, value, limit)
	}
}

func (p *parser) parseInline(input []byte, arguments [][]byte) ([][]byte, int, error) {
	searched := input[:min(len(input), maxInlineBytes)]
	newlineIndex := bytes.IndexByte(searched[p.resumeOffset:], '\n')
	if newlineIndex < 0 {
		if len(searched) == maxInlineBytes {
			return arguments, 0, fmt.Errorf("inline command exceeds the limit of %d bytes", maxInlineBytes)
		}
		p.resumeOffset = len(searched)
		return arguments, 0, nil
	}
	lineLength := p.resumeOffset + newlineIndex
	p.resumeOffset = 0
	arguments, err := splitInline(input[:lineLength], arguments)
	return arguments, lineLength + 1, err
}
