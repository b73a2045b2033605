package rowcache

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

// A warm-up and the rebuild for pages request a partition with a size that this cache has reported.
func TestReportedSizeAdmitsCopyOfCompressedPartition(t *testing.T) {
	d, transfer := newTestDataset(t, 16<<20), &partition.Transfer{Index: 1, AbsentFrom: 1}
	for number := range 3000 {
		value := fmt.Appendf(nil, `{"quantity_available_for_delivery":%d,"quantity_reserved_for_open_orders":1}`, number)
		transfer.AddRow(&partition.Row{Suffix: fmt.Appendf(nil, ":%d", number), Value: value, Version: 1})
	}
	require.NoError(t, installTransfer(d, transfer))
	require.Less(t, int(d.store.GetStatistics().PartitionBytes), transfer.Size.GetBytes()/2)
	d.RecordPageMiss([]byte(testPartition.Prefix), 100)
	for _, info := range []PartitionInfo{d.ListPartitions()[0], d.PlanPartitions()[0]} {
		copied, err := d.CopyPartition(partition.Request{Prefix: info.Prefix, MaxBytes: info.ByteCount})
		require.NoError(t, err)
		require.Equal(t, transfer.Size, copied.Size)
	}
}
