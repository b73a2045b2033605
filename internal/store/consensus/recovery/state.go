package recovery

import "fmt"

// Phase is how far a member may rely on its disk.
type Phase uint8

const (
	// PhaseTrusted is plain Raft.
	PhaseTrusted Phase = iota
	// PhaseCheckingEvidence follows a start with evidence. The member takes no part in Raft until enough voters for a
	// quorum with it have reported no later Generation of it.
	PhaseCheckingEvidence
	// PhaseUntrusted follows a start without evidence. The member copies the log but takes no part in
	// any quorum. It ends when the member applies its restart nonce, or has every member's report.
	PhaseUntrusted
	// PhaseBelowFloor follows the reports. The member acknowledges entries, and votes in higher terms
	// for logs that reach the floor. It ends when the member's own log does.
	PhaseBelowFloor
)

// HasEvidence reports whether the evidence covers the log, and must follow each further record.
func (p Phase) HasEvidence() bool { return p == PhaseTrusted || p == PhaseCheckingEvidence }

// State names what a member waits for. It is `recovery_state` in the status document.
type State string

// The states that end by themselves while every member runs.
const (
	Recovered           State = ""
	AwaitsEvidenceCheck State = "awaits_evidence_check"
	AwaitsReports       State = "awaits_reports"
	AwaitsReplay        State = "awaits_replay"
	AwaitsDialers       State = "awaits_dialers"
	AwaitsFirstMember   State = "awaits_first_member"
	AwaitsNonce         State = "awaits_nonce"
	AwaitsConnection    State = "awaits_connection"
	AwaitsFloor         State = "awaits_floor"
	AwaitsSync          State = "awaits_sync"
)

// AwaitsReplicas ends by itself once the replicas run, or else with Machine.Resume.
const AwaitsReplicas State = "awaits_replicas"

// The states that need the operator.
const (
	AwaitsInit              State = "awaits_init"
	AwaitsResume            State = "awaits_resume"
	AwaitsTopology          State = "awaits_topology"
	AwaitsOneHistory        State = "awaits_one_history"
	AwaitsRestoredDirectory State = "awaits_restored_directory"
	AwaitsNewerDirectory    State = "awaits_newer_directory"
	AwaitsOneCluster        State = "awaits_one_cluster"
)

// IsRecovering is false for AwaitsEvidenceCheck, which needs no more than an election does.
func (s State) IsRecovering() bool { return s != Recovered && s != AwaitsEvidenceCheck }

// AwaitsAcceptance reports whether Machine.DeclareLost with the member's own name ends s.
func (s State) AwaitsAcceptance() bool { return s == AwaitsNewerDirectory || s == AwaitsOneCluster }

// AcceptsResume reports whether Machine.Resume ends s.
func (s State) AcceptsResume() bool { return s == AwaitsResume || s == AwaitsReplicas }

// GetCommand returns the operator's command that ends s without a loss, or "".
func (s State) GetCommand() string {
	return map[State]string{AwaitsInit: "freshpath source init", AwaitsResume: "freshpath source resume"}[s]
}

// Wait is a State with its description for the operator, which completes "the member waits for".
type Wait struct {
	State       State
	Description string
}

func newWait(state State, format string, values ...any) Wait {
	return Wait{state, fmt.Sprintf(format, values...)}
}

var (
	initWait = newWait(AwaitsInit, "`%s`: every member is empty; run it only to start a new cluster, "+
		"or `freshpath restore` to start from a backup", AwaitsInit.GetCommand())
	resumeWait = newWait(AwaitsResume, "`%s`: run it if this data directory is the member's latest, and no older copy",
		AwaitsResume.GetCommand())
	nonceWait    = Wait{AwaitsNonce, "the leader to send the log through this member's restart nonce"}
	dialerWait   = Wait{AwaitsDialers, "any other members to connect"}
	evidenceWait = Wait{AwaitsEvidenceCheck, "a majority of the members to check its evidence and elect a leader"}
)
