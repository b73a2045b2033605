package workload

import (
	"errors"
	"os"
	"sync"
)

const (
	historyChunkBytes = 1 << 20
	// maxQueuedChunkCount covers about 10 s at peak.
	maxQueuedChunkCount = 256
)

// HistoryFile writes to a file in the background. Every request records under a lock, so a write that
// waits for a busy disk would otherwise stop all of them. Calls must not overlap.
type HistoryFile struct {
	file       *os.File
	chunk      []byte
	queue      chan []byte
	idleChunks chan []byte
	writer     sync.WaitGroup
	err        error
}

// NewHistoryFile takes ownership of file.
func NewHistoryFile(file *os.File) *HistoryFile {
	f := &HistoryFile{file: file, queue: make(chan []byte, maxQueuedChunkCount), idleChunks: make(chan []byte, maxQueuedChunkCount+2)}
	f.writer.Go(func() {
		for chunk := range f.queue {
			if f.err == nil {
				_, f.err = file.Write(chunk)
			}
			f.idleChunks <- chunk[:0]
		}
	})
	return f
}

// Write never fails. Close returns the first error.
func (f *HistoryFile) Write(data []byte) (int, error) {
	if f.chunk = append(f.chunk, data...); len(f.chunk) >= historyChunkBytes {
		f.queue <- f.chunk
		select {
		case f.chunk = <-f.idleChunks:
		default:
			f.chunk = make([]byte, 0, cap(f.chunk))
		}
	}
	return len(data), nil
}

// Close writes what is queued and closes the file.
func (f *HistoryFile) Close() error {
	f.queue <- f.chunk
	close(f.queue)
	f.writer.Wait()
	return errors.Join(f.err, f.file.Close())
}
