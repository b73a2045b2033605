package scratch

import (
	"bytes"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSpoolFreesTheSpaceOfReadRecords(t *testing.T) {
	const recordCount, recordBytes = 40, holeBytes/5 + 1
	spool, err := CreateSpool(vfs.Default, filepath.Join(t.TempDir(), "spool"))
	require.NoError(t, err)
	defer func() { require.NoError(t, spool.Close()) }()
	if !punchHole(spool.file, 0, holeBytes) {
		t.Skip("the file system cannot punch holes")
	}
	for i := range byte(recordCount) {
		require.NoError(t, spool.AppendRecord(bytes.Repeat([]byte{i + 1}, recordBytes)))
	}
	require.NoError(t, spool.file.Sync())
	for i := range byte(recordCount) {
		record, err := spool.ReadRecord()
		require.NoError(t, err)
		require.Equal(t, recordBytes, bytes.Count(record, []byte{i + 1}))
	}
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(spool.path, &status))
	require.Less(t, status.Blocks*512, int64(recordCount*recordBytes/2))
}
