package resp

import (
	"encoding/hex"
	"errors"
	"strings"
)

var errUnbalancedQuotes = errors.New("unbalanced quotes in an inline command")

func isSpace(b byte) bool { return b == ' ' || b == '\t' || b == '\r' }

// splitInline appends the words of line, with the quoting rules of redis-cli. It decodes in place.
func splitInline(line []byte, arguments [][]byte) ([][]byte, error) {
	for len(line) > 0 {
		if isSpace(line[0]) {
			line = line[1:]
			continue
		}
		length := 0
		for length < len(line) && !isSpace(line[length]) && line[length] != '"' && line[length] != '\'' {
			length++
		}
		word, rest := line[:length], line[length:]
		if len(rest) > 0 && !isSpace(rest[0]) {
			var isClosed bool
			if word, rest, isClosed = appendQuoted(word, rest[1:], rest[0]); !isClosed || len(rest) > 0 && !isSpace(rest[0]) {
				return arguments, errUnbalancedQuotes
			}
		}
		arguments, line = append(arguments, word), rest
	}
	return arguments, nil
}

// appendQuoted appends text up to the closing quote to word, and returns what follows that quote.
func appendQuoted(word, text []byte, quote byte) (decoded, rest []byte, isClosed bool) {
	for len(text) > 0 {
		character, width := text[0], 1
		switch {
		case character == quote:
			return word, text[1:], true
		case character != '\\' || len(text) == 1:
		case quote == '"':
			character, width = decodeEscape(text)
		case text[1] == quote:
			character, width = quote, 2
		}
		word, text = append(word, character), text[width:]
	}
	return word, nil, false
}

// decodeEscape decodes the backslash sequence, of at least two bytes, at the start of text.
func decodeEscape(text []byte) (character byte, width int) {
	if len(text) >= 4 && text[1] == 'x' {
		var decoded [1]byte
		if _, err := hex.Decode(decoded[:], text[2:4]); err == nil {
			return decoded[0], 4
		}
	}
	if index := strings.IndexByte("nrtba", text[1]); index >= 0 {
		return "\n\r\t\b\a"[index], 2
	}
	return text[1], 2
}
