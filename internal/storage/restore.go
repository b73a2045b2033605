package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/change"
	"github.com/betterfield/freshpath/internal/freshness"
)

const (
	// restoredTableBytes keeps a later compaction into one restored table short.
	restoredTableBytes = 32 << 20
	// restoreSyncBytes starts the write-back early, so that the sync at the end of a table is short.
	restoreSyncBytes = 1 << 20
	bottomLevel      = 6
)

var errRestoreEnded = errors.New("the restore has ended")

// restore is a change.Restore. It writes sorted tables, which become the bottom level of a new generation.
type restore struct {
	store         *Store
	number        uint64
	index         freshness.CommitIndex
	writerOptions sstable.WriterOptions

	paths      []string
	writer     *sstable.Writer
	tableBytes int
	lastKey    []byte
	buffer     []byte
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
	r := &restore{
		store: s, number: s.lastGenerationNumber.Add(1), index: index,
		writerOptions: s.buildEngineOptions().MakeWriterOptions(bottomLevel, g.db.TableFormat()),
	}
	// Pebble refuses to ingest a table that claims to be for the lowest level.
	r.writerOptions.WritingToLowestLevel = false
	if err = createDirectory(s.options.FileSystem, s.getGenerationDirectory(r.number)); err == nil {
		err = r.writeRow(positionKey, index, nil)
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
	for row := range rows.All() {
		if row.Kind != change.KindSet || row.Index == 0 || row.Index > r.index || bytes.Compare(row.Key, r.lastKey) <= 0 {
			return fmt.Errorf("snapshot row kind=%d key=%.80q version=%d, expected a value with a key above %.80q and a version from 1 to %d",
				row.Kind, row.Key, row.Index, r.lastKey, r.index)
		}
		if err := r.writeRow(row.Key, row.Index, row.Value); err != nil {
			return fmt.Errorf("write snapshot to directory=%s: %w", r.store.options.Directory, err)
		}
	}
	return nil
}

func (r *restore) writeRow(key []byte, version freshness.CommitIndex, value []byte) error {
	if r.writer == nil {
		fileSystem := r.store.options.FileSystem
		path := fileSystem.PathJoin(r.store.getGenerationDirectory(r.number), fmt.Sprintf("restore-%06d.sst", len(r.paths)))
		file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: restoreSyncBytes})
		r.paths, r.writer = append(r.paths, path), sstable.NewWriter(objstorageprovider.NewFileWritable(file), r.writerOptions)
	}
	r.lastKey, r.buffer = append(r.lastKey[:0], key...), appendRow(r.buffer[:0], version, value)
	if err := r.writer.Set(key, r.buffer); err != nil {
		return err
	}
	if r.tableBytes += len(key) + len(r.buffer); r.tableBytes < restoredTableBytes {
		return nil
	}
	return r.finishTable()
}

func (r *restore) finishTable() error {
	writer := r.writer
	if r.writer, r.tableBytes = nil, 0; writer == nil {
		return nil
	}
	return writer.Close()
}

func (r *restore) Commit() error {
	defer r.Abort()
	if r.err != nil {
		return r.err
	}
	if err := r.finishTable(); err != nil {
		return fmt.Errorf("write snapshot to directory=%s: %w", r.store.options.Directory, err)
	}
	// From here on the marker may name the new generation, so only Open may remove it.
	r.err = errRestoreEnded
	return r.store.switchGeneration(r.number, r.paths)
}

func (r *restore) Abort() {
	if errors.Is(r.err, errRestoreEnded) {
		return
	}
	r.err = errRestoreEnded
	_ = r.finishTable()
	if g, err := r.store.acquireGeneration(); err == nil {
		defer g.release()
		r.store.removeGeneration(r.store.getGenerationDirectory(r.number))
	}
}

func (g *generation) ingestTables(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	return g.db.Ingest(context.Background(), paths)
}
