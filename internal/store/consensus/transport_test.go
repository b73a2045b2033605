package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/transport/wire"
)

func FuzzDecodeLaneFrame(f *testing.F) {
	receiver := &Node{id: computeMemberID("receiver")}
	heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(computeMemberID("sender")), To: &receiver.id, Term: new(uint64(2))}
	f.Add(uint8(kindRaftMessage), encodeRaftMessage(heartbeat)(nil))
	f.Add(uint8(kindPoll), []byte(`{"incarnation":1,"sequence":2}`))
	f.Add(uint8(kindReport), []byte(`{"term":3,"voters":["sender"]}`))
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		if event, err := receiver.decodeLaneFrame(&wire.Conn{Peer: wire.Hello{Name: "sender"}}, wire.Kind(kind), payload); err == nil {
			require.NotNil(t, event)
			require.Contains(t, []wire.Kind{kindOpenLane, kindRaftMessage, kindPoll, kindReport, kindBranchNotice, kindShortageNotice, kindHistoryTip}, wire.Kind(kind))
		}
	})
}
