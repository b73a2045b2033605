package replica

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/store/storage"
	"github.com/betterfield/freshpath/internal/stream"
)

const (
	// directoryNameFormat holds the first and last slot, so a store is never taken for other slots.
	directoryNameFormat = "slots-%d-%d"
	// minRebuildInterval keeps a disk that corrupts everything from fetching snapshots back to back.
	minRebuildInterval = time.Second
	// diskFullRetryDelay separates two attempts to reopen a store on a full disk.
	diskFullRetryDelay = 2 * time.Second
)

var errRetired = errors.New("the shard's slots are no longer assigned")

func formatDirectoryName(slots keyspace.SlotRange) string {
	return fmt.Sprintf(directoryNameFormat, slots.Start, int(slots.End)-1)
}

func parseDirectoryName(name string) (slots keyspace.SlotRange, isShard bool) {
	_, err := fmt.Sscanf(name, directoryNameFormat, &slots.Start, &slots.End)
	slots.End++
	return slots, err == nil && slots.Start < slots.End && slots.End <= keyspace.SlotCount && name == formatDirectoryName(slots)
}

// shard is the store of one slot range, with its subscription.
type shard struct {
	replica *Replica
	slots   keyspace.SlotRange
	cancel  context.CancelCauseFunc
	ended   chan struct{}
	// store and follower are nil while the store is not open.
	store    atomic.Pointer[storage.Store]
	follower atomic.Pointer[stream.Follower]
	// diskFailure is set while the store is closed because the disk is full.
	diskFailure atomic.Pointer[error]
	// earlierPosition is that of the store of an earlier release until store has reached it, and otherwise zero.
	earlierPosition atomic.Uint64
	// earlierStore is nil while that store is not open.
	earlierStore atomic.Pointer[storage.Store]
}

func (r *Replica) startShard(ctx context.Context, group *errgroup.Group, slots keyspace.SlotRange) *shard {
	ctx, cancel := context.WithCancelCause(ctx)
	s := &shard{replica: r, slots: slots, cancel: cancel, ended: make(chan struct{})}
	group.Go(func() error {
		defer close(s.ended)
		return s.run(ctx)
	})
	return s
}

// retire stops s and waits until its files are removed.
func (s *shard) retire() {
	s.cancel(errRetired)
	<-s.ended
}

func (s *shard) loadProgress() *freshness.Progress {
	if store := s.store.Load(); store != nil {
		return store.GetTracker().Load()
	}
	return &freshness.Progress{}
}

// isCaughtUp reports whether s has reached a watermark that an upstream sent since the store opened.
func (s *shard) isCaughtUp() bool {
	progress := s.loadProgress()
	return progress.Position > 0 && progress.Newest.Moment != freshness.UnknownMoment
}

func (s *shard) run(ctx context.Context) error {
	env, options := s.replica.env, s.replica.storeSizes
	options.FileSystem, options.Logger, options.SetBulkPause = env.FileSystem, env.Logger, env.WriteDelay.SetOwnBulkPause
	options.CacheBytes = env.Config.Load().Storage.CacheMemory
	options.Directory = env.FileSystem.PathJoin(env.DataDirectory, formatDirectoryName(s.slots))
	var nextRebuildAt time.Time
	for {
		err := s.serveStore(ctx, options)
		switch {
		case errors.Is(context.Cause(ctx), errRetired):
			return errors.Join(storage.Remove(options.FileSystem, options.Directory), s.removeEarlierStore(options))
		case storage.IsDiskFull(err):
			_ = s.removeEarlierStore(options) // Its replacement needs the space. The next attempt repeats a failed removal.
			env.Logger.Error("the disk is full, so the store stays closed until it can be written", "slots", s.slots, "error", err)
			s.replica.metrics.diskFullCount.Inc()
			s.diskFailure.Store(&err)
			if !watch.Sleep(ctx, diskFullRetryDelay) && !errors.Is(context.Cause(ctx), errRetired) {
				return nil
			}
			continue
		case !errors.Is(err, storage.ErrCorrupt):
			return err
		}
		env.Logger.Error("discarding the corrupt store to fetch a snapshot", "slots", s.slots, "error", err)
		s.replica.metrics.rebuildCount.Inc()
		if err := storage.Remove(options.FileSystem, options.Directory); err != nil || !watch.Sleep(ctx, time.Until(nextRebuildAt)) {
			return err
		}
		nextRebuildAt = time.Now().Add(minRebuildInterval)
	}
}

// serveStore keeps the store open and current until ctx ends or the store fails.
func (s *shard) serveStore(ctx context.Context, options storage.Options) error {
	if err := probeDisk(options.FileSystem, s.replica.env.DataDirectory); err != nil {
		// A store that was killed has kept its flushed log. The next attempt uses that space.
		if s.diskFailure.Load() == nil {
			if err := storage.ReclaimSpace(options); err != nil {
				options.Logger.Warn("cannot remove the flushed part of the change log", "directory", options.Directory, "error", err)
			}
		}
		return err
	}
	defer s.closeEarlierStore()
	store, err := s.openStore(options)
	if err != nil {
		return err
	}
	sink, err := newLineageSink(store)
	if err == nil {
		s.store.Store(store)
		s.diskFailure.Store(nil)
		err = s.followUpstream(ctx, sink, options)
	}
	s.store.Store(nil)
	s.follower.Store(nil)
	// Close returns the store's failure too.
	if closeErr := store.Close(); closeErr != nil {
		return closeErr
	}
	return err
}

// followUpstream returns nil when ctx ends.
func (s *shard) followUpstream(ctx context.Context, sink *lineageSink, options storage.Options) error {
	r, store := s.replica, sink.store
	// A head must not trail the caches, because in a source outage the other nodes get the last changes from it.
	follower := streaming.NewFollower(r.env, r.pool, stream.FollowerOptions{
		Request:        stream.Request{Dataset: stream.BaseDataset, Filter: change.Filter{Slots: s.slots}, Reset: stream.ResetToSnapshot, NeedsEveryTick: r.env.Self.IsHead},
		ListCandidates: s.listCandidates,
		GetBudget:      r.getTightestBudget,
		Sink:           sink,
		Tracker:        store.GetTracker(),
	})
	s.follower.Store(follower)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return follower.Run(ctx) })
	group.Go(func() error { return s.removeReplacedStore(ctx, store, options) })
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case <-store.Failed():
			return store.GetFailure()
		}
	})
	return group.Wait()
}

func (r *Replica) getTightestBudget() time.Duration {
	return r.env.Config.Load().Paths[0].Limits.Budget
}
