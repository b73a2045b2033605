package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/paging"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
	"github.com/betterfield/freshpath/internal/transport/discovery"
)

// maxStreamPrefixes bounds what one reset reloads.
const maxStreamPrefixes = 256

// Replicas keeps the rows of some prefixes in the process, from watches.
type Replicas struct {
	router   *Router
	maxBytes int64
	// origin is random, so that the updates of different clients are spread.
	origin time.Time
	// index is nil without prefixes. It is immutable, and its keys are results of keyspace.GetPartitionPrefix.
	index     atomic.Pointer[map[string][]*replica]
	allocator partition.Allocator
	usedBytes atomic.Int64

	ctx     context.Context
	cancel  context.CancelFunc
	streams sync.WaitGroup

	mutex sync.Mutex
	// replicas is indexed by the user's prefix.
	replicas map[string]*replica
	// readCounts spreads the count of answered reads over cache lines.
	readCounts [16]struct {
		atomic.Int64
		_ [56]byte
	}
}

// replica is one prefix.
type replica struct {
	prefix string
	// storedPrefix starts the keys of reads, and keyPrefix those of the watch. They differ for a view with order_by.
	storedPrefix, keyPrefix string
	isOrdered               bool
	stream                  *replicaStream
	// rows is nil unless it is loaded. It is guarded by stream.mutex, as is table.
	rows  *partition.Rows
	table *discovery.Table
	// byteCount is its share of Replicas.usedBytes.
	byteCount atomic.Int64
	// dropCause is set once the prefix is no longer replicated.
	dropCause atomic.Pointer[error]
}

// Initialize must precede any other call. The rows take at most maxBytes.
func (r *Replicas) Initialize(router *Router, maxBytes int64) {
	r.router, r.maxBytes, r.replicas = router, maxBytes, map[string]*replica{}
	r.origin = time.Now().Add(-rand.N(maxReplicaInterval))
	r.ctx, r.cancel = context.WithCancel(context.Background())
}

// Close frees every row.
func (r *Replicas) Close() {
	r.mutex.Lock()
	r.cancel()
	r.mutex.Unlock()
	r.streams.Wait()
}

// AddPrefixes returns once each of prefixes is loaded or dropped, or ctx has ended. The loads outlast ctx.
func (r *Replicas) AddPrefixes(ctx context.Context, prefixes []string) error {
	added := make([]*replica, len(prefixes))
	for i, prefix := range prefixes {
		table, err := r.router.ResolveTable(ctx, ViewBytes(prefix))
		if err != nil {
			return err
		}
		pages := paging.Table{IsOrdered: table.IsOrdered}
		stored := pages.AppendStoredPrefix(nil, ViewBytes(prefix))
		if keyspace.GetPartitionPrefix(stored) == nil {
			return fmt.Errorf(
				"%w: prefix=%.80q lacks a whole hash tag, as in \"%s:{tag}:\"",
				ErrInvalid,
				prefix,
				table.Name,
			)
		}
		added[i] = &replica{
			prefix: prefix, storedPrefix: string(stored), keyPrefix: string(pages.AppendKeyPrefix(nil, stored)),
			isOrdered: table.IsOrdered, table: table,
		}
	}
	if err := r.startStreams(added); err != nil {
		return err
	}
	var causes []error
	for _, next := range added {
		select {
		case <-next.stream.loaded:
		case <-ctx.Done():
			return ctx.Err()
		}
		if cause := next.dropCause.Load(); cause != nil && !slices.Contains(causes, *cause) {
			causes = append(causes, *cause)
		}
	}
	return errors.Join(causes...)
}

// startStreams replaces the elements of added that exist already. The others share a stream for each path and shard:
// a session's floor on a path then never rises above the position of another of its prefixes in that shard.
func (r *Replicas) startStreams(added []*replica) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return errClosed
	}
	type streamID struct {
		path  string
		shard int
	}
	var started []*replicaStream
	streams, finder := map[streamID]*replicaStream{}, r.router.NewRouteFinder()
	for i, next := range added {
		if existing := r.replicas[next.prefix]; existing != nil {
			added[i] = existing
			continue
		}
		id := streamID{next.table.Path, slices.Min(finder.FindRoute(next.prefix).groupIndexes)}
		if streams[id] == nil || len(streams[id].replicas) == maxStreamPrefixes {
			streams[id] = &replicaStream{owner: r, loaded: make(chan struct{})}
			started = append(started, streams[id])
		}
		next.stream, r.replicas[next.prefix] = streams[id], next
		next.stream.replicas = append(next.stream.replicas, next)
	}
	r.publishIndex()
	for _, stream := range started {
		r.streams.Go(stream.run)
	}
	return nil
}

// publishIndex requires the mutex.
func (r *Replicas) publishIndex() {
	index := map[string][]*replica{}
	for _, next := range r.replicas {
		partitionPrefix := string(keyspace.GetPartitionPrefix(ViewBytes(next.storedPrefix)))
		index[partitionPrefix] = append(index[partitionPrefix], next)
	}
	if len(index) == 0 {
		r.index.Store(nil)
	} else {
		r.index.Store(&index)
	}
}

var errStopped = fmt.Errorf("%w: the replication of the prefix was stopped", ErrUnavailable)

// RemovePrefixes ignores those that are not replicated.
func (r *Replicas) RemovePrefixes(prefixes []string) {
	var removed []*replica
	r.mutex.Lock()
	for _, prefix := range prefixes {
		if existing := r.replicas[prefix]; existing != nil {
			removed = append(removed, existing)
		}
	}
	r.mutex.Unlock()
	r.dropReplicas(removed, errStopped)
	// The stream notices the drop only after its open poll, and the caller may need the memory at once.
	for _, next := range removed {
		next.stream.mutex.Lock()
		next.stream.freeRows(next)
		next.stream.mutex.Unlock()
	}
}

// dropReplicas leaves it to their streams to free the rows.
func (r *Replicas) dropReplicas(dropped []*replica, cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, next := range dropped {
		if next.dropCause.CompareAndSwap(nil, &cause) {
			delete(r.replicas, next.prefix)
		}
	}
	r.publishIndex()
}

// findReplica returns one that has every stored key with key as its prefix, or nil.
func (r *Replicas) findReplica(key string) *replica {
	if index := r.index.Load(); index != nil {
		for _, candidate := range (*index)[string(keyspace.GetPartitionPrefix(ViewBytes(key)))] {
			if strings.HasPrefix(key, candidate.storedPrefix) {
				return candidate
			}
		}
	}
	return nil
}

// HasPrefixes reports whether any prefix is replicated.
func (r *Replicas) HasPrefixes() bool { return r.index.Load() != nil }

// CountRead follows a read that the replicas have answered.
func (r *Replicas) CountRead() { r.readCounts[rand.IntN(len(r.readCounts))].Add(1) }

// GetStatistics returns the number of prefixes, their memory, and the reads of them so far.
func (r *Replicas) GetStatistics() (prefixCount, byteCount, readCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for i := range r.readCounts {
		readCount += r.readCounts[i].Load()
	}
	return int64(len(r.replicas)), r.usedBytes.Load(), readCount
}
