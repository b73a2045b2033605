package catalog

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/betterfield/freshpath/internal/viewlang"
	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

// valueForms is a set of the forms in which an expression gets a value. Two values without a common one are never equal.
type valueForms uint8

const (
	formNumber valueForms = 1 << iota
	formBoolean
	// formBooleanText is t or f, and formSpecialNumber a string such as NaN.
	formBooleanText
	formSpecialNumber
	// A timestamp has a space in formTimestampText, and a T in formTimestampJSON.
	formTimestampText
	formTimestampJSON
	formOtherString

	formString = formBooleanText | formSpecialNumber | formTimestampText | formTimestampJSON | formOtherString
	formAny    = formNumber | formBoolean | formString
)

func (c *joinColumn) isKeyPart() bool {
	return c.spelling != keyformat.SpellingField && c.spelling != keyformat.SpellingValue
}

// listForms returns those of c in an expression.
func (c *joinColumn) listForms() valueForms {
	oid, isKeyPart := c.baseType.OID, c.isKeyPart()
	isTimestamp := oid == pgtype.TimestampOID || oid == pgtype.TimestamptzOID
	switch {
	case oid == pgtype.BoolOID && c.spelling.HasColumnText():
		return formBooleanText
	case isTimestamp && c.spelling.HasColumnText():
		return formTimestampText
	case isTimestamp:
		return formTimestampJSON
	case isKeyPart && (typeFamilies[oid] == pgtype.NumericOID || oid == pgtype.BoolOID):
		return formOtherString
	case isKeyPart:
		return formString
	case oid == pgtype.BoolOID:
		return formBoolean
	case typeFamilies[oid] == pgtype.NumericOID:
		return formNumber | formSpecialNumber
	case c.spelling == keyformat.SpellingValue && !c.isExactAsWholeValue():
		return formAny
	case typeFamilies[oid] != 0 || oid == pgtype.UUIDOID || oid == moneyOID || oid == pgtype.IntervalOID || c.baseType.Kind == "e" && c.baseType.JSONCast == nil:
		return formString
	default:
		return formAny
	}
}

// describeComparedValue returns the forms of value, and its name for a finding.
func describeComparedValue(value viewlang.ComparedValue, findColumn func(keyformat.Origin) joinColumn) (forms valueForms, name string) {
	name = "a value"
	for form, isPossible := range map[valueForms]bool{formString: value.CanBeString, formNumber: value.CanBeNumber, formBoolean: value.CanBeBoolean} {
		if isPossible {
			forms |= form
		}
	}
	for _, text := range value.Strings {
		forms |= formTimestampText | formTimestampJSON | formOtherString
		if text == "t" || text == "f" {
			forms |= formBooleanText
		} else if slices.Contains([]string{"NaN", "Infinity", "-Infinity"}, text) {
			forms |= formSpecialNumber
		}
	}
	for _, origin := range value.Columns {
		column := findColumn(origin)
		forms, name = forms|column.listForms(), "the text of "+column.String()
		if origin.IsSubstring && column.baseType.OID == pgtype.BoolOID {
			// The placeholder can hold literal text too, as in {t}.
			forms |= formOtherString
		}
		if column.spelling == keyformat.SpellingField {
			name = "the field of " + column.String()
		}
	}
	return forms, name
}

// findComparisonProblem describes a comparison of view whose result depends on the types or spellings of its columns, or returns "".
func findComparisonProblem(view *viewlang.Definition, findColumn func(keyformat.Origin) joinColumn) (problem, input string) {
	for _, sides := range view.ListComparedValues() {
		for _, side := range sides {
			for i, origin := range side.Columns {
				column := findColumn(origin)
				side.Columns[i].IsSubstring = origin.IsSubstring || column.isSplitBy(origin.UnescapedSeparator)
			}
		}
		if viewlang.IsTextSearch(sides[0].Operator) {
			if problem, input = findSearchProblem(sides[0], sides[1], findColumn); problem != "" {
				return problem, input
			}
			continue
		}
		left, leftName := describeComparedValue(sides[0], findColumn)
		right, rightName := describeComparedValue(sides[1], findColumn)
		common := left & right
		// Only a constant is meant as a special number.
		if len(sides[0].Strings)+len(sides[1].Strings) == 0 {
			common &^= formSpecialNumber
		}
		if columns := slices.Concat(sides[0].Columns, sides[1].Columns); common == 0 && left != 0 && right != 0 && len(columns) > 0 {
			return fmt.Sprintf("%s with %s, which have different types or spellings; list each column under `columns` and use its field, or convert it, as with float() or string()", leftName, rightName), columns[0].Table
		}
		for i, side := range sides {
			if problem, input = findNumberDefaultProblem(side, sides[1-i], [2]valueForms{right, left}[i], findColumn); problem != "" {
				return problem, input
			}
			if problem, input = findSpellingProblem(side, sides[1-i], findColumn); problem != "" {
				return problem, input
			}
		}
	}
	return "", ""
}

// findNumberDefaultProblem describes a money or interval column of side if otherForms are those of numbers, or returns "".
// A number as the default of side gives both sides a common form, which no value of the column has.
// A comparison with that default passes, because it can be a test for null.
func findNumberDefaultProblem(side, other viewlang.ComparedValue, otherForms valueForms, findColumn func(keyformat.Origin) joinColumn) (problem, input string) {
	isOwnDefault := slices.ContainsFunc(other.Numbers, func(number float64) bool { return slices.Contains(side.Numbers, number) })
	if isOwnDefault && len(other.Columns) == 0 || otherForms&^formSpecialNumber != formNumber {
		return "", ""
	}
	for _, origin := range side.Columns {
		column := findColumn(origin)
		if hint := map[uint32]string{moneyOID: moneyHint, pgtype.IntervalOID: intervalHint}[column.baseType.OID]; hint != "" && column.listForms() == formString {
			return fmt.Sprintf("%s with a number, but %s", &column, hint), origin.Table
		}
	}
	return "", ""
}
