package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// FuzzDecodeMembership covers the membership of snapshots and of log entries.
func FuzzDecodeMembership(f *testing.F) {
	f.Add((&membership{ClusterID: "cluster", Sequence: 2, Members: []member{{Name: "a", Address: "a:1"}, {Name: "b", IsLearner: true}}}).encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, _ = decodeMembershipEntry(&raftpb.Entry{Data: payload})
		if expected, err := decodeAppliedState(&raftpb.Snapshot{Data: payload}); err == nil {
			actual, err := decodeAppliedState(expected.buildSnapshot())
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func FuzzDecodeSpooledEntries(f *testing.F) {
	f.Add(encodeRaftMessage(&raftpb.Message{Entries: []*raftpb.Entry{{Index: new(uint64(1)), Data: []byte{tagData, 1}}}})(nil))
	f.Fuzz(func(t *testing.T, record []byte) {
		if batch, err := decodeSpooledEntries(record, appliedState{}); err == nil {
			require.Len(t, batch.entries, int(batch.end.Index))
		}
	})
}
