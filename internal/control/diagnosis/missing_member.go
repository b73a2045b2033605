package diagnosis

import (
	"fmt"
	"maps"
	"slices"
)

// MissingMember is a JSON member that a view declares as optional, and that none of its input rows has had. It is no
// Finding, because the member can be misspelled or only unused.
type MissingMember struct {
	View   string `json:"view"`
	Member string `json:"member"`
}

// String implements fmt.Stringer.
func (m MissingMember) String() string {
	return fmt.Sprintf("view %s reads the JSON member %s, which none of its input rows has; check its spelling",
		m.View, m.Member)
}

// ListMissingMembers returns the members that a node has missed in its rows, and that no node has found.
func (f *Fleet) ListMissingMembers() []MissingMember {
	missing := []MissingMember{}
	for _, table := range f.Config.Tables {
		isPresent := map[string]bool{}
		for _, node := range f.Nodes {
			for member, isFound := range node.OptionalMembers[table.Name] {
				isPresent[member] = isPresent[member] || isFound
			}
		}
		for _, member := range slices.Sorted(maps.Keys(isPresent)) {
			if !isPresent[member] {
				missing = append(missing, MissingMember{View: table.Name, Member: member})
			}
		}
	}
	return missing
}
