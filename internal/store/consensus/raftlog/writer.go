package raftlog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	maxRetainedBufferBytes = 4 << 20
	// A small frame that extends the file is followed by zeros, up to 1/paddingDivisor of a segment. The next
	// frames overwrite those, so their syncs write no metadata (journal/raft-log-storage.md).
	paddingDivisor = 64
	// minFramesPerPadding keeps large frames from writing every block twice.
	minFramesPerPadding = 8
)

// Writer appends to the last segment. It is not safe for concurrent use, and unusable after an error.
type Writer struct {
	directory    directory
	segmentBytes int

	file                vfs.File
	segmentNumber       uint64
	salt                [saltBytes]byte
	offset, paddedBytes int
	// meanFrameBytes is a moving average.
	meanFrameBytes int
	lastChecksum   uint64
	buffer         []byte
}

// Write stores record and returns once it is durable.
func (w *Writer) Write(record *Record) (Location, error) {
	if w.offset >= w.segmentBytes {
		if err := w.startSegment(); err != nil {
			return Location{}, err
		}
	}
	frame := record.appendEncoding(slices.Grow(w.buffer[:0], frameHeaderBytes)[:frameHeaderBytes])
	if cap(frame) <= maxRetainedBufferBytes {
		w.buffer = frame
	}
	location := Location{segmentNumber: w.segmentNumber, offset: uint32(w.offset), length: uint32(len(frame))}
	return location, w.writeFrame(frame)
}

// GetLastChecksum identifies everything that has been written.
func (w *Writer) GetLastChecksum() uint64 { return w.lastChecksum }

// Close closes the segment file.
func (w *Writer) Close() error {
	file := w.file
	w.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}

func (w *Writer) writeFrame(frame []byte) error {
	checksum := sealFrame(frame, w.salt[:], w.offset)
	_, err := w.file.Write(frame)
	if err == nil {
		err = w.padFile(len(frame))
	}
	if err == nil {
		err = w.file.SyncData()
	}
	if err != nil {
		return fmt.Errorf("write raft log file=%s: %w", w.directory.getSegmentPath(w.segmentNumber), err)
	}
	w.offset += len(frame)
	w.lastChecksum = checksum
	return nil
}

// padFile follows the write of a frame at offset. The zeros are at most a fifth of the file.
func (w *Writer) padFile(frameBytes int) error {
	w.meanFrameBytes += (frameBytes - w.meanFrameBytes) / minFramesPerPadding
	end := w.offset + frameBytes
	paddingBytes := min(end/4, w.segmentBytes/paddingDivisor)
	if end <= w.paddedBytes || paddingBytes < minFramesPerPadding*w.meanFrameBytes {
		return nil
	}
	w.paddedBytes = end + paddingBytes
	_, err := w.file.WriteAt(make([]byte, paddingBytes), int64(end))
	return err
}

// startSegment names the new file only after its header is durable, so a header is never torn.
func (w *Writer) startSegment() error {
	fileSystem := w.directory.fileSystem
	temporaryPath := fileSystem.PathJoin(w.directory.path, temporaryName)
	if err := w.Close(); err != nil {
		return err
	}
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create raft log segment: %w", err)
	}
	w.file, w.offset, w.paddedBytes = file, 0, 0
	w.segmentNumber++
	_, _ = rand.Read(w.salt[:]) // It never fails.
	err = w.writeFrame(appendSegmentHeader(make([]byte, frameHeaderBytes), w.lastChecksum))
	if err == nil {
		err = fileSystem.Rename(temporaryPath, w.directory.getSegmentPath(w.segmentNumber))
	}
	if err == nil {
		err = w.directory.syncPath(w.directory.path)
	}
	if err != nil {
		return errors.Join(err, w.Close())
	}
	return nil
}
