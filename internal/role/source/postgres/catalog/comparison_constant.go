package catalog

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

var hexDigitPattern = regexp.MustCompile(`[0-9a-f]`)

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
