package scratch

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSpoolKeepsOrderAndDetectsCorruption(t *testing.T) {
	disk := vfs.NewMem()
	spool, err := CreateSpool(disk, "/spool")
	require.NoError(t, err)
	for _, record := range []string{"first", ""} {
		require.NoError(t, spool.AppendRecord([]byte(record)))
	}
	for _, expected := range [][]byte{[]byte("first"), {}, nil} {
		record, err := spool.ReadRecord()
		require.NoError(t, err)
		require.Equal(t, expected, record)
	}
	require.NoError(t, spool.AppendRecord([]byte("third")))
	_, err = spool.file.WriteAt([]byte("x"), 6)
	require.NoError(t, err)
	_, err = spool.ReadRecord()
	require.ErrorContains(t, err, "checksum mismatch")

	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 800, AvailBytes: 300})
	require.ErrorIs(t, spool.AppendRecord(make([]byte, 201)), ErrQuotaExceeded)
	require.NoError(t, spool.Close())
	_, err = disk.Stat("/spool")
	require.Error(t, err)
}

func TestQuotaLeavesAReserve(t *testing.T) {
	disk := vfs.NewMem()
	for availableBytes, expected := range map[uint64]uint64{500: 420, 60: 40, 0: 10} {
		disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 800, AvailBytes: availableBytes})
		require.Equal(t, expected, ComputeQuota(disk, "/", 20))
	}
}
