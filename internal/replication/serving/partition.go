package serving

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/protocol/threads"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// At most maxTransferCount partitions of maxTransferBytes in all are read at a time, at transferBytesPerSecond. A busy
	// processor is shared by goroutine, so with fewer than fills have, those would starve the transfers that end them.
	maxTransferCount       = minStoreReads
	maxTransferBytes       = 2 * partition.MaxBytes
	transferBytesPerSecond = 256 << 20
	// A scan counts on to sizeFactor times the limit of its request, and further within both maxCounted limits, so that
	// the caller usually learns the size from one request.
	sizeFactor, maxCountedRows, maxCountedBytes = 2, 4096, 4 << 20
	// An estimate replaces the scan if it exceeds the limit by more than 1/estimateMarginDivisor.
	estimateMarginDivisor = 8
	// maxLightScanBytes of rows take about a millisecond.
	maxLightScanBytes = 1 << 20
	// minTransferCapacity is allocated for a partition that has no estimate.
	minTransferCapacity = 64 << 10
)

// PartitionReader is a lookup.Reader that can also send whole partitions.
type PartitionReader interface {
	ReadPartition(request partition.Request) (*partition.Transfer, error)
}

// PartitionedDataset is a Dataset that can read the rows of a partition together.
type PartitionedDataset interface {
	// ScanPartition passes each row of otherKeys and of the partition to visit, once and in any order, until it
	// returns false. It returns the index of all of them. key and value are valid during the call.
	ScanPartition(
		prefix []byte, otherKeys [][]byte, visit func(key, value []byte, version freshness.CommitIndex) bool,
	) (freshness.CommitIndex, error)
	// EstimatePrefixBytes returns about the length of the suffixes and values of the rows with prefix, or less. It reads
	// few of them.
	EstimatePrefixBytes(prefix []byte) int
}

// partitionServer answers the wire.MethodPartition calls of a node.
type partitionServer struct {
	reader PartitionReader
	// replyMemory is charged for the transfers that the callers have not received yet.
	replyMemory *memory.Budget
	turns       *semaphore.Weighted
	bandwidth   *rate.Limiter
}

// newPartitionServer returns nil unless reader is a PartitionReader.
func newPartitionServer(reader lookup.Reader, replyMemory *memory.Budget) *partitionServer {
	partitionReader, isSupported := reader.(PartitionReader)
	if !isSupported {
		return nil
	}
	return &partitionServer{
		reader: partitionReader, replyMemory: replyMemory, turns: semaphore.NewWeighted(maxTransferBytes),
		bandwidth: rate.NewLimiter(transferBytesPerSecond, partition.MaxBytes),
	}
}

// startTransfer answers call on a goroutine of transfers.
func (s *partitionServer) startTransfer(ctx context.Context, transfers *sync.WaitGroup, call wire.Call) {
	request, err := partition.DecodeRequest(call.Payload)
	if err != nil {
		call.Fail(err)
		return
	}
	transfers.Go(func() {
		if err := s.sendTransfer(ctx, call, request); err != nil {
			call.Fail(err)
		}
	})
}

func (s *partitionServer) sendTransfer(ctx context.Context, call wire.Call, request partition.Request) error {
	weight := int64(max(request.MaxBytes, maxTransferBytes/maxTransferCount))
	// A caller that no longer waits closes its connection.
	if err := s.turns.Acquire(ctx, weight); err != nil {
		return err
	}
	defer s.turns.Release(weight)
	if s.replyMemory.IsUnderPressure() {
		return errors.New("overloaded: too many replies are unsent")
	}
	startedAt := time.Now()
	transfer, err := s.reader.ReadPartition(request)
	if threads.ExpandIfSlow(startedAt); err != nil {
		return err
	}
	call.Reply(transfer.AppendTo)
	// The wait follows the reply, whose index the caller's window must still cover. It fails only with the connection.
	_ = s.bandwidth.WaitN(ctx, min(max(transfer.Size.GetBytes(), transfer.ExcessBytes), partition.MaxBytes))
	return nil
}

// ReadPartition implements PartitionReader.
func (r *Reader) ReadPartition(request partition.Request) (*partition.Transfer, error) {
	prefix := []byte(request.Prefix)
	dataset, err := r.FindDataset(prefix)
	if err != nil {
		return nil, err
	}
	partitioned, isSupported := dataset.(PartitionedDataset)
	if !isSupported || dataset.GetTracker().Load().Position == 0 {
		return nil, fmt.Errorf("the node cannot read partition=%.80q", prefix)
	}
	estimatedBytes := partitioned.EstimatePrefixBytes(prefix)
	if estimatedBytes > request.MaxBytes+request.MaxBytes/estimateMarginDivisor {
		return &partition.Transfer{ExcessBytes: min(estimatedBytes, 2*partition.MaxBytes)}, nil
	}
	group := keyGroup{dataset: dataset, itemIndexes: []int{0}, keys: [][]byte{prefix}}
	if r.Config != nil {
		group.addStatusKeys(r.Config.Load())
	}
	// A view's rows are computed from resolved ones, so the statuses of its inputs must not be applied to them again.
	isResolved := group.config != nil && group.statuses[0].table == string(keyspace.GetTable(prefix))
	var status tableStatus
	// own is nil where a value is never a staged row, as on the embedded source.
	var own *tablestatus.Status
	if isResolved {
		own = &status.Status
		status, err = group.readFirstStatus()
	}
	if err != nil {
		return nil, err
	}
	lineage, transfer := dataset.GetTracker().GetLineage(), &partition.Transfer{}
	transfer.Reset(min(max(estimatedBytes, minTransferCapacity), request.MaxBytes))
	rowCount, hasExpanded := 0, false
	addRow := func(key, value []byte, version freshness.CommitIndex) bool {
		if !bytes.HasPrefix(key, prefix) {
			position := slices.IndexFunc(group.keys, func(other []byte) bool { return bytes.Equal(other, key) })
			return group.recordStatus(position, value, version)
		}
		row := partition.Row{Suffix: key[len(prefix):], Value: value, Version: version}
		if !row.Resolve(own) {
			return true
		} else if transfer.Size.GetBytes() <= request.MaxBytes {
			transfer.AddRow(&row)
		} else {
			transfer.Size.AddRow(&row)
		}
		if rowCount++; !hasExpanded && min(transfer.Size.GetBytes(), request.MaxBytes) > maxLightScanBytes {
			hasExpanded = true
			threads.Expand()
		}
		return transfer.Size.GetBytes() <= sizeFactor*request.MaxBytes ||
			rowCount < maxCountedRows && transfer.Size.GetBytes() <= maxCountedBytes
	}
	index, err := partitioned.ScanPartition(prefix, group.keys[1:], addRow)
	switch {
	case err != nil:
		return nil, err
	case transfer.Size.GetBytes() > request.MaxBytes:
		return &partition.Transfer{ExcessBytes: transfer.Size.GetBytes()}, nil
	case !group.areTablesCurrent() || isResolved && status.version != group.statuses[0].version:
		return nil, fmt.Errorf("the table of partition=%.80q was not current throughout the read", prefix)
	case dataset.GetTracker().GetLineage().GetLast() != lineage.GetLast():
		return nil, errors.New("the node's lineage has changed during the read")
	}
	// Every key of the partition that has no row gets the answer of such a key.
	absence := lookup.Item{Key: prefix, Answer: lookup.Answer{State: lookup.StateAnswered}}
	stampItem(dataset, &absence, index)
	if group.applyStatuses(&absence); absence.State != lookup.StateAnswered {
		return nil, errors.New(absence.Reason)
	}
	transfer.Index, transfer.AbsentFrom, transfer.BlockedViews = index, absence.ValidFrom, absence.BlockedViews
	transfer.Lineage = lineage.EncodeRange(index, index)
	return transfer, nil
}

func (g *keyGroup) readFirstStatus() (status tableStatus, err error) {
	_, err = g.dataset.ReadRows(g.keys[1:2], func(_ int, value []byte, version freshness.CommitIndex) {
		status = tableStatus{Status: tablestatus.Decode(value), version: version}
	})
	return status, err
}

func (g *keyGroup) areTablesCurrent() bool {
	return g.config == nil || !slices.ContainsFunc(g.statuses, func(status tableStatus) bool { return status.Cause != "" })
}
