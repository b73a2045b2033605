package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

var errRestoreEnded = errors.New("the restore has ended")

// restore is a change.Restore. It writes sorted tables, which become the bottom level of a new generation.
type restore struct {
	store   *Store
	number  uint64
	index   freshness.CommitIndex
	tables  *tableWriter
	lastKey []byte
	space   spaceReclaimer
	// err is the first error, or errRestoreEnded.
	err error
}

// BeginReset implements stream.Sink. The Store stays usable until Commit, which is durable and
// starts a new change log at index.
func (s *Store) BeginReset(index freshness.CommitIndex) (change.Restore, error) {
	if index == 0 || index > freshness.MaxCommitIndex {
		return nil, fmt.Errorf("reset to index=%d, expected 1 to %d", index, freshness.MaxCommitIndex)
	}
	g, err := s.acquireGeneration()
	if err != nil {
		return nil, err
	}
	defer g.release()
	r := &restore{store: s, number: s.lastGenerationNumber.Add(1), index: index, lastKey: slices.Clone(positionKey)}
	r.tables = g.newTableWriter(s.getGenerationDirectory(r.number))
	if err = createDirectory(s.options.FileSystem, s.getGenerationDirectory(r.number)); err == nil {
		err = r.tables.writeChange(&change.Change{Key: positionKey, Index: index})
	}
	if err != nil {
		r.Abort()
		return nil, fmt.Errorf("begin reset in directory=%s: %w", s.options.Directory, err)
	}
	return r, nil
}

func (r *restore) AddRows(rows change.Batch) error {
	if r.err == nil {
		r.err = r.writeRows(rows)
	}
	return r.err
}

func (r *restore) writeRows(rows change.Batch) error {
	if err := rows.Validate(); err != nil {
		return err
	}
	if err := r.reclaimSpace(); err != nil {
		return err
	}
	for row := range rows.All() {
		if row.Kind != change.KindSet || row.Index == 0 || row.Index > r.index || bytes.Compare(row.Key, r.lastKey) <= 0 {
			return fmt.Errorf("snapshot row kind=%d key=%.80q version=%d, expected a value with a key above %.80q and a version from 1 to %d",
				row.Kind, row.Key, row.Index, r.lastKey, r.index)
		}
		r.lastKey = append(r.lastKey[:0], row.Key...)
		if err := r.tables.writeChange(&row); err != nil {
			return fmt.Errorf("write snapshot to directory=%s: %w", r.store.options.Directory, err)
		}
	}
	return nil
}

func (r *restore) reclaimSpace() error {
	g, err := r.store.acquireGeneration()
	if err != nil {
		return err
	}
	defer g.release()
	return r.space.reclaimIfNeeded(g)
}

func (r *restore) Commit() error {
	defer r.Abort()
	if r.err != nil {
		return r.err
	}
	if err := r.tables.finishTable(); err != nil {
		return fmt.Errorf("write snapshot to directory=%s: %w", r.store.options.Directory, err)
	}
	// From here on the marker may name the new generation, so only Open may remove it.
	r.err = errRestoreEnded
	return r.store.switchGeneration(r.number, r.tables.paths)
}

func (r *restore) Abort() {
	if errors.Is(r.err, errRestoreEnded) {
		return
	}
	r.err = errRestoreEnded
	_ = r.tables.finishTable()
	if g, err := r.store.acquireGeneration(); err == nil {
		defer g.release()
		r.store.removeGeneration(r.store.getGenerationDirectory(r.number))
	}
}
