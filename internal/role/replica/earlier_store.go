package replica

import (
	"context"
	"errors"

	"github.com/betterfield/freshpath/internal/store/storage"
)

// earlierStoreSuffix names the directory in which the store of an earlier release stays until a snapshot has replaced it.
const earlierStoreSuffix = ".earlier-release"

// openStore opens the store, or an empty one in place of one without a lineage. Releases that stored no lineage could
// omit a transaction, or continue in another history, and each replica copied that from its upstream.
func openStore(options storage.Options) (*storage.Store, error) {
	store, err := storage.Open(options)
	if err != nil {
		return nil, err
	}
	version, err := store.GetVersion([]byte(lineageKey))
	if err == nil && (version != 0 || store.GetPosition() == 0) {
		return store, nil
	} else if err = errors.Join(err, store.Close()); err != nil {
		return nil, err
	}
	options.Logger.Info("replacing the store of an earlier release with a snapshot", "directory", options.Directory)
	if err := removeEarlierStore(options); err != nil {
		return nil, err
	}
	if err := options.FileSystem.Rename(options.Directory, options.Directory+earlierStoreSuffix); err != nil {
		return nil, err
	}
	return storage.Open(options)
}

func removeEarlierStore(options storage.Options) error {
	return options.FileSystem.RemoveAll(options.Directory + earlierStoreSuffix)
}

// removeReplacedStore waits until store has rows, and returns nil if ctx ends first.
func removeReplacedStore(ctx context.Context, store *storage.Store, options storage.Options) error {
	for {
		progress, changed := store.GetTracker().Watch()
		if progress.Position > 0 {
			return removeEarlierStore(options)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
	}
}
