package embedded

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/write"
)

const namespaceVariable = "FRESHPATH_TEST_HAS_MOUNT_NAMESPACE"

// mountSmallDisk returns a new tmpfs, or "" after it has run the test again in a mount namespace.
func mountSmallDisk(t *testing.T) string {
	if os.Getenv(namespaceVariable) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), namespaceVariable+"=1")
		command.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		output, err := command.CombinedOutput()
		if _, hasExited := errors.AsType[*exec.ExitError](err); err != nil && !hasExited || strings.Contains(string(output), "--- SKIP") {
			t.Skipf("this host permits no tmpfs in a user namespace: %v %s", err, output)
		}
		require.NoError(t, err, string(output))
		return ""
	}
	directory := t.TempDir()
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=32m"); err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	return directory
}

func commitValue(t *testing.T, database *Database, session uint64, key, value string) {
	request, replies := newSet(key, value), make(chan write.Reply, 1)
	batch := write.Batch{
		Session: session, Number: 1, FirstPending: 1, Requests: codec.AppendBytes(nil, request.AppendTo(nil)),
	}
	database.CommitBatch(batch.AppendTo(nil), func(reply write.Reply) { replies <- reply })
	require.Equal(t, commit.OutcomeCommitted, decodeResults(t, <-replies)[0].Outcome)
}

// After a crash, only an interrupted flush can give space back, and too little for a copy of either log.
func TestMemberStartsOnFullDisk(t *testing.T) {
	t.Parallel()
	disk := mountSmallDisk(t)
	if disk == "" {
		return
	}
	running, crashed, value := t.TempDir(), filepath.Join(disk, "data"), strings.Repeat("x", 3<<20)
	commitValue(t, startSingleMember(t, running), 1, "price:large", value)
	require.NoError(t, os.CopyFS(crashed, os.DirFS(running)))
	ingestDirectory := filepath.Join(crashed, storeDirectoryName, "generation-1", "ingest")
	require.NoError(t, os.MkdirAll(ingestDirectory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(ingestDirectory, "table"), make([]byte, 1<<20), 0o600))
	require.ErrorIs(t, os.WriteFile(filepath.Join(disk, "filler"), make([]byte, 32<<20), 0o600), syscall.ENOSPC)

	database := startSingleMember(t, crashed)
	stored, _, err := database.Get([]byte("price:large"))
	require.NoError(t, err)
	require.Len(t, stored, len(value))
	commitValue(t, database, 2, "price:small", "1")
	require.NoError(t, os.Remove(filepath.Join(disk, "filler"))) // The stop flushes the rows.
}
