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

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// bootstrapIndex is that of the entry with which a cluster starts.
const bootstrapIndex = 1

// poll asks for a report, and a leader for an entry with the restart nonce.
type poll struct {
	Incarnation uint64 `json:"incarnation"`
	Sequence    uint64 `json:"sequence"`
	Generation  uint64 `json:"generation"`
	// HasEvidence says that the poller does not recover, and only checks its generation.
	HasEvidence bool `json:"has_evidence"`
	// ObservedPosition is the highest commit index that a node of another role has shown to the poller.
	ObservedPosition freshness.CommitIndex `json:"observed_position"`
}

// report is a member's answer to the poll of a recovering one.
type report struct {
	// lane is the connection on which the report has arrived.
	lane *wire.Conn
	// Poll proves that the report was made after that poll. Incarnation is the reporter's.
	Poll             poll             `json:"poll"`
	Incarnation      uint64           `json:"incarnation"`
	ClusterID        string           `json:"cluster_id"`
	Term             uint64           `json:"term"`
	Last             raftlog.Position `json:"last"`
	Generations      generationTable  `json:"generations"`
	KnowsGenerations bool             `json:"knows_generations"`
	// IsReplaying says that the member's history has not been compared, which needs its committed entries applied.
	IsReplaying bool `json:"is_replaying"`
	// HistoryConflict is the result of describeHistoryConflict.
	HistoryConflict string `json:"history_conflict"`
	// IsCounted says that the member acknowledges entries before they are committed.
	IsCounted bool `json:"is_counted"`
	IsLeader  bool `json:"is_leader"`

	// IsLearner says that no entry depends on this member's log for being committed (learnerState).
	IsLearner bool `json:"is_learner"`

	// These are traces of committed entries that the log may no longer hold.
	Applied             epochIndex `json:"applied"`
	HasQuarantine       bool       `json:"has_quarantine"`
	EvidenceClusterHash uint64     `json:"evidence_cluster_hash"`
	EvidenceCommit      epochIndex `json:"evidence_commit"`
	EvidenceHasBranched bool       `json:"evidence_has_branched"`
	HasLostData         bool       `json:"has_lost_data"`
	// MaxPosition bounds the commit index at the end of the log.
	MaxPosition freshness.CommitIndex `json:"max_position"`
	// ObservedPosition is as in a poll.
	ObservedPosition freshness.CommitIndex `json:"observed_position"`

	IsStandalone       bool     `json:"is_standalone"`
	IsConfirmed        bool     `json:"is_confirmed"`
	MembershipSequence uint64   `json:"membership_sequence"`
	Voters             []string `json:"voters"`
	Learners           []string `json:"learners"`
	// SourceNames are the source nodes of the member's topology.
	SourceNames []string `json:"source_names"`
	// ClusterDialerNames is the result of listClusterDialerNames. Earlier releases omit and ignore it.
	ClusterDialerNames []string `json:"cluster_dialer_names,omitempty"`
}

// recoveryInput is what a recovering member knows.
type recoveryInput struct {
	ownName string
	// reports includes that of ownName.
	reports   map[string]report
	lostNames []string
	// observedNames are further members that must report.
	observedNames []string
	observations  peerObservations
	// conflict is the result of describeConflict.
	conflict        string
	isSecondCluster bool
}

// recoveryDecision is what a set of reports allows.
type recoveryDecision struct {
	clusterID         string
	voterCount        int
	shouldBootstrap   bool
	needsConfirmation bool
	// hasFloor says that no committed entry is beyond floor, and no forgotten vote beyond term. With
	// acceptsLoss, that holds only for a new epoch.
	hasFloor, acceptsLoss bool
	floor                 raftlog.Position
	term                  uint64
	observedPosition      freshness.CommitIndex
	// isDeclared says that the decision depends on DeclareLost for more than hasBranched.
	isDeclared bool
	// excludedNames are the known members that are absent or no voters. An epoch gives up what only their logs hold.
	excludedNames []string
	// hasWorkingQuorum says that the others can commit the restart nonce.
	hasWorkingQuorum bool
	isReplaying      bool
	waitingFor       string
	awaitsAcceptance bool
}

// reportSummary combines reports.
type reportSummary struct {
	clusterID                string
	term                     uint64
	applied, committed       epochIndex
	floor                    raftlog.Position
	maxPosition              freshness.CommitIndex
	hasLeader, hasQuarantine bool
	observedPosition         freshness.CommitIndex
	// hasBranched says that some subscribers can hold another history of the floor's epoch.
	hasBranched     bool
	isReplaying     bool
	historyConflict string
	// newest has the latest membership.
	newest report
}

// getMembershipOrder ranks the membership of a later epoch above any of a lost history.
func (r *report) getMembershipOrder() epochIndex {
	return epochIndex{Epoch: computeEpoch(r.Last.Term), Index: r.MembershipSequence}
}

func summarizeReports(reports map[string]report) (summary reportSummary) {
	for _, answer := range reports {
		summary.clusterID, summary.maxPosition = max(summary.clusterID, answer.ClusterID), max(summary.maxPosition, answer.MaxPosition)
		summary.term, summary.applied = max(summary.term, answer.Term), findLaterIndex(summary.applied, answer.Applied)
		summary.hasLeader, summary.hasQuarantine = summary.hasLeader || answer.IsLeader, summary.hasQuarantine || answer.HasQuarantine
		summary.observedPosition, summary.isReplaying = max(summary.observedPosition, answer.ObservedPosition), summary.isReplaying || answer.IsReplaying
		summary.historyConflict = max(summary.historyConflict, answer.HistoryConflict)
		// A learner can hold entries that every voter has lost. No candidate could reach that floor.
		if !answer.IsLearner && summary.floor.IsBefore(answer.Last) {
			summary.floor = answer.Last
		}
		if answer.MembershipSequence > 0 && answer.getMembershipOrder().isAfter(summary.newest.getMembershipOrder()) {
			summary.newest = answer
		}
	}
	for _, answer := range reports {
		if summary.clusterID != "" && answer.EvidenceClusterHash == xxh3.HashString(summary.clusterID) {
			summary.committed = findLaterIndex(summary.committed, answer.EvidenceCommit)
			summary.hasBranched = summary.hasBranched || answer.EvidenceHasBranched && answer.EvidenceCommit.Epoch >= computeEpoch(summary.floor.Term)
		}
	}
	return summary
}

// describeLoss says why the most recent log may lack a committed entry although every member has reported, or returns "".
func describeLoss(input *recoveryInput, summary *reportSummary) string {
	voters := summary.newest.Voters
	incompleteNames := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return !input.reports[name].HasLostData })
	switch observed := &input.observations; {
	case summary.committed.isAfter(newEpochIndex(summary.floor)):
		return fmt.Sprintf("index=%d was committed, but the most recent log ends at index=%d", summary.committed.Index, summary.floor.Index)
	case observed.position > summary.maxPosition:
		return fmt.Sprintf("node=%s has commit_index=%d, but no log reaches beyond commit_index=%d", observed.positionName, observed.position, summary.maxPosition)
	case input.conflict != "":
		return input.conflict
	case len(incompleteNames) > len(voters)/2 && summary.floor.Index > bootstrapIndex:
		return fmt.Sprintf("members=%s, a majority, have lost data", strings.Join(incompleteNames, ","))
	}
	return ""
}

// WaitingForOneHistory starts Status.WaitingFor while running members hold conflicting histories.
const WaitingForOneHistory = "one history: "

// decideRecovery is a pure function of its input.
func decideRecovery(input recoveryInput) recoveryDecision {
	ownName, reports := input.ownName, input.reports
	summary, sourceNames := summarizeReports(reports), reports[ownName].SourceNames
	decision := recoveryDecision{clusterID: summary.clusterID, floor: summary.floor, term: summary.term, voterCount: cmp.Or(len(summary.newest.Voters), len(sourceNames))}
	decision.observedPosition, decision.isReplaying = summary.observedPosition, summary.isReplaying
	isEmpty := summary.floor.Index == 0 && summary.applied.Index == 0 && summary.committed.Index <= bootstrapIndex && !summary.hasQuarantine
	requiredNames := slices.Concat(sourceNames, summary.newest.Voters, summary.newest.Learners, input.observedNames)
	if isEmpty {
		for _, answer := range reports {
			requiredNames = append(requiredNames, answer.ClusterDialerNames...)
		}
	}
	absentNames := slices.DeleteFunc(requiredNames, func(name string) bool {
		_, hasReported := reports[name]
		return hasReported
	})
	missingNames := slices.DeleteFunc(slices.Sorted(slices.Values(absentNames)), func(name string) bool { return !isEmpty && slices.Contains(input.lostNames, name) })
	missing := strings.Join(slices.Compact(missingNames), ",")
	countedVoters := slices.DeleteFunc(slices.Clone(summary.newest.Voters), func(name string) bool { return !reports[name].IsCounted })
	decision.hasWorkingQuorum = summary.hasLeader && len(countedVoters) > len(summary.newest.Voters)/2
	isAppliedBeyondLogs, loss := summary.applied.isAfter(newEpochIndex(summary.floor)), describeLoss(&input, &summary)
	// After an epoch has started, no node can show that the restored logs lack its commits.
	if decision.isDeclared = len(absentNames) > 0 || loss != ""; !decision.isDeclared && summary.hasBranched {
		loss = "a member has stopped for another history, and the logs can lack its commits or those of a node that has not connected yet"
	}

	switch {
	case input.isSecondCluster && !slices.Contains(input.lostNames, ownName):
		decision.waitingFor, decision.awaitsAcceptance = fmt.Sprintf("an empty data directory: this member has started a second cluster, and nodes of the first one list it; "+
			"empty it to rejoin those, or stop them and declare member=%s lost to keep this cluster", ownName), true
	// A learner's applied index can exceed the floor while a leader commits between two reports.
	case decision.hasWorkingQuorum && (len(absentNames) > 0 || isAppliedBeyondLogs || loss != ""):
		decision.waitingFor = "the leader to send the log through this member's restart nonce"
	case summary.historyConflict != "":
		decision.waitingFor = WaitingForOneHistory + summary.historyConflict + "; empty the data directory of each member whose history is to be given up"
	case missing != "" && isEmpty:
		decision.waitingFor = fmt.Sprintf("reports from members=%s: a new cluster starts only when every member is empty", missing)
	case missing != "":
		decision.waitingFor = fmt.Sprintf("reports from members=%s: start them, or declare them lost if they are gone for good", missing)
	case isEmpty:
		decision.shouldBootstrap, decision.waitingFor = decideBootstrap(ownName, reports)
	case summary.floor.Index == 0 || isAppliedBeyondLogs:
		decision.waitingFor = fmt.Sprintf("a restored data directory: a member has applied_index=%d, but the most recent log ends at index=%d",
			findLaterIndex(summary.applied, summary.committed).Index, summary.floor.Index)
	case loss != "" && !slices.Contains(input.lostNames, ownName):
		decision.waitingFor, decision.awaitsAcceptance = fmt.Sprintf("a newer data directory: %s; declare member=%s lost to accept the loss", loss, ownName), true
	default:
		decision.hasFloor, decision.acceptsLoss = true, len(absentNames) > 0 || loss != ""
		decision.needsConfirmation = decision.voterCount <= maxMinorityVoterCount && !summary.newest.IsStandalone &&
			!decision.acceptsLoss && !slices.ContainsFunc(summary.newest.Voters, func(name string) bool {
			return reports[name].IsConfirmed || reports[name].KnowsGenerations && !reports[name].IsLearner
		})
		if decision.acceptsLoss {
			decision.excludedNames = append(absentNames, listNonVoters(reports, summary.newest.Voters)...)
		}
		decision.waitingFor = "the leader to send the log through this member's restart nonce"
	}
	return decision
}

// listNonVoters returns the reporters that voters lacks, or whose own disks do not make them voters.
func listNonVoters(reports map[string]report, voters []string) (names []string) {
	for name, answer := range reports {
		if answer.IsLearner || !slices.Contains(answer.Voters, name) || !slices.Contains(voters, name) {
			names = append(names, name)
		}
	}
	return names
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
	return sourceNames[0] == ownName, fmt.Sprintf("`freshpath source init`, after which member=%s starts the cluster", sourceNames[0])
}

// updateJoining hides the cluster ID until a quorum has it. If the first member lost its disk before that, the members
// would start with another ID, which a node that had adopted this one could never join.
func (n *Node) updateJoining() {
	n.env.Server.IsJoining.Store(n.writes.last.Index == bootstrapIndex && !n.isSoleMember())
}

// bootstrapCluster writes the first entry, which holds the cluster ID and the voters. That one atomic
// record is the whole bootstrap: from there on, every member follows the restart rule.
func (n *Node) bootstrapCluster(knownClusterID string, isStandalone bool, initialData []byte) {
	placement := n.env.Topology.Load()
	var voters []member
	for _, node := range listSources(placement) {
		voters = append(voters, member{Name: node.Name, Address: node.NodeAddress})
	}
	first := (&membership{ClusterID: cmp.Or(knownClusterID, rand.Text()), IsStandalone: isStandalone}).buildSuccessor(placement.Version, "", voters...)
	data, err := proto.Marshal(&raftpb.ConfChange{Context: encodeBootstrapContext(first, initialData)})
	if err != nil {
		n.stop(err)
		return
	}
	n.env.Server.IsJoining.Store(true)
	n.env.Logger.Info("starting a new cluster", "cluster_id", first.ClusterID)
	// Raft takes the entry as if a leader had sent it.
	n.stepRaft(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(abstentionID)), Term: new(max(n.writes.hardState.Term, 1)), Commit: new(uint64(1)),
		Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Type: raftpb.EntryConfChange.Enum(), Data: data}},
	})
	_ = n.raft.ForgetLeader()
}
