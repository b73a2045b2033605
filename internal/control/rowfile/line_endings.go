package rowfile

import (
	"io"
	"strings"
)

// lineEndings records which lines of input end in CRLF, which encoding/csv turns into LF even inside quotes.
type lineEndings struct {
	input io.Reader
	// isCRLF[0] belongs to firstLine.
	isCRLF    []bool
	firstLine int
	lastByte  byte
}

func (e *lineEndings) Read(buffer []byte) (int, error) {
	count, err := e.input.Read(buffer)
	for _, next := range buffer[:count] {
		if next == '\n' {
			e.isCRLF = append(e.isCRLF, e.lastByte == '\r')
		}
		e.lastByte = next
	}
	return count, err
}

func (e *lineEndings) discardBefore(line int) {
	e.isCRLF, e.firstLine = e.isCRLF[line-e.firstLine:], line
}

// restoreCarriageReturns returns field, which starts on line, with the line endings of the file.
func (e *lineEndings) restoreCarriageReturns(field string, line int) string {
	if !strings.Contains(field, "\n") {
		return field
	}
	parts := strings.Split(field, "\n")
	for i := range len(parts) - 1 {
		if e.isCRLF[line-e.firstLine+i] {
			parts[i] += "\r"
		}
	}
	return strings.Join(parts, "\n")
}
