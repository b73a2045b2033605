package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/store/storage"
)

// earlierStoreSuffix names the directory in which the store of an earlier release stays until a snapshot has replaced it.
const earlierStoreSuffix = ".earlier-release"

// openStore opens the store, or an empty one in place of one without a lineage. Releases that stored no lineage could
// omit a transaction, or continue in another history, and each replica copied that from its upstream.
func (s *shard) openStore(options storage.Options) (*storage.Store, error) {
	if err := s.openEarlierStore(options); err != nil {
		return nil, err
	}
	store, err := storage.Open(options)
	if err != nil {
		return nil, err
	}
	version, err := store.GetVersion([]byte(lineageKey))
	position := store.GetPosition()
	if err == nil && (version != 0 || position == 0) {
		return store, nil
	} else if err = errors.Join(err, store.Close()); err != nil {
		return nil, err
	}
	options.Logger.Info("replacing the store of an earlier release with a snapshot", "directory", options.Directory, "position", position)
	if err := s.removeEarlierStore(options); err != nil {
		return nil, err
	}
	if err := options.FileSystem.Rename(options.Directory, options.Directory+earlierStoreSuffix); err != nil {
		return nil, err
	}
	if err := s.openEarlierStore(options); err != nil {
		return nil, err
	}
	return storage.Open(options)
}

func (s *shard) openEarlierStore(options storage.Options) error {
	earlier := options
	earlier.Directory += earlierStoreSuffix
	if _, err := earlier.FileSystem.Stat(earlier.Directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	store, err := storage.Open(earlier)
	if errors.Is(err, storage.ErrCorrupt) {
		return s.removeEarlierStore(options)
	} else if err != nil {
		return err
	}
	s.earlierStore.Store(store)
	s.earlierPosition.Store(uint64(store.GetPosition()))
	return nil
}

// closeEarlierStore ignores that store's failure, because nothing was written to it and the next open repeats the check.
func (s *shard) closeEarlierStore() {
	if store := s.earlierStore.Swap(nil); store != nil {
		_ = store.Close()
	}
}

func (s *shard) removeEarlierStore(options storage.Options) error {
	s.closeEarlierStore()
	return storage.Remove(options.FileSystem, options.Directory+earlierStoreSuffix)
}

// removeReplacedStore waits until store has reached the earlier store's position, and returns nil if ctx ends first.
func (s *shard) removeReplacedStore(ctx context.Context, store *storage.Store, options storage.Options) error {
	for {
		progress, changed := store.GetTracker().Watch()
		if progress.Position >= freshness.CommitIndex(s.earlierPosition.Load()) {
			s.earlierPosition.Store(0)
			return s.removeEarlierStore(options)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
	}
}

// FindEarlierStore returns the store of an earlier release if it holds every slot and is ahead of its replacement, or else nil.
func (r *Replica) FindEarlierStore() (*storage.Store, error) {
	for _, s := range r.shards.Load() {
		if position := s.earlierPosition.Load(); position != 0 && s.slots.Covers(keyspace.AllSlots) {
			if store := s.earlierStore.Load(); store != nil {
				return store, nil
			}
			return nil, fmt.Errorf("replica=%s cannot read its store of an earlier release, which has reached position=%d", r.env.Self.Name, position)
		}
	}
	return nil, nil
}
