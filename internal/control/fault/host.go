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
