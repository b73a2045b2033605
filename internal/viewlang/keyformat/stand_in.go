package keyformat

import (
	"strings"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// A SQL row whose key is too long is stored as a failed row under a stand-in key. In that, each long column ends with
// StandInSeparator and a hash of the true key.
const (
	// StandInSeparator is in no text of PostgreSQL.
	StandInSeparator = 0
	// StandInHashBytes is the length of the hash before its hexadecimal encoding.
	StandInHashBytes   = 16
	standInSuffixBytes = 1 + 2*StandInHashBytes
)

// ComputeStandInLengths returns the length above which a stand-in of a mapping with literals cuts a column, and the
// length that it keeps of that column. keptLength is negative if the mapping has no stand-ins.
func ComputeStandInLengths(literals []string) (maxLength, keptLength int) {
	const maxEscapedBytes = len("%FF")
	availableBytes := keyspace.MaxKeyBytes
	for _, literal := range literals {
		availableBytes -= len(literal)
	}
	maxLength = availableBytes / (len(literals) - 1) / maxEscapedBytes
	return maxLength, maxLength - standInSuffixBytes
}

// FindStandInPrefix returns the start of the stand-ins that lack prefix although their true key can have it, or nil if
// there can be none. Only stand-ins start with the result.
func FindStandInPrefix(literals []string, prefix []byte) []byte {
	maxLength, keptLength := ComputeStandInLengths(literals)
	if keptLength < 0 || len(prefix) <= keptLength {
		return nil
	}
	remaining := string(prefix)
	for i, literal := range literals[:len(literals)-1] {
		text, hasLiteral := strings.CutPrefix(remaining, literal)
		if !hasLiteral {
			break
		}
		format, end := FindMappingFormat(literals, i), -1
		if format != Plain {
			end = strings.IndexByte(text, byte(format))
		}
		start, isWhole := len(prefix)-len(text), end >= 0
		if remaining = ""; isWhole {
			text, remaining = text[:end], text[end:]
		}
		switch value := format.DecodeEscapes(text); {
		case strings.IndexByte(value, StandInSeparator) >= 0:
			return nil
		case len(value) > maxLength || len(value) > keptLength && !isWhole:
			standIn := append(prefix[:start:start], value[:keptLength]...)
			return append(format.EncodeSuffix(standIn, start), StandInSeparator)
		}
	}
	return nil
}

// CutStandInSuffix returns the text before the first column's cut, if text is from a stand-in and has one.
func CutStandInSuffix(text string) (keptText string, isCut bool) {
	keptText, suffix, _ := strings.Cut(text, string(rune(StandInSeparator)))
	return keptText, len(suffix) >= standInSuffixBytes-1
}
