package client

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

// The updates of a stream are up to its budget over intervalDivisor apart, within these limits.
const (
	intervalDivisor                        = 10
	minReplicaInterval, maxReplicaInterval = 200 * time.Millisecond, 800 * time.Millisecond
)

// computeInterval returns the time until the next update of a stream with budget. Each interval divides the longer
// ones, so that the streams of a client share their packets and wakeups.
func (r *Replicas) computeInterval(budget time.Duration) time.Duration {
	interval := maxReplicaInterval
	for interval > max(budget/intervalDivisor, minReplicaInterval) {
		interval /= 2
	}
	// An update can arrive just before its time.
	const margin = minReplicaInterval / 8
	return interval + margin - (time.Since(r.origin)+margin)%interval
}

// replicaStream keeps some replicas of one path at one index.
type replicaStream struct {
	owner *Replicas
	// loaded is closed after the first complete load, at a failed row, or when no replica is left.
	loaded chan struct{}

	// mutex makes each update atomic. The rows of all replicas are the state throughout the interval of watermark.
	mutex     sync.RWMutex
	watermark lookup.Answer

	// These belong to run. replicas and loads are indexed as the watch's targets. loads is nil outside a reset.
	replicas []*replica
	loads    []replicaLoad
	// pending holds the changes that have no watermark yet.
	pending []rowwatch.Row
}

// replicaLoad collects the first rows of a replica, which arrive in key order.
type replicaLoad struct {
	transfer partition.Transfer
	lastKey  []byte
	// hasChanges says that the later rows are pending.
	hasChanges bool
}

// run follows the replicas until all are dropped. It starts another watch without those that are.
func (s *replicaStream) run() {
	r, markLoaded := s.owner, sync.OnceFunc(func() { close(s.loaded) })
	defer markLoaded()
	for len(s.replicas) > 0 {
		err := s.followWatch(markLoaded)
		if r.ctx.Err() != nil {
			err = errClosed
		}
		s.discardRows()
		switch failed, hasTarget := errors.AsType[*rowwatch.TargetError](err); {
		case hasTarget && errors.Is(err, ErrUnavailable):
			// The routes lack a table, and no cache has said whether it still exists.
			watch.Sleep(r.ctx, maxWatchDelay)
		case hasTarget:
			r.dropReplicas(s.replicas[failed.Index:][:1], err)
		case err != nil:
			r.dropReplicas(s.replicas, err)
		}
		s.replicas = slices.DeleteFunc(s.replicas, isDropped)
	}
}

func isDropped(r *replica) bool { return r.dropCause.Load() != nil }

// followWatch returns nil once a replica is dropped.
func (s *replicaStream) followWatch(markLoaded func()) error {
	r := s.owner
	watcher := Watcher{Router: r.router}
	watcher.Request.IsMerged, watcher.Request.Reserve = true, RequestedReserve
	for _, next := range s.replicas {
		watcher.Request.Targets = append(
			watcher.Request.Targets,
			rowwatch.Target{Key: []byte(next.prefix), IsPrefix: true},
		)
	}
	defer watcher.Close()
	if err := watcher.ResolveTables(r.ctx); err != nil {
		return err
	}
	for {
		watcher.Interval = r.computeInterval(watcher.Tables[0].Budget)
		update, err := watcher.ReadUpdate(r.ctx)
		if err == nil {
			err = s.applyUpdate(&update, &watcher)
		}
		// A load goes on, so that one new watch follows all that exceed the memory.
		isLoading := s.loads != nil && slices.ContainsFunc(s.replicas, func(r *replica) bool { return !isDropped(r) })
		if err != nil || !isLoading && slices.ContainsFunc(s.replicas, isDropped) {
			return err
		}
		// The caches serve the other rows until a failed one is repaired, which may never happen.
		if s.watermark.State == lookup.StateAnswered || update.GetLastWatermark().Code == lookup.CodeRowFailed {
			markLoaded()
		}
	}
}

func (s *replicaStream) applyUpdate(update *rowwatch.Update, watcher *Watcher) error {
	if update.IsReset {
		s.discardRows()
		s.loads = make([]replicaLoad, len(s.replicas))
		s.mutex.Lock()
		for i, next := range s.replicas {
			if next.table = watcher.Tables[i]; next.table.IsOrdered != next.isOrdered {
				cause := fmt.Errorf("%w: view=%s has gained or lost its order_by", ErrInvalid, next.table.Name)
				s.owner.dropReplicas([]*replica{next}, cause)
			}
		}
		s.mutex.Unlock()
	}
	for i := range update.Steps {
		step := &update.Steps[i]
		for _, row := range step.Rows {
			if row.TargetIndex >= len(s.replicas) {
				return fmt.Errorf("%w: target_index=%d", codec.ErrMalformed, row.TargetIndex)
			}
			s.addRow(row)
		}
		if step.Watermark.State == lookup.StateAnswered {
			s.applyWatermark(&step.Watermark)
		}
	}
	return nil
}

func (s *replicaStream) addRow(row rowwatch.Row) {
	target := s.replicas[row.TargetIndex]
	if isDropped(target) {
		if s.loads != nil {
			s.loads[row.TargetIndex] = replicaLoad{}
		}
		return
	}
	if s.loads != nil {
		load := &s.loads[row.TargetIndex]
		load.hasChanges = load.hasChanges || !row.Found || bytes.Compare(row.Key, load.lastKey) <= 0
		if !load.hasChanges {
			load.lastKey = append(load.lastKey[:0], row.Key...)
			load.transfer.AddRow(
				&partition.Row{Suffix: row.Key[len(target.keyPrefix):], Value: row.Value, Version: row.Version},
			)
			if !s.resizeReplica(target, load.transfer.Size.GetBytes(), nil) {
				*load = replicaLoad{}
				s.resizeReplica(target, 0, nil)
			}
			return
		}
	}
	s.pending = append(s.pending, row)
}

// resizeReplica drops target after cause or above a limit of memory. It reports false if target is dropped.
func (s *replicaStream) resizeReplica(target *replica, byteCount int, cause error) bool {
	r, delta := s.owner, int64(byteCount)-target.byteCount.Swap(int64(byteCount))
	switch usedBytes := r.usedBytes.Add(delta); {
	case isDropped(target):
		r.usedBytes.Add(-target.byteCount.Swap(0))
		return false
	case cause != nil:
	case byteCount > partition.MaxBytes:
		cause = partition.ErrTooLarge
	case delta > 0 && usedBytes > r.maxBytes:
		cause = fmt.Errorf("the replicated rows would exceed Options.ReplicaBytes=%d", r.maxBytes)
	default:
		return true
	}
	r.dropReplicas(
		[]*replica{target},
		fmt.Errorf("%w: prefix=%.80q is not replicated: %w", ErrInvalid, target.prefix, cause),
	)
	return false
}

// applyWatermark makes the rows so far readable.
func (s *replicaStream) applyWatermark(watermark *lookup.Answer) {
	built := make([]*partition.Rows, len(s.loads))
	for i := range s.loads {
		if target := s.replicas[i]; !isDropped(target) {
			rows, err := s.loads[i].transfer.BuildRows(&s.owner.allocator, target.keyPrefix, 0)
			if s.loads[i] = (replicaLoad{}); err != nil {
				s.resizeReplica(target, 0, err)
				continue
			}
			rows.BuildOrder()
			built[i] = rows
			s.resizeReplica(target, rows.GetBytes(), nil)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i, rows := range built {
		s.replicas[i].rows = rows
	}
	for i := range s.pending {
		s.applyChange(&s.pending[i], watermark)
	}
	s.watermark, s.loads, s.pending = *watermark, nil, nil
}

// applyChange requires the mutex. A replica that lacks a change has no rows.
func (s *replicaStream) applyChange(row *rowwatch.Row, watermark *lookup.Answer) {
	target := s.replicas[row.TargetIndex]
	if target.rows == nil {
		return
	}
	entry := entrytable.Entry{Value: row.Value, ValidFrom: row.Version, Found: row.Found}
	if !row.Found {
		entry.ValidFrom = watermark.ValidFrom
	}
	updated, err := target.rows.ApplyChange(change.ComputeKeyHash(row.Key), row.Key, &entry)
	if updated != target.rows {
		target.rows.Free()
	}
	if target.rows = updated; !s.resizeReplica(target, updated.GetBytes(), err) {
		s.freeRows(target)
	}
}

// freeRows requires the mutex.
func (s *replicaStream) freeRows(target *replica) {
	if target.rows != nil {
		target.rows.Free()
	}
	target.rows = nil
	s.resizeReplica(target, 0, nil)
}

func (s *replicaStream) discardRows() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range s.replicas {
		s.freeRows(target)
	}
	s.watermark, s.loads, s.pending = lookup.Answer{}, nil, nil
}
