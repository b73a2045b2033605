package storage

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/protocol/change"
)

const (
	// maxTableBytes keeps a later compaction into one table short.
	maxTableBytes = 32 << 20
	// tableSyncBytes starts the write-back early, so that the sync at the end of a table is short.
	tableSyncBytes = 1 << 20
	// ingestDirectoryName holds, in a generation, the tables that Pebble has not ingested yet.
	ingestDirectoryName = "ingest"
)

// tableWriter writes rows, in ascending key order, to tables that Pebble can ingest.
type tableWriter struct {
	fileSystem    vfs.FS
	failure       *failure
	directory     string
	writerOptions sstable.WriterOptions

	paths      []string
	writer     *sstable.Writer
	tableBytes int
	buffer     []byte
}

// newTableWriter returns a writer of tables in g's format, for the generation in generationDirectory.
func (g *generation) newTableWriter(generationDirectory string) *tableWriter {
	fileSystem := g.options.FileSystem
	return &tableWriter{fileSystem: fileSystem, failure: g.failure, directory: fileSystem.PathJoin(generationDirectory, ingestDirectoryName), writerOptions: g.writerOptions}
}

func (w *tableWriter) writeChange(row *change.Change) (err error) {
	if w.writer == nil {
		if err := w.startTable(); err != nil {
			return err
		}
	}
	if row.Kind == change.KindDelete {
		err = w.writer.Delete(row.Key)
	} else {
		w.buffer = appendRow(w.buffer[:0], row.Index, row.Value)
		err = w.writer.Set(row.Key, w.buffer)
	}
	if w.tableBytes += len(row.Key) + len(row.Value); err != nil || w.tableBytes < maxTableBytes {
		return err
	}
	return w.finishTable()
}

func (w *tableWriter) startTable() error {
	if err := w.fileSystem.MkdirAll(w.directory, 0o750); err != nil {
		return err
	}
	path := w.fileSystem.PathJoin(w.directory, fmt.Sprintf("%06d.sst", len(w.paths)))
	file, err := w.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = newTableFile(vfs.NewSyncingFile(guardedFile{File: file, failure: w.failure}, vfs.SyncingFileOptions{BytesPerSync: tableSyncBytes}))
	w.paths, w.writer = append(w.paths, path), sstable.NewWriter(objstorageprovider.NewFileWritable(file), w.writerOptions)
	return nil
}

// finishTable syncs and closes the open table, if there is one.
func (w *tableWriter) finishTable() error {
	writer := w.writer
	w.writer, w.tableBytes = nil, 0
	if writer == nil {
		return nil
	}
	return writer.Close()
}
