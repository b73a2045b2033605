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
