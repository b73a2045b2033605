package dataflow

import (
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// memberPresenceKey is in no table. Its state row holds a viewlang.MemberPresence, which stored
// contributions cannot restore.
const memberPresenceKey = "\x00members"

func encodeMemberPresence(index freshness.CommitIndex, states []byte) change.Change {
	return change.Change{Index: index, Kind: change.KindSet, Key: []byte(memberPresenceKey), Value: states}
}

// GetMemberPresence returns that of the view's own inputs since its backfill.
func (p *Pipeline) GetMemberPresence() *viewlang.MemberPresence { return p.memberPresence }

// saveMemberPresence adds a change of memberPresence to the state changes, of which the last has index.
func (p *Pipeline) saveMemberPresence(index freshness.CommitIndex) {
	if p.hasPresenceChanged && !p.isRestoring && p.disk == nil && index != 0 {
		p.result.StateChanges = p.result.StateChanges.Append(encodeMemberPresence(index, p.memberPresence.EncodeStates()))
	}
	p.hasPresenceChanged = false
}
