// The checker has no concurrency, and the race detector only slows it down.
//go:build !race

package recovery

import "math/bits"

// This file is an abstract model of Raft with the restart rule; model_check_test.go explores it.
//
// Every prefix that a leader has sent, every term, vote and acknowledgement stays deliverable forever,
// also after its sender has lost its disk. That covers delay, loss, duplication and reordering.
// Snapshots are not modeled. With model.change, the entry at model.changeIndex of every log makes one member
// a voter or a learner. A leader that knows that a demotion is committed can append that member's removal.

const (
	modelMaxMembers = 5
	modelMaxTerm    = 3
)

// modelPosition is the last entry of a log. With one leader per term it identifies the whole log.
type modelPosition struct{ term, index uint8 }

func (p modelPosition) isBefore(other modelPosition) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

func findLaterPosition(a, b modelPosition) modelPosition {
	if a.isBefore(b) {
		return b
	}
	return a
}

// modelTerm is the log of a term's leader, including entries that it has sent but not synced.
type modelTerm struct {
	hasLeader   bool
	inherited   modelPosition
	length      uint8
	commitIndex uint8
	// removalIndex, unless it is zero, is that of the entry that removes the demoted member.
	removalIndex uint8
}

type modelChange uint8

const (
	changePromotion modelChange = iota + 1
	changeDemotion
)

type modelMember struct {
	// The disk. vote is a set of members: empty, one candidate, or modelAbstention.
	term, vote uint8
	log        modelPosition
	// change is set on the member that it affects. knowsChange says that this member's commit index includes it.
	change      modelChange
	knowsChange bool

	// The process.
	phase    Phase
	isLeader bool
	floor    modelPosition
	// lengthsAtRestart tells which entries are new enough to carry the restart nonce.
	lengthsAtRestart [modelMaxTerm + 1]uint8
	// reporters is the set of members that have reported, and these are the maximums of their reports.
	reporters    uint8
	reportedTerm uint8
	reportedLog  modelPosition

	// voters is the set of members that have voted for this candidate, and acknowledged what this
	// member has told the leader of each term. Both exceed the sender's disk.
	voters       uint8
	acknowledged [modelMaxTerm + 1]uint8

	// hasLostData holds from a wipe or a rollback until the member is trusted again.
	hasLostData bool
}

const modelAbstention = 1 << 7

type modelState struct {
	members                               [modelMaxMembers]modelMember
	terms                                 [modelMaxTerm + 1]modelTerm
	highestTerm, entryCount, restartCount uint8
}

// modelDefect removes one part of the restart rule. Zero removes none.
type modelDefect int

const (
	// trustOldDisk is plain Raft.
	trustOldDisk modelDefect = iota + 1
	// catchUpThenVote trusts a member once it holds all that a leader has committed.
	catchUpThenVote
	countUntrustedAcknowledgements
	skipAbstention
	skipLogFloor
	hearOnlyMajority
	reportOnlySyncedEntries
	// hearOnlyOnce accepts the report of a member that restarted while the others were reporting.
	hearOnlyOnce
	// acknowledgeAsLearner lets a leader count a learner that does not know of its promotion yet.
	acknowledgeAsLearner
	// acknowledgeWhileLeaving lets a leader count a member for its demotion and later entries.
	acknowledgeWhileLeaving
	// reportLeavingLog lets the log of a demoted member raise the floor.
	reportLeavingLog
	// removeInOneStep lets a recovery skip the report of a member as soon as it is demoted.
	removeInOneStep
	skipCommitHint
)

type model struct {
	memberCount                      int
	maxTerm, maxEntries, maxRestarts uint8
	// maxCollectors, unless it is zero, bounds the members that collect reports at the same time.
	maxCollectors int
	change        modelChange
	changeIndex   uint8
	defect        modelDefect
}

// modelStep describes a transition for a counterexample.
type modelStep struct {
	action      string
	member      int
	term, index uint8
}

// modelVisitor must not keep the state.
type modelVisitor func(modelStep, *modelState)

// getPosition returns the position of the entry at index in the log that ends at last.
func (s *modelState) getPosition(last modelPosition, index uint8) modelPosition {
	for last.term > 0 && index <= s.terms[last.term].inherited.index {
		last = s.terms[last.term].inherited
	}
	return modelPosition{term: last.term, index: index}
}

func (s *modelState) hasUnsyncedEntries(m *modelMember) bool {
	return m.isLeader && m.log.index < s.terms[m.term].length
}

func (s *modelState) containsEntry(last, entry modelPosition) bool {
	return entry.index <= last.index && s.getPosition(last, entry.index) == entry
}

// getKnownCommitIndex is the highest commit index that the leader of term can have learned.
func (s *modelState) getKnownCommitIndex(term uint8) (index uint8) {
	for _, earlier := range s.terms[:term+1] {
		index = max(index, earlier.commitIndex)
	}
	return min(index, s.terms[term].length)
}

func (m *modelMember) advanceTerm(term uint8) {
	if term > m.term {
		m.term, m.vote, m.voters, m.isLeader = term, 0, 0, false
	}
}

func (m *modelMember) clearReports() {
	m.reporters, m.reportedTerm, m.reportedLog = 0, 0, modelPosition{}
}

func (m *modelMember) becomeTrusted() {
	m.phase, m.hasLostData, m.floor, m.lengthsAtRestart = PhaseTrusted, false, modelPosition{}, [modelMaxTerm + 1]uint8{}
	m.clearReports()
}

func (m *model) countMembers(s *modelState, isCounted func(*modelMember) bool) (count int) {
	for i := range m.memberCount {
		if isCounted(&s.members[i]) {
			count++
		}
	}
	return count
}

func (m *model) isMajority(count int) bool { return count > m.memberCount/2 }

func (m *modelMember) isVoterFor(observer *modelMember) bool {
	return m.change == 0 || (m.change == changePromotion) == observer.knowsChange
}

func (m *modelMember) isLearner() bool { return !m.isVoterFor(m) }

// isQuorum reports whether isCounted holds for a majority of the voters that observer knows.
func (m *model) isQuorum(s *modelState, observer *modelMember, isCounted func(i int) bool) bool {
	voterCount, count := 0, 0
	for i := range m.memberCount {
		if s.members[i].isVoterFor(observer) {
			voterCount++
			if isCounted(i) {
				count++
			}
		}
	}
	return count > voterCount/2
}

// holdsCommittedEntry reports whether member can have learned that its entry at index is committed.
func (s *modelState) holdsCommittedEntry(member *modelMember, index uint8) bool {
	for term := uint8(1); term <= member.term; term++ {
		if s.terms[term].commitIndex >= index && s.containsEntry(member.log, s.getPosition(modelPosition{term: term}, index)) {
			return true
		}
	}
	return false
}

// visitChange lets member i learn, at any time after the commit, that the change is committed.
func (m *model) visitChange(s, next *modelState, i int, visit modelVisitor) {
	if m.change != 0 && !s.members[i].knowsChange && s.holdsCommittedEntry(&s.members[i], m.changeIndex) {
		*next = *s
		changed := &next.members[i]
		changed.knowsChange = true
		if changed.isLearner() {
			changed.isLeader, changed.voters = false, 0
			m.abortRounds(next, i)
		}
		visit(modelStep{stepLearnChange, i, 0, m.changeIndex}, next)
	}
}

// findRemovalIndex returns the index of the removal in the log of member, or zero.
func (s *modelState) findRemovalIndex(member *modelMember) uint8 {
	for term, leaderLog := range s.terms {
		if index := leaderLog.removalIndex; index > 0 && s.containsEntry(member.log, modelPosition{uint8(term), index}) {
			return index
		}
	}
	return 0
}

// mayCampaign relies on raft: the append of a removal carries a commit index that includes the demotion, and a
// member campaigns only after it has applied every committed change.
func (s *modelState) mayCampaign(member *modelMember) bool {
	return member.phase == PhaseTrusted && !member.isLearner() && (member.knowsChange || s.findRemovalIndex(member) == 0)
}

// mayReportRemoval reports whether the membership of member can be one without the demoted member.
func (m *model) mayReportRemoval(s *modelState, member *modelMember) bool {
	index := s.findRemovalIndex(member)
	return index > 0 && s.holdsCommittedEntry(member, index) || m.defect == removeInOneStep && member.knowsChange
}

func (m *model) visitSuccessors(s *modelState, visit modelVisitor) {
	next := new(modelState)
	for i := range m.memberCount {
		m.visitElectionSteps(s, next, i, visit)
		m.visitLeaderSteps(s, next, i, visit)
		m.visitChange(s, next, i, visit)
		m.visitReplicationSteps(s, next, i, visit)
		m.visitRecoverySteps(s, next, i, visit)
		m.visitRestarts(s, next, i, visit)
	}
	if s.restartCount < m.maxRestarts {
		*next = *s
		next.restartCount++
		for i := range m.memberCount {
			m.restartMember(next, i)
		}
		visit(modelStep{action: "reboot every member"}, next)
	}
}

func (m *model) visitElectionSteps(s, next *modelState, i int, visit modelVisitor) {
	current, changed, bit := &s.members[i], &next.members[i], uint8(1)<<i
	if s.hasUnsyncedEntries(current) { // A new term is synced after them.
		return
	}
	if term := current.term + 1; s.mayCampaign(current) && term <= m.maxTerm {
		*next = *s
		changed.advanceTerm(term)
		changed.vote, changed.voters, next.highestTerm = bit, bit, max(s.highestTerm, term)
		visit(modelStep{"campaign", i, term, 0}, next)
	}
	if m.isQuorum(s, current, func(j int) bool { return current.voters&(1<<j) != 0 }) {
		term := current.term
		*next = *s
		changed.voters, changed.isLeader = 0, true
		next.terms[term] = modelTerm{hasLeader: true, inherited: current.log, length: current.log.index}
		if s.terms[term].hasLeader {
			visit(modelStep{violationTwoLeaders, i, term, 0}, nil)
		} else {
			visit(modelStep{"win the election", i, term, 0}, next)
		}
	}
	// This also stands for a vote that no candidate counts, because it names an earlier incarnation.
	for term := current.term + 1; term <= s.highestTerm; term++ {
		*next = *s
		changed.advanceTerm(term)
		visit(modelStep{"learn a term", i, term, 0}, next)
	}
	for j := 0; j < m.memberCount && current.phase != PhaseUntrusted; j++ {
		if candidate := &s.members[j]; candidate.voters != 0 && candidate.term == current.term && current.vote&^(1<<j) == 0 &&
			!candidate.log.isBefore(findLaterPosition(current.log, current.floor)) {
			*next = *s
			changed.vote = 1 << j
			next.members[j].voters |= bit
			visit(modelStep{"vote for the member at index", i, current.term, uint8(j)}, next)
		}
	}
}

func (m *model) visitLeaderSteps(s, next *modelState, i int, visit modelVisitor) {
	if !s.members[i].isLeader {
		return
	}
	term := s.members[i].term
	*next = *s
	next.members[i].isLeader = false
	m.abortRounds(next, i)
	visit(modelStep{"restart with evidence", i, term, 0}, next)
	if s.entryCount < m.maxEntries {
		*next = *s
		next.entryCount++
		next.terms[term].length++
		visit(modelStep{"append", i, term, next.terms[term].length}, next)
		if m.change == changeDemotion && s.members[i].knowsChange && s.terms[term].removalIndex == 0 {
			next.terms[term].removalIndex = next.terms[term].length
			visit(modelStep{"append the removal", i, term, next.terms[term].length}, next)
		}
	}
	for index := max(s.terms[term].commitIndex, s.terms[term].inherited.index) + 1; index <= s.terms[term].length; index++ {
		if m.isQuorum(s, &s.members[i], func(j int) bool { return s.members[j].acknowledged[term] >= index }) {
			*next = *s
			next.terms[term].commitIndex = index
			visit(modelStep{"commit", i, term, index}, next)
		}
	}
}

// visitReplicationSteps syncs any prefix of a leader's log on member i, which can be that leader.
func (m *model) visitReplicationSteps(s, next *modelState, i int, visit modelVisitor) {
	current, changed := &s.members[i], &next.members[i]
	term := current.term
	isCounted := current.phase != PhaseUntrusted || m.defect == countUntrustedAcknowledgements ||
		m.defect == catchUpThenVote
	maxCountedIndex := m.maxEntries
	if current.change == changePromotion && current.isLearner() && m.defect != acknowledgeAsLearner {
		maxCountedIndex = 0
	} else if current.change == changeDemotion && m.memberCount%2 == 1 && m.defect != acknowledgeWhileLeaving {
		maxCountedIndex = m.changeIndex - 1
	}
	hasLiveLeader := m.countMembers(s, func(other *modelMember) bool { return other.isLeader && other.term == term }) > 0
	for index := uint8(0); s.terms[term].hasLeader && index <= s.terms[term].length; index++ {
		*next = *s
		changed.voters = 0
		if prefix := s.getPosition(modelPosition{term: term}, index); !s.containsEntry(current.log, prefix) {
			changed.log = prefix
		}
		if isCounted && hasLiveLeader {
			changed.acknowledged[term] = max(current.acknowledged[term], min(index, maxCountedIndex))
		}
		changed.finishAtFloor()
		if *changed != *current {
			visit(modelStep{"sync entries", i, term, index}, next)
		}
		commitIndex := s.getKnownCommitIndex(term)
		committed := s.getPosition(modelPosition{term: term}, min(index, commitIndex))
		hasNonce := committed.index > current.lengthsAtRestart[committed.term]
		if current.phase == PhaseUntrusted && (hasNonce || m.defect == catchUpThenVote && index >= commitIndex) {
			changed.becomeTrusted()
			visit(modelStep{stepRecoverByNonce, i, term, index}, next)
		}
	}
}

func (m *modelMember) finishAtFloor() {
	if m.phase == PhaseBelowFloor && !m.log.isBefore(m.floor) {
		m.becomeTrusted()
	}
}

func (m *model) getReportedLog(member *modelMember) modelPosition {
	if member.isLearner() && m.defect != reportLeavingLog {
		return modelPosition{}
	}
	return member.log
}

func (m *model) visitRecoverySteps(s, next *modelState, i int, visit modelVisitor) {
	current, changed := &s.members[i], &next.members[i]
	if current.phase == PhaseTrusted {
		return
	}
	if m.maxCollectors > 0 && current.reporters == 0 && m.countMembers(s, func(other *modelMember) bool { return other.reporters != 0 }) >= m.maxCollectors {
		return
	}
	for j := range m.memberCount {
		other := &s.members[j]
		if j != i && current.reporters&(1<<j) == 0 && (!s.hasUnsyncedEntries(other) || m.defect == reportOnlySyncedEntries) {
			*next = *s
			changed.reporters |= 1 << j
			changed.reportedTerm, changed.reportedLog = max(current.reportedTerm, other.term), findLaterPosition(current.reportedLog, m.getReportedLog(other))
			visit(modelStep{"hear the member at index", i, 0, uint8(j)}, next)
			if i != 0 && changed.reporters&1 == 0 && (m.mayReportRemoval(s, other) || m.mayReportRemoval(s, current)) {
				changed.reporters |= 1
				visit(modelStep{stepSkipRemoved, i, 0, 0}, next)
			}
		}
	}
	if count := bits.OnesCount8(current.reporters) + 1; count == m.memberCount || m.defect == hearOnlyMajority && m.isMajority(count) {
		*next = *s
		changed.clearReports()
		// Below the floor, a later set of reports can lower it.
		if floor := findLaterPosition(current.reportedLog, m.getReportedLog(current)); m.defect != skipLogFloor &&
			(current.phase == PhaseUntrusted || floor.isBefore(current.floor)) {
			changed.floor = floor
		}
		if current.phase == PhaseUntrusted && m.defect != skipAbstention {
			changed.advanceTerm(current.reportedTerm)
			if changed.vote == 0 {
				changed.vote = modelAbstention
			}
		}
		changed.phase, changed.lengthsAtRestart = PhaseBelowFloor, [modelMaxTerm + 1]uint8{}
		step := modelStep{stepAdoptFloor, i, changed.floor.term, changed.floor.index}
		changed.finishAtFloor()
		visit(step, next)
	}
}

// visitRestarts restarts member i without evidence. One with evidence matters only for a leader.
func (m *model) visitRestarts(s, next *modelState, i int, visit modelVisitor) {
	if s.restartCount >= m.maxRestarts {
		return
	}
	current, changed := &s.members[i], &next.members[i]
	*next = *s
	next.restartCount++
	m.restartMember(next, i)
	visit(modelStep{action: "reboot", member: i}, next)
	if !current.hasLostData && m.countMembers(s, func(other *modelMember) bool { return other.hasLostData }) >= (m.memberCount-1)/2 {
		return
	}
	// The old copy has any earlier term, no vote, and any log that a leader up to that term has sent.
	changed.hasLostData, changed.vote, changed.knowsChange = true, 0, false
	for term := range current.term + 1 {
		for logTerm := range term + 1 {
			for index := s.terms[logTerm].inherited.index + min(logTerm, 1); index <= s.terms[logTerm].length; index++ {
				changed.term, changed.log = term, modelPosition{term: logTerm, index: index}
				visit(modelStep{"roll back", i, term, index}, next)
			}
		}
	}
}

// abortRounds discards each set of reports that still lacks member i, which has restarted.
func (m *model) abortRounds(s *modelState, i int) {
	for j := 0; j < m.memberCount && m.defect != hearOnlyOnce; j++ {
		if s.members[j].reporters&(1<<i) == 0 {
			s.members[j].clearReports()
		}
	}
}

func (m *model) restartMember(s *modelState, i int) {
	m.abortRounds(s, i)
	restarted := &s.members[i]
	restarted.voters, restarted.isLeader, restarted.floor = 0, false, modelPosition{}
	restarted.clearReports()
	// Only the affected member waits for its disk before it acts on the change.
	restarted.knowsChange = restarted.knowsChange && restarted.change != 0
	if m.defect != trustOldDisk {
		restarted.phase = PhaseUntrusted
		for term := range s.terms {
			restarted.lengthsAtRestart[term] = s.terms[term].length
		}
	}
}
