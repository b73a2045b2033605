package catalog

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

var (
	leadingDatePattern   = regexp.MustCompile(`^\d{4}([-/]\d\d?[-/]\d\d?|\d{4})`)
	leadingTimePattern   = regexp.MustCompile(`^([01]?\d|2[0-4]):[0-5]?\d\b`)
	leadingNumberPattern = regexp.MustCompile(`^(-|PT?)?\d`)
	hexDigitPattern      = regexp.MustCompile(`[0-9a-f]`)
	// punctuationRemover leaves the digits of a uuid or a MAC address.
	punctuationRemover = strings.NewReplacer("-", "", ":", "", ".", "", "{", "", "}", "")
)

// canParseConstant reports whether constant is a common SQL input for the type of c. It is false for the string types,
// in which a sentinel for null, such as 'none', cannot be distinguished from a value.
func (c *joinColumn) canParseConstant(constant string) bool {
	switch oid := c.baseType.OID; {
	case oid == moneyOID:
		return dollarPattern.MatchString(constant) && digitPattern.MatchString(constant)
	case oid == pgtype.IntervalOID:
		return leadingNumberPattern.MatchString(constant)
	case oid == pgtype.BoolOID:
		return slices.Contains([]string{"t", "f", "true", "false"}, constant)
	case oid == pgtype.UUIDOID:
		return hasHexDigits(constant, 32)
	case oid == pgtype.MacaddrOID || oid == pgtype.Macaddr8OID:
		return hasHexDigits(constant, 12) || hasHexDigits(constant, 16)
	case typeFamilies[oid] == pgtype.NumericOID:
		return decimalPattern.MatchString(constant)
	case typeFamilies[oid] == pgtype.TimeOID:
		return leadingTimePattern.MatchString(constant)
	case typeFamilies[oid] == pgtype.DateOID:
		return slices.ContainsFunc([]string{"2006-1-2", "2006/1/2", "20060102"}, func(layout string) bool {
			date, err := time.Parse(layout, leadingDatePattern.FindString(constant))
			return err == nil && date.Year() > 0
		})
	default:
		// checkAddressConstant parses an address itself.
		return typeFamilies[oid] == pgtype.InetOID || c.baseType.Output == "array_out" && strings.HasPrefix(constant, "{")
	}
}

// hasHexDigits reports whether text consists of digitCount hexadecimal digits and punctuation.
func hasHexDigits(text string, digitCount int) bool {
	digits := punctuationRemover.Replace(strings.ToLower(text))
	return len(digits) == digitCount && hexDigitPattern.ReplaceAllString(digits, "") == ""
}

// checkSeparator returns the cause and the remedy if constant contains separator, at which the key part of c ends.
func (c *joinColumn) checkSeparator(separator, constant string) string {
	if separator == "" || c.table == "" || !strings.Contains(constant, separator) || c.lacksSeparator(separator[0]) {
		return ""
	}
	return fmt.Sprintf("the key part ends at the first %q; compare the column's field, or use another separator in the input's key", separator)
}

// canPrecedeSeparator reports whether a text of c can start with constant and separator. A key part that ends at
// separator is then the substring constant.
func (c *joinColumn) canPrecedeSeparator(constant, separator string) bool {
	switch oid, prefix := c.baseType.OID, constant+separator; {
	case separator == "":
		return false
	case oid == pgtype.UUIDOID:
		return strings.HasPrefix("00000000-0000-0000-0000-000000000000", hexDigitPattern.ReplaceAllString(prefix, "0"))
	case oid == pgtype.CIDROID:
		return separator == "/" && c.checkAddressConstant(prefix+"0") == ""
	case typeFamilies[oid] == pgtype.DateOID || typeFamilies[oid] == pgtype.TimeOID:
		layout, zone := c.getTimeLayout()
		return strings.HasPrefix(digitPattern.ReplaceAllString(layout+zone, "0"), digitPattern.ReplaceAllString(prefix, "0"))
	default:
		return c.isSplitBy(separator[0]) && decimalPattern.MatchString(prefix) && len(separator)-1 <= c.getTextForm().size
	}
}
