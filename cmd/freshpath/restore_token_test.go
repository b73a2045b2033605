package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

func TestRestoreRefusesAClusterThatAcceptsARevokedFirstToken(t *testing.T) {
	t.Parallel()
	original := startSecuredCluster(t, testcluster.SmallestShape)
	original.requireSuccess("credential add ops --admin --timeout 1m")
	original.requireSuccess("credential revoke admin --timeout 1m")
	backupFile, directory := filepath.Join(t.TempDir(), "shop.backup"), t.TempDir()
	original.requireSuccess("backup --timeout 1m " + backupFile)
	require.NoError(t, os.CopyFS(filepath.Join(directory, localcluster.SecurityDirectoryName), os.DirFS(original.getSecurityPath(""))))
	original.Stop()

	restored := startUninitializedSecuredCluster(t, directory)
	require.Equal(t, original.adminToken, restored.adminToken)
	restored.requireRefused(t, restored.adminToken, "restore "+backupFile, "--identity-dir")
	restored.requireFailure("restore "+backupFile, "the original cluster had revoked the token of credential admin")
	restored.requireSuccess("credential add ops --admin --timeout 1m")
	restored.requireSuccess("credential revoke admin --timeout 1m")
	restored.requireSuccess("restore --timeout 1m " + backupFile)
}
