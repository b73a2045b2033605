package recovery

import "maps"

// DeclarationRecord says whose loss the operator has accepted. Members exchange it with each HistoryRank, so one has
// it before it takes a raft message from another that has. It is immutable.
type DeclarationRecord struct {
	// Epoch is the last one that a recovery has started after DeclareLost.
	Epoch uint64 `json:"epoch"`
	// MemberEpochs holds, by name, the last such epoch that has given up that member's log.
	MemberEpochs map[string]uint64 `json:"member_epochs,omitempty"`
}

func newDeclarationRecord(epoch uint64, names []string) DeclarationRecord {
	record := DeclarationRecord{Epoch: epoch, MemberEpochs: map[string]uint64{}}
	for _, name := range names {
		record.MemberEpochs[name] = epoch
	}
	return record
}

// OmitsMember reports whether a loss has been accepted after epoch, but not that of the member called name.
func (r DeclarationRecord) OmitsMember(name string, epoch uint64) bool {
	return r.Epoch > epoch && r.MemberEpochs[name] <= epoch
}

// Merge returns r with the later epochs of other, and whether there are any.
func (r DeclarationRecord) Merge(other DeclarationRecord) (_ DeclarationRecord, isChanged bool) {
	merged := newDeclarationRecord(max(r.Epoch, other.Epoch), nil)
	maps.Copy(merged.MemberEpochs, r.MemberEpochs)
	for name, epoch := range other.MemberEpochs {
		merged.MemberEpochs[name] = max(merged.MemberEpochs[name], epoch)
	}
	return merged, merged.Epoch != r.Epoch || !maps.Equal(merged.MemberEpochs, r.MemberEpochs)
}
