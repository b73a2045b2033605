package viewlang

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"go.yaml.in/yaml/v3"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
	"github.com/betterfield/freshpath/internal/viewlang/scalar"
)

const (
	optionalPrefix      = "optional "
	requiredPrefix      = "required "
	maxDeclarationDepth = 32
)

var declarableTypes = map[string]*valueType{
	"any": jsonType, "number": numberType, "text": textType, "boolean": booleanType, "uuid": newScalarType(scalar.UUID),
	"date": newScalarType(scalar.Date), "time": newScalarType(scalar.Time), "timetz": newScalarType(scalar.TimeTZ),
	"timestamp": newScalarType(scalar.Timestamp), "timestamptz": newScalarType(scalar.TimestampTZ),
}

// declaration is an entry of a view's `members`.
type declaration struct {
	field yamlfile.Field
	name  string
	// path starts with the name of the row, and ends with name.
	path       []string
	isRequired bool
	// declared is jsonType for a mapping, and has no members.
	declared *valueType
	members  []declaration
}

// parseDeclaration takes the key of field in its mapping, or elementName for the element of an array.
func (p *definitionParser) parseDeclaration(field yamlfile.Field, key string, parentPath []string) declaration {
	name, isOptional := strings.CutPrefix(key, optionalPrefix)
	if key == elementName {
		name = anyMember
	} else if !isOptional {
		name = strings.TrimPrefix(name, requiredPrefix)
	}
	path := slices.Concat(parentPath, []string{name})
	parsed := declaration{field: field, name: name, path: path, isRequired: !isOptional, declared: jsonType}
	fmt.Fprintf(&p.canonical, "%q{", key)
	defer p.canonical.WriteString("};")
	switch {
	case !field.Require().IsSet():
	case len(path) > maxDeclarationDepth:
		field.Fail("the declaration exceeds the limit of %d levels", maxDeclarationDepth)
	case field.Node.Kind == yaml.MappingNode:
		for _, entry := range field.ListEntries() {
			parsed.members = append(parsed.members, p.parseDeclaration(entry, entry.Name, path))
		}
	case field.Node.Kind == yaml.SequenceNode && len(field.Node.Content) == 1:
		p.canonical.WriteString("array")
		element := p.parseDeclaration(field.ListItems()[0], elementName, path)
		parsed.declared, parsed.members = newArrayType(jsonType), []declaration{element}
	case declarableTypes[field.Node.Value] != nil:
		p.canonical.WriteString(field.Node.Value)
		parsed.declared = declarableTypes[field.Node.Value]
	case strings.HasPrefix(field.Node.Value, optionalPrefix):
		field.Fail("`optional` precedes the name: write `optional %s: %s`", name, field.Node.Value[len(optionalPrefix):])
	default:
		field.Fail("expected a type, {NAME: TYPE, ...} for an object, or [TYPE] for an array; the types are %s",
			strings.Join(listSortedKeys(declarableTypes), ", "))
	}
	return parsed
}

// applyDeclaration returns t with the members that d declares.
func (c *checker) applyDeclaration(t *valueType, d declaration) *valueType {
	if t.canBeDeclaredAsJSON() {
		t = jsonType
	}
	switch {
	case t.kind == kindUnchecked:
		// Only the columns of a row need no declaration, so those of an unknown table cannot be told from mistakes.
		return t
	case t.kind == kindJSON && d.declared != jsonType:
		t = d.declared.clone()
		t.isDeclared, t.hasCheckedContent = true, t.kind == kindScalar || t.kind == kindArray
	case t.kind == kindJSON:
		t = t.clone()
		if d.members == nil {
			t.sqlName = ""
		}
	case d.declared != jsonType && !t.isSameType(d.declared):
		c.addMistake(Mistake{Field: d.field, Err: fmt.Errorf("the value has the type %s; remove its declaration", t)})
		return t
	default:
		t = t.clone()
	}
	members := map[string]member{}
	for _, child := range d.members {
		switch found := t.findMember(child.name); {
		case found.valueType == nil:
			c.addMistake(Mistake{Field: child.field, Err: t.describeMissingMember(child.name)})
		case members[child.name].valueType != nil:
			c.addMistake(Mistake{Field: child.field, Err: fmt.Errorf("the member %.80q is declared twice", child.name)})
		case child.name != anyMember:
			// A column is never missing, and SQL decides whether it can be null.
			isRequired := child.isRequired && t.kind == kindJSON
			if !child.isRequired && t.kind == kindJSON {
				optional := optionalMember{table: c.definition.getTable(len(c.rows)), path: child.path}
				c.definition.optionalMembers = append(c.definition.optionalMembers, optional)
			}
			members[child.name] = member{valueType: c.applyDeclaration(found.valueType, child), isRequired: isRequired}
		case t.items != nil:
			t.items = c.applyToItems(t, child)
		default:
			t.element = c.applyDeclaration(found.valueType, child)
		}
	}
	inherited := t.members
	t.members = map[string]member{}
	maps.Copy(t.members, inherited)
	maps.Copy(t.members, members)
	return t
}

func (c *checker) applyToItems(t *valueType, d declaration) (items []*valueType) {
	for i := range t.items {
		item := t.findMember(strconv.Itoa(i)).valueType
		if item.isContainer() && c.takeTypeStep() {
			item = c.applyDeclaration(item, d)
		}
		items = append(items, item)
	}
	return items
}

// canBeDeclaredAsJSON reports whether t is text that was a whole row, which often holds JSON.
func (t *valueType) canBeDeclaredAsJSON() bool {
	return t.isWholeText || t.kind == kindCopyOnly && t.span == nil
}

func (t *valueType) describeMissingMember(name string) error {
	switch {
	case name == anyMember:
		return fmt.Errorf("a value of the type %s has no elements", t)
	case t.kind == kindObject && len(t.members) > 0:
		advice := yamlfile.SuggestName(name, listSortedKeys(t.members))
		return fmt.Errorf("%s has no field %.80q; %s", formatPath(t.path), name, advice)
	default:
		return fmt.Errorf("%s has the type %s, which has no member %.80q", formatPath(t.path), t, name)
	}
}

func formatPath(path []string) string {
	if path == nil {
		return "the value"
	}
	return strings.Join(path, ".")
}

// formatDeclaration returns the YAML that declares path.
func formatDeclaration(path []string) string {
	var text strings.Builder
	for _, name := range path {
		if !plainName.MatchString(name) {
			name = strconv.Quote(name)
		}
		text.WriteString("{" + name + ": ")
	}
	return "`members: " + text.String() + "TYPE" + strings.Repeat("}", len(path)) + "`"
}

// memberCheck compares a value with its declaration.
type memberCheck struct {
	rejected typeSet
	declared *valueType
	// element is set for a declared array.
	element *memberCheck
}

func newMemberCheck(m member) memberCheck {
	check := memberCheck{declared: m.valueType}
	if m.isDeclared {
		check.rejected = typeAny &^ (m.getJSONTypes() | typeNull)
	}
	if m.isRequired {
		check.rejected |= typeNull
	}
	if m.hasCheckedContent && m.kind == kindArray {
		check.element = new(newMemberCheck(m.findMember(anyMember)))
	}
	return check
}

func (c memberCheck) checkType(actual typeSet) error {
	switch actual & c.rejected {
	case 0:
		return nil
	case typeNull:
		return fmt.Errorf("%s is missing or null, but is not declared as optional", formatPath(c.declared.path))
	default:
		return fmt.Errorf("%s is %s, but is declared as %s", formatPath(c.declared.path), actual, c.declared)
	}
}

func (c memberCheck) checkValue(value jsonValue) error {
	actual := [...]typeSet{
		jsonNull: typeNull, jsonFalse: typeBoolean, jsonTrue: typeBoolean,
		jsonNumber: typeNumber, jsonString: typeString, jsonContainer: typeObject,
	}[value.kind]
	if actual == typeObject && value.text[0] == '[' {
		actual = typeArray
	}
	return c.checkType(actual)
}

// checkContent checks the text of a scalar, or the elements of an array, in a value that checkValue has accepted.
// The members of an object are checked where they are read.
func (c memberCheck) checkContent(value jsonValue) (err error) {
	if !c.declared.hasCheckedContent || value.isNull() {
		return nil
	}
	if value.kind == jsonString {
		text, err := value.decodeString()
		return cmp.Or(err, c.checkText(text))
	}
	gjson.Result{Type: gjson.JSON, Raw: value.text}.ForEachRaw(func(_, text string) bool {
		element := classifyValue(text)
		if err = c.element.checkValue(element); err == nil {
			err = c.element.checkContent(element)
		}
		return err == nil
	})
	return err
}

func (c memberCheck) checkText(text string) error {
	if _, err := c.declared.parseScalar(text); err != nil {
		return fmt.Errorf("%s: %w", formatPath(c.declared.path), err)
	}
	return nil
}

// checkOperand is checkValue and checkContent for a decoded value.
func (c memberCheck) checkOperand(value any) error {
	err := c.checkType(getType(value))
	if err != nil || !c.declared.hasCheckedContent {
		return err
	}
	switch typed := value.(type) {
	case string:
		return c.checkText(typed)
	case []any:
		for i := 0; i < len(typed) && err == nil; i++ {
			err = c.element.checkOperand(typed[i])
		}
	}
	return err
}

func (c memberCheck) getConverter() converter {
	if c.rejected == 0 {
		return nil
	}
	return func(value any) (any, error) { return value, c.checkOperand(value) }
}
