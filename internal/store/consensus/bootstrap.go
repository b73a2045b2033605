package consensus

import (
	"cmp"
	"crypto/rand"
	"encoding/json"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// Initialize is recovery.Machine.Initialize. data is that of the cluster's first Entry.
func (n *Node) Initialize(isStandalone bool, data []byte) error {
	return n.callLoop(func() error {
		effects, err := n.recovery.Initialize(isStandalone, n.buildView())
		if n.performEffects(effects); effects.StartsCluster {
			n.bootstrapCluster(effects.ClusterID, isStandalone, data)
		}
		return err
	})
}

// updateJoining hides the cluster ID until a quorum has it. If the first member lost its disk before that, the members
// would start with another ID, which a node that had adopted this one could never join.
func (n *Node) updateJoining() {
	n.env.Server.IsJoining.Store(n.writes.last.Index == recovery.BootstrapIndex && !n.isSoleMember())
}

// bootstrapCluster writes the first entry, which holds the cluster ID and the voters. That one atomic
// record is the whole bootstrap: from there on, every member follows the restart rule.
func (n *Node) bootstrapCluster(knownClusterID string, isStandalone bool, initialData []byte) {
	placement := n.env.Topology.Load()
	var voters []member
	for _, node := range listSources(placement) {
		voters = append(voters, member{Name: node.Name, Address: node.NodeAddress})
	}
	empty := membership{ClusterID: cmp.Or(knownClusterID, rand.Text()), IsStandalone: isStandalone}
	first := empty.buildSuccessor(placement.Version, "", voters...)
	data, err := proto.Marshal(&raftpb.ConfChange{Context: encodeBootstrapContext(first, initialData)})
	if err != nil {
		n.stop(err)
		return
	}
	n.env.Logger.Info("starting a new cluster", "cluster_id", first.ClusterID)
	entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(1)), Type: raftpb.EntryConfChange.Enum(), Data: data}
	// Raft takes the entry as if a leader had sent it.
	n.stepRaft(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(abstentionID)), Term: new(max(n.writes.hardState.Term, 1)),
		Commit: entry.Index, Entries: []*raftpb.Entry{entry},
	})
	_ = n.raft.ForgetLeader()
}

// bootstrapContext is that of the first entry. It decodes as a membership too.
type bootstrapContext struct {
	membership
	// InitialData is Entry.Data.
	InitialData []byte `json:"initial_data,omitempty"`
}

func encodeBootstrapContext(first *membership, initialData []byte) []byte {
	encoded, _ := json.Marshal(bootstrapContext{membership: *first, InitialData: initialData})
	return encoded
}

// decodeInitialData leaves a malformed entry for decodeMembershipEntry to report.
func decodeInitialData(entry *raftpb.Entry) []byte {
	var change raftpb.ConfChange
	var decoded bootstrapContext
	_ = proto.Unmarshal(entry.GetData(), &change)
	_ = json.Unmarshal(change.GetContext(), &decoded)
	return decoded.InitialData
}
