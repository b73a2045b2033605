package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// listHistories returns each sequence of up to changeCount additions, promotions and removals of the members b and c
// that follows start.
func listHistories(start *membership, changeCount int, newMember func(topology.Node) member) [][]*membership {
	histories := [][]*membership{{start}}
	for _, name := range []string{"b", "c"}[:min(2, 2*changeCount)] {
		var added []member
		if current, isMember := start.findMember(name); !isMember {
			added = []member{newMember(topology.Node{Name: name, NodeAddress: name + ":1"})}
		} else if current.IsLearner {
			current.IsLearner = false
			added = []member{current}
		}
		for _, rest := range listHistories(start.buildSuccessor(start.Sequence, name, added...), changeCount-1, newMember) {
			histories = append(histories, append([]*membership{start}, rest...))
		}
	}
	return histories
}

// isQuarantined reports whether a member that no declaration has known of gives up own for a later epoch with other.
func isQuarantined(own, other *membership) bool {
	buildRank := func(members *membership, epoch uint64) recovery.HistoryRank {
		return recovery.HistoryRank{
			Epoch: epoch, TermEpoch: epoch, IsOmitted: epoch == 0, MembershipSequence: members.Sequence,
			Voters: members.listNames(false),
			Committed: recovery.CommittedMembership{Sequence: members.Sequence, Hashes: members.listHashes(),
				AppliedEpoch: epoch},
		}
	}
	return recovery.DecideConflict(buildRank(own, 0), buildRank(other, 1), false) == recovery.ActionQuarantineHistory
}

// Two histories continue one old copy, and the second has accepted a loss without knowing of the first one's changes.
func TestModelOfJoinIDs(t *testing.T) {
	countLosses := func(newMember func(topology.Node) member) (lossCount int) {
		copied := (&membership{}).buildSuccessor(0, "", member{Name: "a"})
		declaringHistories := listHistories(copied, 5, newMember)
		for _, unknown := range listHistories(copied, 5, newMember)[1:] {
			for _, declaring := range declaringHistories {
				// Without a further member, the history is only that of a, whose loss is accepted.
				if last := unknown[len(unknown)-1]; len(last.Members) > 1 && isQuarantined(last, declaring[len(declaring)-1]) {
					lossCount++
				}
			}
			for _, ancestor := range unknown {
				require.True(t, isQuarantined(ancestor, unknown[len(unknown)-1]), "a removed member must not stop the source")
			}
		}
		return lossCount
	}
	require.Zero(t, countLosses(newLearner))
	require.Positive(t, countLosses(func(node topology.Node) member {
		return member{Name: node.Name, Address: node.NodeAddress, IsLearner: true}
	}))
}

func TestMembershipWithoutJoinIDsKeepsItsHash(t *testing.T) {
	const members = `"topology_version":3,"members":[{"name":"a","address":"a:1"},{"name":"b","address":"b:1","is_learner":true}]`
	stored, err := decodeMembership([]byte(`{"cluster_id":"c","sequence":2,` + members + `,"ancestor_hashes":[7]}`))
	require.NoError(t, err)
	releasedHash := uint32(xxh3.HashString(`{"cluster_id":"","sequence":0,` + members + `}`))
	require.Equal(t, []uint32{releasedHash, 7}, stored.listHashes())
}
