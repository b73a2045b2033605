package consensus

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
)

// poll asks for a report, and a leader for an entry with the restart nonce.
type poll struct {
	Incarnation uint64 `json:"incarnation"`
	Sequence    uint64 `json:"sequence"`
}

// report is a member's answer to the poll of a recovering one.
type report struct {
	// Poll proves that the report was made after that poll. Incarnation is the reporter's.
	Poll        poll             `json:"poll"`
	Incarnation uint64           `json:"incarnation"`
	ClusterID   string           `json:"cluster_id"`
	Term        uint64           `json:"term"`
	Last        raftlog.Position `json:"last"`
	// IsCounted says that the member acknowledges entries before they are committed.
	IsCounted bool `json:"is_counted"`
	IsLeader  bool `json:"is_leader"`

	// IsLearner says that no entry depends on this member's log for being committed (learnerState).
	IsLearner bool `json:"is_learner"`

	// These are traces of committed entries that the log may no longer hold.
	AppliedIndex        uint64 `json:"applied_index"`
	HasQuarantine       bool   `json:"has_quarantine"`
	EvidenceClusterHash uint64 `json:"evidence_cluster_hash"`
	EvidenceCommitIndex uint64 `json:"evidence_commit_index"`

	MembershipSequence uint64   `json:"membership_sequence"`
	Voters             []string `json:"voters"`
	Learners           []string `json:"learners"`
	// SourceNames are the source nodes of the member's topology.
	SourceNames []string `json:"source_names"`
}

// recoveryDecision is what a set of reports allows.
type recoveryDecision struct {
	clusterID       string
	shouldBootstrap bool
	// hasFloor says that no committed entry is beyond floor, and no forgotten vote beyond term.
	hasFloor bool
	floor    raftlog.Position
	term     uint64
	// hasWorkingQuorum says that the others can commit the restart nonce.
	hasWorkingQuorum bool
	waitingFor       string
}

// reportSummary combines reports.
type reportSummary struct {
	clusterID                       string
	term, appliedIndex, commitIndex uint64
	floor                           raftlog.Position
	hasLeader, hasQuarantine        bool
	// newest has the latest membership.
	newest report
}

func summarizeReports(reports map[string]report) (summary reportSummary) {
	for _, answer := range reports {
		summary.clusterID = max(summary.clusterID, answer.ClusterID)
		summary.term, summary.appliedIndex = max(summary.term, answer.Term), max(summary.appliedIndex, answer.AppliedIndex)
		summary.hasLeader, summary.hasQuarantine = summary.hasLeader || answer.IsLeader, summary.hasQuarantine || answer.HasQuarantine
		// A learner can hold entries that every voter has lost. No candidate could reach that floor.
		if !answer.IsLearner && summary.floor.IsBefore(answer.Last) {
			summary.floor = answer.Last
		}
		if answer.MembershipSequence > summary.newest.MembershipSequence {
			summary.newest = answer
		}
	}
	for _, answer := range reports {
		if summary.clusterID != "" && answer.EvidenceClusterHash == xxh3.HashString(summary.clusterID) {
			summary.commitIndex = max(summary.commitIndex, answer.EvidenceCommitIndex)
		}
	}
	return summary
}

// decideRecovery is a pure function of the reports, which include that of ownName.
func decideRecovery(ownName string, reports map[string]report, lostNames []string) recoveryDecision {
	summary, sourceNames := summarizeReports(reports), reports[ownName].SourceNames
	decision := recoveryDecision{clusterID: summary.clusterID, floor: summary.floor, term: summary.term}
	isEmpty := summary.floor.Index == 0 && summary.appliedIndex == 0 && summary.commitIndex == 0 && !summary.hasQuarantine
	missingNames := slices.DeleteFunc(slices.Concat(sourceNames, summary.newest.Voters, summary.newest.Learners), func(name string) bool {
		_, hasReported := reports[name]
		return hasReported || !isEmpty && slices.Contains(lostNames, name)
	})
	slices.Sort(missingNames)
	missing := strings.Join(slices.Compact(missingNames), ",")
	countedVoters := slices.DeleteFunc(slices.Clone(summary.newest.Voters), func(name string) bool { return !reports[name].IsCounted })
	decision.hasWorkingQuorum = summary.hasLeader && len(countedVoters) > len(summary.newest.Voters)/2

	switch {
	// A learner's applied index can exceed the floor while a leader commits between two reports.
	case decision.hasWorkingQuorum && (missing != "" || max(summary.appliedIndex, summary.commitIndex) > summary.floor.Index):
		decision.waitingFor = "the leader to send the log through this member's restart nonce"
	case missing != "" && isEmpty:
		decision.waitingFor = fmt.Sprintf("reports from members=%s: a new cluster starts only when every member is empty", missing)
	case missing != "":
		decision.waitingFor = fmt.Sprintf("reports from members=%s: start them, or declare them lost if they are gone for good", missing)
	case isEmpty:
		decision.shouldBootstrap, decision.waitingFor = decideBootstrap(ownName, reports)
	case summary.floor.Index == 0 || summary.appliedIndex > summary.floor.Index:
		decision.waitingFor = fmt.Sprintf("a restored data directory: a member has applied_index=%d, but the most recent log ends at index=%d",
			max(summary.appliedIndex, summary.commitIndex), summary.floor.Index)
	case summary.commitIndex > summary.floor.Index && !slices.Contains(lostNames, ownName):
		decision.waitingFor = fmt.Sprintf("a newer data directory: index=%d was committed, but the most recent log ends at index=%d; declare member=%s lost to accept the loss",
			summary.commitIndex, summary.floor.Index, ownName)
	default:
		decision.hasFloor, decision.waitingFor = true, "the leader to send the log through this member's restart nonce"
	}
	return decision
}

// decideBootstrap lets only the first member in name order start a cluster of empty members.
func decideBootstrap(ownName string, reports map[string]report) (shouldBootstrap bool, waitingFor string) {
	sourceNames := reports[ownName].SourceNames
	if !slices.Contains(sourceNames, ownName) {
		return false, fmt.Sprintf("a topology that lists member=%s as a source", ownName)
	}
	for _, name := range sourceNames {
		if otherNames := reports[name].SourceNames; !slices.Equal(otherNames, sourceNames) {
			return false, fmt.Sprintf("equal topologies: member=%s lists sources=%v, expected %v", name, otherNames, sourceNames)
		}
	}
	return sourceNames[0] == ownName, fmt.Sprintf("member=%s to start the cluster", sourceNames[0])
}

// bootstrapCluster writes the first entry, which holds the cluster ID and the voters. That one atomic
// record is the whole bootstrap: from there on, every member follows the restart rule.
func (n *Node) bootstrapCluster(knownClusterID string) {
	placement := n.env.Topology.Load()
	var voters []member
	for _, node := range listSources(placement) {
		voters = append(voters, member{Name: node.Name, Address: node.NodeAddress})
	}
	first := (&membership{ClusterID: cmp.Or(knownClusterID, rand.Text())}).buildSuccessor(placement.Version, "", voters...)
	data, err := proto.Marshal(&raftpb.ConfChange{Context: first.encode()})
	if err != nil {
		n.stop(err)
		return
	}
	n.env.Logger.Info("starting a new cluster", "cluster_id", first.ClusterID)
	// Raft takes the entry as if a leader had sent it.
	n.stepRaft(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(abstentionID)), Term: new(max(n.writes.hardState.Term, 1)), Commit: new(uint64(1)),
		Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Type: raftpb.EntryConfChange.Enum(), Data: data}},
	})
	_ = n.raft.ForgetLeader()
}
