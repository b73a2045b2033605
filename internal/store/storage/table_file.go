package storage

import (
	"bufio"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tableWriteBytes = 256 << 10
	tableReadBytes  = 64 << 10
)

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

// sequentialFile buffers a table that one goroutine reads in ascending order, as a compaction does.
type sequentialFile struct {
	vfs.File
	buffer       []byte
	bufferOffset int64
}

func (f *sequentialFile) ReadAt(output []byte, offset int64) (int, error) {
	start := offset - f.bufferOffset
	if start < 0 || start+int64(len(output)) > int64(len(f.buffer)) {
		if len(output) > tableReadBytes/2 {
			return f.File.ReadAt(output, offset)
		}
		f.buffer = slices.Grow(f.buffer[:0], tableReadBytes)
		byteCount, err := f.File.ReadAt(f.buffer[:tableReadBytes], offset)
		f.buffer, f.bufferOffset, start = f.buffer[:byteCount], offset, 0
		if byteCount < len(output) {
			return copy(output, f.buffer), err
		}
	}
	return copy(output, f.buffer[start:]), nil
}
