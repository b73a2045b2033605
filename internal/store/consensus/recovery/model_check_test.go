// The checker has no concurrency, and the race detector only slows it down.
//go:build !race

package recovery

import (
	"cmp"
	"fmt"
	"math/bits"
	"os"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

const (
	violationTwoLeaders  = "a term has two leaders"
	violationLostEntry   = "a later leader lacks a committed entry"
	violationHeartbeat   = "a heartbeat commits an entry that the follower lacks"
	violationNoCandidate = "no member can win an election although all of them run"
	violationStaleRead   = "a member can confirm the read index of a leader older than an entry that it committed"

	stepRecoverByNonce = "recover by the nonce"
	stepAdoptFloor     = "adopt the floor"
	stepLearnChange    = "learn of the change"
	stepSkipRemoved    = "skip the report of the removed member"
)

// hasCandidate reports whether a member reaches the floor of all reports, and then gets a quorum of votes.
func (m *model) hasCandidate(s *modelState) bool {
	members := s.members[:m.memberCount]
	var floor modelPosition
	hasCommitHint := false
	for i := range members {
		floor = findLaterPosition(floor, m.getReportedLog(&members[i]))
		hasCommitHint = hasCommitHint || members[i].knowsChange && m.defect != skipCommitHint
	}
	return slices.ContainsFunc(members, func(candidate modelMember) bool {
		if candidate.isLearner() || candidate.log.isBefore(floor) {
			return false
		}
		candidate.knowsChange = candidate.knowsChange || hasCommitHint
		return m.isQuorum(s, &candidate, func(j int) bool { return !candidate.log.isBefore(members[j].log) })
	})
}

// listViolations returns the properties that s violates.
func (m *model) listViolations(s *modelState) (violations []string) {
	if !m.hasCandidate(s) {
		violations = append(violations, violationNoCandidate)
	}
	for term := uint8(1); term <= m.maxTerm; term++ {
		committed := modelPosition{term: term, index: s.terms[term].commitIndex}
		for _, later := range s.terms[term+1:] {
			if committed.index > 0 && later.hasLeader && !s.containsEntry(later.inherited, committed) {
				violations = append(violations, violationLostEntry)
			}
		}
		for i := range m.memberCount {
			follower := &s.members[i]
			if follower.phase != PhaseTrusted || follower.term > term || !s.terms[term].hasLeader {
				continue
			}
			heartbeatIndex := min(follower.acknowledged[term], s.getKnownCommitIndex(term))
			if !s.containsEntry(follower.log, s.getPosition(modelPosition{term: term}, heartbeatIndex)) {
				violations = append(violations, violationHeartbeat)
			}
			if committed.index > 0 && follower.acknowledged[term] >= committed.index && follower.term < term {
				violations = append(violations, violationStaleRead)
			}
		}
	}
	return violations
}

// modelChecker searches depth first. It stores a 64-bit hash of each state.
type modelChecker struct {
	model
	// target, if set, is the only violation that ends the search.
	target       string
	visited      map[uint64]struct{}
	path         []modelStep
	violation    string
	actionCounts map[string]int
}

// computeHash gives most states that differ only in the numbering of members the same hash.
func (c *modelChecker) computeHash(s *modelState) uint64 {
	var keys [modelMaxMembers]uint64
	order := []int{0, 1, 2, 3, 4}[:c.memberCount]
	for i := range order {
		anonymous := s.members[i]
		anonymous.mapSets(func(set uint8) uint8 { return uint8(bits.OnesCount8(set)) | set&modelAbstention | set>>i&1<<6 })
		keys[i] = hashMemory(&anonymous)
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(keys[a], keys[b]) })
	renumbered := *s
	for i, original := range order {
		renumbered.members[i] = s.members[original]
		renumbered.members[i].mapSets(func(set uint8) uint8 {
			result := set & modelAbstention
			for j := 0; set != 0 && j < len(order); j++ {
				result |= set >> order[j] & 1 << j
			}
			return result
		})
	}
	return hashMemory(&renumbered)
}

// hashMemory hashes a value that consists of single bytes, and so has no padding.
func hashMemory[T any](value *T) uint64 {
	return xxh3.Hash(unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value)))
}

func (m *modelMember) mapSets(convert func(set uint8) uint8) {
	m.vote, m.voters, m.reporters = convert(m.vote), convert(m.voters), convert(m.reporters)
}

// visitState takes a nil state from a step that is itself a violation.
func (c *modelChecker) visitState(step modelStep, s *modelState) {
	if c.violation != "" {
		return
	}
	c.actionCounts[step.action]++
	violations := []string{step.action}
	if s != nil {
		hash := c.computeHash(s)
		if _, isVisited := c.visited[hash]; isVisited {
			return
		}
		c.visited[hash] = struct{}{}
		violations = c.listViolations(s)
	}
	c.path = append(c.path, step)
	if i := slices.IndexFunc(violations, func(violation string) bool { return c.target == "" || violation == c.target }); i >= 0 {
		c.violation = violations[i]
	} else if s != nil {
		c.visitSuccessors(s, c.visitState)
	}
	if c.violation == "" {
		c.path = c.path[:len(c.path)-1]
	}
}

func (c *modelChecker) formatPath() string {
	var lines strings.Builder
	for _, step := range c.path {
		fmt.Fprintf(&lines, "member %d: %s (term=%d index=%d)\n", step.member, step.action, step.term, step.index)
	}
	return lines.String()
}

func checkModel(bounds model, target string) *modelChecker {
	c := &modelChecker{model: bounds, target: target, visited: map[uint64]struct{}{}, actionCounts: map[string]int{}}
	initial := &modelState{}
	initial.members[0].change = bounds.change
	c.visitSuccessors(initial, c.visitState)
	return c
}

// parseBounds reads members,terms,entries,restarts,collectors, and optionally ",promotion=INDEX" or ",removal=INDEX".
func parseBounds(t *testing.T, text string) (bounds model) {
	_, err := fmt.Sscanf(text, "%d,%d,%d,%d,%d", &bounds.memberCount, &bounds.maxTerm, &bounds.maxEntries, &bounds.maxRestarts, &bounds.maxCollectors)
	require.NoError(t, err)
	require.LessOrEqual(t, bounds.memberCount, modelMaxMembers)
	require.LessOrEqual(t, int(bounds.maxTerm), modelMaxTerm)
	for separator, change := range map[string]modelChange{",promotion=": changePromotion, ",removal=": changeDemotion} {
		if _, index, isFound := strings.Cut(text, separator); isFound {
			bounds.change = change
			_, err = fmt.Sscan(index, &bounds.changeIndex)
			require.NoError(t, err)
		}
	}
	return bounds
}

const defaultModelBounds = "3,2,1,1,0 3,1,1,2,0 3,1,2,1,0,promotion=1 3,1,2,1,1,removal=1 2,2,2,1,0,removal=1"

// TestModelRestartRuleIsSafe explores every state within the bounds. FRESHPATH_MODEL_BOUNDS replaces them.
func TestModelRestartRuleIsSafe(t *testing.T) {
	for _, text := range strings.Fields(cmp.Or(os.Getenv("FRESHPATH_MODEL_BOUNDS"), defaultModelBounds)) {
		t.Run(text, func(t *testing.T) {
			t.Parallel()
			bounds := parseBounds(t, text)
			checker := checkModel(bounds, "")
			t.Logf("state_count=%d", len(checker.visited))
			require.Empty(t, checker.violation, checker.formatPath())
			for _, action := range []string{"commit", "reboot every member", stepAdoptFloor} {
				require.Positive(t, checker.actionCounts[action], "action=%q never happened", action)
			}
			for action, isExpected := range map[string]bool{
				"roll back": bounds.memberCount > 2, stepRecoverByNonce: bounds.memberCount > 2,
				stepLearnChange: bounds.change != 0, stepSkipRemoved: bounds.change == changeDemotion && bounds.memberCount > 2 && bounds.maxEntries > bounds.changeIndex,
			} {
				require.True(t, !isExpected || checker.actionCounts[action] > 0, "action=%q never happened", action)
			}
		})
	}
}

func TestModelFindsEachDefect(t *testing.T) {
	for _, test := range []struct {
		name     string
		defect   modelDefect
		expected string
	}{
		{"plain Raft loses an entry", trustOldDisk, violationLostEntry},
		{"plain Raft commits past the log", trustOldDisk, violationHeartbeat},
		{"plain Raft votes twice", trustOldDisk, violationTwoLeaders},
		{"plain Raft confirms a stale read", trustOldDisk, violationStaleRead},
		{"catching up is not enough", catchUpThenVote, violationLostEntry},
		{"the nonce needs a majority without the member", countUntrustedAcknowledgements, violationLostEntry},
		{"the member must abstain", skipAbstention, violationTwoLeaders},
		{"votes need the log floor", skipLogFloor, violationLostEntry},
		{"a majority of reports is not enough", hearOnlyMajority, violationLostEntry},
		{"reports must include unsynced entries", reportOnlySyncedEntries, violationLostEntry},
		{"reports need a second round", hearOnlyOnce, violationLostEntry},
		{"a learner must know of its promotion before it counts", acknowledgeAsLearner, violationLostEntry},
		{"a leaving member must not count", acknowledgeWhileLeaving, violationLostEntry},
		{"the log of a leaving member must not raise the floor", reportLeavingLog, violationNoCandidate},
		{"a removal needs two steps", removeInOneStep, violationTwoLeaders},
		{"a candidate must learn that a removal is committed", skipCommitHint, violationNoCandidate},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			bounds := parseBounds(t, cmp.Or(map[modelDefect]string{
				acknowledgeAsLearner: "3,2,2,1,1,promotion=1", skipCommitHint: "2,1,2,0,0,removal=1", reportLeavingLog: "3,1,2,0,0,removal=1",
				acknowledgeWhileLeaving: "3,2,1,1,1,removal=1", removeInOneStep: "3,2,1,1,1,removal=1",
			}[test.defect], "3,2,1,1,0"))
			bounds.defect = test.defect
			checker := checkModel(bounds, test.expected)
			require.Equal(t, test.expected, checker.violation)
			t.Log("\n" + checker.formatPath())
		})
	}
}
