package cache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/threads"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/rowcache"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// planInterval separates two rounds of the choice of partitions. Without misses there are none.
	planInterval = 200 * time.Millisecond
	// maxLoadCount partitions are loaded at a time, each from the first of maxLoadReplicas replicas that sends it.
	maxLoadCount    = 4
	maxLoadReplicas = 2
	// maxWarmupLoadCount loads start at each of those replicas. That keeps them busy while loads wait for the stream to
	// reach their index, and the faster one gets more of the partitions.
	maxWarmupLoadCount = 32
	// transferTimeout bounds a stall of a sender's replies, and the wait for the stream to reach a reply's index.
	transferTimeout = 4 * time.Second
	// For maxTransferWait, a sender that answers pings has not stalled. The transfers of other caches can precede a request.
	maxTransferWait = warmupTimeout
)

// partitionLoads fetches partitions on connections of their own, so that no fill waits behind one.
type partitionLoads struct {
	pool *routing.Pool
	// expectedBytes keeps the replies in flight below the unsent output that a sender allows one connection.
	expectedBytes *semaphore.Weighted
	// lateFillCount counts the fills above maxFillDelay.
	lateFillCount atomic.Int64
}

func newPartitionLoads(env *environment.Environment) *partitionLoads {
	return &partitionLoads{
		pool:          routing.NewPool(env.Endpoint, wire.ServiceRead, env.Clock),
		expectedBytes: semaphore.NewWeighted(keyspace.MaxReadBytes),
	}
}

// ReadPartition implements serving.PartitionReader.
func (c *Cache) ReadPartition(request partition.Request) (*partition.Transfer, error) {
	return c.layout.Load().getBaseDataset().rows.CopyPartition(request)
}

// choosePartitions loads and drops partitions until the dataset ends.
func (d *dataset) choosePartitions() {
	for watch.WaitForTick(d.ctx, d.cache.env.Self.Name, planInterval) {
		select {
		case <-d.ctx.Done():
		case <-d.planSignals:
			// The misses of a warm-up say nothing about the partitions that it is going to load.
			if !d.cache.isWarming() {
				d.transferPartitions(d.ctx, d.rows.PlanPartitions(), nil, maxLoadCount, 1)
			}
			// The misses of other datasets also age the partitions of a view.
			if d.view != nil && d.rows.HasPartitions() {
				watch.SendSignal(d.planSignals)
			}
		}
	}
}

// loadPartitions makes partitions of an earlier ListPartitions complete, as far as they fit. It asks caches before the
// replicas.
func (d *dataset) loadPartitions(
	ctx context.Context, partitions []rowcache.PartitionInfo, caches []topology.Node,
) (loadedCount int) {
	partitions = slices.Clone(partitions)
	for i := range partitions {
		// A partition may have grown since.
		partitions[i].ByteCount *= 2
	}
	return d.transferPartitions(ctx, partitions, caches, maxWarmupLoadCount, maxLoadReplicas)
}

// transferPartitions is loadPartitions for the largest acceptable sizes. It starts loadsPerReplica loads at a time
// at each of replicaCount replicas. It returns once ctx ends, and the transfers that have started then continue.
func (d *dataset) transferPartitions(
	ctx context.Context, partitions []rowcache.PartitionInfo, caches []topology.Node, loadsPerReplica, replicaCount int,
) int {
	replicaIndexes := make(chan int, loadsPerReplica*replicaCount)
	for i := range cap(replicaIndexes) {
		replicaIndexes <- i % replicaCount
	}
	// Each load holds an element of replicaIndexes.
	takeReplicaIndex := func() (replicaIndex int, isTaken bool) {
		select {
		case replicaIndex = <-replicaIndexes:
		case <-ctx.Done():
		}
		return replicaIndex, ctx.Err() == nil
	}
	var loadedCount atomic.Int64
	for _, info := range partitions {
		// The stream keeps no other partition up to date.
		if !d.request.Filter.Slots.Contains(keyspace.ComputeSlot([]byte(info.Prefix))) {
			continue
		}
		replicaIndex, isTaken := takeReplicaIndex()
		if !isTaken || !d.cache.startGoroutine(func() {
			if d.loadPartition(ctx, info, caches, replicaIndex) {
				loadedCount.Add(1)
				d.resumeResidentReads(info.Prefix)
			}
			replicaIndexes <- replicaIndex
		}) {
			return int(loadedCount.Load())
		}
	}
	for range cap(replicaIndexes) {
		takeReplicaIndex()
	}
	return int(loadedCount.Load())
}

func (d *dataset) loadPartition(
	ctx context.Context, info rowcache.PartitionInfo, caches []topology.Node, replicaIndex int,
) bool {
	load, expectedBytes := d.rows.BeginPartitionLoad(info), d.cache.partitionLoads.expectedBytes
	if load == nil {
		return false
	}
	defer load.End()
	if load.Request.Definition = d.request.Definition; load.IsRebuild {
		transfer, err := d.rows.CopyPartition(load.Request)
		return err == nil && load.InstallTransfer(transfer) == nil
	}
	if expectedBytes.Acquire(ctx, int64(load.Request.MaxBytes)) != nil {
		return false
	}
	defer expectedBytes.Release(int64(load.Request.MaxBytes))
	outcome := "failed"
	for _, address := range d.listPartitionSenders(caches, replicaIndex) {
		err := d.fetchPartition(load, d.cache.partitionLoads.pool.GetPeer(address))
		if err == nil {
			isSender := func(node topology.Node) bool { return node.NodeAddress == address }
			if outcome = "loaded"; slices.ContainsFunc(caches, isSender) {
				outcome = "copied"
			}
			break
		}
		if errors.Is(err, partition.ErrTooLarge) {
			outcome = "too_large"
			break
		}
		d.cache.env.Logger.Debug("a partition was not loaded", "prefix", info.Prefix, "address", address, "error", err)
		if ctx.Err() != nil {
			break
		}
	}
	d.cache.metrics.partitionLoads.WithLabelValues(outcome).Inc()
	return outcome == "loaded" || outcome == "copied"
}

// listPartitionSenders omits the nodes that fills avoid, unless those are all replicas: they may be saturated by the
// fills that the load would end. Of the other replicas, that at replicaIndex is first.
func (d *dataset) listPartitionSenders(caches []topology.Node, replicaIndex int) (addresses []string) {
	for _, node := range caches {
		if !d.cache.pool.GetPeer(node.NodeAddress).IsEjected() {
			addresses = append(addresses, node.NodeAddress)
		}
	}
	cacheCount, peers := len(addresses), d.upstreams.Load().peers
	for _, peer := range peers {
		if len(addresses) < cacheCount+maxLoadReplicas && !peer.IsEjected() {
			addresses = append(addresses, peer.Address)
		}
	}
	if replicas := addresses[cacheCount:]; replicaIndex < len(replicas) {
		replicas[0], replicas[replicaIndex] = replicas[replicaIndex], replicas[0]
	} else if len(replicas) == 0 {
		for _, peer := range peers[:min(len(peers), maxLoadReplicas)] {
			addresses = append(addresses, peer.Address)
		}
	}
	return addresses
}

func (d *dataset) fetchPartition(load *rowcache.PartitionLoad, sender *routing.Peer) error {
	caller, err := sender.GetCaller(d.ctx)
	if err != nil {
		return err
	}
	if caller.Version < wire.PartitionReadVersion {
		return fmt.Errorf("version=%d of the read service has no partitions", caller.Version)
	}
	payload, err := d.requestTransfer(caller, load.Request)
	if err != nil {
		return err
	}
	transfer, err := partition.DecodeTransfer(payload)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(d.ctx, transferTimeout)
	defer cancel()
	d.rows.Tracker.WaitForPosition(ctx, transfer.Index)
	defer threads.ExpandIfSlow(time.Now())
	return load.InstallTransfer(transfer)
}

// requestTransfer closes caller if it gives up, because nothing else stops the reply.
func (d *dataset) requestTransfer(caller *wire.Caller, request partition.Request) ([]byte, error) {
	caller.WrapLargeFrames(d.cache.partitionLoads.paceTransfer)
	defer caller.CloseOnStall(transferTimeout)()
	pingCtx, stopPings := context.WithTimeout(d.ctx, maxTransferWait)
	defer stopPings()
	go func() {
		for watch.Sleep(pingCtx, transferTimeout/4) {
			_, _ = caller.Call(pingCtx, wire.MethodPing, nil) // Only its reply counts.
		}
	}()
	payload, err := caller.Call(d.ctx, wire.MethodPartition, request.AppendTo)
	if err != nil && d.ctx.Err() != nil {
		caller.Close()
	}
	return payload, err
}
