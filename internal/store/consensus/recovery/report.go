package recovery

import (
	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
)

// Poll asks for a Report, and a leader for an entry with the restart nonce.
type Poll struct {
	Incarnation uint64 `json:"incarnation"`
	Sequence    uint64 `json:"sequence"`
	Generation  uint64 `json:"generation"`
	// HasEvidence says that the poller does not recover, and only checks its generation.
	HasEvidence bool `json:"has_evidence"`
	// ObservedPosition is the poller's LogStatus.ObservedPosition.
	ObservedPosition freshness.CommitIndex `json:"observed_position"`
}

// Members describes one membership. Sequence is zero if there is none.
type Members struct {
	Sequence     uint64   `json:"sequence"`
	Voters       []string `json:"voters"`
	Learners     []string `json:"learners"`
	IsStandalone bool     `json:"is_standalone"`
}

// LogStatus is the part of a Report that does not come from the Machine.
type LogStatus struct {
	ClusterID string           `json:"cluster_id"`
	Term      uint64           `json:"term"`
	Last      raftlog.Position `json:"last"`
	// Applied is the state machine's last entry, which the log may no longer hold.
	Applied raftlog.Position `json:"applied"`
	// MaxPosition bounds the commit index at the end of the log.
	MaxPosition freshness.CommitIndex `json:"max_position"`
	// ObservedPosition is the highest commit index that a node of another role has shown to the member.
	ObservedPosition freshness.CommitIndex `json:"observed_position"`
	// IsReplaying says that the member's history has not been compared, which needs its committed entries applied.
	IsReplaying bool `json:"is_replaying"`
	// HistoryConflict is "" unless a running member has another history.
	HistoryConflict string `json:"history_conflict"`
	// IsCounted says that the member acknowledges entries before they are committed.
	IsCounted bool `json:"is_counted"`
	IsLeader  bool `json:"is_leader"`
	// IsLearner says that no entry depends on this member's log for being committed.
	IsLearner bool    `json:"is_learner"`
	Members   Members `json:"members"`
	// SourceNames are the source nodes of the member's topology, in ascending order.
	SourceNames []string `json:"source_names"`
	// ClusterDialerNames are further members whose reports the start of a new cluster needs.
	ClusterDialerNames []string `json:"cluster_dialer_names"`
	// WallSeconds is the member's wall clock since 1970, or zero from an earlier release.
	WallSeconds int64 `json:"wall_seconds,omitempty"`
}

// Report is a member's answer to a Poll.
type Report struct {
	LogStatus
	// Poll proves that the report was made after that poll. Incarnation is the reporter's.
	Poll        Poll            `json:"poll"`
	Incarnation uint64          `json:"incarnation"`
	Generations GenerationTable `json:"generations"`
	// KnowsGenerations is false in PhaseUntrusted, where the member can have lost its table.
	KnowsGenerations bool `json:"knows_generations"`
	// IsConfirmed says that the process has accepted Machine.Initialize or Machine.Resume.
	IsConfirmed bool `json:"is_confirmed"`

	// These are traces of committed entries that the log may no longer hold. See Disk.
	HasQuarantine       bool       `json:"has_quarantine"`
	HasLostData         bool       `json:"has_lost_data"`
	EvidenceClusterHash uint64     `json:"evidence_cluster_hash"`
	EvidenceCommit      epochIndex `json:"evidence_commit"`
	EvidenceHasBranched bool       `json:"evidence_has_branched"`
}

// getMembershipOrder ranks the membership of a later epoch above any of a lost history.
func (s *LogStatus) getMembershipOrder() epochIndex {
	return epochIndex{Epoch: ComputeEpoch(s.Last.Term), Index: s.Members.Sequence}
}

// reportSummary combines reports.
type reportSummary struct {
	clusterID          string
	term               uint64
	applied, committed epochIndex
	// floor is the end of the most recent log.
	floor                    raftlog.Position
	maxPosition              freshness.CommitIndex
	hasLeader, hasQuarantine bool
	observedPosition         freshness.CommitIndex
	// hasBranched says that some subscribers can hold another history of the floor's epoch.
	hasBranched     bool
	isReplaying     bool
	historyConflict string
	// wallSeconds is the latest LogStatus.WallSeconds.
	wallSeconds int64
	// members is the latest membership.
	members Members
}

func summarizeReports(reports map[string]Report) (s reportSummary) {
	var membershipOrder epochIndex
	for _, answer := range reports {
		s.clusterID, s.maxPosition = max(s.clusterID, answer.ClusterID), max(s.maxPosition, answer.MaxPosition)
		s.term, s.applied = max(s.term, answer.Term), findLaterIndex(s.applied, newEpochIndex(answer.Applied))
		s.hasLeader, s.hasQuarantine = s.hasLeader || answer.IsLeader, s.hasQuarantine || answer.HasQuarantine
		s.observedPosition, s.wallSeconds = max(s.observedPosition, answer.ObservedPosition), max(s.wallSeconds, answer.WallSeconds)
		s.isReplaying, s.historyConflict = s.isReplaying || answer.IsReplaying, max(s.historyConflict, answer.HistoryConflict)
		// A learner can hold entries that every voter has lost. No candidate could reach that floor.
		if !answer.IsLearner && s.floor.IsBefore(answer.Last) {
			s.floor = answer.Last
		}
		if order := answer.getMembershipOrder(); answer.Members.Sequence > 0 && order.isAfter(membershipOrder) {
			s.members, membershipOrder = answer.Members, order
		}
	}
	for _, answer := range reports {
		if s.clusterID != "" && answer.EvidenceClusterHash == xxh3.HashString(s.clusterID) {
			s.committed = findLaterIndex(s.committed, answer.EvidenceCommit)
			if answer.EvidenceHasBranched && answer.EvidenceCommit.Epoch >= ComputeEpoch(s.floor.Term) {
				s.hasBranched = true
			}
		}
	}
	return s
}

// isEmpty ignores evidence that ends at the first entry, which holds no client's write.
func (s *reportSummary) isEmpty() bool {
	return s.floor.Index == 0 && s.applied.Index == 0 && s.committed.Index <= BootstrapIndex && !s.hasQuarantine
}
