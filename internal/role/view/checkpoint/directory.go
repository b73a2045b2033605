// Package checkpoint keeps one view's state on disk, as a checkpoint and the logs that follow it.
//
// A directory holds N.checkpoint, with every row at one index, and the logs numbered N and above,
// with the segments since. A checkpoint gets its name only once it is synced, and older files are
// removed only after that. Logs are not synced: a lost tail is fetched from upstream again.
//
// Invariant: whatever happens to the files, Recover yields the exact state at the index that it
// returns, or an error (TestRecoverAfterDamage).
package checkpoint

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

const (
	checkpointSuffix = ".checkpoint"
	temporarySuffix  = ".temporary"
	logSuffix        = ".log"
	// logOverheadBytes is charged for each log file, so that restarts lead to a checkpoint too.
	logOverheadBytes = 256 << 10
)

// Directory is used by one goroutine.
type Directory struct {
	fileSystem vfs.FS
	path       string
	// identity is in each file's header. A file with another one is not read.
	identity string
	// lastNumber is the highest number of any file.
	lastNumber uint64
	log        *recordWriter
	logBytes   int
	// savedLineage is the last point of the lineage that this process has saved, or nil.
	savedLineage *freshness.LineagePoint
}

// NewDirectory does no I/O. Call Recover first.
func NewDirectory(fileSystem vfs.FS, path, identity string) *Directory {
	return &Directory{fileSystem: fileSystem, path: path, identity: identity}
}

func (d *Directory) getFilePath(number uint64, suffix string) string {
	return d.fileSystem.PathJoin(d.path, fmt.Sprintf("%08d%s", number, suffix))
}

// listNumbers returns the numbers of the files with suffix, in ascending order.
func (d *Directory) listNumbers(suffix string) ([]uint64, error) {
	names, err := d.fileSystem.List(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var numbers []uint64
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, suffix)
		if number, err := strconv.ParseUint(digits, 10, 63); hasSuffix && err == nil {
			numbers = append(numbers, number)
			d.lastNumber = max(d.lastNumber, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// HasCheckpoint reports whether Recover would read one.
func (d *Directory) HasCheckpoint() bool {
	numbers, _ := d.listNumbers(checkpointSuffix) // Recover reports the error.
	return len(numbers) > 0
}

// RemoveAll removes the checkpoints and the logs durably.
func (d *Directory) RemoveAll() error {
	d.CloseLog()
	d.logBytes = 0
	return errors.Join(
		d.removeFiles(math.MaxUint64, checkpointSuffix, logSuffix), atomicfile.SyncDirectory(d.fileSystem, d.path))
}

// GetLogBytes returns the size of the logs since the last checkpoint began.
func (d *Directory) GetLogBytes() int { return d.logBytes }

// AppendSegment writes segment to the log, which must end at segment.From.
func (d *Directory) AppendSegment(segment change.Segment) (err error) {
	if d.log == nil {
		if d.log, err = d.createFile(d.lastNumber+1, logSuffix); err != nil {
			return err
		}
		d.logBytes += logOverheadBytes
	}
	header := codec.AppendUint(codec.AppendUint(nil, segment.From), segment.Through)
	d.logBytes += len(header) + len(segment.Changes)
	return d.log.writeRecord(header, segment.Changes)
}

// CloseLog ends the current log. The next segment starts another.
func (d *Directory) CloseLog() {
	if d.log != nil {
		_ = d.log.file.Close() // Every record was flushed, and a lost one is fetched again.
		d.log = nil
	}
}

// Writer writes one checkpoint. Segments may be appended to the Directory meanwhile.
type Writer struct {
	directory *Directory
	records   *recordWriter
	number    uint64
	rowBytes  int
}

// BeginCheckpoint starts a checkpoint at index. The next segment must start there.
func (d *Directory) BeginCheckpoint(index freshness.CommitIndex) (*Writer, error) {
	d.CloseLog()
	d.logBytes = 0
	records, err := d.createFile(d.lastNumber+1, temporarySuffix)
	if err != nil {
		return nil, err
	}
	w := &Writer{directory: d, records: records, number: d.lastNumber}
	if err := records.writeRecord(codec.AppendUint(nil, index)); err != nil {
		w.Abort()
		return nil, err
	}
	return w, nil
}

// AddRows writes the next rows.
func (w *Writer) AddRows(rows change.Batch) error {
	w.rowBytes += len(rows)
	return w.records.writeRecord([]byte{recordRows}, rows)
}

// Commit makes the checkpoint durable and removes the files that it replaces. It ends the Writer.
func (w *Writer) Commit() error {
	d := w.directory
	if err := errors.Join(w.records.writeRecord(codec.AppendUint([]byte{recordEnd}, w.rowBytes)), w.records.file.Sync()); err != nil {
		w.Abort()
		return err
	}
	if err := w.records.file.Close(); err != nil {
		return err
	}
	if err := d.fileSystem.Rename(d.getFilePath(w.number, temporarySuffix), d.getFilePath(w.number, checkpointSuffix)); err != nil {
		return err
	}
	parent := d.fileSystem.PathDir(d.path)
	for _, path := range []string{d.path, parent, d.fileSystem.PathDir(parent)} {
		directory, err := d.fileSystem.OpenDir(path)
		if err != nil {
			return err
		}
		if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
			return err
		}
	}
	return d.removeFiles(w.number, checkpointSuffix, logSuffix, temporarySuffix)
}

// Abort discards the checkpoint. A file that cannot be removed now is removed by the next Commit.
func (w *Writer) Abort() {
	_ = w.records.file.Close()
	_ = w.directory.fileSystem.Remove(w.directory.getFilePath(w.number, temporarySuffix))
}

// removeFiles removes the files with one of suffixes whose number is below endNumber.
func (d *Directory) removeFiles(endNumber uint64, suffixes ...string) error {
	var errs []error
	for _, suffix := range suffixes {
		numbers, err := d.listNumbers(suffix)
		errs = append(errs, err)
		for _, number := range numbers {
			if number < endNumber {
				errs = append(errs, d.fileSystem.Remove(d.getFilePath(number, suffix)))
			}
		}
	}
	return errors.Join(errs...)
}
