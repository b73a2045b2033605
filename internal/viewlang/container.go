package viewlang

import (
	"maps"
	"slices"
	"strconv"
)

const (
	// anyMember stands for an index or a name that only a row determines.
	anyMember = "\x00"
	// elementName is anyMember in a declaration.
	elementName = "*"
)

// container describes the values within a value.
type container struct {
	members map[string]member
	// element is the type of each element of an array, and of each member of a JSON object that members lacks.
	element *valueType
	// items holds the type of each element of an array literal.
	items []*valueType
	// alternatives is nil, or holds two decoded types of which the value has one. alternativeCount includes theirs.
	alternatives     []*valueType
	alternativeCount int
	hasEncodedMember bool
	// areMembersDecoded overrides the encodings of members, element and items.
	areMembersDecoded bool
	// hasCheckedContent says that a read checks the text of a declared scalar, or the elements of a declared array.
	hasCheckedContent bool
	// path is where `members` would declare the value: the name of a row, and then those of members.
	path []string
}

type member struct {
	*valueType
	isRequired bool
	// undeclaredPaths holds the declarations that the read of the member lacks. One is nil if its parent is computed.
	undeclaredPaths [][]string
}

func listSortedKeys[V any](entries map[string]V) []string { return slices.Sorted(maps.Keys(entries)) }

func newArrayType(element *valueType) *valueType {
	return &valueType{kind: kindArray, container: container{element: element, hasEncodedMember: element.isEncoded()}}
}

func newTupleType(items []*valueType) *valueType {
	if len(items) == 0 {
		return newArrayType(nullType)
	}
	isEncoded := slices.ContainsFunc(items, (*valueType).isEncoded)
	return &valueType{kind: kindArray, container: container{items: items, hasEncodedMember: isEncoded}}
}

func newObjectType(members map[string]*valueType) *valueType {
	t := &valueType{kind: kindObject, container: container{members: map[string]member{}}}
	for name, memberType := range members {
		t.members[name] = member{valueType: memberType}
		t.hasEncodedMember = t.hasEncodedMember || memberType.isEncoded()
	}
	return t
}

func (t *valueType) cloneWithPath(path []string) *valueType {
	located := t.clone()
	located.path = path
	return located
}

func isElementName(name string) bool {
	_, err := strconv.Atoi(name)
	return err == nil || name == anyMember
}

// findMember returns a member without a valueType if no value of t has a member or an element called name.
func (t *valueType) findMember(name string) member {
	found, isNamed := t.members[name]
	path := slices.Concat(t.path, []string{name})
	if !isNamed {
		if isElementName(name) || t.element != nil {
			path[len(t.path)] = elementName
		}
		if found = t.findUnnamedMember(name); found.valueType == nil {
			return found
		}
	}
	if t.areMembersDecoded {
		found.valueType = found.getDecodedType()
	}
	if t.path != nil {
		if found.valueType = found.cloneWithPath(path); found.undeclaredPaths != nil {
			found.undeclaredPaths = [][]string{path}
		}
	}
	return found
}

// findUnnamedMember requires a decoded value for anyMember of an object or of an array literal.
func (t *valueType) findUnnamedMember(name string) (found member) {
	switch isElement := isElementName(name); {
	case t.element != nil && (isElement || t.kind == kindJSON):
		found.valueType = t.element
	case t.items != nil && name == anyMember:
		return mergeMembers(len(t.items), func(i int) member { return t.findMember(strconv.Itoa(i)) })
	case t.items != nil && isElement:
		found.valueType = nullType
		if index, isFound := parseIndex(name, len(t.items)); isFound {
			found.valueType = t.items[index]
		}
	case t.alternatives != nil:
		return mergeMembers(len(t.alternatives), func(i int) member { return t.alternatives[i].findMember(name) })
	case t.kind == kindObject && name == anyMember:
		names := listSortedKeys(t.members)
		return mergeMembers(len(names), func(i int) member { return t.findMember(names[i]) })
	case t.kind == kindUnchecked || t.isSQLElement && isElement && t.getJSONTypes() != typeString:
		found.valueType = t
	case t.kind == kindJSON && isElement:
		found.valueType = jsonType
	case t.kind == kindJSON:
		return member{valueType: jsonType, undeclaredPaths: [][]string{nil}}
	}
	return found
}

func mergeMembers(count int, findMember func(index int) member) member {
	if count == 0 {
		return member{valueType: nullType}
	}
	merged := findMember(0)
	for i := 1; i < count; i++ {
		next := findMember(i)
		merged.isRequired = merged.isRequired && next.isRequired
		merged.undeclaredPaths = slices.Concat(merged.undeclaredPaths, next.undeclaredPaths)
		if merged.valueType == nil {
			merged.valueType = next.valueType
		} else if next.valueType != nil {
			merged.valueType = mergeTypes(merged.valueType, next.valueType)
		}
	}
	return merged
}

// unifyElements returns one type for all elements of an array, and the converter of the array that gives it to them.
func (t *valueType) unifyElements() (*valueType, converter) {
	if t.items == nil {
		element := t.findMember(anyMember)
		if element.valueType == nil {
			return nullType, nil
		}
		return element.valueType, newElementConverter(newMemberCheck(element).getConverter())
	}
	items := make([]*valueType, len(t.items))
	for i := range items {
		items[i] = t.findMember(strconv.Itoa(i)).valueType
	}
	element, converters := unifyTypes(items...)
	if !slices.ContainsFunc(converters, func(convert converter) bool { return convert != nil }) {
		return element, nil
	}
	return element, func(value any) (any, error) {
		return convertElements(value, func(index int) converter { return converters[index] })
	}
}
