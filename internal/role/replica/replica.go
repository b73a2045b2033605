// Package replica is the role that keeps a durable copy of a slot range of the base tables. It follows
// a gateway, the source or another replica, and offers the same Read and Subscribe calls, so replicas stack.
//
// Invariants, with the tests that check them:
//   - It answers only for slots whose every change it has applied (TestRefusesWhatItDoesNotHold,
//     TestSlotChangeRebuildsBesideOldShard), and never before it has a position (TestBootstrapAndFollow).
//   - Its age comes only from upstream watermarks, never from its disk (TestRestartDuringSourceOutage).
//   - On a full disk it refuses, and resumes by itself once there is space (TestWaitsOutFullDisk).
//   - A corrupt store is fetched again, and not served (TestRebuildsCorruptStore). So is one of an earlier
//     release (TestReplacesStoreOfEarlierRelease).
package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/hotkeys"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/store/storage"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// floorTimeout covers the difference between the moments at which two regions learn an index.
	floorTimeout = 100 * time.Millisecond
	// handoverPollInterval is how often a shard for new slots is checked for having caught up.
	handoverPollInterval = 100 * time.Millisecond
)

// Replica is an environment.Role.
type Replica struct {
	env *environment.Environment
	// storeSizes holds the size options of each store.
	storeSizes storage.Options
	pool       *routing.Pool
	merger     *stream.Merger
	metrics    metrics
	// shards ends with the shard of the assigned slots. Shards of earlier assignments precede it, and
	// serve until it has caught up.
	shards *watch.Value[[]*shard]
}

// New returns a Replica and registers its services. Run opens its files.
func New(env *environment.Environment) (*Replica, error) {
	r := &Replica{env: env, pool: routing.NewPool(env.Endpoint, wire.ServiceRead, env.Clock), shards: watch.NewValue[[]*shard](nil)}
	r.merger = streaming.NewMerger(env, r.pool)
	r.registerMetrics()
	reader := &serving.Reader{Clock: env.Clock, Config: env.Config, FindDataset: r.findDataset, FloorTimeout: floorTimeout, StoreReads: serving.NewStoreReadLimit()}
	serving.RegisterReadService(env, streaming.NewPublisher(env, r.FindFeed), reader)
	hotkeys.RegisterReplica(env)
	return r, nil
}

// Run implements environment.Role. It fails on a disk error other than a full disk or corruption.
func (r *Replica) Run(ctx context.Context) error {
	defer r.pool.Close()
	storedSlots, err := r.listStoredSlots()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, slots := range storedSlots {
		r.promoteShard(ctx, group, slots)
	}
	for ctx.Err() == nil {
		placement, placementChanged := r.env.Topology.Watch()
		if assigned := r.promoteShard(ctx, group, r.env.FindSelf(placement).Slots); assigned.isCaughtUp() {
			r.retireOtherShards(assigned)
		}
		var pollEnded <-chan time.Time
		if len(r.shards.Load()) > 1 {
			pollEnded = time.After(handoverPollInterval)
		}
		select {
		case <-ctx.Done():
		case <-placementChanged:
		case <-pollEnded:
		}
	}
	return group.Wait()
}

func (r *Replica) listStoredSlots() (storedSlots []keyspace.SlotRange, err error) {
	names, err := r.env.FileSystem.List(r.env.DataDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list data directory: %w", err)
	}
	slices.Sort(names)
	for _, name := range names {
		if slots, isShard := parseDirectoryName(name); isShard {
			storedSlots = append(storedSlots, slots)
		}
	}
	return storedSlots, nil
}

// promoteShard makes the shard of slots the last one, and starts it if it does not exist.
func (r *Replica) promoteShard(ctx context.Context, group *errgroup.Group, slots keyspace.SlotRange) *shard {
	shards := slices.Clone(r.shards.Load())
	var promoted *shard
	if i := slices.IndexFunc(shards, func(s *shard) bool { return s.slots == slots }); i >= 0 {
		promoted = shards[i]
		shards = slices.Delete(shards, i, i+1)
	} else {
		promoted = r.startShard(ctx, group, slots)
	}
	r.shards.Store(append(shards, promoted))
	return promoted
}

func (r *Replica) retireOtherShards(assigned *shard) {
	shards := r.shards.Load()
	r.shards.Store([]*shard{assigned})
	for _, s := range shards {
		if s != assigned {
			s.retire()
		}
	}
}

// findStore returns a store that holds all of slots, preferably one that has caught up.
func (r *Replica) findStore(slots keyspace.SlotRange) (*storage.Store, error) {
	var best *storage.Store
	isHeld := false
	for _, s := range r.shards.Load() {
		if !s.slots.Covers(slots) {
			continue
		}
		if s.follower.Load().HasConflict() {
			return nil, fmt.Errorf("replica=%s has another history than its upstream", r.env.Self.Name)
		}
		isHeld = true
		if store := s.store.Load(); store != nil && (best == nil || best.GetPosition() == 0 || s.isCaughtUp()) {
			best = store
		}
	}
	switch {
	case best != nil:
		return best, nil
	case isHeld:
		return nil, fmt.Errorf("replica=%s has no data yet", r.env.Self.Name)
	default:
		return nil, fmt.Errorf("replica=%s does not hold slots=%s", r.env.Self.Name, slots)
	}
}

func (r *Replica) findDataset(key []byte) (serving.Dataset, error) {
	if table := r.env.Config.Load().FindTable(keyspace.GetTable(key)); table != nil && table.View != nil {
		return nil, fmt.Errorf("table=%s is a view, which only view builders hold", table.Name)
	}
	slot := keyspace.ComputeSlot(key)
	return r.findStore(keyspace.SlotRange{Start: slot, End: slot + 1})
}

// FindFeed is stream.Publisher.FindFeed.
func (r *Replica) FindFeed(request *stream.Request) (stream.Feed, error) {
	if request.Dataset != stream.BaseDataset {
		return nil, fmt.Errorf("dataset=%q is a view, which only view builders hold", request.Dataset)
	}
	shards, slots := r.shards.Load(), request.Filter.Slots
	isHeld := slices.ContainsFunc(shards, func(s *shard) bool { return s.slots.Covers(slots) })
	if isHeld || !request.AcceptsMerge || len(shards) == 0 {
		return r.findStore(slots)
	}
	store, err := r.findStore(shards[0].slots)
	return stream.PartialFeed{LocalStore: store, Merger: r.merger}, err
}
