package viewlang

import "github.com/betterfield/freshpath/internal/viewlang/keyformat"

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

// canBeCut reports whether a key part of type t can be long enough for a stand-in to cut it.
func (t *valueType) canBeCut() bool {
	return t.kind != kindNumber && t.kind != kindBoolean && t.kind != kindScalar && t.kind != kindEnum
}
