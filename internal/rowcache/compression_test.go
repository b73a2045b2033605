package rowcache

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

const stockRowCount = 3000

func formatStock(number int) []byte {
	return fmt.Appendf(nil, `{"quantity_available_for_delivery":%d,"quantity_reserved_for_open_orders":1}`, number)
}

func buildStockTransfer() *partition.Transfer {
	transfer := &partition.Transfer{Index: 1, AbsentFrom: 1}
	for number := range stockRowCount {
		transfer.AddRow(&partition.Row{Suffix: fmt.Appendf(nil, ":%d", number), Value: formatStock(number), Version: 1})
	}
	return transfer
}

func TestPartitionIsCompressedOnceMemoryIsHalfUsed(t *testing.T) {
	const maxBytes = 4 << 20
	d, transfer := newTestDataset(t, maxBytes), buildStockTransfer()
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "%s:%d", testPartition.Prefix, number) }
	d.trackPartition(testPartition.Prefix).usage.needsOrder = true
	require.NoError(t, installTransfer(d, transfer))
	applyChanges(t, d, change.Batch(nil).AppendDelete(2, formatKey(7)))
	readAll := func() (entries []entrytable.Entry, page lookup.Page) {
		for number := range stockRowCount + 1 {
			entry, isResident := getEntry(d, formatKey(number))
			require.True(t, isResident)
			entries = append(entries, entry)
		}
		var builder lookup.PageBuilder
		_, rows := d.findOrderedRows(formatKey(0))
		lastChange, _ := rows.CopyPage(nil, &lookup.Range{Limit: stockRowCount}, &builder)
		require.EqualValues(t, 2, lastChange)
		return entries, builder.GetPage()
	}
	expectedEntries, expectedPage := readAll()
	d.PlanPartitions()
	require.GreaterOrEqual(t, int(d.store.GetStatistics().PartitionBytes), transfer.Size.GetBytes())

	for number := 0; d.store.GetStatistics().ResidentBytes <= maxBytes/2; number++ {
		key := fmt.Appendf(nil, "stock:%d", number)
		d.StoreEntry(entrytable.ComputeHash(key), key, entrytable.Entry{Value: make([]byte, 1000)})
	}
	d.PlanPartitions()
	require.Less(t, int(d.store.GetStatistics().PartitionBytes), transfer.Size.GetBytes()/2)
	entries, page := readAll()
	require.Equal(t, expectedEntries, entries)
	require.Equal(t, expectedPage, page)
	d.DropPartitions()
	require.Zero(t, d.store.GetStatistics().PartitionBytes)
}

// A restart loads partitions without a round of the policy.
func TestLoadsCompressEarlierPartitions(t *testing.T) {
	const maxBytes = 4 << 20
	d, transfer := newTestDataset(t, maxBytes), buildStockTransfer()
	for store := range 2 * maxBytes / transfer.Size.GetBytes() {
		load := d.BeginPartitionLoad(PartitionInfo{Prefix: fmt.Sprintf("stock:{s%d}", store), ByteCount: partition.MaxBytes})
		require.NoError(t, load.InstallTransfer(transfer))
		load.End()
	}
}

// A warm-up and the rebuild for pages request a partition with a size that this cache has reported.
func TestReportedSizeAdmitsCopyOfCompressedPartition(t *testing.T) {
	d, transfer := newTestDataset(t, 16<<20), buildStockTransfer()
	d.store.allocator.CompressesValues.Store(true)
	require.NoError(t, installTransfer(d, transfer))
	require.Less(t, int(d.store.GetStatistics().PartitionBytes), transfer.Size.GetBytes()/2)
	d.RecordPageMiss([]byte(testPartition.Prefix), 100)
	for _, info := range []PartitionInfo{d.ListPartitions()[0], d.PlanPartitions()[0]} {
		copied, err := d.CopyPartition(partition.Request{Prefix: info.Prefix, MaxBytes: info.ByteCount})
		require.NoError(t, err)
		require.Equal(t, transfer.Size, copied.Size)
	}
}
