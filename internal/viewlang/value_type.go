package viewlang

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/viewlang/scalar"
)

// typeKind classifies a valueType. Rules for two types take the one with the lower kind first.
type typeKind uint8

const (
	kindNull typeKind = iota
	// kindUnchecked is a value of a table whose columns are not known, as in `config check`. Every use is accepted.
	kindUnchecked
	// kindJSON is any JSON value. Operators check its type for each row.
	kindJSON
	// kindLiteral is a string literal, which takes the type of the value beside it.
	kindLiteral
	kindText
	// kindEnum is text without an order.
	kindEnum
	// kindInexactText is text for which SQL calls different bytes equal.
	kindInexactText
	kindNumber
	kindBoolean
	// kindScalar is a string that holds a scalar.Value.
	kindScalar
	// kindOpaque is the text of a SQL type without a parser.
	kindOpaque
	kindArray
	kindObject
	// kindMixed is one of several types, and cannot be compared.
	kindMixed
	// kindCopyOnly is text that holds no single value.
	kindCopyOnly
)

var kindNames = [...]string{
	kindNull: "null", kindUnchecked: "any", kindJSON: "any", kindLiteral: "text", kindText: "text", kindEnum: "enum",
	kindInexactText: "text", kindNumber: "number", kindBoolean: "boolean", kindArray: "array", kindObject: "object",
	kindCopyOnly: "copied text",
}

// valueType is the static type of a value, and says how its JSON holds it. Null is a value of every type.
// A valueType is immutable once it is in use.
type valueType struct {
	kind   typeKind
	scalar scalar.Type
	encoding
	// sqlName is the type of the SQL column whose value this can be, without its modifier.
	sqlName string
	// floatName is the SQL type of a float that the value can be, where sqlName does not say so.
	floatName string
	// collation is that of a SQL column in the value, unless it orders by bytes.
	collation string
	// keyColumn identifies the SQL column in a key that still identifies its SQL row.
	keyColumn string
	// partName is the column or the placeholder of a key part.
	partName string
	// isDeclared says that the type comes only from a declaration, so the value must be checked and can have any spelling.
	isDeclared bool
	// isWholeText says that the value is a whole row that is text, even where it is valid JSON.
	isWholeText bool
	// isSQLElement says that the value is in a SQL array, whose type does not fix its dimensions.
	isSQLElement bool
	// literals holds the string literals that the value can be.
	literals []string
	// enumLabels holds every text that an enum can be, in ascending order, or is nil if that is not known.
	enumLabels []string
	// unpaddedLiterals holds the literals that a char(n) can be. In a key, a value that equals one has its spelling.
	unpaddedLiterals []string
	// span is set for a placeholder that covers more of a key than one part.
	span *keyLayout
	container
}

var (
	nullType      = &valueType{kind: kindNull}
	uncheckedType = &valueType{kind: kindUnchecked}
	jsonType      = &valueType{kind: kindJSON}
	textType      = &valueType{kind: kindText}
	numberType    = &valueType{kind: kindNumber}
	booleanType   = &valueType{kind: kindBoolean, scalar: scalar.Boolean}
)

func newScalarType(dataType scalar.Type) *valueType {
	return &valueType{kind: kindScalar, scalar: dataType}
}

func (t *valueType) clone() *valueType { return new(*t) }

// String implements fmt.Stringer.
func (t *valueType) String() string {
	switch {
	case t.kind == kindMixed:
		return fmt.Sprintf("%.40s or %.40s", t.alternatives[0], t.alternatives[1])
	case t.hasNondeterministicCollation():
		return fmt.Sprintf("text with the nondeterministic collation %q", t.collation)
	default:
		return cmp.Or(t.scalar.String(), t.sqlName, kindNames[t.kind])
	}
}

// appendFingerprint appends what evaluation depends on, without the members of an object. It is equal for types that
// differ only in their range, such as integer and bigint.
func (t *valueType) appendFingerprint(buffer []byte) []byte {
	for _, literal := range t.unpaddedLiterals {
		buffer = fmt.Appendf(buffer, "%q", literal)
	}
	if t.sqlName == byteaName {
		buffer = append(buffer, byteaName...)
	}
	if buffer = fmt.Append(buffer, t.kind, t.scalar, t.encoding, t.isWholeText); t.element != nil {
		return t.element.appendFingerprint(buffer)
	}
	return append(buffer, ';')
}

func (t *valueType) isText() bool { return kindLiteral <= t.kind && t.kind <= kindInexactText }

// isRawBytea reports whether t is a bytea that was a whole row. It holds the bytes, where any other holds them in hex.
func (t *valueType) isRawBytea() bool { return t.kind == kindText && t.sqlName == byteaName }

func (t *valueType) isHexBytea() bool { return t.kind == kindOpaque && t.sqlName == byteaName }

func (t *valueType) isContainer() bool {
	return t.kind == kindJSON || t.kind == kindArray || t.kind == kindObject
}

func (t *valueType) hasNondeterministicCollation() bool {
	return t.kind == kindInexactText && t.sqlName != citextName
}

// getJSONTypes returns the JSON types of the values other than null and a number's NaN and infinities.
func (t *valueType) getJSONTypes() typeSet {
	if t.isQuoted {
		return typeString
	}
	switch t.kind {
	case kindNull:
		return typeNull
	case kindUnchecked, kindJSON, kindMixed:
		return typeAny
	case kindNumber:
		return typeNumber
	case kindBoolean:
		return typeBoolean
	case kindArray:
		return typeArray
	case kindObject:
		return typeObject
	default:
		return typeString
	}
}

// hasOneSpelling reports whether equal values have equal text in a key.
func (t *valueType) hasOneSpelling() bool {
	switch t.kind {
	case kindOpaque:
		return slices.Contains(opaqueTypesWithOneSpelling, t.sqlName)
	case kindMixed:
		// SQL would convert a date beside a timestamp, and text beside an opaque value.
		a, b := sortByKind(t.alternatives[0], t.alternatives[1])
		return a.kind < kindScalar && b.kind != kindOpaque && a.hasOneSpelling() && b.hasOneSpelling()
	default:
		return t.kind != kindInexactText && t.scale != variableScale
	}
}

// parsesLiterals reports whether a string literal beside t stands for a value of t, which is not text.
func (t *valueType) parsesLiterals() bool {
	return t.kind == kindScalar || (t.kind == kindNumber || t.kind == kindBoolean) && (t.sqlName != "" || t.isQuoted)
}

func sortByKind(a, b *valueType) (lower, higher *valueType) {
	if a.kind > b.kind {
		return b, a
	}
	return a, b
}
