package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// FuzzOpenEvidence checks that damage withdraws evidence and never changes it.
func FuzzOpenEvidence(f *testing.F) {
	f.Add(uint8(0), []byte{})
	f.Add(uint8(commitSlotOffset+8), []byte{0xFF})
	f.Fuzz(func(t *testing.T, offset uint8, damage []byte) {
		fileSystem := vfs.NewMem()
		file, _, err := OpenEvidence(fileSystem, "/volatile")
		require.NoError(t, err)
		require.NoError(t, file.SaveLogChecksum(1))
		require.NoError(t, file.SaveCommitIndex(2, 0, 3))
		_, err = file.file.WriteAt(damage, int64(offset))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		file, evidence, err := OpenEvidence(fileSystem, "/volatile")
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.Contains(t, []Evidence{{}, {LogChecksum: 1}, {ClusterHash: 2, CommitIndex: 3}, {LogChecksum: 1, ClusterHash: 2, CommitIndex: 3}}, evidence)
	})
}

func TestBranchMarkEndsWithItsCluster(t *testing.T) {
	for clusterHash, expected := range map[uint64]bool{2: true, 4: false} {
		fileSystem := vfs.NewMem()
		file, _, err := OpenEvidence(fileSystem, "/volatile")
		require.NoError(t, err)
		require.NoError(t, file.SaveCommitIndex(2, 0, 3))
		require.NoError(t, file.SaveBranch())
		require.NoError(t, file.Close())
		file, _, err = OpenEvidence(fileSystem, "/volatile")
		require.NoError(t, err)
		require.NoError(t, file.SaveCommitIndex(clusterHash, 0, 5))
		require.NoError(t, file.Close())
		file, evidence, err := OpenEvidence(fileSystem, "/volatile")
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.Equal(t, Evidence{ClusterHash: clusterHash, CommitIndex: 5, HasBranched: expected}, evidence)
	}
}
