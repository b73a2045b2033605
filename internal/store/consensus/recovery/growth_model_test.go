// The checker has no concurrency, and the race detector only slows it down.
//go:build !race

package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
)

// This file models what model_test.go leaves out: the growth from one member to three, declarations, epochs and a
// subscriber. In return, an election with its commit is one step, and so is a round of reports, for which it
// runs a Machine. Running nodes reach each other. The operator calls Initialize and Resume when they are true.

const (
	growthMemberCount = 3
	maxGrowthWrites   = 2
	maxGrowthFaults   = 3

	violationSecondCluster = "a second cluster starts"
	violationWrongRows     = "a subscriber at the source's index has other rows"
	violationLostHistory   = "a member with another history counts toward a commit"
	violationNoMajority    = "a promotion leaves no working majority"

	stepInit           = "initialize"
	stepResume         = "resume"
	stepWithholdInit   = "leave an emptied member waiting"
	stepWithholdResume = "leave an old disk waiting"
	stepAcceptLoss     = "accept a loss"
	stepDiscard        = "set the history aside"
	stepReset          = "reset the subscriber"
)

// growthLog has one byte for each committed entry: entryBootstrap, entryPromotion, a digit that starts that
// epoch, or a capital letter that identifies a write.
type growthLog string

const (
	entryBootstrap = "b"
	entryPromotion = "p"
)

func (l growthLog) countVoters() int {
	return min(len(l), 1) + strings.Count(string(l), entryPromotion)
}

func (l growthLog) isPrefixOf(other growthLog) bool {
	return strings.HasPrefix(string(other), string(l))
}

// findEpoch returns the last epoch and the number of entries before it.
func (l growthLog) findEpoch() (epoch uint8, start int) {
	if start = strings.LastIndexAny(string(l), "123456789"); start < 0 {
		return 0, 0
	}
	return l[start] - '0', start
}

func (l growthLog) getPosition() raftlog.Position {
	if epoch, _ := l.findEpoch(); epoch > 0 {
		return raftlog.Position{Term: firstEpochTerm + uint64(epoch)<<EpochShift, Index: uint64(len(l))}
	}
	return raftlog.Position{Term: uint64(min(len(l), 1)), Index: uint64(len(l))}
}

type growthMember struct {
	log growthLog
	// epoch is that of the member's term.
	epoch                          uint8
	isDown, isTrusted, hasLostData bool
}

type growthState struct {
	members [growthMemberCount]growthMember
	// committed is the log of the last commit, and subscriber the entries that a replica has applied.
	committed, subscriber growthLog
	// declaredLost is one more than the index of that member. mayLose lasts from an accepted loss to the next commit.
	declaredLost                       int
	mayLose                            bool
	writeCount, faultCount, epochCount uint8
	// isLossFinal keeps the declared member stopped. With one that the declaration has missed, it would be a majority.
	isLossFinal bool
}

type growthDefect int

const (
	// confirmEveryWait is a member that needs neither Initialize nor Resume, or an operator who always calls them.
	confirmEveryWait growthDefect = iota + 1
	// confirmWhileDialed is confirmEveryWait while a running node knows of the growth, which must be harmless.
	confirmWhileDialed
	// ignoreDialers is confirmWhileDialed without the check of the dialers.
	ignoreDialers
	growStandalone
	skipEpoch
	resumeAcrossEpoch
	skipHistoryCheck
	promoteSilentLearner
)

type growthChecker struct {
	defect growthDefect
	// targets, if any, end the search once all are found.
	targets []string
	visited map[growthState]bool
	path    []string
	// counterexamples holds the first path to each violation.
	counterexamples map[string]string
	actionCounts    map[string]int
}

func (c *growthChecker) reportViolation(violation string, s growthState) {
	if c.counterexamples[violation] == "" {
		c.counterexamples[violation] = fmt.Sprintf("%s\n%+v", strings.Join(c.path, "\n"), s)
	}
}

func (c *growthChecker) visitState(action string, member int, s growthState) {
	isComplete := len(c.targets) > 0 && !slices.ContainsFunc(c.targets, func(target string) bool { return c.counterexamples[target] == "" })
	if c.actionCounts[action]++; isComplete || c.visited[s] {
		return
	}
	c.visited[s], c.path = true, append(c.path, fmt.Sprintf("member %d: %s", member, action))
	for quorum := 1; quorum < 1<<growthMemberCount; quorum++ {
		c.visitCommits(s, quorum)
	}
	for i, m := range s.members {
		c.visitFaults(s, i)
		if !m.isDown {
			c.visitRecovery(s, i)
			c.visitSubscriber(s, i)
		}
	}
	c.path = c.path[:len(c.path)-1]
}

// visitCommits lets the member with the most recent log in quorum, a set of members, lead the others.
func (c *growthChecker) visitCommits(s growthState, quorum int) {
	var indexes []int
	var log growthLog
	var epoch uint8
	for i, m := range s.members {
		if quorum&(1<<i) == 0 {
			continue
		}
		if m.isDown || !m.isTrusted {
			return
		}
		if indexes, epoch = append(indexes, i), max(epoch, m.epoch); log.getPosition().IsBefore(m.log.getPosition()) {
			log = m.log
		}
	}
	voterCount := log.countVoters()
	if slices.Max(indexes) >= voterCount || len(indexes) <= voterCount/2 {
		return
	}
	if slices.ContainsFunc(indexes, func(i int) bool { return !s.members[i].log.isPrefixOf(log) }) {
		if c.defect == skipHistoryCheck {
			c.reportViolation(violationLostHistory, s)
		}
		return
	}
	if !s.committed.isPrefixOf(log) && !s.mayLose {
		c.reportViolation(violationLostEntry, s)
		return
	}
	if logEpoch, _ := log.findEpoch(); epoch > logEpoch {
		log += growthLog('0' + epoch)
	}
	commit := func(entry growthLog) growthState {
		next := s
		next.committed, next.mayLose = log+entry, s.mayLose && s.committed.isPrefixOf(log)
		for _, i := range indexes {
			next.members[i].log, next.members[i].epoch = next.committed, epoch
		}
		return next
	}
	c.visitFollowers(commit(""), indexes)
	if next := commit(growthLog('A' + s.writeCount)); s.writeCount < maxGrowthWrites {
		next.writeCount++
		c.visitState("commit a write", indexes[0], next)
	}
	if voterCount < growthMemberCount && s.members[voterCount].log == log {
		c.visitPromotion(commit(entryPromotion), voterCount, len(indexes))
	}
}

func (c *growthChecker) visitPromotion(s growthState, learner, workingCount int) {
	m := &s.members[learner]
	if m.isDown || !m.isTrusted && c.defect != promoteSilentLearner {
		return
	}
	if m.isTrusted {
		workingCount++
	}
	if workingCount <= s.committed.countVoters()/2 {
		c.reportViolation(violationNoMajority, s)
		return
	}
	m.log = s.committed
	c.visitState("promote", learner, s)
}

// visitFollowers lets each member outside the quorum follow its leader.
func (c *growthChecker) visitFollowers(s growthState, quorum []int) {
	c.visitState("elect", quorum[0], s)
	for i, m := range s.members {
		if m.isDown || slices.Contains(quorum, i) || i > s.committed.countVoters() {
			continue
		}
		next, epoch := s, max(m.epoch, s.members[quorum[0]].epoch)
		if !m.log.isPrefixOf(s.committed) {
			next.members[i] = growthMember{hasLostData: true}
			c.visitState(stepDiscard, i, next)
		} else if epoch == s.members[quorum[0]].epoch {
			next.members[i].log, next.members[i].epoch = s.committed, epoch
			c.visitState("copy the log", i, next)
			next.members[i].isTrusted, next.members[i].hasLostData = true, false
			c.visitState(stepRecoverByNonce, i, next)
		}
	}
}

func listGrowthNames(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(i))
	}
	return names
}

// countKnownMembers returns how many members are in the log or the topology file of member i.
func (s *growthState) countKnownMembers(i int) int { return max(i+1, s.members[i].log.countVoters()) }

// collectReports returns member i after the dial wait, with the reports of the members that it reaches.
func (c *growthChecker) collectReports(s growthState, i int) (*Machine, *View) {
	machine, _ := NewUntrusted(Config{Name: fmt.Sprint(i)}, nil, Disk{}, time.Time{})
	view := &View{Uptime: remoteDialWait, Links: map[string]Link{}}
	for j, other := range s.members {
		name, voterCount := fmt.Sprint(j), other.log.countVoters()
		status := LogStatus{
			Last: other.log.getPosition(), IsLearner: voterCount > 0 &&
				j >= voterCount, SourceNames: listGrowthNames(s.countKnownMembers(j)),
			Members: Members{Sequence: uint64(voterCount), Voters: listGrowthNames(voterCount),
				IsStandalone: c.defect == growStandalone},
		}
		if isDialer := i < s.countKnownMembers(j) && c.defect != ignoreDialers; j == i {
			view.LogStatus = status
		} else if !other.isDown && (j < s.countKnownMembers(i) || isDialer) {
			machine.reports[name] = Report{LogStatus: status, Generations: machine.generations,
				KnowsGenerations: other.isTrusted}
			view.Links[name] = LinkCompared
		}
	}
	if c.defect != ignoreDialers {
		view.ObservedNames = listGrowthNames(s.subscriber.countVoters())
	}
	if s.declaredLost > 0 {
		machine.lostNames = []string{fmt.Sprint(s.declaredLost - 1)}
	}
	return machine, view
}

// knowsGrowth reports whether a running node has a log or a position from after the last promotion.
func (s *growthState) knowsGrowth() bool {
	return s.subscriber.countVoters() >= s.committed.countVoters() ||
		slices.ContainsFunc(s.members[:], func(m growthMember) bool {
			return !m.isDown && m.log.countVoters() >= s.committed.countVoters()
		})
}

// confirmsByMistake reports whether a wait for the operator ends although the statement is false.
func (c *growthChecker) confirmsByMistake(s growthState) bool {
	return c.defect == confirmEveryWait || s.knowsGrowth() && (c.defect == confirmWhileDialed || c.defect == ignoreDialers)
}

// visitRecovery takes member i to the floor.
func (c *growthChecker) visitRecovery(s growthState, i int) {
	if s.members[i].isTrusted {
		return
	}
	machine, view := c.collectReports(s, i)
	effects, next := machine.StartPoll(view), s
	m := &next.members[i]
	switch machine.GetWait().State {
	case AwaitsInit:
		if s.committed == "" {
			m.log, next.committed = entryBootstrap, entryBootstrap
			c.visitState(stepInit, i, next)
		} else if c.actionCounts[stepWithholdInit]++; c.confirmsByMistake(s) {
			c.reportViolation(violationSecondCluster, s)
		}
	case AwaitsResume:
		if !m.hasLostData || c.confirmsByMistake(s) {
			effects, _ = machine.Resume(view)
			c.actionCounts[stepResume]++
		} else {
			c.actionCounts[stepWithholdResume]++
		}
	default:
	}
	holder := slices.IndexFunc(s.members[:], func(other growthMember) bool {
		return !other.isDown && other.log.getPosition() == machine.floor
	})
	if machine.GetPhase() != PhaseBelowFloor || !m.log.isPrefixOf(s.members[holder].log) {
		return
	}
	m.log, m.isTrusted, m.hasLostData = s.members[holder].log, true, false
	for j, other := range s.members {
		if _, hasReported := machine.reports[fmt.Sprint(j)]; hasReported {
			m.epoch = max(m.epoch, other.epoch)
		}
	}
	if effects.Declaration == nil {
		c.visitState(stepAdoptFloor, i, next)
	} else if s.epochCount < maxGrowthFaults {
		next.epochCount, next.mayLose = s.epochCount+1, true
		next.isLossFinal = s.isLossFinal || !s.knowsGrowth()
		if c.defect != skipEpoch {
			m.epoch = next.epochCount
		}
		c.visitState(stepAcceptLoss, i, next)
	}
}

// visitSubscriber lets the subscriber follow member i, if that confirms a watermark.
func (c *growthChecker) visitSubscriber(s growthState, i int) {
	log := s.members[i].log
	if !s.members[i].isTrusted || log != s.committed {
		return
	}
	epoch, start := log.findEpoch()
	action, next := "follow", s
	switch ownEpoch, _ := s.subscriber.findEpoch(); {
	case ownEpoch < epoch && c.defect == resumeAcrossEpoch:
		next.subscriber += log[min(start, len(s.subscriber)):]
	case ownEpoch < epoch:
		action, next.subscriber = stepReset, log
	case len(s.subscriber) <= len(log):
		next.subscriber += log[len(s.subscriber):]
	default:
		return
	}
	if next.subscriber != log {
		c.reportViolation(violationWrongRows, s)
		return
	}
	c.visitState(action, i, next)
}

// visitFaults lets one of three voters at a time lose data. The operator can declare one stopped member lost.
func (c *growthChecker) visitFaults(s growthState, i int) {
	next := s
	m, isGrown := &next.members[i], s.committed.countVoters() == growthMemberCount
	if s.isLossFinal && s.declaredLost == i+1 {
		return
	}
	if m.isDown {
		m.isDown = false
		c.visitState("start", i, next)
		if m.isDown = true; s.declaredLost == 0 && isGrown {
			next.declaredLost = i + 1
			c.visitState("declare lost", i, next)
		}
	}
	if s.faultCount >= maxGrowthFaults || s.committed == "" {
		return
	}
	next = s
	next.faultCount++
	m.isDown = true
	c.visitState("stop", i, next)
	m.isDown, m.isTrusted = false, false
	c.visitState("reboot", i, next)
	if !isGrown || slices.ContainsFunc(s.members[:], func(other growthMember) bool { return other.hasLostData }) {
		return
	}
	for length := range len(s.members[i].log) {
		m.log, m.hasLostData = s.members[i].log[:length], true
		m.epoch, _ = m.log.findEpoch()
		c.visitState("roll back", i, next)
	}
}

func checkGrowthModel(defect growthDefect, targets ...string) *growthChecker {
	c := &growthChecker{defect: defect, targets: targets, visited: map[growthState]bool{}, counterexamples: map[string]string{}, actionCounts: map[string]int{}}
	c.visitState("start empty", 0, growthState{})
	return c
}

func TestModelOfGrowthAndEpochsIsSafe(t *testing.T) {
	checker := checkGrowthModel(confirmWhileDialed)
	t.Logf("state_count=%d", len(checker.visited))
	for violation, path := range checker.counterexamples {
		t.Errorf("%s:\n%s", violation, path)
	}
	for _, action := range []string{
		"promote", "roll back", stepAdoptFloor, stepRecoverByNonce, stepAcceptLoss, stepDiscard, stepReset,
		stepInit, stepResume, stepWithholdInit, stepWithholdResume,
	} {
		require.Positive(t, checker.actionCounts[action], "action=%q never happened", action)
	}
}

func TestModelOfGrowthAndEpochsFindsEachDefect(t *testing.T) {
	for name, test := range map[string]struct {
		defect   growthDefect
		expected []string
	}{
		"a member's own disk does not certify its membership": {ignoreDialers, []string{violationLostEntry, violationSecondCluster}},
		"empty and small sources need the operator": {confirmEveryWait,
			[]string{violationLostEntry, violationSecondCluster}},
		"a standalone source must not grow":                  {growStandalone, []string{violationLostEntry}},
		"a declaration needs an epoch":                       {skipEpoch, []string{violationWrongRows}},
		"a jump of the index is not enough":                  {resumeAcrossEpoch, []string{violationWrongRows}},
		"a returning member must compare its history":        {skipHistoryCheck, []string{violationLostHistory}},
		"silence does not show that a learner has recovered": {promoteSilentLearner, []string{violationNoMajority}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checker := checkGrowthModel(test.defect, test.expected...)
			for _, violation := range test.expected {
				require.NotEmpty(t, checker.counterexamples[violation], violation)
			}
		})
	}
}
