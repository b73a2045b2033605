package consensus

import (
	"math"
	"net"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// This file passes a member's events to its recovery.Machine, and performs the effects.

const pollIntervalTicks = 4

// reportOrigin is the lane and the process from which a member's last report has come.
type reportOrigin struct {
	lane        *wire.Conn
	incarnation uint64
}

func (n *Node) buildRecoveryConfig() recovery.Config {
	host, _, _ := net.SplitHostPort(n.env.Self.NodeAddress)
	isOnLoopback := host == "localhost" || net.ParseIP(host).IsLoopback()
	return recovery.Config{
		Name: n.env.Self.Name, Incarnation: n.incarnation, IsOnLoopback: isOnLoopback,
		ProcessStartedAt: n.env.ProcessStartedAt,
	}
}

// buildLogStatus includes the entries that a leader has sent but not yet synced, because a recovering member may have
// acknowledged them. It bounds the commit index only if observedPosition is beyond the state.
func (n *Node) buildLogStatus(observedPosition freshness.CommitIndex) recovery.LogStatus {
	n.processReady()
	maxPosition := freshness.MaxCommitIndex
	if observedPosition > n.applier.machine.BoundCommitIndex(nil) {
		maxPosition = n.boundCommitIndex()
	}
	// A leader steps down only when it applies its demotion, and can commit its log until then.
	isLeader := n.raft.BasicStatus().RaftState == raft.StateLeader
	return recovery.LogStatus{
		ClusterID: n.env.Endpoint.GetClusterID(), Term: n.writes.hardState.Term, Last: n.writes.last,
		Applied: n.applier.getPosition(), MaxPosition: maxPosition, ObservedPosition: n.getObservations().position,
		IsReplaying: n.isReplaying(), HistoryConflict: n.describeHistoryConflict(),
		IsCounted: n.recovery.GetPhase() == recovery.PhaseTrusted && n.learner.maxCountedIndex == math.MaxUint64,
		IsLeader:  isLeader, IsLearner: n.learner.isLearner && !isLeader, Members: n.membership.describeMembers(),
		SourceNames: listSourceNames(n.env.Topology.Load()), ClusterDialerNames: n.listClusterDialerNames(),
		WallSeconds: n.env.Clock.ReadWallTime().Unix(),
	}
}

func (n *Node) isReplaying() bool { return n.applier.getPosition().Index < n.startCommitIndex }

func (n *Node) buildView() *recovery.View {
	n.processReady() // It can adopt the cluster ID, which selects the observations.
	observed := n.getObservations()
	view := &recovery.View{
		Uptime: time.Duration(n.tickCount) * tickInterval, WallTime: n.env.Clock.ReadWallTime(),
		LogStatus: n.buildLogStatus(observed.position), StoredMembers: n.learner.membership.describeMembers(),
		ObserverName: observed.positionName, LineageConflict: n.describeConflict(observed),
		ObservedNames: n.listObservedNames(), Links: map[string]recovery.Link{},
	}
	view.ObservedReplicaCount, view.SilentReplicaNames = n.summarizeReplicas()
	for name, origin := range n.transport.reportOrigins {
		switch {
		case !n.transport.isCurrent(origin.lane):
		case n.sharesHistory(computeMemberID(name), origin.incarnation):
			view.Links[name] = recovery.LinkCompared
		default:
			view.Links[name] = recovery.LinkUncompared
		}
	}
	return view
}

func (n *Node) performEffects(effects recovery.Effects) {
	n.env.Revocations.RevokedPosition.Store(uint64(n.recovery.GetRevokedPosition()))
	if effects.RestartCause != "" {
		n.requireRestart(lossMarkerName, "%s", effects.RestartCause)
		return
	}
	if effects.Generations != nil {
		n.writes.pending.generations, n.writes.pending.needsSync = effects.Generations, true
	}
	if effects.Poll != nil {
		n.transport.broadcastPoll(*effects.Poll)
	}
	if effects.StartsCluster {
		n.env.Server.IsJoining.Store(true)
	}
	if err := n.adoptClusterID(&membership{ClusterID: effects.ClusterID}); err != nil {
		n.stop(err)
		return
	}
	if effects.Declaration != nil {
		n.env.Logger.Warn("accepting a possible loss; commit indexes will jump, and the other roles will reset",
			"epoch", effects.Declaration.Epoch)
		n.mergeDeclarations(*effects.Declaration)
		n.broadcastHistoryQuery()
	}
	if effects.AbstentionTerm != 0 {
		n.abstainThrough(effects.AbstentionTerm)
	}
	n.writes.pending.needsSync = n.writes.pending.needsSync || effects.NeedsSync
}

func (n *Node) tickRecovery() {
	switch phase, isDue := n.recovery.GetPhase(), n.tickCount%pollIntervalTicks == 0; {
	case phase == recovery.PhaseCheckingEvidence, isDue && phase != recovery.PhaseTrusted:
		n.performEffects(n.recovery.StartPoll(n.buildView()))
		if n.recovery.GetWait().State == recovery.AwaitsReplicas {
			n.surveyReplicas()
		}
	case isDue && n.membership.countVoters() == 1:
		if err := n.evidence.SaveRunningTime(n.env.Clock.ReadWallTime()); err != nil {
			n.stop(err)
		}
	}
}

// recordRecoveryProgress must follow processReady.
func (n *Node) recordRecoveryProgress() {
	phase := n.recovery.GetPhase()
	if phase.HasEvidence() {
		return
	}
	n.performEffects(n.recovery.RecordProgress(recovery.Progress{
		Synced: n.log.GetLastPosition(), Voters: n.membership.listNames(false), HistoryConflict: n.describeHistoryConflict(),
	}))
	if n.recovery.GetPhase() == recovery.PhaseTrusted {
		n.env.Logger.Info("raft member has recovered", "last_index", n.writes.last.Index)
		if phase == recovery.PhaseBelowFloor && n.raft.BasicStatus().Lead == raft.None {
			n.scheduleFirstCampaign()
		}
	}
}

// answerPoll reports this member's state once that is durable.
func (n *Node) answerPoll(name string, request recovery.Poll) {
	peer, pending := computeMemberID(name), &n.writes.pending
	if n.performEffects(n.recovery.ReceivePoll(name, request)); !request.HasEvidence {
		n.proposeRestartNonce(peer, request.Incarnation)
	}
	if !n.writes.isBusy || len(pending.callbacks) < eventQueueLength {
		answer := n.recovery.BuildReport(request, n.buildLogStatus(request.ObservedPosition))
		pending.callbacks = append(pending.callbacks, func() { n.transport.sendJSON(peer, kindReport, answer) })
	}
}

func (n *Node) receiveReport(lane *wire.Conn, answer recovery.Report) {
	if n.recovery.ExpectsReport(&answer) {
		n.transport.reportOrigins[lane.Peer.Name] = reportOrigin{lane, answer.Incarnation}
		n.performEffects(n.recovery.ReceiveReport(lane.Peer.Name, answer, n.buildView()))
	}
}

// Resume is recovery.Machine.Resume.
func (n *Node) Resume() error {
	return n.callLoop(func() error {
		effects, err := n.recovery.Resume(n.buildView())
		if n.performEffects(effects); err == nil {
			n.env.Logger.Info("the operator has confirmed the data directory", "last_index", n.writes.last.Index)
		}
		return err
	})
}

// DeclareLost is recovery.Machine.DeclareLost.
func (n *Node) DeclareLost(name string) error {
	return n.callLoop(func() error {
		effects, err := n.recovery.DeclareLost(name, n.buildView())
		if err == nil && !n.recovery.GetPhase().HasEvidence() {
			n.env.Logger.Warn("the operator declared a member's data lost", "member", name)
		}
		n.performEffects(effects)
		return err
	})
}
