package viewlang

import (
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

// cutPartError reports a key part of which the stand-in of a long key has only keptText.
type cutPartError struct{ keptText string }

func (cutPartError) Error() string {
	return "a column is unknown, because the key of its row is too long"
}

// readKeyPart returns a part of the last key that MatchKey accepted.
func (e *Evaluator) readKeyPart(index int) (string, error) {
	if e.definition.RejectsCutKeyParts {
		if keptText, isCut := keyformat.CutStandInSuffix(e.parts[index]); isCut {
			return "", cutPartError{keptText}
		}
	}
	return e.parts[index], nil
}

// dividesParts reports whether a placeholder of p can end within a part, and so within the text that a stand-in lacks.
func (p *keyPattern) dividesParts() bool {
	return p.layout == nil || slices.ContainsFunc(p.segments, func(s segment) bool { return s.pieces != nil })
}

// findMatchFailure returns an error if it is unknown whether and how the row at key matches the `from` pattern.
func (d *Definition) findMatchFailure(key []byte) error {
	if d.refusal != nil || !d.RejectsCutKeyParts || !d.from.dividesParts() {
		return d.refusal
	}
	if _, isCut := keyformat.CutStandInSuffix(aliasString(key)); isCut && d.from.needsCutText(aliasString(key)) {
		return cutPartError{}
	}
	return nil
}

// needsCutText reports whether the match of p can depend on the text that standInKey lacks.
func (p *keyPattern) needsCutText(standInKey string) bool {
	if p.layout == nil || p.layout.isAmbiguous {
		return true
	}
	parts, isSplit := p.layout.splitKey(nil, standInKey)
	return !isSplit || slices.ContainsFunc(p.segments, func(s segment) bool {
		if s.pieces == nil {
			return false
		}
		keptText, isCut := keyformat.CutStandInSuffix(parts[s.partIndex])
		return isCut && (len(s.pieces) > 1 || strings.HasPrefix(s.pieces[0], keptText))
	})
}

// canBeCut reports whether a key part of type t can be long enough for a stand-in to cut it.
func (t *valueType) canBeCut() bool {
	return t.kind != kindNumber && t.kind != kindBoolean && t.kind != kindScalar && t.kind != kindEnum
}
