package viewlang

import (
	"cmp"
	"fmt"
	"math"

	"github.com/expr-lang/expr/ast"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
)

// This file compiles the operators that build arrays and objects, and that read from them.

func isCharacterAccess(t *valueType, name string) bool {
	return t.getJSONTypes() == typeString && isElementName(name)
}

// findMemberType reports a member that parent lacks, or that is not declared.
func (c *compiler) findMemberType(node ast.Node, parent *valueType, name string) member {
	if parent.canBeDeclaredAsJSON() {
		parent = jsonType.cloneWithPath(parent.path)
	}
	found := parent.findMember(name)
	if found.valueType == nil && parent.kind == kindNull {
		return member{valueType: nullType}
	} else if found.valueType == nil {
		c.reportOperands(node, parent.describeMissingMember(name))
		return member{valueType: uncheckedType}
	}
	for _, path := range found.undeclaredPaths {
		if path == nil {
			// Only a number, text or a boolean is computed without a type, and its members are null.
			continue
		}
		err := fmt.Errorf("the JSON member %s is not declared; add %s to the view", formatPath(path), formatDeclaration(path))
		if len(parent.members) > 0 {
			err = fmt.Errorf("%w, or correct it: %s", err, yamlfile.SuggestName(name, listSortedKeys(parent.members)))
		}
		mistake := c.expression.newMistake(node, err)
		mistake.Member = path
		c.addMistake(mistake)
	}
	return found
}

// compileCollection returns a program whose elements, members or characters all have one type, and that type.
func (c *compiler) compileCollection(parent, node ast.Node) (collection *program, element *valueType) {
	collection = c.compileNode(node)
	switch t := collection.valueType; {
	case t.kind == kindArray:
		element, unify := t.unifyElements()
		return collection.convert(parent, unify).cloneWithType(newArrayType(element)), element
	case t.getJSONTypes() == typeString:
		collection = c.compileAsText(parent, node)
		return collection, deriveTextType(collection)
	default:
		collection = collection.decode(parent)
		return collection, c.findMemberType(parent, collection.valueType, anyMember).valueType
	}
}

// compileMemberName takes a key part as its text, which is the name of a member and the index of an element alike.
func (c *compiler) compileMemberName(parent, node ast.Node) *program {
	if c.compileNode(node).valueType.isQuoted {
		return c.compileAsText(parent, node)
	} else if name := c.compileNode(node); name.valueType.hasWriterSpelling() {
		// A name has the spelling of its writer, as a key of text has.
		return name.convertToText(parent).checkTypes(parent, typeOrdered|typeNull)
	}
	return c.compileOperand(parent, node, typeOrdered|typeNull)
}

func (c *compiler) compileMember(n *ast.MemberNode) *program {
	parent, name := c.compileNode(n.Node), getMemberName(n)
	var found member
	if t := parent.valueType; name == anyMember && t.element == nil || isCharacterAccess(t, name) {
		parent, found.valueType = c.compileCollection(n, n.Node)
	} else {
		found = c.findMemberType(n, t, name)
	}
	callee, check := *memberAccess, newMemberCheck(found)
	if check.rejected != 0 {
		callee.call = func(operands ...any) (any, error) {
			value, err := accessMember(operands...)
			if err != nil || operands[0] == nil {
				return nil, err
			}
			return value, check.checkOperand(value)
		}
	}
	return newCall(n, &callee, parent, c.compileMemberName(n, n.Property)).cloneWithType(found.valueType)
}

func (c *compiler) compileSlice(n *ast.SliceNode) *program {
	const accepted = typeString | typeArray | typeNull
	from, to := cmp.Or[ast.Node](n.From, &ast.IntegerNode{}), cmp.Or[ast.Node](n.To, &ast.IntegerNode{Value: math.MaxInt})
	operand := c.convertOperand(n, n.Node, accepted)
	result := operand.valueType
	if result.kind == kindArray {
		operand, _ = c.compileCollection(n, n.Node)
		result = operand.valueType
	} else if result.isText() || result.kind == kindMixed && result.findMember(anyMember).valueType == nil {
		result = deriveTextType(operand)
	}
	first, end := c.compileOperand(n, from, typeNumber), c.compileOperand(n, to, typeNumber)
	return newCall(n, sliceAccess, operand.checkTypes(n, accepted), first, end).cloneWithType(result)
}

func (c *compiler) compileArray(n *ast.ArrayNode) *program {
	operands, items, constants := make([]*program, len(n.Nodes)), make([]*valueType, len(n.Nodes)), []any{}
	for i, node := range n.Nodes {
		operands[i] = c.compileNode(node)
		if items[i] = operands[i].valueType.getCopiedType(); operands[i].isConstant {
			value, _ := operands[i].run(nil)
			constants = append(constants, value)
		}
	}
	if len(constants) == len(operands) {
		return newConstant(constants).cloneWithType(newTupleType(items))
	}
	return newCall(n, arrayLiteral, operands...).cloneWithType(newTupleType(items))
}

func (c *compiler) compileObject(n *ast.MapNode) *program {
	var operands []*program
	members, hasComputedName := map[string]*valueType{}, false
	for _, node := range n.Pairs {
		pair := node.(*ast.PairNode)
		value := c.compileNode(pair.Value)
		operands = append(operands, c.compileOperand(n, pair.Key, typeString), value)
		if name, isNamed := pair.Key.(*ast.StringNode); isNamed {
			members[name.Value] = cmp.Or(members[name.Value], value.valueType.getCopiedType())
		} else {
			hasComputedName = true
		}
	}
	result := newObjectType(members)
	if hasComputedName {
		result = &valueType{kind: kindJSON, container: container{element: nullType}}
		for i := 1; i < len(operands); i += 2 {
			operands[i] = operands[i].decode(n)
			result.element = mergeTypes(result.element, operands[i].valueType.getCopiedType())
		}
	}
	return newCall(n, objectLiteral, operands...).cloneWithType(result)
}

// getCopiedType returns the type of a value that a program has read, and has put into its result.
func (t *valueType) getCopiedType() *valueType {
	copied := t.clone()
	copied.isWholeText, copied.keyColumn = false, ""
	return copied
}
