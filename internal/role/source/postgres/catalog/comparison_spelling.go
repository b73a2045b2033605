package catalog

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/betterfield/freshpath/internal/config/keyformat"
	"github.com/betterfield/freshpath/internal/config/viewdef"
)

const (
	caseHint     = "SQL ignores their case; apply lower() to both"
	intervalHint = "the text of an interval does not show its length; compare numbers of seconds"
)

var (
	digitPattern = regexp.MustCompile(`\d`)
	// fractionPattern matches the fraction of a second as PostgreSQL prints it.
	fractionPattern = regexp.MustCompile(`(:\d\d:\d\d)\.\d{0,5}[1-9]$`)
	decimalPattern  = regexp.MustCompile(`^-?\d+(\.\d+)?$`)
	uuidPattern     = regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)
	// Of two equal values, the text of the earlier type in dateOIDs is a prefix of the other.
	dateOIDs = []uint32{pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID}
)

// findSpellingProblem describes a column of side whose string compares with a value of other unlike in SQL, or returns "".
func findSpellingProblem(side, other viewdef.ComparedValue, findColumn func(keyformat.Origin) joinColumn) (problem, input string) {
	for _, origin := range side.Columns {
		// A substring of a column is no SQL value, so it compares as plain text.
		if origin.IsSubstring {
			continue
		}
		column := findColumn(origin)
		for _, otherOrigin := range other.Columns {
			otherColumn := findColumn(otherOrigin)
			if hint := column.checkComparedColumn(side.Operator, &otherColumn); hint != "" && !otherOrigin.IsSubstring {
				return fmt.Sprintf("%s with %s as strings, but %s", &column, &otherColumn, hint), origin.Table
			}
		}
		for _, constant := range other.Strings {
			operator, isDefault := side.Operator, len(other.Columns) > 0
			// A default for null is no value of the column, unless it starts with a digit. Even then it can be abbreviated.
			if slices.Contains(side.Strings, constant) || isDefault && strings.IndexAny(constant, "0123456789") != 0 {
				continue
			} else if isDefault {
				operator = ">="
			}
			if hint := column.checkComparedConstant(operator, constant); hint != "" {
				return fmt.Sprintf("%s with %q as strings, but %s", &column, constant, hint), origin.Table
			}
		}
	}
	return "", ""
}

// ignoresSuffix reports whether operator has one result for an equal and a greater left side. A suffix of that side then does not change it.
func ignoresSuffix(operator string) bool { return operator == ">=" || operator == "<" }

// checkComparedColumn returns the cause and the remedy if `c operator other` can differ from SQL. The caller also checks the reverse order.
func (c *joinColumn) checkComparedColumn(operator string, other *joinColumn) string {
	switch oid, family := c.baseType.OID, typeFamilies[c.baseType.OID]; {
	case c.isCitext() && other.isCitext():
		return caseHint
	case oid == pgtype.IntervalOID && other.baseType.OID == oid:
		return intervalHint
	case family == 0 || family != typeFamilies[other.baseType.OID]:
	case c.Collation != "":
		return c.formatCollationHint()
	case family == pgtype.DateOID:
		if slices.Index(dateOIDs, oid) > slices.Index(dateOIDs, other.baseType.OID) && !ignoresSuffix(operator) {
			return "the first is longer for equal values; give both one type, or compare the first with >= or <"
		}
	case family == pgtype.NumericOID:
		isSameText := c.table == other.table && c.Name == other.Name && c.spelling == other.spelling
		if c.isKeyPart() && other.isKeyPart() && !isSameText && !c.spellsNumbersAs(other) {
			return "19.0 is not 19 in a key; apply float() to both"
		}
	case c.getTextForm() != other.getTextForm():
		return "they spell equal values differently; give both one type, or convert them, as with trim()"
	}
	return ""
}

// checkComparedConstant returns the cause and the remedy if `c operator constant` can differ from SQL.
func (c *joinColumn) checkComparedConstant(operator, constant string) string {
	// The modifier of char(n) is 4 more than n.
	const modifierOffset = 4
	switch oid := c.baseType.OID; {
	case oid == pgtype.BPCharOID && utf8.RuneCountInString(constant) < c.baseType.Modifier-modifierOffset && !ignoresSuffix(operator):
		return "the column is padded with spaces; apply trim() to it"
	case constant == "":
	case c.Collation != "":
		return c.formatCollationHint()
	case c.isCitext() && strings.ToLower(constant) != strings.ToUpper(constant):
		return caseHint
	case oid == pgtype.IntervalOID:
		return intervalHint
	case oid == pgtype.UUIDOID && !viewdef.IsOrdering(operator) && !uuidPattern.MatchString(constant):
		return "the column is spelled in lower case with four hyphens; write the constant so"
	case oid == pgtype.BoolOID && c.spelling == keyformat.SpellingFieldText && constant != "true" && constant != "false":
		return "a view has rendered the column as true or false; write the constant so"
	case oid == pgtype.TimeOID || typeFamilies[oid] == pgtype.DateOID:
		return c.checkTimeConstant(operator, constant)
	case typeFamilies[oid] == pgtype.NumericOID && c.isKeyPart() && !viewdef.IsOrdering(operator) && decimalPattern.MatchString(constant):
		_, fraction, _ := strings.Cut(constant, ".")
		form, isShortest := c.getTextForm(), c.spelling.HasShortestNumbers()
		if isShortest && strings.HasSuffix(fraction, "0") || !isShortest && form.typeOID == pgtype.NumericOID && form.size >= 0 && form.size != len(fraction) {
			return "the key has another number of fraction digits; apply float(), and compare with a number"
		}
	}
	return ""
}

func (c *joinColumn) formatCollationHint() string {
	return fmt.Sprintf("SQL uses the nondeterministic collation %q; compare normalized values, as with lower()", c.Collation)
}

// checkTimeConstant is checkComparedConstant for a date, a time or a timestamp.
func (c *joinColumn) checkTimeConstant(operator, constant string) string {
	layout, zone := c.getTimeLayout()
	localTime, hasZone := strings.CutSuffix(constant, zone)
	expected, actual := digitPattern.ReplaceAllString(layout, "0"), digitPattern.ReplaceAllString(fractionPattern.ReplaceAllString(localTime, "$1"), "0")
	isPrefix := localTime == constant && strings.HasPrefix(expected, actual)
	// SQL has no value for a year or a month alone, so such a bound means the order of strings.
	isPartialDate := c.baseType.OID != pgtype.TimeOID && len(constant) < len(time.DateOnly)
	switch {
	case actual == expected && hasZone, strings.TrimPrefix(constant, "-") == "infinity":
	case isPrefix && (ignoresSuffix(operator) || viewdef.IsOrdering(operator) && isPartialDate):
	case layout == time.DateOnly && strings.HasPrefix(actual, expected) && viewdef.IsOrdering(operator) && !ignoresSuffix(operator):
	default:
		return fmt.Sprintf("the column is spelled as %q; write the constant so, or compare the column with a prefix of that by >= or <", layout+zone)
	}
	return ""
}

// getTimeLayout returns the spelling of c up to its seconds, and the suffix of its time zone.
func (c *joinColumn) getTimeLayout() (layout, zone string) {
	layout, zone = "2006-01-02T15:04:05", "+00:00"
	if c.spelling.HasColumnText() {
		layout, zone = time.DateTime, "+00"
	}
	switch c.baseType.OID {
	case pgtype.DateOID:
		return time.DateOnly, ""
	case pgtype.TimeOID:
		return time.TimeOnly, ""
	case pgtype.TimestampOID:
		return layout, ""
	default:
		return layout, zone
	}
}
