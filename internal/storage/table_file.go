package storage

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableWriteBytes = 256 << 10

// tableFile buffers a table that is being written. Pebble only appends to it, syncs it and
// closes it, and would make one system call for each block of 4 KiB.
type tableFile struct {
	vfs.File
	writer *bufio.Writer
}

func newTableFile(file vfs.File) *tableFile {
	return &tableFile{File: file, writer: bufio.NewWriterSize(file, tableWriteBytes)}
}

func (f *tableFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

func (f *tableFile) Sync() error { return errors.Join(f.writer.Flush(), f.File.Sync()) }

func (f *tableFile) SyncData() error { return errors.Join(f.writer.Flush(), f.File.SyncData()) }

func (f *tableFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.writer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *tableFile) Close() error { return errors.Join(f.writer.Flush(), f.File.Close()) }
