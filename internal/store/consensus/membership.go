package consensus

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// abstentionID is the raft ID of no member.
const abstentionID = 1

// computeMemberID returns a raft ID that differs from abstentionID and from raft's reserved IDs.
func computeMemberID(name string) uint64 { return xxh3.HashString(name)>>2 | 1<<62 }

type member struct {
	Name string `json:"name"`
	// Address is used only while the topology does not list the member, and it has not dialed this one.
	Address   string `json:"address"`
	IsLearner bool   `json:"is_learner,omitempty"`
	// IsLeaving marks a learner that was a voter. The next change removes it.
	IsLeaving bool `json:"is_leaving,omitempty"`
	// JoinID is random for each addition of a member, so that two histories which add the same names and addresses
	// have different hashes. It is zero for the first members, and for those that cd0fa5f or an earlier release added.
	JoinID uint64 `json:"join_id,omitempty"`
	id     uint64
}

func newLearner(node topology.Node) member {
	return member{Name: node.Name, Address: node.NodeAddress, IsLearner: true, JoinID: rand.Uint64()}
}

func (m member) getChangeType() raftpb.ConfChangeType {
	if m.IsLearner {
		return raftpb.ConfChangeAddLearnerNode
	}
	return raftpb.ConfChangeAddNode
}

// membership is immutable. Each membership entry and each snapshot carries a whole one.
type membership struct {
	ClusterID string `json:"cluster_id"`
	// Sequence increases with each change.
	Sequence uint64 `json:"sequence"`
	// TopologyVersion keeps a leader with an older topology from undoing a change.
	TopologyVersion uint64 `json:"topology_version"`
	// IsStandalone says that no later membership has a further member.
	IsStandalone bool `json:"is_standalone,omitempty"`
	// Members are sorted by name.
	Members []member `json:"members"`
	// AncestorHashes identify the preceding memberships, the latest first. It lacks those that an earlier release has replaced.
	// It has no limit, because a member can return with any of them. Each change adds up to 11 bytes to the encoding.
	AncestorHashes []uint32 `json:"ancestor_hashes,omitempty"`
}

// listHashes returns the hash of m, followed by m.AncestorHashes.
func (m *membership) listHashes() []uint32 {
	content := membership{TopologyVersion: m.TopologyVersion, Members: m.Members}
	return append([]uint32{uint32(xxh3.Hash(content.encode()))}, m.AncestorHashes...)
}

// decodeMembership returns a membership without members for empty input.
func decodeMembership(encoded []byte) (*membership, error) {
	decoded := &membership{}
	if len(encoded) == 0 {
		return decoded, nil
	}
	if err := json.Unmarshal(encoded, decoded); err != nil {
		return nil, fmt.Errorf("decode membership: %w", err)
	}
	for i := range decoded.Members {
		decoded.Members[i].id = computeMemberID(decoded.Members[i].Name)
	}
	return decoded, nil
}

func decodeMembershipEntry(entry *raftpb.Entry) (*membership, error) {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(entry.GetData(), &change); err != nil {
		return nil, fmt.Errorf("decode membership entry index=%d: %w", entry.GetIndex(), err)
	}
	return decodeMembership(change.GetContext())
}

func (m *membership) encode() []byte {
	encoded, _ := json.Marshal(m) // Strings and numbers cannot fail.
	return encoded
}

func (m *membership) describeMembers() recovery.Members {
	return recovery.Members{
		Sequence: m.Sequence, Voters: m.listNames(false), Learners: m.listNames(true), IsStandalone: m.IsStandalone,
	}
}

func (m *membership) findMember(name string) (member, bool) {
	if i := slices.IndexFunc(m.Members, func(other member) bool { return other.Name == name }); i >= 0 {
		return m.Members[i], true
	}
	return member{}, false
}

func (m *membership) hasVoter(name string) bool {
	found, isMember := m.findMember(name)
	return isMember && !found.IsLearner
}

func (m *membership) listNames(isLearner bool) []string {
	var names []string
	for _, other := range m.Members {
		if other.IsLearner == isLearner {
			names = append(names, other.Name)
		}
	}
	return names
}

func (m *membership) listAllNames() []string { return append(m.listNames(false), m.listNames(true)...) }

func (m *membership) countVoters() (voterCount int) {
	for _, other := range m.Members {
		if !other.IsLearner {
			voterCount++
		}
	}
	return voterCount
}

func (m *membership) buildConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, other := range m.Members {
		if other.IsLearner {
			state.Learners = append(state.Learners, other.id)
		} else {
			state.Voters = append(state.Voters, other.id)
		}
	}
	return state
}

// buildSuccessor returns m without the member called removedName and with added.
func (m *membership) buildSuccessor(topologyVersion uint64, removedName string, added ...member) *membership {
	members := slices.DeleteFunc(slices.Clone(m.Members), func(other member) bool { return other.Name == removedName })
	members = append(members, added...)
	slices.SortFunc(members, func(a, b member) int { return strings.Compare(a.Name, b.Name) })
	next := &membership{ClusterID: m.ClusterID, Sequence: m.Sequence + 1, TopologyVersion: topologyVersion, Members: members}
	next.IsStandalone = m.IsStandalone
	if m.Sequence > 0 {
		next.AncestorHashes = m.listHashes()
	}
	return next
}

func listSources(placement *topology.Map) []topology.Node {
	return placement.SelectNodes(func(node *topology.Node) bool { return node.Role == topology.RoleSource })
}

// listSourceNames returns the names in ascending order.
func listSourceNames(placement *topology.Map) []string {
	var names []string
	for _, node := range listSources(placement) {
		names = append(names, node.Name)
	}
	slices.Sort(names)
	return names
}

func (n *Node) adoptClusterID(members *membership) error {
	if members.ClusterID == "" {
		return nil
	}
	return n.env.Endpoint.AdoptClusterID(members.ClusterID)
}

func (n *Node) applyConfChange(changeType raftpb.ConfChangeType, id uint64) {
	n.raft.ApplyConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: &id})
}

// applyMembershipEntry tells raft the difference to the current membership: every voter in the first
// entry of the log, and one member in each later one.
func (n *Node) applyMembershipEntry(entry *raftpb.Entry) error {
	next, err := decodeMembershipEntry(entry)
	if err != nil {
		return err
	}
	for _, added := range next.Members {
		if current, isMember := n.membership.findMember(added.Name); !isMember || current.IsLearner != added.IsLearner {
			n.applyConfChange(added.getChangeType(), added.id)
		}
	}
	for _, current := range n.membership.Members {
		if _, isMember := next.findMember(current.Name); !isMember {
			n.applyConfChange(raftpb.ConfChangeRemoveNode, current.id)
		}
	}
	n.membership = next
	n.writes.pending.needsSync = true // learnerState follows the commit index on the disk.
	n.env.Logger.Info("raft membership applied", "voters", next.listNames(false), "learners", next.listNames(true))
	return n.adoptClusterID(next)
}

// reconcileMembership moves the membership one step toward the source nodes of the topology.
func (n *Node) reconcileMembership() {
	n.processReady()
	state, leadership, placement := n.raft.BasicStatus(), n.getLeadership(), n.env.Topology.Load()
	isFirstCheck := leadership.topologyIndex == 0
	if isFirstCheck || leadership.topologyVersion != placement.Version {
		leadership.topologyVersion, leadership.topologyIndex = placement.Version, state.GetCommit()
	}
	if n.applied.Term != state.GetTerm() || isFirstCheck || placement.Version < n.membership.TopologyVersion ||
		leadership.membershipIndex > n.applied.Index {
		return
	}
	// Forwarders dial only the listed nodes, so another leader takes no writes.
	if sourceNames := listSourceNames(placement); !slices.Contains(sourceNames, n.env.Self.Name) && n.transferLeadership(sourceNames) {
		return
	}
	if next := n.planMembership(placement); next != nil {
		n.proposeMembership(next)
	}
}

// MakeStandalone returns once the group takes no further member, also after a power loss of this one. It returns
// ErrNotLeader unless this member leads, has applied every earlier change, and commits within standaloneTimeout.
func (n *Node) MakeStandalone() error {
	const standaloneTimeout = 2 * time.Second
	err, deadline := n.proposeStandalone(), time.Now().Add(standaloneTimeout)
	var commitIndex uint64
	for isRecorded := false; err == nil && !isRecorded; {
		if !watch.Sleep(n.lifetime, tickInterval) || time.Now().After(deadline) {
			return ErrNotLeader
		}
		err = n.callLoop(func() error {
			if n.membership.IsStandalone {
				// A restart applies only the entries that the log records as committed.
				commitIndex = cmp.Or(commitIndex, n.writes.hardState.Commit)
				isRecorded = n.log.GetHardState().Commit >= commitIndex
				n.writes.pending.needsSync = n.writes.pending.needsSync || !isRecorded && !n.writes.isBusy
			}
			return nil
		})
	}
	return err
}

func (n *Node) proposeStandalone() error {
	return n.callLoop(func() error {
		n.processReady()
		state, placement := n.raft.BasicStatus(), n.env.Topology.Load()
		voters, sourceNames := n.membership.listNames(false), listSourceNames(placement)
		switch {
		case n.membership.IsStandalone:
			return nil
		case state.Lead != n.id || n.applied.Term != state.GetTerm() || n.getLeadership().membershipIndex > n.applied.Index:
			return ErrNotLeader
		case len(voters) > recovery.MaxMinorityVoterCount || len(voters) < len(n.membership.Members) ||
			!slices.Equal(voters, sourceNames):
			return fmt.Errorf("a standalone source has 1 or 2 members that all vote, but sources=%v and voters=%v", sourceNames,
				voters)
		}
		next := n.membership.buildSuccessor(max(placement.Version, n.membership.TopologyVersion), "")
		next.IsStandalone = true
		n.proposeMembership(next)
		return nil
	})
}

func (n *Node) proposeMembership(next *membership) {
	if n.raft.ProposeConfChange(&raftpb.ConfChange{Context: next.encode()}) == nil {
		n.processReady()
		n.getLeadership().membershipIndex = n.writes.last.Index
	}
}

// planMembership returns the next membership, or nil. It adds a node as a learner, promotes it once it
// has recovered and keeps up, and only then removes voters. A healthy majority must remain, which must have caught up for a removal.
// A voter becomes a learner first, whose report every recovery still needs. A leader is removed by its successor.
func (n *Node) planMembership(placement *topology.Map) *membership {
	sourceNames := listSourceNames(placement)
	for _, node := range listSources(placement) {
		if _, isMember := n.membership.findMember(node.Name); !isMember && !n.membership.IsStandalone {
			return n.membership.buildSuccessor(placement.Version, "", newLearner(node))
		}
	}
	hasLearners := n.membership.countVoters() < len(n.membership.Members)
	for _, current := range n.membership.Members {
		var next *membership
		isCounted := n.isHealthy
		switch isListed := slices.Contains(sourceNames, current.Name); {
		case current.IsLeaving || !isListed && current.IsLearner:
			next = n.membership.buildSuccessor(placement.Version, current.Name)
		case current.IsLearner && n.checkPromotion(current.id):
			current.IsLearner = false
			next = n.membership.buildSuccessor(placement.Version, current.Name, current)
		case !isListed && !hasLearners:
			current.IsLearner, current.IsLeaving, isCounted = true, true, n.canReplaceVoter
			next = n.membership.buildSuccessor(placement.Version, current.Name, current)
		}
		if next != nil && current.id != n.id && next.hasMajority(isCounted) {
			return next
		}
	}
	return nil
}

// canReplaceVoter also needs the entries up to the topology, which are the first to reveal a stall in an idle group.
func (n *Node) canReplaceVoter(id uint64) bool {
	return id == n.id || n.isCaughtUp(id) && n.getProgress(id).Match >= n.getLeadership().topologyIndex
}

func (m *membership) hasMajority(isCounted func(id uint64) bool) bool {
	count := 0
	for _, voter := range m.Members {
		if !voter.IsLearner && isCounted(voter.id) {
			count++
		}
	}
	return count > m.countVoters()/2
}
