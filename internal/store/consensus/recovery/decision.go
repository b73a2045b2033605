package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	// BootstrapIndex is that of the entry with which a cluster starts.
	BootstrapIndex = 1
	// MaxMinorityVoterCount is the largest number of voters that is a minority of five.
	MaxMinorityVoterCount = 2
)

// lossKind is what the operator must accept before a floor holds.
type lossKind uint8

const (
	// lossNone says that no committed entry is beyond the floor, and no forgotten vote beyond the term.
	lossNone lossKind = iota
	// lossOfBranch says that only the commits of a branch are known to be lost.
	lossOfBranch
	// lossOfEntries says that a member is absent, or that the most recent log lacks a committed entry.
	lossOfEntries
)

// round is the reports that count at one instant, with what the member itself knows.
type round struct {
	reportSummary
	view    *View
	ownName string
	// reports includes that of ownName.
	reports map[string]Report
	// absentNames are the known members without a report, in ascending order.
	absentNames []string
}

func newRound(ownName string, reports map[string]Report, view *View) *round {
	r := &round{reportSummary: summarizeReports(reports), view: view, ownName: ownName, reports: reports}
	names := slices.Concat(view.SourceNames, r.members.Voters, r.members.Learners, view.ObservedNames)
	if r.isEmpty() {
		for _, answer := range reports {
			names = append(names, answer.ClusterDialerNames...)
		}
	}
	slices.Sort(names)
	r.absentNames = slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		_, hasReported := reports[name]
		return hasReported
	})
	return r
}

// countVoters includes those that a new cluster would have.
func (r *round) countVoters() int { return cmp.Or(len(r.members.Voters), len(r.view.SourceNames)) }

func (r *round) selectVoters(isSelected func(Report) bool) []string {
	return slices.DeleteFunc(slices.Clone(r.members.Voters), func(name string) bool {
		return !isSelected(r.reports[name])
	})
}

// hasWorkingQuorum reports whether the other members can commit the restart nonce.
func (r *round) hasWorkingQuorum() bool {
	countedNames := r.selectVoters(func(answer Report) bool { return answer.IsCounted })
	return r.hasLeader && len(countedNames) > len(r.members.Voters)/2
}

// findLoss also returns the cause of a loss that the reports show, or "".
func (r *round) findLoss() (_ lossKind, cause string) {
	incompleteNames := r.selectVoters(func(answer Report) bool { return answer.HasLostData })
	switch {
	case r.committed.isAfter(newEpochIndex(r.floor)):
		return lossOfEntries, fmt.Sprintf("index=%d was committed, but the most recent log ends at index=%d",
			r.committed.Index, r.floor.Index)
	case r.view.ObservedPosition > r.maxPosition:
		return lossOfEntries, fmt.Sprintf("node=%s has commit_index=%d, but no log reaches beyond commit_index=%d",
			r.view.ObserverName, r.view.ObservedPosition, r.maxPosition)
	case r.view.LineageConflict != "":
		return lossOfEntries, r.view.LineageConflict
	case len(incompleteNames) > len(r.members.Voters)/2 && r.floor.Index > BootstrapIndex:
		return lossOfEntries, fmt.Sprintf("members=%s, a majority, have lost data", strings.Join(incompleteNames, ","))
	case len(r.absentNames) > 0:
		return lossOfEntries, ""
	case r.hasBranched:
		return lossOfBranch, "a member has stopped for another history, and the logs can lack its commits " +
			"or those of a node that has not connected yet"
	}
	return lossNone, ""
}

// mayPredateGrowth reports whether old disks on a minority of a later membership would give the same reports.
func (r *round) mayPredateGrowth() bool {
	currentNames := r.selectVoters(func(answer Report) bool {
		return answer.IsConfirmed || answer.KnowsGenerations && !answer.IsLearner
	})
	return r.countVoters() <= MaxMinorityVoterCount && !r.members.IsStandalone && len(currentNames) == 0
}

// mayPredateReplicas reports whether a majority of the voters can be on old disks, with the later commits only on
// replicas that have yet to answer. One or two voters are covered by mayPredateGrowth, or have been made standalone.
func (r *round) mayPredateReplicas() bool {
	currentNames := r.selectVoters(func(answer Report) bool { return answer.KnowsGenerations })
	return r.countVoters() > MaxMinorityVoterCount && r.floor.Index > BootstrapIndex && len(currentNames) <= r.countVoters()/2 &&
		(len(r.view.SilentReplicaNames) > r.view.ObservedReplicaCount || r.findComparedPosition() < r.view.ObservedPosition)
}

// findComparedPosition returns the highest observed commit index that every log has been compared with. A report shows
// the loss only of a commit that was observed before its poll.
func (r *round) findComparedPosition() freshness.CommitIndex {
	position := r.view.ObservedPosition
	for name, answer := range r.reports {
		if name != r.ownName {
			position = min(position, answer.Poll.ObservedPosition)
		}
	}
	return position
}

// decide returns AwaitsFloor or AwaitsInit if the reports are sufficient. lostNames are those of Machine.DeclareLost.
func (r *round) decide(lostNames []string, isSecondCluster bool) Wait {
	missing := strings.Join(slices.DeleteFunc(slices.Clone(r.absentNames), func(name string) bool {
		return !r.isEmpty() && slices.Contains(lostNames, name)
	}), ",")
	isAccepted, isAppliedBeyondLogs := slices.Contains(lostNames, r.ownName), r.applied.isAfter(newEpochIndex(r.floor))
	switch loss, cause := r.findLoss(); {
	case isSecondCluster && !isAccepted:
		return newWait(AwaitsOneCluster, "one cluster: nodes of an earlier cluster list this member; "+
			"to keep this cluster and its writes, stop those nodes and run "+
			"`freshpath source declare-lost %s --accept-data-loss`; "+
			"to give up its writes and rejoin them, restart it on an empty data directory", r.ownName)
	// A learner's applied index can exceed the floor while a leader commits between two reports.
	case r.hasWorkingQuorum() && (isAppliedBeyondLogs || loss != lossNone):
		return nonceWait
	case r.historyConflict != "":
		return newWait(AwaitsOneHistory,
			"one history: %s; empty the data directory of each member whose history is to be given up", r.historyConflict)
	case missing != "" && r.isEmpty():
		return newWait(AwaitsReports,
			"reports from members=%s: a new cluster starts only when every member is empty, by `%s`",
			missing, AwaitsInit.GetCommand())
	case missing != "":
		return newWait(AwaitsReports,
			"reports from members=%s: start them, or run `freshpath source declare-lost` if they are gone for good", missing)
	case r.isEmpty():
		return r.decideBootstrap()
	case r.floor.Index == 0 || isAppliedBeyondLogs:
		return newWait(AwaitsRestoredDirectory,
			"a restored data directory: a member has applied_index=%d, but the most recent log ends at index=%d",
			findLaterIndex(r.applied, r.committed).Index, r.floor.Index)
	case cause != "" && !isAccepted:
		return newWait(AwaitsNewerDirectory,
			"a newer data directory: %s; run `freshpath source declare-lost %s` to accept the loss", cause, r.ownName)
	}
	return Wait{State: AwaitsFloor}
}

// decideBootstrap lets only the first member in name order start a cluster of empty members.
func (r *round) decideBootstrap() Wait {
	names := r.view.SourceNames
	if !slices.Contains(names, r.ownName) {
		return newWait(AwaitsTopology, "a topology that lists member=%s as a source", r.ownName)
	}
	for _, name := range names {
		if otherNames := r.reports[name].SourceNames; !slices.Equal(otherNames, names) {
			return newWait(AwaitsTopology, "equal topologies: member=%s lists sources=%v, expected %v", name, otherNames, names)
		}
	}
	if names[0] != r.ownName {
		return newWait(AwaitsFirstMember, "`%s`, after which member=%s starts the cluster", AwaitsInit.GetCommand(), names[0])
	}
	return initWait
}

// listExcludedNames returns the known members that are absent, no voters, or no voters by their own disks. An epoch
// gives up what only their logs hold.
func (r *round) listExcludedNames() []string {
	names := slices.Clone(r.absentNames)
	for name, answer := range r.reports {
		if answer.IsLearner || !slices.Contains(answer.Members.Voters, name) || !slices.Contains(r.members.Voters, name) {
			names = append(names, name)
		}
	}
	return names
}

// computeRevokedPosition returns Machine.GetRevokedPosition for a member in AwaitsNewerDirectory.
func (r *round) computeRevokedPosition() freshness.CommitIndex {
	if r.view.LineageConflict != "" {
		return freshness.MaxCommitIndex
	}
	if r.findComparedPosition() <= r.maxPosition {
		return 0
	}
	// These logs may never have been served. A subscriber beyond them has the later history, and keeps its watermark.
	return r.maxPosition
}
