package consensus

import "maps"

// declarationRecord says whose loss the operator has accepted. Each historyTip carries it, so a member has it
// before it takes a raft message from another that has. It is immutable.
type declarationRecord struct {
	// Epoch is the last one that a recovery has started after DeclareLost.
	Epoch uint64 `json:"epoch"`
	// MemberEpochs holds, by name, the last such epoch that has given up that member's log.
	MemberEpochs map[string]uint64 `json:"member_epochs,omitempty"`
}

func newDeclarationRecord(epoch uint64, names []string) declarationRecord {
	record := declarationRecord{Epoch: epoch, MemberEpochs: map[string]uint64{}}
	for _, name := range names {
		record.MemberEpochs[name] = epoch
	}
	return record
}

// omitsMember reports whether a loss has been accepted after epoch, but not that of the member called name.
func (r declarationRecord) omitsMember(name string, epoch uint64) bool {
	return r.Epoch > epoch && r.MemberEpochs[name] <= epoch
}

// mergeDeclarations makes the later epochs of other durable before the next record of the log.
func (n *Node) mergeDeclarations(other declarationRecord) {
	merged := newDeclarationRecord(max(n.declarations.Epoch, other.Epoch), nil)
	maps.Copy(merged.MemberEpochs, n.declarations.MemberEpochs)
	for name, epoch := range other.MemberEpochs {
		merged.MemberEpochs[name] = max(merged.MemberEpochs[name], epoch)
	}
	if merged.Epoch != n.declarations.Epoch || !maps.Equal(merged.MemberEpochs, n.declarations.MemberEpochs) {
		n.declarations, n.writes.pending.declarations, n.writes.pending.needsSync = merged, &merged, true
	}
}
