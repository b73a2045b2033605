package catalog

import (
	"cmp"
	"fmt"
	"net/netip"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/betterfield/freshpath/internal/viewlang"
	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

const (
	caseHint     = "SQL ignores their case; apply lower() to both"
	intervalHint = "the text of an interval does not show its length; compare numbers of seconds"
	moneyHint    = "money is text with a currency symbol; map a column of type numeric"
	// numberCharacters are those of numbers and dates.
	numberCharacters = "0123456789+-. "
)

var (
	digitPattern = regexp.MustCompile(`\d`)
	// fractionPattern matches the fraction of a second as PostgreSQL prints it.
	fractionPattern = regexp.MustCompile(`(:\d\d:\d\d)\.\d{0,5}[1-9]$`)
	decimalPattern  = regexp.MustCompile(`^-?\d+(\.\d+)?$`)
	uuidPattern     = regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)
	macPattern      = regexp.MustCompile(`^[0-9a-f]{2}(:[0-9a-f]{2})+$`)
	// Of the amounts that dollarPattern matches, moneyPattern matches those that PostgreSQL prints in the locale C.
	dollarPattern = regexp.MustCompile(`^[\s$(+-]*[\d,.]+[\s$)+-]*$`)
	moneyPattern  = regexp.MustCompile(`^-?\$(0|[1-9]\d{0,2}(,\d{3})*)\.\d\d$`)
	// zonePattern matches the offset of a timetz as PostgreSQL prints it.
	zonePattern = regexp.MustCompile(`[+-]\d\d((:\d\d)?:(0[1-9]|[1-5]\d))?$`)
	// typeCharacters holds the digits and the punctuation that the text of a type can have.
	typeCharacters = map[uint32]string{
		pgtype.BoolOID: "", pgtype.Int2OID: numberCharacters, pgtype.Int4OID: numberCharacters, pgtype.Int8OID: numberCharacters, pgtype.NumericOID: numberCharacters,
		pgtype.Float4OID: numberCharacters, pgtype.Float8OID: numberCharacters, pgtype.DateOID: numberCharacters, pgtype.UUIDOID: numberCharacters,
	}
	// Of two equal values, the text of the earlier type in dateOIDs is a prefix of the other.
	dateOIDs = []uint32{pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID}
)

// findSpellingProblem describes a column of side whose string compares with a value of other unlike in SQL, or returns "".
func findSpellingProblem(side, other viewlang.ComparedValue, findColumn func(keyformat.Origin) joinColumn) (problem, input string) {
	for i, origin := range side.Columns {
		column := findColumn(origin)
		if column.table != "" && lacksAffixes(other, side.Affixes, findColumn) {
			return fmt.Sprintf("a key part that holds %q for %s with a value that lacks that text; write all the text of the table's keys in `from`",
				side.Affixes.Prefix+"<"+column.Name+">"+side.Affixes.Suffix, &column), origin.Table
		}
		for _, otherOrigin := range other.Columns {
			otherColumn := findColumn(otherOrigin)
			// A substring of a column is no SQL value, so it compares as plain text.
			if hint := column.checkComparedColumn(side.Operator, &otherColumn); hint != "" && !origin.IsSubstring && !otherOrigin.IsSubstring {
				return fmt.Sprintf("%s with %s as strings, but %s", &column, &otherColumn, hint), origin.Table
			}
		}
		for _, constant := range other.Strings {
			if hint := column.checkConstantOfSide(side, i, constant, len(other.Columns) > 0); hint != "" {
				return fmt.Sprintf("%s with %q as strings, but %s", &column, constant, hint), origin.Table
			}
		}
	}
	return "", ""
}

// checkConstantOfSide returns the cause and the remedy if c, which is side.Columns[index], compares with constant unlike
// in SQL. isDefault says that constant is the default of a column of the other side.
func (c *joinColumn) checkConstantOfSide(side viewlang.ComparedValue, index int, constant string, isDefault bool) string {
	origin, format, operator := side.Columns[index], side.Formats[index], side.Operator
	value, isOwnDefault := format.DecodePart(constant), slices.Contains(side.Strings, constant)
	switch {
	case isOwnDefault:
		// A comparison with the side's own default can be a test for null.
		return ""
	case isDefault && strings.IndexAny(constant, "0123456789") != 0:
		// A default for null is no value of the column, unless it starts with a digit. Even then it can be abbreviated.
		return ""
	case isDefault:
		operator = ">="
	}
	hint := c.checkEscapes(format, constant)
	if hint == "" && !isDefault && (!origin.IsSubstring || origin.UnescapedSeparator != 0) {
		hint = c.checkSeparator(side.Separator, constant)
	}
	if hint == "" && !origin.IsSubstring && !c.canPrecedeSeparator(value, side.Separator) {
		hint = c.checkComparedConstant(operator, value)
	}
	return hint
}

// lacksAffixes reports whether value, which is compared with a key part that has affixes, is meant for a part without them.
func lacksAffixes(value viewlang.ComparedValue, affixes keyformat.Affixes, findColumn func(keyformat.Origin) joinColumn) bool {
	isOrdering := viewlang.IsOrdering(value.Operator)
	// A bound needs no suffix. A closing brace alone shows that the pattern has split a hash tag.
	if isOrdering && (affixes.Prefix != "" || affixes.Suffix != "}") {
		affixes.Suffix = ""
	}
	if len(value.Columns) > 0 {
		return strings.ContainsAny(affixes.Prefix+affixes.Suffix, "{}") && !value.CanBeString && !slices.ContainsFunc(value.Columns, func(origin keyformat.Origin) bool {
			column := findColumn(origin)
			return origin.IsSubstring || !column.lacksSeparator('}')
		})
	}
	return !value.CanBeString && slices.ContainsFunc(value.Strings, func(constant string) bool {
		return constant != "" && (!strings.HasPrefix(constant, affixes.Prefix) || !strings.HasSuffix(constant, affixes.Suffix))
	})
}

// findSearchProblem describes a column of text in which a view can miss a value of pattern that LIKE finds, or returns "".
func findSearchProblem(text, pattern viewlang.ComparedValue, findColumn func(keyformat.Origin) joinColumn) (problem, input string) {
	constants, dependsOnCase := pattern.Strings, hasCase
	if text.Operator == "matches" {
		constants, dependsOnCase = nil, isCaseSensitivePattern
	}
	canHaveLetters := func(origin keyformat.Origin) bool {
		if column := findColumn(origin); viewlang.IsSearchFunction(text.Operator) {
			// SQL's strpos and split_part take citext beside text as text.
			return column.isCitext()
		}
		return !slices.Contains([]uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID}, findColumn(origin).baseType.OID)
	}
	for i, origin := range text.Columns {
		column := findColumn(origin)
		for _, constant := range constants {
			// Unless the text must end there, a last % finds the start of an escape.
			if text.Operator != "endsWith" && column.checkEscapes(text.Formats[i], strings.TrimSuffix(constant, "%")) == "" {
				continue
			}
			if hint := column.checkEscapes(text.Formats[i], constant); hint != "" {
				return fmt.Sprintf("%s with %q by %s, but %s", &column, constant, text.Operator, hint), origin.Table
			}
		}
		if column.isCitext() && !origin.IsSubstring && (slices.ContainsFunc(pattern.Columns, canHaveLetters) || slices.ContainsFunc(pattern.Strings, dependsOnCase)) {
			return fmt.Sprintf("%s by %s, but %s", &column, text.Operator, caseHint), origin.Table
		}
	}
	return "", ""
}

func hasCase(text string) bool { return strings.ToLower(text) != strings.ToUpper(text) }

// isCaseSensitivePattern reports whether the regular expression pattern takes only one case of a literal, or of an ASCII letter in a class.
func isCaseSensitivePattern(pattern string) bool {
	// The view's compiler has made the same calls without an error.
	parsed, _ := syntax.Parse(pattern, syntax.Perl)
	automaton, _ := syntax.Compile(parsed.Simplify())
	return slices.ContainsFunc(automaton.Inst, func(instruction syntax.Inst) bool {
		letters := "abcdefghijklmnopqrstuvwxyz"
		if len(instruction.Rune) == 1 {
			letters = string(instruction.Rune)
		}
		return strings.ContainsFunc(letters, func(letter rune) bool {
			return instruction.MatchRune(unicode.ToLower(letter)) != instruction.MatchRune(unicode.ToUpper(letter))
		})
	})
}

// checkEscapes returns the cause and the remedy if constant lacks an escape that c has in a key part with format.
func (c *joinColumn) checkEscapes(format keyformat.Format, constant string) string {
	characters, isKnown := typeCharacters[c.baseType.OID]
	encoded := string(format.EncodeSuffix([]byte(format.DecodePart(constant)), 0))
	if encoded == constant || c.table == "" || isKnown && !strings.Contains(characters, string(rune(format))) {
		return ""
	}
	return fmt.Sprintf("the key part is percent-encoded; compare the column's field, or write %q", encoded)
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
	case oid == moneyOID && other.baseType.OID == oid && viewlang.IsOrdering(operator):
		return moneyHint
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
	case c.isCitext() && hasCase(constant):
		return caseHint
	case oid == pgtype.IntervalOID:
		return intervalHint
	case oid == moneyOID && (viewlang.IsOrdering(operator) || decimalPattern.MatchString(constant)):
		return moneyHint
	case oid == moneyOID && c.hasDefaultMoneyFormat && dollarPattern.MatchString(constant) && (!moneyPattern.MatchString(constant) || constant == "-$0.00"):
		return `the column is spelled as "$1,000.00" or "-$0.50"; write the constant so`
	case c.baseType.Output == "array_out" && c.spelling == keyformat.SpellingField && constant[0] == '{':
		return "the field is an array; compare it with an array, such as ['a', 'b']"
	case (oid == pgtype.MacaddrOID || oid == pgtype.Macaddr8OID) && !viewlang.IsOrdering(operator) && !macPattern.MatchString(constant):
		return "the column is spelled in lower case with colons; write the constant so"
	case (oid == pgtype.InetOID || oid == pgtype.CIDROID) && !viewlang.IsOrdering(operator):
		return c.checkAddressConstant(constant)
	case oid == pgtype.UUIDOID && !viewlang.IsOrdering(operator) && !uuidPattern.MatchString(constant):
		return "the column is spelled in lower case with four hyphens; write the constant so"
	case oid == pgtype.BoolOID && c.spelling == keyformat.SpellingFieldText && constant != "true" && constant != "false":
		return "a view has rendered the column as true or false; write the constant so"
	case typeFamilies[oid] == pgtype.TimeOID || typeFamilies[oid] == pgtype.DateOID:
		return c.checkTimeConstant(operator, constant)
	case typeFamilies[oid] == pgtype.NumericOID && c.isKeyPart() && !viewlang.IsOrdering(operator) && decimalPattern.MatchString(constant):
		_, fraction, _ := strings.Cut(constant, ".")
		form, isShortest := c.getTextForm(), c.spelling.HasShortestNumbers()
		if isShortest && strings.HasSuffix(fraction, "0") || !isShortest && form.typeOID == pgtype.NumericOID && form.size >= 0 && form.size != len(fraction) {
			return "the key has another number of fraction digits; apply float(), and compare with a number"
		}
	}
	return ""
}

// checkAddressConstant is checkComparedConstant for the equality of an inet or a cidr.
func (c *joinColumn) checkAddressConstant(constant string) string {
	host, length, hasLength := strings.Cut(constant, "/")
	address, err := netip.ParseAddr(host)
	// PostgreSQL prints some addresses in ::/96 with dots, and netip does not.
	if err != nil || netip.MustParsePrefix("::/96").Contains(address) {
		return ""
	}
	expected, fullLength := address.String(), strconv.Itoa(address.BitLen())
	if c.baseType.OID == pgtype.CIDROID || hasLength && length != fullLength {
		expected += "/" + cmp.Or(length, fullLength)
	}
	if constant == expected {
		return ""
	}
	return fmt.Sprintf("the column spells that value as %q; write the constant so", expected)
}

func (c *joinColumn) formatCollationHint() string {
	return fmt.Sprintf("SQL uses the nondeterministic collation %q; compare normalized values, as with lower()", c.Collation)
}

// checkTimeConstant is checkComparedConstant for a date, a time or a timestamp.
func (c *joinColumn) checkTimeConstant(operator, constant string) string {
	layout, zone := c.getTimeLayout()
	if c.baseType.OID == pgtype.TimetzOID {
		zone = cmp.Or(zonePattern.FindString(constant), "+00")
	}
	localTime, hasZone := strings.CutSuffix(constant, zone)
	expected, actual := digitPattern.ReplaceAllString(layout, "0"), digitPattern.ReplaceAllString(fractionPattern.ReplaceAllString(localTime, "$1"), "0")
	isPrefix := localTime == constant && strings.HasPrefix(expected, actual)
	// SQL has no value for a year or a month alone, so such a bound means the order of strings.
	isPartialDate := layout != time.TimeOnly && len(constant) < len(time.DateOnly)
	switch {
	case actual == expected && hasZone, strings.TrimPrefix(constant, "-") == "infinity":
	case isPrefix && (ignoresSuffix(operator) || viewlang.IsOrdering(operator) && isPartialDate):
	case layout == time.DateOnly && strings.HasPrefix(actual, expected) && viewlang.IsOrdering(operator) && !ignoresSuffix(operator):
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
	case pgtype.TimeOID, pgtype.TimetzOID:
		return time.TimeOnly, ""
	case pgtype.TimestampOID:
		return layout, ""
	default:
		return layout, zone
	}
}
