package fault

import (
	"io/fs"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// WrapFileSystem returns inner, on which every operation that needs space fails while the disk of the
// node called name is full.
func WrapFileSystem(inner vfs.FS, name string, source Source) vfs.FS {
	return errorfs.Wrap(inner, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
			if state, _ := source.Watch(); state.FullDisks[name] {
				return &fs.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
			}
		}
		return nil
	}))
}

// ShrinkDisk returns inner, which reports a disk of State.DiskBytes that holds only dataDirectory. Writes
// beyond that size succeed.
func ShrinkDisk(inner vfs.FS, dataDirectory string, source Source) vfs.FS {
	if state, _ := source.Watch(); state.DiskBytes > 0 {
		return smallDisk{inner, dataDirectory, state.DiskBytes}
	}
	return inner
}

type smallDisk struct {
	vfs.FS
	dataDirectory string
	totalBytes    uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usedBytes := min(d.totalBytes, d.sumFileSizes(d.dataDirectory))
	return vfs.DiskUsage{TotalBytes: d.totalBytes, UsedBytes: usedBytes, AvailBytes: d.totalBytes - usedBytes}, nil
}

// sumFileSizes skips what is deleted meanwhile.
func (d smallDisk) sumFileSizes(path string) (byteCount uint64) {
	if information, err := d.Stat(path); err == nil && !information.IsDir() {
		return uint64(information.Size())
	}
	names, _ := d.List(path)
	for _, name := range names {
		byteCount += d.sumFileSizes(d.PathJoin(path, name))
	}
	return byteCount
}

// NewHostClock returns the system clock of the node called name, on kernel clocks that have its slew
// and its offset. An Injector adds the drift on top, because that is an error of the oscillator.
func NewHostClock(name string, source Source) clock.Clock {
	return clock.NewAdjustedSystem(newTimeDaemon(name, source).adjust)
}

type timeDaemon struct {
	name    string
	source  Source
	applied atomic.Pointer[appliedSlew]
}

// appliedSlew is a State with the reading from which its slew accumulates.
type appliedSlew struct {
	state                 *State
	skew                  ClockSkew
	startedAt, slewBefore time.Duration
}

func newTimeDaemon(name string, source Source) *timeDaemon {
	d := &timeDaemon{name: name, source: source}
	d.applied.Store(&appliedSlew{})
	return d
}

func (a *appliedSlew) computeSlew(monotonic time.Duration) time.Duration {
	return a.slewBefore + time.Duration(float64(monotonic-a.startedAt)*a.skew.SlewPPM/1e6)
}

func (d *timeDaemon) adjust(monotonic time.Duration) (slew, step time.Duration) {
	for {
		applied := d.applied.Load()
		state, _ := d.source.Watch()
		if applied.state == state {
			return applied.computeSlew(monotonic), applied.skew.Offset
		}
		d.applied.CompareAndSwap(applied, &appliedSlew{state, state.Clocks[d.name], monotonic, applied.computeSlew(monotonic)})
	}
}
