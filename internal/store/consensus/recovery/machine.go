package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
)

// ErrNotAwaited reports a call of Initialize or Resume in another State. It had no effect.
var ErrNotAwaited = errors.New("the member does not wait for this command")

// Config describes one process of a member.
type Config struct {
	// ProcessStartedAt is that of environment.Environment.
	ProcessStartedAt time.Time

	Name string
	// Incarnation is random for each process. It is the restart nonce.
	Incarnation uint64
	// IsOnLoopback says that only nodes of this host can dial the member.
	IsOnLoopback bool
}

// Disk is what a starting member finds in its data directory and its volatile directory.
type Disk struct {
	Evidence raftlog.Evidence
	// HasQuarantine says that a damaged log was moved away.
	HasQuarantine bool
	// HasLostData says that the log is known to lack what the member may have acknowledged.
	HasLostData bool
	// IsSecondCluster says that the member has stopped because nodes of another cluster list it.
	IsSecondCluster bool
	// IsRefuted says that the member has stopped on a branch, or has been in AwaitsNewerDirectory.
	IsRefuted bool
}

// Link is the state of the connection on which a member's last Report has arrived.
type Link uint8

const (
	// LinkClosed says that the reporting process can have stopped, or lost its name.
	LinkClosed Link = iota
	// LinkUncompared says that the process is not known to share this member's history.
	LinkUncompared
	// LinkCompared says that it is.
	LinkCompared
)

// View is what a member knows at an event, apart from the state of its Machine.
type View struct {
	// Uptime stands still while the process is stalled.
	Uptime   time.Duration
	WallTime time.Time
	LogStatus
	// StoredMembers is the last committed membership of the durable log. Members is behind it during a replay.
	StoredMembers Members
	// ObserverName is the node that has shown ObservedPosition.
	ObserverName string
	// LineageConflict is "" unless a node of another role has commits of another history.
	LineageConflict string
	// ObservedNames are the members that other nodes, or the topology file, have revealed.
	ObservedNames []string
	Links         map[string]Link
	// ObservedReplicaCount replicas have shown this process their commit index, and SilentReplicaNames have not answered.
	// An empty replica is in neither.
	ObservedReplicaCount int
	SilentReplicaNames   []string
}

// Effects is what the member must do after an event, in the order of the fields.
type Effects struct {
	// RestartCause, if set, says why the evidence is out of date. The member must restart with Disk.HasLostData.
	RestartCause string
	// Generations, if set, must be durable before the next report or acknowledgement is sent.
	Generations GenerationTable
	// Poll, if set, goes to every other member.
	Poll *Poll
	// ClusterID, if set, is that of the reports. The member adopts it before it acknowledges anything.
	ClusterID string
	// StartsCluster makes the member write the entry at BootstrapIndex.
	StartsCluster bool
	// Declaration, if set, is that of a new epoch. It must be stored and sent to the other members.
	Declaration *DeclarationRecord
	// AbstentionTerm, unless it is zero, is the last term in which the member must not vote.
	AbstentionTerm uint64
	// NeedsSync says that a record of the log must store the Phase or HasLostData.
	NeedsSync bool
}

// Machine is the recovery of one process. It is not safe for concurrent use.
type Machine struct {
	config      Config
	phase       Phase
	wait        Wait
	generations GenerationTable
	attempt
	// effects collects those of the current event.
	effects Effects
}

// attempt is the part of a Machine that is zero in PhaseTrusted.
type attempt struct {
	disk Disk
	// downtime is the wall time from the last run as a sole voter on this host to the start.
	downtime time.Duration
	// floor is the end of the most recent log that any member has reported.
	floor raftlog.Position
	// reports holds each other member's last answer to a poll of this process.
	reports map[string]Report
	// Only answers to polls from firstValidSequence on count. Those polls were sent after every
	// reporter's current process had been heard, so all reporters were running at one instant before
	// their reports. Otherwise a leader could commit with a forgotten acknowledgement between two
	// reports, and then lose its own copy, or become a learner and no longer report it.
	pollSequence, firstValidSequence uint64
	hasAppliedNonce                  bool
	revokedPosition                  freshness.CommitIndex
	// hasStoppedOnBranch is Disk.IsRefuted at the start of the process.
	hasStoppedOnBranch bool
	// isConfirmed and lostNames are the operator's statements.
	isConfirmed bool
	lostNames   []string
}

// NewTrusted returns a Machine in PhaseTrusted, which only answers polls.
func NewTrusted(config Config, generations GenerationTable) *Machine {
	return &Machine{config: config, generations: generations}
}

// NewWithEvidence returns a Machine in PhaseCheckingEvidence, for a log that matches evidence.
func NewWithEvidence(config Config, generations GenerationTable, evidence raftlog.Evidence,
	wallTime time.Time) *Machine {
	m := &Machine{config: config, generations: generations, phase: PhaseCheckingEvidence, wait: evidenceWait}
	runningAt := time.UnixMilli(int64(evidence.RunningAtMilliseconds))
	m.reports = map[string]Report{}
	// A process that has only replaced its executable since it ran has been paused, not down.
	if config.ProcessStartedAt.IsZero() || runningAt.Before(config.ProcessStartedAt) || runningAt.After(wallTime) {
		m.downtime = wallTime.Sub(runningAt)
	}
	return m
}

// NewUntrusted returns a Machine in PhaseUntrusted.
func NewUntrusted(config Config, generations GenerationTable, disk Disk, wallTime time.Time) (*Machine, Effects) {
	m := &Machine{config: config, generations: generations, phase: PhaseUntrusted}
	m.wait, m.disk, m.reports = Wait{AwaitsReports, "reports from the other members"}, disk, map[string]Report{}
	m.hasStoppedOnBranch = disk.IsRefuted
	m.startGenerationAfter(m.getOwnGeneration(), wallTime)
	return m, m.takeEffects()
}

func (m *Machine) takeEffects() (taken Effects) {
	taken, m.effects = m.effects, Effects{}
	return taken
}

// GetPhase returns the current Phase.
func (m *Machine) GetPhase() Phase { return m.phase }

// GetWait returns the zero value once the member has recovered.
func (m *Machine) GetWait() Wait { return m.wait }

// MayVoteFor reports whether the member may vote for a candidate whose log ends at last.
func (m *Machine) MayVoteFor(last raftlog.Position) bool {
	return m.phase == PhaseTrusted || m.phase == PhaseBelowFloor && !last.IsBefore(m.floor)
}

// HasLostData returns the current value of Disk.HasLostData.
func (m *Machine) HasLostData() bool { return m.disk.HasLostData }

// IsSecondCluster returns Disk.IsSecondCluster until the member has recovered.
func (m *Machine) IsSecondCluster() bool { return m.disk.IsSecondCluster }

// IsRefuted returns the current value of Disk.IsRefuted.
func (m *Machine) IsRefuted() bool { return m.disk.IsRefuted }

// GetRevokedPosition returns the highest position at which a subscriber must discard its watermarks, or zero.
func (m *Machine) GetRevokedPosition() freshness.CommitIndex { return m.revokedPosition }

// BuildReport returns the answer to request.
func (m *Machine) BuildReport(request Poll, status LogStatus) Report {
	evidence := m.disk.Evidence
	return Report{
		LogStatus: status, Poll: request, Incarnation: m.config.Incarnation, IsConfirmed: m.isConfirmed,
		Generations: m.generations, KnowsGenerations: m.phase != PhaseUntrusted,
		HasQuarantine: m.disk.HasQuarantine, HasLostData: m.disk.HasLostData,
		EvidenceClusterHash: evidence.ClusterHash, EvidenceHasBranched: evidence.HasBranched,
		EvidenceCommit: epochIndex{Epoch: evidence.Epoch, Index: evidence.CommitIndex},
	}
}

// StartPoll is the periodic event of every Phase but PhaseTrusted.
func (m *Machine) StartPoll(view *View) Effects {
	m.pollSequence++
	m.effects.Poll = &Poll{
		Incarnation: m.config.Incarnation, Sequence: m.pollSequence, Generation: m.getOwnGeneration().Number,
		HasEvidence: m.phase.HasEvidence(),
	}
	if !m.phase.HasEvidence() { // The reporter can have to read its log for it.
		m.effects.Poll.ObservedPosition = view.ObservedPosition
	}
	return m.evaluateReports(view)
}

// ReceivePoll takes the poll of the member called name.
func (m *Machine) ReceivePoll(name string, request Poll) Effects {
	if !request.HasEvidence {
		m.recordGeneration(name, Generation{Number: request.Generation, Incarnation: request.Incarnation})
	}
	return m.takeEffects()
}

// ExpectsReport reports whether answer is to a poll of this process, and can still have an effect.
func (m *Machine) ExpectsReport(answer *Report) bool {
	return m.phase != PhaseTrusted && answer.Poll.Incarnation == m.config.Incarnation
}

// ReceiveReport takes the answer of the member called name.
func (m *Machine) ReceiveReport(name string, answer Report, view *View) Effects {
	if !m.ExpectsReport(&answer) {
		return Effects{}
	}
	previous, isKnown := m.reports[name]
	if !isKnown || previous.Incarnation != answer.Incarnation || previous.IsLearner != answer.IsLearner {
		m.firstValidSequence = m.pollSequence + 1
	}
	if m.reports[name] = answer; !m.phase.HasEvidence() {
		m.mergeGenerations(answer.Generations, view.WallTime)
	}
	return m.evaluateReports(view)
}

// Initialize is the operator's statement that the cluster is new. It returns the Effects also with an error.
func (m *Machine) Initialize(isStandalone bool, view *View) (Effects, error) {
	effects := m.evaluateReports(view)
	if m.wait.State != AwaitsInit || m.phase != PhaseUntrusted {
		return effects, ErrNotAwaited
	}
	if count := len(view.SourceNames); isStandalone && count > MaxMinorityVoterCount {
		return effects, fmt.Errorf("a standalone source has 1 or 2 members, but the topology has member_count=%d", count)
	}
	m.isConfirmed, m.wait = true, Wait{AwaitsReports, "the other members to report after the first entry"}
	return Effects{ClusterID: m.collectRound(view).clusterID, StartsCluster: true}, nil
}

// Resume is the operator's statement that the data directory is the member's latest.
func (m *Machine) Resume(view *View) (Effects, error) {
	if !m.wait.State.AcceptsResume() {
		return Effects{}, ErrNotAwaited
	}
	m.isConfirmed = true
	return m.evaluateReports(view), nil
}

// DeclareLost is the operator's statement that the named member's data is gone for good, so that this member stops
// waiting for its report. With this member's own name, it accepts a loss that the reports show
// (State.AwaitsAcceptance). Either can lose acknowledged writes, so a recovery that depends on it starts an epoch.
// It has no effect on a member with evidence, and it lasts until the recovery ends.
func (m *Machine) DeclareLost(name string, view *View) (Effects, error) {
	knownNames := slices.Concat(view.Members.Voters, view.Members.Learners, view.SourceNames, view.ObservedNames)
	for _, answer := range m.reports {
		knownNames = slices.Concat(knownNames, answer.Members.Voters, answer.Members.Learners)
	}
	if slices.Sort(knownNames); !slices.Contains(knownNames, name) {
		return Effects{}, fmt.Errorf("member=%q is unknown, expected one of %v", name, slices.Compact(knownNames))
	}
	if !m.phase.HasEvidence() && !slices.Contains(m.lostNames, name) {
		m.lostNames = append(m.lostNames, name)
	}
	return m.evaluateReports(view), nil
}

// RecordNonce says that the state machine has applied an entry with this process's restart nonce.
func (m *Machine) RecordNonce() { m.hasAppliedNonce = m.phase == PhaseUntrusted }

// Progress is the part of a member's knowledge that can end a recovery between two polls.
type Progress struct {
	// Synced is the end of the durable log.
	Synced raftlog.Position
	// Voters and HistoryConflict are as in LogStatus.
	Voters          []string
	HistoryConflict string
}

// RecordProgress must follow the queueing of Effects.AbstentionTerm, so that the record that first gets evidence also
// holds the abstention.
func (m *Machine) RecordProgress(progress Progress) Effects {
	switch {
	case m.phase == PhaseBelowFloor && !progress.Synced.IsBefore(m.floor):
		m.finishRecovery()
	case m.phase == PhaseUntrusted && m.hasAppliedNonce && progress.HistoryConflict == "":
		m.finishRecoveryAtNonce(progress.Voters)
	}
	return m.takeEffects()
}

// RecordEvidence says that the evidence covers a record that was written in PhaseTrusted or PhaseCheckingEvidence.
func (m *Machine) RecordEvidence() {
	if m.wait.State == AwaitsSync {
		m.wait = Wait{}
	}
}
