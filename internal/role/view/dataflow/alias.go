package dataflow

import (
	"bytes"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// listAliasChanges returns the changes that keep the aliases of joined rows up to date, before inputs are written.
// An alias is stored and joined as any other row, but is derived, and so is not checkpointed.
func (s *stage) listAliasChanges(inputs []change.Change, index freshness.CommitIndex) (changes []change.Change) {
	var aliases map[string][]byte
	for i := range inputs {
		for aliasKey := range s.evaluator.ListAliasKeys(inputs[i].Key) {
			alias, isChanged := aliases[string(aliasKey)]
			if !isChanged {
				alias = s.rows.Get(aliasKey).Value
			}
			if aliases == nil {
				aliases = map[string][]byte{}
			}
			aliases[string(aliasKey)] = viewlang.UpdateAlias(alias, inputs[i].Key, inputs[i].Kind == change.KindSet)
		}
	}
	for key, alias := range aliases {
		next := change.Change{Index: index, Kind: change.KindSet, Key: []byte(key), Value: alias}
		if len(alias) == 0 {
			next.Kind = change.KindDelete
		}
		if !bytes.Equal(alias, s.rows.Get(next.Key).Value) {
			changes = append(changes, next)
		}
	}
	return changes
}
