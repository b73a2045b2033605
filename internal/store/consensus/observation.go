package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// foreignDialTicks is how long a foreignDial counts. It covers the next dial, also after one that has timed out.
	foreignDialTicks = int((recovery.DialTimeout + time.Second) / tickInterval)
	// maxBoundedBytes is the length of the unapplied log up to which a member bounds its commit index.
	maxBoundedBytes = 16 << 20
)

// peerObservations is what the nodes of other roles have seen of one cluster's source.
type peerObservations struct {
	// topology is the observation with the highest topology version.
	topology wire.Observation
	// position is the highest commit index, which the node called positionName has.
	position     freshness.CommitIndex
	positionName string
	// conflict is a point that the state has contradicted, and that the node called conflictName has.
	conflict     freshness.LineagePoint
	conflictName string
}

// recordObservation is wire.Server.OnObservation.
func (n *Node) recordObservation(peer wire.Hello) {
	n.postEvent(func() {
		if n.detectSecondCluster(peer); peer.Role == topology.RoleSource {
			return
		}
		known, position := n.observations[peer.ClusterID], freshness.CommitIndex(peer.Observation.Position)
		if peer.Observation.TopologyVersion > known.topology.TopologyVersion {
			known.topology = *peer.Observation
		}
		if position > known.position {
			known.position, known.positionName = position, peer.Name
		}
		if point := peer.Observation.Conflict; point != nil && n.applier.machine.Contradicts(*point) {
			known.conflict, known.conflictName = *point, peer.Name
		}
		n.observations[peer.ClusterID] = known
	})
}

// foreignDial is the last dial by a source member of another cluster. It counts before endTick.
type foreignDial struct {
	clusterID string
	endTick   int
}

// detectSecondCluster stops a cluster that still has its first members, once another cluster dials this member as one
// of several. That dial would have prevented the start. Here the member has lost its disk, and was cut off meanwhile.
// Any node stops a sole member, but only a majority of the other cluster's members stops a larger source.
func (n *Node) detectSecondCluster(peer wire.Hello) {
	names := peer.Observation.SourceNames
	if len(names) <= 1 || !slices.Contains(names, n.env.Self.Name) || peer.ClusterID == n.membership.ClusterID || !n.mayBeSecondCluster() {
		return
	}
	cause := fmt.Sprintf("node=%s of cluster_id=%s lists member=%s, which has started cluster_id=%s", peer.Name, peer.ClusterID, n.env.Self.Name, n.membership.ClusterID)
	if n.isSoleMember() {
		n.scheduleRestart(secondClusterMarkerName, cause)
		return
	}
	if peer.Role != topology.RoleSource || n.membership.hasVoter(peer.Name) {
		return
	}
	n.transport.foreignDials[peer.Name] = foreignDial{clusterID: peer.ClusterID, endTick: n.tickCount + foreignDialTicks}
	dialerNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		dial := n.transport.foreignDials[name]
		return dial.clusterID != peer.ClusterID || n.tickCount >= dial.endTick
	})
	if len(dialerNames) > len(names)/2 && n.recovery.GetPhase().HasEvidence() {
		n.branchCheck.notice = &branchNotice{IsSecondCluster: true, Cause: cause}
		n.stopOnBranch(*n.branchCheck.notice)
	}
}

func (n *Node) mayBeSecondCluster() bool {
	return n.membership.Sequence == 1 && !n.recovery.IsSecondCluster()
}

func (n *Node) getObservations() peerObservations {
	return n.observations[n.env.Endpoint.GetClusterID()]
}

// describeConflict returns "" unless a node has commits of another history than the state's.
func (n *Node) describeConflict(observed peerObservations) string {
	if observed.conflictName == "" || !n.applier.machine.Contradicts(observed.conflict) {
		return ""
	}
	return fmt.Sprintf("node=%s has commit_index=%d of another history than the source's", observed.conflictName, observed.conflict.Index)
}

// describeLostCommit returns "" unless a node has a commit that the state lacks.
func (n *Node) describeLostCommit(observed peerObservations) string {
	if observed.position > n.applier.machine.BoundCommitIndex(nil) {
		return fmt.Sprintf("node=%s has commit_index=%d, which is beyond the source's log", observed.positionName, observed.position)
	}
	return n.describeConflict(observed)
}

func (n *Node) isSoleMember() bool {
	return len(n.membership.Members) == 1 && n.membership.hasVoter(n.env.Self.Name)
}

func (n *Node) isSoleVoter() bool {
	return n.membership.hasVoter(n.env.Self.Name) && len(n.membership.listNames(false)) == 1
}

// boundCommitIndex returns a commit index that no entry of this member's log exceeds.
func (n *Node) boundCommitIndex() freshness.CommitIndex {
	applied, last := n.applier.getPosition(), n.log.GetLastPosition()
	if last != n.writes.last || recovery.ComputeEpoch(n.writes.hardState.Term) > recovery.ComputeEpoch(applied.Term) {
		return freshness.MaxCommitIndex
	}
	var unapplied applyBatch
	if applied.Index < last.Index {
		entries, err := n.log.Entries(applied.Index+1, last.Index+1, maxBoundedBytes)
		if err != nil || applied.Index+uint64(len(entries)) < last.Index {
			return freshness.MaxCommitIndex
		}
		for _, entry := range entries {
			unapplied.addEntry(entry, nil)
		}
	}
	return n.applier.machine.BoundCommitIndex(unapplied.entries)
}

// listObservedNames returns the source members that other nodes, or the topology file, have revealed.
func (n *Node) listObservedNames() (names []string) {
	for conn := range n.transport.dialers {
		names = append(names, conn.Peer.Name)
	}
	// A disk on which the membership has never changed does not outrank a topology file with further members.
	if n.membership.Sequence == 1 {
		names = append(names, n.env.FileSourceNames...)
	}
	ownID := n.env.Endpoint.GetClusterID()
	for clusterID, known := range n.observations {
		if clusterID == cmp.Or(ownID, clusterID) && known.topology.TopologyVersion > n.env.Topology.Load().Version {
			names = append(names, known.topology.SourceNames...)
		}
	}
	return names
}

// listClusterDialerNames returns the dialers that have a cluster ID, if this member has a term but no entry, as during
// its first snapshot. A bootstrap needs their reports too. In a new cluster the topology lists them, so it needs those anyway.
func (n *Node) listClusterDialerNames() (names []string) {
	if n.writes.hardState.Term == 0 || n.writes.last.Index > 0 {
		return nil
	}
	for conn := range n.transport.dialers {
		if conn.Peer.ClusterID != "" {
			names = append(names, conn.Peer.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
