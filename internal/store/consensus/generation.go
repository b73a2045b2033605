package consensus

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// generation numbers the recoveries of one member. Evidence on a host that the member has left still matches
// the data directory there. But the member has recovered on its next host, and a recovery ends only once
// enough members to intersect every quorum have stored its generation. Those refute an earlier one (evidenceCheck).
type generation struct {
	Number uint64 `json:"number"`
	// Incarnation is that of the process that recovered.
	Incarnation uint64 `json:"incarnation"`
}

// generationTable holds the latest known generation of each member name. It is immutable.
type generationTable map[string]generation

// loadGenerations takes an absent or damaged file as empty. The member then has generation zero, so the
// others make it recover, which fills the table again.
func (n *Node) loadGenerations() error { return loadDataFile(n, generationsFileName, &n.generations) }

// loadDataFile decodes the JSON file called name. It leaves value unchanged if that is absent or damaged.
func loadDataFile[T any](n *Node, name string, value *T) error {
	file, err := n.env.FileSystem.Open(n.getDataPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	var decoded T
	if json.Unmarshal(content, &decoded) == nil {
		*value = decoded
	}
	return errors.Join(err, file.Close())
}

func (n *Node) saveGenerations(table generationTable) error {
	return atomicfile.WriteJSON(n.env.FileSystem, n.getDataPath(generationsFileName), table)
}

// recordGeneration makes a later generation durable before the next batch is released.
func (n *Node) recordGeneration(name string, latest generation) {
	if latest.Number > n.generations[name].Number {
		table := generationTable{}
		maps.Copy(table, n.generations)
		table[name] = latest
		n.generations, n.writes.pending.generations, n.writes.pending.needsSync = table, table, true
	}
}

func (n *Node) getOwnGeneration() generation { return n.generations[n.env.Self.Name] }

// startGenerationAfter follows the wall clock, so that the number also exceeds those that only an absent member
// has stored. A lower one would cost another recovery.
func (n *Node) startGenerationAfter(previous generation) {
	number := max(previous.Number+1, uint64(max(0, n.env.Clock.ReadWallTime().UnixMilli())))
	n.recordGeneration(n.env.Self.Name, generation{Number: number, Incarnation: n.incarnation})
}

// mergeGenerations takes the table of a report, and outbids an earlier process of this member.
func (n *Node) mergeGenerations(reported generationTable) {
	for name, latest := range reported {
		if name != n.env.Self.Name {
			n.recordGeneration(name, latest)
		} else if latest != n.getOwnGeneration() && latest.Number >= n.getOwnGeneration().Number {
			n.startGenerationAfter(latest)
		}
	}
}

func (n *Node) confirmsGeneration(answer report) bool {
	return answer.Generations[n.env.Self.Name] == n.getOwnGeneration()
}

// listUnconfirmedVoters returns those that have not stored this member's generation, or nil once every
// quorum with this member has one that has.
func (n *Node) listUnconfirmedVoters() []string {
	others := slices.DeleteFunc(n.membership.listNames(false), func(name string) bool { return name == n.env.Self.Name })
	otherCount := len(others)
	unconfirmed := slices.DeleteFunc(others, func(name string) bool { return n.confirmsGeneration(n.recovery.reports[name]) })
	if otherCount-len(unconfirmed) >= min(n.membership.countVoters()/2+1, otherCount) {
		return nil
	}
	return unconfirmed
}

// evidenceCheck keeps a member that has started on evidence out of raft, until enough voters for a quorum
// with it have reported no later generation of it. It is nil afterwards, and for any other start.
type evidenceCheck struct {
	reports map[string]report
	// mayHaveMoved says that the member was down for longer than a sole voter waits on another host before it commits.
	mayHaveMoved bool
}

func (n *Node) newEvidenceCheck(evidence raftlog.Evidence) *evidenceCheck {
	downtime := n.env.Clock.ReadWallTime().Sub(time.UnixMilli(int64(evidence.RunningAtMilliseconds)))
	return &evidenceCheck{reports: map[string]report{}, mayHaveMoved: downtime < 0 || downtime >= time.Duration(n.computeDialWaitTicks(1))*tickInterval}
}

func (n *Node) tickEvidenceCheck() {
	if n.evidenceCheck == nil && n.recovery.phase == phaseTrusted && n.membership.countVoters() == 1 && n.tickCount%pollIntervalTicks == 0 {
		if err := n.evidence.SaveRunningTime(n.env.Clock.ReadWallTime()); err != nil {
			n.stop(err)
		}
	}
	if n.evidenceCheck != nil {
		n.transport.broadcastPoll(poll{Incarnation: n.incarnation, HasEvidence: true})
		// The membership that raft uses is behind until the log has been applied again.
		stored := n.learner.membership
		n.checkEvidence(n.env.Self.Name, report{Last: n.writes.last, MembershipSequence: stored.Sequence, Voters: stored.listNames(false)})
	}
}

func (n *Node) checkEvidence(name string, answer report) {
	own, reports := n.getOwnGeneration().Number, n.evidenceCheck.reports
	if latest := answer.Generations[n.env.Self.Name].Number; latest > own {
		n.requireRestart(lossMarkerName, "its data directory is of generation=%d, but member=%s has seen it recover in generation=%d", own, name, latest)
		return
	}
	reports[name] = answer
	voters := summarizeReports(reports).newest.Voters
	others := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return name == n.env.Self.Name })
	requiredCount := (len(others) + 1) / 2
	// The source can have grown since, or the member have committed elsewhere, which only a dialer reveals.
	if len(others) == 0 && n.evidenceCheck.mayHaveMoved && n.tickCount < loopbackDialWaitTicks {
		return
	}
	if observed := n.getObservations(); len(others) == 0 && observed.position > n.boundCommitIndex() {
		n.requireRestart(lossMarkerName, "node=%s has commit_index=%d, which is beyond its log", observed.positionName, observed.position)
		return
	}
	if len(others) == 0 && n.evidenceCheck.mayHaveMoved && !n.learner.membership.IsStandalone && !n.recovery.isConfirmed {
		n.recovery.state, n.recovery.waitingFor = recovery.AwaitsResume, waitingForResume
		return
	}
	n.recovery.state, n.recovery.waitingFor = "", ""
	// An untrusted member can have lost its table.
	if len(slices.DeleteFunc(others, func(name string) bool { return !reports[name].KnowsGenerations })) >= requiredCount {
		n.evidenceCheck = nil
	}
}
