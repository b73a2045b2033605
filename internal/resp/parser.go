package resp

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/betterfield/freshpath/internal/keyspace"
)

// The limits of one command. They leave room above those of keyspace, which are reported without
// closing the connection.
const (
	maxArgumentCount = 16 * keyspace.MaxBatchKeys
	maxCommandBytes  = 2 * keyspace.MaxTransactionBytes
	maxInlineBytes   = 64 << 10
	maxLengthDigits  = 10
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
	if !isResumed {
		for ; remainingCount > 0; remainingCount-- {
			start, end := findShortArgument(input[offset:])
			if end == 0 {
				break
			}
			arguments = append(arguments, input[offset+start:offset+end:offset+end])
			offset += end + 2
		}
	}
	for ; remainingCount > 0 && offset < len(input); remainingCount-- {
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

// findShortArgument returns the bounds of a complete argument of under 100 bytes at the start of input.
// end is zero for any other input.
func findShortArgument(input []byte) (start, end int) {
	if len(input) < 6 {
		return 0, 0
	}
	if first, second := int(input[1]-'0'), int(input[2]-'0'); input[0] != '$' || first > 9 {
		return 0, 0
	} else if start, end = 4, 4+first; second <= 9 {
		start, end = 5, 5+10*first+second
	}
	if end+2 > len(input) || !hasCRLF(input, start-2) || !hasCRLF(input, end) {
		return 0, 0
	}
	return start, end
}

func hasCRLF(input []byte, offset int) bool {
	return binary.LittleEndian.Uint16(input[offset:]) == '\r'|'\n'<<8
}

// parseGets appends the keys of the GET commands at the start of input, up to maxBatchedKeys, and
// returns the length of those commands. It leaves an unusual or incomplete one to parseCommand.
func (p *parser) parseGets(input []byte, keys [][]byte) ([][]byte, int) {
	const header, lowerCase = "*2\r\n$3\r\n", 0x202020
	rest := input
	for p.resumeOffset == 0 && len(keys) < maxBatchedKeys && len(rest) > len(header+"get\r\n") && string(rest[:len(header)]) == header {
		if binary.LittleEndian.Uint32(rest[len(header):])|lowerCase != 'g'|'e'<<8|'t'<<16|'\r'<<24 || rest[len(header+"get\r")] != '\n' {
			break
		}
		argument := rest[len(header+"get\r\n"):]
		start, end := findShortArgument(argument)
		if end == 0 {
			break
		}
		keys, rest = append(keys, argument[start:end:end]), argument[end+2:]
	}
	return keys, len(input) - len(rest)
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
