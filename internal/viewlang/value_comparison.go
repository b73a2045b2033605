package viewlang

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/expr-lang/expr/ast"
	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

// zonedTimeText matches a timetz as PostgreSQL prints it.
var zonedTimeText = regexp.MustCompile(`^(\d\d):(\d\d):(\d\d(?:\.\d{1,6})?)([+-](?:0\d|1[0-5]))(?::(\d\d))?(?::(\d\d))?$`)

// valueComparison is an operator or a function that orders or searches strings. Escapes preserve equality, but neither
// order nor substrings, so it takes the values of encoded key parts. ApplyKeyLayouts sets all fields but the first two.
type valueComparison struct {
	sources  textSources
	operands comparedValue
	// format is that of all operands, or Opaque. decodedFormat is set instead if all variables have been decoded from it.
	format, decodedFormat keyformat.Format
	// hasColumn says that an operand can be the whole value of a SQL column.
	hasColumn bool
}

// compileValueComparison compiles a call of callee, whose call is replaced by the result of wrapCall.
func (c *compiler) compileValueComparison(node ast.Node, callee function, wrapCall func(*valueComparison, exactFunction) exactFunction, arguments ...ast.Node) *program {
	comparison := &valueComparison{}
	callee.call = wrapCall(comparison, callee.call)
	compiled := c.compileCall(node, &callee, arguments...)
	comparison.sources = c.mergeSources(arguments...)
	for i := 0; i < len(arguments) && c.err == nil; i++ {
		c.addComparedValue(&comparison.operands, arguments[i], nil)
		if callee.isVariadic {
			c.addComparedValue(&comparison.operands, arguments[i], []string{keyformat.AnyElement})
		}
	}
	c.valueComparisons = append(c.valueComparisons, comparison)
	return compiled
}

// prepareValueComparisons must follow the decoding of the variables of e.
func (d *Definition) prepareValueComparisons(e *expression) {
	e.resultFormat = d.findCommonFormat(e, e.resultSources)
	for _, comparison := range e.valueComparisons {
		comparison.format, comparison.decodedFormat = d.findCommonFormat(e, comparison.sources), e.findDecodedFormat(comparison.sources)
		comparison.hasColumn = slices.ContainsFunc(d.describeComparedValue(e, comparison.operands).Columns, func(column keyformat.Origin) bool {
			return column.Column != "" && !column.IsSubstring
		})
	}
}

// findCommonFormat returns the format with which all of sources are encoded, or Opaque.
func (d *Definition) findCommonFormat(e *expression, sources textSources) (format keyformat.Format) {
	for i, index := range sources.variableIndexes {
		part := d.describeReference(e.variables[index].reference)
		if part.Format <= keyformat.Plain || part.EscapedBytes != "" || e.variables[index].encoding.HasEscapes() || i > 0 && part.Format != format {
			return keyformat.Opaque
		}
		format = part.Format
	}
	if slices.ContainsFunc(sources.constantIndexes, func(index int) bool { return !format.IsEncoded(e.constants[index].text) }) {
		return keyformat.Opaque
	}
	return format
}

// decodeOperand returns operand itself, and false, if a slice has ended it within an escape.
func (v *valueComparison) decodeOperand(operand any) (decoded any, isValid bool) {
	if text, isString := operand.(string); isString && v.format > keyformat.Plain && strings.Contains(text, "%") {
		value := v.format.DecodePart(text)
		return value, value != text
	}
	return operand, true
}

// decodePair decodes both operands or neither.
func (v *valueComparison) decodePair(left, right any) (any, any) {
	decodedLeft, isLeftValid := v.decodeOperand(left)
	if decodedRight, isRightValid := v.decodeOperand(right); isLeftValid && isRightValid {
		return decodedLeft, decodedRight
	}
	return left, right
}

// wrapSearch returns search on the decoded operands.
func (v *valueComparison) wrapSearch(search exactFunction) exactFunction {
	return func(operands ...any) (any, error) {
		operands[0], operands[1] = v.decodePair(operands[0], operands[1])
		return search(operands...)
	}
}

// wrapOrdering is wrapSearch for <, <=, > and >=.
func (v *valueComparison) wrapOrdering(compare exactFunction) exactFunction {
	return v.wrapSearch(func(operands ...any) (any, error) {
		if err := v.checkZonedTimes(operands[0], operands[1]); err != nil {
			return nil, err
		}
		return compare(operands...)
	})
}

// compareValues is compareOperands for the functions min and max, whose result keeps its escapes.
func (v *valueComparison) compareValues(left, right any) (int, error) {
	left, right = v.decodePair(left, right)
	order, err := compareOperands(left, right)
	return order, cmp.Or(err, v.checkZonedTimes(left, right))
}

// wrapMatcher gives match the encoded text if pattern has an escape, and else the value. Any other "%" in pattern
// can be meant for either, so the row fails if the two results differ.
func (v *valueComparison) wrapMatcher(match exactFunction, pattern string) exactFunction {
	hasPercent, upperPattern := strings.Contains(pattern, "%"), strings.ToUpper(pattern)
	return func(operands ...any) (any, error) {
		text, isString := operands[0].(string)
		switch {
		case !isString || !hasPercent:
			operands[0], _ = v.decodeOperand(operands[0])
		case v.decodedFormat.DecodeEscapes(upperPattern) != upperPattern:
			operands[0] = string(v.decodedFormat.EncodeSuffix([]byte(text), 0))
		case v.format.DecodeEscapes(upperPattern) == upperPattern && v.format.DecodePart(text) != text:
			// A match cannot fail.
			encodedResult, _ := match(text)
			if decodedResult, _ := match(v.format.DecodePart(text)); decodedResult != encodedResult {
				return nil, fmt.Errorf("pattern %.80q has a %% and matches only one of the key part %.80q and its decoded value; match the column's field", pattern, text)
			}
			return encodedResult, nil
		}
		return match(operands...)
	}
}

// checkZonedTimes fails if left and right have another order as timetz than as text, because their type is not known.
func (v *valueComparison) checkZonedTimes(left, right any) error {
	if !v.hasColumn {
		return nil
	}
	leftText, _ := left.(string)
	rightText, _ := right.(string)
	leftTime, leftOffset, isLeftValid := parseZonedTime(leftText)
	rightTime, rightOffset, isRightValid := parseZonedTime(rightText)
	if isLeftValid && isRightValid && leftOffset != rightOffset &&
		cmp.Or(cmp.Compare(leftTime-leftOffset, rightTime-rightOffset), cmp.Compare(rightOffset, leftOffset)) != cmp.Compare(leftText, rightText) {
		return fmt.Errorf("%q and %q have another order as timetz than as text; map a column of type time in one zone, or apply string()", leftText, rightText)
	}
	return nil
}

func parseZonedTime(text string) (localTime, offset time.Duration, isValid bool) {
	if len(text) <= len(time.TimeOnly) || text[2] != ':' {
		return 0, 0, false
	}
	match := zonedTimeText.FindStringSubmatch(text)
	// PostgreSQL omits the last fields of an offset if they are zero.
	if match == nil || strings.HasSuffix(text, ":00") {
		return 0, 0, false
	}
	// zonedTimeText admits only valid durations.
	localTime, _ = time.ParseDuration(match[1] + "h" + match[2] + "m" + match[3] + "s")
	offset, _ = time.ParseDuration(match[4] + "h0" + match[5] + "m0" + match[6] + "s")
	return localTime, offset, true
}

// appendResultRank appends to e.rank the rank of value, which is a result of compiled, without its escapes.
func (e *Evaluator) appendResultRank(compiled *expression, value jsonValue, isDescending bool) (err error) {
	if compiled.resultFormat > keyformat.Plain && value.kind == gjson.String {
		if value, err = removeEscapes(value, keyformat.Part{Format: compiled.resultFormat}); err != nil {
			return err
		}
	}
	e.rank, err = e.ranker.appendRank(e.rank, value, isDescending)
	return err
}
