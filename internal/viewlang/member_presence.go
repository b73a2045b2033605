package viewlang

import (
	"bytes"
	"strings"
	"sync/atomic"

	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// The states of an optional member. A state only rises.
const (
	stateNoRow = iota
	stateMissing
	statePresent
)

// optionalMember is a JSON member that a view declares as optional. A misspelled one is null in every row.
type optionalMember struct {
	table string
	// path starts with the name of the row.
	path []string
}

// MemberPresence records which optional members of a view any of its input rows has had. It is safe for concurrent use.
type MemberPresence struct {
	members []optionalMember
	states  []atomic.Uint32
}

// NewMemberPresence returns a MemberPresence that has seen no row.
func (d *Definition) NewMemberPresence() *MemberPresence {
	return &MemberPresence{members: d.optionalMembers, states: make([]atomic.Uint32, len(d.optionalMembers))}
}

// RecordRow takes an input of Evaluator.Evaluate, and reports whether that has changed a state.
func (p *MemberPresence) RecordRow(key, value []byte) (hasChanged bool) {
	for i := range p.members {
		if p.states[i].Load() != statePresent && p.members[i].table == string(keyspace.GetTable(key)) && !IsFailure(value) {
			hasChanged = p.raiseState(i, p.members[i].findState(value)) || hasChanged
		}
	}
	return hasChanged
}

func (m *optionalMember) findState(value []byte) uint32 {
	_, value = cutBoundaries(value)
	canHaveName := strings.Contains(aliasString(value), m.path[len(m.path)-1]) || bytes.IndexByte(value, '\\') >= 0
	if canHaveName && hasPath(parseValue(aliasString(value)), m.path[1:]) {
		return statePresent
	}
	return stateMissing
}

func hasPath(value jsonValue, path []string) (isFound bool) {
	switch {
	case len(path) == 0:
		return value.text != ""
	case value.kind != jsonContainer:
	case path[0] == anyMember:
		gjson.Result{Type: gjson.JSON, Raw: value.text}.ForEachRaw(func(_, element string) bool {
			isFound = hasPath(parseValue(element), path[1:])
			return !isFound
		})
	default:
		member, _ := value.extractMember(path[0]) // Only a member of a string can fail.
		return hasPath(member, path[1:])
	}
	return isFound
}

func (p *MemberPresence) raiseState(index int, state uint32) (hasChanged bool) {
	for {
		previous := p.states[index].Load()
		if previous >= state || p.states[index].CompareAndSwap(previous, state) {
			return previous < state
		}
	}
}

// EncodeStates returns the input of MergeStates.
func (p *MemberPresence) EncodeStates() []byte {
	encoded := make([]byte, len(p.states))
	for i := range encoded {
		encoded[i] = byte(p.states[i].Load())
	}
	return encoded
}

// MergeStates adds what another MemberPresence of the same view has recorded.
func (p *MemberPresence) MergeStates(encoded []byte) {
	for i := range min(len(encoded), len(p.states)) {
		p.raiseState(i, uint32(encoded[i]))
	}
}

// ListMembers reports, by the path of each optional member whose table has had a row, whether a row has had it.
func (p *MemberPresence) ListMembers() map[string]bool {
	isPresent := map[string]bool{}
	for i, member := range p.members {
		if state := p.states[i].Load(); state != stateNoRow {
			isPresent[strings.ReplaceAll(formatPath(member.path), anyMember, elementName)] = state == statePresent
		}
	}
	return isPresent
}
